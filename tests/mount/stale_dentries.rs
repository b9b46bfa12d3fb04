//! Compares calls on descriptors with a local tree, while the other mount moves and removes directories.
//!
//! No calls overlap, so each has one right result. Only a removed directory has two: it may be stale
//! if the other mount had moved it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;

use flushline_random::Random;
use rustix::fs::{AtFlags, Mode, OFlags, Stat, fstat, open, renameat, statat};
use rustix::io::{Errno, Result};

use crate::Mounts;

const STEP_COUNT: usize = 1500;
const NAMES: [&str; 3] = ["x", "y", "z"];
/// The indexes of the local tree and of mount `a` in each pair.
const LOCAL: usize = 0;
const MOUNTED: usize = 1;

struct Trees {
    local_root: PathBuf,
    mounted_root: PathBuf,
    /// The same directory as `mounted_root`, on mount `b`.
    remote_root: PathBuf,
    /// Every directory that has existed. The descriptors keep inode numbers from being reused.
    directories: Vec<[OwnedFd; 2]>,
    /// The mount's inode number for each local one.
    inode_numbers: BTreeMap<u64, u64>,
    /// The local inode numbers of the directories that mount `b` has moved.
    moved_directories: BTreeSet<u64>,
}

impl Trees {
    fn create(mounts: &Mounts, seed: u64) -> Self {
        let [local_root, mounted_root, remote_root] =
            ["", "a", "b"].map(|parent| mounts.path().join(parent).join(seed.to_string()));
        let mut trees = Self {
            local_root,
            mounted_root,
            remote_root,
            directories: Vec::new(),
            inode_numbers: BTreeMap::new(),
            moved_directories: BTreeSet::new(),
        };
        trees.create_directory(PathBuf::new());
        trees
    }

    fn create_directory(&mut self, path: PathBuf) {
        let paths = [&self.local_root, &self.mounted_root].map(|root| root.join(&path));
        if fs::create_dir(&paths[LOCAL]).is_ok() {
            fs::create_dir(&paths[MOUNTED]).unwrap();
            let pair = paths
                .map(|path| open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap());
            let [local, mounted] =
                pair.each_ref().map(|descriptor| fstat(descriptor).unwrap().st_ino);
            self.inode_numbers.insert(local, mounted);
            self.directories.push(pair);
        }
    }

    /// Prefers a directory that still exists.
    fn sample_directory(&self, random: &mut Random) -> &[OwnedFd; 2] {
        let samples =
            [(); 4].map(|()| &self.directories[random.sample_index(self.directories.len())]);
        let is_linked = |pair: &&[OwnedFd; 2]| fstat(&pair[LOCAL]).unwrap().st_nlink > 0;
        samples.into_iter().find(is_linked).unwrap_or(samples[0])
    }

    /// Returns a path relative to the roots, which may not exist.
    fn sample_path(&self, random: &mut Random) -> PathBuf {
        let descriptor = self.sample_directory(random)[LOCAL].as_raw_fd();
        let parent = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
        parent.strip_prefix(&self.local_root).unwrap().join(random.sample_choice(&NAMES))
    }

    /// Renames `path`, or removes it if `new_path` is `None`.
    fn change_remotely(&mut self, path: PathBuf, new_path: Option<PathBuf>) {
        let [local, remote] = [&self.local_root, &self.remote_root].map(|root| match &new_path {
            Some(new_path) => rustix::fs::rename(root.join(&path), root.join(new_path)),
            None => rustix::fs::rmdir(root.join(&path)),
        });
        assert_eq!(remote, local, "{path:?} to {new_path:?} on the other mount");
        if local.is_ok() {
            let moved = new_path.map(|path| rustix::fs::stat(self.local_root.join(path)).unwrap());
            self.moved_directories.extend(moved.map(|stat| stat.st_ino));
        }
    }

    fn may_be_stale(&self, local: &Stat) -> bool {
        local.st_nlink == 0 && self.moved_directories.contains(&local.st_ino)
    }

    /// Includes `directory` itself.
    fn may_have_stale_ancestor(&self, directory: &OwnedFd) -> bool {
        (0..)
            .map(|depth| {
                statat(directory, format!("./{}", "../".repeat(depth)), AtFlags::empty()).unwrap()
            })
            .take_while(|stat| stat.st_nlink == 0)
            .any(|stat| self.may_be_stale(&stat))
    }

    fn compare_rename(&self, random: &mut Random) -> [Result<()>; 2] {
        let [from, to] = [(); 2].map(|()| self.sample_directory(random));
        let [name, new_name] = [(); 2].map(|()| random.sample_choice(&NAMES));
        let rename_side = |side: usize| renameat(&from[side], name, &to[side], new_name);
        // Each of the two paths can use up the kernel's single retry.
        let results = [LOCAL, MOUNTED].map(|side| match rename_side(side) {
            Err(Errno::STALE) => rename_side(side),
            result => result,
        });
        if results[MOUNTED] == Err(Errno::STALE)
            && [from, to].iter().any(|pair| self.may_have_stale_ancestor(&pair[LOCAL]))
        {
            return [Err(Errno::STALE); 2];
        }
        // Both errors apply to the move of a directory into a removed one below it. The kernel
        // prefers `ENOENT` only if it knows of the removal.
        if results == [Err(Errno::NOENT), Err(Errno::INVAL)]
            && fstat(&to[LOCAL]).unwrap().st_nlink == 0
        {
            return [Err(Errno::INVAL); 2];
        }
        results
    }

    /// Follows `..` up to the root, or to a stale directory.
    fn compare_ancestors(&self, random: &mut Random) -> [Result<u64>; 2] {
        let start = &self.directories[random.sample_index(self.directories.len())];
        let root_number = fstat(&self.directories[0][LOCAL]).unwrap().st_ino;
        let mut path = PathBuf::from(".");
        loop {
            let stat_side = |side: usize| statat(&start[side], &path, AtFlags::empty());
            let local = stat_side(LOCAL).unwrap();
            let actual = || stat_side(MOUNTED).map(|stat| stat.st_ino);
            if self.may_be_stale(&local) && actual() == Err(Errno::STALE) {
                return [Err(Errno::STALE), actual()];
            }
            if local.st_ino == root_number || random.sample_index(3) == 0 {
                return [Ok(self.inode_numbers[&local.st_ino]), actual()];
            }
            path.push("..");
        }
    }
}

#[test]
fn renames_and_parents_match_a_local_tree() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &[]) else { return };
    for seed in 0..4 {
        let (mut trees, random) = (Trees::create(&mounts, seed), &mut Random::new(seed));
        for step in 0..STEP_COUNT {
            let [path, new_path] = [(); 2].map(|()| trees.sample_path(random));
            match random.sample_index(16) {
                0 => trees.create_directory(path),
                1 => trees.change_remotely(path, None),
                2..8 => trees.change_remotely(path, Some(new_path)),
                8..15 => {
                    let [expected, actual] = trees.compare_rename(random);
                    assert_eq!(actual, expected, "rename in step {step} of seed {seed}");
                }
                _ => {
                    let [expected, actual] = trees.compare_ancestors(random);
                    assert_eq!(actual, expected, "stat in step {step} of seed {seed}");
                }
            }
        }
    }
}

#[test]
fn parent_of_a_directory_that_the_other_mount_removed_leaves_no_chroot() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &[]) else { return };
    mounts.run_script("mkdir -p a/root/parent/child a/outside");
    // No call may use the directory before its removal, because that would move its dentry.
    let child = fs::File::open(mounts.path().join("a/root/parent/child")).unwrap();
    mounts.run_script("cd b; mv root/parent/child root; mv root/parent outside; rmdir root/child");
    assert_eq!(statat(&child, "../..", AtFlags::empty()).err(), Some(Errno::STALE));
}
