//! Runs the commands of a [`FileDevice`] on a bounded set of threads, so that an event loop never
//! blocks. Reads, writes and flushes have separate queues: neither waits for an `fdatasync`.
//!
//! The queues hold only the commands that the caller has in flight; the caller bounds those.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use rustix::event::{EventfdFlags, eventfd};

use crate::direct_read::MAX_PADDING_BYTES;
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
    read_pool: Pool,
    write_pool: Pool,
    flush_pool: Pool,
}

struct Shared {
    device: FileDevice,
    completions: Mutex<Vec<IoCompletion>>,
    notifier: OwnedFd,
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
        let notifier = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let shared = Arc::new(Shared { device, completions: Mutex::default(), notifier });
        Ok(Self {
            read_pool: Pool::new("disk-read", MAX_READ_THREADS),
            // A single thread keeps a release ahead of the writes that follow it.
            write_pool: Pool::new("disk-write", 1),
            flush_pool: Pool::new("disk-flush", 1),
            shared,
        })
    }

    pub fn has_pending_reads(&self) -> bool {
        self.read_pool.queue.unfinished_count.load(Ordering::Relaxed) > 0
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
        // Resetting first means that a concurrent completion causes at most a spurious wakeup. The
        // only possible error is EAGAIN.
        let _ = rustix::io::read(&self.shared.notifier, &mut [0; 8]);
        completions.append(&mut self.shared.completions.lock().expect("no holder panics"));
        Ok(())
    }
}

impl AsFd for AsyncFileDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.notifier.as_fd()
    }
}

impl Shared {
    fn serve_queue(&self, queue: &Queue) {
        let receive_job = || queue.receiver.lock().expect("no holder panics").recv();
        while let Ok(Job { request: IoRequest { id, command }, read_buffer }) = receive_job() {
            let result = self.device.execute_with_buffer(command, read_buffer);
            queue.unfinished_count.fetch_sub(1, Ordering::Relaxed);
            let mut completions = self.completions.lock().expect("no holder panics");
            completions.push(IoCompletion { id, result });
            if completions.len() == 1 {
                drop(completions);
                rustix::io::write(&self.notifier, &1u64.to_ne_bytes())
                    .expect("the eventfd counter cannot overflow");
            }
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
