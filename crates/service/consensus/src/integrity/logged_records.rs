//! Reads records from the retained log, which is a second copy of the recent ones.

use std::collections::BTreeMap;

use flushline_protocol::{KeyBound, KeyRange, SurvivorPage};
use flushline_store::WriteBatch;

use crate::Node;
use crate::payload::{decode_invalidation, split_payload};

/// A page takes no further record once it has this size.
const MAX_PAGE_BYTES: usize = 256 << 10;

impl Node {
    /// Returns those records in a prefix of `keys` whose last write is an applied entry of the retained log.
    pub fn read_logged_records(&self, keys: &KeyRange) -> SurvivorPage {
        let (store, mut values) = (self.store(), BTreeMap::<Vec<u8>, Vec<u8>>::new());
        let applied_lsn = store.applied_position().lsn;
        for entry in store.log().iter().take_while(|entry| entry.position.lsn <= applied_lsn) {
            // A finished discard may have removed any earlier record without an entry.
            if let Some(invalidation) = decode_invalidation(&entry.payload)
                && !store.is_range_marked_lost(&invalidation.keys)
            {
                values.retain(|key, _| !invalidation.keys.contains(key));
            }
            let (_, writes) = split_payload(&entry.payload).unwrap_or_default();
            let batch = WriteBatch::decode(entry.payload.slice_ref(writes)).unwrap_or_default();
            for (key, value) in batch.iter().filter(|(key, _)| keys.contains(key)) {
                match value {
                    Some(value) => values.insert(key.to_vec(), value.to_vec()),
                    None => values.remove(key),
                };
            }
        }
        let (mut page, mut size_bytes) =
            (SurvivorPage { keys: keys.clone(), records: Vec::new() }, 0);
        for (key, value) in values {
            if size_bytes >= MAX_PAGE_BYTES {
                page.keys.end = KeyBound::Before(key);
                break;
            }
            size_bytes += key.len() + value.len();
            page.records.push((key, value));
        }
        page
    }
}
