//! The server's end of its disk.

use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use flushline_disk::{AsyncFileDevice, FileDevice, IoCompletion, IoRequest};
use rustix::net::SendFlags;

use crate::channel::{Channel, with_short_path};

/// An asynchronous disk for an event loop. Register its descriptor for readability; edge-triggered
/// registration works. An error means that the disk is gone and the process must exit.
pub struct DiskLink {
    backend: Backend,
    capacity_bytes: u64,
}

enum Backend {
    File(AsyncFileDevice),
    Host(Channel),
}

impl DiskLink {
    /// Opens and locks a real file or block device.
    pub fn open_file(path: &Path) -> io::Result<Self> {
        let device = AsyncFileDevice::start(FileDevice::open(path)?)?;
        Ok(Self { capacity_bytes: device.capacity_bytes(), backend: Backend::File(device) })
    }

    /// Attaches to a [`DriveHost`](crate::DriveHost), which first fences the previous process.
    /// Blocks while the drive has no power.
    pub fn connect(socket_path: &Path) -> io::Result<Self> {
        let mut stream = with_short_path(socket_path, |path| UnixStream::connect(path))?;
        let mut capacity = [0; 8];
        stream.read_exact(&mut capacity)?;
        let backend = Backend::Host(Channel::new(stream));
        Ok(Self { capacity_bytes: u64::from_le_bytes(capacity), backend })
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Submits and removes all `requests`. Commands that complete at once are appended to
    /// `completions`, and the descriptor does not signal them: handle them before the next wait.
    pub fn submit_batch(
        &mut self,
        requests: &mut Vec<IoRequest>,
        completions: &mut Vec<IoCompletion>,
    ) -> io::Result<()> {
        completions.reserve(requests.len());
        match &mut self.backend {
            Backend::File(device) => requests.drain(..).for_each(|request| device.submit(request)),
            Backend::Host(channel) => {
                requests.drain(..).for_each(|request| channel.queue_message(&request));
                channel.send_output(SendFlags::empty())?;
            }
        }
        Ok(())
    }

    /// Appends every waiting completion to `completions`, without blocking.
    pub fn drain_completions(&mut self, completions: &mut Vec<IoCompletion>) -> io::Result<()> {
        match &mut self.backend {
            Backend::File(device) => device.drain_completions(completions),
            Backend::Host(channel) => {
                channel.receive_messages(|message| completions.push(message))?
            }
        }
        Ok(())
    }
}

impl AsFd for DiskLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match &self.backend {
            Backend::File(device) => device.as_fd(),
            Backend::Host(channel) => channel.as_fd(),
        }
    }
}

impl AsRawFd for DiskLink {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}
