//! The recent mutations of one shard, for the audits that follow the serial pass and for explanations.

use std::collections::VecDeque;

use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{Lsn, RequestId};
use smallvec::SmallVec;

use crate::Step;
use crate::audit::Entry;
use crate::model::{Object, PREFETCH_CALL_COUNT, prefetch_allocations};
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
    /// That of `request`, which is rarely in the CPU cache.
    pub id: RequestId,
    pub request: Box<Request>,
    pub reads: SmallVec<[Object; 3]>,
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

#[derive(Default)]
pub(crate) struct Executions {
    chunks: VecDeque<Vec<Execution>>,
    /// How many the current window has added.
    new_count: usize,
}

impl Executions {
    #[inline]
    pub(super) fn add_execution(&mut self, execution: Execution) {
        if self.chunks.back().is_none_or(|chunk| chunk.len() == EXECUTION_CHUNK_SIZE) {
            self.chunks.push_back(Vec::with_capacity(EXECUTION_CHUNK_SIZE));
        }
        self.chunks.back_mut().expect("a chunk has room").push(execution);
        self.new_count += 1;
    }

    /// Yields those of the current window, in order.
    pub(super) fn iterate_new_executions(&self) -> impl Iterator<Item = &Execution> {
        let count: usize = self.chunks.iter().map(Vec::len).sum();
        self.chunks.iter().flatten().skip(count - self.new_count)
    }

    /// Call it once the reads of the window are checked.
    pub(super) fn end_window(&mut self, workers: &Workers) {
        let kept_count = RECENT_EXECUTION_COUNT / EXECUTION_CHUNK_SIZE + 1;
        let count = self.chunks.len().saturating_sub(kept_count);
        workers.drop_in_background(self.chunks.drain(..count).map(DiscardedChunk).collect());
        self.new_count = 0;
    }

    pub(super) fn find_execution(&self, lsn: Lsn) -> Option<&Execution> {
        self.iterate_executions(lsn).next().filter(|it| it.entry.position.lsn == lsn)
    }

    pub(super) fn explain_execution(&self, id: RequestId) -> Vec<Step> {
        let mut executions = self.iterate_executions(Lsn(u64::MAX));
        explain_executions(executions.find(|it| it.id == id).into_iter())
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
        let count = self.chunks.partition_point(|chunk| is_included(&chunk[0]));
        let executions = self.chunks.range(..count).flatten().rev();
        executions.skip_while(move |execution| !is_included(execution))
    }
}

fn explain_executions<'a>(executions: impl Iterator<Item = &'a Execution>) -> Vec<Step> {
    executions.flat_map(|it| [it.request.explain_invocation(), it.entry.to_step()]).collect()
}
