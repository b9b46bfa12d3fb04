//! Starts a host, and uses a link synchronously.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use flushline_device::AsyncDevice;
use flushline_disk::{AtomicUnit, IoCompletion};
use flushline_drive::{DriveConfig, HostConfig, Latency};
use flushline_protocol::Timestamp;
use rustix::event::{PollFd, PollFlags, poll};

pub fn build_host_config(directory: &Path, flush_latency: Latency) -> HostConfig {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    let (atomic_unit, transfer_latency) = (AtomicUnit::Bytes512, Latency::ZERO);
    HostConfig {
        drive: DriveConfig { atomic_unit, flush_latency, transfer_latency, seed: 1 },
        socket_path: directory.join("socket"),
        crash_directory: directory.join("crashes"),
        spill_directory: directory.to_owned(),
        read_clock: || Timestamp(0) + START.elapsed(),
    }
}

/// Returns false if the descriptor stays unreadable for `timeout`.
pub fn wait_for_completions(
    link: &mut dyn AsyncDevice,
    completions: &mut Vec<IoCompletion>,
    timeout: Duration,
) -> bool {
    let descriptors = &mut [PollFd::from_borrowed_fd(link.as_fd(), PollFlags::IN)];
    let is_readable = poll(descriptors, Some(&timeout.try_into().unwrap())).unwrap() > 0;
    if is_readable {
        link.drain_completions(completions).unwrap();
    }
    is_readable
}
