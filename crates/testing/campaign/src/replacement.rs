//! The steps of [`Action::ReplaceMember`](crate::Action::ReplaceMember), which both drivers take.

use flushline_protocol::{AdminRequest, MembershipChange, ReplicaId, ReplicaIndex, ReplicaStatus};

#[derive(Clone, Copy)]
pub struct Replacement {
    pub replaced: ReplicaId,
    pub successor: ReplicaId,
}

impl Replacement {
    /// `index_count` is the number of members that the shard has ever had.
    pub fn new(replaced: ReplicaId, index_count: usize) -> Self {
        Self {
            replaced,
            successor: ReplicaId { index: ReplicaIndex(index_count as u8), ..replaced },
        }
    }

    pub fn is_complete(self, status: &ReplicaStatus) -> bool {
        status.log.membership.is_removed(self.replaced.index)
    }

    /// Returns what to ask of the replica with `status`, if it leads and lacks the successor.
    pub fn build_request(self, status: &ReplicaStatus) -> Option<AdminRequest> {
        let (member, replaces) = (self.successor.index, Some(self.replaced.index));
        (status.is_serving && !status.log.membership.contains(member)).then_some(
            AdminRequest::ChangeMembership(MembershipChange::AddLearner { member, replaces }),
        )
    }
}
