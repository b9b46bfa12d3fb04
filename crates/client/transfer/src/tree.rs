//! Reads a local directory tree, without following symbolic links. The tree may change meanwhile.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use flushline_protocol::{Attributes, FileKind, Inode};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use rustix::fs::{FileType, Mode, OFlags, lgetxattr, llistxattr, openat};
use rustix::io::Errno;

use crate::entry::{BLANK_ATTRIBUTES, join_path, quote_path, split_path};
use crate::limits::SourceInode;
use crate::{Entry, EntryContent, TransferError};

/// This many names are examined in parallel, which hides the latency of a network file system.
const NAMES_PER_ROUND: usize = 4096;
/// Each takes a file descriptor.
const DIRECTORIES_PER_ROUND: usize = 256;
/// For one value, and for the list of names.
const MAX_LINUX_XATTR_BYTES: usize = 1 << 16;
/// Two files that are created within this time can have the same birth time.
const MAX_CLOCK_GRANULARITY: Duration = Duration::from_secs(2);
const MAX_CLOCK_TICK: Duration = Duration::from_millis(10);
/// They concern the machine or the whole source, so a repetition of the import can succeed.
const FATAL_ERRORS: [Errno; 7] = [
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
    Errno::NOTCONN,
    Errno::SHUTDOWN,
    Errno::HOSTDOWN,
    Errno::TIMEDOUT,
];

pub(crate) struct TreeReader<'a> {
    pub root: &'a Path,
    pub skips_unsupported_xattrs: bool,
}

/// The first path of each inode that had several names. None is forgotten, because links can be added
/// and removed meanwhile, so no link count tells whether another name will follow.
pub(crate) struct LinkTracker<K>(FxHashMap<K, Vec<u8>>);

impl<K: std::hash::Hash + Eq> LinkTracker<K> {
    pub fn new() -> Self {
        Self(FxHashMap::default())
    }

    /// Returns the entry for `path`, which is a hard link unless it is the first name of inode `key`.
    pub fn build_entry(&mut self, key: K, path: Vec<u8>, inode: Box<Inode>) -> Entry {
        let Attributes { id, kind, link_count, .. } = inode.attributes;
        match self.0.get(&key) {
            // A directory that changes can return a name twice.
            Some(target) if *target != path => {
                return Entry { path, content: EntryContent::HardLink(target.clone()) };
            }
            None if kind != FileKind::Directory && link_count > 1 => {
                _ = self.0.insert(key, path.clone())
            }
            _ => {}
        }
        Entry { path, content: EntryContent::Inode { inode, stripe_count: id.stripe_count() } }
    }
}

/// Distinguishes the files that have had one inode number.
#[derive(PartialEq, Eq, Hash)]
enum Generation {
    BirthTime(SystemTime),
    /// For a recent or unknown birth time. A change then separates the file's names.
    Attributes {
        ctime_ns: i128,
        size: u64,
        mode: u32,
        uid: u32,
        gid: u32,
    },
}

impl Generation {
    fn new(metadata: &Metadata, start_time: SystemTime) -> Self {
        match metadata.created() {
            Ok(time)
                if SystemTime::UNIX_EPOCH < time && time < start_time - MAX_CLOCK_GRANULARITY =>
            {
                Self::BirthTime(time)
            }
            _ => Self::Attributes {
                ctime_ns: to_nanoseconds(metadata.ctime(), metadata.ctime_nsec()),
                size: metadata.size(),
                mode: metadata.mode(),
                uid: metadata.uid(),
                gid: metadata.gid(),
            },
        }
    }
}

fn has_changed_since(metadata: &Metadata, time: SystemTime) -> bool {
    to_nanoseconds(metadata.ctime(), metadata.ctime_nsec())
        >= flushline_client::to_file_time(time).0.into()
}

/// Keeps a directory open, so that its entries are examined in it even if its path changes meanwhile.
struct OpenDirectory(OwnedFd);

impl OpenDirectory {
    const FLAGS: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

    /// Fails if a symlink has replaced a component of `path`. Following it would copy the names of
    /// another directory, with the owner and mode of this one.
    fn list_descendant(&self, path: &[u8]) -> io::Result<(Arc<Self>, fs::ReadDir)> {
        let mut directory = Self(self.0.try_clone()?);
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            directory.0 =
                openat(&directory.0, name, Self::FLAGS | OFlags::NOFOLLOW, Mode::empty())?;
        }
        let names = directory.get_proc_path().read_dir()?;
        Ok((Arc::new(directory), names))
    }

    fn get_proc_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

impl TreeReader<'_> {
    /// Passes each entry to `emit`, a directory before its content.
    pub fn read_entries(
        &self,
        emit: impl FnMut(Entry) -> io::Result<()>,
    ) -> Result<(), TransferError> {
        self.walk_tree(emit).map_err(|error| TransferError::from_source(self.root.display(), error))
    }

    fn walk_tree(&self, mut emit: impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        let root = Arc::new(OpenDirectory(rustix::fs::open(
            self.root,
            OpenDirectory::FLAGS,
            Mode::empty(),
        )?));
        // Each path with the directory that holds it. The root holds itself, under an empty name.
        let (mut round, start_time) = (vec![(Vec::new(), Arc::clone(&root))], SystemTime::now());
        // A change from now on must get a later ctime than `start_time`, also from the kernel's coarse clock.
        std::thread::sleep(MAX_CLOCK_TICK);
        let (mut links, mut directories, mut listing) = (LinkTracker::new(), Vec::new(), None);
        while !round.is_empty() {
            let read_inode = |(path, directory): &(Vec<u8>, Arc<OpenDirectory>)| {
                self.read_inode(
                    &directory.get_proc_path().join(OsStr::from_bytes(split_path(path).1)),
                )
            };
            let inodes: Vec<_> = round.par_iter().map(read_inode).collect();
            for ((path, _), result) in round.drain(..).zip(inodes) {
                let (metadata, inode) = match result {
                    Ok(found) => found,
                    Err(error) => {
                        emit(build_omission(path, "cannot read it", error)?)?;
                        continue;
                    }
                };
                directories.extend(metadata.is_dir().then(|| path.clone()));
                let (inode, omission) = inode.apply_limits(&path, self.skips_unsupported_xattrs);
                let key = (metadata.dev(), metadata.ino(), Generation::new(&metadata, start_time));
                let may_split = matches!(key.2, Generation::Attributes { .. })
                    && !metadata.is_dir()
                    && metadata.nlink() > 1
                    && has_changed_since(&metadata, start_time);
                if may_split {
                    let (parent, name) = split_path(&path);
                    let reason = format!(
                        "{} changed during the import, so its hard links may be separate files",
                        quote_path(name)
                    );
                    emit(Entry::from_omission(parent.to_vec(), reason))?;
                }
                let entry = inode.map(|inode| links.build_entry(key, path, inode));
                entry.into_iter().chain(omission).try_for_each(&mut emit)?;
            }
            let mut opened_count = 0;
            while round.is_empty()
                || round.len() < NAMES_PER_ROUND && opened_count < DIRECTORIES_PER_ROUND
            {
                let (parent, opened) = match listing.take() {
                    Some((parent, opened)) => (parent, Ok(opened)),
                    None => {
                        let Some(parent) = directories.pop() else { break };
                        opened_count += 1;
                        let opened = root.list_descendant(&parent);
                        (parent, opened)
                    }
                };
                match opened.and_then(|(directory, mut names)| {
                    Ok((names.next().transpose()?, directory, names))
                }) {
                    Ok((Some(entry), directory, names)) => {
                        let path = join_path(&parent, entry.file_name().as_bytes());
                        round.push((path, Arc::clone(&directory)));
                        listing = Some((parent, (directory, names)));
                    }
                    // An entry that a rename hides from the walk has left a directory before its listing ended.
                    Ok((None, directory, _)) => {
                        if !fs::metadata(directory.get_proc_path())
                            .is_ok_and(|metadata| !has_changed_since(&metadata, start_time))
                        {
                            let reason = "it changed during the import, so a renamed entry may be missing; the rest of the directory is imported";
                            emit(Entry::from_omission(parent, reason))?;
                        }
                    }
                    Err(error) => emit(build_omission(parent, "cannot list its entries", error)?)?,
                }
            }
        }
        Ok(())
    }

    fn read_inode(&self, path: &Path) -> io::Result<(Metadata, SourceInode)> {
        if path.file_name().is_some_and(|name| name.len() > flushline_protocol::MAX_NAME_BYTES) {
            return Err(Errno::NAMETOOLONG.into());
        }
        let metadata = fs::symlink_metadata(path)?;
        let kind = match FileType::from_raw_mode(metadata.mode()) {
            FileType::RegularFile => FileKind::File,
            FileType::Directory => FileKind::Directory,
            FileType::Symlink => FileKind::Symlink,
            FileType::Fifo => FileKind::Fifo,
            FileType::Socket => FileKind::Socket,
            FileType::CharacterDevice => FileKind::CharacterDevice,
            FileType::BlockDevice => FileKind::BlockDevice,
            FileType::Unknown => return Err(io::Error::other("unknown file type")),
        };
        let mut inode = Box::new(Inode::from(Attributes {
            kind,
            mode: (metadata.mode() & 0o7777) as u16,
            uid: metadata.uid(),
            gid: metadata.gid(),
            link_count: metadata.nlink().try_into().unwrap_or(u32::MAX),
            size: metadata.size(),
            device: metadata
                .rdev()
                .try_into()
                .map_err(|_| io::Error::other("the device number exceeds 32 bits"))?,
            ..BLANK_ATTRIBUTES
        }));
        if kind == FileKind::Symlink {
            inode.symlink_target = fs::read_link(path)?.into_os_string().into_vec().into();
        }
        inode.xattrs = self.read_xattrs(path)?;
        let atime_ns = to_nanoseconds(metadata.atime(), metadata.atime_nsec());
        let mtime_ns = to_nanoseconds(metadata.mtime(), metadata.mtime_nsec());
        Ok((metadata, SourceInode { inode, atime_ns, mtime_ns }))
    }

    fn read_xattrs(&self, path: &Path) -> io::Result<BTreeMap<Bytes, Bytes>> {
        let mut buffer = [MaybeUninit::uninit(); MAX_LINUX_XATTR_BYTES];
        let names = match llistxattr(path, &mut buffer) {
            Err(Errno::NOTSUP) => Vec::new(),
            result => result?.0.to_vec(),
        };
        let mut xattrs = BTreeMap::new();
        for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
            match lgetxattr(path, name, &mut buffer) {
                // It was removed after the listing.
                Err(Errno::NODATA) => {}
                result => {
                    _ = xattrs
                        .insert(Bytes::copy_from_slice(name), Bytes::copy_from_slice(result?.0))
                }
            }
        }
        Ok(xattrs)
    }
}

fn to_nanoseconds(seconds: i64, nanoseconds: i64) -> i128 {
    i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds)
}

/// Fails if `error` must end the import.
fn build_omission(path: Vec<u8>, context: &str, error: io::Error) -> io::Result<Entry> {
    let is_fatal = Errno::from_io_error(&error).is_some_and(|errno| FATAL_ERRORS.contains(&errno));
    if is_fatal || path.is_empty() {
        return Err(io::Error::other(format!("{}: {context}: {error}", quote_path(&path))));
    }
    Ok(match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => Entry::from_omission(
            path,
            format!("{context}: it was removed or moved during the import"),
        ),
        _ => Entry::from_omission(path, format!("{context}: {error}")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn symlink_that_replaces_a_listed_directory_is_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [root, listed, private] =
            ["root", "root/listed", "private"].map(|path| directory.path().join(path));
        fs::create_dir_all(&listed).unwrap();
        fs::create_dir_all(private.join("secret")).unwrap();
        let mut paths = Vec::new();
        let reader = TreeReader { root: &root, skips_unsupported_xattrs: true };
        let mut omissions = Vec::new();
        let result = reader.read_entries(|entry| {
            if let EntryContent::Omission(reason) = entry.content {
                omissions.push((entry.path, reason.contains("moved during the import")));
                return Ok(());
            } else if entry.path == b"listed" {
                fs::remove_dir(&listed)?;
                std::os::unix::fs::symlink(&private, &listed)?;
            }
            paths.push(String::from_utf8(entry.path).unwrap());
            Ok(())
        });
        result.unwrap();
        assert_eq!(paths, ["", "listed"]);
        assert_eq!(omissions, [(b"listed".to_vec(), true)]);
    }

    /// ext4 and XFS give the new file the number of the old one.
    #[test]
    fn new_file_is_not_linked_to_a_deleted_one() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second, third] =
            ["first", "late/second", "late/third"].map(|path| directory.path().join(path));
        fs::create_dir(directory.path().join("late")).unwrap();
        fs::write(&first, "1").and_then(|()| fs::hard_link(&first, &second)).unwrap();
        let mut sizes = Vec::new();
        let reader = TreeReader { root: directory.path(), skips_unsupported_xattrs: true };
        let result = reader.read_entries(|entry| {
            if entry.path == b"first" {
                [&first, &second].into_iter().try_for_each(fs::remove_file)?;
                fs::write(&second, "22").and_then(|()| fs::hard_link(&second, &third))?;
            }
            match &entry.content {
                EntryContent::HardLink(target) => assert!(target.starts_with(b"late/")),
                EntryContent::Inode { inode, .. } if !entry.is_directory() => {
                    sizes.push(inode.attributes.size)
                }
                _ => {}
            }
            Ok(())
        });
        result.unwrap();
        assert_eq!(sizes, [1, 2]);
    }
}
