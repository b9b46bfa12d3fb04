//! Reads the records of the executed state: the store as it will be once every appended entry is saved.

use std::ops::ControlFlow;

use flushline_namespace::key::Key;
use flushline_namespace::value::decode_entry;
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
    let prefix = Key::for_directory(directory);
    let start =
        after.map_or(prefix.clone(), |name| Key::for_entry(directory, name).into_successor());
    let (mut entries, mut next_name) = (PackedEntries::with_capacity(limit), None);
    scan_prefix(store, &prefix, &start, |key, value| {
        let entry = decode_entry(key, value)?;
        if entries.len() == limit {
            next_name = Some(entry.name.into());
            return Ok(ControlFlow::Break(()));
        }
        entries.push(entry);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok((entries, next_name))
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
