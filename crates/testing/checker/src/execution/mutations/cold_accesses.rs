//! The accesses that only a long unresolved prepare can still conflict with, in a temporary file.

use flushline_protocol::Lsn;

use super::accesses::{Access, PageRead};
use crate::model::{Effect, Object};
use crate::spill::{ColdKey, ColdTable, Row, SpillContext};

/// The first number of a page's key. Those of objects are lower.
const PAGE_KIND: u64 = 4;

pub(super) struct ColdAccesses {
    table: ColdTable,
    /// Every access has a lower LSN.
    pub end: Lsn,
}

impl ColdAccesses {
    pub fn new(spill: SpillContext) -> Self {
        Self { table: ColdTable::new(spill), end: Lsn(0) }
    }

    /// Each of `accesses` has an object, whether it is a write, and the access, which precedes `end`.
    pub fn add_accesses(
        &mut self,
        end: Lsn,
        accesses: impl Iterator<Item = (Object, bool, Access)>,
        pages: impl Iterator<Item = PageRead>,
    ) {
        // A slow read can be older than one that was spilled before it.
        let accesses = accesses.filter(|&(object, is_write, access)| {
            access > self.get_access(object, is_write).unwrap_or_default()
        });
        let accesses = accesses
            .map(|(object, is_write, access)| Row::new(to_key(object, is_write), Some(access)));
        let pages = pages.map(|page| {
            let numbers = [PAGE_KIND, page.range.directory.0, page.access.lsn.0, page.number];
            Row::new(ColdKey::new(numbers, &[]), Some(page))
        });
        let rows = Vec::from_iter(accesses.chain(pages));
        self.table.write_rows(rows.into_iter());
        self.end = self.end.max(end);
    }

    pub fn get_access(&self, object: Object, is_write: bool) -> Option<Access> {
        self.table.get_value(|| to_key(object, is_write))
    }

    /// Returns the last read from `prepare` on of a page that `effect` changes.
    pub fn find_changed_page(&self, prepare: Lsn, effect: &Effect) -> Option<PageRead> {
        let Effect::SetEntry { parent, .. } = effect else { return None };
        let [start, end] =
            [prepare, self.end].map(|lsn| ColdKey::new([PAGE_KIND, parent.0, lsn.0], &[]));
        let mut pages = self.table.iterate_rows_backward(start..end).map(|(_, page)| page);
        pages.find(|page: &PageRead| page.range.is_changed_by(effect))
    }
}

fn to_key(object: Object, is_write: bool) -> ColdKey {
    let numbers = match object {
        Object::Entry { parent, name_hash } => [0, parent.0, name_hash],
        Object::Inode(id) => [1, id.0, 0],
        Object::Contents(id) => [2, id.0, 0],
        Object::Parent(id) => [3, id.0, 0],
    };
    ColdKey::new(numbers, &[is_write.into()])
}
