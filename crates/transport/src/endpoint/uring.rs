//! Prototype: io_uring instead of `epoll_wait`, `recv` and `send`.
//!
//! Each connection has one multishot receive into a shared buffer ring, and a flush submits all sends
//! with one system call. The listener, the waker and the disk stay in the epoll set, which the ring
//! polls. Received bytes have no limit, and a blocked send is retried in each iteration.

#![expect(unsafe_code, reason = "the kernel accesses the buffers of submitted requests")]

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use flushline_protocol::ConnectionId;
use io_uring::types::{BufRingEntry, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};
use memmap2::MmapMut;

use super::{Endpoint, queue_write};

const BUFFER_COUNT: u16 = 512;
const BUFFER_BYTES: usize = 4096;
const SEND_FLAG: u64 = 1 << 62;
const EPOLL_TAG: u64 = u64::MAX;
const CANCEL_TAG: u64 = u64::MAX - 1;

pub(super) struct Ring {
    ring: IoUring,
    entries: MmapMut,
    buffers: MmapMut,
    tail: u16,
    is_epoll_ready: bool,
}

impl Ring {
    fn push_request(&mut self, entry: squeue::Entry) {
        // SAFETY: A send completes within its submission, and other requests borrow no memory.
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            self.ring.submit().expect("the submission queue is valid");
        }
    }

    fn provide_buffer(&mut self, id: u16) {
        let entries = self.entries.as_mut_ptr().cast::<BufRingEntry>();
        // SAFETY: The index is inside the mapping, and the kernel reads only entries before the tail.
        unsafe {
            let entry = &mut *entries.add(usize::from(self.tail % BUFFER_COUNT));
            entry.set_addr(self.buffers[usize::from(id) * BUFFER_BYTES..].as_ptr() as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(id);
            self.tail = self.tail.wrapping_add(1);
            AtomicU16::from_ptr(BufRingEntry::tail(entries).cast_mut())
                .store(self.tail, Ordering::Release);
        }
    }

    pub fn start_receive(&mut self, id: ConnectionId, descriptor: RawFd) {
        self.push_request(opcode::RecvMulti::new(Fd(descriptor), 0).build().user_data(id.0));
    }

    pub fn cancel_receive(&mut self, id: ConnectionId) {
        self.push_request(opcode::AsyncCancel::new(id.0).build().user_data(CANCEL_TAG));
        // Queued requests name the descriptor, which the caller is about to close.
        self.ring.submit().expect("the submission queue is valid");
    }

    fn watch_epoll(&mut self, descriptor: RawFd) {
        let request = opcode::PollAdd::new(Fd(descriptor), libc::POLLIN as u32).multi(true);
        self.push_request(request.build().user_data(EPOLL_TAG));
    }
}

impl Endpoint {
    /// Must precede the first connection, on the thread that uses the endpoint.
    pub fn enable_io_uring(&mut self) -> io::Result<()> {
        let mut builder = IoUring::builder();
        builder.setup_single_issuer().setup_defer_taskrun().setup_submit_all().setup_cqsize(8192);
        let mut ring = Ring {
            ring: builder.build(512)?,
            entries: MmapMut::map_anon(usize::from(BUFFER_COUNT) * size_of::<BufRingEntry>())?,
            buffers: MmapMut::map_anon(usize::from(BUFFER_COUNT) * BUFFER_BYTES)?,
            tail: 0,
            is_epoll_ready: false,
        };
        let address = ring.entries.as_ptr() as u64;
        // SAFETY: The mapping outlives the ring.
        unsafe { ring.ring.submitter().register_buf_ring_with_flags(address, BUFFER_COUNT, 0, 0) }?;
        (0..BUFFER_COUNT).for_each(|id| ring.provide_buffer(id));
        ring.watch_epoll(self.poll.as_raw_fd());
        self.ring = Some(ring);
        Ok(())
    }

    pub(super) fn flush_ring(&mut self) {
        let ring = self.ring.as_mut().expect("io_uring is enabled");
        if self.write_queue.is_empty() {
            return;
        }
        for is_client in [false, true] {
            for id in &self.write_queue {
                let Some(connection) = self.connections.get_mut(id) else { continue };
                if connection.origin.is_client() != is_client {
                    continue;
                }
                assert!(connection.tls.is_none(), "the prototype has no TLS");
                connection.is_write_queued = false;
                let (descriptor, bytes) = (Fd(connection.stream.as_raw_fd()), &connection.output);
                let request = opcode::Send::new(descriptor, bytes.as_ptr(), bytes.len() as u32)
                    .flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
                ring.push_request(request.build().user_data(id.0 | SEND_FLAG));
            }
        }
        self.write_queue.clear();
        ring.ring.submit().expect("the submission queue is valid");
        self.reap_completions();
    }

    pub(super) fn wait_on_ring(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let ring = self.ring.as_mut().expect("io_uring is enabled");
        // Rounded up as by `epoll_wait`. The minimum count also limits the deferred work that runs.
        let timeout_ms = timeout.map_or(1000, |timeout| timeout.as_micros().div_ceil(1000) as u64);
        let timeout_ms = if ring.is_epoll_ready { 0 } else { timeout_ms };
        let min_count = if timeout_ms == 0 { usize::from(BUFFER_COUNT) } else { 1 };
        let timespec = Timespec::from(Duration::from_millis(timeout_ms));
        let arguments = SubmitArgs::new().timespec(&timespec);
        if let Err(error) = ring.ring.submitter().submit_with_args(min_count, &arguments)
            && !matches!(error.raw_os_error(), Some(libc::ETIME | libc::EINTR | libc::EBUSY))
        {
            return Err(error);
        }
        self.input.poll_time = crate::read_clock();
        self.reap_completions();
        self.readiness_events.clear();
        if self.ring.as_mut().is_some_and(|ring| std::mem::take(&mut ring.is_epoll_ready)) {
            self.poll.poll(&mut self.readiness_events, Some(Duration::ZERO))?;
        }
        Ok(())
    }

    fn reap_completions(&mut self) {
        let ring = self.ring.as_mut().expect("io_uring is enabled");
        for completion in ring.ring.completion().collect::<Vec<_>>() {
            let (tag, result, flags) =
                (completion.user_data(), completion.result(), completion.flags());
            let (id, buffer_id) = (ConnectionId(tag & !SEND_FLAG), cqueue::buffer_select(flags));
            if tag == EPOLL_TAG {
                ring.is_epoll_ready = true;
                if !cqueue::more(flags) {
                    ring.watch_epoll(self.poll.as_raw_fd());
                }
            } else if let Some(connection) = self.connections.get_mut(&id) {
                if tag & SEND_FLAG != 0 {
                    if result >= 0 && (result as usize) < connection.output.len()
                        || result == -libc::EAGAIN
                    {
                        connection.output.drain(..result.max(0) as usize);
                        queue_write(&mut self.write_queue, id, connection);
                    } else {
                        connection.output = Vec::new();
                    }
                    continue;
                }
                if let Some(buffer_id) = buffer_id {
                    let bytes = &ring.buffers[usize::from(buffer_id) * BUFFER_BYTES..];
                    let received = connection.received.get_or_insert_default();
                    received.extend_from_slice(&bytes[..result.max(0) as usize]);
                }
                if result <= 0 && result != -libc::ENOBUFS {
                    connection.is_closing = true;
                } else if !cqueue::more(flags) {
                    ring.start_receive(id, connection.stream.as_raw_fd());
                }
                self.input.queue_read(id, connection);
            }
            buffer_id.into_iter().for_each(|buffer_id| ring.provide_buffer(buffer_id));
        }
    }
}
