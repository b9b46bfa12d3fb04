//! The set of crash states at one point of a trace.
//!
//! A dirty sector with `k` candidate writes has `k + 1` versions, and sectors are independent. A
//! state is therefore a mixed-radix number, and every such number is a reachable state.

use std::ops::Range;

use bytes::Bytes;
use num_bigint::BigUint;
use serde::{Deserialize, Serialize};

use crate::CommandId;

/// A write that a power loss may keep or lose, sector by sector.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingWrite {
    pub id: CommandId,
    pub sectors: Range<u64>,
    /// The ascending parts of `sectors` that no later durable write has replaced. Never empty.
    pub candidate_ranges: Vec<Range<u64>>,
    /// The payload of `sectors`; empty in the window of a trace.
    pub data: Bytes,
}

impl PendingWrite {
    pub fn candidate_sectors(&self) -> impl Iterator<Item = u64> {
        self.candidate_ranges.iter().cloned().flatten()
    }
}

/// One digit for each dirty sector, in address order. Digit 0 selects the durable version and digit
/// `n` the sector's `n`th candidate write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct State {
    pub digits: Vec<u32>,
}

#[derive(Clone, Debug)]
pub struct Window {
    writes: Vec<PendingWrite>,
    dirty_sectors: Vec<u64>,
    /// Indexes into `writes`, grouped by sector and ascending within a group.
    candidates: Vec<u32>,
    /// The id of each of `candidates`, which saves a cache miss for each sector of a large window.
    candidate_ids: Vec<CommandId>,
    /// The start of each group in `candidates`, followed by the end of the last.
    group_offsets: Vec<usize>,
    /// The same candidates in submission order, in which a strategy's branches are predictable.
    versions: Vec<Version>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Version {
    write_index: u32,
    sector_index: u32,
    digit: u32,
}

impl Window {
    pub(crate) fn new(writes: Vec<PendingWrite>) -> Self {
        let mut entries: Vec<(u64, u32, u32)> = (writes.iter().zip(0..))
            .flat_map(|(write, index)| write.candidate_sectors().map(move |sector| (sector, index)))
            .zip(0..)
            .map(|((sector, write_index), position)| (sector, write_index, position))
            .collect();
        entries.sort_unstable();
        let mut versions = vec![Version::default(); entries.len()];
        let mut dirty_sectors = Vec::new();
        let mut group_offsets = vec![0];
        for (group, sector_index) in entries.chunk_by(|left, right| left.0 == right.0).zip(0..) {
            group_offsets.push(group_offsets[dirty_sectors.len()] + group.len());
            dirty_sectors.push(group[0].0);
            for (&(_, write_index, position), digit) in group.iter().zip(1..) {
                versions[position as usize] = Version { write_index, sector_index, digit };
            }
        }
        let candidates = entries.iter().map(|(_, write_index, _)| *write_index).collect();
        let candidate_ids =
            entries.iter().map(|(_, index, _)| writes[*index as usize].id).collect();
        Self { writes, dirty_sectors, candidates, candidate_ids, group_offsets, versions }
    }

    /// The pending writes, in submission order.
    pub fn writes(&self) -> &[PendingWrite] {
        &self.writes
    }

    /// The sectors that have more than one version, ascending.
    pub fn dirty_sectors(&self) -> &[u64] {
        &self.dirty_sectors
    }

    /// Returns the exact number of states. States differ in versions, not necessarily in bytes.
    pub fn count_states(&self) -> BigUint {
        fn multiply_all(factors: &[u64]) -> BigUint {
            if factors.len() <= 32 {
                return factors.iter().product();
            }
            // Balanced operands avoid the quadratic cost of one growing accumulator.
            let (left, right) = factors.split_at(factors.len() / 2);
            multiply_all(left) * multiply_all(right)
        }
        multiply_all(&self.radices().collect::<Vec<_>>())
    }

    /// Returns the number of states, or `u64::MAX` if there are more.
    pub fn count_states_saturating(&self) -> u64 {
        self.radices().fold(1, u64::saturating_mul)
    }

    /// Yields each state once, from losing every write to keeping every write.
    pub fn enumerate_states(&self) -> impl Iterator<Item = State> {
        let first = State { digits: vec![0; self.dirty_sectors.len()] };
        std::iter::successors(Some(first), |state| {
            let mut digits = state.digits.iter().zip(self.radices());
            let index = digits.position(|(digit, radix)| u64::from(*digit) + 1 < radix)?;
            let mut next = state.clone();
            next.digits[..index].fill(0);
            next.digits[index] += 1;
            Some(next)
        })
    }

    /// Changes `state` so that no sector holds a version older than element `write_index` of `writes`.
    pub fn keep_write(&self, state: &mut State, write_index: usize) {
        for version in
            self.versions.iter().filter(|version| version.write_index as usize == write_index)
        {
            let digit = &mut state.digits[version.sector_index as usize];
            *digit = version.digit.max(*digit);
        }
    }

    /// Yields each dirty sector with the pending write that it holds in `state`, or `None` for its
    /// durable version.
    pub fn resolve_state(
        &self,
        state: &State,
    ) -> impl Iterator<Item = (u64, Option<&PendingWrite>)> {
        assert_eq!(state.digits.len(), self.dirty_sectors.len(), "state is of another window");
        let writes = self.candidate_groups().zip(&state.digits).map(|(group, digit)| {
            digit.checked_sub(1).map(|index| &self.writes[group[index as usize] as usize])
        });
        self.dirty_sectors.iter().copied().zip(writes)
    }

    /// Yields each written sector with the write that it holds in `state`. `written_sectors` is the
    /// result of [`DiskModel::list_written_sectors`](crate::DiskModel::list_written_sectors) at the
    /// same point as this window.
    pub fn list_versions(
        &self,
        state: &State,
        written_sectors: impl Iterator<Item = (Range<u64>, CommandId)>,
    ) -> impl Iterator<Item = (u64, CommandId)> {
        assert!(self.contains(state), "state is of another window");
        let mut index = 0;
        let sectors = written_sectors.flat_map(|(range, id)| range.map(move |sector| (sector, id)));
        sectors.map(move |(sector, mut id)| {
            if self.dirty_sectors.get(index) == Some(&sector) {
                if let Some(position) = state.digits[index].checked_sub(1) {
                    id = self.candidate_ids[self.group_offsets[index] + position as usize];
                }
                index += 1;
            }
            (sector, id)
        })
    }

    /// Returns, for each pending write, the number of its sectors that hold an older version.
    pub fn count_lost_sectors(&self, state: &State) -> Vec<u32> {
        let mut counts = vec![0; self.writes.len()];
        for (group, digit) in self.candidate_groups().zip(&state.digits) {
            for write_index in &group[*digit as usize..] {
                counts[*write_index as usize] += 1;
            }
        }
        counts
    }

    /// Gives each sector the newest version for which `is_kept(write_index, sector)` holds.
    pub(crate) fn select_state(&self, is_kept: impl Fn(usize, u64) -> bool) -> State {
        let mut digits = vec![0; self.dirty_sectors.len()];
        for &Version { write_index, sector_index, digit } in &self.versions {
            if is_kept(write_index as usize, self.dirty_sectors[sector_index as usize]) {
                digits[sector_index as usize] = digit;
            }
        }
        State { digits }
    }

    pub(crate) fn contains(&self, state: &State) -> bool {
        state.digits.len() == self.dirty_sectors.len()
            && self.radices().zip(&state.digits).all(|(radix, digit)| u64::from(*digit) < radix)
    }

    /// Yields the candidates of each dirty sector, as ascending indexes into [`Self::writes`].
    pub(crate) fn candidate_groups(&self) -> impl Iterator<Item = &[u32]> {
        self.group_offsets.array_windows().map(|[start, end]| &self.candidates[*start..*end])
    }

    fn radices(&self) -> impl Iterator<Item = u64> {
        self.candidate_groups().map(|group| group.len() as u64 + 1)
    }
}
