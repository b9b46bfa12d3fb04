//! The model of one shard, with what must be known of its recent mutations.

use std::collections::VecDeque;

use flushline_protocol::{Lsn, RequestId};
use smallvec::SmallVec;

use super::accesses::AccessTable;
use super::deleted_inodes::DeletedInodes;
use super::path_changes::PathChanges;
use crate::Step;
use crate::audit::Entry;
use crate::model::{Object, ShardState};
use crate::request::Request;

/// How many executed mutations stay available to explanations.
const RECENT_EXECUTION_COUNT: usize = 1024;
/// How many earlier writes of the objects that it read explain a wrong result.
const EXPLAINED_WRITE_COUNT: usize = 2;

pub(super) struct Execution {
    pub entry: Entry,
    /// The entry that prepared it, if `entry` is a resolution.
    pub prepare: Option<Lsn>,
    pub request: Box<Request>,
    pub writes: SmallVec<[Object; 3]>,
}

pub(crate) struct ShardModel {
    pub state: ShardState,
    /// The last entry that changed a record.
    pub last_change: Lsn,
    /// Whether the disk traces and the faults allow the shard to be low on space.
    pub may_be_full: bool,
    pub(super) accesses: AccessTable,
    pub(super) path_changes: PathChanges,
    pub(super) deleted_inodes: DeletedInodes,
    recent_executions: VecDeque<Execution>,
}

impl ShardModel {
    pub(super) fn new(state: ShardState) -> Self {
        let (last_change, may_be_full, accesses, path_changes, deleted_inodes, recent_executions) =
            Default::default();
        Self {
            state,
            last_change,
            may_be_full,
            accesses,
            path_changes,
            deleted_inodes,
            recent_executions,
        }
    }

    pub(super) fn add_execution(&mut self, execution: Execution) {
        if !execution.writes.is_empty() {
            self.last_change = execution.entry.position.lsn;
        }
        if self.recent_executions.len() == RECENT_EXECUTION_COUNT {
            self.recent_executions.pop_front();
        }
        self.recent_executions.push_back(execution);
    }

    pub(super) fn explain_execution(&self, id: RequestId) -> Vec<Step> {
        self.explain_recent_executions(1, |execution| execution.request.id == id)
    }

    pub(crate) fn explain_writers(&self, objects: &[Object]) -> Vec<Step> {
        self.explain_recent_executions(EXPLAINED_WRITE_COUNT, |execution| {
            execution.writes.iter().any(|object| objects.contains(object))
        })
    }

    fn explain_recent_executions(
        &self,
        count: usize,
        is_match: impl Fn(&&Execution) -> bool,
    ) -> Vec<Step> {
        let executions = self.recent_executions.iter().rev().filter(is_match).take(count);
        executions
            .flat_map(|execution| {
                [execution.request.explain_invocation(), execution.entry.to_step()]
            })
            .collect()
    }
}
