//! Mutations of uniformly scattered files, as the records that a replica writes for them.

use flushline_dataset::Dataset;
use flushline_history::InitialNamespace;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::{encode_child, encode_inode};
use flushline_protocol::{Child, FileKind, InodeId, ShardId};

pub const SHARD: ShardId = ShardId(0);
const CLIENT_COUNT: u64 = 4000;
/// A prime above every file count, so that multiplying by it permutes the files.
const FILE_STRIDE: u64 = 2_654_435_761;

pub type Write = (Key, Option<Vec<u8>>);

pub struct File {
    pub parent: InodeId,
    pub id: InodeId,
    pub entry_key: Key,
}

pub struct Mutations<'a> {
    dataset: &'a Dataset,
    /// The index of the first file of each leaf directory.
    first_files: Vec<u32>,
}

impl<'a> Mutations<'a> {
    pub fn new(dataset: &'a Dataset) -> Self {
        let first_files = (0..dataset.leaves_per_shard()).scan(0, |next, index| {
            Some(std::mem::replace(
                next,
                *next + dataset.get_leaf(SHARD, index).file_count() as u32,
            ))
        });
        Self { dataset, first_files: first_files.collect() }
    }

    /// Returns a different file for each `index` below the file count.
    pub fn get_file(&self, index: u64) -> File {
        let file_index = (index * FILE_STRIDE % self.dataset.file_count()) as u32;
        let leaf_index = self.first_files.partition_point(|first| *first <= file_index) - 1;
        let leaf = self.dataset.get_leaf(SHARD, leaf_index as u64);
        let index = u64::from(file_index - self.first_files[leaf_index]);
        let entry_key = Key::for_entry(leaf.id, &self.dataset.get_file_name(&leaf, index));
        File { parent: leaf.id, id: leaf.get_file_id(index), entry_key }
    }

    /// Returns the writes to the file's own records, which no other mutation touches, and the
    /// change of the file count. The kinds have the proportions of the nightly campaign.
    pub fn build_file_writes(&self, file: &File, index: u64) -> (Vec<Write>, i64) {
        match index % 27 {
            0..11 => (self.build_create(file, index), 1),
            11..18 => (vec![self.build_inode_write(file.id, file.id, index)], 0),
            18..24 => (vec![(file.entry_key.clone(), None), (Key::for_inode(file.id), None)], -1),
            _ => (vec![(file.entry_key.clone(), None), build_entry_write(file, file.id, index)], 0),
        }
    }

    /// Creates a file beside `file`.
    pub fn build_create(&self, file: &File, index: u64) -> Vec<Write> {
        let id = InodeId::new(SHARD, self.dataset.get_next_number(SHARD) + index);
        vec![build_entry_write(file, id, index), self.build_inode_write(id, file.id, index)]
    }

    /// Updates the parent, stores a reply record and deletes the client's previous one.
    pub fn build_shared_writes(&self, file: &File, index: u64) -> [Write; 3] {
        let session = Key::new(Table::Session).with_integer(index % CLIENT_COUNT);
        let sequence = index / CLIENT_COUNT;
        [
            self.build_inode_write(file.parent, file.parent, index),
            (session.clone().with_integer(sequence), None),
            (session.with_integer(sequence + 1), Some(index.to_le_bytes().repeat(6))),
        ]
    }

    fn build_inode_write(&self, id: InodeId, template: InodeId, index: u64) -> Write {
        let mut inode = self.dataset.get_inode(template).expect("template is in the dataset");
        inode.attributes.ctime.0 += 1 + index as i64;
        let mut value = Vec::with_capacity(64);
        encode_inode(&inode, &mut value);
        (Key::for_inode(id), Some(value))
    }
}

pub fn encode_entry(parent: InodeId, id: InodeId) -> Vec<u8> {
    let mut value = Vec::new();
    encode_child(parent, Child { id, kind: FileKind::File }, &mut value);
    value
}

fn build_entry_write(neighbor: &File, id: InodeId, index: u64) -> Write {
    let key = neighbor.entry_key.clone().with_bytes(format!("~{index:x}").as_bytes());
    (key, Some(encode_entry(neighbor.parent, id)))
}
