//! The threads that call into the mount.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::LazyLock;

use fuser::Request;

const TYPICAL_STATUS_BYTES: usize = 2048;
pub(crate) const CAP_CHOWN: u64 = 1 << 0;
pub(crate) const CAP_DAC_OVERRIDE: u64 = 1 << 1;
const CAP_DAC_READ_SEARCH: u64 = 1 << 2;
pub(crate) const CAP_FOWNER: u64 = 1 << 3;
pub(crate) const CAP_FSETID: u64 = 1 << 4;
pub(crate) const CAP_SYS_ADMIN: u64 = 1 << 21;
pub(crate) const CAP_SETFCAP: u64 = 1 << 31;
/// The signals whose default action does not end a process.
const NONFATAL_SIGNALS: [i32; 8] = [
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
    libc::SIGURG,
    libc::SIGWINCH,
];

/// FUSE numbers threads in the PID namespace of the mount. If `/proc` is that of an ancestor namespace,
/// the same numbers name unrelated processes there.
pub(crate) static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    let is_usable = ThreadStatus::read_own().is_in_namespace_of_proc();
    if !is_usable {
        tracing::warn!(
            "/proc is not that of the mount's PID namespace, so callers are not inspected"
        );
    }
    is_usable
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ThreadId(pub u32);

/// The capabilities of a user namespace apply only to the inodes whose owner and group it maps.
#[derive(Default)]
pub(crate) struct MappedIds {
    uids: Vec<Range<u64>>,
    gids: Vec<Range<u64>>,
}

impl MappedIds {
    pub fn is_empty(&self) -> bool {
        self.uids.is_empty() || self.gids.is_empty()
    }

    pub fn contains(&self, uid: u32, gid: u32) -> bool {
        self.uids.iter().any(|range| range.contains(&uid.into()))
            && self.gids.iter().any(|range| range.contains(&gid.into()))
    }
}

/// The second column of `map` has the ids of the reader's namespace.
fn parse_id_map(map: &str) -> Vec<Range<u64>> {
    let numbers = Vec::from_iter(map.split_whitespace().flat_map(str::parse::<u64>));
    numbers.chunks_exact(3).map(|line| line[1]..line[1] + line[2]).collect()
}

impl ThreadId {
    /// Stands for every thread outside the PID namespace of the mount.
    pub const UNKNOWN: Self = Self(0);

    pub fn get_current() -> Self {
        Self(rustix::thread::gettid().as_raw_nonzero().get().cast_unsigned())
    }

    /// The status of an unknown thread has no fields.
    pub fn read_status(self) -> io::Result<ThreadStatus> {
        Ok(ThreadStatus(self.read_proc_file("status")?.unwrap_or_default()))
    }

    /// Any user has all capabilities in a user namespace of its own, but only over the ids that it maps.
    pub fn has_uid_map_of_mount(self) -> io::Result<bool> {
        Ok(self.read_proc_file("uid_map")? == read_visible_file("/proc/self/uid_map")?)
    }

    /// Returns the uids that the thread's user namespace maps, or `None` if the thread is unknown or has the
    /// map of the mount.
    pub fn read_mapped_uids(self) -> io::Result<Option<Vec<Range<u64>>>> {
        let Some(map) = self.read_proc_file("uid_map")? else { return Ok(None) };
        if read_visible_file("/proc/self/uid_map")?.as_ref() == Some(&map) {
            return Ok(None);
        }
        Ok(Some(parse_id_map(&map)))
    }

    /// Returns the uids and gids that the thread's user namespace maps, or `None` if the thread is unknown or
    /// has both maps of the mount.
    pub fn read_mapped_ids(self) -> io::Result<Option<MappedIds>> {
        let (uid_map, gid_map) = (self.read_proc_file("uid_map")?, self.read_proc_file("gid_map")?);
        let Some((uid_map, gid_map)) = uid_map.zip(gid_map) else { return Ok(None) };
        if read_visible_file("/proc/self/uid_map")?.as_ref() == Some(&uid_map)
            && read_visible_file("/proc/self/gid_map")?.as_ref() == Some(&gid_map)
        {
            return Ok(None);
        }
        Ok(Some(MappedIds { uids: parse_id_map(&uid_map), gids: parse_id_map(&gid_map) }))
    }

    /// Whether the thread is known to sleep or to have exited.
    pub fn is_descheduled(self) -> bool {
        match self.read_proc_file("status") {
            Ok(Some(text)) => !ThreadStatus(text).get_field("State:").starts_with('R'),
            // `/proc` may only hide the thread.
            Ok(None) => rustix::process::Pid::from_raw(self.0.cast_signed()).is_some_and(|pid| {
                rustix::process::test_kill_process(pid) == Err(rustix::io::Errno::SRCH)
            }),
            Err(_) => false,
        }
    }

    /// Returns the thread's CPU time in clock ticks, or `None` if `/proc` does not show the thread.
    pub fn read_cpu_ticks(self) -> Option<u64> {
        let text = self.read_proc_file(&format!("task/{}/stat", self.0)).ok()??;
        // These are fields 14 and 15 in proc_pid_stat(5). The name before them may contain anything.
        let fields = text.rsplit_once(')')?.1.split_whitespace();
        fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum()
    }

    /// Returns the soft `RLIMIT_FSIZE`, or `None` if `/proc` does not show the thread.
    pub fn read_file_size_limit(self) -> Option<u64> {
        let text = self.read_proc_file("limits").ok()??;
        let limits = text.lines().find_map(|line| line.strip_prefix("Max file size"))?;
        match limits.split_whitespace().next()? {
            "unlimited" => Some(u64::MAX),
            limit => limit.parse().ok(),
        }
    }

    fn read_proc_file(self, file_name: &str) -> io::Result<Option<String>> {
        if !*IS_PROC_USABLE || self == Self::UNKNOWN {
            return Ok(None);
        }
        read_visible_file(&format!("/proc/{}/{file_name}", self.0))
    }
}

/// Returns `None` if `/proc` hides or lacks the file at `path`.
fn read_visible_file(path: &str) -> io::Result<Option<String>> {
    let mut text = Vec::with_capacity(TYPICAL_STATUS_BYTES);
    match File::open(path).and_then(|mut file| file.read_to_end(&mut text)) {
        Ok(_) => Ok(Some(String::from_utf8_lossy(&text).into_owned())),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

impl From<&Request> for ThreadId {
    fn from(request: &Request) -> Self {
        Self(request.pid())
    }
}

#[derive(Default)]
pub(crate) struct ThreadStatus(String);

impl ThreadStatus {
    pub fn read_own() -> Self {
        Self(fs::read_to_string("/proc/self/status").unwrap_or_default())
    }

    pub fn list_groups(&self) -> Vec<u32> {
        self.get_field("Groups:").split_whitespace().flat_map(str::parse).collect()
    }

    /// A request can have another uid, as in `access` or below an overlay filesystem.
    pub fn has_fsuid(&self, uid: u32) -> bool {
        self.get_field("Uid:").split_whitespace().nth(3).map(str::parse) == Some(Ok(uid))
    }

    /// Whether a pending signal ends the process as soon as the thread's system call returns.
    pub fn has_fatal_signal(&self) -> bool {
        let get_mask = |key| self.get_mask(key).unwrap_or(0);
        let pending = get_mask("SigPnd:") | get_mask("ShdPnd:");
        let handled = get_mask("SigBlk:") | get_mask("SigIgn:") | get_mask("SigCgt:");
        let nonfatal: u64 = NONFATAL_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
        pending & !handled & !nonfatal != 0
    }

    /// Whether a capability of the thread overrides permissions. An unknown thread has none.
    pub fn has_permission_override(&self, is_read_only: bool) -> bool {
        let mask = CAP_DAC_OVERRIDE | if is_read_only { CAP_DAC_READ_SEARCH } else { 0 };
        self.get_mask("CapEff:").is_some_and(|capabilities| capabilities & mask != 0)
    }

    /// Whether the thread lacks one of the capabilities in `mask`. Returns false for an unknown thread.
    pub fn lacks_capabilities(&self, mask: u64) -> bool {
        self.get_mask("CapEff:").is_some_and(|capabilities| capabilities & mask != mask)
    }

    pub fn can_open_by_handle(&self) -> bool {
        self.get_mask("CapEff:").is_none_or(|capabilities| capabilities & CAP_DAC_READ_SEARCH != 0)
    }

    fn get_mask(&self, key: &str) -> Option<u64> {
        u64::from_str_radix(self.get_field(key), 16).ok()
    }

    /// Whether the thread is in the PID namespace of `/proc`, and not in a descendant of it.
    fn is_in_namespace_of_proc(&self) -> bool {
        self.get_field("NSpid:").split_whitespace().count() == 1
    }

    fn get_field(&self, key: &str) -> &str {
        self.0.lines().find_map(|line| line.strip_prefix(key)).unwrap_or_default().trim()
    }
}
