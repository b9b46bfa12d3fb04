//! Forwards the parcels of the checker's nodes unopened, on the connections that the controller has anyway.
//! A machine thus sends one message per exchange, and the controller is the barrier of all nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use flushline_agent::PendingReply;
use flushline_checker::{Channel, Link, LinkError, NodeId};
use flushline_protocol::codec;
use flushline_transport::read_clock;
use parking_lot::Mutex;

use super::Testbed;
use crate::message::{ExchangeBatches, Fragment};
use crate::parcel::{Parcel, to_agent};

/// The first error of each node that has failed.
pub(super) type Failures = BTreeMap<NodeId, String>;

/// The coordinator's link on one channel.
pub(super) struct Hub {
    pub testbed: Arc<Testbed>,
    pub attempt: u32,
    pub channel: Channel,
    /// The next fragment of each node.
    pub replies: BTreeMap<NodeId, PendingReply<Fragment>>,
    /// Shared with the other channel, whose nodes may be waiting for this one.
    pub failures: Arc<Mutex<Failures>>,
}

impl Hub {
    fn start_call(&mut self, node: NodeId, input: Option<Fragment>) {
        let request = ExchangeBatches { attempt: self.attempt, channel: self.channel, input };
        self.replies.insert(node, self.testbed.start_call(to_agent(node), request));
    }

    /// Returns an empty fragment if `node` has no pending call, or has failed.
    fn wait_for_reply(&mut self, node: NodeId) -> Fragment {
        let result = self.replies.remove(&node).map(PendingReply::wait).transpose();
        let fragment = result.unwrap_or_else(|error| {
            self.failures.lock().entry(node).or_insert(error.to_string());
            None
        });
        fragment.unwrap_or_default()
    }

    fn check_failures(&self) -> Result<(), LinkError> {
        self.failures.lock().values().next().map_or(Ok(()), |error| Err(error.as_str().into()))
    }

    /// Returns the parcels in the order of their senders, each with its receiver.
    fn receive_batches(
        &mut self,
        members: &BTreeSet<NodeId>,
    ) -> Result<Vec<(NodeId, Parcel)>, LinkError> {
        let mut buffers = BTreeMap::from_iter(members.iter().map(|&node| (node, Vec::new())));
        let mut outputs = BTreeMap::<_, Vec<_>>::new();
        while !buffers.is_empty() {
            for (node, mut buffer) in std::mem::take(&mut buffers) {
                let Fragment { bytes, is_last } = self.wait_for_reply(node);
                buffer.extend_from_slice(&bytes);
                if is_last {
                    outputs.insert(node, codec::decode(&buffer)?);
                } else {
                    self.start_call(node, None);
                    buffers.insert(node, buffer);
                }
            }
            self.check_failures()?;
        }
        Ok(outputs.into_values().flatten().collect())
    }

    fn send_inputs(
        &mut self,
        inputs: impl Iterator<Item = (NodeId, Vec<Parcel>)>,
    ) -> Result<(), LinkError> {
        let mut remainders = Vec::new();
        for (node, batches) in inputs {
            remainders.extend(self.send_fragment(node, codec::encode(&batches).into()));
        }
        while !remainders.is_empty() {
            let send_fragment = |(node, unsent)| self.send_fragment(node, unsent);
            remainders = remainders.into_iter().filter_map(send_fragment).collect();
            self.check_failures()?;
        }
        Ok(())
    }

    /// Returns what remains of `unsent`, if anything does.
    fn send_fragment(&mut self, node: NodeId, mut unsent: Bytes) -> Option<(NodeId, Bytes)> {
        self.wait_for_reply(node);
        self.start_call(node, Some(Fragment::split_from(&mut unsent)));
        (!unsent.is_empty()).then_some((node, unsent))
    }
}

impl Link for Hub {
    fn exchange_batches(
        &mut self,
        members: &BTreeSet<NodeId>,
        batches: Vec<(NodeId, Bytes)>,
    ) -> Result<Vec<Bytes>, LinkError> {
        let start = read_clock();
        let own = batches.into_iter().map(|(node, batch)| (node, Parcel::Forwarded(batch)));
        let (mut inputs, mut byte_count, mut stored_count) = (BTreeMap::<_, Vec<_>>::new(), 0, 0);
        for (node, parcel) in own.chain(self.receive_batches(members)?) {
            match &parcel {
                Parcel::Forwarded(batch) => byte_count += batch.len(),
                Parcel::Stored { .. } => stored_count += 1,
            }
            inputs.entry(node).or_default().push(parcel);
        }
        let (channel, node_count, wait) = (self.channel, members.len(), read_clock() - start);
        tracing::debug!(?channel, node_count, byte_count, stored_count, ?wait, "exchange");
        let take_input = |&node| (node, inputs.remove(&node).unwrap_or_default());
        self.send_inputs(members.iter().map(take_input))?;
        let parcels = inputs.remove(&NodeId::COORDINATOR).unwrap_or_default();
        assert!(inputs.is_empty(), "a batch is addressed to a node outside `members`");
        let to_batch = |parcel| match parcel {
            Parcel::Forwarded(batch) => Ok(batch),
            Parcel::Stored { .. } => Err("a node has stored a batch for the coordinator".into()),
        };
        parcels.into_iter().map(to_batch).collect()
    }
}
