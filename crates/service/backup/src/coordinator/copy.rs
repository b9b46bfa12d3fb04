//! Copies the snapshots of a cut: first the transaction records of all shards, from which the start
//! of each file follows, and then the namespace.

use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    AdminReply, CURSOR_SHARD, ClusterMap, KeyBound, KeyRange, LogPosition, ReplicaId, ShardId,
};

use super::links::Links;
use super::source::ShardSource;
use super::transactions::CutTransactions;
use super::{AttemptError, Output, release_snapshots};
use crate::{ShardFileWriter, ShardSummary};

/// The most shards that are read at once, and so the most pages in memory.
const MAX_CONCURRENT_READS: Limit<usize> = Limit::new(LimitName::BackupReads, 32);

pub struct SnapshotCopy {
    /// By shard, as is `writers`.
    sources: Vec<ShardSource>,
    transactions: CutTransactions,
    /// Empty until the transaction records are read.
    writers: Vec<ShardFileWriter>,
    /// For each shard, the tables that follow its namespace and are not requested yet, in descending order.
    later_tables: Vec<Vec<Table>>,
}

impl SnapshotCopy {
    pub fn new(
        links: &Links,
        map: &ClusterMap,
        leaders: &[ReplicaId],
        cuts: &[LogPosition],
    ) -> Self {
        let build_source = |(&leader, &cut)| {
            ShardSource::new(links, map, leader, cut, CutTransactions::build_key_range())
        };
        let list_later_tables = |leader: &ReplicaId| match leader.shard {
            CURSOR_SHARD => vec![Table::Quota, Table::ChangelogConsumer],
            _ => vec![Table::Quota],
        };
        Self {
            sources: leaders.iter().zip(cuts).map(build_source).collect(),
            transactions: CutTransactions::default(),
            writers: Vec::new(),
            later_tables: leaders.iter().map(list_later_tables).collect(),
        }
    }

    pub fn send_requests(&mut self, links: &mut Links, page_bytes: u32) {
        let unread = self.sources.iter_mut().filter(|source| source.unread_keys.is_some());
        unread
            .take(MAX_CONCURRENT_READS.get())
            .for_each(|source| source.request_page(links, page_bytes));
        for source in &mut self.sources {
            if self.writers.is_empty() || source.unread_keys.is_some() {
                source.retain_snapshots(links);
            }
        }
    }

    /// Returns the summaries of all files once they are complete.
    pub fn handle_reply(
        &mut self,
        links: &mut Links,
        map: &ClusterMap,
        from: ReplicaId,
        reply: Option<AdminReply>,
    ) -> Result<Option<Vec<ShardSummary>>, AttemptError> {
        let (shard, index) = (from.shard, usize::from(from.shard.0));
        let source = &mut self.sources[index];
        let Some((page, record_count)) = source.handle_reply(links, from, reply)? else {
            return Ok(None);
        };
        if let Some(writer) = self.writers.get_mut(index) {
            let bytes = writer.encode_page(&page, record_count);
            links.outputs.push_back(Output::Append { shard, bytes });
            if source.unread_keys.is_none() {
                source.unread_keys = self.later_tables[index].pop().map(|table| KeyRange {
                    start: Key::new(table).to_vec(),
                    end: KeyBound::Before(vec![table as u8 + 1]),
                });
            }
            if source.unread_keys.is_none() {
                release_snapshots(links, map, shard, source.cut);
            }
        } else {
            page.visit_records(|key, value| self.transactions.add_record(key, value))
                .or(Err(AttemptError::MalformedRecord(from)))?;
        }
        if self.find_unread_shard().is_some() {
            Ok(None)
        } else if self.writers.is_empty() {
            self.start_files(links);
            Ok(None)
        } else {
            Ok(Some(self.writers.iter().map(ShardFileWriter::summary).collect()))
        }
    }

    fn start_files(&mut self, links: &mut Links) {
        let transactions = std::mem::take(&mut self.transactions);
        for (shard, source) in (0..).map(ShardId).zip(&mut self.sources) {
            let effects = transactions.list_missing_effects(shard);
            let (writer, bytes) = ShardFileWriter::new(shard, source.cut, &effects);
            self.writers.push(writer);
            links.outputs.push_back(Output::Append { shard, bytes });
            let end = KeyBound::after(&Key::new(Table::InodeCount));
            source.unread_keys = Some(KeyRange { start: Vec::new(), end });
        }
    }

    pub fn find_unread_shard(&self) -> Option<ShardId> {
        let index = self.sources.iter().position(|source| source.unread_keys.is_some())?;
        Some(ShardId(index as u16))
    }

    pub fn queue_cleanups(&self, links: &mut Links, map: &ClusterMap) {
        for (shard, source) in (0..).map(ShardId).zip(&self.sources) {
            release_snapshots(links, map, shard, source.cut);
        }
    }
}
