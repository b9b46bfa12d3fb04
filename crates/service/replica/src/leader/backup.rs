//! What the cut of a backup needs of the leader.

use flushline_consensus::ExecutedPosition;
use flushline_protocol::{EntryLabel, ShardId};

use super::Leader;
use crate::context::ReplicaContext;
use crate::leader::rules::route::find_highest_shard;

impl Leader {
    /// Returns `None` if the log is full.
    pub fn append_backup_cut(&mut self, context: &mut ReplicaContext) -> Option<ExecutedPosition> {
        let draft = self.state.draft_entry(context, &[]).ok()?;
        Some(self.state.append_entry(context, &EntryLabel::BackupCut, draft))
    }

    /// Returns the highest shard with which this one has begun a transaction. A new shard gets its
    /// first record through a transaction with an older one, so this shows whether a cut lacks a
    /// shard that is in use, however stale the cluster maps are.
    pub fn find_last_peer(&self) -> ShardId {
        let prepares = self.transactions.prepared.values();
        let peers = prepares.map(|prepared| find_highest_shard(&prepared.proposal));
        peers.chain(self.state.rollback_detector.find_last_peer()).max().unwrap_or_default()
    }
}
