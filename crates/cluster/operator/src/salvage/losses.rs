//! Translates the lost key ranges of one shard into the files and directories that they affect.

mod decisions;
mod transactions;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use flushline_agent::AgentError;
use flushline_backup::skip_inode_numbers;
use flushline_namespace::key::{Key, Table, decode_integer, is_xattrs_key};
use flushline_namespace::overflow::find_overflow_bytes;
use flushline_namespace::value::{decode_entry, decode_inode, encode_counters};
use flushline_protocol::{
    Child, DirectoryEntry, FileKind, InodeId, KeyBound, KeyRange, LogPosition, Name, ShardId,
    StoredRecord, codec,
};

use super::copies::{ShardCopies, Visitor};
use crate::Operator;

/// A rebuilt id counter skips between this many further ids and twice as many.
const MIN_RANDOM_SKIP: u64 = 1 << 38;

#[derive(Debug)]
pub enum Loss {
    Inode {
        path: String,
        kind: FileKind,
    },
    /// The inode survives, but not its overflow record.
    Xattrs {
        path: String,
    },
    /// The count is unknown if the directory's inode is lost too.
    Names {
        path: String,
        count: Option<u64>,
    },
    /// Inodes that no line can name, because their entries may be lost too.
    UnnamedInodes,
    InternalRecords,
    /// A transaction whose prepare or decision may be lost, with what it changes.
    Transaction {
        paths: Vec<String>,
    },
    /// A rename whose lost decision the discard rebuilds, with what it changes.
    RebuiltRename {
        paths: Vec<String>,
    },
    /// The transactions with a shard whose records cannot be read.
    UnknownTransactions(ShardId),
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Inode { path, kind: FileKind::Directory } => {
                write!(formatter, "lost the attributes of directory {path}")
            }
            Self::Inode { path, kind } => write!(formatter, "lost {kind} {path}"),
            Self::Xattrs { path } => write!(formatter, "lost the extended attributes of {path}"),
            Self::Names { path, count: Some(count) } => {
                write!(formatter, "lost {count} names in {path}")
            }
            Self::Names { path, count: None } => write!(formatter, "may have lost names in {path}"),
            Self::UnnamedInodes => {
                formatter.write_str("may have lost further inodes together with their names")
            }
            Self::InternalRecords => formatter.write_str(
                "may have lost open handles, replies or transactions; restart all clients",
            ),
            Self::Transaction { paths } => {
                write!(formatter, "may leave half of a transaction on {}", paths.join(", "))
            }
            Self::RebuiltRename { paths } => {
                write!(formatter, "completes the rename on {}", paths.join(", "))
            }
            Self::UnknownTransactions(shard) => write!(
                formatter,
                "may leave half of a transaction with shard {shard}, which cannot be read"
            ),
        }
    }
}

pub(super) struct LossSurvey<'a> {
    operator: &'a Operator<'a>,
    shard: ShardId,
    lost_ranges: &'a [KeyRange],
    copies: BTreeMap<ShardId, ShardCopies>,
    /// The inodes in `lost_ranges` that survive, in ascending order.
    surviving_inodes: Vec<InodeId>,
    /// The surviving inodes whose overflow records are lost.
    inodes_without_xattrs: BTreeSet<InodeId>,
    /// The parent and the name of each directory whose parent pointer may be lost.
    names: BTreeMap<InodeId, (InodeId, Name)>,
    paths: BTreeMap<InodeId, String>,
    /// It follows every lost entry.
    saved_position: LogPosition,
    pub rebuilt_decisions: Vec<StoredRecord>,
}

fn get_table_range(table: Table) -> KeyRange {
    KeyRange { start: Key::new(table).to_vec(), end: KeyBound::Before(vec![table as u8 + 1]) }
}

fn get_directory_range(directory: InodeId) -> KeyRange {
    let start = Key::for_directory(directory);
    // No name is as long as this suffix.
    KeyRange { start: start.to_vec(), end: KeyBound::after(&start.with_bytes(&[0xff; 256])) }
}

/// Returns the id after the table byte of a key or a bound, which may end early.
fn decode_id(key: &[u8]) -> InodeId {
    InodeId(decode_integer(&[key, &[0; 9]].concat(), 0).expect("the padding holds an integer"))
}

fn join_path(parent_path: &str, name: &Name) -> String {
    format!("{}/{name}", parent_path.trim_end_matches('/'))
}

impl<'a> LossSurvey<'a> {
    pub fn new(
        operator: &'a Operator<'a>,
        shard: ShardId,
        mut copies: ShardCopies,
        lost_ranges: &'a [KeyRange],
        saved_position: LogPosition,
    ) -> Result<Self, AgentError> {
        let (inode_keys, mut surviving_inodes) = (get_table_range(Table::Inode), Vec::new());
        let mut inodes_without_xattrs = BTreeSet::new();
        for keys in lost_ranges.iter().filter_map(|keys| keys.intersect(&inode_keys)) {
            // The range may begin between an inode and its overflow record.
            let start = Key::for_inode(decode_id(&keys.start)).to_vec().min(keys.start.clone());
            copies.scan_range(KeyRange { start, ..keys.clone() }, &mut |key, value| {
                let id = decode_id(key);
                if is_xattrs_key(key) {
                    inodes_without_xattrs.remove(&id);
                    return;
                }
                surviving_inodes.extend(keys.contains(key).then_some(id));
                if keys.contains(&Key::for_xattrs(id))
                    && decode_inode(id, value)
                        .is_ok_and(|inode| find_overflow_bytes(&inode).is_some())
                {
                    inodes_without_xattrs.insert(id);
                }
            })?;
        }
        let (copies, paths) = ([(shard, copies)].into(), [(InodeId::ROOT, "/".into())].into());
        Ok(Self {
            operator,
            shard,
            lost_ranges,
            copies,
            surviving_inodes,
            inodes_without_xattrs,
            names: BTreeMap::new(),
            paths,
            saved_position,
            rebuilt_decisions: Vec::new(),
        })
    }

    pub fn list_losses(&mut self) -> Result<Vec<Loss>, AgentError> {
        let (mut losses, lost_inodes) = (Vec::new(), self.find_lost_inodes()?);
        for (path, child) in lost_inodes {
            if !child.id.iter_stripes().any(|id| self.is_inode_lost(id)) {
                losses.push(Loss::Xattrs { path });
                continue;
            }
            let has_lost_names = child.kind == FileKind::Directory
                && child.id.iter_stripes().any(|stripe| {
                    self.is_inode_lost(stripe) && self.overlaps_loss(&get_directory_range(stripe))
                });
            losses.push(Loss::Inode { path: path.clone(), kind: child.kind });
            losses.extend(has_lost_names.then_some(Loss::Names { path, count: None }));
        }
        let entry_keys = get_table_range(Table::Entry);
        let mut missing_counts = BTreeMap::new();
        for keys in self.lost_ranges.iter().filter_map(|keys| keys.intersect(&entry_keys)) {
            missing_counts.extend(self.count_missing_names(&keys)?);
        }
        for (stripe, count) in missing_counts {
            losses.push(Loss::Names {
                path: self.find_path(stripe.to_directory())?,
                count: Some(count),
            });
        }
        let has_lost_names = losses.iter().any(|loss| matches!(loss, Loss::Names { .. }))
            || self.copies.iter().any(|(shard, copies)| {
                *shard != self.shard
                    && copies.list_lost_ranges().iter().any(|keys| keys.overlaps(&entry_keys))
            });
        if has_lost_names && self.overlaps_loss(&get_table_range(Table::Inode)) {
            losses.push(Loss::UnnamedInodes);
        }
        let internal_keys =
            KeyRange { start: Key::new(Table::Handle).to_vec(), ..Default::default() };
        losses.extend(self.overlaps_loss(&internal_keys).then_some(Loss::InternalRecords));
        losses.extend(self.list_split_transactions()?);
        Ok(losses)
    }

    /// Returns values for the shard's counters, if those are in a lost range.
    pub fn rebuild_counters(&mut self) -> Result<Vec<StoredRecord>, AgentError> {
        let tables = [Table::NextNumber, Table::InodeCount];
        if !tables.into_iter().any(|table| self.overlaps_loss(&get_table_range(table))) {
            return Ok(Vec::new());
        }
        let (shard, mut max_number, mut inode_count) = (self.shard, 0, 0);
        self.scan_range(shard, get_table_range(Table::Inode), &mut |key, _| {
            let id = decode_id(key).to_directory();
            max_number =
                max_number.max(if id.shard() == shard { id.to_granted().number() } else { 0 });
            inode_count += u64::from(!is_xattrs_key(key));
        })?;
        let next_number = skip_inode_numbers(max_number + 1).unwrap_or(max_number + 1);
        // The lost ids may follow an earlier skip from the same number. Grants resume before the new era.
        let random_count = MIN_RANDOM_SKIP + RandomState::new().hash_one(shard) % MIN_RANDOM_SKIP;
        let remaining_count = InodeId::GRANTED_NUMBER_LIMIT.saturating_sub(next_number);
        Ok(encode_counters(next_number + random_count.min(remaining_count / 2), inode_count)
            .map(|(key, value)| (key.to_vec(), value))
            .into())
    }

    fn overlaps_loss(&self, keys: &KeyRange) -> bool {
        self.lost_ranges.iter().any(|lost| lost.overlaps(keys))
    }

    fn is_in_lost_range(&self, owner: InodeId, key: &Key) -> bool {
        owner.shard() == self.shard && self.lost_ranges.iter().any(|keys| keys.contains(key))
    }

    fn is_inode_lost(&self, id: InodeId) -> bool {
        self.is_in_lost_range(id, &Key::for_inode(id))
            && self.surviving_inodes.binary_search(&id).is_err()
    }

    fn is_inode_affected(&self, id: InodeId) -> bool {
        self.is_inode_lost(id) || self.inodes_without_xattrs.contains(&id)
    }

    /// Reads the entries of all shards, because any of them can refer to a lost inode. It also fills
    /// `names`, so it must precede every `find_path`.
    fn find_lost_inodes(&mut self) -> Result<Vec<(String, Child)>, AgentError> {
        let tables = [Table::Inode, Table::Parent];
        if !tables.into_iter().any(|table| self.overlaps_loss(&get_table_range(table))) {
            return Ok(Vec::new());
        }
        let (mut entries, mut names) = (Vec::new(), BTreeMap::new());
        for shard in self.operator.deployment.get_state().topology.config().list_shards() {
            let mut copies = self.take_copies(shard)?;
            copies.scan_range(get_table_range(Table::Entry), &mut |key, value| {
                let Ok(DirectoryEntry { name, child }) =
                    decode_entry(key, value).map(DirectoryEntry::from)
                else {
                    return;
                };
                let parent = decode_id(key).to_directory();
                if child.kind == FileKind::Directory
                    && self.is_in_lost_range(child.id, &Key::for_parent(child.id))
                {
                    names.insert(child.id, (parent, name.clone()));
                }
                if child.id.iter_stripes().any(|id| self.is_inode_affected(id)) {
                    entries.push((parent, name, child));
                }
            })?;
            self.copies.insert(shard, copies);
        }
        self.names = names;
        let root = Child { id: InodeId::ROOT, kind: FileKind::Directory };
        let mut lost_inodes =
            Vec::from_iter(self.is_inode_affected(root.id).then(|| ("/".into(), root)));
        for (parent, name, child) in entries {
            lost_inodes.push((join_path(&self.find_path(parent)?, &name), child));
        }
        Ok(lost_inodes)
    }

    /// Compares the size of each directory whose entries reach into `keys` with those that survive.
    fn count_missing_names(
        &mut self,
        keys: &KeyRange,
    ) -> Result<BTreeMap<InodeId, u64>, AgentError> {
        let last_id = match keys.end.as_key() {
            Some(end) if end[0] == Table::Entry as u8 => decode_id(end),
            _ => InodeId(u64::MAX),
        };
        let first_id = decode_id(&keys.start);
        let (start, end) = (Key::for_inode(first_id), KeyBound::after(&Key::for_inode(last_id)));
        let mut counts = BTreeMap::new();
        self.scan_range(self.shard, KeyRange { start: start.to_vec(), end }, &mut |key, value| {
            let attributes = decode_inode(decode_id(key), value).map(|inode| inode.attributes);
            let directory = attributes
                .ok()
                .filter(|attributes| attributes.kind == FileKind::Directory && !is_xattrs_key(key));
            counts.extend(directory.map(|directory| (directory.id, directory.size)));
        })?;
        let entry_keys =
            KeyRange { end: get_directory_range(last_id).end, ..get_directory_range(first_id) };
        self.scan_range(self.shard, entry_keys, &mut |key, _| {
            counts.entry(decode_id(key)).and_modify(|count| *count = count.saturating_sub(1));
        })?;
        counts.retain(|_, count| *count > 0);
        Ok(counts)
    }

    /// A path starts at the id of an ancestor whose own name is lost.
    fn find_path(&mut self, directory: InodeId) -> Result<String, AgentError> {
        let (mut ancestor, mut descendants) = (directory, Vec::new());
        while let Entry::Vacant(entry) = self.paths.entry(ancestor) {
            entry.insert(format!("<inode {ancestor}>"));
            let Some((parent, name)) = self.find_name(ancestor)? else { break };
            descendants.push((std::mem::replace(&mut ancestor, parent), name));
        }
        let mut path = self.paths[&ancestor].clone();
        for (id, name) in descendants.into_iter().rev() {
            path = join_path(&path, &name);
            self.paths.insert(id, path.clone());
        }
        Ok(path)
    }

    fn find_name(&mut self, directory: InodeId) -> Result<Option<(InodeId, Name)>, AgentError> {
        if let Some(name) = self.names.remove(&directory) {
            return Ok(Some(name));
        }
        let (mut parent, mut name) = (None::<InodeId>, None);
        let pointer_key = KeyRange::for_key(&Key::for_parent(directory));
        self.scan_range(directory.shard(), pointer_key, &mut |_, value| {
            parent = codec::decode(value).ok()
        })?;
        for stripe in parent.into_iter().flat_map(InodeId::iter_stripes) {
            self.scan_range(stripe.shard(), get_directory_range(stripe), &mut |key, value| {
                let entry =
                    decode_entry(key, value).ok().filter(|entry| entry.child.id == directory);
                name = entry.map(|entry| entry.name.into()).or(name.take());
            })?;
        }
        Ok(parent.zip(name))
    }

    fn take_copies(&mut self, shard: ShardId) -> Result<ShardCopies, AgentError> {
        self.copies.remove(&shard).map_or_else(|| ShardCopies::connect(self.operator, shard), Ok)
    }

    fn scan_range(
        &mut self,
        shard: ShardId,
        keys: KeyRange,
        visit: Visitor,
    ) -> Result<(), AgentError> {
        let copies = self.take_copies(shard)?;
        self.copies.entry(shard).or_insert(copies).scan_range(keys, visit)
    }
}
