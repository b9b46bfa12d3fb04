//! `atomicity`: no operation conflicts with a transaction between its prepare and its resolution.
//!
//! Most transactions are evaluated at their prepare. Every later access is then searched among the few
//! objects of the open transactions. While a prepare has not been evaluated, the accesses are also logged, and
//! the log is searched once for all transactions that a window evaluates late.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use flushline_protocol::{Lsn, Name, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::access_log::{AccessLog, LoggedAccess};
use crate::model::{Effect, Footprint, Object, PageRange};
use crate::spill::SpillContext;
use crate::workers::Workers;

/// A read is placed after the entry at `lsn`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Access {
    pub lsn: Lsn,
    pub request: RequestId,
    pub time: Timestamp,
}

#[derive(Clone, Copy)]
pub(crate) struct Conflict {
    pub object: Object,
    pub access: Access,
    pub is_write: bool,
}

/// What one thread has found out about some accesses.
#[derive(Default)]
pub(crate) struct AccessResults {
    /// Each with the LSN of its prepare.
    conflicts: Vec<(Lsn, Conflict)>,
    logged: Vec<LoggedAccess>,
}

/// An object, and whether the access writes it.
type AccessKey = (Object, bool);

/// The LSN of a prepare. For the contents of a directory, a name that it changes: only the listings of that
/// name conflict with it.
type Guard = (Lsn, Option<Name>);

/// Visits each access that does not commute with `footprint`. Updates of one directory's contents commute.
fn visit_conflicting_keys(footprint: &Footprint, mut visit: impl FnMut(AccessKey, Option<&Name>)) {
    footprint.reads.iter().for_each(|&object| visit((object, true), None));
    for effect in &footprint.effects {
        let Some(object) = effect.to_object() else { continue };
        visit((object, false), None);
        if !matches!(object, Object::Contents(_)) {
            visit((object, true), None);
        }
        if let Effect::SetEntry { parent, name, .. } = effect {
            visit((Object::Contents(*parent), false), Some(name));
        }
    }
}

pub(crate) struct ConflictAudit {
    open_prepares: BTreeSet<Lsn>,
    unevaluated_prepares: BTreeSet<Lsn>,
    guards: FxHashMap<AccessKey, SmallVec<[Guard; 1]>>,
    /// For each prepare, its latest conflicting write, or else its latest conflicting read.
    conflicts: FxHashMap<Lsn, Conflict>,
    /// Of the mutations since the last [`Self::end_window`].
    results: AccessResults,
    log: AccessLog,
}

impl ConflictAudit {
    pub fn new(spill: SpillContext) -> Self {
        let (open_prepares, unevaluated_prepares, guards, conflicts, results) = Default::default();
        let log = AccessLog::new(spill);
        Self { open_prepares, unevaluated_prepares, guards, conflicts, results, log }
    }

    pub fn get_first_open_prepare(&self) -> Option<Lsn> {
        self.open_prepares.first().copied()
    }

    pub fn open_prepare(&mut self, prepare: Lsn) {
        self.open_prepares.insert(prepare);
        self.unevaluated_prepares.insert(prepare);
    }

    /// `footprint` is the local part of the transaction of `prepare`.
    pub fn add_footprint(&mut self, prepare: Lsn, footprint: &Footprint) {
        self.unevaluated_prepares.remove(&prepare);
        visit_conflicting_keys(footprint, |key, name| {
            self.guards.entry(key).or_default().push((prepare, name.cloned()))
        });
    }

    /// Call it after [`Self::add_footprint`] for the prepares of earlier windows, from `first_prepare` on.
    pub fn search_log(&mut self, first_prepare: Lsn, workers: &Workers) {
        let conflicts = self.log.map_chunks(first_prepare, workers, |chunk| {
            let mut conflicts = Vec::new();
            for LoggedAccess { access, object, is_write, page } in chunk {
                self.find_conflicts(*access, (*object, *is_write), page.as_deref(), &mut conflicts);
            }
            conflicts
        });
        conflicts.into_iter().for_each(|conflicts| self.add_conflicts(conflicts));
    }

    pub fn get_conflict(&self, prepare: Lsn) -> Option<Conflict> {
        self.conflicts.get(&prepare).copied()
    }

    /// `footprint` is that of [`Self::add_footprint`], if the transaction was evaluated.
    pub fn close_prepare(
        &mut self,
        prepare: Lsn,
        footprint: Option<&Footprint>,
    ) -> Option<Conflict> {
        self.open_prepares.remove(&prepare);
        self.unevaluated_prepares.remove(&prepare);
        visit_conflicting_keys(footprint?, |key, _| {
            if let Entry::Occupied(mut guards) = self.guards.entry(key) {
                guards.get_mut().retain(|guard| guard.0 != prepare);
                if guards.get().is_empty() {
                    guards.remove();
                }
            }
        });
        self.conflicts.remove(&prepare)
    }

    pub fn add_mutation(&mut self, access: Access, footprint: &Footprint, writes: &[Object]) {
        if !self.open_prepares.is_empty() {
            let mut results = std::mem::take(&mut self.results);
            self.check_access(access, footprint, writes, &mut results);
            self.add_conflicts(std::mem::take(&mut results.conflicts));
            self.results = results;
        }
    }

    /// The operation of `access` has the reads of `footprint`, and `writes`.
    pub fn check_access(
        &self,
        access: Access,
        footprint: &Footprint,
        writes: &[Object],
        results: &mut AccessResults,
    ) {
        let is_logged = self.unevaluated_prepares.first().is_some_and(|&lsn| lsn <= access.lsn);
        let reads = footprint.reads.iter().map(|&object| (object, false));
        for (object, is_write) in reads.chain(writes.iter().map(|&object| (object, true))) {
            let page = footprint.page.as_ref().filter(|_| matches!(object, Object::Contents(_)));
            self.find_conflicts(access, (object, is_write), page, &mut results.conflicts);
            if is_logged {
                let page = page.cloned().map(Box::new);
                results.logged.push(LoggedAccess { access, object, is_write, page });
            }
        }
    }

    #[inline]
    fn find_conflicts(
        &self,
        access: Access,
        (object, is_write): AccessKey,
        page: Option<&PageRange>,
        conflicts: &mut Vec<(Lsn, Conflict)>,
    ) {
        let Some(guards) = self.guards.get(&(object, is_write)) else { return };
        for (prepare, name) in guards.iter().filter(|guard| guard.0 <= access.lsn) {
            let object = match (page, name) {
                (None, None) => object,
                (Some(page), Some(name)) if page.has_name(name) => {
                    Object::from_entry(page.directory, name)
                }
                _ => continue,
            };
            conflicts.push((*prepare, Conflict { object, access, is_write }));
        }
    }

    pub fn merge_results(&mut self, results: AccessResults) {
        self.add_conflicts(results.conflicts);
        self.log.add_chunk(results.logged);
    }

    fn add_conflicts(&mut self, conflicts: Vec<(Lsn, Conflict)>) {
        for (prepare, conflict) in conflicts {
            let kept = self.conflicts.entry(prepare).or_insert(conflict);
            if (conflict.is_write, conflict.access) > (kept.is_write, kept.access) {
                *kept = conflict;
            }
        }
    }

    /// Call it after the reads of each window.
    pub fn end_window(&mut self, workers: &Workers) {
        let results = std::mem::take(&mut self.results);
        self.merge_results(results);
        let first_prepare = self.unevaluated_prepares.first().copied();
        self.log.discard_before(first_prepare.unwrap_or(Lsn(u64::MAX)), workers);
    }
}
