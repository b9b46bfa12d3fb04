//! Bounds the rate at which this leader starts transactions with each other shard.
//!
//! Messages between shards precede client requests, and have no credits. But a transaction starts with a
//! fetch, whose answer follows all earlier messages on its link. So a limit on unanswered fetches bounds
//! the receiver's whole queue, and the messages that release locks never wait for the window.

use std::collections::BTreeMap;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{RequestId, ShardId};
use rustc_hash::FxHashMap;

use crate::leader::wait::TaskId;

/// All other shards together may have this many unanswered fetches to one shard.
const MAX_FETCHES_PER_RECEIVER: usize = 1024;
const MIN_WINDOW_SIZE: usize = 32;
const MAX_WINDOW_SIZE: Limit<usize> = Limit::new(LimitName::FetchWindow, MAX_FETCHES_PER_RECEIVER);

fn compute_window_size(shard_count: u16) -> usize {
    let sender_count = usize::from(shard_count).max(2) - 1;
    (MAX_FETCHES_PER_RECEIVER / sender_count).max(MIN_WINDOW_SIZE).min(MAX_WINDOW_SIZE.get())
}

struct Window<T> {
    sent_count: usize,
    /// Oldest call first.
    queue: BTreeMap<TaskId, (RequestId, T)>,
}

/// `T` is a fetch that has not been sent.
pub struct FetchWindows<T> {
    windows: BTreeMap<ShardId, Window<T>>,
    /// The receiver of each fetch, and its key in that window's queue until it is sent.
    fetches: FxHashMap<RequestId, (ShardId, Option<TaskId>)>,
    /// The windows that may have both a free slot and a queued fetch.
    ready_shards: Vec<ShardId>,
}

impl<T> Default for FetchWindows<T> {
    fn default() -> Self {
        Self { windows: BTreeMap::new(), fetches: FxHashMap::default(), ready_shards: Vec::new() }
    }
}

impl<T> FetchWindows<T> {
    /// Returns `fetch` if it may be sent now, and otherwise queues it.
    pub fn admit_fetch(
        &mut self,
        shard_count: u16,
        shard: ShardId,
        (task_id, request): (TaskId, RequestId),
        fetch: T,
    ) -> Option<T> {
        self.remove_fetch(request);
        let window = self
            .windows
            .entry(shard)
            .or_insert_with(|| Window { sent_count: 0, queue: BTreeMap::new() });
        if window.queue.is_empty() && window.sent_count < compute_window_size(shard_count) {
            window.sent_count += 1;
            self.fetches.insert(request, (shard, None));
            return Some(fetch);
        }
        window.queue.insert(task_id, (request, fetch));
        self.fetches.insert(request, (shard, Some(task_id)));
        None
    }

    /// Frees the slot or the queue entry of `request`, if it has one.
    pub fn remove_fetch(&mut self, request: RequestId) {
        let Some((shard, queue_key)) = self.fetches.remove(&request) else { return };
        let window = self.windows.get_mut(&shard).expect("each fetch has a window");
        if let Some(task_id) = queue_key {
            window.queue.remove(&task_id);
        } else {
            window.sent_count -= 1;
            if !window.queue.is_empty() && !Mutant::QueuedFetchNotSent.is_active() {
                self.ready_shards.push(shard);
            }
        }
    }

    pub fn has_ready_window(&self) -> bool {
        !self.ready_shards.is_empty()
    }

    /// Gives a free slot to a queued fetch, which the caller must send.
    pub fn pop_fetch(&mut self, shard_count: u16) -> Option<(ShardId, RequestId, T)> {
        while let Some(&shard) = self.ready_shards.last() {
            let window = self.windows.get_mut(&shard).expect("a ready shard has a window");
            if window.sent_count < compute_window_size(shard_count)
                && let Some((_, (request, fetch))) = window.queue.pop_first()
            {
                window.sent_count += 1;
                self.fetches.insert(request, (shard, None));
                return Some((shard, request, fetch));
            }
            self.ready_shards.pop();
        }
        None
    }
}
