//! The benchmark's subtree: the operands and the expected answer of every operation.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::ensure;
use flushline_client::{Client, InodeId, Layout, Name, ShardId, generate_client_id};
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_random::derive_seed;
use futures_util::future::try_join_all;
use strum::EnumCount;

use crate::phase::{InodeSet, Phase};

pub(crate) const INITIAL_MODE: u16 = 0o700;
pub(crate) const CHANGED_MODE: u16 = 0o640;
pub(crate) const XATTR_NAME: &str = "user.model";
/// The value of every extended attribute and the target of every symlink.
pub(crate) const VALUE: &str = "ocean-coupled-r12";
const LISTED_ENTRY_COUNT: usize = 100;

/// A result in the form that every interface can give.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Done,
    Inode(InodeId),
    Bytes(Vec<u8>),
    Names(Vec<Vec<u8>>),
    Capacity(u64),
}

pub(crate) struct Directory {
    pub(crate) id: InodeId,
    /// Relative to the root of the namespace.
    pub(crate) path: String,
}

/// The name `output-HASH.SUFFIX`. `format!` would cost as much as the client's work for a lookup.
pub(crate) struct EntryName {
    bytes: [u8; 32],
    length: usize,
}

impl EntryName {
    fn new(hash: u64, suffix: &str) -> Self {
        let mut bytes = *b"output-0000000000000000.        ";
        for (index, digit) in bytes[7..23].iter_mut().rev().enumerate() {
            *digit = b"0123456789abcdef"[(hash >> (4 * index)) as usize % 16];
        }
        let length = 24 + suffix.len();
        bytes[24..length].copy_from_slice(suffix.as_bytes());
        Self { bytes, length }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

pub(crate) struct Tree {
    pub(crate) root: Directory,
    /// Pairs of a source and a destination on consecutive shards.
    directories: Vec<[Directory; 2]>,
    listed_directory: Directory,
    listed_names: Answer,
    /// Indexed by [`InodeSet`], then by operation index.
    inodes: [Vec<AtomicU64>; InodeSet::COUNT],
}

/// One operation of a phase.
#[derive(Clone, Copy)]
pub(crate) struct PhaseOperation<'a> {
    pub(crate) tree: &'a Tree,
    pub(crate) phase: Phase,
    pub(crate) index: usize,
}

impl Tree {
    pub(crate) async fn create(
        client: &Client,
        directory_count: usize,
        stripe_count: u16,
        operation_count: usize,
    ) -> anyhow::Result<Self> {
        let create_directory = async |parent: &Directory, name: String, shard: usize| {
            let shard = shard % usize::from(client.shard_count().saturating_sub(stripe_count) + 1);
            let layout = Layout { stripe_count, first_shard: Some(ShardId(shard as u16)) };
            let created = client
                .mkdir_with_layout(parent.id, Name::new(&name)?, INITIAL_MODE, layout)
                .await?;
            anyhow::Ok(Directory { id: created.value.id, path: format!("{}/{name}", parent.path) })
        };
        let top = Directory { id: InodeId::ROOT, path: ".".to_owned() };
        let root = create_directory(&top, format!("bench-{:x}", generate_client_id().0), 0).await?;
        let directories = try_join_all((0..directory_count).map(async |index| {
            let source = create_directory(&root, format!("source-{index}"), index).await?;
            anyhow::Ok([
                source,
                create_directory(&root, format!("destination-{index}"), index + 1).await?,
            ])
        }));
        let directories = directories.await?;
        let listed_directory = create_directory(&root, "listed".to_owned(), 0).await?;
        let names = Vec::from_iter(
            (0..LISTED_ENTRY_COUNT).map(|index| format!("entry-{index:03}").into_bytes()),
        );
        try_join_all(names.iter().map(async |name| {
            client.create(listed_directory.id, Name::new(name)?, INITIAL_MODE).await
        }))
        .await?;
        let inodes =
            std::array::from_fn(|_| (0..operation_count).map(|_| AtomicU64::new(0)).collect());
        Ok(Self { root, directories, listed_directory, listed_names: Answer::Names(names), inodes })
    }

    pub(crate) fn iter_source_directories(&self) -> impl Iterator<Item = &Directory> {
        self.directories.iter().map(|[source, _]| source)
    }

    pub(crate) fn iter_inodes(&self, set: InodeSet) -> impl Iterator<Item = InodeId> {
        self.inodes[set as usize].iter().map(|id| InodeId(id.load(Ordering::Relaxed)))
    }

    /// Checks the total entry counts of the source and of the destination directories.
    pub(crate) async fn check_sizes(
        &self,
        client: &Client,
        expected_sizes: [i64; 2],
    ) -> anyhow::Result<()> {
        for (side, expected) in expected_sizes.into_iter().enumerate() {
            let attributes =
                try_join_all(self.directories.iter().map(|pair| client.getattr(pair[side].id)))
                    .await?;
            let size: i64 = attributes.iter().map(|attributes| attributes.size as i64).sum();
            ensure!(size == expected, "the directories hold {size} entries; expected {expected}");
        }
        Ok(())
    }
}

impl PhaseOperation<'_> {
    pub(crate) fn get_inode(&self) -> InodeId {
        InodeId(self.get_inode_slot().load(Ordering::Relaxed))
    }

    /// The inodes are visited in a random order, and do not fit in the CPU cache.
    pub(crate) fn prefetch_inode(&self) {
        prefetch_value(self.get_inode_slot());
    }

    pub(crate) fn get_listed_directory(&self) -> &Directory {
        &self.tree.listed_directory
    }

    /// Returns the entry that the operation creates or uses.
    pub(crate) fn build_entry(&self) -> (&Directory, EntryName) {
        let suffix = if self.phase == Phase::Rename { "link" } else { "nc" };
        (&self.get_directories()[0], self.build_name(suffix))
    }

    /// Returns the new entry of a link or a rename.
    pub(crate) fn build_new_entry(&self) -> (&Directory, EntryName) {
        let [source, destination] = self.get_directories();
        match self.phase {
            Phase::Link => (source, self.build_name("link")),
            Phase::Rename => (source, self.build_name("renamed")),
            _ => (destination, self.build_name("nc")),
        }
    }

    /// Returns the path of the operand, and that of the new entry.
    pub(crate) fn build_paths(&self) -> [String; 2] {
        if self.phase == Phase::Readdir {
            return [self.get_listed_directory().path.clone(), String::new()];
        }
        [self.build_entry(), self.build_new_entry()].map(|(directory, name)| {
            format!("{}/{}", directory.path, name.as_bytes().escape_ascii())
        })
    }

    pub(crate) fn check_answer(&self, answer: &Answer) -> anyhow::Result<()> {
        let is_correct = match (self.phase, answer) {
            (phase, &Answer::Inode(id)) if phase.creates_inode() => {
                self.get_inode_slot().store(id.0, Ordering::Relaxed);
                id.number() > 0
            }
            (Phase::Readdir, _) => *answer == self.tree.listed_names,
            (Phase::Statfs, _) => matches!(answer, Answer::Capacity(1..)),
            (Phase::Getxattr | Phase::Readlink, _) => *answer == Answer::Bytes(VALUE.into()),
            // A file can inherit an ACL, a project or a security label, but no user attribute.
            (Phase::Listxattr, Answer::Names(names)) => {
                names.iter().filter(|name| name.starts_with(b"user.")).eq([XATTR_NAME.as_bytes()])
            }
            (Phase::Listxattr, _) => false,
            // The interfaces by path return no inode for a mutation that creates none.
            (phase, Answer::Done) => {
                !phase.creates_inode() && !matches!(phase, Phase::Lookup | Phase::Getattr)
            }
            _ => *answer == Answer::Inode(self.get_inode()),
        };
        ensure!(is_correct, "wrong answer for {}: {answer:?}", self.build_paths()[0]);
        Ok(())
    }

    fn get_inode_slot(&self) -> &AtomicU64 {
        &self.tree.inodes[self.phase.get_inode_set() as usize][self.index]
    }

    fn get_directories(&self) -> &[Directory; 2] {
        &self.tree.directories[self.index % self.tree.directories.len()]
    }

    /// Names are scattered, because ascending keys are the best case of an LSM tree.
    fn build_name(&self, suffix: &str) -> EntryName {
        let hash = derive_seed(self.phase.get_inode_set() as u64, self.index as u64);
        EntryName::new(hash, suffix)
    }
}
