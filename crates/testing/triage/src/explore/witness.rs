//! What the disk of a witness must hold in any state of a window: its flushed record or a pending one.

use std::collections::BTreeSet;

use bytes::Bytes;
use flushline_consensus::{WITNESS_DISK_BYTES, WitnessRecord};
use flushline_disk::{BlockDevice, Crash, IoCommand, State, Strategy};
use flushline_history::LogMark;
use flushline_protocol::{LogPosition, Term};
use flushline_store::{DiskIdentity, HardState, WITNESS_MAGIC};

use crate::explore::{RecoveredState, Violation};

pub struct WitnessReference<'a> {
    crash: &'a Crash,
    owner: DiskIdentity,
    /// `None` stands for a disk without a record.
    permitted_states: BTreeSet<Option<RecoveredState>>,
}

fn read_prefix(crash: &Crash, state: &State) -> Result<Bytes, Violation> {
    let read = IoCommand::Read { offset: 0, length: WITNESS_DISK_BYTES as u32 };
    let result = crash.build_image(state).execute_command(read);
    result.map_err(|error| Violation::RecoveryFailed(error.to_string()))
}

fn build_state(term: Term, last: LogPosition) -> RecoveredState {
    RecoveredState { hard_state: HardState { term, vote: None }, last, ..Default::default() }
}

impl<'a> WitnessReference<'a> {
    /// Returns `None` unless the disk is a witness's once it has all pending writes.
    pub fn new(crash: &'a Crash) -> Option<Self> {
        let prefix = read_prefix(crash, &crash.window.sample_state(Strategy::KeepAll, 0)).ok()?;
        let owner = DiskIdentity::from_first_sector(&prefix)
            .filter(|_| prefix.starts_with(&WITNESS_MAGIC))?;
        let marks = crash.window.writes().iter().filter_map(|it| LogMark::find_last(&it.data));
        let permitted_states = marks.map(|mark| Some(build_state(mark.term, mark.last))).collect();
        let mut reference = Self { crash, owner, permitted_states };
        let flushed = reference.read_record(&crash.window.sample_state(Strategy::LoseAll, 0));
        reference.permitted_states.extend(flushed.ok());
        Some(reference)
    }

    fn read_record(&self, state: &State) -> Result<Option<RecoveredState>, Violation> {
        let record = WitnessRecord::decode(&read_prefix(self.crash, state)?, self.owner)
            .map_err(|content| Violation::RecoveryFailed(content.to_string()))?;
        Ok(record.map(|record| build_state(record.term, record.position)))
    }

    /// Returns `None` for a disk that never had a record.
    pub fn check_state(&self, state: &State) -> Result<Option<RecoveredState>, Violation> {
        match self.read_record(state)? {
            recovered if self.permitted_states.contains(&recovered) => Ok(recovered),
            Some(recovered) => Err(Violation::UnknownLogEnd(recovered)),
            None => {
                Err(Violation::RecoveryFailed("the witness's flushed record is missing".into()))
            }
        }
    }
}
