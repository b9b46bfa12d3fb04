//! The drive of one node, behind a FUSE file. The checker verifies its events as they occur.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use anyhow::anyhow;
use bytes::Bytes;
use flushline_checker::DiskVerifier;
use flushline_disk::{
    AtomicUnit, BlockDevice, Crash, Image, IoCommand, IoError, IoId, IoRequest, SpillFile, Strategy,
};
use flushline_disk_fuse::Backend;
use flushline_drive::{Drive, DriveConfig, DriveFault};
use flushline_protocol::Timestamp;
use parking_lot::{Condvar, Mutex};

use crate::power::PowerSupply;

/// Of the durable content of one disk. Older data moves to the spill file.
const MAX_RESIDENT_BYTES: u64 = 64 << 20;

/// Stalls a flush, so that a power loss can interrupt it.
#[derive(Clone, Copy)]
pub struct FlushTrigger {
    pub min_pending_write_count: u64,
    /// This many flushes that would qualify complete first.
    pub skipped_flush_count: u64,
}

struct DiskState {
    drive: Drive,
    verifier: DiskVerifier,
    /// The first violation that the checker has found, or the first failure of the spill file.
    error: Option<String>,
    trigger: Option<FlushTrigger>,
    is_stalled: bool,
    is_flushing: bool,
    /// The drive completes commands although its node has no power.
    is_draining: bool,
}

pub struct NodeDisk {
    index: usize,
    power: Arc<PowerSupply>,
    start_time: Instant,
    spill_file: SpillFile,
    state: Mutex<DiskState>,
    has_changed: Condvar,
}

/// What one boot of the node sees of the disk. Commands arrive one at a time: concurrent writes wait in front of it.
#[derive(Clone)]
pub struct Attachment {
    disk: Arc<NodeDisk>,
    /// After the power loss, commands go to this copy, which has every write of the boot. So the old
    /// kernel state meets no error on its way out, and can never reach the disk of the next boot.
    detached_image: Arc<Mutex<Option<Image>>>,
}

impl DiskState {
    fn verify_events(&mut self) {
        while let Some(event) = self.drive.poll_event() {
            if let Err(message) = self.verifier.verify_event(event) {
                self.error.get_or_insert(format!("is faulty: {message}"));
            }
        }
    }

    fn set_stalled(&mut self, is_stalled: bool) -> io::Result<()> {
        self.is_stalled = is_stalled;
        self.drive.apply_fault(if is_stalled {
            DriveFault::StallFlushes
        } else {
            DriveFault::ResumeFlushes
        })
    }

    fn evaluate_trigger(&mut self) -> Result<(), IoError> {
        let pending_write_count = self.drive.get_status().pending_write_count;
        let is_met =
            |trigger: &&mut FlushTrigger| pending_write_count >= trigger.min_pending_write_count;
        let Some(trigger) = self.trigger.as_mut().filter(is_met) else { return Ok(()) };
        match trigger.skipped_flush_count.checked_sub(1) {
            Some(count) => trigger.skipped_flush_count = count,
            None => self.set_stalled(true)?,
        }
        Ok(())
    }
}

impl NodeDisk {
    pub fn new(
        index: usize,
        power: Arc<PowerSupply>,
        config: DriveConfig,
        image: Image,
        spill_file: SpillFile,
    ) -> Arc<Self> {
        let state = Mutex::new(DiskState {
            drive: Drive::new(config, image),
            verifier: DiskVerifier::new(index as u8),
            error: None,
            trigger: None,
            is_stalled: false,
            is_flushing: false,
            is_draining: false,
        });
        Arc::new(Self {
            index,
            power,
            start_time: Instant::now(),
            spill_file,
            state,
            has_changed: Condvar::new(),
        })
    }

    /// Powers the drive on.
    pub fn attach_machine(self: &Arc<Self>) -> Attachment {
        self.state.lock().drive.power_on();
        Attachment { disk: self.clone(), detached_image: Arc::default() }
    }

    pub fn set_stalled(&self, is_stalled: bool) -> anyhow::Result<()> {
        self.state.lock().set_stalled(is_stalled)?;
        self.has_changed.notify_all();
        Ok(())
    }

    /// Lets the drive of a node without processes complete all commands, until the next crash.
    pub fn start_draining(&self) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        (state.trigger, state.is_draining) = (None, true);
        drop(state);
        self.set_stalled(false)
    }

    /// The trigger lasts until the next crash.
    pub fn set_trigger(&self, trigger: FlushTrigger) {
        self.state.lock().trigger = Some(trigger);
    }

    /// Returns whether a stall holds a flush that has writes to cover.
    pub fn has_stalled_flush(&self) -> bool {
        let state = self.state.lock();
        state.is_stalled && state.is_flushing && state.drive.get_status().pending_write_count > 0
    }

    pub fn get_durable_image(&self) -> Image {
        self.state.lock().drive.model().durable_image().clone()
    }

    /// Fails if the checker has rejected a crash state or a read, or if the spill file has failed.
    pub fn check_events(&self) -> anyhow::Result<()> {
        let error = self.state.lock().error.clone();
        error.map_or(Ok(()), |message| {
            Err(anyhow!("the simulated disk of node {} {message}", self.index))
        })
    }

    fn read_clock(&self) -> Timestamp {
        Timestamp(0) + self.start_time.elapsed()
    }
}

impl Attachment {
    /// Takes the crash state, which the next attachment reads, and releases the held command.
    pub fn crash_disk(
        &self,
        crash_id: u64,
        seed: u64,
        strategy: Option<Strategy>,
    ) -> anyhow::Result<Crash> {
        let mut state = self.disk.state.lock();
        self.detach_locked(&state);
        let crash = state.drive.power_off(crash_id, seed, strategy)?;
        (state.trigger, state.is_stalled, state.is_flushing, state.is_draining) =
            Default::default();
        state.verify_events();
        drop(state);
        self.disk.check_events()?;
        Ok(crash)
    }

    /// Lets the machine end without a crash state, whatever fault holds its commands.
    pub fn detach_machine(&self) {
        self.detach_locked(&self.disk.state.lock());
    }

    fn detach_locked(&self, state: &DiskState) {
        self.detached_image.lock().get_or_insert_with(|| {
            let model = state.drive.model();
            let window = model.build_window();
            model.build_image(&window, &window.sample_state(Strategy::KeepAll, 0))
        });
        self.disk.has_changed.notify_all();
    }

    /// After the unmount, this has all that the machine wrote, its page cache included.
    pub fn get_detached_image(&self) -> Option<Image> {
        self.detached_image.lock().clone()
    }
}

impl BlockDevice for Attachment {
    fn capacity_bytes(&self) -> u64 {
        self.disk.state.lock().drive.model().capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        let (disk, mut is_submitted) = (&*self.disk, false);
        let mut state = disk.state.lock();
        loop {
            if let Some(image) = &mut *self.detached_image.lock() {
                drop(state);
                // After a failure, the data only stays in memory.
                let _ = image.spill_deltas(&disk.spill_file, MAX_RESIDENT_BYTES);
                return image.execute_command(command);
            }
            let mut deadline = None;
            if state.is_draining || !disk.power.get_unpowered_nodes().contains(disk.index) {
                let now = disk.read_clock();
                if !std::mem::replace(&mut is_submitted, true) {
                    state.drive.submit(now, IoRequest { id: IoId(0), command: command.clone() });
                    state.is_flushing = command == IoCommand::Flush;
                    if state.is_flushing {
                        state.evaluate_trigger()?;
                    }
                }
                state.drive.advance(now);
                state.verify_events();
                if let Some(completion) = state.drive.poll_completion() {
                    state.is_flushing = false;
                    // The service must not see this failure of the machine as an I/O error.
                    let result = state.drive.spill_deltas(&disk.spill_file, MAX_RESIDENT_BYTES);
                    if let Err(error) = result {
                        state.error.get_or_insert(format!("cannot write its spill file: {error}"));
                    }
                    return completion.result;
                }
                deadline = state.drive.next_deadline().map(|due| due - now);
            }
            match deadline {
                Some(timeout) => _ = disk.has_changed.wait_for(&mut state, timeout),
                None => disk.has_changed.wait(&mut state),
            }
        }
    }
}

impl Backend for Attachment {
    fn atomic_unit(&self) -> AtomicUnit {
        self.disk.state.lock().drive.model().atomic_unit()
    }
}

#[cfg(test)]
mod tests {
    use flushline_drive::Latency;

    use super::*;

    #[test]
    fn content_beyond_the_resident_limit_leaves_memory_and_survives_a_crash() {
        let directory = tempfile::tempdir().unwrap();
        let (flush_latency, transfer_latency) = (Latency::ZERO, Latency::ZERO);
        let config = DriveConfig {
            atomic_unit: AtomicUnit::Bytes4096,
            flush_latency,
            transfer_latency,
            seed: 1,
        };
        let (image, file) = (Image::new(1 << 30), SpillFile::create_in(directory.path()).unwrap());
        let disk = NodeDisk::new(0, Arc::default(), config, image, file);
        let mut attachment = disk.attach_machine();
        for index in 0..(MAX_RESIDENT_BYTES >> 20) + 8 {
            let (offset, data) = (index << 20, vec![index as u8 + 1; 1 << 20].into());
            attachment.execute_command(IoCommand::Write { offset, data, fua: true }).unwrap();
        }
        assert!(disk.get_durable_image().resident_bytes() <= MAX_RESIDENT_BYTES);
        attachment.crash_disk(1, 1, None).unwrap();
        let read = IoCommand::Read { offset: 0, length: 4096 };
        assert_eq!(disk.attach_machine().execute_command(read).unwrap(), vec![1; 4096]);
    }
}
