//! The drive of one node, behind a FUSE file. The checker verifies its events as they occur.

use std::sync::Arc;
use std::time::Instant;

use anyhow::anyhow;
use bytes::Bytes;
use flushline_checker::DiskVerifier;
use flushline_disk::{
    AtomicUnit, BlockDevice, Crash, Image, IoCommand, IoError, IoId, IoRequest, Strategy,
};
use flushline_disk_fuse::Backend;
use flushline_drive::{Drive, DriveConfig, DriveFault};
use flushline_protocol::Timestamp;
use parking_lot::{Condvar, Mutex};

use crate::power::PowerSupply;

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
    /// The first violation that the checker has found.
    violation: Option<String>,
    trigger: Option<FlushTrigger>,
    has_stalled_flush: bool,
}

pub struct NodeDisk {
    index: usize,
    power: Arc<PowerSupply>,
    start_time: Instant,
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
                self.violation.get_or_insert(message);
            }
        }
    }

    fn evaluate_trigger(&mut self) -> Result<(), IoError> {
        let pending_write_count = self.drive.get_status().pending_write_count;
        let is_met =
            |trigger: &&mut FlushTrigger| pending_write_count >= trigger.min_pending_write_count;
        let Some(trigger) = self.trigger.as_mut().filter(is_met) else { return Ok(()) };
        match trigger.skipped_flush_count.checked_sub(1) {
            Some(count) => trigger.skipped_flush_count = count,
            None => {
                self.has_stalled_flush = true;
                self.drive.apply_fault(DriveFault::StallFlushes)?;
            }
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
    ) -> Arc<Self> {
        let state = Mutex::new(DiskState {
            drive: Drive::new(config, image),
            verifier: DiskVerifier::new(index as u8),
            violation: None,
            trigger: None,
            has_stalled_flush: false,
        });
        Arc::new(Self {
            index,
            power,
            start_time: Instant::now(),
            state,
            has_changed: Condvar::new(),
        })
    }

    /// Powers the drive on.
    pub fn attach_machine(self: &Arc<Self>) -> Attachment {
        self.state.lock().drive.power_on();
        Attachment { disk: self.clone(), detached_image: Arc::default() }
    }

    pub fn apply_fault(&self, fault: DriveFault) -> anyhow::Result<()> {
        self.state.lock().drive.apply_fault(fault)?;
        self.has_changed.notify_all();
        Ok(())
    }

    /// The trigger lasts until the next crash.
    pub fn set_trigger(&self, trigger: FlushTrigger) {
        self.state.lock().trigger = Some(trigger);
    }

    pub fn has_stalled_flush(&self) -> bool {
        self.state.lock().has_stalled_flush
    }

    pub fn get_durable_image(&self) -> Image {
        self.state.lock().drive.model().durable_image().clone()
    }

    /// Fails if the checker has rejected a crash state or a read.
    pub fn check_events(&self) -> anyhow::Result<()> {
        let violation = self.state.lock().violation.clone();
        violation.map_or(Ok(()), |message| {
            Err(anyhow!("the simulated disk of node {} is faulty: {message}", self.index))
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
        (state.trigger, state.has_stalled_flush) = (None, false);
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
                return image.execute_command(command);
            }
            let mut deadline = None;
            if !disk.power.get_unpowered_nodes().contains(disk.index) {
                let now = disk.read_clock();
                if !std::mem::replace(&mut is_submitted, true) {
                    state.drive.submit(now, IoRequest { id: IoId(0), command: command.clone() });
                    if command == IoCommand::Flush {
                        state.evaluate_trigger()?;
                    }
                }
                state.drive.advance(now);
                state.verify_events();
                if let Some(completion) = state.drive.poll_completion() {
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
