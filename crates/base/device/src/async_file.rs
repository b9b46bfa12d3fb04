//! Runs the commands of a [`FileDevice`] on a bounded set of threads, so that an event loop never
//! blocks. Reads, writes and flushes have separate queues: neither waits for an `fdatasync`. Ordinary
//! reads use a [`RingReader`] if the kernel allows it.
//!
//! The queues hold only the commands that the caller has in flight; the caller bounds those.

use std::cell::OnceCell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use crate::batch_queue::BatchQueue;
use crate::direct_read::MAX_PADDING_BYTES;
use crate::ring_reader::{ReadRequest, RingReader};
use crate::{BlockDevice, FileDevice, IoCommand, IoCompletion, IoRequest};

/// An SSD needs about this many concurrent reads for its full rate. Threads start on demand.
const MAX_READ_THREADS: usize = 64;

/// A disk for an event loop. Its descriptor becomes readable when completions are waiting, and
/// edge-triggered registration works. An error means that the disk is gone.
pub trait AsyncDevice: AsFd {
    fn capacity_bytes(&self) -> u64;

    /// Submits and removes all `requests`. Commands that complete at once are appended to
    /// `completions`, and the descriptor does not signal them: handle them before the next wait.
    fn submit_batch(
        &mut self,
        requests: &mut Vec<IoRequest>,
        completions: &mut Vec<IoCompletion>,
    ) -> io::Result<()>;

    /// Appends every waiting completion to `completions`, without blocking.
    fn drain_completions(&mut self, completions: &mut Vec<IoCompletion>) -> io::Result<()>;
}

/// Dropping it waits for the commands in flight and then releases the file lock.
pub struct AsyncFileDevice {
    shared: Arc<Shared>,
    /// The first ordinary read sets it. `None` leaves those reads to `read_pool`.
    ring_reader: OnceCell<Option<RingReader>>,
    read_pool: Pool,
    write_pool: Pool,
    flush_pool: Pool,
}

struct Shared {
    device: FileDevice,
    completions: Arc<BatchQueue<IoCompletion>>,
}

struct Job {
    request: IoRequest,
    /// The submitter allocates it. Otherwise each of the many threads would grow a heap of its own.
    read_buffer: Vec<u8>,
}

struct Queue {
    receiver: Mutex<Receiver<Job>>,
    unfinished_count: AtomicUsize,
}

struct Pool {
    name: &'static str,
    max_thread_count: usize,
    sender: Option<Sender<Job>>,
    queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
}

impl AsyncFileDevice {
    pub fn start(device: FileDevice) -> io::Result<Self> {
        device.disable_read_ahead()?;
        let shared = Arc::new(Shared { device, completions: Arc::new(BatchQueue::new()?) });
        Ok(Self {
            ring_reader: OnceCell::new(),
            read_pool: Pool::new("disk-read", MAX_READ_THREADS),
            // A single thread keeps a release ahead of the writes that follow it.
            write_pool: Pool::new("disk-write", 1),
            flush_pool: Pool::new("disk-flush", 1),
            shared,
        })
    }

    /// Behaves as on a kernel that forbids `io_uring`.
    pub fn without_io_uring(self) -> Self {
        Self { ring_reader: None.into(), ..self }
    }

    /// Removes the valid ordinary reads from `requests`, unless the kernel forbids `io_uring`.
    fn submit_ring_reads(&self, requests: &mut Vec<IoRequest>) {
        let Shared { device, completions } = &*self.shared;
        let to_read = |request: &IoRequest| match request.command {
            IoCommand::Read { offset, length }
                if device.validate_command(&request.command).is_ok() =>
            {
                Some(ReadRequest { id: request.id, offset, length })
            }
            _ => None,
        };
        let start_reader = || {
            RingReader::start(
                device.reopen_unlocked()?,
                device.clone_direct_file(),
                Arc::clone(completions),
            )
        };
        if requests.iter().any(|request| to_read(request).is_some())
            && let Some(reader) = self.ring_reader.get_or_init(|| start_reader().ok())
        {
            reader.submit_reads(requests.iter().filter_map(to_read));
            requests.retain(|request| to_read(request).is_none());
        }
    }
}

impl AsyncDevice for AsyncFileDevice {
    fn capacity_bytes(&self) -> u64 {
        self.shared.device.capacity_bytes()
    }

    fn submit_batch(
        &mut self,
        requests: &mut Vec<IoRequest>,
        _: &mut Vec<IoCompletion>,
    ) -> io::Result<()> {
        self.submit_ring_reads(requests);
        for request in requests.drain(..) {
            let pool = match request.command {
                IoCommand::Read { .. } | IoCommand::DirectRead { .. } => &mut self.read_pool,
                IoCommand::Write { fua: false, .. }
                | IoCommand::Reserve { .. }
                | IoCommand::Release { .. } => &mut self.write_pool,
                IoCommand::Write { fua: true, .. } | IoCommand::Flush => &mut self.flush_pool,
            };
            pool.submit_request(request, &self.shared)?;
        }
        Ok(())
    }

    fn drain_completions(&mut self, completions: &mut Vec<IoCompletion>) -> io::Result<()> {
        self.shared.completions.drain_into(completions);
        Ok(())
    }
}

impl AsFd for AsyncFileDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.completions.as_fd()
    }
}

impl Shared {
    fn serve_queue(&self, queue: &Queue) {
        let receive_job = || queue.receiver.lock().expect("no holder panics").recv();
        while let Ok(Job { request: IoRequest { id, command }, read_buffer }) = receive_job() {
            let result = self.device.execute_with_buffer(command, read_buffer);
            queue.unfinished_count.fetch_sub(1, Ordering::Relaxed);
            self.completions.add_items([IoCompletion { id, result }]);
        }
    }
}

impl Pool {
    fn new(name: &'static str, max_thread_count: usize) -> Self {
        let (sender, receiver) = channel();
        let queue = Arc::new(Queue { receiver: Mutex::new(receiver), unfinished_count: 0.into() });
        Self { name, max_thread_count, sender: Some(sender), queue, threads: Vec::new() }
    }

    fn submit_request(&mut self, request: IoRequest, shared: &Arc<Shared>) -> io::Result<()> {
        let busy_count = self.queue.unfinished_count.fetch_add(1, Ordering::Relaxed);
        if self.threads.len() < self.max_thread_count.min(busy_count + 1) {
            let (shared, queue) = (Arc::clone(shared), Arc::clone(&self.queue));
            let builder = std::thread::Builder::new().name(self.name.into());
            match builder.spawn(move || shared.serve_queue(&queue)) {
                Ok(thread) => self.threads.push(thread),
                Err(error) if self.threads.is_empty() => return Err(error),
                // The existing threads serve the request.
                Err(_) => {}
            }
        }
        let sender = self.sender.as_ref().expect("the sender lives until the pool is dropped");
        let read_buffer = match request.command {
            IoCommand::Read { length, .. } => Vec::with_capacity(length as usize),
            IoCommand::DirectRead { length, .. } => {
                Vec::with_capacity(length as usize + MAX_PADDING_BYTES)
            }
            _ => Vec::new(),
        };
        sender.send(Job { request, read_buffer }).expect("the pool holds the receiver");
        Ok(())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.sender = None;
        for thread in self.threads.drain(..) {
            // A panic of the thread has already been printed.
            let _ = thread.join();
        }
    }
}
