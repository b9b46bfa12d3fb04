//! Reads a local directory tree, without following symbolic links.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry as MapEntry;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use flushline_protocol::{Attributes, FileKind, FileTime, Inode};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use rustix::fs::{FileType, Mode, OFlags, lgetxattr, llistxattr};

use crate::entry::{BLANK_ATTRIBUTES, join_path, split_path};
use crate::{Entry, EntryContent, TransferError};

/// This many names are examined in parallel, which hides the latency of a network file system.
const NAMES_PER_ROUND: usize = 4096;
/// Each takes a file descriptor.
const DIRECTORIES_PER_ROUND: usize = 256;
/// For one value, and for the list of names.
const MAX_LINUX_XATTR_BYTES: usize = 1 << 16;
const SUPPORTED_XATTR_PREFIXES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];

pub(crate) struct TreeReader<'a> {
    pub root: &'a Path,
    pub skips_unsupported_xattrs: bool,
}

/// The first path of each inode whose other names have not all been seen, and how many those are.
pub(crate) struct LinkTracker<K>(FxHashMap<K, (Vec<u8>, u64)>);

impl<K: std::hash::Hash + Eq> LinkTracker<K> {
    pub fn new() -> Self {
        Self(FxHashMap::default())
    }

    /// Returns the entry for `path`, which is a hard link unless it is the first name of inode `key`.
    pub fn build_entry(&mut self, key: K, path: Vec<u8>, inode: Box<Inode>) -> Entry {
        let Attributes { id, kind, link_count, .. } = inode.attributes;
        if kind != FileKind::Directory && link_count > 1 {
            match self.0.entry(key) {
                MapEntry::Vacant(entry) => {
                    _ = entry.insert((path.clone(), u64::from(link_count) - 1))
                }
                MapEntry::Occupied(mut entry) => {
                    entry.get_mut().1 -= 1;
                    let target =
                        if entry.get().1 == 0 { entry.remove().0 } else { entry.get().0.clone() };
                    return Entry { path, content: EntryContent::HardLink(target) };
                }
            }
        }
        Entry { path, content: EntryContent::Inode { inode, stripe_count: id.stripe_count() } }
    }
}

/// Keeps a directory open, so that its entries are examined in it even if its path changes meanwhile.
struct OpenDirectory(OwnedFd);

impl OpenDirectory {
    /// Fails if a symlink has replaced a component of `canonical_path`. Following it would copy the names
    /// of another directory, with the owner and mode of this one.
    fn open(canonical_path: &Path) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = Self(rustix::fs::open(canonical_path, flags, Mode::empty())?);
        if directory.get_proc_path().read_link()? != canonical_path {
            return Err(io::Error::other("it was moved during the import; repeat the command"));
        }
        Ok(directory)
    }

    fn get_proc_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

impl TreeReader<'_> {
    /// Passes each entry to `emit`, until that returns false.
    pub fn read_entries(&self, mut emit: impl FnMut(Entry) -> bool) -> Result<(), TransferError> {
        let reject = |path: &[u8], error: io::Error| {
            TransferError::from_source(
                format!("{:?}", self.root.join(OsStr::from_bytes(path))),
                error,
            )
        };
        let root = self.root.canonicalize().map_err(|error| reject(&[], error))?;
        let open_directory = |path: &[u8]| {
            let directory = OpenDirectory::open(&root.join(OsStr::from_bytes(path)));
            directory.map(Arc::new).map_err(|error| reject(path, error))
        };
        // Each path with the directory that holds it. The root holds itself, under an empty name.
        let mut round = vec![(Vec::new(), open_directory(&[])?)];
        let (mut links, mut directories, mut listing) = (LinkTracker::new(), Vec::new(), None);
        while !round.is_empty() {
            let read_inode = |(path, directory): &(Vec<u8>, Arc<OpenDirectory>)| {
                self.read_inode(
                    &directory.get_proc_path().join(OsStr::from_bytes(split_path(path).1)),
                )
            };
            let inodes: Vec<_> = round.par_iter().map(read_inode).collect();
            for ((path, _), result) in round.drain(..).zip(inodes) {
                let (metadata, inode) = result.map_err(|error| reject(&path, error))?;
                directories.extend(metadata.is_dir().then(|| path.clone()));
                if !emit(links.build_entry((metadata.dev(), metadata.ino()), path, inode)) {
                    return Ok(());
                }
            }
            let mut opened_count = 0;
            while round.is_empty()
                || round.len() < NAMES_PER_ROUND && opened_count < DIRECTORIES_PER_ROUND
            {
                let (parent, directory, names) = match &mut listing {
                    Some(listing) => listing,
                    None => {
                        let Some(path) = directories.pop() else { break };
                        let directory = open_directory(&path)?;
                        opened_count += 1;
                        let names = directory.get_proc_path().read_dir();
                        let names = names.map_err(|error| reject(&path, error))?;
                        listing.insert((path, directory, names))
                    }
                };
                match names.next().transpose().map_err(|error| reject(parent, error))? {
                    Some(entry) => {
                        let path = join_path(parent, entry.file_name().as_bytes());
                        round.push((path, Arc::clone(directory)));
                    }
                    None => listing = None,
                }
            }
        }
        Ok(())
    }

    fn read_inode(&self, path: &Path) -> io::Result<(Metadata, Box<Inode>)> {
        if path.file_name().is_some_and(|name| name.len() > flushline_protocol::MAX_NAME_BYTES) {
            return Err(rustix::io::Errno::NAMETOOLONG.into());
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
            atime: convert_time(metadata.atime(), metadata.atime_nsec())?,
            mtime: convert_time(metadata.mtime(), metadata.mtime_nsec())?,
            ..BLANK_ATTRIBUTES
        }));
        if kind == FileKind::Symlink {
            inode.symlink_target = fs::read_link(path)?.into_os_string().into_vec().into();
        }
        inode.xattrs = self.read_xattrs(path)?;
        Ok((metadata, inode))
    }

    fn read_xattrs(&self, path: &Path) -> io::Result<BTreeMap<Bytes, Bytes>> {
        let mut buffer = [MaybeUninit::uninit(); MAX_LINUX_XATTR_BYTES];
        let names = match llistxattr(path, &mut buffer) {
            Err(rustix::io::Errno::NOTSUP) => Vec::new(),
            result => result?.0.to_vec(),
        };
        let mut xattrs = BTreeMap::new();
        for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
            if SUPPORTED_XATTR_PREFIXES.iter().any(|prefix| name.starts_with(prefix)) {
                let (value, _) = lgetxattr(path, name, &mut buffer)?;
                xattrs.insert(Bytes::copy_from_slice(name), Bytes::copy_from_slice(value));
            } else if !self.skips_unsupported_xattrs {
                // Without its ACL, the group bits of a file may grant more than they did.
                return Err(io::Error::other(format!(
                    "the cluster cannot store the extended attribute {}; pass --skip-unsupported-xattrs to omit it",
                    name.escape_ascii()
                )));
            }
        }
        Ok(xattrs)
    }
}

fn convert_time(seconds: i64, nanoseconds: i64) -> io::Result<FileTime> {
    let time = i64::try_from(i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds));
    time.map(FileTime).map_err(|_| io::Error::other("a time is outside the years 1678 to 2262"))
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
        let result = reader.read_entries(|entry| {
            if entry.path == b"listed" {
                fs::remove_dir(&listed).unwrap();
                std::os::unix::fs::symlink(&private, &listed).unwrap();
            }
            paths.push(String::from_utf8(entry.path).unwrap());
            true
        });
        assert_eq!(paths, ["", "listed"]);
        assert!(result.unwrap_err().to_string().contains("moved during the import"));
    }
}
