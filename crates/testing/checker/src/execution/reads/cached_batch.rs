//! The reads of one shard that one load process has answered from its caches in a window.
//!
//! Most of them repeat a call and its result, so a batch has each such pair once.

use std::hash::BuildHasher;

use flushline_history::Completion;
use flushline_protocol::{Call, LogPosition, RequestId, Timestamp};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use crate::OperationCounts;
use crate::request::{HistoryVersion, Request};

/// A time at which a client read its clock, and a saved position that its reads must include.
pub(super) type Instant = (Timestamp, LogPosition);

/// Stands for the reads of one client that have the same instant and the same answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CachedRead {
    /// Of the first of them.
    pub id: RequestId,
    pub instant_index: u32,
    pub answer_index: u32,
    pub count: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CachedReadBatch {
    /// Both of their values ascend.
    pub(super) instants: Vec<Instant>,
    /// A call with its completion, as the first read with both had them.
    pub(super) answers: Vec<Request>,
    /// In the order of their instants.
    pub(super) reads: Vec<CachedRead>,
}

#[derive(Default)]
pub(crate) struct CachedReadCollector {
    batch: CachedReadBatch,
    /// By the hash of a call, the index of its latest read.
    latest_reads: FxHashMap<u64, u32>,
}

/// Ignores the positions, and the time of the calls.
fn is_same_answer(answer: &Request, call: &Call, completion: &Completion) -> bool {
    use Completion::{Finished, Listed};
    let is_same_result = match (&answer.completion, completion) {
        (Some((_, Finished { result, .. })), Finished { result: other, .. }) => result == other,
        (Some((_, Listed { page, .. })), Listed { page: other, .. }) => page == other,
        _ => false,
    };
    is_same_result && answer.call.operation == call.operation && answer.call.caller == call.caller
}

impl CachedReadCollector {
    #[inline]
    pub fn add_read(
        &mut self,
        instant: (Timestamp, LogPosition),
        version: HistoryVersion,
        id: RequestId,
        call: Call,
        completion: Completion,
    ) {
        let CachedReadBatch { instants, answers, reads } = &mut self.batch;
        if instants.last() != Some(&instant) {
            instants.push(instant);
        }
        let instant_index = instants.len() as u32 - 1;
        let hash = FxBuildHasher.hash_one((&call.caller, &call.operation));
        let (next_index, latest_index) = (reads.len() as u32, self.latest_reads.entry(hash));
        let latest_index = latest_index.or_insert(next_index);
        let equal_read = reads.get_mut(*latest_index as usize).filter(|latest| {
            is_same_answer(&answers[latest.answer_index as usize], &call, &completion)
        });
        let answer_index = match equal_read {
            Some(it) if (it.instant_index, it.id.client) == (instant_index, id.client) => {
                return it.count += 1;
            }
            Some(latest) => latest.answer_index,
            None => {
                let completion = Some((instant.0, completion));
                answers.push(Request { completion, ..Request::new(version, id, call, instant.0) });
                answers.len() as u32 - 1
            }
        };
        *latest_index = next_index;
        reads.push(CachedRead { id, instant_index, answer_index, count: 1 });
    }

    /// Ends the window, and adds its reads to `counts`. Returns `None` if it has none.
    pub fn take_batch(&mut self, counts: &mut OperationCounts) -> Option<CachedReadBatch> {
        if self.batch.reads.is_empty() {
            return None;
        }
        self.latest_reads.clear();
        let batch = std::mem::take(&mut self.batch);
        for read in &batch.reads {
            let answer = &batch.answers[read.answer_index as usize];
            let errno = match answer.completion {
                Some((_, Completion::Finished { result: Err(errno), .. })) => Some(errno),
                _ => None,
            };
            counts.add_cached_results(answer.call.operation.kind(), errno, read.count.into());
        }
        Some(batch)
    }
}

impl CachedReadBatch {
    /// Returns `read` as if its shard had answered it at once, at the position of its instant.
    pub(super) fn build_request(&self, read: &CachedRead) -> Request {
        let (time, own_position) = self.instants[read.instant_index as usize];
        let answer = self.answers[read.answer_index as usize].clone();
        let completion = answer.completion.map(|(_, mut completion)| {
            if let Completion::Finished { position, .. } | Completion::Listed { position, .. } =
                &mut completion
            {
                *position = own_position;
            }
            (time, completion)
        });
        Request { id: read.id, invoked: time, completion, ..answer }
    }
}
