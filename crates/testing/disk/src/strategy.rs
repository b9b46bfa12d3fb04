//! Seeded choices of one crash state. A strategy outputs only digits, so it cannot express an
//! unreachable state.

use std::collections::HashSet;
use std::hash::BuildHasher;

use flushline_random::{Random, derive_seed};
use serde::{Deserialize, Serialize};

use crate::{State, Window};

/// Changes whenever a window, a strategy and a seed give another state.
pub const SAMPLER_VERSION: u32 = 1;

/// The weights with which a crash draws its strategy.
const DEFAULT_MIX: [(Strategy, u64); 9] = [
    (Strategy::LoseAll, 20),
    (Strategy::KeepAll, 2),
    (Strategy::Prefix, 4),
    (Strategy::PrefixWithGap, 7),
    (Strategy::DropFew, 10),
    (Strategy::KeepFew, 25),
    (Strategy::TornWrite, 5),
    (Strategy::AddressOrder, 12),
    (Strategy::Uniform, 15),
];

/// The most writes that `DropFew` and `KeepFew` select, and that follow a gap.
const MAX_FEW_WRITES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[derive(strum::Display, strum::EnumIter, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Strategy {
    LoseAll,
    KeepAll,
    /// Keeps the writes that were submitted before a random one.
    Prefix,
    /// Keeps a prefix, except for one write or one sector near its end.
    PrefixWithGap,
    /// Loses one to three writes.
    DropFew,
    /// Keeps one to three writes, such as a pointer without its data.
    KeepFew,
    /// Keeps the writes before a random one, part of that one, and all or none of the rest.
    TornWrite,
    /// Keeps the sectors on one side of a random address, as an interrupted sweep does.
    AddressOrder,
    /// Gives every state the same probability.
    Uniform,
}

impl Strategy {
    /// Draws a strategy from the default mix.
    pub fn sample_default(seed: u64) -> Self {
        let total_weight = DEFAULT_MIX.iter().map(|(_, weight)| weight).sum();
        let mut remainder = Random::new(derive_seed(seed, 0)).sample_below(total_weight);
        for (strategy, weight) in DEFAULT_MIX {
            if remainder < weight {
                return strategy;
            }
            remainder -= weight;
        }
        unreachable!("remainder is below total_weight")
    }
}

/// Draws states of one window from the default mix, and avoids those that it has returned.
pub struct MixSampler<'a> {
    window: &'a Window,
    returned_hashes: HashSet<u64>,
    /// The number of states that it has not returned, or a large part of it.
    remaining_count: u64,
}

impl<'a> MixSampler<'a> {
    const MAX_DRAW_COUNT: u64 = 16;
    /// The states that a strategy gives often are among the first.
    const MAX_HASH_COUNT: usize = 1 << 20;

    pub fn new(window: &'a Window) -> Self {
        let remaining_count = window.count_states().try_into().unwrap_or(u64::MAX);
        Self { window, returned_hashes: HashSet::new(), remaining_count }
    }

    pub fn sample_new_state(&mut self, mut seed: u64) -> State {
        for draw_count in 1.. {
            let state = self.window.sample_state(Strategy::sample_default(seed), seed);
            if self.remaining_count == 0
                || self.add_state(&state)
                || draw_count == Self::MAX_DRAW_COUNT
            {
                return state;
            }
            seed = derive_seed(seed, draw_count);
        }
        unreachable!("the last draw is returned")
    }

    /// Returns whether `state` is new.
    fn add_state(&mut self, state: &State) -> bool {
        let hash = self.returned_hashes.hasher().hash_one(&state.digits);
        if self.returned_hashes.len() == Self::MAX_HASH_COUNT {
            return !self.returned_hashes.contains(&hash);
        }
        let is_new = self.returned_hashes.insert(hash);
        self.remaining_count -= u64::from(is_new);
        is_new
    }
}

impl Window {
    /// Returns a state that depends only on the window's shape, `strategy` and `seed`.
    pub fn sample_state(&self, strategy: Strategy, seed: u64) -> State {
        let write_count = self.writes().len();
        if write_count == 0 {
            return State { digits: Vec::new() };
        }
        let random = &mut Random::new(seed);
        match strategy {
            Strategy::LoseAll => self.select_state(|_, _| false),
            Strategy::KeepAll => self.select_state(|_, _| true),
            Strategy::Prefix => {
                let end_index = random.sample_index(write_count);
                self.select_state(|index, _| index < end_index)
            }
            Strategy::PrefixWithGap => self.sample_prefix_with_gap(random),
            Strategy::DropFew | Strategy::KeepFew => {
                let mut indexes = [usize::MAX; MAX_FEW_WRITES];
                let count = 1 + random.sample_index(MAX_FEW_WRITES.min(write_count.div_ceil(2)));
                indexes[..count].fill_with(|| random.sample_index(write_count));
                let keeps_selection = strategy == Strategy::KeepFew;
                self.select_state(|index, _| indexes.contains(&index) == keeps_selection)
            }
            Strategy::TornWrite => self.sample_torn_write(random),
            Strategy::AddressOrder => {
                let boundary =
                    self.dirty_sectors()[random.sample_index(self.dirty_sectors().len())];
                let kept =
                    if random.sample_bool(0.5) { 0..boundary } else { boundary + 1..u64::MAX };
                self.select_state(|_, sector| kept.contains(&sector))
            }
            Strategy::Uniform => {
                let sample_digit = |group: &[u32]| random.sample_index(group.len() + 1) as u32;
                State { digits: self.candidate_groups().map(sample_digit).collect() }
            }
        }
    }

    fn sample_prefix_with_gap(&self, random: &mut Random) -> State {
        let gap_index = random.sample_index(self.writes().len().max(2) - 1);
        let last_index = gap_index + 1 + random.sample_index(MAX_FEW_WRITES);
        let gap_sector = random.sample_bool(0.5).then(|| self.sample_sector(gap_index, random));
        self.select_state(|index, sector| {
            let is_gap = index == gap_index && gap_sector.is_none_or(|gap| gap == sector);
            index <= last_index && !is_gap
        })
    }

    fn sample_torn_write(&self, random: &mut Random) -> State {
        let writes = self.writes();
        let start_index = random.sample_index(writes.len());
        let torn_index = (start_index..writes.len())
            .chain(0..start_index)
            .find(|index| writes[*index].candidate_sectors().nth(1).is_some())
            .unwrap_or(start_index);
        let sectors: Vec<u64> = writes[torn_index].candidate_sectors().collect();
        // Every pattern keeps one of these neighbours and loses the other.
        let position = random.sample_index(sectors.len().max(2) - 1);
        let (lower, upper) = (sectors[position], sectors[(position + 1) % sectors.len()]);
        let (pattern, subset_seed) = (random.sample_below(4), random.next_u64());
        let keeps_later_writes = random.sample_bool(0.5);
        self.select_state(|index, sector| match pattern {
            _ if index != torn_index => index < torn_index || keeps_later_writes,
            0 => sector < upper,
            1 => sector > lower,
            2 => sector != upper,
            _ => sector != lower && (sector == upper || derive_seed(subset_seed, sector) & 1 == 0),
        })
    }

    fn sample_sector(&self, write_index: usize, random: &mut Random) -> u64 {
        let write = &self.writes()[write_index];
        let position = random.sample_index(write.candidate_sectors().count());
        write.candidate_sectors().nth(position).expect("position is below the count")
    }
}
