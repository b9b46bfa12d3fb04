//! Length-prefixed messages over a Unix socket.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

use flushline_disk::MAX_TRANSFER_BYTES;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

const LINK_VERSION: u8 = 1;
const LENGTH_BYTES: usize = 4;
const MAX_MESSAGE_BYTES: usize = MAX_TRANSFER_BYTES as usize + 1024;
const RECEIVE_BYTES: usize = 1 << 18;
/// The capacity that an empty buffer keeps: enough for the write of a table.
const MAX_IDLE_BUFFER_BYTES: usize = 4 << 20;

pub struct Channel {
    stream: Arc<UnixStream>,
    input: Vec<u8>,
    output: Vec<u8>,
    sent_bytes: usize,
}

impl Channel {
    pub fn new(stream: UnixStream) -> Self {
        Self { stream: Arc::new(stream), input: Vec::new(), output: Vec::new(), sent_bytes: 0 }
    }

    pub fn socket(&self) -> &Arc<UnixStream> {
        &self.stream
    }

    pub fn queue_message(&mut self, message: &impl Serialize) {
        append_message(&mut self.output, message);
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
        self.output.shrink_to(MAX_IDLE_BUFFER_BYTES);
        self.sent_bytes = 0;
        Ok(())
    }

    /// Passes each message that has arrived to `handle`, without blocking.
    pub fn receive_messages<T: DeserializeOwned>(
        &mut self,
        handle: impl FnMut(T),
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
        self.input.drain(..decode_messages(&self.input, handle)?);
        if self.input.is_empty() {
            self.input.shrink_to(MAX_IDLE_BUFFER_BYTES);
        }
        Ok(())
    }
}

pub fn append_message(buffer: &mut Vec<u8>, message: &impl Serialize) {
    buffer.extend([0; LENGTH_BYTES]);
    let start = buffer.len();
    flushline_protocol::codec::encode_into(message, buffer);
    let length = (buffer.len() - start) as u32;
    buffer[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
}

/// Passes each complete message of `bytes` to `handle`, and returns their total length.
pub fn decode_messages<T: DeserializeOwned>(
    bytes: &[u8],
    mut handle: impl FnMut(T),
) -> io::Result<usize> {
    let mut remainder = bytes;
    while let Some((prefix, body)) = remainder.split_first_chunk()
        && let Some((message, next)) = body.split_at_checked(decode_length(*prefix)?)
    {
        handle(flushline_protocol::codec::decode(message).map_err(io::Error::other)?);
        remainder = next;
    }
    Ok(bytes.len() - remainder.len())
}

/// Blocks until one message has arrived.
pub fn read_message<T: DeserializeOwned>(mut socket: &UnixStream) -> io::Result<T> {
    let mut prefix = [0; LENGTH_BYTES];
    socket.read_exact(&mut prefix)?;
    let mut message = vec![0; decode_length(prefix)?];
    socket.read_exact(&mut message)?;
    flushline_protocol::codec::decode(&message).map_err(io::Error::other)
}

fn decode_length(prefix: [u8; LENGTH_BYTES]) -> io::Result<usize> {
    match u32::from_le_bytes(prefix) as usize {
        length @ ..=MAX_MESSAGE_BYTES => Ok(length),
        length => Err(io::Error::other(format!("length {length} exceeds {MAX_MESSAGE_BYTES}"))),
    }
}

pub fn send_file(socket: &UnixStream, file: &File) -> io::Result<()> {
    let (descriptors, mut space) =
        ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)));
    rustix::net::sendmsg(
        socket,
        &[IoSlice::new(&[LINK_VERSION])],
        &mut control,
        SendFlags::NOSIGNAL,
    )?;
    Ok(())
}

/// Blocks until the file of [`send_file`] has arrived.
pub fn receive_file(socket: &UnixStream) -> io::Result<File> {
    let (mut version, mut space) =
        ([0], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    rustix::net::recvmsg(
        socket,
        &mut [IoSliceMut::new(&mut version)],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    )?;
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) if version == [LINK_VERSION] => files.next(),
        _ => None,
    });
    let message = format!("the host closed the disk link or does not use version {LINK_VERSION}");
    file.map(File::from).ok_or(io::Error::other(message))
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

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn buffers_shrink_after_a_large_message() {
        let sockets = <[_; 2]>::from(UnixStream::pair().unwrap());
        let [mut sender, mut receiver] = sockets.map(Channel::new);
        let expected = Bytes::from(vec![7; 2 * MAX_IDLE_BUFFER_BYTES]);
        sender.queue_message(&expected);
        let mut actual = None;
        while actual.is_none() {
            sender.send_output(SendFlags::DONTWAIT).unwrap();
            receiver.receive_messages(|message: Bytes| actual = Some(message)).unwrap();
        }
        assert!(actual == Some(expected));
        assert!(sender.output.capacity() <= MAX_IDLE_BUFFER_BYTES);
        assert!(receiver.input.capacity() <= MAX_IDLE_BUFFER_BYTES);
    }
}
