//! Runs one [`Drive`] on a thread of the agent and serves it to one server process at a time.
//!
//! Control calls and the thread share one lock, so a fault has taken effect when its call returns.
//! A power loss is silent: the link stays open, and is neither read nor written, until the next
//! process attaches.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use flushline_disk::{
    CrashChain, CrashSummary, CrashWriter, DiskModel, Image, SpillFile, Strategy,
};
use flushline_history::StreamWriter;
use flushline_protocol::Timestamp;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use crate::channel::with_short_path;
use crate::host_state::HostState;
use crate::session::Session;
use crate::{Drive, DriveConfig, DriveFault, DriveStatus};

/// Older deltas of the image move to the spill file.
const MAX_RESIDENT_BYTES: u64 = 32 << 20;
/// How often an otherwise idle host empties the ring and advances the watermark of its stream.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct HostConfig {
    pub drive: DriveConfig,
    /// Where the server connects. An existing file is replaced.
    pub socket_path: PathBuf,
    /// Receives one record for each power loss.
    pub crash_directory: PathBuf,
    /// Holds the unlinked file for deltas that exceed the memory limit.
    pub spill_directory: PathBuf,
    /// The clock of the history.
    pub read_clock: fn() -> Timestamp,
}

/// The handle of a running drive. An error means that the harness or its machine failed.
pub struct DriveHost {
    shared: Arc<Shared>,
    crash_writer: Mutex<CrashWriter>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    state: Mutex<HostState>,
    withholding_started: Condvar,
    waker: OwnedFd,
    config: HostConfig,
}

impl DriveHost {
    /// Starts a powered drive. Its events go to `stream`, if there is one.
    pub fn start(
        config: HostConfig,
        image: Image,
        stream: Option<StreamWriter>,
    ) -> io::Result<Self> {
        let listener = with_short_path(&config.socket_path, |path| {
            let _ = std::fs::remove_file(path);
            let listener = UnixListener::bind(path)?;
            std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o600))?;
            Ok(listener)
        })?;
        let spill_file = SpillFile::create_in(&config.spill_directory)?;
        let crash_writer = Mutex::new(CrashWriter::new(&config.crash_directory));
        let drive = Drive::new(config.drive, image);
        let shared = Arc::new(Shared {
            state: Mutex::new(HostState::new(&config, drive, stream)),
            withholding_started: Condvar::new(),
            waker: eventfd(0, EventfdFlags::CLOEXEC)?,
            config,
        });
        let worker = Worker { shared: Arc::clone(&shared), listener, spill_file };
        let thread = std::thread::Builder::new().name("drive".into()).spawn(move || {
            if let Err(error) = worker.serve_drive() {
                let mut state = worker.shared.lock_state();
                (state.failure, state.session) = (Some(error.to_string()), None);
            }
        })?;
        Ok(Self { shared, crash_writer, thread: Some(thread) })
    }

    pub fn get_status(&self) -> io::Result<DriveStatus> {
        Ok(self.lock_running()?.drive.get_status())
    }

    /// Returns an independent copy of the disk, cache included, for an offline scan.
    pub fn clone_model(&self) -> io::Result<DiskModel> {
        Ok(self.lock_running()?.drive.model().clone())
    }

    pub fn apply_fault(&self, fault: DriveFault) -> io::Result<()> {
        self.update_state(|state| state.drive.apply_fault(fault))
    }

    pub fn clone_durable_image(&self) -> io::Result<Image> {
        self.update_state(|state| Ok(state.drive.model().durable_image().clone()))
    }

    /// Swaps the medium for `image`, the content of another replica's drive.
    pub fn insert_foreign_image(
        &self,
        image: Image,
        has_other_owner: impl Fn(&Image) -> bool,
    ) -> io::Result<()> {
        self.update_state(|state| {
            state.drive.insert_foreign_image(image, has_other_owner);
            Ok(())
        })
    }

    /// Blocks until the trigger of [`DriveFault::WithholdCompletions`] fires. Returns false if
    /// `timeout` passes first; the trigger then stays armed.
    pub fn wait_until_withholding(&self, timeout: Duration) -> io::Result<bool> {
        let is_waiting = |state: &mut HostState| !state.drive.get_status().is_withholding;
        let result = self.shared.withholding_started.wait_timeout_while(
            self.lock_running()?,
            timeout,
            is_waiting,
        );
        Ok(!result.expect("the drive thread panicked").1.timed_out())
    }

    /// Takes a crash state and writes its record, in time proportional to the bytes written since
    /// the previous one. Stop the server first.
    pub fn power_off(
        &self,
        crash_id: u64,
        seed: u64,
        strategy: Option<Strategy>,
    ) -> io::Result<CrashSummary> {
        let mut crash_writer = self.crash_writer.lock().expect("an earlier power_off panicked");
        let crash = self.update_state(|state| {
            state.silence_process();
            state.drive.power_off(crash_id, seed, strategy)
        })?;
        crash_writer.write_crash(&crash)?;
        Ok(crash.summary)
    }

    /// See [`CrashWriter::take_new_records`].
    pub fn take_new_records(&self) -> CrashChain {
        self.crash_writer.lock().expect("power_off panicked").take_new_records()
    }

    pub fn power_on(&self) -> io::Result<()> {
        self.update_state(|state| {
            state.drive.power_on();
            Ok(())
        })
    }

    /// Shuts down in order: finishes the stream and returns the image with the whole cache written
    /// back. [`Image::save`] and [`Image::load`] keep it for a later start.
    pub fn stop(mut self) -> io::Result<Image> {
        self.join_thread();
        let mut state = self.lock_running()?;
        state.detach_process()?;
        state.stream.take().map_or(Ok(()), StreamWriter::finish).map_err(io::Error::other)?;
        Ok(state.drive.model().sample_crash(0, 0, Some(Strategy::KeepAll))?.image)
    }

    fn lock_running(&self) -> io::Result<MutexGuard<'_, HostState>> {
        let mut state = self.shared.lock_state();
        if let Some(failure) = &state.failure {
            return Err(io::Error::other(format!("the simulated drive failed: {failure}")));
        }
        state.apply_ring()?;
        Ok(state)
    }

    fn update_state<T>(
        &self,
        update: impl FnOnce(&mut HostState) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.lock_running()?;
        let now = state.revoke_lease()?;
        let result = update(&mut state)?;
        state.record_events(now)?;
        self.shared.wake_thread();
        Ok(result)
    }

    fn join_thread(&mut self) {
        let Some(thread) = self.thread.take() else { return };
        if let Ok(mut state) = self.shared.state.lock() {
            state.is_stopping = true;
        }
        self.shared.wake_thread();
        // A panic has already been printed, and a stale socket is replaced at the next start.
        let _ = thread.join();
        let _ = std::fs::remove_file(&self.shared.config.socket_path);
    }
}

impl Drop for DriveHost {
    fn drop(&mut self) {
        self.join_thread();
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, HostState> {
        self.state.lock().expect("a thread panicked inside the drive")
    }

    fn wake_thread(&self) {
        rustix::io::write(&self.waker, &1u64.to_ne_bytes()).expect("the counter cannot overflow");
    }
}

struct Worker {
    shared: Arc<Shared>,
    listener: UnixListener,
    spill_file: SpillFile,
}

#[derive(Default)]
struct Readiness {
    has_connection: bool,
    has_input: bool,
}

impl Worker {
    fn serve_drive(&self) -> io::Result<()> {
        let mut readiness = Readiness::default();
        loop {
            let mut state = self.shared.lock_state();
            if state.is_stopping {
                return Ok(());
            }
            if readiness.has_connection && state.drive.get_status().is_powered {
                state.attach_process(self.listener.accept()?.0)?;
            }
            state.serve_process(readiness.has_input)?;
            if state.drive.get_status().is_withholding {
                self.shared.withholding_started.notify_all();
            }
            state.drive.spill_deltas(&self.spill_file, MAX_RESIDENT_BYTES)?;
            readiness = self.wait_for_readiness(state)?;
        }
    }

    /// Releases the lock before it waits.
    fn wait_for_readiness(&self, state: MutexGuard<'_, HostState>) -> io::Result<Readiness> {
        let select_flags = |condition, flags| if condition { flags } else { PollFlags::empty() };
        let listener_flags = select_flags(state.drive.get_status().is_powered, PollFlags::IN);
        let socket = state.session.as_ref().map(|Session { channel, .. }| {
            (
                Arc::clone(channel.socket()),
                PollFlags::IN | select_flags(channel.has_output(), PollFlags::OUT),
            )
        });
        let deadline = state.drive.next_deadline().unwrap_or(Timestamp(u64::MAX));
        drop(state);
        let mut descriptors = vec![
            PollFd::new(&self.shared.waker, PollFlags::IN),
            PollFd::new(&self.listener, listener_flags),
        ];
        descriptors.extend(socket.iter().map(|(socket, flags)| PollFd::new(socket, *flags)));
        let timeout = POLL_INTERVAL.min(deadline - (self.shared.config.read_clock)());
        let timeout = timeout.try_into().map_err(io::Error::other)?;
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&timeout)))?;
        let is_ready = |index: usize| {
            descriptors.get(index).is_some_and(|descriptor| !descriptor.revents().is_empty())
        };
        if is_ready(0) {
            rustix::io::read(&self.shared.waker, &mut [0; 8])?;
        }
        Ok(Readiness { has_connection: is_ready(1), has_input: is_ready(2) })
    }
}
