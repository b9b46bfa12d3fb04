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
pub struct OlderTables(Vec<OlderRun>);

struct OlderRun {
    /// The resident tables that the merge has not passed, each with its last key, in descending order.
    tables: Vec<(PrefixedKey, Arc<ResidentTable>)>,
    /// Otherwise a table that is not resident follows them.
    is_complete: bool,
}

impl OlderTables {
    /// The merge continues at `start_key`.
    pub fn new(runs: &[Arc<Run>], start_key: &[u8]) -> Self {
        let share_tables = |run: &Arc<Run>| {
            let all_tables = run.find_tables(start_key);
            let mut tables = Vec::from_iter(all_tables.iter().map_while(|table| {
                let Residency::Present(resident) = &table.residency else { return None };
                Some((table.last_key.clone(), Arc::clone(resident)))
            }));
            tables.reverse();
            OlderRun { is_complete: tables.len() == all_tables.len(), tables }
        };
        // The oldest run is the last to become resident.
        Self(runs.iter().rev().map(share_tables).collect())
    }

    /// Returns false if no table has a value for `key`, which must not be below the key of an earlier call.
    pub fn may_have_value(&mut self, key: &[u8]) -> bool {
        let (prefix, hash) = (KeyPrefix::new(key), KeyHash::new(key));
        for OlderRun { tables, is_complete } in &mut self.0 {
            while tables.pop_if(|(last_key, _)| last_key.is_below(key, prefix)).is_some() {}
            match tables.last() {
                Some((_, table)) => table.prefetch_slot(hash),
                None if *is_complete => {}
                None => return true,
            }
        }
        let mut tables = self.0.iter().filter_map(|run| run.tables.last());
        tables.any(|(_, table)| {
            table.prefetch_record(hash) && table.find_record(key, hash).flatten().is_some()
        })
    }
}
