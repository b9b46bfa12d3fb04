//! Reads a local directory tree, without following symbolic links.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry as MapEntry;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bytes::Bytes;
use flushline_protocol::{Attributes, FileKind, FileTime, Inode};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use rustix::fs::{FileType, lgetxattr, llistxattr};

use crate::entry::{BLANK_ATTRIBUTES, join_path};
use crate::{Entry, EntryContent, TransferError};

/// This many names are examined in parallel, which hides the latency of a network file system.
const NAMES_PER_ROUND: usize = 4096;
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

impl TreeReader<'_> {
    /// Passes each entry to `emit`, until that returns false.
    pub fn read_entries(&self, mut emit: impl FnMut(Entry) -> bool) -> Result<(), TransferError> {
        let locate = |path: &[u8]| self.root.join(OsStr::from_bytes(path));
        let reject = |path: &[u8], error: io::Error| {
            TransferError::from_source(format!("{:?}", locate(path)), error)
        };
        let (mut paths, mut directories) = (vec![Vec::new()], Vec::new());
        let (mut links, mut listing) = (LinkTracker::new(), None);
        while !paths.is_empty() {
            let inodes: Vec<_> =
                paths.par_iter().map(|path| self.read_inode(&locate(path))).collect();
            for (path, result) in paths.drain(..).zip(inodes) {
                let (metadata, inode) = result.map_err(|error| reject(&path, error))?;
                directories.extend(metadata.is_dir().then(|| path.clone()));
                if !emit(links.build_entry((metadata.dev(), metadata.ino()), path, inode)) {
                    return Ok(());
                }
            }
            while paths.len() < NAMES_PER_ROUND {
                let (parent, names) = match &mut listing {
                    Some(listing) => listing,
                    None => {
                        let Some(path) = directories.pop() else { break };
                        let names =
                            locate(&path).read_dir().map_err(|error| reject(&path, error))?;
                        listing.insert((path, names))
                    }
                };
                match names.next().transpose().map_err(|error| reject(parent, error))? {
                    Some(entry) => paths.push(join_path(parent, entry.file_name().as_bytes())),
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
