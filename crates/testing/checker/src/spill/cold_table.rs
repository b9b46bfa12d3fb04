//! An ordered table in a temporary file.

use std::ops::RangeBounds;

use flushline_protocol::codec;
use redb::{
    AccessGuard, Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use super::key_filter::KeyFilter;
use super::temporary_file::TemporaryFile;
use super::{SpillContext, SpillError};

const TABLE: TableDefinition<Bytes, Bytes> = TableDefinition::new("rows");

type Bytes = &'static [u8];
type Snapshot = ReadOnlyTable<Bytes, Bytes>;
type EncodedRow<'a> = redb::Result<(AccessGuard<'a, Bytes>, AccessGuard<'a, Bytes>)>;

/// Ordered by its numbers, then by its suffix.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ColdKey(SmallVec<[u8; 24]>);

impl ColdKey {
    pub fn new<const N: usize>(numbers: [u64; N], suffix: &[u8]) -> Self {
        Self([numbers.map(u64::to_be_bytes).as_flattened(), suffix].concat().into())
    }

    /// Returns the arguments of [`Self::new`].
    pub fn to_parts<const N: usize>(&self) -> ([u64; N], &[u8]) {
        let (numbers, suffix) = self.0.split_at(N * size_of::<u64>());
        (std::array::from_fn(|index| u64::from_be_bytes(numbers.as_chunks().0[index])), suffix)
    }
}

/// An insertion or a removal.
pub(crate) struct Row(ColdKey, Option<Vec<u8>>);

impl Row {
    /// A `value` of `None` removes the row.
    pub fn new(key: ColdKey, value: Option<impl Serialize>) -> Self {
        Self(key, value.as_ref().map(codec::encode))
    }
}

/// Errors go to [`SpillContext::get_error`], and the affected rows appear to be absent.
pub(crate) struct ColdTable {
    pub context: SpillContext,
    /// The committed rows. Absent before the first write and after a failed one.
    snapshot: Option<Snapshot>,
    database: Option<Database>,
    /// Has every key that was ever inserted, in one word per row of the first write.
    filter: Option<KeyFilter>,
}

impl ColdTable {
    pub fn new(context: SpillContext) -> Self {
        Self { context, snapshot: None, database: None, filter: None }
    }

    pub fn has_database(&self) -> bool {
        self.database.is_some()
    }

    /// `build_key` is not called if the table was never written.
    pub fn get_value<V: DeserializeOwned>(&self, build_key: impl FnOnce() -> ColdKey) -> Option<V> {
        let (snapshot, filter) = (self.snapshot.as_ref()?, self.filter.as_ref()?);
        let key = Some(build_key()).filter(|key| filter.may_contain(&key.0))?;
        let value = snapshot.get(&*key.0).map_err(redb::Error::from);
        self.context.record_error(codec::decode(self.context.record_error(value)??.value()))
    }

    /// Ends at the first error.
    pub fn iterate_rows<V: DeserializeOwned, R: RangeBounds<ColdKey>>(
        &self,
        range: R,
    ) -> impl Iterator<Item = (ColdKey, V)> + use<'_, V, R> {
        self.open_range(range).map_while(|row| self.decode_row(row))
    }

    /// Like [`Self::iterate_rows`], from the last row to the first.
    pub fn iterate_rows_backward<V: DeserializeOwned, R: RangeBounds<ColdKey>>(
        &self,
        range: R,
    ) -> impl Iterator<Item = (ColdKey, V)> + use<'_, V, R> {
        self.open_range(range).rev().map_while(|row| self.decode_row(row))
    }

    fn open_range<R: RangeBounds<ColdKey>>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = EncodedRow<'_>> + use<'_, R> {
        let [start, end] =
            [range.start_bound(), range.end_bound()].map(|bound| bound.map(|key| &*key.0));
        let rows = self.snapshot.as_ref().and_then(|snapshot| {
            self.context.record_error(snapshot.range((start, end)).map_err(redb::Error::from))
        });
        rows.into_iter().flatten()
    }

    fn decode_row<V: DeserializeOwned>(&self, row: EncodedRow) -> Option<(ColdKey, V)> {
        let (key, value) = self.context.record_error(row.map_err(redb::Error::from))?;
        let value = self.context.record_error(codec::decode(value.value()))?;
        Some((ColdKey(key.value().into()), value))
    }

    pub fn write_rows(&mut self, rows: impl Iterator<Item = Row>) {
        let mut rows: Vec<_> = rows.collect();
        if rows.is_empty() {
            return;
        }
        let filter = self.filter.get_or_insert_with(|| KeyFilter::new(rows.len()));
        rows.iter().filter(|row| row.1.is_some()).for_each(|Row(key, _)| filter.insert_key(&key.0));
        // In key order, each page is read and written once.
        rows.sort_unstable_by(|first, second| first.0.cmp(&second.0));
        if self.database.is_none() {
            let file = TemporaryFile::create(&self.context.get_config().directories);
            self.database =
                self.context.record_error(file.and_then(|file| create_database(file, &rows)));
        }
        // An open snapshot would keep the replaced pages from being reused.
        self.snapshot = None;
        if let Some(database) = &self.database {
            self.snapshot = self.context.record_error(commit_rows(database, rows));
        }
    }
}

/// The cache is as large as `first_rows`, so it scales with the rate of changes and is full at once.
fn create_database(file: TemporaryFile, first_rows: &[Row]) -> Result<Database, SpillError> {
    let sizes =
        first_rows.iter().map(|Row(key, value)| key.0.len() + value.as_ref().map_or(0, Vec::len));
    let database = Database::builder().set_cache_size(sizes.sum()).create_with_backend(file);
    Ok(database.map_err(redb::Error::from)?)
}

fn commit_rows(database: &Database, rows: Vec<Row>) -> Result<Snapshot, redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(TABLE)?;
    for Row(ColdKey(key), value) in rows {
        match value {
            Some(value) => table.insert(&*key, &*value)?,
            None => table.remove(&*key)?,
        };
    }
    drop(table);
    transaction.commit()?;
    Ok(database.begin_read()?.open_table(TABLE)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SpillConfig;

    #[test]
    fn failed_read_is_recorded() {
        for is_range in [false, true] {
            let file = tempfile::tempfile().unwrap();
            let mut table = ColdTable::new(SpillContext::new(SpillConfig::new(None)));
            table.database = create_database(TemporaryFile(file.try_clone().unwrap()), &[]).ok();
            let keys = (0..10_000).map(|number| ColdKey::new([number], &[]));
            table.write_rows(keys.clone().map(|key| Row::new(key, Some(7u8))));
            let count_rows = || match is_range {
                true => table.iterate_rows::<u8, _>(..).count(),
                false => keys.clone().filter_map(|key| table.get_value::<u8>(|| key)).count(),
            };
            assert_eq!(count_rows(), keys.clone().count());
            assert!(!table.context.has_error());
            file.set_len(0).unwrap();
            assert!(count_rows() < keys.clone().count());
            assert!(table.context.has_error());
        }
    }
}
