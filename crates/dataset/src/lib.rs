//! The initial namespace, as a pure function of its configuration, shard count and seed.

mod config;

pub use config::*;
use flushline_history::{InitialNamespace, ScanEvent};
use flushline_protocol::*;

pub struct Dataset;

#[allow(unused_variables)]
impl Dataset {
    /// `config` must be valid.
    pub fn new(config: &NamespaceConfig, shard_count: u16, seed: u64) -> Self {
        todo!()
    }

    /// Streams the records of `shard` in [`RecordKey`] order.
    pub fn stream_records(&self, shard: ShardId) -> impl Iterator<Item = NamespaceRecord> {
        std::iter::empty()
    }
}

#[allow(unused_variables)]
impl InitialNamespace for Dataset {
    fn get_inode(&self, id: InodeId) -> Option<Inode> {
        todo!()
    }
    fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        todo!()
    }
    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        todo!()
    }
    fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry> {
        todo!()
    }
    fn count_inodes(&self, shard: ShardId) -> u64 {
        todo!()
    }
    fn get_next_number(&self, shard: ShardId) -> u64 {
        todo!()
    }
}

/// Compares the pages of one replica's final scan with the initial namespace.
pub struct ScanDiff<'a>(std::marker::PhantomData<&'a Dataset>);

#[allow(unused_variables)]
impl<'a> ScanDiff<'a> {
    pub fn new(dataset: &'a Dataset, shard: ShardId) -> Self {
        todo!()
    }
    pub fn compare_page(&mut self, records: Vec<NamespaceRecord>, emit: impl FnMut(ScanEvent)) {
        todo!()
    }
    pub fn finish(self, applied: Lsn, emit: impl FnMut(ScanEvent)) {
        todo!()
    }
}
