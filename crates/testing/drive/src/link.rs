//! The server's end of its disk.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use flushline_disk::{AsyncFileDevice, FileDevice, IoCompletion, IoRequest};
use rustix::event::epoll;
use rustix::net::SendFlags;

use crate::channel::{Channel, read_message, receive_file, with_short_path};
use crate::fast_path::{FastPath, Greeting};
use crate::ring::Ring;

/// An asynchronous disk for an event loop. Register its descriptor for readability; edge-triggered
/// registration works. An error means that the disk is gone and the process must exit.
pub struct DiskLink {
    backend: Backend,
    capacity_bytes: u64,
}

enum Backend {
    File(AsyncFileDevice),
    Host {
        channel: Channel,
        fast_path: Box<FastPath>,
        /// Combines the socket and the flush timer into one descriptor.
        epoll: OwnedFd,
    },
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
        let socket = with_short_path(socket_path, |path| UnixStream::connect(path))?;
        let ring = Ring::map_file(&receive_file(&socket)?)?;
        let greeting @ Greeting { capacity_bytes, .. } = read_message(&socket)?;
        let fast_path = Box::new(FastPath::new(greeting, ring)?);
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for source in [socket.as_fd(), fast_path.timer()] {
            epoll::add(&epoll, source, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
        }
        let backend = Backend::Host { channel: Channel::new(socket), fast_path, epoll };
        Ok(Self { capacity_bytes, backend })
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
        match &mut self.backend {
            Backend::File(device) => requests.drain(..).for_each(|request| device.submit(request)),
            Backend::Host { channel, fast_path, .. } => {
                fast_path.submit_batch(requests, completions)?;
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
            Backend::Host { channel, fast_path, .. } => {
                channel.receive_messages(|completion: IoCompletion| {
                    fast_path.handle_host_completion(completion.id);
                    completions.push(completion);
                })?;
                fast_path.complete_due_flushes(completions)?;
            }
        }
        Ok(())
    }
}

impl AsFd for DiskLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match &self.backend {
            Backend::File(device) => device.as_fd(),
            Backend::Host { epoll, .. } => epoll.as_fd(),
        }
    }
}

impl AsRawFd for DiskLink {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}
