//! What the mutations of each window replaced, for as long as a read may precede them.

use std::collections::VecDeque;
use std::sync::OnceLock;

use flushline_protocol::{Child, ClientId, InodeId, Lsn, Name, RequestId, Timestamp};
use serde::{Deserialize, Serialize};

use super::version_log::VersionLog;
use crate::model::{CompactInode, Effect, Object, ShardState};
use crate::spill::{ColdKey, ColdTable, Row, SpillContext};
use crate::workers::Workers;

/// A write of a transaction that was in doubt from `prepare` until the LSN of its resolution.
#[derive(Serialize, Deserialize)]
pub(super) struct ResolvedWrite {
    pub prepare: Lsn,
    pub request: RequestId,
    /// For the contents of a directory: the entry that changed, if this write is one.
    pub name: Option<Name>,
}

/// A write of a mutation whose provisional reply arrived at `replied`.
#[derive(Serialize, Deserialize)]
pub(super) struct ProvisionalWrite {
    pub request: RequestId,
    pub replied: Timestamp,
    pub object: Object,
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
    /// Call it before the entry at `lsn` and `time` applies any of `effects` to `state`.
    pub fn add_effects(
        &mut self,
        lsn: Lsn,
        time: Timestamp,
        effects: &[Effect],
        state: &ShardState,
    ) {
        for effect in effects {
            match *effect {
                Effect::SetEntry { parent, ref name, .. } => {
                    let child = state.get_entry(parent, name);
                    let entry = ReplacedEntry { parent, name: name.clone(), child };
                    self.entries.append_value(Object::from_entry(parent, name), lsn, entry);
                }
                Effect::SetInode { id, ref inode } => {
                    let previous = state.get_compact_inode(id);
                    if previous.is_some() != inode.is_some() {
                        self.inode_counts.append_value((), lsn, state.inode_count);
                    }
                    self.inodes.append_value(id, lsn, previous);
                }
                Effect::UpdateContents { directory, .. } => {
                    self.inodes.append_value(directory, lsn, state.get_compact_inode(directory));
                }
                Effect::SetParent { directory, .. } => {
                    self.parents.append_value(directory, lsn, state.get_parent(directory));
                }
                Effect::SetHandle { .. } | Effect::SetNextNumber { .. } => continue,
            }
            self.last = Some((lsn, time));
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
        for &object in writes {
            let write = ProvisionalWrite { request, replied, object };
            self.provisional_writes.append_value(request.client, lsn, write);
        }
    }

    /// Yields the replaced entries of `directory` with names greater than `after`, by name and LSN.
    pub(super) fn iterate_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
    ) -> impl Iterator<Item = (Lsn, &ReplacedEntry)> + use<'_> {
        let items = self.entries.get_items();
        let get_name = |index: u32| &items[index as usize].2.name;
        let sorted = self.sorted_entries.get_or_init(|| {
            let mut sorted = Vec::from_iter(items.iter().map(|item| item.2.parent).zip(0..));
            sorted.sort_unstable_by(|first, second| {
                let compare_names = || get_name(first.1).cmp(get_name(second.1));
                first.0.cmp(&second.0).then_with(compare_names).then(first.1.cmp(&second.1))
            });
            sorted
        });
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
    /// How many of the first `windows` are in `cold`, each as a row under its `last_lsn`.
    spilled_count: usize,
    cold: ColdTable,
}

impl Versions {
    pub fn new(spill: SpillContext) -> Self {
        let (current, windows, spilled_count) = Default::default();
        Self { current, windows, spilled_count, cold: ColdTable::new(spill) }
    }

    /// Makes `current` visible to [`Self::iterate_after`].
    pub(super) fn seal_window(&mut self) {
        if let Some((last_lsn, time)) = self.current.last {
            let changes = std::mem::take(&mut self.current).into();
            self.windows.push_back(Window { last_lsn, time, changes });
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
