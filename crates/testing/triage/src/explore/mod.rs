//! Runs the store's recovery on the other states of a recorded crash.
//!
//! A campaign tests one state of each flush window. [`explore_crash`] tests all of them, or a
//! sample, and cuts the power once more during each recovery. The result depends only on the crash
//! and the options, not on the number of threads.

mod check;
mod corruption;
mod recovery;
mod witness;

use std::collections::BTreeSet;

use flushline_disk::{Crash, State, Strategy};
use flushline_random::derive_seed;
use rayon::prelude::*;
use serde::Serialize;

use crate::explore::check::Reference;
pub use crate::explore::check::Violation;
pub use crate::explore::corruption::list_corrupted_crashes;
pub use crate::explore::recovery::RecoveredState;
use crate::explore::witness::WitnessReference;

#[derive(Clone, Copy, Debug)]
pub struct ExploreOptions {
    /// A window with more states is sampled.
    pub max_state_count: u64,
    pub seed: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Exploration {
    pub crash_id: u64,
    pub pending_write_count: u64,
    pub explored_state_count: u64,
    pub is_exhaustive: bool,
    /// Whether the disk holds a store that opens if all pending writes are lost, or is a witness's.
    pub has_store: bool,
    /// The history shows injected corruption on this disk, so no state was explored.
    pub is_corrupted: bool,
    /// Includes the recoveries after a second power loss.
    pub recovery_count: u64,
    /// The distinct results of the states without a violation.
    pub recovered_states: BTreeSet<RecoveredState>,
    pub violation_count: u64,
    pub first_violation: Option<StateViolation>,
}

#[derive(Debug, Serialize)]
pub struct StateViolation {
    pub state_index: u64,
    pub state: State,
    pub violation: Violation,
}

/// The default mix favors states that lose almost everything, which all recover the same log.
fn select_strategy(state_index: u64) -> Strategy {
    use Strategy::*;
    const VARIED: [Strategy; 7] =
        [Prefix, PrefixWithGap, DropFew, KeepFew, TornWrite, AddressOrder, Uniform];
    match state_index {
        1 => LoseAll,
        2 => KeepAll,
        _ => VARIED[state_index as usize % VARIED.len()],
    }
}

/// Explores the window of `crash` on the current rayon thread pool.
pub fn explore_crash(crash: &Crash, options: ExploreOptions) -> Exploration {
    let state_count = crash.window.count_states_saturating();
    let is_exhaustive = state_count <= options.max_state_count;
    let all_states = is_exhaustive.then(|| Vec::from_iter(crash.window.enumerate_states()));
    let derive_state_seed = |index| derive_seed(derive_seed(options.seed, crash.summary.id), index);
    let select_state = |index: u64| match &all_states {
        Some(states) => states[index as usize].clone(),
        None if index == 0 => crash.state.clone(),
        None => crash.window.sample_state(select_strategy(index), derive_state_seed(index)),
    };

    let explored_state_count = state_count.min(options.max_state_count);
    let indexes = (0..explored_state_count).into_par_iter();
    let (results, has_store, recovery_count) = if let Some(witness) = WitnessReference::new(crash) {
        let results = indexes.map(|index| witness.check_state(&select_state(index)));
        (results.collect::<Vec<_>>(), true, explored_state_count)
    } else {
        let reference = Reference::new(crash);
        let results = indexes
            .map(|index| reference.check_state(&select_state(index), derive_state_seed(index)));
        (results.collect(), reference.has_store(), reference.recovery_count())
    };
    let mut exploration = Exploration {
        crash_id: crash.summary.id,
        pending_write_count: crash.summary.pending_write_count,
        explored_state_count,
        is_exhaustive,
        has_store,
        recovery_count,
        ..Exploration::default()
    };
    for (result, state_index) in results.into_iter().zip(0..) {
        match result {
            Ok(recovered_state) => exploration.recovered_states.extend(recovered_state),
            Err(violation) => {
                exploration.violation_count += 1;
                exploration.first_violation.get_or_insert_with(|| StateViolation {
                    state_index,
                    state: select_state(state_index),
                    violation,
                });
            }
        }
    }
    exploration
}
