//! Prepares a [`DirectoryPlacer`] for a caller that creates directories in batches.

use flushline_client_core::{DirectoryPlacer, PlacementQuery};
use flushline_protocol::{InodeId, ShardId, Success, Timestamp};
use futures_util::future::join_all;

use crate::Client;

impl Client {
    /// Asks every shard once, for a caller that places many directories below `directory` itself, and passes
    /// time 0 to the result.
    pub async fn create_directory_placer(&self, directory: InodeId) -> DirectoryPlacer {
        let queries = (0..self.shard_count()).map(|shard| PlacementQuery::Shard(ShardId(shard)));
        let answers = join_all(queries.clone().map(|query| self.execute_query(query))).await;
        let mut placer = DirectoryPlacer::default();
        for (query, answer) in queries.zip(answers) {
            placer.handle_answer(Timestamp(0), query, answer.as_ref());
        }
        while placer.is_in_top_levels(directory).is_err()
            && let Some(query) = placer.poll_query()
        {
            placer.handle_answer(Timestamp(0), query, self.execute_query(query).await.as_ref());
        }
        placer
    }

    async fn execute_query(&self, query: PlacementQuery) -> Option<Success> {
        let result = self.start_query_scope().execute(query.to_operation()).await;
        result.ok().map(|response| response.success)
    }

    /// Returns a handle whose operations end within the time for which a placement may wait.
    pub(crate) fn start_query_scope(&self) -> Self {
        self.enter_query_scope(DirectoryPlacer::get_query_timeout(self.get_config()))
    }
}
