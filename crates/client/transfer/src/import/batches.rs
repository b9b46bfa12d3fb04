//! Groups the entries whose parents exist into import calls.

use std::collections::VecDeque;

use flushline_protocol::{FileKind, ImportedEntry, MAX_IMPORT_BYTES, MAX_IMPORT_ENTRIES, ShardId};
use rustc_hash::FxHashMap;

use crate::flow_control::RequestWindow;

/// Per lane. It covers the latency of a slow flush at the full rate of one shard.
const MAX_PENDING_CALLS: usize = 256;
/// Transactions hold their locks for several flushes, and each new one is compared with the holders.
const MAX_PENDING_TRANSACTIONS: usize = 16;
const MIN_WINDOW_BYTES: usize = 1 << 20;
/// An estimate of an entry on the wire, without its name and variable bytes.
const FIXED_ENTRY_BYTES: usize = 64;

/// An entry that is ready to be sent.
pub(super) struct Item {
    pub chunk_number: u64,
    pub path: Vec<u8>,
    /// Whether the entry is a directory that the source only implies.
    pub is_ancestor: bool,
    pub entry: ImportedEntry,
}

impl Item {
    fn count_variable_bytes(&self) -> usize {
        self.entry.inode.as_new().map_or(0, |inode| inode.count_variable_bytes())
    }
}

/// A call that has been sent.
pub(super) struct PendingBatch {
    key: LaneKey,
    byte_count: usize,
}

/// The entries that may share a call, which then involves at most two shards.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct LaneKey {
    origin: ShardId,
    inode_shard: ShardId,
    /// Other entries wait for a directory, so it must not queue behind files.
    is_directory: bool,
}

#[derive(Default)]
struct Lane {
    items: VecDeque<Item>,
    pending_call_count: usize,
}

pub(super) struct Batcher {
    lanes: FxHashMap<LaneKey, Lane>,
    /// In bytes.
    window: RequestWindow,
}

impl Batcher {
    pub fn new() -> Self {
        Self { lanes: FxHashMap::default(), window: RequestWindow::new(MIN_WINDOW_BYTES) }
    }

    pub fn push_item(&mut self, item: Item) {
        let ImportedEntry { parent, name, inode } = &item.entry;
        let key = LaneKey {
            origin: parent.find_stripe(name).shard(),
            inode_shard: inode.id().shard(),
            is_directory: inode
                .as_new()
                .is_some_and(|new_inode| new_inode.attributes.kind == FileKind::Directory),
        };
        self.lanes.entry(key).or_default().items.push_back(item);
    }

    /// Passes every batch that may be sent now to `send`. A lane sends a partial batch only if it has
    /// no pending call, so batches grow with the load.
    pub fn take_batches(&mut self, mut send: impl FnMut(PendingBatch, Vec<Item>)) {
        self.lanes.retain(|&key, lane| {
            let limit = if key.origin == key.inode_shard {
                MAX_PENDING_CALLS
            } else {
                MAX_PENDING_TRANSACTIONS
            };
            while lane.pending_call_count < limit
                && (lane.pending_call_count == 0 || self.window.has_capacity())
                && lane.items.len()
                    >= if lane.pending_call_count == 0 { 1 } else { MAX_IMPORT_ENTRIES }
            {
                let mut byte_count = 0;
                let fitting = lane.items.iter().take(MAX_IMPORT_ENTRIES).take_while(|item| {
                    byte_count += item.count_variable_bytes();
                    // The other half is for the parents.
                    byte_count <= MAX_IMPORT_BYTES / 2
                });
                let item_count = fitting.count().max(1);
                lane.pending_call_count += 1;
                let items = Vec::from_iter(lane.items.drain(..item_count));
                let count_bytes = |item: &Item| {
                    FIXED_ENTRY_BYTES
                        + item.entry.name.as_bytes().len()
                        + item.count_variable_bytes()
                };
                let byte_count = items.iter().map(count_bytes).sum();
                self.window.start_request(byte_count);
                send(PendingBatch { key, byte_count }, items);
            }
            lane.pending_call_count > 0
        });
    }

    pub fn finish_batch(&mut self, PendingBatch { key, byte_count }: PendingBatch) {
        self.window.finish_request(byte_count, byte_count);
        self.lanes.get_mut(&key).expect("a lane with a pending call exists").pending_call_count -=
            1;
    }
}
