//! Lets other threads search the store's runs for some requests while earlier ones execute.
//!
//! A search is a pure function of the runs and the cached blocks. Requests change neither, and every
//! queued batch executes before any other input. So the outputs do not depend on which thread
//! searches, or when.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::sync::{Arc, Mutex};

use flushline_protocol::{Operation, ShardId, Timestamp};
use flushline_store::{RunSearcher, SearchResults};

use crate::prefetch::search_named_keys;
use crate::{Attempt, Replica};

/// Bounds the work that a driver does not see when it limits the time of an iteration.
const MAX_QUEUED_COST: usize = 1024;
/// Any other request costs 1.
const READDIR_COST: usize = 32;

/// The search for one batch of requests.
#[derive(Clone, Debug)]
pub struct Search(Arc<Mutex<Batch>>);

struct Batch {
    requests: Vec<Attempt>,
    shard: ShardId,
    /// Present until the search has run. The store must not be shared any longer than that.
    searcher: Option<Arc<RunSearcher>>,
    results: SearchResults,
}

impl Search {
    /// Does nothing if another thread has begun the search.
    pub fn run(&self) {
        if let Ok(mut batch) = self.0.try_lock() {
            batch.search_runs();
        }
    }
}

impl Batch {
    fn search_runs(&mut self) {
        if let Some(searcher) = self.searcher.take() {
            search_named_keys(self.shard, &self.requests, &mut Vec::new(), |keys, visit| {
                searcher.search_keys(keys.iter().map(|key| &**key), &mut self.results, visit)
            });
        }
    }
}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} requests", self.requests.len())
    }
}

#[derive(Default)]
pub(super) struct SearchQueue {
    /// Present while the driver has threads for searches.
    pub batch_size: Option<NonZeroU8>,
    /// Each with the cost of its requests.
    searches: VecDeque<(Search, usize)>,
    total_cost: usize,
    /// Shared by `searches`.
    searcher: Option<Arc<RunSearcher>>,
}

impl SearchQueue {
    /// Queues `requests`, which arrived at the serving leader `replica`.
    pub fn push_batch(&mut self, replica: &Replica, requests: Vec<Attempt>) -> Search {
        let operations = requests.iter().map(|attempt| &attempt.request.call.operation);
        let cost = operations.map(estimate_cost).sum();
        self.total_cost += cost;
        let create_searcher = || Arc::new(replica.context.node.store().create_searcher());
        let search = Search(Arc::new(Mutex::new(Batch {
            requests,
            shard: replica.context.config.shard,
            searcher: Some(Arc::clone(self.searcher.get_or_insert_with(create_searcher))),
            results: SearchResults::default(),
        })));
        self.searches.push_back((search.clone(), cost));
        search
    }

    pub fn execute_excess_batches(&mut self, replica: &mut Replica, now: Timestamp) {
        self.execute_batches(replica, now, MAX_QUEUED_COST);
    }

    pub fn execute_all_batches(&mut self, replica: &mut Replica, now: Timestamp) {
        self.execute_batches(replica, now, 0);
        self.searcher = None;
    }

    fn execute_batches(
        &mut self,
        replica: &mut Replica,
        now: Timestamp,
        max_remaining_cost: usize,
    ) {
        while let Some((Search(batch), cost)) =
            self.searches.pop_front_if(|_| self.total_cost > max_remaining_cost)
        {
            self.total_cost -= cost;
            let mut batch = batch.lock().expect("a search has panicked");
            batch.search_runs();
            replica.context.node.store_mut().adopt_search_results(&mut batch.results);
            replica.prefetch_sessions(&batch.requests);
            replica.handle_requests(now, &mut batch.requests);
        }
    }
}

pub(super) fn estimate_cost(operation: &Operation) -> usize {
    if matches!(operation, Operation::Readdir { .. }) { READDIR_COST } else { 1 }
}
