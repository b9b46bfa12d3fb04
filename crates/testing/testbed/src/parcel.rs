//! How a batch of the checker travels between two nodes.
//!
//! The controller forwards a small batch. Of a large one it forwards only a reference, with which the receiver
//! fetches the batch from the sender's agent. So the batches add nothing to the controller's traffic as the rate
//! of operations grows, and an exchange of small ones takes no further round trip.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Context;
use bytes::Bytes;
use flushline_checker::NodeId;
use serde::{Deserialize, Serialize};

use crate::message::Fragment;

const MAX_FORWARDED_BYTES: usize = 1024;

/// Starts the error of a node that could not fetch a batch. Either machine or the network can be the cause.
pub const FETCH_ERROR: &str = "cannot fetch a batch from another agent";

pub fn to_node(agent: usize) -> NodeId {
    NodeId(agent as u32 + 1)
}

pub fn to_agent(node: NodeId) -> usize {
    node.0 as usize - 1
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Parcel {
    Forwarded(Bytes),
    /// With the numbers of its fragments in the sender's [`ParcelStore`].
    Stored {
        sender: NodeId,
        numbers: Range<u64>,
    },
}

/// The fragments that one node has sent, until their receivers have fetched them.
#[derive(Default)]
pub struct ParcelStore {
    fragments: BTreeMap<u64, Bytes>,
    next_number: u64,
}

impl ParcelStore {
    pub fn pack_batch(&mut self, sender: NodeId, receiver: NodeId, mut batch: Bytes) -> Parcel {
        if batch.len() <= MAX_FORWARDED_BYTES || receiver == NodeId::COORDINATOR {
            return Parcel::Forwarded(batch);
        }
        let first_number = self.next_number;
        while !batch.is_empty() {
            self.fragments.insert(self.next_number, Fragment::split_from(&mut batch).bytes);
            self.next_number += 1;
        }
        Parcel::Stored { sender, numbers: first_number..self.next_number }
    }

    pub fn take_fragment(&mut self, number: u64) -> anyhow::Result<Bytes> {
        self.fragments.remove(&number).with_context(|| format!("fragment {number} is not stored"))
    }
}

/// Returns the batches of `parcels`. `start_fetch` returns a function that waits for one fragment. All senders
/// are asked at once, but each for one fragment at a time, so that none exceeds the output limit of a connection.
pub fn unpack_parcels<W: FnOnce() -> anyhow::Result<Bytes>>(
    mut parcels: Vec<Parcel>,
    start_fetch: impl Fn(NodeId, u64) -> W,
) -> anyhow::Result<Vec<Bytes>> {
    let mut fetched = vec![Vec::new(); parcels.len()];
    loop {
        let fetches =
            parcels.iter_mut().zip(&mut fetched).filter_map(|(parcel, bytes)| match parcel {
                Parcel::Stored { sender, numbers } => {
                    Some((start_fetch(*sender, numbers.next()?), bytes))
                }
                Parcel::Forwarded(_) => None,
            });
        let fetches = Vec::from_iter(fetches);
        if fetches.is_empty() {
            break;
        }
        for (wait_for_fragment, bytes) in fetches {
            bytes.extend_from_slice(&wait_for_fragment().context(FETCH_ERROR)?);
        }
    }
    let batches = parcels.into_iter().zip(fetched).map(|(parcel, bytes)| match parcel {
        Parcel::Forwarded(batch) => batch,
        Parcel::Stored { .. } => bytes.into(),
    });
    Ok(batches.collect())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use flushline_protocol::codec;

    use super::*;

    #[test]
    fn large_batches_bypass_the_controller_and_arrive_whole_and_in_order() {
        let (store, sender) = (RefCell::new(ParcelStore::default()), NodeId(1));
        let batches = [20 << 20, MAX_FORWARDED_BYTES, 0, MAX_FORWARDED_BYTES + 1]
            .map(|length| Bytes::from_iter((0..length).map(|index: usize| (index % 251) as u8)));
        let pack_batch =
            |batch: &Bytes| store.borrow_mut().pack_batch(sender, NodeId(2), batch.clone());
        let forwarded = codec::encode(&Vec::from_iter(batches.iter().map(pack_batch)));
        assert!(forwarded.len() < MAX_FORWARDED_BYTES + 32);

        let store = &store;
        let unpack = || {
            let start_fetch = |_, number| move || store.borrow_mut().take_fragment(number);
            unpack_parcels(codec::decode(&forwarded).unwrap(), start_fetch)
        };
        assert!(unpack().unwrap() == batches);
        assert!(store.borrow().fragments.is_empty());
        assert_eq!(unpack().unwrap_err().to_string(), FETCH_ERROR);
    }
}
