//! One run of the store's recovery on a simulated disk.

use std::fmt;

use bytes::Bytes;
use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, Image, IoCommand, IoError};
use flushline_protocol::LogPosition;
use flushline_store::{BlockingStore, HardState, Store, StoreConfig, StoreError};
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct RecoveredState {
    pub hard_state: HardState,
    pub last: LogPosition,
    pub checkpoint: LogPosition,
}

impl RecoveredState {
    pub(crate) fn new(store: &Store) -> Self {
        let (log, checkpoint) = (store.log(), store.applied_position());
        Self { hard_state: log.hard_state(), last: log.last_position(), checkpoint }
    }
}

impl fmt::Display for RecoveredState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hard_state: HardState { term, vote }, last, checkpoint } = self;
        let vote = vote.map_or("none".to_owned(), |index| index.to_string());
        write!(formatter, "(term {term}, vote {vote}, log end {last}, checkpoint {checkpoint})")
    }
}

/// Keeps a copy of the disk from the time at which each write or flush was in flight.
pub struct RecordingDisk {
    disk: DiskModel,
    pub interrupted_disks: Vec<DiskModel>,
}

impl BlockDevice for RecordingDisk {
    fn capacity_bytes(&self) -> u64 {
        self.disk.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        let is_read = matches!(command, IoCommand::Read { .. });
        let id = self.disk.submit(command)?;
        if !is_read {
            self.interrupted_disks.push(self.disk.clone());
        }
        self.disk.complete(id)
    }
}

pub type Recovered = BlockingStore<RecordingDisk>;

pub fn recover_image(image: Image, unit: AtomicUnit) -> Result<Recovered, StoreError> {
    // The result does not depend on the geometry. This checkpoint size selects 64 KiB reads.
    let smallest = StoreConfig::tiny(image.capacity_bytes(), unit.bytes() as u32);
    let config = StoreConfig { checkpoint_bytes: 256 << 10, cache_bytes: 1 << 20, ..smallest };
    let disk = RecordingDisk { disk: DiskModel::new(image, unit), interrupted_disks: Vec::new() };
    BlockingStore::open(disk, config)
}
