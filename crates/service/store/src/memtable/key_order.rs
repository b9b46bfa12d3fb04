//! Lends the sorted keys of a memtable to the readers of a snapshot, so that one of them inserts the new keys.

use std::sync::{Arc, Mutex, OnceLock};

use super::sorted_keys::{SortKey, SortedKeys};
use super::versions::Records;

/// Sorted keys, to which the first thread that needs them adds a list of new keys.
#[derive(Default)]
pub struct KeyOrder {
    input: Mutex<(SortedKeys, Vec<SortKey>)>,
    output: OnceLock<SortedKeys>,
}

impl KeyOrder {
    pub fn new(sorted_keys: SortedKeys, new_keys: Vec<SortKey>) -> Self {
        Self { input: Mutex::new((sorted_keys, new_keys)), output: OnceLock::new() }
    }

    /// `records` must have all the keys.
    pub fn get_keys(&self, records: Records) -> &SortedKeys {
        self.output.get_or_init(|| {
            let mut input = self.input.lock().expect("only the initializer takes the lock");
            let (mut sorted_keys, new_keys) = std::mem::take(&mut *input);
            sorted_keys.add_keys(records, &new_keys);
            sorted_keys
        })
    }

    /// Copies the keys if a snapshot still shares them.
    pub fn into_keys(self: Arc<Self>, records: Records) -> SortedKeys {
        self.get_keys(records);
        Arc::try_unwrap(self).map_or_else(
            |shared| shared.get_keys(records).clone(),
            |owned| owned.output.into_inner().expect("`get_keys` has set it"),
        )
    }
}
