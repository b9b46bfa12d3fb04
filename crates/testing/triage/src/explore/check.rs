//! What the recovery of any state of a window must satisfy.
//!
//! The two extreme states bound the others: the durable image gives what was flushed, and the image
//! with every pending write gives what was submitted. The permitted ends of the log come from the
//! frame headers in the pending writes, which are decoded without the store's code.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use flushline_disk::{Crash, Image, State, Strategy};
use flushline_history::LogMark;
use flushline_protocol::LogPosition;
use flushline_store::{HardState, Log, StoreError};
use serde::Serialize;

use crate::explore::recovery::{Recovered, RecoveredState, recover_image};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    #[error("recovery failed: {0}")]
    RecoveryFailed(String),
    #[error("recovered {0}, which is neither the flushed log nor that of a pending write")]
    UnknownLogEnd(RecoveredState),
    #[error("flushed entry {0} is missing")]
    MissingEntry(LogPosition),
    #[error("entry {0} differs from the entry that was written")]
    WrongEntry(LogPosition),
    #[error("the recovered tree is unreadable: {0}")]
    UnreadableTree(String),
    #[error("recovered {first}, but after a power loss during that recovery: {second}")]
    UnstableRecovery { first: RecoveredState, second: String },
}

pub struct Reference<'a> {
    crash: &'a Crash,
    flushed: Result<(RecoveredState, Log), StoreError>,
    submitted_log: Log,
    /// The last flushed entry that no pending write truncates.
    required_position: LogPosition,
    log_ends: BTreeSet<(HardState, LogPosition)>,
    recovery_count: AtomicU64,
}

impl<'a> Reference<'a> {
    pub fn new(crash: &'a Crash) -> Self {
        let [flushed, submitted] = [Strategy::LoseAll, Strategy::KeepAll].map(|strategy| {
            let image = crash.build_image(&crash.window.sample_state(strategy, 0));
            let Recovered { store, .. } = recover_image(image, crash.atomic_unit)?;
            Ok((RecoveredState::new(&store), store.log().clone()))
        });
        let marks =
            crash.window.writes().iter().filter_map(|write| LogMark::find_last(&write.data));
        let mut log_ends: BTreeSet<_> =
            marks.map(|mark| (HardState { term: mark.term, vote: mark.vote }, mark.last)).collect();
        // A pending format empties the log before it writes a frame.
        let formatted = submitted.iter().filter(|(state, _)| *state == RecoveredState::default());
        log_ends.extend(
            flushed.iter().chain(formatted).map(|(state, _)| (state.hard_state, state.last)),
        );

        let submitted_log = submitted.map(|(_, log)| log).unwrap_or_default();
        let flushed_positions =
            flushed.iter().flat_map(|(_, log)| log.iter()).map(|entry| entry.position);
        let required_position = flushed_positions
            .filter(|position| submitted_log.contains(*position))
            .max()
            .unwrap_or_default();
        Self {
            crash,
            flushed,
            submitted_log,
            required_position,
            log_ends,
            recovery_count: 2.into(),
        }
    }

    pub fn has_store(&self) -> bool {
        self.flushed.is_ok()
    }

    pub fn recovery_count(&self) -> u64 {
        self.recovery_count.load(Ordering::Relaxed)
    }

    fn run_recovery(&self, image: Image) -> Result<Recovered, StoreError> {
        self.recovery_count.fetch_add(1, Ordering::Relaxed);
        recover_image(image, self.crash.atomic_unit)
    }

    /// Returns `None` for a disk that was never formatted. `seed` selects the second power loss.
    pub fn check_state(
        &self,
        state: &State,
        seed: u64,
    ) -> Result<Option<RecoveredState>, Violation> {
        let mut recovered = match (self.run_recovery(self.crash.build_image(state)), &self.flushed)
        {
            (Err(StoreError::Unformatted), Err(StoreError::Unformatted)) => return Ok(None),
            (result, _) => result.map_err(|error| Violation::RecoveryFailed(error.to_string()))?,
        };
        let first = RecoveredState::new(&recovered.store);
        if !self.log_ends.contains(&(first.hard_state, first.last)) {
            return Err(Violation::UnknownLogEnd(first));
        }
        self.check_entries(recovered.store.log())?;
        self.check_second_crash(&recovered, seed)
            .map_err(|second| Violation::UnstableRecovery { first, second })?;
        // Only a pending superblock, in sector 0, can refer to tables that are not durable.
        if let Some((0, Some(_))) = self.crash.window.resolve_state(state).next() {
            recovered
                .scan_all(|_, _| {})
                .map_err(|error| Violation::UnreadableTree(error.to_string()))?;
        }
        Ok(Some(first))
    }

    fn check_entries(&self, log: &Log) -> Result<(), Violation> {
        let required = self.required_position;
        if required.lsn > log.base_position().lsn && !log.contains(required) {
            return Err(Violation::MissingEntry(required));
        }
        let flushed_log = self.flushed.as_ref().map_or(&self.submitted_log, |(_, log)| log);
        for entry in log.iter() {
            let candidates = [flushed_log, &self.submitted_log].into_iter();
            let mut candidates = candidates.filter_map(|log| log.get_entry(entry.position.lsn));
            let written = candidates.find(|written| written.position == entry.position);
            if written.is_some_and(|written| written.payload != entry.payload) {
                return Err(Violation::WrongEntry(entry.position));
            }
        }
        Ok(())
    }

    /// Recovery adds nothing to the log, so interrupting it must not change its result.
    fn check_second_crash(&self, first: &Recovered, seed: u64) -> Result<(), String> {
        let disks = &first.device.interrupted_disks;
        let disk = &disks[seed as usize % disks.len()];
        let window = disk.build_window();
        let image =
            disk.build_image(&window, &window.sample_state(Strategy::sample_default(!seed), seed));
        let second = self.run_recovery(image).map_err(|error| error.to_string())?;
        let state = RecoveredState::new(&second.store);
        let is_equal =
            state == RecoveredState::new(&first.store) && second.store.log() == first.store.log();
        if is_equal { Ok(()) } else { Err(state.to_string()) }
    }
}
