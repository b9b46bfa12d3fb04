//! The model of one shard, with what must be known of its recent mutations.

use std::collections::VecDeque;

use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{Lsn, RequestId};
use smallvec::SmallVec;

use super::reads::deleted_inodes::DeletedInodes;
use super::reads::path_changes::PathChanges;
use super::reads::versions::Versions;
use crate::Step;
use crate::audit::Entry;
use crate::model::{Object, PREFETCH_CALL_COUNT, ShardState, prefetch_allocations};
use crate::request::Request;
use crate::workers::Workers;

/// At least so many mutations before the current window stay available to explanations.
const RECENT_EXECUTION_COUNT: usize = 1024;
/// The executions are allocated and dropped in chunks of this size.
const EXECUTION_CHUNK_SIZE: usize = 256;
/// How many earlier writes of the objects that it read explain a wrong result.
const EXPLAINED_WRITE_COUNT: usize = 2;

pub(super) struct Execution {
    pub entry: Entry,
    /// The entry that prepared it, if `entry` is a resolution.
    pub prepare: Option<Box<Entry>>,
    pub request: Box<Request>,
    pub writes: SmallVec<[Object; 3]>,
}

/// Its requests have left the CPU cache, so its destructor prefetches them.
struct DiscardedChunk(Vec<Execution>);

impl Drop for DiscardedChunk {
    fn drop(&mut self) {
        while let Some(start) = self.0.len().checked_sub(PREFETCH_CALL_COUNT) {
            let requests = self.0[start..].iter().map(|execution| &*execution.request);
            requests.clone().for_each(prefetch_value);
            requests.for_each(prefetch_allocations);
            self.0.truncate(start);
        }
    }
}

pub(crate) struct ShardModel {
    pub state: ShardState,
    /// The last entry that changed a record.
    pub last_change: Lsn,
    /// Whether the disk traces and the faults allow the shard to be low on space.
    pub may_be_full: bool,
    pub(super) path_changes: PathChanges,
    pub(super) deleted_inodes: DeletedInodes,
    pub(super) versions: Versions,
    recent_executions: VecDeque<Vec<Execution>>,
}

impl ShardModel {
    pub(super) fn new(state: ShardState) -> Self {
        let (last_change, may_be_full, path_changes, deleted_inodes, recent_executions) =
            Default::default();
        Self {
            versions: Versions::new(state.get_spill_context().clone()),
            state,
            last_change,
            may_be_full,
            path_changes,
            deleted_inodes,
            recent_executions,
        }
    }

    pub(super) fn add_execution(&mut self, execution: Execution) {
        if !execution.writes.is_empty() {
            self.last_change = execution.entry.position.lsn;
        }
        if self.recent_executions.back().is_none_or(|it| it.len() == EXECUTION_CHUNK_SIZE) {
            self.recent_executions.push_back(Vec::with_capacity(EXECUTION_CHUNK_SIZE));
        }
        self.recent_executions.back_mut().expect("a chunk has room").push(execution);
    }

    /// Drops what only the checked reads needed. No further read precedes `lsn`.
    pub(super) fn discard_past(&mut self, lsn: Lsn, workers: &Workers) {
        self.versions.discard_through(lsn, workers);
        self.deleted_inodes.discard_oldest();
        let kept_count = RECENT_EXECUTION_COUNT / EXECUTION_CHUNK_SIZE + 1;
        let count = self.recent_executions.len().saturating_sub(kept_count);
        workers.drop_in_background(
            self.recent_executions.drain(..count).map(DiscardedChunk).collect(),
        );
    }

    pub(super) fn find_execution(&self, lsn: Lsn) -> Option<&Execution> {
        self.iterate_executions(lsn).next().filter(|it| it.entry.position.lsn == lsn)
    }

    pub(super) fn explain_execution(&self, id: RequestId) -> Vec<Step> {
        let mut executions = self.iterate_executions(Lsn(u64::MAX));
        explain_executions(executions.find(|it| it.request.id == id).into_iter())
    }

    pub(crate) fn explain_writers(&self, objects: &[Object]) -> Vec<Step> {
        self.explain_writers_through(Lsn(u64::MAX), objects)
    }

    pub(super) fn explain_writers_through(&self, end: Lsn, objects: &[Object]) -> Vec<Step> {
        let is_writer = |it: &&Execution| it.writes.iter().any(|object| objects.contains(object));
        let executions = self.iterate_executions(end).take(RECENT_EXECUTION_COUNT);
        explain_executions(executions.filter(is_writer).take(EXPLAINED_WRITE_COUNT))
    }

    /// Yields the recent executions up to `end`, the latest first.
    fn iterate_executions(&self, end: Lsn) -> impl Iterator<Item = &Execution> {
        let is_included = move |execution: &Execution| execution.entry.position.lsn <= end;
        let count = self.recent_executions.partition_point(|chunk| is_included(&chunk[0]));
        let executions = self.recent_executions.range(..count).flatten().rev();
        executions.skip_while(move |execution| !is_included(execution))
    }
}

fn explain_executions<'a>(executions: impl Iterator<Item = &'a Execution>) -> Vec<Step> {
    executions.flat_map(|it| [it.request.explain_invocation(), it.entry.to_step()]).collect()
}
