//! Decides whether a follower's state belongs to its leader's history.
//!
//! Within an era, Raft guarantees that a leader has every applied entry, and that equal positions
//! imply equal logs. Neither holds for a replica that has applied no entry of its leader's era: an
//! operator may have abandoned its entries, and a shard that was restored from a copy has reused their
//! terms. Its log is continued only if it matches the leader's at or beyond everything that either has
//! committed. Otherwise a snapshot replaces it.
//!
//! A leader with damage has no complete snapshot, and the follower may hold the last good copy of the
//! damaged range. A match at or beyond the follower's own committed entries then suffices.

use flushline_protocol::{LogPosition, Lsn};

use crate::context::Context;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lineage {
    /// The applied entries are a prefix of the leader's log.
    Shared,
    Unverified,
    /// The two logs have different entries at one position.
    Diverged,
}

impl Lineage {
    /// Requires that the replica has entered its leader's term.
    pub fn new(context: &Context) -> Self {
        let is_same_era = context.applied_era() == context.raft.term().era();
        if is_same_era { Self::Shared } else { Self::Unverified }
    }

    /// Whether log matching at the leader's `position` decides correctly, given its `frontier`.
    pub fn can_match_at(self, context: &Context, position: LogPosition, frontier: Lsn) -> bool {
        let committed = context.raft.committed_lsn();
        self == Self::Shared
            || self == Self::Unverified
                && position.lsn >= frontier.max(committed)
                && (position.lsn > committed || context.raft.store().log().contains(position))
    }
}
