//! Runs the write-back schedule that a state implies, and compares the resulting medium with it.

use flushline_history::SectorState;
use flushline_protocol::LogPosition;
use rustc_hash::FxHashMap;

use super::{Trace, Version};
use crate::{LostWrite, WriteOutcome};

/// Verifies states of one trace, each in time linear in its sectors and pending writes.
#[derive(Clone, Debug, Default)]
pub struct Verifier {
    /// A slot is an index into the per-sector vectors.
    slots: FxHashMap<u64, u32>,
    sectors: Vec<u64>,
    medium: Vec<Version>,
    transfers: Vec<Transfer>,
    /// One for each write in `transfers`.
    log_ends: Vec<Option<LogPosition>>,
}

/// One sector of a write entering the cache.
#[derive(Clone, Copy, Debug)]
struct Transfer {
    slot: u32,
    version: Version,
    is_durable: bool,
}

/// Why no power loss can leave a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("sector {sector}: {rule}")]
pub struct Unreachable {
    pub sector: u64,
    pub rule: BrokenRule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BrokenRule {
    #[error("it was written, but the state omits it")]
    Omitted,
    #[error("the state lists it twice")]
    Repeated,
    #[error("it holds write {write_id}, which was never submitted for it")]
    NeverWritten { write_id: u64 },
    #[error(
        "it holds write {write_id}, but a completed flush or FUA made the later write {durable_id} \
         durable"
    )]
    OlderThanDurable { write_id: u64, durable_id: u64 },
    #[error("its checksum is {actual:08x}, but that of write {write_id} is {expected:08x}")]
    WrongContent { write_id: u64, expected: u32, actual: u32 },
}

/// The counts of [`CrashSummary`](crate::CrashSummary).
#[derive(Default)]
pub(crate) struct WindowCounts {
    pub pending_write_count: u64,
    pub overwrite_count: u64,
    pub lost_write_count: u64,
    pub write_outcomes: Vec<(WriteOutcome, u64)>,
    pub lost_writes: Vec<LostWrite>,
}

impl WindowCounts {
    fn add_write(&mut self, outcome: WriteOutcome, is_overwrite: bool) {
        self.pending_write_count += 1;
        self.overwrite_count += u64::from(is_overwrite);
        self.lost_write_count += u64::from(outcome != WriteOutcome::Kept);
        match self.write_outcomes.last_mut() {
            Some((last, count)) if *last == outcome => *count += 1,
            _ => self.write_outcomes.push((outcome, 1)),
        }
    }
}

impl Verifier {
    pub(super) fn new(trace: &Trace) -> Self {
        let mut verifier = Self::default();
        let written = trace.window.iter().flat_map(|write| write.list_versions());
        let stored = trace.medium.iter().filter(|(_, version)| version.write_id != 0);
        let unwritten = written.map(|(sector, _)| (sector, Version::default()));
        let mut sectors: Vec<_> = stored.chain(unwritten).collect();
        // A sector keeps its first version, and the sort is stable.
        sectors.sort_by_key(|&(sector, _)| sector);
        for (sector, version) in sectors {
            verifier.assign_slot(sector, version);
        }
        for write in &trace.window {
            verifier.log_ends.push(write.log_end);
            for (sector, version) in write.list_versions() {
                let slot = verifier.assign_slot(sector, Version::default());
                verifier.transfers.push(Transfer { slot, version, is_durable: write.is_durable });
            }
        }
        verifier
    }

    fn assign_slot(&mut self, sector: u64, stored: Version) -> u32 {
        *self.slots.entry(sector).or_insert_with(|| {
            self.sectors.push(sector);
            self.medium.push(stored);
            u32::try_from(self.sectors.len() - 1).expect("a trace writes at most 2^32 sectors")
        })
    }

    /// `state` yields (sector, write id) for every written sector; id 0 is the initial content.
    pub fn verify_state(
        &self,
        state: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<(), Unreachable> {
        self.reach_state(state).map(drop)
    }

    /// Also verifies that each sector has the bytes of the write that it is claimed to hold.
    pub(crate) fn verify_image(
        &self,
        image: &[SectorState],
        is_corrupted: impl Fn(u64) -> bool,
    ) -> Result<(), Unreachable> {
        let medium = self.reach_state(image.iter().map(|state| (state.sector, state.write_id)))?;
        for &SectorState { sector, write_id, checksum: actual, initial_checksum } in image {
            let expected = match write_id {
                0 => initial_checksum.ok_or(Unreachable { sector, rule: BrokenRule::Omitted })?,
                _ => medium[self.slots[&sector] as usize].checksum,
            };
            if actual != expected && !is_corrupted(sector) {
                let rule = BrokenRule::WrongContent { write_id, expected, actual };
                return Err(Unreachable { sector, rule });
            }
        }
        Ok(())
    }

    fn reach_state(
        &self,
        state: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<Vec<Version>, Unreachable> {
        let targets = self.assign_targets(state)?;
        let medium = self.run_schedule(&targets);
        let mismatches =
            (0..medium.len()).filter(|&slot| targets[slot] != Some(medium[slot].write_id));
        let Some(slot) = mismatches.min_by_key(|&slot| self.sectors[slot]) else {
            return Ok(medium);
        };
        let rule = match (targets[slot], medium[slot].write_id) {
            (None, _) => BrokenRule::Omitted,
            (Some(write_id), durable_id) if self.may_have_held(slot, write_id) => {
                BrokenRule::OlderThanDurable { write_id, durable_id }
            }
            (Some(write_id), _) => BrokenRule::NeverWritten { write_id },
        };
        Err(Unreachable { sector: self.sectors[slot], rule })
    }

    fn assign_targets(
        &self,
        state: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<Vec<Option<u64>>, Unreachable> {
        let mut targets = vec![None; self.sectors.len()];
        let mut next_slot = 0;
        for (sector, write_id) in state {
            // Slots ascend by sector, as most states do, which saves the lookup.
            let is_next = self.sectors.get(next_slot as usize) == Some(&sector);
            let slot = if is_next { Some(next_slot) } else { self.slots.get(&sector).copied() };
            next_slot = slot.map_or(0, |slot| slot + 1);
            let rule = match slot {
                Some(slot) if targets[slot as usize].replace(write_id).is_none() => continue,
                Some(_) => BrokenRule::Repeated,
                None if write_id == 0 => continue,
                None => BrokenRule::NeverWritten { write_id },
            };
            return Err(Unreachable { sector, rule });
        }
        Ok(targets)
    }

    /// Writes a version back while it is the cached one, if the state or a flush demands it. The
    /// cache holds only the latest version, so no schedule can restore an earlier one.
    fn run_schedule(&self, targets: &[Option<u64>]) -> Vec<Version> {
        let mut medium = self.medium.clone();
        for &Transfer { slot, version: cached, is_durable } in &self.transfers {
            if is_durable || targets[slot as usize] == Some(cached.write_id) {
                medium[slot as usize] = cached;
            }
        }
        medium
    }

    /// Only selects the wording of an error. The trace forgets the writes that a durable one
    /// replaced, so for those it goes by the order of ids.
    fn may_have_held(&self, slot: usize, write_id: u64) -> bool {
        let is_match = |transfer: &Transfer| {
            transfer.slot as usize == slot && transfer.version.write_id == write_id
        };
        write_id <= self.medium[slot].write_id || self.transfers.iter().any(is_match)
    }

    pub(crate) fn count_writes(&self, image: &[SectorState]) -> WindowCounts {
        let state = image.iter().map(|state| (state.sector, state.write_id));
        let Ok(targets) = self.assign_targets(state) else { return WindowCounts::default() };
        // For each slot, the number of transfers up to its last durable and its surviving version.
        let mut durable_ends = vec![0; targets.len()];
        let mut surviving_ends = vec![0; targets.len()];
        for (transfer, end) in self.transfers.iter().zip(1u32..) {
            if transfer.is_durable {
                durable_ends[transfer.slot as usize] = end;
            }
            if targets[transfer.slot as usize] == Some(transfer.version.write_id) {
                surviving_ends[transfer.slot as usize] = end;
            }
        }
        let mut counts = WindowCounts::default();
        let mut is_dirty = vec![false; targets.len()];
        let mut indexes = 0u32..;
        let writes = self.transfers.chunk_by(|a, b| a.version.write_id == b.version.write_id);
        for (write, &log_end) in writes.zip(&self.log_ends) {
            let (mut is_kept, mut is_overwrite, mut lost_sector_count) = (false, false, 0);
            for (transfer, index) in write.iter().zip(&mut indexes) {
                let slot = transfer.slot as usize;
                if index >= durable_ends[slot] {
                    is_kept |= index < surviving_ends[slot];
                    is_overwrite |= std::mem::replace(&mut is_dirty[slot], true);
                    lost_sector_count += u64::from(index >= surviving_ends[slot]);
                }
            }
            let outcome = match (is_kept, lost_sector_count > 0) {
                (false, false) => continue,
                (true, false) => WriteOutcome::Kept,
                (true, true) => WriteOutcome::Torn,
                (false, true) => WriteOutcome::Lost,
            };
            counts.add_write(outcome, is_overwrite);
            counts.lost_writes.extend((lost_sector_count > 0).then(|| LostWrite {
                first_sector: self.sectors[write[0].slot as usize],
                sector_count: write.len() as u64,
                lost_sector_count,
                log_end,
            }));
        }
        counts
    }
}
