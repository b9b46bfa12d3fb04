//! Detects state that a service keeps outside its simulated disk, where no power loss affects it.
//!
//! A log there is harmless. What voids a test is a file that a ready node writes, and that any machine
//! reads after that node has lost power.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use procfs::process::Process;
use rustix::fs::{AtFlags, StatxFlags, statx};

/// The mounts below these hold no files, or are private to a boot.
const IGNORED_DIRECTORIES: [&str; 4] = ["/proc", "/sys", "/dev", "/run"];
/// Python fills this cache whenever it first imports a module.
const BYTECODE_DIRECTORY: &str = "__pycache__";
/// That many reads empty a full queue of events.
const MAX_READ_COUNT: usize = 100;

/// The device, the inode number and the creation time.
type FileId = (u64, u64, Option<SystemTime>);

pub struct OutsideFiles {
    fanotify: Fanotify,
    /// The node of each watched mount. Each machine has its own copies of the mounts.
    nodes_by_mount: HashMap<u64, usize>,
    /// With the node that has written each, and whether that has lost power since.
    written_files: HashMap<FileId, (usize, bool)>,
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
                let mask =
                    MaskFlags::FAN_ACCESS | MaskFlags::FAN_MODIFY | MaskFlags::FAN_CLOSE_WRITE;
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
                event.fd().and_then(|file| self.add_access(file, event.mask(), ready_times));
            }
        }
    }

    fn add_access(
        &mut self,
        file: BorrowedFd,
        mask: MaskFlags,
        ready_times: &[Option<SystemTime>],
    ) -> Option<()> {
        let is_write = mask.intersects(MaskFlags::FAN_MODIFY | MaskFlags::FAN_CLOSE_WRITE);
        if !is_write && self.written_files.is_empty() {
            return None;
        }
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let metadata = fs::metadata(&link).ok().filter(fs::Metadata::is_file)?;
        let id = (metadata.dev(), metadata.ino(), metadata.created().ok());
        if let Some(&(index, true)) = self.written_files.get(&id)
            && mask.contains(MaskFlags::FAN_ACCESS)
            && let Ok(path) = fs::read_link(&link)
            && !path.iter().any(|component| component == BYTECODE_DIRECTORY)
        {
            self.surviving_file.get_or_insert((path, index));
        }
        let mount_id = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?.stx_mnt_id;
        let index = *self.nodes_by_mount.get(&mount_id)?;
        // A write through a mapping shows only in the modification time, at the close.
        if is_write && metadata.modified().ok()? > (*ready_times.get(index)?)? {
            self.written_files.entry(id).or_insert((index, false));
        }
        Some(())
    }

    /// All accesses of the boot that has ended must have been collected.
    pub fn add_power_loss(&mut self, index: usize) {
        self.nodes_by_mount.retain(|_, node| *node != index);
        self.written_files.values_mut().for_each(|file| file.1 |= file.0 == index);
    }
}
