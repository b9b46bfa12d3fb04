//! Tells which FUSE write requests belong to one write call, from the caller's counters in procfs.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// The block layer splits a write to a loop device only after 128 segments of at least 512 bytes, and
/// FUSE after 256. So a write that begins with a shorter request has no other one.
pub const MIN_SPLIT_LOOP_REQUEST_BYTES: usize = 128 * 512;
/// A thread that has sent a request soon sleeps, and only then shows its system call.
pub const SLEEP_TIMEOUT: Duration = Duration::from_secs(1);

/// From Linux 6.15 on, FUSE adds each call to the thread's `write_bytes` before its first request,
/// and a loop device makes one call for a whole command instead of one for each page.
pub static HAS_CALL_ACCOUNTING: LazyLock<bool> = LazyLock::new(|| {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let numbers = release.split(['.', '-']).take(2).map_while(|number| number.parse::<u32>().ok());
    numbers.ge([6, 15])
});

/// Whether procfs uses the thread ids that FUSE reports, which are those of our PID namespace.
static HAS_OWN_PROCFS: LazyLock<bool> = LazyLock::new(|| {
    fs::read_link("/proc/self").is_ok_and(|id| id.as_os_str() == &*std::process::id().to_string())
});

const SYNCHRONOUS_WRITE_CALLS: [libc::c_long; 5] =
    [libc::SYS_write, libc::SYS_pwrite64, libc::SYS_writev, libc::SYS_pwritev, libc::SYS_pwritev2];

/// Each waits for its writes, but makes several write calls.
const COPY_CALLS: [libc::c_long; 3] =
    [libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range];

/// Whether the sender of a write request waits for the reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writer {
    Synchronous,
    Asynchronous,
    /// A kernel thread, or one that this process may not inspect.
    Unknown,
}

/// Requests with different counters belong to different calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallId {
    pub thread_id: u32,
    /// Advances when a synchronous system call returns, and never for asynchronous I/O.
    pub finished_write_count: u64,
    /// Advances when any call begins, if `HAS_CALL_ACCOUNTING`.
    pub submitted_bytes: u64,
    /// Whether requests with equal counters are known to belong to one call.
    pub is_unique: bool,
    /// Such as that of a loop device.
    pub is_kernel_thread: bool,
    /// Whether the call is known to have no other request.
    pub is_single_request: bool,
    /// The thread does not wait for the request, so its counters may be those of a later call.
    pub is_asynchronous: bool,
}

impl CallId {
    pub fn has_same_counters(&self, other: &Self) -> bool {
        let get_counters = |id: &Self| (id.thread_id, id.finished_write_count, id.submitted_bytes);
        get_counters(self) == get_counters(other)
    }
}

fn read_thread_file(thread_id: u32, name: &str) -> Option<String> {
    let path = HAS_OWN_PROCFS.then(|| format!("/proc/{thread_id}/task/{thread_id}/{name}"))?;
    Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned())
}

/// Returns the words that describe the system call in which `thread_id` waits, beginning with its number.
fn read_system_call(thread_id: u32, timeout: Duration) -> Option<Vec<String>> {
    let deadline = Instant::now() + timeout;
    loop {
        let text = read_thread_file(thread_id, "syscall")?;
        if !text.starts_with("running") || Instant::now() > deadline {
            return Some(text.split(' ').map(String::from).collect());
        }
        std::thread::yield_now();
    }
}

fn is_one_of(words: &[String], numbers: &[libc::c_long]) -> bool {
    words[0].parse().is_ok_and(|number| numbers.contains(&number))
}

/// Returns the length of the call of `thread_id`, if that is a `write` or a `pwrite`.
pub fn read_write_length(thread_id: u32) -> Option<usize> {
    let words = read_system_call(thread_id, SLEEP_TIMEOUT)?;
    let length = usize::from_str_radix(words.get(3)?.strip_prefix("0x")?, 16).ok();
    length.filter(|_| is_one_of(&words, &[libc::SYS_write, libc::SYS_pwrite64]))
}

/// A thread that is still running after `timeout` counts as asynchronous.
pub fn classify_writer(thread_id: u32, timeout: Duration) -> Writer {
    let Some(words) = read_system_call(thread_id, timeout) else { return Writer::Unknown };
    if is_one_of(&words, &SYNCHRONOUS_WRITE_CALLS) || is_one_of(&words, &COPY_CALLS) {
        Writer::Synchronous
    } else if is_kernel_thread(thread_id) {
        Writer::Unknown
    } else {
        Writer::Asynchronous
    }
}

/// `thread_id` must be waiting for the reply to a write request. It is 0 for a thread outside our
/// PID namespace.
pub fn identify_call(thread_id: u32) -> CallId {
    let Some(counters) = read_thread_file(thread_id, "io") else {
        return CallId { thread_id, ..CallId::default() };
    };
    let get_counter = |prefix| {
        counters.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok()).unwrap_or(0)
    };
    let submitted_bytes = if *HAS_CALL_ACCOUNTING { get_counter("write_bytes: ") } else { 0 };
    let is_unique = submitted_bytes > 0
        || read_system_call(thread_id, SLEEP_TIMEOUT)
            .is_some_and(|words| is_one_of(&words, &SYNCHRONOUS_WRITE_CALLS));
    CallId {
        thread_id,
        finished_write_count: get_counter("syscw: "),
        submitted_bytes,
        is_unique,
        is_kernel_thread: is_kernel_thread(thread_id),
        is_single_request: false,
        is_asynchronous: false,
    }
}

/// The flags are the seventh field after the name, which can contain any character.
fn is_kernel_thread(thread_id: u32) -> bool {
    let stat_text = read_thread_file(thread_id, "stat").unwrap_or_default();
    let flags = stat_text.rsplit(')').next().and_then(|text| text.split_whitespace().nth(6));
    flags
        .and_then(|text| text.parse::<u32>().ok())
        .is_some_and(|flags| flags & libc::PF_KTHREAD as u32 != 0)
}
