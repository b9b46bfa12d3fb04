//! Length-prefixed messages over a Unix socket.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use flushline_disk::MAX_TRANSFER_BYTES;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

const LENGTH_BYTES: usize = 4;
const MAX_MESSAGE_BYTES: usize = MAX_TRANSFER_BYTES as usize + 1024;
const RECEIVE_BYTES: usize = 1 << 18;

pub struct Channel {
    stream: UnixStream,
    input: Vec<u8>,
    output: Vec<u8>,
    sent_bytes: usize,
}

impl Channel {
    pub fn new(stream: UnixStream) -> Self {
        Self { stream, input: Vec::new(), output: Vec::new(), sent_bytes: 0 }
    }

    pub fn queue_message(&mut self, message: &impl Serialize) {
        self.output.extend([0; LENGTH_BYTES]);
        let start = self.output.len();
        flushline_protocol::codec::encode_into(message, &mut self.output);
        let length = (self.output.len() - start) as u32;
        self.output[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Sends queued messages: all of them, unless `flags` has `DONTWAIT` and the socket is full.
    pub fn send_output(&mut self, flags: SendFlags) -> io::Result<()> {
        while self.sent_bytes < self.output.len() {
            match rustix::net::send(
                &self.stream,
                &self.output[self.sent_bytes..],
                flags | SendFlags::NOSIGNAL,
            ) {
                Err(Errno::AGAIN) => return Ok(()),
                Err(Errno::INTR) => {}
                result => self.sent_bytes += result?,
            }
        }
        self.output.clear();
        self.sent_bytes = 0;
        Ok(())
    }

    /// Passes each message that has arrived to `handle`, without blocking.
    pub fn receive_messages<T: DeserializeOwned>(
        &mut self,
        mut handle: impl FnMut(T),
    ) -> io::Result<()> {
        loop {
            self.input.reserve(RECEIVE_BYTES);
            match rustix::net::recv(
                &self.stream,
                spare_capacity(&mut self.input),
                RecvFlags::DONTWAIT,
            ) {
                Ok((0, _)) => return Err(io::Error::other("the disk link was closed")),
                Err(Errno::AGAIN) => break,
                result => result?,
            };
            if self.input.len() < self.input.capacity() {
                break;
            }
        }
        let mut remainder = &self.input[..];
        while let Some((length, body)) = remainder.split_first_chunk() {
            let length = u32::from_le_bytes(*length) as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(io::Error::other(format!(
                    "message length {length} exceeds {MAX_MESSAGE_BYTES}"
                )));
            }
            let Some((message, next)) = body.split_at_checked(length) else { break };
            handle(flushline_protocol::codec::decode(message).map_err(io::Error::other)?);
            remainder = next;
        }
        self.input.drain(..self.input.len() - remainder.len());
        Ok(())
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

/// Calls `open` with an alias of `path` that fits the 108 bytes of a socket address.
pub fn with_short_path<T>(path: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let open_alias = || {
        let path = std::path::absolute(path)?;
        let (directory, name) =
            path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        let directory = File::open(directory)?;
        open(&Path::new(&format!("/proc/self/fd/{}", directory.as_raw_fd())).join(name))
    };
    open_alias().map_err(|error: io::Error| {
        io::Error::new(error.kind(), format!("{}: {error}", path.display()))
    })
}
