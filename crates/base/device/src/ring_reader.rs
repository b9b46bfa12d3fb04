//! Serves the ordinary reads of a file through `io_uring`, on one thread.
//!
//! A thread per read costs two wakeups and one notification of the device for each. Here a batch shares
//! them. The submitter cannot own the ring, because starting a read that misses the page cache takes the
//! kernel longer than a server needs for a request.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use io_uring::types::{Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, opcode, squeue};
use rustix::event::PollFlags;
use rustix::io::Errno;
use slab::Slab;

use crate::batch_queue::BatchQueue;
use crate::direct_read::ALIGNMENT_BYTES;
use crate::page_cache::{AdmissionPolicy, MAX_DIRECT_BYTES};
use crate::{IoCompletion, IoId};

/// The most reads in the kernel. A disk reaches its full rate at about a quarter of this.
const MAX_ACTIVE_READS: usize = 255;
/// The thread sleeps until its reads have completed, but for no more than this many and no longer than the timeout.
/// Each wakeup also wakes the submitter.
const MAX_BATCH_READS: usize = 32;
const BATCH_TIMEOUT: Timespec = Timespec::new().nsec(250_000);
/// Identifies the poll of `Worker::requests`. A read is identified by its key in `Worker::active_reads`.
const REQUESTS_USER_DATA: u64 = u64::MAX;

pub(crate) struct ReadRequest {
    pub id: IoId,
    pub offset: u64,
    pub length: u32,
}

/// Dropping it waits for the reads in flight.
pub(crate) struct RingReader {
    /// `None` ends the thread.
    requests: Arc<BatchQueue<Option<ReadRequest>>>,
    thread: Option<JoinHandle<()>>,
}

struct ActiveRead {
    request: ReadRequest,
    /// The bytes read so far. The kernel owns the spare capacity.
    buffer: Vec<u8>,
    /// Present while the read is direct. The kernel then owns this instead.
    direct_buffer: Option<Box<DirectBuffer>>,
}

#[repr(align(4096))]
struct DirectBuffer([u8; MAX_DIRECT_BYTES]);

struct Worker {
    ring: IoUring,
    file: File,
    direct_file: Option<File>,
    admission_policy: AdmissionPolicy,
    /// Reused, because new pages are expensive.
    direct_buffers: Vec<Box<DirectBuffer>>,
    requests: Arc<BatchQueue<Option<ReadRequest>>>,
    completions: Arc<BatchQueue<IoCompletion>>,
    queued_reads: VecDeque<Option<ReadRequest>>,
    active_reads: Slab<ActiveRead>,
}

impl RingReader {
    /// Fails before Linux 6.1, and where `io_uring` is forbidden, as in most containers.
    ///
    /// The kernel may release the files only some time after the process has ended, so they must hold no lock.
    pub fn start(
        file: File,
        direct_file: Option<File>,
        completions: Arc<BatchQueue<IoCompletion>>,
    ) -> io::Result<Self> {
        let requests = Arc::new(BatchQueue::new()?);
        let (worker_requests, (sender, receiver)) = (Arc::clone(&requests), mpsc::channel());
        let thread = std::thread::Builder::new().name("disk-ring".into()).spawn(move || {
            // Only the thread that creates such a ring may use it.
            let ring = (IoUring::builder().setup_single_issuer().setup_defer_taskrun())
                .build(MAX_ACTIVE_READS as u32 + 1);
            match ring {
                Ok(ring) => {
                    _ = sender.send(Ok(()));
                    let worker = Worker {
                        ring,
                        file,
                        direct_file,
                        admission_policy: AdmissionPolicy::default(),
                        direct_buffers: Vec::new(),
                        requests: worker_requests,
                        completions,
                        queued_reads: VecDeque::new(),
                        active_reads: Slab::new(),
                    };
                    worker.serve_requests();
                }
                Err(error) => _ = sender.send(Err(error)),
            }
        })?;
        let reader = Self { requests, thread: Some(thread) };
        receiver.recv().map_err(io::Error::other)?.map(|()| reader)
    }

    pub fn submit_reads(&self, requests: impl Iterator<Item = ReadRequest>) {
        self.requests.add_items(requests.map(Some));
    }
}

impl Drop for RingReader {
    fn drop(&mut self) {
        self.requests.add_items([None]);
        // A panic of the thread has already been printed.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Worker {
    fn serve_requests(mut self) {
        let (mut results, mut completions) = (Vec::new(), Vec::new());
        let mut has_timed_out = false;
        self.poll_requests();
        while !(self.active_reads.is_empty() && matches!(self.queued_reads.front(), Some(None))) {
            // A slow disk is not polled.
            self.submit_and_wait(if has_timed_out { 1 } else { self.active_reads.len() });
            results.extend(self.ring.completion().map(|entry| (entry.user_data(), entry.result())));
            has_timed_out = results.is_empty();
            for (user_data, result) in results.drain(..) {
                if user_data == REQUESTS_USER_DATA {
                    self.requests.drain_into(&mut self.queued_reads);
                    self.poll_requests();
                } else {
                    completions.extend(self.handle_result(user_data as usize, result));
                }
            }
            self.completions.add_items(completions.drain(..));
            while self.active_reads.len() < MAX_ACTIVE_READS
                && let Some(Some(request)) = self.queued_reads.pop_front_if(|next| next.is_some())
            {
                self.start_read(request);
            }
        }
    }

    /// Waits for one result, or for up to `result_count` if they arrive within [`BATCH_TIMEOUT`].
    fn submit_and_wait(&self, result_count: usize) {
        let result = if result_count > 1 {
            let (timeout, count) = (BATCH_TIMEOUT, result_count.min(MAX_BATCH_READS));
            self.ring.submitter().submit_with_args(count, &SubmitArgs::new().timespec(&timeout))
        } else {
            self.ring.submit_and_wait(1)
        };
        match result.map_err(|error| Errno::from_io_error(&error)) {
            // The entries that the kernel has not taken stay in the queue.
            Ok(_)
            | Err(Some(Errno::TIME | Errno::INTR | Errno::AGAIN | Errno::BUSY | Errno::NOMEM)) => {}
            Err(errno) => panic!("io_uring_enter has failed with {errno:?}"),
        }
    }

    fn poll_requests(&mut self) {
        let (fd, flags) = (Fd(self.requests.as_fd().as_raw_fd()), PollFlags::IN.bits().into());
        self.push_entry(&opcode::PollAdd::new(fd, flags).build().user_data(REQUESTS_USER_DATA));
    }

    fn start_read(&mut self, request: ReadRequest) {
        let range = request.offset..request.offset + u64::from(request.length);
        let buffer = Vec::with_capacity(request.length as usize);
        let key = self.active_reads.insert(ActiveRead { request, buffer, direct_buffer: None });
        if let Some(file) = &self.direct_file
            && let Some(range) = self.admission_policy.select_direct_range(&self.file, range)
        {
            let allocate_buffer = || Box::new(DirectBuffer([0; MAX_DIRECT_BYTES]));
            let buffer = self.direct_buffers.pop().unwrap_or_else(allocate_buffer);
            let buffer = self.active_reads[key].direct_buffer.insert(buffer);
            let buffer = &mut buffer.0[..(range.end - range.start) as usize];
            let read =
                opcode::Read::new(Fd(file.as_raw_fd()), buffer.as_mut_ptr(), buffer.len() as u32);
            self.push_entry(&read.offset(range.start).build().user_data(key as u64));
        } else {
            self.read_remainder(key);
        }
    }

    fn read_remainder(&mut self, key: usize) {
        let ActiveRead { request, buffer, .. } = &mut self.active_reads[key];
        let (fd, read_bytes) = (Fd(self.file.as_raw_fd()), buffer.len() as u32);
        let address = buffer.spare_capacity_mut().as_mut_ptr().cast();
        let read = opcode::Read::new(fd, address, request.length - read_bytes)
            .offset(request.offset + u64::from(read_bytes));
        self.push_entry(&read.build().user_data(key as u64));
    }

    fn push_entry(&mut self, entry: &squeue::Entry) {
        #[expect(unsafe_code)]
        // SAFETY: the only memory that an entry names is a buffer of one of `active_reads`.
        // That is neither used nor freed before the entry's result has arrived, not even by `drop`.
        let result = unsafe { self.ring.submission().push(entry) };
        result.expect("the queue has one entry for each active read, and one for the poll");
    }

    /// `result` is a byte count or a negated error number. Returns `None` if the read continues.
    fn handle_result(&mut self, key: usize, result: i32) -> Option<IoCompletion> {
        let ActiveRead { request, buffer, direct_buffer } = &mut self.active_reads[key];
        let error = match (direct_buffer.take(), result) {
            // After a failure, a buffered read decides.
            (Some(direct_buffer), _) => {
                let data = &direct_buffer.0[..result.max(0) as usize];
                let start = request.offset as usize % ALIGNMENT_BYTES;
                buffer.extend_from_slice(
                    data.get(start..start + request.length as usize).unwrap_or(&[]),
                );
                self.direct_buffers.push(direct_buffer);
                None
            }
            (None, 1..) => {
                #[expect(unsafe_code)]
                // SAFETY: the kernel has initialized `result` bytes at the start of the spare capacity.
                unsafe {
                    buffer.set_len(buffer.len() + result as usize)
                };
                None
            }
            (None, 0) => Some(io::ErrorKind::UnexpectedEof.into()),
            (None, _) => Some(io::Error::from_raw_os_error(-result))
                .filter(|error| error.kind() != io::ErrorKind::Interrupted),
        };
        if error.is_none() && buffer.len() < request.length as usize {
            self.read_remainder(key);
            return None;
        }
        let ActiveRead { request, buffer, .. } = self.active_reads.remove(key);
        let result = error.map_or_else(|| Ok(buffer.into()), |error| Err(error.into()));
        Some(IoCompletion { id: request.id, result })
    }
}

impl Drop for Worker {
    /// After a panic, the kernel may still write to the buffers.
    fn drop(&mut self) {
        self.active_reads.drain().for_each(std::mem::forget);
    }
}
