//! Threads that search the store for the next requests of a core thread that is the bottleneck.
//!
//! The core thread runs any search that no thread has begun when it needs the result, so it never
//! waits for a thread to wake.

use std::num::NonZeroU8;
use std::sync::mpsc::{self, SyncSender};

use flushline_replica::Search;

const MAX_THREAD_COUNT: usize = 4;
/// The core thread, the I/O threads and the merge thread come first.
const RESERVED_CORE_COUNT: usize = 3;
/// Further searches are left to the core thread.
const MAX_QUEUED_SEARCHES: usize = 16;
/// Enough to overlap CPU cache misses, and few enough that the first result is soon ready.
const BATCH_SIZE: u8 = 32;

/// The threads end when this is dropped.
pub(crate) struct SearchThreads {
    queues: Vec<SyncSender<Search>>,
    next_index: usize,
}

impl SearchThreads {
    /// Starts as many threads as the machine has cores and resources for.
    pub fn start() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.saturating_sub(RESERVED_CORE_COUNT).min(MAX_THREAD_COUNT);
        let start_thread = |_| {
            let (queue, searches) = mpsc::sync_channel::<Search>(MAX_QUEUED_SEARCHES);
            let builder = std::thread::Builder::new().name("search".into());
            let result = builder.spawn(move || searches.iter().for_each(|search| search.run()));
            result
                .inspect_err(|error| tracing::warn!(%error, "cannot start a search thread"))
                .ok()?;
            Some(queue)
        };
        Self { queues: (0..thread_count).map_while(start_thread).collect(), next_index: 0 }
    }

    /// `None` without threads.
    pub fn batch_size(&self) -> Option<NonZeroU8> {
        NonZeroU8::new(BATCH_SIZE).filter(|_| !self.queues.is_empty())
    }

    pub fn offer_search(&mut self, search: Search) {
        if let Some(queue) = self.queues.get(self.next_index) {
            _ = queue.try_send(search);
            self.next_index = (self.next_index + 1) % self.queues.len();
        }
    }
}
