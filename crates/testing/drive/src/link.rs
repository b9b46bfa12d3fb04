//! The server's end of a simulated disk.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use flushline_device::{AsyncDevice, IoCompletion, IoRequest};
use rustix::event::epoll;
use rustix::net::SendFlags;

use crate::channel::{Channel, read_message, receive_file, with_short_path};
use crate::fast_path::{FastPath, Greeting};
use crate::ring::Ring;

pub struct DiskLink {
    channel: Channel,
    fast_path: FastPath,
    /// Combines the socket, the flush timer and the reader of the base into one descriptor.
    epoll: OwnedFd,
    capacity_bytes: u64,
}

impl DiskLink {
    /// Attaches to a [`DriveHost`](crate::DriveHost), which first fences the previous process.
    /// Blocks while the drive has no power.
    pub fn connect(socket_path: &Path) -> io::Result<Self> {
        let socket = with_short_path(socket_path, |path| UnixStream::connect(path))?;
        let ring = Ring::map_file(&receive_file(&socket)?)?;
        let greeting @ Greeting { capacity_bytes, .. } = read_message(&socket)?;
        let fast_path = FastPath::new(greeting, ring)?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let base_reader = fast_path.base_reader.as_ref().map(AsFd::as_fd);
        for source in [socket.as_fd(), fast_path.timer()].into_iter().chain(base_reader) {
            epoll::add(&epoll, source, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
        }
        Ok(Self { channel: Channel::new(socket), fast_path, epoll, capacity_bytes })
    }
}

impl AsyncDevice for DiskLink {
    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    fn submit_batch(
        &mut self,
        requests: &mut Vec<IoRequest>,
        completions: &mut Vec<IoCompletion>,
    ) -> io::Result<()> {
        self.fast_path.submit_batch(requests, completions)?;
        requests.drain(..).for_each(|request| self.channel.queue_message(&request));
        self.channel.send_output(SendFlags::empty())
    }

    fn drain_completions(&mut self, completions: &mut Vec<IoCompletion>) -> io::Result<()> {
        self.channel.receive_messages(|completion: IoCompletion| {
            self.fast_path.handle_host_completion(completion.id);
            completions.push(completion);
        })?;
        if let Some(reader) = &mut self.fast_path.base_reader {
            reader.drain_completions(completions)?;
        }
        self.fast_path.complete_due_flushes(completions)
    }
}

impl AsFd for DiskLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}
