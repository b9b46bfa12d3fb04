//! The devices that can be behind a served disk.

use std::io;

use bytes::Bytes;
use flushline_disk::{
    AtomicUnit, BlockDevice, Crash, DiskModel, IoCommand, IoError, SpillFile, Strategy,
};

/// Older deltas of the image move to the spill file.
const MAX_RESIDENT_BYTES: u64 = 256 << 20;

/// Receives whole sectors. A command may block for as long as it is in flight.
pub trait Backend: BlockDevice + Send {
    fn atomic_unit(&self) -> AtomicUnit;

    /// Takes a crash state while `commands` are in flight. By default the control file cannot do that.
    fn power_off(
        &mut self,
        _commands: Vec<IoCommand>,
        _crash_id: u64,
        _seed: u64,
        _strategy: Option<Strategy>,
    ) -> Result<Crash, IoError> {
        Err(io::Error::other("the control file cannot cut the power of this disk").into())
    }
}

/// Completes each command at once.
pub(crate) struct ModelBackend {
    pub model: DiskModel,
    pub spill_file: SpillFile,
}

impl BlockDevice for ModelBackend {
    fn capacity_bytes(&self) -> u64 {
        self.model.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        let data = self.model.execute_command(command)?;
        self.model.spill_deltas(&self.spill_file, MAX_RESIDENT_BYTES)?;
        Ok(data)
    }
}

impl Backend for ModelBackend {
    fn atomic_unit(&self) -> AtomicUnit {
        self.model.atomic_unit()
    }

    fn power_off(
        &mut self,
        commands: Vec<IoCommand>,
        crash_id: u64,
        seed: u64,
        strategy: Option<Strategy>,
    ) -> Result<Crash, IoError> {
        commands.into_iter().try_for_each(|command| self.model.submit(command).map(drop))?;
        Ok(self.model.power_off(crash_id, seed, strategy)?)
    }
}
