//! Compares calls on descriptors with a local tree, while the other mount moves and removes directories.
//!
//! No calls overlap, so each has one right result. A removed directory may become stale if the other mount
//! has changed its parent since mount `a` last used it. Every later call must then find it so, and otherwise none.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;

use flushline_random::Random;
use rustix::fs::{AtFlags, Mode, OFlags, fstat, open, renameat, statat};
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
    /// The local inode numbers of the directories whose parent mount `b` has changed since their last use on `a`.
    moved_directories: BTreeSet<u64>,
    /// Whether each removed directory is stale, by its local inode number.
    removed_directories: BTreeMap<u64, bool>,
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
            removed_directories: BTreeMap::new(),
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
            let new_path = new_path.filter(|new_path| new_path.parent() != path.parent());
            let moved = new_path.map(|path| rustix::fs::stat(self.local_root.join(path)).unwrap());
            self.moved_directories.extend(moved.map(|stat| stat.st_ino));
        }
    }

    /// Without `checks_unmoved`, a rename or `..` is the first use of a removed directory that cannot be stale.
    fn classify_removed_directories(&mut self, checks_unmoved: bool) {
        for [local, mounted] in &self.directories {
            let local = fstat(local).unwrap();
            let needs_check = checks_unmoved || self.moved_directories.contains(&local.st_ino);
            if needs_check
                && local.st_nlink == 0
                && !self.removed_directories.contains_key(&local.st_ino)
            {
                let result = fstat(mounted).map(|stat| stat.st_nlink);
                let is_stale =
                    result == Err(Errno::STALE) && self.moved_directories.contains(&local.st_ino);
                assert!(
                    is_stale || result == Ok(0),
                    "fstat of a removed directory gave {result:?}"
                );
                self.removed_directories.insert(local.st_ino, is_stale);
            }
        }
    }

    fn is_stale(&self, local_inode_number: u64) -> bool {
        self.removed_directories.get(&local_inode_number) == Some(&true)
    }

    fn compare_rename(&mut self, random: &mut Random) -> [Result<()>; 2] {
        let [from, to] = [(); 2].map(|()| self.sample_directory(random));
        let [name, new_name] = [(); 2].map(|()| random.sample_choice(&NAMES));
        let rename_side = |side: usize| renameat(&from[side], name, &to[side], new_name);
        // Each of the two paths can use up the kernel's single retry.
        let results = [LOCAL, MOUNTED].map(|side| match rename_side(side) {
            Err(Errno::STALE) => rename_side(side),
            result => result,
        });
        let parents = [from, to].map(|pair| fstat(&pair[LOCAL]).unwrap().st_ino);
        if parents.iter().any(|parent| self.is_stale(*parent)) {
            return [Err(Errno::STALE), results[MOUNTED]];
        }
        self.moved_directories.retain(|directory| !parents.contains(directory));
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
            if self.is_stale(local.st_ino) {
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
    for seed in 0..6 {
        let (mut trees, random) = (Trees::create(&mounts, seed), &mut Random::new(seed));
        for step in 0..STEP_COUNT {
            let [path, new_path] = [(); 2].map(|()| trees.sample_path(random));
            trees.classify_removed_directories(seed < 4);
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
