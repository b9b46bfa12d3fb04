//! The recent accesses to each object of one shard, for dependencies and conflicts.

use flushline_protocol::{ClientId, Lsn, RequestId, Timestamp};
use rustc_hash::FxHashMap;

use crate::model::{Footprint, Object, PageRange};

const MIN_PRUNE_SIZE: usize = 1024;

/// A read is placed after the entry at `lsn`. The default stands for no access.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Access {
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

pub(super) struct Conflict {
    pub object: Object,
    pub access: Access,
    pub is_write: bool,
}

#[derive(Default)]
pub(super) struct AccessTable {
    objects: FxHashMap<Object, ObjectAccesses>,
    /// In log order.
    pages: Vec<(Access, PageRange)>,
    retained_count: usize,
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
            let accesses = self.objects.get(&object)?;
            let access = if is_write { accesses.write } else { accesses.read };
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

    fn find_changed_page(&self, prepare: Lsn, footprint: &Footprint) -> Option<Conflict> {
        let mut pages = self.pages.iter().rev().take_while(|(access, _)| access.lsn >= prepare);
        pages.find_map(|&(access, ref page)| {
            let effect = footprint.effects.iter().find(|effect| page.is_changed_by(effect))?;
            Some(Conflict { object: effect.to_object()?, access, is_write: false })
        })
    }

    pub fn record_reads(&mut self, access: Access, footprint: &Footprint) {
        for &object in &footprint.reads {
            match (object, &footprint.page) {
                (Object::Contents(_), Some(page)) => {
                    let index = self.pages.partition_point(|(other, _)| other.lsn <= access.lsn);
                    self.pages.insert(index, (access, page.clone()));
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
        self.pages.retain(|(access, _)| access.lsn >= lsn);
        self.retained_count = self.objects.len() + self.pages.len();
        self.objects.shrink_to(2 * (self.retained_count + MIN_PRUNE_SIZE));
    }
}
