//! Detects state that a service keeps outside its simulated disk, where no power loss affects it.
//!
//! A log there is harmless. What voids a test is a file that a ready node writes, and that any machine
//! reads or maps after that node has lost power.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use nix::sys::fanotify::{EventFFlags, Fanotify, FanotifyEvent, InitFlags, MarkFlags, MaskFlags};
use procfs::process::{MMPermissions, MMapPath, Process, all_processes_with_root};
use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::node_set::NodeSet;

/// The mounts below these hold no files, or are private to a boot.
const IGNORED_DIRECTORIES: [&str; 4] = ["/proc", "/sys", "/dev", "/run"];
/// The prefixes of the directories in which Python caches modules, and a JVM publishes its counters.
const RUNTIME_DIRECTORIES: [&str; 2] = ["__pycache__", "hsperfdata_"];
/// A read through a mapping raises no `FAN_ACCESS`.
const READ_EVENTS: MaskFlags = MaskFlags::FAN_ACCESS.union(MaskFlags::FAN_CLOSE_NOWRITE);
const WRITE_EVENTS: MaskFlags = MaskFlags::FAN_MODIFY.union(MaskFlags::FAN_CLOSE_WRITE);
/// That many reads empty a full queue of events.
const MAX_READ_COUNT: usize = 100;

/// The device, the inode number and the creation time.
type FileId = (u64, u64, Option<SystemTime>);

#[derive(Default)]
struct Writers {
    nodes: NodeSet,
    /// One of `nodes` that has lost power since its write.
    unpowered_node: Option<usize>,
}

pub struct OutsideFiles {
    fanotify: Fanotify,
    /// The node of each watched mount. Each machine has its own copies of the mounts.
    nodes_by_mount: HashMap<u64, usize>,
    written_files: HashMap<FileId, Writers>,
    /// The first file that was read after the power loss of its writer, and that writer.
    pub surviving_file: Option<(PathBuf, usize)>,
}

impl OutsideFiles {
    pub fn new() -> nix::Result<Self> {
        let flags = InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        let file_flags =
            EventFFlags::O_CLOEXEC | EventFFlags::O_NONBLOCK | EventFFlags::O_LARGEFILE;
        let (nodes_by_mount, written_files, surviving_file) = Default::default();
        Ok(Self {
            fanotify: Fanotify::init(flags, file_flags)?,
            nodes_by_mount,
            written_files,
            surviving_file,
        })
    }

    /// Watches the mounts of machine `index`, in whose namespace `pid` is, except those below `sandbox`.
    pub fn add_machine(&mut self, index: usize, pid: u32, sandbox: &Path) -> anyhow::Result<()> {
        let (root, sandbox) =
            (File::open(format!("/proc/{pid}/root"))?, fs::canonicalize(sandbox)?);
        for mount in Process::new(pid as i32)?.mountinfo()? {
            let mut ignored = IGNORED_DIRECTORIES.iter().map(Path::new).chain([&*sandbox]);
            // The path of a network or FUSE mount can block, and that of an automount would trigger it.
            let is_local =
                !["fuse", "nfs", "autofs"].iter().any(|it| mount.fs_type.starts_with(it));
            if is_local && !ignored.any(|path| mount.mount_point.starts_with(path)) {
                let path = Path::new(".").join(mount.mount_point.strip_prefix("/")?);
                let mask = READ_EVENTS | WRITE_EVENTS;
                let flags = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_MOUNT;
                // It fails for a mount that another one covers.
                _ = self.fanotify.mark(flags, mask, &root, Some(&path));
                self.nodes_by_mount.insert(mount.mnt_id as u64, index);
            }
        }
        Ok(())
    }

    /// `ready_times` says since when each node has been ready under load.
    pub fn collect_accesses(&mut self, ready_times: &[Option<SystemTime>]) {
        for _ in 0..MAX_READ_COUNT {
            let Ok(events) = self.fanotify.read_events() else { return };
            for event in events {
                self.add_access(&event, ready_times);
            }
        }
    }

    fn add_access(
        &mut self,
        event: &FanotifyEvent,
        ready_times: &[Option<SystemTime>],
    ) -> Option<()> {
        let (file, is_write) = (event.fd()?, event.mask().intersects(WRITE_EVENTS));
        if !is_write && self.written_files.is_empty() {
            return None;
        }
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let metadata = fs::metadata(&link).ok().filter(fs::Metadata::is_file)?;
        let id = identify_file(&metadata);
        if event.mask().intersects(READ_EVENTS) {
            self.add_read(id, || fs::read_link(&link).ok());
        }
        let mount_id = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?.stx_mnt_id;
        let index = *self.nodes_by_mount.get(&mount_id)?;
        // The end of a mapping raises only `FAN_CLOSE_WRITE`, as does a file that was merely opened.
        if is_write && metadata.modified().ok()? > (*ready_times.get(index)?)? {
            self.add_write(id, index);
        }
        Some(())
    }

    fn add_read(&mut self, id: FileId, get_path: impl FnOnce() -> Option<PathBuf>) {
        if let Some(index) = self.written_files.get(&id).and_then(|it| it.unpowered_node)
            && let Some(path) = get_path().filter(|path| !is_runtime_file(path))
        {
            self.surviving_file.get_or_insert((path, index));
        }
    }

    fn add_write(&mut self, id: FileId, index: usize) {
        let writers = self.written_files.entry(id).or_default();
        writers.nodes = writers.nodes | NodeSet::from_iter([index]);
    }

    /// A mapping raises no event, so each of the ready node `index` counts as a read, and a shared and writable
    /// one as a write. `proc_path` is the node's procfs. This can wait for a stalled disk.
    pub fn inspect_mappings(&mut self, index: usize, proc_path: &Path) {
        let processes = all_processes_with_root(proc_path).into_iter().flatten().flatten();
        let maps = processes.flat_map(|process| process.maps()).flatten();
        let files = BTreeSet::from_iter(maps.filter_map(|map| match map.pathname {
            MMapPath::Path(path) if !IGNORED_DIRECTORIES.iter().any(|it| path.starts_with(it)) => {
                Some((path, map.perms.contains(MMPermissions::SHARED | MMPermissions::WRITE)))
            }
            _ => None,
        }));
        for (path, is_writable) in files {
            let Ok(id) = fs::metadata(&path).map(|it| identify_file(&it)) else { continue };
            self.add_read(id, || Some(path));
            if is_writable {
                self.add_write(id, index);
            }
        }
    }

    /// All accesses of the boot that has ended must have been collected.
    pub fn add_power_loss(&mut self, index: usize) {
        self.nodes_by_mount.retain(|_, node| *node != index);
        let files = self.written_files.values_mut().filter(|it| it.nodes.contains(index));
        files.for_each(|writers| _ = writers.unpowered_node.get_or_insert(index));
    }
}

fn identify_file(metadata: &fs::Metadata) -> FileId {
    (metadata.dev(), metadata.ino(), metadata.created().ok())
}

fn is_runtime_file(path: &Path) -> bool {
    let mut names = path.iter().map(|name| name.to_string_lossy());
    names.any(|name| RUNTIME_DIRECTORIES.iter().any(|prefix| name.starts_with(prefix)))
}
