//! The model of one shard, with what must be known of its recent mutations.

use std::collections::VecDeque;

use flushline_protocol::{HeldFileLock, InodeId, Lsn};

use super::changelog::ChangelogAudit;
use super::executions::Executions;
use super::reads::deleted_inodes::DeletedInodes;
use super::reads::path_changes::PathChanges;
use super::reads::versions::Versions;
use crate::model::ShardState;
use crate::quotas::Ledger;
use crate::workers::Workers;

pub(crate) struct ShardModel {
    pub state: ShardState,
    /// The last entry that changed a record.
    pub last_change: Lsn,
    /// Whether the disk traces and the faults allow the shard to be low on space.
    pub may_be_full: bool,
    pub(super) path_changes: PathChanges,
    pub(super) deleted_inodes: DeletedInodes,
    pub(super) changelog: ChangelogAudit,
    /// The locks that a file had before the entry at an LSN, in the order of those.
    pub(super) replaced_locks: VecDeque<(Lsn, InodeId, Vec<HeldFileLock>)>,
    pub(super) versions: Versions,
    pub executions: Executions,
    pub quotas: Ledger,
}

impl ShardModel {
    pub(super) fn new(state: ShardState) -> Self {
        let (last_change, may_be_full, path_changes, deleted_inodes, executions) =
            Default::default();
        Self {
            versions: Versions::new(state.get_spill_context().clone()),
            state,
            last_change,
            may_be_full,
            path_changes,
            deleted_inodes,
            replaced_locks: VecDeque::new(),
            changelog: ChangelogAudit::default(),
            executions,
            quotas: Ledger::default(),
        }
    }

    /// Drops what only the checked reads needed. No further read precedes `lsn`.
    pub(super) fn discard_past(&mut self, lsn: Lsn, workers: &Workers) {
        self.versions.discard_through(lsn, workers);
        self.changelog.discard_through(lsn);
        self.replaced_locks.drain(..self.replaced_locks.partition_point(|change| change.0 <= lsn));
        self.deleted_inodes.discard_oldest();
        self.executions.end_window(workers);
    }
}
