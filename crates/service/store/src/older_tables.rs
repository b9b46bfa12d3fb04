//! Finds the tombstones of a merge that hide no record.
//!
//! Most deletes remove a record of the last seconds. Once a merge has joined the two, the tombstone would only
//! slow down scans and merges on its way to the oldest run.

use std::sync::Arc;

use crate::filter::KeyHash;
use crate::key::{KeyPrefix, PrefixedKey};
use crate::resident::{Residency, ResidentTable};
use crate::table::Run;

/// The tables of the runs below the output of a merge, for any thread.
pub struct OlderTables {
    /// For each run, the tables that the merge has not passed, each with its last key, in descending order.
    runs: Vec<Vec<(PrefixedKey, Arc<ResidentTable>)>>,
}

impl OlderTables {
    /// Returns `None` unless every table of `runs` with keys from `start_key` on is resident.
    pub fn new(runs: &[Arc<Run>], start_key: &[u8]) -> Option<Self> {
        let share_tables = |run: &Arc<Run>| {
            let tables = run.find_tables(start_key).iter().rev().map(|table| {
                let Residency::Present(resident) = &table.residency else { return None };
                Some((table.last_key.clone(), Arc::clone(resident)))
            });
            tables.collect()
        };
        // The oldest run is the last to become resident.
        Some(Self { runs: runs.iter().rev().map(share_tables).collect::<Option<_>>()? })
    }

    /// Whether any table has a value for `key`, which must not be below the key of an earlier call.
    pub fn has_value(&mut self, key: &[u8]) -> bool {
        let (prefix, hash) = (KeyPrefix::new(key), KeyHash::new(key));
        for tables in &mut self.runs {
            while tables.pop_if(|(last_key, _)| last_key.is_below(key, prefix)).is_some() {}
            tables.last().inspect(|(_, table)| table.prefetch_slot(hash));
        }
        let mut tables = self.runs.iter().filter_map(|tables| tables.last());
        tables.any(|(_, table)| {
            table.prefetch_record(hash) && table.find_record(key, hash).flatten().is_some()
        })
    }
}
