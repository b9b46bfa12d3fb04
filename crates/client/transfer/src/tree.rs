//! Reads a local directory tree, without following symbolic links. The tree may change meanwhile.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use flushline_protocol::{Attributes, FileKind, FileTime, Inode};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{FileType, Mode, OFlags, getxattr, listxattr, openat, readlinkat};
use rustix::io::Errno;

use crate::directory_changes::{ExaminedDirectories, ListingDigest};
use crate::directory_identity::DirectoryIdentity;
use crate::entry::{BLANK_ATTRIBUTES, join_path, quote_path, split_path};
use crate::import::{DESTINATION_REASON, TimeMarker, is_destination};
use crate::limits::SourceInode;
use crate::link_tracker::{InodeKey, LinkTracker};
use crate::path_index::IndexKey;
use crate::{Entry, TransferError};

/// This many names are examined in parallel, which hides the latency of a network file system.
const NAMES_PER_ROUND: usize = 4096;
/// Each takes a file descriptor.
const DIRECTORIES_PER_ROUND: usize = 256;
/// The directories that stay open only because their subdirectories are not listed yet.
const MAX_RETAINED_PARENTS: usize = 128;
/// For one value, and for the list of names.
const MAX_LINUX_XATTR_BYTES: usize = 1 << 16;
/// Two files that are created within this time can have the same birth time.
const MAX_CLOCK_GRANULARITY: Duration = Duration::from_secs(2);
const MAX_CLOCK_TICK: Duration = Duration::from_millis(10);
/// For an inode that changes during the read of its extended attributes.
const MAX_READ_ATTEMPTS: usize = 64;
/// So many further reads with equal results replace an unchanged ctime.
const MIN_EQUAL_REPEATS: usize = 8;
const CHANGE_REASON: &str = "it changed during the import, so a renamed entry may be missing; the rest of the directory is imported";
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
    /// The name that the marker of the destination gives the source.
    pub name: &'a str,
    pub skips_unsupported_xattrs: bool,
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

/// The device, the inode number and the generation.
impl InodeKey for (u64, u64, Generation) {
    fn to_index_key(&self) -> Option<IndexKey> {
        let Generation::BirthTime(time) = self.2 else { return None };
        Some((self.0, self.1, flushline_client::to_file_time(time).0))
    }
}

/// Returns the latest time up to `time` that a filesystem with any granularity can store.
fn round_down_time(time: SystemTime) -> SystemTime {
    let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    SystemTime::UNIX_EPOCH
        + Duration::from_secs(seconds - seconds % MAX_CLOCK_GRANULARITY.as_secs())
}

/// Returns a time that separates the ctimes of earlier changes below `root` from those of later ones.
fn wait_for_start_time(root: &Metadata) -> SystemTime {
    let now = SystemTime::now();
    let start_time =
        if root.ctime_nsec() == 0 { round_down_time(now) + MAX_CLOCK_GRANULARITY } else { now };
    // The kernel's coarse clock must have passed it too.
    std::thread::sleep(start_time.duration_since(now).unwrap_or_default() + MAX_CLOCK_TICK);
    start_time
}

/// A ctime without nanoseconds may have been rounded down.
pub(crate) fn has_changed_since(metadata: &Metadata, time: SystemTime) -> bool {
    let time = if metadata.ctime_nsec() == 0 { round_down_time(time) } else { time };
    to_nanoseconds(metadata.ctime(), metadata.ctime_nsec())
        >= flushline_client::to_file_time(time).0.into()
}

/// Refers to one inode, even if its path changes meanwhile.
struct OpenInode(File);

impl OpenInode {
    const FLAGS: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

    fn open_directory(path: &Path) -> io::Result<Self> {
        Ok(Self(rustix::fs::open(path, Self::FLAGS | OFlags::DIRECTORY, Mode::empty())?.into()))
    }

    /// Follows no symlink. `OFlags::DIRECTORY` in `flags` also triggers an automount.
    fn open_child(&self, name: &[u8], flags: OFlags) -> io::Result<Self> {
        if name.is_empty() {
            return self.0.try_clone().map(Self);
        }
        let flags = Self::FLAGS | OFlags::NOFOLLOW | flags;
        Ok(Self(openat(&self.0, name, flags, Mode::empty())?.into()))
    }

    fn get_proc_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

/// The device, the inode number and the birth time.
pub(crate) type InodeIdentity = (u64, u64, Option<SystemTime>);

pub(crate) fn get_identity(metadata: &Metadata) -> InodeIdentity {
    (metadata.dev(), metadata.ino(), metadata.created().ok())
}

/// A directory that is emitted and not listed yet.
struct PendingDirectory {
    path: Vec<u8>,
    identity: DirectoryIdentity,
    /// In [`ExaminedDirectories`].
    index: usize,
    /// `None` beyond [`MAX_RETAINED_PARENTS`].
    parent: Option<Arc<OpenInode>>,
}

impl PendingDirectory {
    /// Fails if another directory has taken the name. Its entries would get the owner and mode of this one.
    fn open_listing(
        &self,
        root: &Arc<OpenInode>,
        start_time: SystemTime,
    ) -> io::Result<(Arc<OpenInode>, fs::ReadDir)> {
        let (parent_path, name) = split_path(&self.path);
        let parent = match &self.parent {
            Some(parent) => Arc::clone(parent),
            None => (parent_path.split(|&byte| byte == b'/'))
                .try_fold(Arc::clone(root), |parent, name| {
                    parent.open_child(name, OFlags::DIRECTORY).map(Arc::new)
                })?,
        };
        let directory = parent.open_child(name, OFlags::DIRECTORY)?;
        if !self.identity.matches_directory(&directory.0, &parent.0, start_time)? {
            return Err(io::ErrorKind::NotFound.into());
        }
        let names = directory.get_proc_path().read_dir()?;
        Ok((Arc::new(directory), names))
    }
}

#[derive(Default)]
struct DirectoryStack {
    directories: Vec<PendingDirectory>,
    /// The number of runs in `directories` that share an open parent.
    retained_count: usize,
}

impl DirectoryStack {
    fn push_directory(
        &mut self,
        path: Vec<u8>,
        index: usize,
        metadata: &Metadata,
        parent: &Arc<OpenInode>,
    ) {
        let is_retained = self.is_last_parent(parent);
        let has_capacity = self.retained_count < MAX_RETAINED_PARENTS;
        self.retained_count += usize::from(!is_retained && has_capacity);
        let parent = (is_retained || has_capacity).then(|| Arc::clone(parent));
        self.directories.push(PendingDirectory {
            path,
            identity: DirectoryIdentity::new(metadata),
            index,
            parent,
        });
    }

    fn pop_directory(&mut self) -> Option<PendingDirectory> {
        let directory = self.directories.pop()?;
        let ends_run = directory.parent.as_ref().is_some_and(|parent| !self.is_last_parent(parent));
        self.retained_count -= usize::from(ends_run);
        Some(directory)
    }

    fn is_last_parent(&self, parent: &Arc<OpenInode>) -> bool {
        let last_parent = self.directories.last().and_then(|last| last.parent.as_ref());
        last_parent.is_some_and(|last_parent| Arc::ptr_eq(last_parent, parent))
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
        let root = Arc::new(OpenInode::open_directory(self.root)?);
        // Each path with the directory that holds it. The root holds itself, under an empty name.
        let mut round = vec![(Vec::new(), Arc::clone(&root))];
        let start_time = wait_for_start_time(&root.0.metadata()?);
        let (mut links, mut directories) = (LinkTracker::new(), DirectoryStack::default());
        let (mut listing, mut listed) = (None, Vec::<(Vec<u8>, Arc<OpenInode>)>::new());
        let (mut listing_index, mut listing_digest) = (0, ListingDigest::default());
        // The files with several names that a change can separate, even if it leaves them one name.
        // Each has its first ctime.
        let mut separable_files = FxHashMap::default();
        let (mut examined, mut changed_paths) =
            (ExaminedDirectories::default(), FxHashSet::default());
        while !(round.is_empty() && listed.is_empty()) {
            let read_inode = |(path, directory): &(Vec<u8>, Arc<OpenInode>)| {
                self.read_inode(directory, split_path(path).1)
            };
            let inodes: Vec<_> = round.par_iter().map(read_inode).collect();
            // An entry that a rename hides from the walk has left a directory before its last name was examined.
            for (path, directory) in listed.drain(..) {
                let metadata = directory.0.metadata();
                if !metadata.is_ok_and(|metadata| !has_changed_since(&metadata, start_time)) {
                    changed_paths.insert(path.clone());
                    emit(Entry::from_omission(path, CHANGE_REASON))?;
                }
            }
            for ((path, parent), result) in round.drain(..).zip(inodes) {
                let (metadata, inode) = match result {
                    Ok(found) => found,
                    Err(error) => {
                        emit(build_omission(path, "cannot read it", error)?)?;
                        continue;
                    }
                };
                if metadata.is_dir() {
                    if !path.is_empty() && self.is_own_destination(&inode) {
                        emit(Entry::from_omission(path, DESTINATION_REASON))?;
                        continue;
                    }
                    let index = examined.add_directory(&path, &metadata);
                    directories.push_directory(path.clone(), index, &metadata, &parent);
                }
                let (inode, omission) = inode.apply_limits(&path, 1, self.skips_unsupported_xattrs);
                let key = (metadata.dev(), metadata.ino(), Generation::new(&metadata, start_time));
                let is_separable =
                    matches!(key.2, Generation::Attributes { .. }) && !metadata.is_dir();
                let ctime_ns = to_nanoseconds(metadata.ctime(), metadata.ctime_nsec());
                if is_separable && metadata.nlink() > 1 {
                    separable_files.entry(get_identity(&metadata)).or_insert(ctime_ns);
                }
                if is_separable
                    && let Some(&first_ctime_ns) = separable_files.get(&get_identity(&metadata))
                    && (has_changed_since(&metadata, start_time) || ctime_ns != first_ctime_ns)
                {
                    let (parent, name) = split_path(&path);
                    let reason = format!(
                        "{} changed during the import, so its hard links may be separate files",
                        quote_path(name)
                    );
                    emit(Entry::from_omission(parent.to_vec(), reason))?;
                }
                let entry = inode.map(|inode| links.build_entry(key, path, inode)).transpose()?;
                entry.into_iter().chain(omission).try_for_each(&mut emit)?;
            }
            let mut opened_count = 0;
            while round.is_empty() && listed.is_empty()
                || round.len() < NAMES_PER_ROUND && opened_count < DIRECTORIES_PER_ROUND
            {
                let is_first_name = listing.is_none();
                let (parent, opened) = match listing.take() {
                    Some((parent, opened)) => (parent, Ok(opened)),
                    None => {
                        let Some(directory) = directories.pop_directory() else { break };
                        opened_count += 1;
                        (listing_index, listing_digest) =
                            (directory.index, ListingDigest::default());
                        let opened = directory.open_listing(&root, start_time);
                        (directory.path, opened)
                    }
                };
                match opened.and_then(|(directory, mut names)| {
                    Ok((names.next().transpose()?, directory, names))
                }) {
                    // The destination may have been examined before it got its marker, which precedes its entries.
                    Ok((Some(_), directory, _))
                        if is_first_name
                            && !parent.is_empty()
                            && self.has_own_marker(&directory) =>
                    {
                        emit(Entry::from_omission(parent, DESTINATION_REASON))?
                    }
                    Ok((Some(entry), directory, names)) => {
                        listing_digest.add_entry(&entry);
                        let path = join_path(&parent, entry.file_name().as_bytes());
                        round.push((path, Arc::clone(&directory)));
                        listing = Some((parent, (directory, names)));
                    }
                    Ok((None, directory, _)) => {
                        examined.set_listing(listing_index, listing_digest);
                        listed.push((parent, directory))
                    }
                    Err(error) => emit(build_omission(parent, "cannot list its entries", error)?)?,
                }
            }
        }
        report_late_changes(examined, &root.0, start_time, &changed_paths, emit)
    }

    fn is_own_destination(&self, directory: &SourceInode) -> bool {
        let atime = FileTime(directory.atime_ns.try_into().unwrap_or(0));
        is_destination(&directory.inode.xattrs, self.name)
            || TimeMarker::from_atime(atime).is_some_and(|marker| marker.has_source_name(self.name))
    }

    fn has_own_marker(&self, directory: &OpenInode) -> bool {
        let xattrs = self.read_xattrs(&directory.get_proc_path());
        xattrs.is_ok_and(|xattrs| is_destination(&xattrs, self.name))
    }

    /// Reads everything through one descriptor, so that a rename cannot mix the attributes of two inodes.
    fn read_inode(&self, parent: &OpenInode, name: &[u8]) -> io::Result<(Metadata, SourceInode)> {
        if name.len() > flushline_protocol::MAX_NAME_BYTES {
            return Err(Errno::NAMETOOLONG.into());
        }
        let mut file = parent.open_child(name, OFlags::empty())?;
        let mut metadata = file.0.metadata()?;
        if metadata.is_dir() {
            // The listing will open what an automount puts here.
            file = parent.open_child(name, OFlags::DIRECTORY)?;
            metadata = file.0.metadata()?;
        }
        let (metadata, xattrs) = self.read_stable_xattrs(&file, metadata)?;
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
            device: match kind {
                // Some filesystems count no blocks for small files, or before their writeback.
                FileKind::File => flushline_protocol::to_block_count(metadata.size()),
                _ => (metadata.rdev().try_into())
                    .map_err(|_| io::Error::other("the device number exceeds 32 bits"))?,
            },
            ..BLANK_ATTRIBUTES
        }));
        if kind == FileKind::Symlink {
            inode.symlink_target = readlinkat(&file.0, "", Vec::new())?.into_bytes().into();
        }
        inode.xattrs = xattrs;
        let atime_ns = to_nanoseconds(metadata.atime(), metadata.atime_nsec());
        let mtime_ns = to_nanoseconds(metadata.mtime(), metadata.mtime_nsec());
        Ok((metadata, SourceInode { inode, atime_ns, mtime_ns }))
    }

    /// Returns metadata and extended attributes of one state of `file`, which had `metadata` before the call.
    /// Without the ACL that it belongs to, a mode would give the mask to the owning group.
    fn read_stable_xattrs(
        &self,
        file: &OpenInode,
        mut metadata: Metadata,
    ) -> io::Result<(Metadata, BTreeMap<Bytes, Bytes>)> {
        let get_permissions = |state: &Metadata| (state.mode(), state.uid(), state.gid());
        let get_ctime = |state: &Metadata| (state.ctime(), state.ctime_nsec());
        let (path, mut last_xattrs, mut repeat_count) = (file.get_proc_path(), None, 0);
        for _ in 0..MAX_READ_ATTEMPTS {
            let xattrs = self.read_xattrs(&path)?;
            let earlier = std::mem::replace(&mut metadata, file.0.metadata()?);
            if get_permissions(&earlier) != get_permissions(&metadata) {
                last_xattrs = None;
                continue;
            }
            repeat_count = if last_xattrs.as_ref() == Some(&xattrs) { repeat_count + 1 } else { 0 };
            // Writes and new entries can change the ctime during every read.
            if get_ctime(&earlier) == get_ctime(&metadata) || repeat_count == MIN_EQUAL_REPEATS {
                return Ok((metadata, xattrs));
            }
            last_xattrs = Some(xattrs);
        }
        Err(io::Error::other("its permissions or extended attributes keep changing"))
    }

    fn read_xattrs(&self, path: &Path) -> io::Result<BTreeMap<Bytes, Bytes>> {
        let mut buffer = [MaybeUninit::uninit(); MAX_LINUX_XATTR_BYTES];
        let names = match listxattr(path, &mut buffer) {
            Err(Errno::NOTSUP) => Vec::new(),
            result => result?.0.to_vec(),
        };
        let mut xattrs = BTreeMap::new();
        for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
            match getxattr(path, name, &mut buffer) {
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

/// `changed_paths` are reported already.
fn report_late_changes(
    examined: ExaminedDirectories,
    root: &File,
    start_time: SystemTime,
    changed_paths: &FxHashSet<Vec<u8>>,
    mut emit: impl FnMut(Entry) -> io::Result<()>,
) -> io::Result<()> {
    examined.report_changes(root, start_time, |path, result| match result {
        Ok(()) if !changed_paths.contains(&path) => emit(Entry::from_omission(path, CHANGE_REASON)),
        Ok(()) => Ok(()),
        // Only a fatal error matters, because the loss of a path changes one of its ancestors.
        Err(error) => build_omission(path, "cannot examine it again", error).map(drop),
    })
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
    use crate::EntryContent;

    #[test]
    fn symlink_that_replaces_a_listed_directory_is_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [root, listed, private] =
            ["root", "root/listed", "private"].map(|path| directory.path().join(path));
        fs::create_dir_all(&listed).unwrap();
        fs::create_dir_all(private.join("secret")).unwrap();
        let mut paths = Vec::new();
        let reader = TreeReader { root: &root, name: "tree", skips_unsupported_xattrs: true };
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
        let reader =
            TreeReader { root: directory.path(), name: "tree", skips_unsupported_xattrs: true };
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

    /// Reads `root`, and exchanges its entries `names` when `trigger_path` is emitted. Returns the paths
    /// of the inodes and those of the omissions.
    fn read_during_exchange(root: &Path, trigger_path: &str, names: [&str; 2]) -> [Vec<String>; 2] {
        let mut paths = [Vec::new(), Vec::new()];
        let reader = TreeReader { root, name: "tree", skips_unsupported_xattrs: true };
        let result = reader.read_entries(|entry| {
            let is_omission = matches!(entry.content, EntryContent::Omission(_));
            if entry.path == trigger_path.as_bytes() && !is_omission {
                for (old, new) in [(names[0], "old"), (names[1], names[0]), ("old", names[1])] {
                    fs::rename(root.join(old), root.join(new))?;
                }
            }
            paths[usize::from(is_omission)].push(String::from_utf8(entry.path).unwrap());
            Ok(())
        });
        result.unwrap();
        paths.iter_mut().for_each(|paths| paths.sort());
        paths
    }

    /// LOSS-35 and LOSS-36.
    #[test]
    fn exchanged_directory_is_listed_by_descriptor_or_reported() {
        let directory = tempfile::tempdir().unwrap();
        for path in ["a/data/first", "b/data/second"] {
            fs::create_dir_all(directory.path().join(path)).unwrap();
        }
        let [paths, omissions] = read_during_exchange(directory.path(), "a/data", ["a", "b"]);
        assert_eq!(paths, ["", "a", "a/data", "a/data/first", "b", "b/data", "b/data/second"]);
        assert!(omissions.is_empty(), "{omissions:?}");
        let [paths, omissions] = read_during_exchange(directory.path(), "a", ["a", "b"]);
        assert_eq!(paths, ["", "a", "b"]);
        assert_eq!(omissions, ["a", "b"]);
    }

    #[test]
    fn tree_with_more_parents_than_descriptors_is_complete() {
        let directory = tempfile::tempdir().unwrap();
        let parent_count = 3 * MAX_RETAINED_PARENTS;
        for index in 0..parent_count {
            fs::create_dir_all(directory.path().join(format!("{index}/a/b"))).unwrap();
        }
        let [paths, omissions] = read_during_exchange(directory.path(), "absent", ["", ""]);
        assert_eq!((paths.len(), omissions.len()), (1 + 3 * parent_count, 0));
    }

    /// HANG-59: through a mount, a source can contain its destination.
    #[test]
    fn destination_inside_the_source_is_omitted() {
        let directory = tempfile::tempdir().unwrap();
        for source in ["tree", "other"] {
            let (path, marker) = (directory.path().join(source), crate::import::MARKER_XATTR);
            fs::create_dir_all(path.join("child")).unwrap();
            let value = format!(r#"{{"source":"{source}","saved_count":0}}"#);
            match rustix::fs::setxattr(
                path,
                marker,
                value.as_bytes(),
                rustix::fs::XattrFlags::empty(),
            ) {
                Err(Errno::NOTSUP) => {
                    return eprintln!("SKIPPED: TMPDIR has no extended attributes");
                }
                result => result.unwrap(),
            }
        }
        let [paths, omissions] = read_during_exchange(directory.path(), "absent", ["", ""]);
        assert_eq!(paths, ["", "other", "other/child"]);
        assert_eq!(omissions, ["tree"]);
    }

    /// WRONG-56.
    #[test]
    fn name_that_is_added_during_the_walk_is_a_hard_link() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "late/second"].map(|path| directory.path().join(path));
        fs::create_dir(directory.path().join("late")).unwrap();
        fs::write(&first, "").unwrap();
        let has_old_birth_time = || {
            let generation = Generation::new(&first.metadata().unwrap(), SystemTime::now());
            matches!(generation, Generation::BirthTime(_))
        };
        if first.metadata().unwrap().created().unwrap_or(SystemTime::UNIX_EPOCH)
            == SystemTime::UNIX_EPOCH
        {
            return eprintln!("SKIPPED: TMPDIR has no birth times");
        }
        while !has_old_birth_time() {
            std::thread::sleep(MAX_CLOCK_TICK);
        }
        let mut links = Vec::new();
        let reader =
            TreeReader { root: directory.path(), name: "tree", skips_unsupported_xattrs: true };
        let result = reader.read_entries(|entry| {
            if let EntryContent::HardLink(target) = entry.content {
                links.push([entry.path.clone(), target]);
            }
            if entry.path == b"first" { fs::hard_link(&first, &second) } else { Ok(()) }
        });
        result.unwrap();
        assert_eq!(links, [[&b"late/second"[..], b"first"]]);
    }

    /// WRONG-52.
    #[test]
    fn names_of_one_file_are_linked_or_reported_after_an_unlink() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "late/second"].map(|path| directory.path().join(path));
        fs::create_dir(directory.path().join("late")).unwrap();
        fs::write(&first, "").and_then(|()| fs::hard_link(&first, &second)).unwrap();
        let mut is_linked_or_reported = false;
        let reader =
            TreeReader { root: directory.path(), name: "tree", skips_unsupported_xattrs: true };
        let result = reader.read_entries(|entry| {
            is_linked_or_reported |= match &entry.content {
                EntryContent::Omission(reason) => reason.contains("hard links"),
                content => matches!(content, EntryContent::HardLink(_)),
            };
            if entry.path == b"first" { fs::remove_file(&first) } else { Ok(()) }
        });
        result.unwrap();
        assert!(is_linked_or_reported);
    }
}
