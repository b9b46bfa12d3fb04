//! Reads the records of the executed state: the store as it will be once every appended entry is saved.

use std::ops::ControlFlow;

use flushline_namespace::key::Key;
use flushline_namespace::value::{MalformedRecord, decode_entry};
use flushline_protocol::{InodeId, Name, PackedEntries, codec};
use flushline_store::{CacheMiss, Store};
use serde::de::DeserializeOwned;

use crate::leader::wait::TaskResult;

#[inline]
pub fn read_value<'a>(store: &'a mut Store, key: &[u8]) -> Result<Option<&'a [u8]>, CacheMiss> {
    Ok(store.get_executed(key)?.value)
}

pub fn read_record<T: DeserializeOwned>(store: &mut Store, key: &[u8]) -> TaskResult<Option<T>> {
    Ok(read_value(store, key)?.map(codec::decode).transpose()?)
}

/// Returns up to `limit` entries of `directory` with names greater than `after`, and the name
/// that follows them.
pub fn list_entries(
    store: &mut Store,
    directory: InodeId,
    after: Option<&Name>,
    limit: usize,
) -> TaskResult<(PackedEntries, Option<Name>)> {
    let ((start, end), mut page) = (find_page_bounds(directory, after), PageBuilder::new(limit));
    store.scan_executed(&start, Some(&end), |key, value| page.add_record(key, value))?;
    Ok(page.finish()?)
}

/// Returns the range of the keys of the entries of `directory` with names greater than `after`.
pub fn find_page_bounds(directory: InodeId, after: Option<&Name>) -> (Key, Vec<u8>) {
    let prefix = Key::for_directory(directory);
    let end = find_prefix_end(&prefix);
    (after.map_or(prefix, |name| Key::for_entry(directory, name).into_successor()), end)
}

/// Collects the records of a scan into a page.
pub struct PageBuilder {
    entries: PackedEntries,
    limit: usize,
    next_name: Result<Option<Name>, MalformedRecord>,
}

impl PageBuilder {
    pub fn new(limit: usize) -> Self {
        Self { entries: PackedEntries::with_capacity(limit), limit, next_name: Ok(None) }
    }

    #[inline]
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        match decode_entry(key, value) {
            Ok(entry) if self.entries.len() < self.limit => {
                self.entries.push(entry);
                return ControlFlow::Continue(());
            }
            result => self.next_name = result.map(|entry| Some(entry.name.into())),
        }
        ControlFlow::Break(())
    }

    /// Returns the entries, and the name that follows them.
    pub fn finish(self) -> Result<(PackedEntries, Option<Name>), MalformedRecord> {
        Ok((self.entries, self.next_name?))
    }
}

/// Visits in order the records from `start` on whose keys begin with `prefix`.
pub fn scan_prefix(
    store: &mut Store,
    prefix: &[u8],
    start: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> TaskResult<ControlFlow<()>>,
) -> TaskResult {
    let mut result = Ok(ControlFlow::Continue(()));
    store.scan_executed(start, Some(&find_prefix_end(prefix)), |key, value| {
        result = visit(key, value);
        result.unwrap_or(ControlFlow::Break(()))
    })?;
    result.map(drop)
}

/// Returns the smallest key above all keys that begin with `prefix`.
fn find_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let index =
        prefix.iter().rposition(|byte| *byte < u8::MAX).expect("no table has the number 255");
    [&prefix[..index], &[prefix[index] + 1]].concat()
}
