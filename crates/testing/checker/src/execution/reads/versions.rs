//! What the mutations of each window replaced, for as long as a read may precede them.

use std::collections::VecDeque;
use std::sync::OnceLock;

use flushline_protocol::{Child, ClientId, InodeId, Lsn, Name, RequestId, Timestamp};
use serde::{Deserialize, Serialize};

use super::change_filter::ChangeFilter;
use super::version_log::VersionLog;
use crate::model::{CompactInode, Effect, Object, Replaced};
use crate::spill::{ColdKey, ColdTable, Row, SpillContext};
use crate::workers::Workers;

/// The indexes of fewer changes take less time than waking threads for them.
const MIN_PARALLEL_CHANGE_COUNT: usize = 512;

/// A write of a transaction that was in doubt from `prepare` until the LSN of its resolution.
#[derive(Serialize, Deserialize)]
pub(super) struct ResolvedWrite {
    pub prepare: Lsn,
    pub request: RequestId,
    /// For the contents of a directory: the entry that changed, if this write is one.
    pub name: Option<Name>,
}

/// Some writes of a mutation whose provisional reply arrived at `replied`.
#[derive(Serialize, Deserialize)]
pub(super) struct ProvisionalWrite {
    pub request: RequestId,
    pub replied: Timestamp,
    /// Fewer are repeated.
    pub objects: [Object; 3],
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReplacedEntry {
    pub parent: InodeId,
    pub name: Name,
    pub child: Option<Child>,
}

/// The mutations of one window. A record has the value that preceded the entry at its LSN.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub(super) inodes: VersionLog<InodeId, Option<CompactInode>>,
    pub(super) entries: VersionLog<Object, ReplacedEntry>,
    pub(super) parents: VersionLog<InodeId, Option<InodeId>>,
    pub(super) inode_counts: VersionLog<(), u64>,
    /// The earlier values of [`PathChanges`](super::path_changes::PathChanges).
    pub(super) path_changes: VersionLog<Object, Lsn>,
    pub(super) resolved_writes: VersionLog<Object, ResolvedWrite>,
    /// The most LSNs from a prepare of `resolved_writes` to its resolution.
    pub(super) max_in_doubt_length: u64,
    pub(super) provisional_writes: VersionLog<ClientId, ProvisionalWrite>,
    /// The last entry that changed a record, and its time.
    last: Option<(Lsn, Timestamp)>,
    /// The indexes of `entries` by directory, name and LSN.
    #[serde(skip)]
    sorted_entries: OnceLock<Vec<(InodeId, u32)>>,
}

impl Changes {
    /// Returns no changes, with room for a similar window.
    fn to_empty(&self) -> Self {
        Self {
            inodes: self.inodes.to_empty(),
            entries: self.entries.to_empty(),
            provisional_writes: self.provisional_writes.to_empty(),
            ..Self::default()
        }
    }

    pub fn add_path_change(&mut self, object: Object, lsn: Lsn, previous: Lsn) {
        self.path_changes.append_value(object, lsn, previous);
    }

    /// The entry at `lsn` resolves `prepare`, and applies `effects`.
    pub fn add_resolution(
        &mut self,
        lsn: Lsn,
        prepare: Lsn,
        request: RequestId,
        effects: &[Effect],
    ) {
        self.max_in_doubt_length = self.max_in_doubt_length.max(lsn.0.saturating_sub(prepare.0));
        let mut add_write = |object, name| {
            self.resolved_writes.append_value(object, lsn, ResolvedWrite { prepare, request, name })
        };
        for effect in effects {
            effect.to_object().into_iter().for_each(|object| add_write(object, None));
            if let Effect::SetEntry { parent, name, .. } = effect {
                add_write(Object::Contents(*parent), Some(name.clone()));
            }
        }
    }

    pub fn add_provisional_writes(
        &mut self,
        lsn: Lsn,
        request: RequestId,
        replied: Timestamp,
        writes: &[Object],
    ) {
        for writes in writes.chunks(3) {
            let objects = std::array::from_fn(|index| writes[index.min(writes.len() - 1)]);
            let write = ProvisionalWrite { request, replied, objects };
            self.provisional_writes.append_value(request.client, lsn, write);
        }
    }

    fn get_sorted_entries(&self) -> &[(InodeId, u32)] {
        self.sorted_entries.get_or_init(|| {
            let items = self.entries.get_items();
            let get_name = |index: u32| &items[index as usize].2.name;
            let mut sorted = Vec::from_iter(items.iter().map(|item| item.2.parent).zip(0..));
            sorted.sort_unstable_by(|first, second| {
                let compare_names = || get_name(first.1).cmp(get_name(second.1));
                first.0.cmp(&second.0).then_with(compare_names).then(first.1.cmp(&second.1))
            });
            sorted
        })
    }

    /// Yields the replaced entries of `directory` with names greater than `after`, by name and LSN.
    pub(super) fn iterate_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
    ) -> impl Iterator<Item = (Lsn, &ReplacedEntry)> + use<'_> {
        let items = self.entries.get_items();
        let get_name = |index: u32| &items[index as usize].2.name;
        let sorted = self.get_sorted_entries();
        let start = sorted.partition_point(|&(parent, index)| {
            parent < directory || parent == directory && Some(get_name(index)) <= after
        });
        let keys = sorted[start..].iter().take_while(move |key| key.0 == directory);
        keys.map(|key| &items[key.1 as usize]).map(|(_, lsn, entry)| (*lsn, entry))
    }
}

struct Window {
    last_lsn: Lsn,
    time: Timestamp,
    /// Empty if the window is spilled and no read is using it.
    changes: OnceLock<Box<Changes>>,
}

pub(crate) struct Versions {
    /// Those of the window that is executing.
    pub current: Box<Changes>,
    windows: VecDeque<Window>,
    filter: ChangeFilter,
    /// How many of the first `windows` are in `cold`, each as a row under its `last_lsn`.
    spilled_count: usize,
    cold: ColdTable,
}

impl Versions {
    pub fn new(spill: SpillContext) -> Self {
        let (current, windows, filter, spilled_count) = Default::default();
        Self { current, windows, filter, spilled_count, cold: ColdTable::new(spill) }
    }

    /// The entry at `lsn` and `time` has applied `effect` on `object` to a state with `inode_count` inodes.
    #[inline]
    pub fn add_change(
        &mut self,
        (lsn, time): (Lsn, Timestamp),
        (object, effect): (Object, &Effect),
        replaced: Replaced,
        inode_count: u64,
    ) {
        let changes = &mut self.current;
        match (effect, replaced) {
            (&Effect::SetEntry { parent, ref name, .. }, Replaced::Entry(child)) => {
                let entry = ReplacedEntry { parent, name: name.clone(), child };
                changes.entries.append_value(object, lsn, entry);
            }
            (&Effect::SetInode { id, ref inode }, Replaced::Inode(previous)) => {
                if previous.is_some() != inode.is_some() {
                    changes.inode_counts.append_value((), lsn, inode_count);
                }
                changes.inodes.append_value(id, lsn, previous);
            }
            (&Effect::UpdateContents { directory, .. }, Replaced::Inode(previous)) => {
                changes.inodes.append_value(directory, lsn, previous)
            }
            (&Effect::SetParent { directory, .. }, Replaced::Parent(previous)) => {
                changes.parents.append_value(directory, lsn, previous)
            }
            _ => unreachable!("`replaced` is the value of the record of `effect`"),
        }
        changes.last = Some((lsn, time));
        self.filter.add_change(object, lsn);
    }

    /// Returns false only if no window has a write of `object` after `lsn`.
    #[inline]
    pub(super) fn may_change_after(&self, object: Object, lsn: Lsn) -> bool {
        self.filter.may_change_after(object, lsn)
    }

    /// Makes `current` visible to [`Self::iterate_after`].
    pub fn seal_window(&mut self) {
        if let Some((last_lsn, time)) = self.current.last {
            let next = self.current.to_empty().into();
            let changes = std::mem::replace(&mut self.current, next).into();
            self.filter.end_window();
            self.windows.push_back(Window { last_lsn, time, changes });
        }
    }

    /// Builds the indexes of the last window that its reads will probably need. They would otherwise wait
    /// while the first of them does.
    pub fn build_indexes(&self, workers: &Workers) {
        let Some(changes) = self.windows.back().and_then(|window| window.changes.get()) else {
            return;
        };
        if changes.inodes.get_items().len() >= MIN_PARALLEL_CHANGE_COUNT {
            workers.run_tasks([
                &mut || _ = changes.get_sorted_entries(),
                &mut || changes.inodes.prepare_search(),
                &mut || changes.entries.prepare_search(),
                &mut || changes.provisional_writes.prepare_search(),
            ]);
        }
    }

    /// Yields the windows with a change after `lsn`, in order.
    pub(super) fn iterate_after(&self, lsn: Lsn) -> impl Iterator<Item = &Changes> + Clone {
        let start = self.windows.partition_point(|window| window.last_lsn <= lsn);
        self.windows.range(start..).map(|window| {
            let read_row = || self.cold.get_value(|| ColdKey::new([window.last_lsn.0], &[]));
            &**window.changes.get_or_init(|| read_row().unwrap_or_default())
        })
    }

    /// No further read precedes `lsn`. The windows that only an overdue read can need move to a file.
    pub fn discard_through(&mut self, lsn: Lsn, workers: &Workers) {
        let count = self.windows.partition_point(|window| window.last_lsn <= lsn);
        workers.drop_in_background(Vec::from_iter(self.windows.drain(..count)));
        self.spilled_count = self.spilled_count.saturating_sub(count);
        if self.spilled_count == 0 && self.cold.has_database() {
            self.cold = ColdTable::new(self.cold.context.clone());
        }
        let Some(now) = self.windows.back().map(|window| window.time) else { return };
        let max_age = self.cold.context.get_config().get_max_waiting_time();
        let old_count = self.windows.iter().take_while(|it| now - it.time >= max_age).count();
        let rows = self.windows.range(self.spilled_count..old_count.max(self.spilled_count));
        self.cold.write_rows(
            rows.map(|it| Row::new(ColdKey::new([it.last_lsn.0], &[]), it.changes.get())),
        );
        self.spilled_count = self.spilled_count.max(old_count);
        for window in self.windows.range_mut(..self.spilled_count) {
            window.changes.take();
        }
    }
}
