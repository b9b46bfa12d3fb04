//! The recent accesses to each object of one shard, for dependencies and conflicts.

use flushline_protocol::{ClientId, Lsn, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::cold_accesses::ColdAccesses;
use crate::model::{Footprint, Object, PageRange};
use crate::spill::SpillContext;

const MIN_PRUNE_SIZE: usize = 1024;

/// A read is placed after the entry at `lsn`. The default stands for no access.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Access {
    pub lsn: Lsn,
    pub request: RequestId,
    pub time: Timestamp,
}

#[derive(Default)]
struct ObjectAccesses {
    read: Access,
    write: Access,
    /// The last write that could be lost. Applying a saved decision is not one.
    source: Access,
    /// The last write of a client other than that of `source` on which the value depends.
    foreign_source: Access,
}

impl ObjectAccesses {
    fn find_foreign_source(&self, client: ClientId) -> Access {
        if self.source.request.client == client { self.foreign_source } else { self.source }
    }
}

pub(crate) struct Conflict {
    pub object: Object,
    pub access: Access,
    pub is_write: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PageRead {
    pub access: Access,
    /// Orders the reads of one LSN.
    pub number: u64,
    pub range: PageRange,
}

#[derive(Default)]
pub(crate) struct AccessTable {
    objects: FxHashMap<Object, ObjectAccesses>,
    /// In log order.
    pages: Vec<PageRead>,
    page_count: u64,
    retained_count: usize,
    /// Present while a prepare that needs them is open.
    cold: Option<ColdAccesses>,
}

impl AccessTable {
    /// Returns the last write of another client on which `footprint` depends, directly or through
    /// operations of `client` itself. Updates of one directory's contents commute.
    pub fn find_dependency(
        &self,
        client: ClientId,
        footprint: &Footprint,
    ) -> Option<(Access, Object)> {
        let overwrites =
            footprint.list_writes().filter(|object| !matches!(object, Object::Contents(_)));
        let objects = footprint.reads.iter().copied().chain(overwrites);
        objects
            .filter_map(|object| {
                Some((self.objects.get(&object)?.find_foreign_source(client), object))
            })
            .max_by_key(|(access, _)| access.lsn)
    }

    /// Returns the operation that last wrote `object`, for an explanation.
    pub fn find_last_writer(&self, object: Object) -> Option<RequestId> {
        Some(self.objects.get(&object)?.source.request)
    }

    /// Returns an access from `prepare` on that does not commute with `footprint`.
    pub fn find_conflict(&self, prepare: Lsn, footprint: &Footprint) -> Option<Conflict> {
        let find_access = |object: Object, is_write: bool| {
            let hot = self.objects.get(&object).map(|it| if is_write { it.write } else { it.read });
            let cold = self.get_cold(prepare).and_then(|cold| cold.get_access(object, is_write));
            let access = hot.max(cold)?;
            (access.lsn >= prepare).then_some(Conflict { object, access, is_write })
        };
        let find_for_write = |object: Object| match object {
            Object::Contents(_) => find_access(object, false),
            _ => find_access(object, true).or_else(|| find_access(object, false)),
        };
        let for_read = footprint.reads.iter().find_map(|&object| find_access(object, true));
        for_read
            .or_else(|| footprint.list_writes().find_map(find_for_write))
            .or_else(|| self.find_changed_page(prepare, footprint))
    }

    fn get_cold(&self, prepare: Lsn) -> Option<&ColdAccesses> {
        self.cold.as_ref().filter(|cold| prepare < cold.end)
    }

    fn find_changed_page(&self, prepare: Lsn, footprint: &Footprint) -> Option<Conflict> {
        let effects = &footprint.effects;
        let find_effect = |page: &PageRead| effects.iter().find(|it| page.range.is_changed_by(it));
        let mut pages = self.pages.iter().rev().take_while(|page| page.access.lsn >= prepare);
        let hot = pages.find(|page| find_effect(page).is_some()).cloned();
        let cold = self.get_cold(prepare).into_iter().flat_map(|cold| {
            effects.iter().filter_map(|effect| cold.find_changed_page(prepare, effect))
        });
        let page = cold.chain(hot).max_by_key(|page| (page.access.lsn, page.number))?;
        let object = find_effect(&page)?.to_object()?;
        Some(Conflict { object, access: page.access, is_write: false })
    }

    pub fn record_reads(&mut self, access: Access, footprint: &Footprint) {
        for &object in &footprint.reads {
            match (object, &footprint.page) {
                (Object::Contents(_), Some(page)) => {
                    let index = self.pages.partition_point(|other| other.access.lsn <= access.lsn);
                    self.page_count += 1;
                    let (number, range) = (self.page_count, page.clone());
                    self.pages.insert(index, PageRead { access, number, range });
                }
                _ => {
                    let read = &mut self.objects.entry(object).or_default().read;
                    *read = access.max(*read);
                }
            }
        }
    }

    /// `dependency` is absent if the writes apply a saved decision.
    pub fn record_writes(&mut self, access: Access, dependency: Option<Access>, writes: &[Object]) {
        for &object in writes {
            let accesses = self.objects.entry(object).or_default();
            accesses.write = access;
            if let Some(dependency) = dependency {
                let inherited = accesses.find_foreign_source(access.request.client);
                (accesses.source, accesses.foreign_source) = (access, dependency.max(inherited));
            }
        }
    }

    pub fn needs_pruning(&self) -> bool {
        self.objects.len() + self.pages.len() > 2 * self.retained_count + MIN_PRUNE_SIZE
    }

    pub fn prune_before(&mut self, lsn: Lsn) {
        self.objects.retain(|_, accesses| accesses.read.lsn.max(accesses.write.lsn) >= lsn);
        self.pages.retain(|page| page.access.lsn >= lsn);
        self.cold.take_if(|cold| cold.end <= lsn);
        self.release_memory();
    }

    /// Moves the accesses before `end` to a temporary file. They then count only for conflicts.
    pub fn spill_before(&mut self, end: Lsn, spill: &SpillContext) {
        let objects = self.objects.extract_if(|_, it| it.read.lsn.max(it.write.lsn) < end);
        let accesses =
            objects.flat_map(|(object, it)| [(object, false, it.read), (object, true, it.write)]);
        let pages = self.pages.extract_if(.., |page| page.access.lsn < end);
        let cold = self.cold.get_or_insert_with(|| ColdAccesses::new(spill.clone()));
        cold.add_accesses(end, accesses, pages);
        self.release_memory();
    }

    fn release_memory(&mut self) {
        self.retained_count = self.objects.len() + self.pages.len();
        self.objects.shrink_to(2 * (self.retained_count + MIN_PRUNE_SIZE));
    }
}
