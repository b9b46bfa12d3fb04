//! Chooses the directories, names and inodes that operations address.
//!
//! Workloads share no state, so each relies on three kinds of targets:
//!
//! - Initial files, which all workloads know. Few are ever removed.
//! - Tracked entries, which a client of this workload created and any of its clients may use. One
//!   leaves its pool before it is renamed or removed, so these operations succeed.
//! - Contended names, which all workloads use without coordination, so these operations conflict.

use std::sync::Arc;

use flushline_dataset::{Dataset, LeafDirectory, Owner};
use flushline_protocol::{FileKind, InodeId, Name, ShardId};
use flushline_random::Random;

use crate::initial_paths::InitialPaths;
use crate::pool::Pool;
use crate::sampling::{WeightedChoices, Zipf};
use crate::stripes::SharedDirectory;
use crate::{LoadConfig, LoadShare, MixOperation};

const CONTENDED_NAMES: [&str; 2] = ["restart.lock", "latest.nc"];
/// One in this many initial files may be renamed or removed.
const REMOVABLE_FILE_INTERVAL: u64 = 8;
/// The share of renames and removals that take an initial file, if their directory has one.
const INITIAL_REMOVAL_PERCENT: f64 = 10.0;
/// The share of reads and attribute changes that address a tracked file.
const TRACKED_ACCESS_PERCENT: f64 = 25.0;
/// This many of the most popular directories of each shard do not count as cold.
const WARM_DIRECTORY_COUNT: u64 = 16;
const MAX_COLD_DRAWS: usize = 32;
/// For each added shard.
const MAX_ADDED_LEAVES: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnedInode {
    pub id: InodeId,
    pub owner: Owner,
}

impl OwnedInode {
    pub const ROOT: Self = Self { id: InodeId::ROOT, owner: Owner { uid: 0, gid: 0 } };
}

#[derive(Clone, Debug)]
pub(crate) struct EntryKey {
    pub parent: OwnedInode,
    pub name: Name,
}

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub key: EntryKey,
    pub inode: OwnedInode,
    pub kind: FileKind,
}

#[derive(Clone, Copy)]
pub(crate) struct Directory {
    pub inode: OwnedInode,
    /// Present if the directory has initial files.
    pub leaf: Option<LeafDirectory>,
}

impl Directory {
    pub fn shard(&self) -> ShardId {
        self.inode.id.shard()
    }

    pub fn get_first_file(&self) -> Option<InodeId> {
        self.leaf.map(|leaf| leaf.get_file_id(0))
    }
}

impl From<OwnedInode> for Directory {
    fn from(inode: OwnedInode) -> Self {
        Self { inode, leaf: None }
    }
}

pub(crate) struct Targets {
    pub random: Random,
    pub config: Arc<LoadConfig>,
    pub shard_count: u64,
    pub shared_directory: SharedDirectory,
    pub dataset: Arc<Dataset>,
    pub initial_paths: InitialPaths,
    mix: WeightedChoices<MixOperation>,
    zipf: Zipf,
    /// The tracked files, directories and symlinks, by the shard of their entry.
    pools: Vec<[Pool<Entry>; 3]>,
    /// For each added shard, the first directories made there. They stand in for its leaves.
    added_leaves: Vec<Vec<OwnedInode>>,
    share: LoadShare,
    unique_name_count: u64,
    name_buffer: Vec<u8>,
}

impl Targets {
    pub fn new(
        config: Arc<LoadConfig>,
        dataset: Arc<Dataset>,
        share: LoadShare,
        seed: u64,
    ) -> Self {
        let shard_count = u64::from(dataset.shard_count());
        let pool_capacity = config.max_tracked_entries as usize / shard_count as usize;
        let create_pool = |_| Pool::new(pool_capacity);
        Self {
            random: Random::new(seed),
            mix: build_mix(&config),
            zipf: build_zipf(&config, &dataset),
            pools: (0..shard_count).map(|_| std::array::from_fn(create_pool)).collect(),
            config,
            shard_count,
            dataset,
            share,
            unique_name_count: 0,
            name_buffer: Vec::new(),
            shared_directory: SharedDirectory::default(),
            added_leaves: Vec::new(),
            initial_paths: InitialPaths::default(),
        }
    }

    pub fn set_config(&mut self, config: &Arc<LoadConfig>) {
        if !Arc::ptr_eq(&self.config, config) {
            self.mix = build_mix(config);
            self.zipf = build_zipf(config, &self.dataset);
            self.config = config.clone();
        }
    }

    /// Gives their share of the load to the shards that were added to the cluster.
    pub fn add_shards(&mut self, shard_count: u16) {
        while self.shard_count < shard_count.into() {
            self.shard_count += 1;
            let capacity = self.config.max_tracked_entries / u32::from(self.dataset.shard_count());
            self.pools.push(std::array::from_fn(|_| Pool::new(capacity as usize)));
            self.added_leaves.push(Vec::new());
        }
    }

    pub fn sample_percent(&mut self, percent: f64) -> bool {
        self.random.sample_bool(percent / 100.0)
    }

    pub fn sample_mix(&mut self) -> MixOperation {
        self.mix.sample_choice(&mut self.random)
    }

    pub fn sample_conflict(&mut self) -> bool {
        self.sample_percent(self.config.conflict_percent)
    }

    pub fn sample_directory(&mut self) -> Directory {
        self.sample_shared_directory().unwrap_or_else(|| self.sample_initial_directory())
    }

    /// Samples a hot directory, or a Zipf rank. Consecutive ranks are on consecutive shards.
    pub fn sample_initial_directory(&mut self) -> Directory {
        let (shard, index) = self.sample_leaf();
        self.get_directory(shard, index)
    }

    /// Samples a directory of `shard` with the same skew.
    pub fn sample_directory_on(&mut self, shard: ShardId) -> Directory {
        if let Some(directory) = self.sample_shared_directory() {
            return directory;
        }
        let (_, index) = self.sample_leaf();
        self.get_directory(shard, index)
    }

    /// Returns `shard` only if there is no other.
    pub fn sample_other_shard(&mut self, shard: ShardId) -> ShardId {
        let distance = 1 + self.random.sample_below((self.shard_count - 1).max(1));
        ShardId(((u64::from(shard.0) + distance) % self.shard_count) as u16)
    }

    /// Returns the second shard of an operation on `shard`, as `cross_shard_percent` demands.
    pub fn sample_second_shard(&mut self, shard: ShardId) -> ShardId {
        if self.sample_percent(self.config.cross_shard_percent) {
            self.sample_other_shard(shard)
        } else {
            shard
        }
    }

    /// Returns a name that no workload has used. It resembles a random initial name of `directory`,
    /// so new keys have the configured lengths and are scattered among the stored ones.
    pub fn create_unique_key(&mut self, directory: Directory) -> EntryKey {
        let suffix = format!("~{:x}", self.share.to_unique_number(self.unique_name_count));
        self.unique_name_count += 1;
        if let Some(name) = self.sample_skewed_name(directory.inode.id, &suffix) {
            return EntryKey { parent: directory.inode, name };
        }
        let (model, name) = (self.sample_initial_index(directory, 1), &mut self.name_buffer);
        name.clear();
        if let Some((leaf, index)) = model {
            self.dataset.append_file_name(&leaf, index, name);
        }
        name.truncate(name.len().saturating_sub(suffix.len()));
        name.extend_from_slice(suffix.as_bytes());
        EntryKey { parent: directory.inode, name: Name::new(name).expect("the name is valid") }
    }

    pub fn sample_contended_key(&mut self, directory: Directory) -> EntryKey {
        let name = CONTENDED_NAMES[self.random.sample_index(CONTENDED_NAMES.len())];
        EntryKey { parent: directory.inode, name: Name::new(name).expect("the name is valid") }
    }

    /// Samples a file that probably exists, in `directory` or on its shard.
    pub fn sample_file_key(&mut self, directory: Directory) -> Option<EntryKey> {
        let tracked = self.sample_tracked_access(directory).map(|entry| entry.key.clone());
        tracked.or_else(|| Some(self.sample_initial_file(directory, 1)?.key))
    }

    /// Like [`Self::sample_file_key`], without the cost of a name.
    pub fn sample_file_inode(&mut self, directory: Directory) -> Option<OwnedInode> {
        self.sample_tracked_access(directory).map(|entry| entry.inode).or_else(|| {
            let (leaf, index) = self.sample_initial_index(directory, 1)?;
            Some(OwnedInode { id: leaf.get_file_id(index), ..directory.inode })
        })
    }

    /// Returns `None` if the access should address an initial file.
    fn sample_tracked_access(&mut self, directory: Directory) -> Option<&Entry> {
        let is_tracked = directory.leaf.is_none() || self.sample_percent(TRACKED_ACCESS_PERCENT);
        is_tracked.then(|| self.sample_tracked(directory.shard(), FileKind::File))?
    }

    pub fn sample_tracked(&mut self, shard: ShardId, kind: FileKind) -> Option<&Entry> {
        self.pools[usize::from(shard.0)][kind as usize].sample_element(&mut self.random)
    }

    pub fn take_tracked(&mut self, shard: ShardId, kind: FileKind) -> Option<Entry> {
        self.pools[usize::from(shard.0)][kind as usize].take_element(&mut self.random)
    }

    /// Like [`Self::take_tracked`], but prefers a file in a directory that few operations use.
    pub fn take_cold_file(&mut self, shard: ShardId) -> Option<Entry> {
        let warm_ids = Vec::from_iter(
            (0..WARM_DIRECTORY_COUNT).map(|index| self.get_directory(shard, index).inode.id),
        );
        for _ in 1..MAX_COLD_DRAWS {
            let entry = self.take_tracked(shard, FileKind::File)?;
            if !warm_ids.contains(&entry.key.parent.id) {
                return Some(entry);
            }
            self.track_entry(entry);
        }
        self.take_tracked(shard, FileKind::File)
    }

    /// Takes a file or a symlink of `shard`, to rename or remove it.
    pub fn take_non_directory(&mut self, shard: ShardId) -> Option<Entry> {
        if self.sample_percent(INITIAL_REMOVAL_PERCENT) {
            // Uniform, because a skewed choice would soon exhaust the popular directories.
            let index = self.random.next_u64();
            let directory = self.get_directory(shard, index);
            if let Some(entry) = self.sample_initial_file(directory, REMOVABLE_FILE_INTERVAL) {
                return Some(entry);
            }
        }
        let [files, _, symlinks] = &self.pools[usize::from(shard.0)];
        let is_file = self.random.sample_index((files.len() + symlinks.len()).max(1)) < files.len();
        self.take_tracked(shard, if is_file { FileKind::File } else { FileKind::Symlink })
    }

    pub fn track_entry(&mut self, entry: Entry) {
        // Another workload may have learned of a shard earlier.
        self.add_shards(entry.inode.id.shard().max(entry.key.parent.id.shard()).0 + 1);
        if let Some(index) = entry.inode.id.shard().0.checked_sub(self.dataset.shard_count())
            && let leaves = &mut self.added_leaves[usize::from(index)]
            && entry.kind == FileKind::Directory
            && leaves.len() < MAX_ADDED_LEAVES
        {
            return leaves.push(entry.inode);
        }
        let pools = &mut self.pools[usize::from(entry.key.parent.id.shard().0)];
        if let Some(pool) = pools.get_mut(entry.kind as usize) {
            pool.insert(entry, &mut self.random);
        }
    }

    /// Consecutive numbers are on consecutive shards. Returns `None` after the last leaf.
    pub fn get_leaf(&self, number: u64) -> Option<Directory> {
        let (shard, index) = self.locate_rank(number, &[]);
        (index < self.dataset.leaves_per_shard()).then(|| self.get_directory(shard, index))
    }

    fn sample_leaf(&mut self) -> (ShardId, u64) {
        let hot_sets = &self.config.hot_directories.0;
        let mut fraction = if hot_sets.is_empty() { 0.0 } else { self.random.sample_fraction() };
        // On each shard, the directories of a set follow those of the earlier sets.
        let mut first_index = 0;
        for hot in hot_sets {
            fraction -= hot.percent / 100.0;
            if fraction < 0.0 {
                let rank = self.random.sample_below(hot.count.into());
                let (shard, index) = self.locate_rank(rank, &hot.shards);
                return (shard, first_index + index);
            }
            first_index += self.locate_rank(u64::from(hot.count) - 1, &hot.shards).1 + 1;
        }
        let rank = self.zipf.sample_rank(&mut self.random);
        self.locate_rank(rank, &[])
    }

    /// Places ranks round-robin on `shards`, or on all shards if it is empty.
    fn locate_rank(&self, rank: u64, shards: &[u16]) -> (ShardId, u64) {
        match shards.len() as u64 {
            0 => (ShardId((rank % self.shard_count) as u16), rank / self.shard_count),
            count => (ShardId(shards[(rank % count) as usize]), rank / count),
        }
    }

    /// Wraps `index` around. A namespace without files has only its root to offer.
    fn get_directory(&self, shard: ShardId, index: u64) -> Directory {
        if let Some(added_index) = shard.0.checked_sub(self.dataset.shard_count()) {
            let leaves = &self.added_leaves[usize::from(added_index)];
            return match index.checked_rem(leaves.len() as u64) {
                Some(index) => leaves[index as usize].into(),
                None => self.get_directory(ShardId(shard.0 % self.dataset.shard_count()), index),
            };
        }
        let Some(index) = index.checked_rem(self.dataset.leaves_per_shard()) else {
            return OwnedInode::ROOT.into();
        };
        let leaf = self.dataset.get_leaf(shard, index);
        let inode = OwnedInode { id: leaf.id, owner: leaf.owner() };
        Directory { inode, leaf: (leaf.file_count() > 0).then_some(leaf) }
    }

    /// Samples among the last files of each run of `interval` initial files.
    fn sample_initial_index(
        &mut self,
        directory: Directory,
        interval: u64,
    ) -> Option<(LeafDirectory, u64)> {
        let leaf = directory.leaf.filter(|leaf| leaf.file_count() >= interval)?;
        Some((leaf, (self.random.sample_below(leaf.file_count() / interval) + 1) * interval - 1))
    }

    fn sample_initial_file(&mut self, directory: Directory, interval: u64) -> Option<Entry> {
        let (leaf, index) = self.sample_initial_index(directory, interval)?;
        Some(Entry {
            key: EntryKey {
                parent: directory.inode,
                name: self.dataset.get_file_name(&leaf, index),
            },
            inode: OwnedInode { id: leaf.get_file_id(index), ..directory.inode },
            kind: FileKind::File,
        })
    }
}

fn build_mix(config: &LoadConfig) -> WeightedChoices<MixOperation> {
    WeightedChoices::new(config.mix_percent.iter().map(|(&kind, &percent)| (kind, percent)))
}

fn build_zipf(config: &LoadConfig, dataset: &Dataset) -> Zipf {
    let leaf_count = dataset.leaves_per_shard() * u64::from(dataset.shard_count());
    Zipf::new(leaf_count.max(1), config.zipf_exponent)
}

#[cfg(test)]
mod tests {
    use flushline_dataset::NamespaceConfig;

    use super::*;

    #[test]
    fn each_shard_tracks_its_share_of_max_tracked_entries() {
        let config = Arc::new(LoadConfig { max_tracked_entries: 10, ..LoadConfig::default() });
        let dataset = Arc::new(Dataset::new(&NamespaceConfig::with_files(1000), 2, 1));
        let mut targets = Targets::new(config, dataset, LoadShare { index: 0, count: 1 }, 1);
        for _ in 0..100 {
            let directory = targets.sample_directory_on(ShardId(0));
            let key = targets.create_unique_key(directory);
            targets.track_entry(Entry { key, inode: directory.inode, kind: FileKind::File });
        }
        let tracked = std::iter::from_fn(|| targets.take_tracked(ShardId(0), FileKind::File));
        assert_eq!(tracked.count(), 5);
    }
}
