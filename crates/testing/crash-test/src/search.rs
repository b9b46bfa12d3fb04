//! Selects distinct crash states, evenly from all crash points.
//!
//! Each pass over the trace divides the remaining budget among the points that still have states.
//! A point yields its extremes first. A small one then yields all its states in a random order, and
//! a large one samples of every strategy.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use flushline_disk::{Image, ImageDigest, State, Strategy};
use flushline_random::{Random, derive_seed};
use strum::IntoEnumIterator;

use crate::TestConfig;
use crate::crash_point::{CrashPoint, Replayer};
use crate::recording::Recording;

const MAX_ENUMERATED_STATES: u64 = 1 << 16;
/// A point that is sampled is abandoned after this many consecutive known states.
const MAX_REPEATED_SAMPLES: u64 = 200;

#[derive(Clone)]
pub struct CrashState<'a> {
    pub point: Arc<CrashPoint<'a>>,
    pub states: Vec<State>,
    pub images: Vec<Image>,
}

#[derive(Clone, Default)]
struct Cursor {
    attempt_count: u64,
    is_exhausted: bool,
}

/// The order in which one point proposes its states.
struct StateOrder<'a> {
    point: Arc<CrashPoint<'a>>,
    seed: u64,
    /// The states of each disk, and a permutation of the indexes of their combinations.
    enumeration: Option<(Vec<Vec<State>>, Vec<usize>)>,
}

impl<'a> StateOrder<'a> {
    fn new(point: CrashPoint<'a>, seed: u64) -> Self {
        let (windows, seed) =
            (point.disks.iter().map(|disk| &disk.window), derive_seed(seed, point.index as u64));
        let state_count = windows
            .clone()
            .map(|window| window.count_states_saturating())
            .fold(1, u64::saturating_mul);
        let enumeration = (state_count <= MAX_ENUMERATED_STATES).then(|| {
            let mut indexes = Vec::from_iter(0..state_count as usize);
            Random::new(seed).shuffle(&mut indexes);
            (windows.map(|window| window.enumerate_states().collect()).collect(), indexes)
        });
        Self { point: Arc::new(point), seed, enumeration }
    }

    /// Returns `None` after the last state of an enumeration.
    fn select_states(&self, attempt: u64) -> Option<Vec<State>> {
        if let (Some((states, indexes)), Some(position)) =
            (&self.enumeration, attempt.checked_sub(2))
        {
            let mut index = *indexes.get(position as usize)?;
            return Some(Vec::from_iter(states.iter().map(|states| {
                let state = states[index % states.len()].clone();
                index /= states.len();
                state
            })));
        }
        let mut random = Random::new(derive_seed(self.seed, attempt));
        Some(Vec::from_iter(self.point.disks.iter().map(|disk| {
            let extreme = [Strategy::LoseAll, Strategy::KeepAll].get(attempt as usize).copied();
            let strategy =
                extreme.or(Strategy::iter().nth(random.sample_index(Strategy::iter().len())));
            disk.window.sample_state(strategy.expect("the index is in range"), random.next_u64())
        })))
    }
}

/// Visits up to `max_count` states. Returns whether those were all that the recording can leave.
pub fn visit_crash_states<'a>(
    config: &TestConfig,
    recording: &'a Recording,
    seed: u64,
    max_count: u64,
    mut visit: impl FnMut(CrashState<'a>) -> anyhow::Result<ControlFlow<()>>,
) -> anyhow::Result<bool> {
    let mut cursors = vec![Cursor::default(); Replayer::count_points(recording)];
    let (mut known_states, mut has_sampled) = (HashSet::<(usize, Vec<ImageDigest>)>::new(), false);
    // The first pass visits only the extremes, which show most failures.
    let mut pass_limit = 2 * cursors.len() as u64;
    let fully_acknowledged_point = Replayer::find_fully_acknowledged_point(recording);
    loop {
        let open_cursors = Vec::from_iter(
            cursors.iter_mut().enumerate().filter(|(_, cursor)| !cursor.is_exhausted),
        );
        let (open_count, budget) =
            (open_cursors.len() as u64, max_count - known_states.len() as u64);
        if open_count == 0 || budget == 0 {
            return Ok(open_count == 0 && !has_sampled);
        }
        let budget = budget.min(std::mem::replace(&mut pass_limit, u64::MAX));
        let mut replayer = Replayer::new(config, recording);
        // Rounding down gives rank `open_count - 1` a state, however small the budget is. That rank
        // goes to the point after the last acknowledgement.
        let position = open_cursors.partition_point(|(index, _)| *index < fully_acknowledged_point);
        let first_rank = (open_count - 1).saturating_sub(position as u64);
        for (rank, (index, cursor)) in (first_rank..).zip(open_cursors) {
            let mut quota = (rank + 1) * budget / open_count - rank * budget / open_count;
            if quota == 0 {
                continue;
            }
            let (order, mut repeat_count) =
                (StateOrder::new(replayer.advance_to_point(index)?, seed), 0);
            has_sampled |= order.enumeration.is_none();
            while quota > 0 {
                let has_attempts =
                    order.enumeration.is_some() || repeat_count < MAX_REPEATED_SAMPLES;
                let Some(states) =
                    order.select_states(cursor.attempt_count).filter(|_| has_attempts)
                else {
                    cursor.is_exhausted = true;
                    break;
                };
                (cursor.attempt_count, repeat_count) = (cursor.attempt_count + 1, repeat_count + 1);
                let (point, images) = (order.point.clone(), order.point.build_images(&states)?);
                let digests = images.iter().map(Image::compute_digest).collect::<Result<_, _>>()?;
                if !point.is_reachable_later(&images)?
                    && known_states.insert((point.acknowledged.len(), digests))
                {
                    (quota, repeat_count) = (quota - 1, 0);
                    if visit(CrashState { point, states, images })?.is_break() {
                        return Ok(false);
                    }
                }
            }
        }
    }
}
