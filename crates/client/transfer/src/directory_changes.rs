//! Finds the directories of a source tree that have changed during its walk, without a shared clock.
//!
//! The walk compares a directory's ctime with its own start time, which fails if the source's clock is
//! behind. But a rename that hides an entry also changes a directory that the walk has already examined.
//! If its ctime may have been rounded or cached, only a second listing shows that change.

use std::fs::{DirEntry, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::time::SystemTime;

use itertools::Itertools;
use rayon::prelude::*;
use rustix::fs::{Mode, OFlags, fstatfs, openat};

use crate::tree::has_changed_since;

/// The `f_type` of ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs, which use the clock of this machine.
const LOCAL_FILESYSTEM_TYPES: [u32; 6] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x0102_1994, 0x794c_7630];
/// That many names and their slashes fit in `PATH_MAX`.
const NAMES_PER_OPEN: usize = 15;
const DIRECTORIES_PER_ROUND: usize = 256;

#[derive(Clone, Copy)]
struct DirectoryVersion {
    inode_number: u64,
    /// In seconds and nanoseconds.
    ctime: (i64, i64),
    /// `None` unless the walk has listed the directory to its end.
    listing: Option<ListingDigest>,
}

/// Does not depend on the order of the entries.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct ListingDigest {
    names: u64,
    /// With their inode numbers, which not every filesystem keeps.
    links: u64,
}

impl ListingDigest {
    pub fn add_entry(&mut self, entry: &DirEntry) {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let name_hash = hasher.hash_one(entry.file_name());
        self.names = self.names.wrapping_add(name_hash);
        self.links = self.links.wrapping_add(hasher.hash_one((name_hash, entry.ino())));
    }

    fn read(directory: &File) -> io::Result<Self> {
        let mut digest = Self::default();
        for entry in std::fs::read_dir(format!("/proc/self/fd/{}", directory.as_raw_fd()))? {
            digest.add_entry(&entry?);
        }
        Ok(digest)
    }
}

#[derive(Default)]
pub(crate) struct ExaminedDirectories {
    /// Each has the length of the prefix that its path shares with the previous one, and the rest of it.
    records: Vec<(usize, Box<[u8]>, DirectoryVersion)>,
    last_path: Vec<u8>,
}

impl ExaminedDirectories {
    /// Returns its index.
    pub fn add_directory(&mut self, path: &[u8], metadata: &Metadata) -> usize {
        let prefix_length = path.iter().zip(&self.last_path).take_while(|(a, b)| a == b).count();
        let version = DirectoryVersion {
            inode_number: metadata.ino(),
            ctime: get_ctime(metadata),
            listing: None,
        };
        self.records.push((prefix_length, path[prefix_length..].into(), version));
        path.clone_into(&mut self.last_path);
        self.records.len() - 1
    }

    pub fn set_listing(&mut self, index: usize, listing: ListingDigest) {
        self.records[index].2.listing = Some(listing);
    }

    /// Calls `report` for each directory below `root` whose change a comparison with `start_time` cannot be
    /// trusted to show, and for each that cannot be examined again.
    pub fn report_changes(
        self,
        root: &File,
        start_time: SystemTime,
        mut report: impl FnMut(Vec<u8>, io::Result<()>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut path = Vec::new();
        let directories = self.records.into_iter().map(|(prefix_length, suffix, version)| {
            path.splice(prefix_length.., suffix);
            (path.clone(), version)
        });
        for round in &directories.chunks(DIRECTORIES_PER_ROUND) {
            let check_directory = |(path, version): (Vec<u8>, _)| {
                let result = has_untimed_change(root, &path, version, start_time);
                (!matches!(result, Ok(false))).then(|| (path, result.map(drop)))
            };
            let changes: Vec<_> =
                Vec::from_iter(round).into_par_iter().filter_map(check_directory).collect();
            changes.into_iter().try_for_each(|(path, result)| report(path, result))?;
        }
        Ok(())
    }
}

fn has_untimed_change(
    root: &File,
    path: &[u8],
    version: DirectoryVersion,
    start_time: SystemTime,
) -> io::Result<bool> {
    let names = Vec::from_iter(path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()));
    let directory = names.chunks(NAMES_PER_OPEN).try_fold(root.try_clone()?, |parent, names| {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        openat(&parent, names.join(&b'/'), flags, Mode::empty()).map(File::from)
    })?;
    let metadata = directory.metadata()?;
    let is_local = LOCAL_FILESYSTEM_TYPES.contains(&(fstatfs(&directory)?.f_type as u32));
    if get_ctime(&metadata) == version.ctime {
        let is_ctime_exact = is_local && metadata.ctime_nsec() != 0;
        let Some(first) = version.listing.filter(|_| !is_ctime_exact) else { return Ok(false) };
        let second = ListingDigest::read(&directory)?;
        return Ok(if is_local { first != second } else { first.names != second.names });
    }
    // The local clock may have been set back.
    Ok(!is_local
        || (metadata.ino() == version.inode_number && !has_changed_since(&metadata, start_time)))
}

fn get_ctime(metadata: &Metadata) -> (i64, i64) {
    (metadata.ctime(), metadata.ctime_nsec())
}
