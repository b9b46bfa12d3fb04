//! Tells which FUSE write requests belong to one write call, from the caller's counters in procfs.

use std::fs;
use std::sync::LazyLock;

/// The kernel splits a call only after 256 segments, and each segment of a loop device has at least
/// 512 bytes. So a shorter request of a loop device is the last one of its call.
pub const MIN_SPLIT_LOOP_REQUEST_BYTES: usize = 256 * 512;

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

/// Requests with different ids belong to different calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallId {
    pub thread_id: u32,
    /// Advances when a synchronous system call returns, and never for asynchronous I/O.
    pub finished_write_count: u64,
    /// Advances when any call begins, if `HAS_CALL_ACCOUNTING`.
    pub submitted_bytes: u64,
    /// Whether requests with equal ids are known to belong to one call.
    pub is_unique: bool,
}

/// `thread_id` must be waiting for the reply to a write request. It is 0 for a thread outside our
/// PID namespace.
pub fn identify_call(thread_id: u32) -> CallId {
    let read_thread_file = |name| {
        let path = HAS_OWN_PROCFS.then(|| format!("/proc/{thread_id}/task/{thread_id}/{name}"))?;
        fs::read_to_string(path).ok()
    };
    let Some(counters) = read_thread_file("io") else {
        return CallId { thread_id, ..CallId::default() };
    };
    let get_counter = |prefix| {
        counters.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok()).unwrap_or(0)
    };
    let submitted_bytes = if *HAS_CALL_ACCOUNTING { get_counter("write_bytes: ") } else { 0 };
    let is_unique = submitted_bytes > 0
        || read_thread_file("syscall")
            .and_then(|text| text.split(' ').next()?.parse().ok())
            .is_some_and(|number| SYNCHRONOUS_WRITE_CALLS.contains(&number));
    CallId { thread_id, finished_write_count: get_counter("syscw: "), submitted_bytes, is_unique }
}
