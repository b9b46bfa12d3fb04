//! Consumers of the changelog. `docs/spec/changelog.md` specifies what they read.

use flushline_client_core::{ChangelogMerger, ChangelogRecord, Failure};
use flushline_protocol::{
    CURSOR_SHARD, ChangelogCursor, ChangelogPage, ChangelogPosition, ChangelogStatus, Durability,
    Errno, Name, Operation, OperationKind, ShardCursor, ShardId, Success,
};
use futures_util::future::try_join_all;

use crate::operations::execute_typed;
use crate::scope::to_preparation_error;
use crate::{Client, Error, Result};

/// Reads the changelog of all shards for one consumer. Only one should exist for it at a time.
pub struct ChangelogReader {
    client: Client,
    consumer: Name,
    merger: ChangelogMerger,
    /// Whether the last call of [`Self::read_record`] has returned `None`, or there was none.
    is_pass_finished: bool,
    /// What this reader has acknowledged on each shard.
    acknowledged: ChangelogCursor,
    has_unacknowledged_record: bool,
}

/// The changelog. Only root may use it.
impl Client {
    /// Makes all shards keep their changes for `consumer`, at the latest from the return on. A consumer that
    /// exists keeps its cursor.
    ///
    /// # Errors
    /// `ENOSPC` if there are [`MAX_CONSUMER_COUNT`](flushline_protocol::MAX_CONSUMER_COUNT) others.
    pub async fn register_consumer(&self, consumer: &Name) -> Result<()> {
        let client = self.with_mutation_scope();
        let register = |shard, has_gap| {
            client.execute_saved(Operation::RegisterConsumer {
                shard,
                consumer: consumer.clone(),
                has_gap,
            })
        };
        // An earlier registration may have returned, so that a shard which lacks the consumer has missed changes. That
        // is excluded only if the consumer is new, and the shard was open before anybody could register it.
        let earlier_count = client.fetch_shard_count().await.map_err(to_preparation_error)?;
        let status =
            client.get_changelog_status(CURSOR_SHARD).await.map_err(to_preparation_error)?;
        let is_new = status.consumers.iter().all(|(name, _)| name != consumer);
        // `cluster add-shards` copies the consumers of the first shard.
        register(CURSOR_SHARD, false).await?;
        let register_elsewhere = async {
            let shards = 1..client.fetch_shard_count().await?;
            try_join_all(
                shards.map(|shard| register(ShardId(shard), !is_new || shard >= earlier_count)),
            )
            .await
        };
        register_elsewhere.await.map(drop).map_err(to_partial_error)
    }

    /// Releases the records that only `consumer` has not acknowledged.
    ///
    /// # Errors
    /// `ENOENT` if it is not registered.
    pub async fn unregister_consumer(&self, consumer: &Name) -> Result<()> {
        let client = self.with_mutation_scope();
        let unregister = |shard| {
            client
                .execute_saved(Operation::UnregisterConsumer { shard, consumer: consumer.clone() })
        };
        let unregister_elsewhere = async || {
            let shards = (1..client.fetch_shard_count().await?).map(ShardId);
            try_join_all(shards.map(|shard| ignore_absence(unregister(shard)))).await
        };
        client.get_changelog_status(CURSOR_SHARD).await.map_err(to_preparation_error)?;
        unregister_elsewhere().await.map_err(to_partial_error)?;
        // After an interruption up to here, the consumer is still listed.
        let result = unregister(CURSOR_SHARD).await.map_err(to_partial_error);
        // `cluster add-shards` may have copied it meanwhile.
        unregister_elsewhere().await.map_err(to_partial_error)?;
        result
    }

    pub async fn get_changelog_status(&self, shard: ShardId) -> Result<ChangelogStatus> {
        let operation = Operation::GetChangelogStatus { shard };
        Ok(execute_typed!(self, operation, Success::ChangelogStatus(status) => *status).value)
    }

    /// Returns a reader that starts after the last acknowledged record of `consumer`.
    ///
    /// # Errors
    /// `ENOENT` if it is not registered.
    pub async fn open_changelog(&self, consumer: Name) -> Result<ChangelogReader> {
        let mut consumers = self.get_changelog_status(CURSOR_SHARD).await?.consumers.into_iter();
        let (_, stored) = consumers.find(|(name, _)| *name == consumer).ok_or(Errno::ENOENT)?;
        Ok(ChangelogReader {
            client: self.leave_scope(),
            consumer,
            merger: ChangelogMerger::new(stored.cursor),
            is_pass_finished: true,
            acknowledged: ChangelogCursor::default(),
            has_unacknowledged_record: false,
        })
    }

    /// Returns the entries of one shard after `after`, or after the last acknowledgement of `consumer` there. Only a
    /// [`ChangelogReader`] orders the entries of different shards.
    pub async fn read_changelog_page(
        &self,
        consumer: &Name,
        shard: ShardId,
        after: ChangelogPosition,
        max_bytes: u32,
    ) -> Result<ChangelogPage> {
        let read_page = async || {
            let consumer = consumer.clone();
            let operation = Operation::ReadChangelog { shard, consumer, after, max_bytes };
            Ok(execute_typed!(self, operation, Success::ChangelogPage(page) => *page).value)
        };
        match read_page().await {
            // The shard was restored, or was added during the registration.
            Err(Error::Errno(Errno::ENOENT)) if shard != CURSOR_SHARD => {
                let consumer = consumer.clone();
                self.open_changelog(consumer.clone()).await?;
                let operation = Operation::RegisterConsumer { shard, consumer, has_gap: true };
                self.execute_saved(operation).await?;
                read_page().await
            }
            result => result,
        }
    }

    /// Moves the stored cursor of `consumer` to `cursor`, atomically, and releases the records before it. It never
    /// moves backwards. `cursor` must come from [`ChangelogReader::cursor`] on this cluster.
    pub async fn acknowledge_changelog(
        &self,
        consumer: &Name,
        cursor: &ChangelogCursor,
    ) -> Result<()> {
        self.acknowledge_changes(consumer, cursor, &ChangelogCursor::default()).await
    }

    /// Skips the shards on which `cursor` equals `previous`.
    async fn acknowledge_changes(
        &self,
        consumer: &Name,
        cursor: &ChangelogCursor,
        previous: &ChangelogCursor,
    ) -> Result<()> {
        let get_position = |cursor: &ChangelogCursor, shard: ShardId| {
            cursor.0.get(usize::from(shard.0)).unwrap_or(&ShardCursor::default()).position
        };
        let client = self.with_mutation_scope();
        let acknowledge = |shard, stored_cursor| {
            client.execute_saved(Operation::AcknowledgeChangelog {
                shard,
                consumer: consumer.clone(),
                position: get_position(cursor, shard),
                cursor: stored_cursor,
            })
        };
        // No shard may delete a record before the stored cursor has passed it.
        acknowledge(CURSOR_SHARD, cursor.clone()).await?;
        let shards = (1..cursor.0.len() as u16).map(ShardId);
        let shards =
            shards.filter(|&shard| get_position(cursor, shard) != get_position(previous, shard));
        let calls = shards.map(|shard| ignore_absence(acknowledge(shard, Default::default())));
        try_join_all(calls).await.map(drop)
    }

    async fn execute_saved(&self, operation: Operation) -> Result<()> {
        self.with_durability(Durability::Sync).execute(operation).await.map(drop)
    }
}

/// Converts the error of a call that may have changed other shards, and so must not claim that it had no effect.
fn to_partial_error(error: Error) -> Error {
    match error {
        Error::Failed(Failure::QueueFull | Failure::Contended | Failure::Unavailable) => {
            Error::Failed(Failure::TimedOut)
        }
        error => error,
    }
}

async fn ignore_absence(call: impl Future<Output = Result<()>>) -> Result<()> {
    match call.await {
        Err(Error::Errno(Errno::ENOENT)) => Ok(()),
        result => result,
    }
}

impl ChangelogReader {
    /// Returns the next record, or `None` once it has returned all that were saved when the first call
    /// after the previous `None` began. After an error, or if the future is dropped, no record is skipped.
    pub async fn read_record(&mut self) -> Result<Option<ChangelogRecord>> {
        if self.peek_record().await?.is_none() {
            return Ok(None);
        }
        self.has_unacknowledged_record = true;
        Ok(self.merger.pop_record())
    }

    /// Like [`Self::read_record`], but the cursor stays before the record. The next call of either returns it
    /// again, without waiting.
    pub async fn peek_record(&mut self) -> Result<Option<&ChangelogRecord>> {
        if self.is_pass_finished {
            self.merger.add_shards(self.client.fetch_shard_count().await?);
            self.merger.start_pass();
            self.is_pass_finished = false;
        }
        while self.merger.peek_record().is_none() {
            self.merger.add_shards(self.client.shard_count());
            let reads = self.merger.list_reads();
            if reads.is_empty() {
                self.is_pass_finished = true;
                return Ok(None);
            }
            let pages = reads.iter().map(|&(shard, after)| self.fetch_page(shard, after));
            for (page, (shard, _)) in try_join_all(pages).await?.iter().zip(reads) {
                let result = self.merger.add_page(shard, page);
                result.or(Err(Error::UnexpectedReply(OperationKind::ReadChangelog)))?;
            }
        }
        Ok(self.merger.peek_record())
    }

    /// The cursor after the last record that was returned.
    pub fn cursor(&self) -> &ChangelogCursor {
        self.merger.cursor()
    }

    /// Stores [`Self::cursor`], so that no later reader returns the records before it.
    pub async fn acknowledge(&mut self) -> Result<()> {
        if self.has_unacknowledged_record {
            let cursor = self.merger.cursor();
            self.client.acknowledge_changes(&self.consumer, cursor, &self.acknowledged).await?;
            self.acknowledged.clone_from(cursor);
            self.has_unacknowledged_record = false;
        }
        Ok(())
    }

    async fn fetch_page(&self, shard: ShardId, after: ChangelogPosition) -> Result<ChangelogPage> {
        let max_bytes = self.merger.compute_page_bytes();
        self.client.read_changelog_page(&self.consumer, shard, after, max_bytes).await
    }
}
