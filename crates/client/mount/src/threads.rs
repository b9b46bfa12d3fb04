//! The threads that call into the mount.

use flushline_client_core::RecentMap;
use fuser::Request;

/// A [`ThreadMap`] keeps an entry until at least this many other threads have got one.
const MIN_RETAINED_THREADS: usize = 16_384;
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ThreadId(pub u32);

impl ThreadId {
    /// Stands for every thread outside the PID namespace of the mount.
    pub const UNKNOWN: Self = Self(0);

    /// The status of an unknown thread has no fields.
    pub fn read_status(self) -> ThreadStatus {
        let text = std::fs::read(format!("/proc/{}/status", self.0)).unwrap_or_default();
        ThreadStatus(String::from_utf8_lossy(&text).into_owned())
    }
}

impl From<&Request> for ThreadId {
    fn from(request: &Request) -> Self {
        Self(request.pid())
    }
}

pub(crate) struct ThreadStatus(String);

impl ThreadStatus {
    pub fn list_groups(&self) -> Vec<u32> {
        self.get_field("Groups:").split_whitespace().flat_map(str::parse).collect()
    }

    /// Whether a pending signal ends the process as soon as the thread's system call returns.
    pub fn has_fatal_signal(&self) -> bool {
        let get_mask = |key| u64::from_str_radix(self.get_field(key), 16).unwrap_or(0);
        let pending = get_mask("SigPnd:") | get_mask("ShdPnd:");
        let handled = get_mask("SigBlk:") | get_mask("SigIgn:") | get_mask("SigCgt:");
        let nonfatal: u64 = NONFATAL_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
        pending & !handled & !nonfatal != 0
    }

    /// True while the thread waits for a kernel lock, but not while it waits for a FUSE reply.
    pub fn is_uninterruptible(&self) -> bool {
        self.get_field("State:").starts_with('D')
    }

    fn get_field(&self, key: &str) -> &str {
        self.0.lines().find_map(|line| line.strip_prefix(key)).unwrap_or_default().trim()
    }
}

/// State of the current system call of each thread. The kernel does not report that a thread has
/// exited, so old entries are dropped.
pub(crate) type ThreadMap<T> = RecentMap<ThreadId, T, MIN_RETAINED_THREADS>;
