//! The check of path resolution, written from the section "Paths" of `docs/spec/semantics.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Result, ensure};
use flushline_client::{Errno, Error, InodeId};

use crate::record::{EntryKey, Record};

/// The name of the only symlink, which is in [`Tree::root`].
pub const SYMLINK_NAME: u64 = 8;

#[derive(Clone, Debug)]
pub struct Tree {
    pub root: InodeId,
    /// Only those of directories.
    pub entries: BTreeMap<EntryKey, InodeId>,
    /// Only root may search them.
    pub private_directories: BTreeSet<InodeId>,
    pub symlink_target: u64,
}

impl Tree {
    /// Returns the path of `key`, relative to `root`.
    pub fn get_names(&self, key: EntryKey) -> Vec<u64> {
        let parent_entry = self.entries.iter().find(|(_, child)| **child == key.0);
        let mut names =
            parent_entry.map_or(Vec::new(), |(parent_key, _)| self.get_names(*parent_key));
        names.push(key.1);
        names
    }

    /// Returns the entries of the directories that a walk of `names` passes.
    fn list_walked_entries(&self, names: &[u64]) -> Vec<(EntryKey, InodeId)> {
        let walk_step = |directory: &mut InodeId, &name: &u64| {
            let key = (*directory, if name == SYMLINK_NAME { self.symlink_target } else { name });
            *directory = *self.entries.get(&key)?;
            Some((key, *directory))
        };
        names.iter().scan(self.root, walk_step).collect()
    }
}

/// A mutation, and the state after it.
#[derive(Clone, Debug)]
pub struct Change {
    pub start: Instant,
    pub end: Instant,
    pub tree: Tree,
}

#[derive(Clone, Debug)]
pub enum PathError {
    Client(Error),
    /// `ESTALE` on a mount.
    Stale,
}

/// A stat of the directory `names`, or a create of `file_name` in it.
#[derive(Clone, Debug)]
pub struct Resolution {
    pub interface: &'static str,
    pub is_privileged: bool,
    pub names: Vec<u64>,
    pub file_name: Option<u64>,
    /// The directory that the call reached.
    pub result: Result<InodeId, PathError>,
    pub start: Instant,
    pub end: Instant,
}

impl Resolution {
    fn has_errno(&self, expected: Errno) -> bool {
        matches!(self.result, Err(PathError::Client(Error::Errno(errno))) if errno == expected)
    }
}

#[derive(Clone, Debug)]
pub struct PathHistory {
    /// They do not overlap. The first has the initial state.
    pub changes: Vec<Change>,
    pub resolutions: Vec<Resolution>,
}

impl PathHistory {
    /// Returns the changes whose states may have been current during `resolution`.
    pub fn select_changes(&self, resolution: &Resolution) -> &[Change] {
        let completed_count = self.changes.partition_point(|change| change.end < resolution.start);
        let started_count = self.changes.partition_point(|change| change.start <= resolution.end);
        &self.changes[completed_count - 1..started_count]
    }
}

/// Whether a walk of `names` from `directory` can have the result of `resolution`, if each step reads
/// one of the states of `changes`, and no earlier one than the previous step.
fn can_walk(
    resolution: &Resolution,
    directory: InodeId,
    names: &[u64],
    changes: &[Change],
) -> bool {
    let Some((&name, remaining_names)) = names.split_first() else {
        return resolution.result.as_ref().is_ok_and(|inode| *inode == directory);
    };
    (0..changes.len()).any(|index| {
        let (tree, changes) = (&changes[index].tree, &changes[index..]);
        if !resolution.is_privileged && tree.private_directories.contains(&directory) {
            resolution.has_errno(Errno::EACCES)
        } else if name == SYMLINK_NAME {
            can_walk(
                resolution,
                directory,
                &[&[tree.symlink_target], remaining_names].concat(),
                changes,
            )
        } else if let Some(&child) = tree.entries.get(&(directory, name)) {
            can_walk(resolution, child, remaining_names, changes)
        } else {
            resolution.has_errno(Errno::ENOENT)
        }
    })
}

/// Whether one of `changes` after the first has moved a directory that is on the path `names` in one of their
/// states. Only then does `docs/spec/client.md` allow `ESTALE`.
fn has_moved_on_path(names: &[u64], changes: &[Change]) -> bool {
    let mut entries = changes.iter().flat_map(|change| change.tree.list_walked_entries(names));
    entries.any(|(key, id)| changes.iter().any(|it| it.tree.entries.get(&key) != Some(&id)))
}

pub fn check_resolutions(record: &Record) -> Result<()> {
    for resolution in &record.paths.resolutions {
        let changes = record.paths.select_changes(resolution);
        let is_valid = match resolution.result {
            Err(PathError::Stale) => has_moved_on_path(&resolution.names, changes),
            _ => can_walk(resolution, changes[0].tree.root, &resolution.names, changes),
        };
        ensure!(is_valid, "no walk explains {resolution:?}; changes: {changes:?}");
    }
    Ok(())
}
