//! Looks up the records of several requests together, before the first of them executes.
//!
//! A plan only predicts the keys. An execution that reads another key gets it from a search of its own.

use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_namespace::value::decode_child;
use flushline_protocol::{ClientId, FileKind, InodeId, Name, Operation, ShardId};
use flushline_store::{BatchLookup, LookupBatch, LookupId};
use smallvec::SmallVec;

/// Enough to overlap CPU cache misses, and few enough that the loaded lines stay in the cache.
pub const MAX_BATCH_REQUESTS: usize = 32;
/// A session with this many reply slots is read by a scan.
pub const MAX_LOOKED_UP_SLOTS: u64 = 8;

/// The buffers of a plan. The keys of the request at index `n` are the group `n` of a [`LookupBatch`].
#[derive(Default)]
pub struct LookupPlan {
    /// For each key whose record leads to another, the index of its request.
    followers: Vec<Option<u8>>,
    found_records: Vec<(u8, Successor)>,
}

/// A key that follows from a record.
enum Successor {
    Inode(InodeId),
    ReplySlot(ClientId, u64),
}

/// Adds the keys of the requests of one batch.
pub struct Planner<'a, S> {
    plan: &'a mut LookupPlan,
    store: &'a mut S,
    shard: ShardId,
    /// That of the first key in `LookupPlan::followers`.
    first_id: LookupId,
    last_directory: Option<(InodeId, LookupId)>,
    /// The lookups of the tables that have a single record.
    counters: SmallVec<[(Table, LookupId); 4]>,
}

impl LookupPlan {
    /// Adds keys to the batch of `store`, which must have a group for each of at most 256 requests.
    pub fn extend_batch<'a, S: BatchLookup>(
        &'a mut self,
        store: &'a mut S,
        shard: ShardId,
    ) -> Planner<'a, S> {
        self.followers.clear();
        let first_id = LookupId(store.lookups_mut().key_count() as u32);
        Planner {
            plan: self,
            store,
            shard,
            first_id,
            last_directory: None,
            counters: SmallVec::new(),
        }
    }
}

impl<S: BatchLookup> Planner<'_, S> {
    /// Covers the frequent operations.
    #[inline]
    pub fn add_operation(&mut self, index: usize, operation: &Operation) {
        match operation {
            Operation::Lookup { parent, name } | Operation::Traverse { parent, name, .. } => {
                self.add_entry(index, *parent, name, true)
            }
            Operation::Getattr { inode }
            | Operation::GetPermissions { inode }
            | Operation::GetAcls { inode }
            | Operation::Setattr { inode, .. }
            | Operation::Ftruncate { inode, .. }
            | Operation::ReportSize { inode, .. }
            | Operation::Open { inode, .. }
            | Operation::Close { inode, .. }
            | Operation::Readlink { inode }
            | Operation::Getxattr { inode, .. }
            | Operation::Listxattr { inode }
            | Operation::Readdir { directory: inode, .. } => self.add_inode(index, *inode),
            Operation::Create { parent, name, id, .. }
            | Operation::CreateWithXattrs { parent, name, id, .. }
            | Operation::MkdirWithUmask { parent, name, id, .. }
            | Operation::Symlink { parent, name, id, .. }
            | Operation::Mkdir { parent, name, id, .. } => {
                self.add_counter(index, Table::InodeCount);
                self.add_counter(index, Table::NextNumber);
                self.add_inode(index, *id);
                self.add_entry(index, *parent, name, false);
            }
            Operation::Unlink { parent, name } | Operation::Rmdir { parent, name } => {
                self.add_counter(index, Table::InodeCount);
                self.add_entry(index, *parent, name, true);
            }
            Operation::Link { parent, name, inode } => {
                self.add_inode(index, *inode);
                self.add_entry(index, *parent, name, false);
            }
            Operation::Rename { parent, name, new_parent, new_name, .. } => {
                self.add_entry(index, *parent, name, false);
                self.add_entry(index, *new_parent, new_name, true);
            }
            _ => {}
        }
    }

    /// Adds the records of a session that is not cached.
    pub fn add_session(&mut self, index: usize, client: ClientId) {
        self.add_counter(index, Table::ReleaseWatermark);
        self.add_counter(index, Table::DiscardWatermark);
        self.add_key(index, &Key::for_session(client), false);
        self.add_key(index, &Key::for_reply_slot(client, 0), true);
    }

    /// Searches for the added keys, and then for those that follow from their records.
    pub fn search_keys(mut self) {
        let mut found_records = std::mem::take(&mut self.plan.found_records);
        let mut has_new_keys = !self.plan.followers.is_empty();
        while has_new_keys {
            let (followers, shard, first_id) = (&self.plan.followers, self.shard, self.first_id);
            self.store.search_keys(|id, key, value| {
                if let Some(index) = followers[(id.0 - first_id.0) as usize] {
                    found_records.extend(find_successor(shard, key, value).map(|it| (index, it)));
                }
            });
            has_new_keys = !found_records.is_empty();
            for (index, successor) in found_records.drain(..) {
                match successor {
                    Successor::Inode(id) => self.add_inode(index.into(), id),
                    Successor::ReplySlot(client, slot) => {
                        _ = self.add_key(index.into(), &Key::for_reply_slot(client, slot), true)
                    }
                }
            }
        }
        self.plan.found_records = found_records;
    }

    #[inline(always)]
    fn get_lookups(&mut self) -> &mut LookupBatch {
        self.store.lookups_mut()
    }

    #[inline(always)]
    fn add_key(&mut self, index: usize, key: &[u8], has_successor: bool) -> LookupId {
        self.plan
            .followers
            .push(has_successor.then(|| index.try_into().expect("index is below 256")));
        self.get_lookups().add_key(index, key)
    }

    fn add_inode(&mut self, index: usize, id: InodeId) {
        if id.shard() == self.shard {
            self.add_key(index, &Key::for_inode(id), false);
        }
    }

    /// Adds an entry and its directory, and with `reads_child` the file that the entry names.
    fn add_entry(&mut self, index: usize, parent: InodeId, name: &Name, reads_child: bool) {
        let stripe = parent.find_stripe(name);
        if stripe.shard() != self.shard {
            return;
        }
        self.add_key(index, &Key::for_entry(stripe, name), reads_child);
        match self.last_directory {
            Some((directory, id)) if directory == stripe => self.get_lookups().share_key(index, id),
            _ => {
                let id = self.add_key(index, &Key::for_inode(stripe), false);
                self.last_directory = Some((stripe, id));
            }
        }
    }

    fn add_counter(&mut self, index: usize, table: Table) {
        if let Some(&(_, id)) = self.counters.iter().find(|(other, _)| *other == table) {
            return self.get_lookups().share_key(index, id);
        }
        let id = self.add_key(index, &[table as u8], false);
        self.counters.push((table, id));
    }
}

/// `key` is that of an entry or of a reply slot.
#[inline]
fn find_successor(shard: ShardId, key: &[u8], value: &[u8]) -> Option<Successor> {
    let number = decode_integer(key, 0).ok()?;
    if key[0] == Table::Session as u8 {
        let slot = decode_integer(key, 1).ok()? + 1;
        return (slot < MAX_LOOKED_UP_SLOTS)
            .then_some(Successor::ReplySlot(ClientId(number), slot));
    }
    let child = decode_child(InodeId(number), value).ok()?;
    let is_local_file = child.kind != FileKind::Directory && child.id.shard() == shard;
    is_local_file.then_some(Successor::Inode(child.id))
}
