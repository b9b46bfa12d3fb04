//! Reads and writes tables through the cache.

use bytes::Bytes;

use crate::block::{BlockCursor, find_successor};
use crate::cache::{BlockCache, BlockHandle, BlockId, BlockSet, SharedBlocks};
use crate::encoding::read_varint;
use crate::filter::{KeyHash, may_contain, may_have_digest};
use crate::io::IoQueue;
use crate::space::Allocator;
use crate::table::{BuiltTable, EncodedTable, Table, TableBuilder};
use crate::{CacheMiss, MalformedData, ReadToken, StoreError};

/// Bounds the memory of table buffers: no table is started while this many are being written.
const MAX_TABLE_WRITES: usize = 2;

/// The disk as the tree sees it.
pub struct Volume {
    pub io: IoQueue,
    pub cache: BlockCache,
    pub allocator: Allocator,
}

impl Volume {
    pub fn can_write_table(&self) -> bool {
        self.io.iter_extent_writes().count() < MAX_TABLE_WRITES
    }

    /// Submits the table that `builder` has just encoded. The result is readable at once.
    pub fn write_table(
        &mut self,
        builder: &mut TableBuilder,
        encoded: EncodedTable,
    ) -> Result<Table, StoreError> {
        let built = builder.allocate_table(&mut self.allocator, encoded)?;
        Ok(self.submit_table(built))
    }

    /// Like [`Self::write_table`], for a table that has its extent.
    pub fn submit_table(&mut self, BuiltTable { table, data }: BuiltTable) -> Table {
        // Otherwise the first lookups after each compaction would wait for three reads in turn.
        if table.get_resident().is_none() {
            for handle in table.filter.into_iter().chain([table.index]) {
                let block = Bytes::copy_from_slice(&data[handle.to_content_range()]);
                self.cache.insert_block(BlockId::new(&table.extent, handle), block);
            }
        }
        self.io.submit_padded_write(table.extent.clone(), data);
        table
    }

    /// Lends the block to `inspect`: changing its reference count would cost a CPU cache miss.
    pub fn inspect_block<T>(
        &mut self,
        table: &Table,
        handle: BlockHandle,
        inspect: impl FnOnce(&Bytes) -> T,
    ) -> Result<T, CacheMiss> {
        if let Some(block) = self.cache.get_block(BlockId::new(&table.extent, handle)) {
            return Ok(inspect(block));
        }
        let result =
            self.cache.get_unwritten_block(&self.io, &table.extent, handle).as_ref().map(inspect);
        result.ok_or_else(|| self.cache.request_blocks(&mut self.io, table, vec![handle]))
    }

    /// Calls `visit` with the last key and the handle of each data block.
    pub fn visit_index(
        &mut self,
        table: &Table,
        mut visit: impl FnMut(&[u8], BlockHandle),
    ) -> Result<(), CacheMiss> {
        let mut cursor = self.seek_index(table, &[])?;
        loop {
            visit(cursor.key(), self.require_decoded(table, Ok(decode_handle(cursor.value())))?);
            if !self.require_decoded(table, cursor.advance().map(Some))? {
                return Ok(());
            }
        }
    }

    /// Like `inspect_block`, but returns `None` for one of `dropped_blocks`.
    #[inline]
    fn inspect_undropped_block<T>(
        &mut self,
        table: &Table,
        handle: BlockHandle,
        dropped_blocks: &BlockSet,
        inspect: impl FnOnce(&Bytes) -> T,
    ) -> Result<Option<T>, CacheMiss> {
        match self.inspect_block(table, handle, inspect) {
            Err(_) if dropped_blocks.contains(&BlockId::new(&table.extent, handle)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the record of `key`, where `Some(None)` is a tombstone. `key` must not exceed the
    /// table's last key.
    pub fn find_record(
        &mut self,
        table: &Table,
        key: &[u8],
        hash: KeyHash,
        dropped_blocks: &BlockSet,
    ) -> Result<Option<Option<Bytes>>, CacheMiss> {
        if let Some(resident) = table.get_resident() {
            return Ok(resident
                .find_record(key, hash)
                .map(|value| value.map(Bytes::copy_from_slice)));
        }
        let probe_filter = |filter: &Bytes| may_contain(filter, hash);
        if let Some(handle) = table.filter
            && self.inspect_undropped_block(table, handle, dropped_blocks, probe_filter)?
                == Some(false)
        {
            return Ok(None);
        }
        let handle = self.inspect_undropped_block(table, table.index, dropped_blocks, |index| {
            Ok(find_successor(index, key)?.and_then(|entry| decode_handle(entry.value)))
        });
        let handle = self.bypass_damage(table, None, hash, handle)?;
        let Some(handle) = handle else { return Ok(None) };
        let handle = self.require_decoded(table, handle)?;
        let record = self.inspect_undropped_block(table, handle, dropped_blocks, |block| {
            let found = find_successor(block, key)?;
            Ok(found.map(|found| found.is_exact.then(|| found.value.map(Bytes::copy_from_slice))))
        });
        let record = self.bypass_damage(table, Some(handle), hash, record)?;
        record.map_or(Ok(None), |record| self.require_decoded(table, record))
    }

    /// Returns `result`, which is from a read of `data_block` or else of the index. If that block is
    /// damaged, it counts as empty for each key that the key digests exclude.
    #[inline]
    fn bypass_damage<T>(
        &mut self,
        table: &Table,
        data_block: Option<BlockHandle>,
        hash: KeyHash,
        result: Result<Option<T>, CacheMiss>,
    ) -> Result<Option<T>, CacheMiss> {
        if matches!(result, Err(CacheMiss(ReadToken::REPAIR)))
            && let Some(handle) = table.locate_key_digests()
            && !self.inspect_block(table, handle, |digests| {
                may_have_digest(digests, data_block.map(|block| block.offset), hash)
            })?
        {
            return Ok(None);
        }
        result
    }
}

/// Where a scan gets the blocks of tables.
pub trait BlockSource {
    fn get_cached_block(&self, id: BlockId) -> Option<&Bytes>;

    /// Returns a block of a table that is still being written.
    fn get_unwritten_block(&self, table: &Table, handle: BlockHandle) -> Option<Bytes>;

    fn can_read_ahead(&self, id: BlockId) -> bool;

    fn request_blocks(&mut self, table: &Table, handles: Vec<BlockHandle>) -> CacheMiss;

    fn report_malformed(&mut self, table: &Table) -> CacheMiss;

    /// Returns a data or index block, if that needs no read.
    #[inline]
    fn find_loaded_block(&self, table: &Table, handle: BlockHandle) -> Option<Bytes> {
        if let Some(resident) = table.get_resident() {
            return resident.get_block(handle);
        }
        let cached = self.get_cached_block(BlockId::new(&table.extent, handle)).cloned();
        cached.or_else(|| self.get_unwritten_block(table, handle))
    }

    /// Returns the table's filter, or an empty one if it has none in memory.
    #[inline]
    fn find_loaded_filter<'a>(&'a self, table: &'a Table) -> &'a [u8] {
        let Some(handle) = table.filter else { return &[] };
        match table.get_resident() {
            Some(resident) => resident.borrow_block(handle).unwrap_or_default(),
            None => self.get_cached_block(BlockId::new(&table.extent, handle)).map_or(&[], |it| it),
        }
    }

    /// Returns a cursor on the entry of the first data block whose last key is at least `key`.
    fn seek_index(&mut self, table: &Table, key: &[u8]) -> Result<BlockCursor, CacheMiss> {
        let index = (self.find_loaded_block(table, table.index))
            .ok_or_else(|| self.request_blocks(table, vec![table.index]))?;
        self.require_decoded(table, BlockCursor::seek(index, key))
    }

    /// Reads the data block at `index`. A miss also loads up to `read_ahead_count` later blocks that may have
    /// keys below `end`.
    fn read_data_block(
        &mut self,
        table: &Table,
        index: &BlockCursor,
        read_ahead_count: usize,
        end: Option<&[u8]>,
    ) -> Result<Bytes, CacheMiss> {
        let mut handle = self.require_decoded(table, Ok(decode_handle(index.value())))?;
        if let Some(block) = self.find_loaded_block(table, handle) {
            return Ok(block);
        }
        let (mut index, mut handles) = (index.clone(), vec![handle]);
        while handles.len() <= read_ahead_count
            && end.is_none_or(|end| index.key() < end)
            && index.advance() == Ok(true)
            && let Some(next) = decode_handle(index.value())
            && next.to_range().start == handle.to_range().end
            && self.can_read_ahead(BlockId::new(&table.extent, next))
        {
            handle = next;
            handles.push(next);
        }
        Err(self.request_blocks(table, handles))
    }

    /// Unwraps something that a valid `table` contains.
    fn require_decoded<T>(
        &mut self,
        table: &Table,
        decoded: Result<Option<T>, MalformedData>,
    ) -> Result<T, CacheMiss> {
        decoded.ok().flatten().ok_or_else(|| self.report_malformed(table))
    }
}

impl BlockSource for Volume {
    #[inline]
    fn get_cached_block(&self, id: BlockId) -> Option<&Bytes> {
        self.cache.get_block(id)
    }

    fn get_unwritten_block(&self, table: &Table, handle: BlockHandle) -> Option<Bytes> {
        self.cache.get_unwritten_block(&self.io, &table.extent, handle)
    }

    fn can_read_ahead(&self, id: BlockId) -> bool {
        self.cache.can_read_ahead(id)
    }

    fn request_blocks(&mut self, table: &Table, handles: Vec<BlockHandle>) -> CacheMiss {
        self.cache.request_blocks(&mut self.io, table, handles)
    }

    /// The store fails, and the token never becomes ready.
    fn report_malformed(&mut self, table: &Table) -> CacheMiss {
        let offset = table.extent.offset;
        self.io.report_error(StoreError::Corrupt { structure: "table", offset });
        CacheMiss(ReadToken::REPAIR)
    }
}

/// It starts no read and reports nothing, so its tokens have no meaning.
impl BlockSource for &SharedBlocks {
    #[inline]
    fn get_cached_block(&self, id: BlockId) -> Option<&Bytes> {
        self.get_block(id)
    }

    fn get_unwritten_block(&self, _: &Table, _: BlockHandle) -> Option<Bytes> {
        None
    }

    fn can_read_ahead(&self, _: BlockId) -> bool {
        false
    }

    fn request_blocks(&mut self, _: &Table, _: Vec<BlockHandle>) -> CacheMiss {
        CacheMiss(ReadToken::NEXT_ROUND)
    }

    fn report_malformed(&mut self, _: &Table) -> CacheMiss {
        CacheMiss(ReadToken::NEXT_ROUND)
    }
}

pub fn decode_handle(index_value: Option<&[u8]>) -> Option<BlockHandle> {
    let mut input = index_value?;
    let mut read_field = || u32::try_from(read_varint(&mut input)?).ok();
    Some(BlockHandle { offset: read_field()?, length: read_field()? })
}
