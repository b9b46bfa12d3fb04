//! The paths of the initial directories, and the job that resolves those of their files.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use flushline_dataset::{Dataset, LeafDirectory};
use flushline_history::InitialNamespace;
use flushline_protocol::{InodeId, Name, ShardId};

use crate::generator::Submission;
use crate::paths::build_stat;
use crate::targets::Targets;

/// A job uses at most this many files of one directory.
const MAX_FILES_PER_DIRECTORY: u64 = 16;

/// No initial name has a tilde, and the unique names of the load end in hexadecimal digits.
const MISSING_SUFFIX: &[u8] = b"~so";

/// It has only the directories that were asked for, and their ancestors.
#[derive(Default)]
pub(crate) struct InitialPaths(BTreeMap<InodeId, Bytes>);

/// Returns the initial parent and name of `directory`, which must be an initial one other than the root.
pub(crate) fn find_initial_entry(dataset: &Dataset, directory: InodeId) -> (InodeId, Name) {
    let (parent, mut name) =
        (dataset.get_parent(directory).expect("the directory is initial"), None);
    _ = dataset.visit_entries(parent, None, &mut |entry| {
        name = (entry.child.id == directory).then(|| entry.name.into());
        if name.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    (parent, name.expect("the parent lists the directory"))
}

impl InitialPaths {
    /// Returns the initial path of `directory`, followed by a slash.
    fn find_prefix(&mut self, dataset: &Dataset, directory: InodeId) -> Bytes {
        if directory == InodeId::ROOT {
            return Bytes::from_static(b"/");
        }
        if let Some(prefix) = self.0.get(&directory) {
            return prefix.clone();
        }
        let (parent, name) = find_initial_entry(dataset, directory);
        let prefix =
            Bytes::from([&self.find_prefix(dataset, parent), name.as_bytes(), b"/"].concat());
        self.0.insert(directory, prefix.clone());
        prefix
    }
}

impl Targets {
    /// Returns the path of `name` in the initial `directory`.
    pub fn build_initial_path(&mut self, directory: InodeId, name: &[u8]) -> Vec<u8> {
        [&self.initial_paths.find_prefix(&self.dataset, directory), name].concat()
    }

    /// Numbers the initial leaves around the initial shards, and wraps `number` around. Returns `None` in a
    /// namespace without files.
    pub fn get_initial_leaf(&self, number: u64) -> Option<LeafDirectory> {
        let shard_count = u64::from(self.dataset.shard_count());
        let index = (number / shard_count).checked_rem(self.dataset.leaves_per_shard())?;
        Some(self.dataset.get_leaf(ShardId((number % shard_count) as u16), index))
    }
}

/// Stats the first files of each leaf in turn, each after a missing name beside it.
#[derive(Default)]
pub(crate) struct PathSearch {
    resolved_count: u32,
    leaf_number: u64,
    file_index: u64,
}

impl PathSearch {
    /// Returns `None` after `resolved_paths` results.
    pub fn build_submission(&mut self, targets: &mut Targets) -> Option<Submission> {
        if self.resolved_count >= targets.config.resolved_paths {
            return None;
        }
        let mut leaf = targets.get_initial_leaf(self.leaf_number)?;
        while self.file_index >= leaf.file_count().min(MAX_FILES_PER_DIRECTORY) {
            (self.leaf_number, self.file_index) = (self.leaf_number + 1, 0);
            leaf = targets.get_initial_leaf(self.leaf_number)?;
        }
        let mut path = targets.build_initial_path(leaf.id, b"");
        targets.dataset.append_file_name(&leaf, self.file_index, &mut path);
        if self.resolved_count.is_multiple_of(2) {
            path.extend_from_slice(MISSING_SUFFIX);
        }
        Some(build_stat(leaf.owner(), path.into()))
    }

    pub fn count_result(&mut self) {
        self.file_index += u64::from(self.resolved_count % 2);
        self.resolved_count += 1;
    }
}
