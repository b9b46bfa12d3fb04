//! The threads that call into the mount.

use fuser::Request;
use rustc_hash::FxHashMap;

/// A [`ThreadMap`] keeps an entry until at least this many other threads have got one.
const MIN_RETAINED_THREADS: usize = 16_384;
const MAX_STACK_READ_COUNT: usize = 16;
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

    /// Whether the thread's pending getattr is known to be for a permission check.
    pub fn is_checking_permissions(self) -> bool {
        self.has_kernel_frame(" fuse_permission")
    }

    /// Whether the thread's pending lookup is known to be for a component before the last.
    pub fn is_walking_path(self) -> bool {
        self.has_kernel_frame(" link_path_walk")
    }

    /// Only root can read a kernel stack.
    fn has_kernel_frame(self, function: &str) -> bool {
        for _ in 0..MAX_STACK_READ_COUNT {
            let Ok(stack) = std::fs::read_to_string(format!("/proc/{}/stack", self.0)) else {
                break;
            };
            if stack.contains(" fuse_") {
                return stack.contains(function);
            }
            // The thread has sent its request, but is still running.
            std::thread::yield_now();
        }
        false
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
pub(crate) struct ThreadMap<T> {
    recent: FxHashMap<ThreadId, T>,
    old: FxHashMap<ThreadId, T>,
}

impl<T> Default for ThreadMap<T> {
    fn default() -> Self {
        Self { recent: FxHashMap::default(), old: FxHashMap::default() }
    }
}

impl<T> ThreadMap<T> {
    pub fn insert(&mut self, thread: ThreadId, value: T) -> Option<T> {
        let previous = self.remove(thread);
        if self.recent.len() == MIN_RETAINED_THREADS {
            self.old = std::mem::take(&mut self.recent);
        }
        self.recent.insert(thread, value);
        previous
    }

    pub fn remove(&mut self, thread: ThreadId) -> Option<T> {
        self.recent.remove(&thread).or_else(|| self.old.remove(&thread))
    }
}
