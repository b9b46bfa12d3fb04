//! Combines the tree, the sizes and the names into records.
//!
//! On each shard, the inode numbers of the files follow those of the directories.

use std::ops::ControlFlow;

use flushline_history::{EntryVisitor, InitialNamespace};
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, EntryRef, FileKind, InodeId, Name, NameRef, ShardId,
};
use flushline_random::{Random, derive_seed};

use crate::attributes::{FileRun, Owner, build_directory_attributes};
use crate::names::NameSequence;
use crate::sizes::SizeTable;
use crate::tree::{Node, Subdirectories, Tree};
use crate::{NamespaceConfig, Spread};

pub struct Dataset {
    seed: u64,
    shard_count: u16,
    file_count: u64,
    name_bytes: Spread,
    sizes: SizeTable,
    tree: Tree,
}

/// A directory without subdirectories. Its owner owns its files, and its group may write to it.
#[derive(Clone, Copy, Debug)]
pub struct LeafDirectory {
    pub id: InodeId,
    files: FileRun,
}

impl LeafDirectory {
    pub fn owner(&self) -> Owner {
        Owner::from_hash(self.files.seed)
    }

    pub fn file_count(&self) -> u64 {
        self.files.count
    }

    pub fn get_file_id(&self, index: u64) -> InodeId {
        InodeId(self.files.first_id.0 + index)
    }
}

/// The entries of one directory.
pub(crate) struct Listing {
    pub names: NameSequence,
    children: Children,
}

enum Children {
    Directories(Subdirectories),
    Files(LeafDirectory),
}

impl Listing {
    #[inline(always)]
    pub fn get_child(&self, index: u64) -> Child {
        match &self.children {
            Children::Directories(run) => {
                Child { id: run.get_id(index), kind: FileKind::Directory }
            }
            Children::Files(leaf) => Child { id: leaf.get_file_id(index), kind: FileKind::File },
        }
    }

    #[inline]
    pub fn get_entry(&self, index: u64) -> DirectoryEntry {
        DirectoryEntry { name: self.names.get_name(index), child: self.get_child(index) }
    }
}

impl Dataset {
    /// `config` must be valid.
    pub fn new(config: &NamespaceConfig, shard_count: u16, seed: u64) -> Self {
        assert!(shard_count > 0, "shard_count must be positive");
        let seed = config.select_seed(seed);
        let mut random = Random::new(seed);
        let files_per_shard = config.files / u64::from(shard_count);
        let mut sizes = SizeTable::new(&config.directory_sizes, files_per_shard, &mut random);
        if !config.files.is_multiple_of(shard_count.into()) {
            // This leaf is empty on the shards that get no file of the remainder.
            sizes.append_class([1, 1], 1, &mut random);
        }
        let tree = Tree::new(config.depth, sizes.leaf_count, shard_count);
        Self {
            seed,
            shard_count,
            file_count: config.files,
            name_bytes: config.name_bytes,
            sizes,
            tree,
        }
    }

    pub fn shard_count(&self) -> u16 {
        self.shard_count
    }

    pub fn file_count(&self) -> u64 {
        self.file_count
    }

    /// Positive unless the file count is 0.
    pub fn leaves_per_shard(&self) -> u64 {
        self.sizes.leaf_count
    }

    /// Returns leaf `index` of `shard`, in an order that is independent of size and depth.
    pub fn get_leaf(&self, shard: ShardId, index: u64) -> LeafDirectory {
        let leaf_count = self.sizes.leaf_count;
        assert!(index < leaf_count, "index {index} is not below the leaf count {leaf_count}");
        let rotation = derive_seed(self.seed, shard.0.into()) >> 1;
        let number = self.tree.get_leaf_number(self.tree.permute_leaf(index + rotation));
        match self.get_children(InodeId::new(shard, number)) {
            Some(Children::Files(leaf)) => leaf,
            _ => panic!("shard {shard} has no leaf with inode number {number}"),
        }
    }

    pub fn get_file_name(&self, leaf: &LeafDirectory, index: u64) -> Name {
        self.get_file_names(leaf).get_name(index)
    }

    pub fn append_file_name(&self, leaf: &LeafDirectory, index: u64, buffer: &mut Vec<u8>) {
        self.get_file_names(leaf).append_name(index, buffer);
    }

    pub(crate) fn count_directories(&self, shard: ShardId) -> u64 {
        if shard.0 >= self.shard_count {
            return 0;
        }
        u64::from(shard == InodeId::ROOT.shard()) + self.tree.numbers.end - self.tree.numbers.start
    }

    /// Ids ascend with `index`.
    pub(crate) fn get_directory_id(&self, shard: ShardId, index: u64) -> InodeId {
        let offset = index.checked_sub((shard == InodeId::ROOT.shard()).into());
        offset.map_or(InodeId::ROOT, |offset| InodeId::new(shard, self.tree.numbers.start + offset))
    }

    pub(crate) fn count_entries(&self, directory: InodeId) -> u64 {
        self.get_children(directory).map_or(0, |children| match children {
            Children::Directories(run) => run.count,
            Children::Files(leaf) => leaf.files.count,
        })
    }

    fn count_files(&self, shard: ShardId) -> u64 {
        if shard.0 >= self.shard_count {
            return 0;
        }
        self.file_count.saturating_sub(shard.0.into()).div_ceil(self.shard_count.into())
    }

    pub(crate) fn get_file_run(&self, shard: ShardId, leaf_index: u64) -> FileRun {
        let files = self.sizes.get_files(leaf_index);
        let first_id = InodeId::new(shard, self.tree.numbers.end + files.start);
        let count = files.end.min(self.count_files(shard)).saturating_sub(files.start);
        FileRun { first_id, count, seed: derive_seed(self.seed, first_id.0) }
    }

    fn get_children(&self, id: InodeId) -> Option<Children> {
        Some(match self.tree.get_node(id)? {
            Node::Interior(subdirectories) => Children::Directories(subdirectories),
            Node::Leaf(leaf_index) => Children::Files(LeafDirectory {
                id,
                files: self.get_file_run(id.shard(), leaf_index),
            }),
        })
    }

    fn get_file_names(&self, leaf: &LeafDirectory) -> NameSequence {
        let FileRun { seed, count, .. } = leaf.files;
        let name_bytes = self.name_bytes.get_quantile(seed as f64 / u64::MAX as f64);
        NameSequence::for_files(seed, count, name_bytes as usize)
    }

    pub(crate) fn get_listing(&self, directory: InodeId) -> Option<Listing> {
        let children = self.get_children(directory)?;
        let names = match &children {
            Children::Directories(run) => {
                NameSequence::for_subdirectories(derive_seed(self.seed, directory.0), run.count)
            }
            Children::Files(leaf) => self.get_file_names(leaf),
        };
        Some(Listing { names, children })
    }

    fn get_directory_attributes(&self, id: InodeId) -> Option<Attributes> {
        let (seed, size, subdirectory_count) = match self.get_children(id)? {
            Children::Directories(run) => (derive_seed(self.seed, id.0), run.count, run.count),
            Children::Files(leaf) => (leaf.files.seed, leaf.files.count, 0),
        };
        Some(build_directory_attributes(id, seed, size, subdirectory_count))
    }
}

impl InitialNamespace for Dataset {
    fn get_attributes(&self, id: InodeId) -> Option<Attributes> {
        let Some(file_index) = id.number().checked_sub(self.tree.numbers.end) else {
            return self.get_directory_attributes(id);
        };
        (file_index < self.count_files(id.shard())).then(|| {
            let files = self.get_file_run(id.shard(), self.sizes.find_leaf(file_index));
            files.get_attributes(id.0 - files.first_id.0)
        })
    }

    fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        let listing = NameSequence::may_contain(name).then(|| self.get_listing(parent))??;
        Some(listing.get_child(listing.names.find_index(name)?))
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        self.tree.get_parent(directory)
    }

    fn visit_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        visit: EntryVisitor,
    ) -> ControlFlow<()> {
        let Some(listing) = self.get_listing(directory) else { return ControlFlow::Continue(()) };
        let first_index = after.map_or(0, |name| listing.names.count_through(name));
        let mut buffer = Vec::new();
        let mut writer = listing.names.start_writer(first_index, &mut buffer);
        (first_index..listing.names.count).try_for_each(|index| {
            let (_, end) = writer.write_next_name();
            let name =
                NameRef::new(&writer.get_buffer()[..end]).expect("generated names are valid");
            visit(EntryRef { name, child: listing.get_child(index) })
        })
    }

    fn count_shards(&self) -> u16 {
        self.shard_count
    }

    fn count_inodes(&self, shard: ShardId) -> u64 {
        self.count_directories(shard) + self.count_files(shard)
    }

    fn get_next_number(&self, shard: ShardId) -> u64 {
        if self.count_inodes(shard) == 0 {
            return 1;
        }
        self.tree.numbers.end + self.count_files(shard)
    }
}
