//! Runs the commands of a [`FileDevice`] on a fixed set of threads, so that an event loop never
//! blocks. Reads, writes and flushes have separate queues: neither waits for an `fdatasync`.
//!
//! The queues hold only the commands that the caller has in flight; the caller bounds those.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use rustix::event::{EventfdFlags, eventfd};

use crate::{BlockDevice, FileDevice, IoCommand, IoCompletion, IoRequest};

const READ_THREAD_COUNT: usize = 4;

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

struct Pool {
    sender: Option<Sender<IoRequest>>,
    threads: Vec<JoinHandle<()>>,
}

impl AsyncFileDevice {
    pub fn start(device: FileDevice) -> io::Result<Self> {
        let notifier = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let shared = Arc::new(Shared { device, completions: Mutex::default(), notifier });
        Ok(Self {
            read_pool: Pool::start("disk-read", READ_THREAD_COUNT, &shared)?,
            write_pool: Pool::start("disk-write", 1, &shared)?,
            flush_pool: Pool::start("disk-flush", 1, &shared)?,
            shared,
        })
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
                IoCommand::Read { .. } => &self.read_pool,
                IoCommand::Write { fua: false, .. } => &self.write_pool,
                IoCommand::Write { fua: true, .. } | IoCommand::Flush => &self.flush_pool,
            };
            let sender = pool.sender.as_ref().expect("the sender lives until the pool is dropped");
            sender.send(request).expect("the threads live until the pool is dropped");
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
    fn serve_queue(&self, receiver: &Mutex<Receiver<IoRequest>>) {
        let receive_request = || receiver.lock().expect("no holder panics").recv();
        while let Ok(IoRequest { id, command }) = receive_request() {
            let result = self.device.execute_shared(command);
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
    fn start(name: &str, thread_count: usize, shared: &Arc<Shared>) -> io::Result<Self> {
        let (sender, receiver) = channel();
        let receiver = Arc::new(Mutex::new(receiver));
        let threads = (0..thread_count).map(|_| {
            let (shared, receiver) = (Arc::clone(shared), Arc::clone(&receiver));
            std::thread::Builder::new()
                .name(name.into())
                .spawn(move || shared.serve_queue(&receiver))
        });
        Ok(Self { sender: Some(sender), threads: threads.collect::<io::Result<_>>()? })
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
