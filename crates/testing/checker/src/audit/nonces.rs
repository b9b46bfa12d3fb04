//! A replica that learns of a restart discards the votes and acknowledgements that it has counted,
//! and those still in the network, because the restarted member may have forgotten them.

use std::collections::{BTreeMap, VecDeque};

use flushline_protocol::{Fingerprint, ReplicaIndex, Stamp};

/// An answer that echoes an older nonce is counted.
const RETIRED_NONCE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Nonces {
    /// The process that the latest message to each peer named, and the latest nonce that it got.
    peers: BTreeMap<ReplicaIndex, Stamp>,
    /// Those that were sent to a process which has been replaced since, the latest first.
    retired: VecDeque<Fingerprint>,
}

impl Nonces {
    /// Returns the nonce that no longer counts, if `stamp` shows that its receiver has restarted.
    pub fn add_stamp(&mut self, stamp: Stamp) -> Option<Fingerprint> {
        let peer = self.peers.entry(stamp.to).or_insert(stamp);
        let has_restarted = peer.process.zip(stamp.process).is_some_and(|(old, new)| old != new);
        let retired = peer.nonce.take_if(|_| has_restarted);
        *peer = Stamp {
            nonce: stamp.nonce.or(peer.nonce).filter(|_| stamp.process.is_some()),
            ..stamp
        };
        self.retired.push_front(retired?);
        self.retired.truncate(RETIRED_NONCE_COUNT);
        retired
    }

    pub fn is_retired(&self, nonce: Fingerprint) -> bool {
        self.retired.contains(&nonce)
    }
}
