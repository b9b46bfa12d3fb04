//! Races every pair of system calls across two mounts, with the local filesystem as the reference.
//!
//! Linux resolves a call's paths and then acts atomically. Executing those two steps of both calls
//! in each order on the local filesystem gives the allowed outcomes: both results and the final tree.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::time::{Duration, Instant};

use flushline_random::Random;
use rayon::prelude::*;
use rustix::fs::{self as system, AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, XattrFlags};

use self::Action::*;
use crate::Mounts;

const XATTR_NAME: &str = "user.origin";
const THREAD_COUNT: usize = 8;
const CALLS: &[Call] = &[
    Call(Open(OFlags::RDONLY), &["file"]),
    Call(Open(OFlags::CREATE.union(OFlags::RDWR)), &["file"]),
    Call(Open(OFlags::CREATE.union(OFlags::RDWR)), &["new"]),
    Call(Open(OFlags::CREATE.union(OFlags::EXCL)), &["new"]),
    Call(Stat, &["file"]),
    Call(Stat, &["new"]),
    Call(Chmod, &["file"]),
    Call(Getxattr, &["file"]),
    Call(Setxattr, &["file"]),
    Call(Readlink, &["symlink"]),
    Call(Readdir, &["directory"]),
    Call(Mkdir, &["new"]),
    Call(Mknod, &["directory/new"]),
    Call(Symlink, &["directory/new"]),
    Call(Link, &["file", "new"]),
    Call(Unlink, &["file"]),
    Call(Unlink, &["new"]),
    Call(Rmdir, &["directory"]),
    Call(Rmdir, &["new"]),
    Call(Rename(RenameFlags::empty()), &["file", "new"]),
    Call(Rename(RenameFlags::NOREPLACE), &["file", "new"]),
    Call(Rename(RenameFlags::empty()), &["new", "file"]),
    Call(Rename(RenameFlags::empty()), &["other/file", "file"]),
    Call(Rename(RenameFlags::empty()), &["file", "directory/new"]),
    Call(Rename(RenameFlags::empty()), &["other/symlink", "symlink"]),
    Call(Rename(RenameFlags::empty()), &["directory", "new"]),
    Call(Rename(RenameFlags::empty()), &["directory", "other/new"]),
    Call(Rename(RenameFlags::empty()), &["other", "directory/new"]),
    Call(Rename(RenameFlags::empty()), &["other", "directory"]),
];

#[derive(Clone, Copy, Debug)]
enum Action {
    Open(OFlags),
    Stat,
    Chmod,
    Getxattr,
    Setxattr,
    Readlink,
    Readdir,
    Mkdir,
    Mknod,
    Symlink,
    Link,
    Unlink,
    Rmdir,
    Rename(RenameFlags),
}

#[derive(Clone, Copy, Debug)]
struct Call(Action, &'static [&'static str]);

type CallResult = Result<String, String>;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Outcome {
    results: [CallResult; 2],
    tree: BTreeSet<String>,
}

/// A path that no later rename or removal redirects, because it starts at a descriptor.
struct ResolvedPath {
    path: PathBuf,
    _descriptor: OwnedFd,
}

impl Call {
    fn resolve_paths(self, root: &Path) -> io::Result<Vec<ResolvedPath>> {
        let resolve_path = |(index, path): (usize, &&str)| {
            let path = root.join(path);
            let names_inode = match self.0 {
                Open(flags) => !flags.contains(OFlags::CREATE),
                Stat | Chmod | Getxattr | Setxattr | Readdir | Link => index == 0,
                Readlink | Mkdir | Mknod | Symlink | Unlink | Rmdir | Rename(_) => false,
            };
            let start = if names_inode { &path } else { path.parent().unwrap() };
            let descriptor = system::open(start, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let mut resolved = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
            resolved.extend(path.strip_prefix(start).unwrap());
            Ok(ResolvedPath { path: resolved, _descriptor: descriptor })
        };
        self.1.iter().enumerate().map(resolve_path).collect()
    }

    fn execute_resolved(self, paths: io::Result<Vec<ResolvedPath>>) -> CallResult {
        let paths = paths.map_err(|error| error.to_string())?;
        self.execute_on_paths(paths.iter().map(|resolved| resolved.path.clone()).collect())
    }

    fn execute_in_directory(self, root: &Path) -> CallResult {
        self.execute_on_paths(self.1.iter().map(|path| root.join(path)).collect())
    }

    fn execute_on_paths(self, paths: Vec<PathBuf>) -> CallResult {
        execute_action(self.0, &paths[0], &paths[paths.len() - 1])
            .map_err(|error| error.to_string())
    }
}

fn execute_action(action: Action, path: &Path, new_path: &Path) -> io::Result<String> {
    match action {
        Open(flags) => {
            let file = system::open(path, flags | OFlags::CLOEXEC, Mode::from(0o600))?;
            return Ok(format!("{:?}", FileType::from_raw_mode(system::fstat(file)?.st_mode)));
        }
        Stat => return Ok(format!("{:o}", system::stat(path)?.st_mode)),
        Getxattr => {
            let mut value = [0; 32];
            let length = system::getxattr(path, XATTR_NAME, &mut value)?;
            return Ok(value[..length].escape_ascii().to_string());
        }
        Readlink => return Ok(fs::read_link(path)?.display().to_string()),
        Readdir => {
            let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
            return Ok(format!("{:?}", names.collect::<io::Result<BTreeSet<_>>>()?));
        }
        Chmod => system::chmod(path, Mode::from(0o711)),
        Setxattr => system::setxattr(path, XATTR_NAME, b"changed", XattrFlags::empty()),
        Mkdir => system::mkdir(path, Mode::from(0o700)),
        Mknod => system::mknodat(CWD, path, FileType::Fifo, Mode::from(0o600), 0),
        Symlink => system::symlink("missing", path),
        Link => system::linkat(CWD, path, CWD, new_path, AtFlags::SYMLINK_FOLLOW),
        Unlink => system::unlink(path),
        Rmdir => system::rmdir(path),
        Rename(flags) => system::renameat_with(CWD, path, CWD, new_path, flags),
    }?;
    Ok(String::new())
}

fn create_tree(root: &Path) {
    for directory in ["", "directory", "other"] {
        fs::create_dir(root.join(directory)).unwrap();
    }
    for (directory, mode) in [("", 0o400), ("other", 0o500)] {
        let (file, origin) = (root.join(directory).join("file"), format!("missing-{directory}"));
        system::mknodat(CWD, &file, FileType::RegularFile, Mode::from(mode), 0).unwrap();
        system::setxattr(file, XATTR_NAME, origin.as_bytes(), XattrFlags::CREATE).unwrap();
        system::symlink(origin, root.join(directory).join("symlink")).unwrap();
    }
}

/// Returns a line for each inode at or below `path`.
fn describe_tree(root: &Path, path: &Path) -> BTreeSet<String> {
    let system::Stat { st_mode, st_nlink, .. } = system::lstat(path).unwrap();
    let origin = [Getxattr, Readlink].map(|action| execute_action(action, path, path).ok());
    let description = format!("{:?} {st_mode:o} {origin:?}", path.strip_prefix(root).unwrap());
    if FileType::from_raw_mode(st_mode) != FileType::Directory {
        return [format!("{description} {st_nlink} links")].into();
    }
    let entries = fs::read_dir(path).unwrap();
    let tree = entries.flat_map(|entry| describe_tree(root, &entry.unwrap().path()));
    tree.chain([description]).collect()
}

fn take_outcome(results: [CallResult; 2], root: &Path) -> Outcome {
    let tree = describe_tree(root, root);
    fs::remove_dir_all(root).unwrap();
    Outcome { results, tree }
}

fn list_allowed_outcomes(root: &Path, calls: [Call; 2]) -> BTreeSet<Outcome> {
    let schedules = [(0, 1, false), (0, 1, true), (1, 0, false), (1, 0, true)];
    BTreeSet::from(schedules.map(|(first, second, is_overlapping)| {
        create_tree(root);
        let resolve_second = || calls[second].resolve_paths(root);
        let early_paths = is_overlapping.then(resolve_second);
        let mut results = [
            calls[first].execute_in_directory(root),
            calls[second].execute_resolved(early_paths.unwrap_or_else(resolve_second)),
        ];
        results.rotate_left(first);
        take_outcome(results, root)
    }))
}

fn race_calls(roots: &[PathBuf; 2], calls: [Call; 2], random: &mut Random) -> Outcome {
    let start = Instant::now();
    create_tree(&roots[0]);
    // About the duration of one mutation, whatever the speed of the machine.
    let max_delay: Duration = start.elapsed() / 8;
    let barrier = &Barrier::new(2);
    // The mount that created the tree has dentries for it, and the other has none.
    let first_mount = random.sample_index(2);
    let results = std::thread::scope(|scope| {
        let threads = [0, 1].map(|index| {
            let delay = max_delay.mul_f64(random.sample_fraction());
            scope.spawn(move || {
                barrier.wait();
                std::thread::sleep(delay);
                calls[index].execute_in_directory(&roots[index ^ first_mount])
            })
        });
        threads.map(|thread| thread.join().unwrap())
    });
    take_outcome(results, &roots[0])
}

/// `FLUSHLINE_RACE_COUNT` sets the number of races of each pair.
#[test]
fn every_pair_of_calls_has_an_outcome_that_the_local_filesystem_allows() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &[]) else { return };
    let race_count = std::env::var("FLUSHLINE_RACE_COUNT").map_or(4, |text| text.parse().unwrap());
    let pairs = (0..CALLS.len())
        .flat_map(|index| CALLS[index..].iter().map(move |second| [CALLS[index], *second]));
    let check_pair = |(index, calls): (usize, [Call; 2])| {
        let get_root = |parent| mounts.path().join(parent).join(format!("pair-{index}"));
        let (allowed, roots) =
            (list_allowed_outcomes(&get_root(""), calls), ["a", "b"].map(get_root));
        let mut random = Random::new(index as u64);
        let mut outcomes = (0..race_count).map(|_| race_calls(&roots, calls, &mut random));
        let outcome = outcomes.find(|outcome| !allowed.contains(outcome))?;
        Some(format!("{calls:?} gave {outcome:?}, expected one of {allowed:?}"))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build().unwrap();
    let failures: Vec<_> =
        pool.install(|| pairs.enumerate().par_bridge().filter_map(check_pair).collect());
    assert!(failures.is_empty(), "{} pairs failed:\n{}", failures.len(), failures.join("\n"));
}
