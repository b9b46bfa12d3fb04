//! The current process of every member.
//!
//! Each message carries its sender's whole table, and the receiver keeps the greatest id of each
//! member. So a replica learns of a restart no later than it hears from anybody who knew of it, and
//! from then on ignores the earlier process, whether that has exited or still runs elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{Membership, Nonce, ProcessId, ProcessList, ReplicaIndex, Timestamp};
use flushline_random::Random;

/// A process whose clock is behind that of its predecessor needs a greater id once or twice.
const IMMEDIATE_RENEWAL_COUNT: u32 = 2;
/// More often it means a second process with this member id, so the two alternate ever more slowly.
const MIN_RENEWAL_DELAY: Duration = Duration::from_millis(250);
const MAX_RENEWAL_EXPONENT: u32 = 8;

pub struct ProcessTable {
    own_index: ReplicaIndex,
    own_id: ProcessId,
    /// Sorted by index, and shared with the outgoing messages.
    list: ProcessList,
    supersession_count: u32,
    /// For each peer, the nonce of its last response that counted, and `list` when one first had it.
    counted_responses: BTreeMap<ReplicaIndex, (Nonce, ProcessList)>,
}

pub fn find_process(list: &ProcessList, index: ReplicaIndex) -> Option<ProcessId> {
    list.iter().find(|(member, _)| *member == index).map(|(_, id)| *id)
}

impl ProcessTable {
    pub fn new(own_index: ReplicaIndex, start_time: Timestamp, random: &mut Random) -> Self {
        let own_id = ProcessId { ordinal: start_time.0, random: random.next_u64() as u32 };
        Self {
            own_index,
            own_id,
            list: [(own_index, own_id)].into(),
            supersession_count: 0,
            counted_responses: BTreeMap::new(),
        }
    }

    pub fn list(&self) -> &ProcessList {
        &self.list
    }

    /// Yields the other members of which a process is known.
    pub fn iter_peers(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.list.iter().map(|(index, _)| *index).filter(|&index| index != self.own_index)
    }

    /// Returns the other members of which `list` names a process that is newer than the known one.
    pub fn merge_list(&mut self, list: &ProcessList, membership: &Membership) -> Vec<ReplicaIndex> {
        let mut restarted = Vec::new();
        for &(index, id) in list.iter() {
            if Some(id) > find_process(&self.list, index) && !membership.is_removed(index) {
                self.set_process(index, id, membership);
                restarted.extend((index != self.own_index).then_some(index));
            }
        }
        restarted
    }

    /// A vote or an acknowledgement of `peer` has counted.
    pub fn record_response(&mut self, peer: ReplicaIndex, nonce: Nonce) {
        if self.counted_responses.get(&peer).is_none_or(|(previous, _)| *previous != nonce) {
            self.counted_responses.insert(peer, (nonce, self.list.clone()));
        }
    }

    /// A quorum must not include a response to a request that preceded a known restart.
    pub fn assert_response_is_current(&self, peer: ReplicaIndex) {
        let (_, list) = &self.counted_responses[&peer];
        for index in self.iter_peers() {
            let is_current = find_process(list, index) == find_process(&self.list, index);
            assert!(is_current, "the response of {peer} precedes the restart of {index}");
        }
    }

    fn set_process(&mut self, index: ReplicaIndex, id: ProcessId, membership: &Membership) {
        let others = self.list.iter().copied();
        let others = others.filter(|&(other, _)| other != index && !membership.is_removed(other));
        let mut list: Vec<_> = others.chain([(index, id)]).collect();
        list.sort();
        self.list = list.into();
    }

    /// Whether a peer knows a later process of this member, and so ignores this one.
    pub fn is_superseded(&self) -> bool {
        find_process(&self.list, self.own_index) > Some(self.own_id)
    }

    /// Returns how long a superseded process must wait before [`Self::renew_own_id`].
    pub fn record_supersession(&mut self) -> Duration {
        let exponent = self.supersession_count.checked_sub(IMMEDIATE_RENEWAL_COUNT);
        self.supersession_count = self.supersession_count.saturating_add(1);
        MIN_RENEWAL_DELAY * exponent.map_or(0, |exponent| 1 << exponent.min(MAX_RENEWAL_EXPONENT))
    }

    /// Makes the peers treat this process as restarted. It must satisfy the restart rule again.
    pub fn renew_own_id(&mut self, random: &mut Random, membership: &Membership) {
        let latest = find_process(&self.list, self.own_index).unwrap_or(self.own_id);
        let ordinal = latest.ordinal.saturating_add(1);
        self.own_id = ProcessId { ordinal, random: random.next_u64() as u32 };
        self.set_process(self.own_index, self.own_id, membership);
    }
}
