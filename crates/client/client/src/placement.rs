//! Runs a [`DirectoryPlacer`] on a [`Client`].

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use flushline_client_core::{Config, DirectoryPlacer, PlacementQuery};
use flushline_protocol::{InodeId, Name, ShardId, Success, Timestamp};
use flushline_transport::read_clock;
use futures_util::future::join_all;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::io_thread::ScopeTimeout;
use crate::{Client, spawn_detached};

/// A shard that does not answer within this time gets no new directory.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A placement waits for two rounds of queries at most, and leaves half of a call's timeout to the mkdir.
const QUERY_TIMEOUT_DIVISOR: u32 = 4;

/// What the placements of all sessions on one I/O thread share.
pub(crate) struct PlacementState {
    query_timeout: ScopeTimeout,
    queries: Mutex<Queries>,
}

#[derive(Default)]
struct Queries {
    placer: DirectoryPlacer,
    /// Dropping a sender wakes its placement.
    waiters: FxHashMap<PlacementQuery, Vec<oneshot::Sender<()>>>,
}

impl PlacementState {
    pub(crate) fn new(config: &Config) -> Self {
        let timeout = MAX_QUERY_TIMEOUT + 2 * config.relay_delay;
        let timeout = timeout.min(config.operation_timeout / QUERY_TIMEOUT_DIVISOR);
        let query_timeout = ScopeTimeout::ShortenedBy(config.operation_timeout - timeout);
        Self { query_timeout, queries: Mutex::default() }
    }

    fn lock_queries(&self) -> MutexGuard<'_, Queries> {
        self.queries.lock().expect("no placement panicked")
    }

    pub(crate) fn discard_answers(&self, placeholder: InodeId) {
        self.lock_queries().placer.discard_answers(placeholder);
    }

    pub(crate) fn record_empty_directory(&self, directory: InodeId) {
        self.lock_queries().placer.record_empty_directory(read_clock(), directory);
    }
}

impl Client {
    /// Asks every shard once, for a caller that places many directories itself and passes time 0 to the result.
    pub async fn create_directory_placer(&self) -> DirectoryPlacer {
        let queries = (0..self.shard_count()).map(|shard| PlacementQuery::Shard(ShardId(shard)));
        let answers = join_all(queries.clone().map(|query| self.execute_query(query))).await;
        let mut placer = DirectoryPlacer::default();
        for (query, answer) in queries.zip(answers) {
            placer.handle_answer(Timestamp(0), query, answer.as_ref());
        }
        placer
    }

    /// Returns the placeholder `id` for a mkdir.
    pub(crate) async fn place_directory(
        &self,
        parent: InodeId,
        name: &Name,
        stripe_count: u16,
    ) -> InodeId {
        let (start_time, shard_count) = (read_clock(), self.shard_count());
        loop {
            let (result, new_queries) = {
                let Queries { placer, waiters } = &mut *self.placement_state().lock_queries();
                let result =
                    placer.place_directory(start_time, parent, name, stripe_count, shard_count);
                let result = result.map_err(|query| {
                    let (sender, receiver) = oneshot::channel();
                    waiters.entry(query).or_default().push(sender);
                    receiver
                });
                (result, Vec::from_iter(std::iter::from_fn(|| placer.poll_query())))
            };
            new_queries.into_iter().for_each(|query| self.start_query(query));
            match result {
                Ok(id) => return id,
                Err(answer) => _ = answer.await,
            }
        }
    }

    fn start_query(&self, query: PlacementQuery) {
        let client = self.leave_scope();
        spawn_detached(async move {
            let answer = client.execute_query(query).await;
            let mut queries = client.placement_state().lock_queries();
            queries.placer.handle_answer(read_clock(), query, answer.as_ref());
            let waiters = queries.waiters.remove(&query);
            // A woken placement may run on this thread, and takes the lock.
            drop(queries);
            drop(waiters);
        });
    }

    async fn execute_query(&self, query: PlacementQuery) -> Option<Success> {
        let client = self.leave_scope().enter_scope(self.placement_state().query_timeout);
        client.execute(query.to_operation()).await.ok().map(|response| response.success)
    }
}
