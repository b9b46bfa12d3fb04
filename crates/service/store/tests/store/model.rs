//! The store against a `BTreeMap`, under power losses, kills and I/O errors.

use std::collections::BTreeSet;

use flushline_faults::{CrashPoint, Mutant};

use crate::simulation::Simulation;
use crate::simulation::leadership::Leadership;

const STEP_COUNT: usize = 2000;

#[test]
fn store_matches_the_oracle_and_crashes_at_every_crash_point() {
    let mut fired_crash_points = BTreeSet::new();
    for seed in 0..300 {
        let mut simulation = Simulation::new(seed, None);
        assert_eq!(simulation.run(STEP_COUNT), Ok(()), "seed {seed}");
        fired_crash_points.extend(simulation.fired_crash_points);
    }
    let patterns = ["log.*", "checkpoint.*", "compaction.*", "recovery.*"];
    assert_eq!(
        fired_crash_points,
        patterns.into_iter().flat_map(CrashPoint::find_matches).collect()
    );
}

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "requires --features mutants")]
fn simulation_detects_every_store_mutant() {
    for mutant in crate::simulation::STORE_MUTANTS {
        let is_detected =
            || (0..500).any(|seed| Simulation::new(seed, None).run(STEP_COUNT).is_err());
        assert!(Mutant::activate_during(mutant, is_detected).unwrap(), "{mutant} survived");
    }
}

fn run_with_leadership(seed: u64) -> Result<Leadership, String> {
    let mut simulation = Simulation::new(seed, None);
    simulation.may_lead = true;
    simulation.run(STEP_COUNT).map(|()| simulation.workload.leadership)
}

#[test]
fn versions_match_the_oracle_while_the_leadership_changes() {
    let mut counts = [0; 3];
    for seed in 0..300 {
        let result = run_with_leadership(seed);
        let leadership = result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        counts[0] += leadership.unsaved_read_count;
        counts[1] += leadership.discarded_entry_count;
        counts[2] += leadership.archive_read_count;
    }
    assert!(counts.iter().all(|count| *count > 1000), "too few cases: {counts:?}");
}

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "requires --features mutants")]
fn simulation_detects_a_version_that_outlives_the_leadership() {
    let is_detected = || run_with_leadership(0).is_err();
    assert!(Mutant::UnsavedVersionOutlivesTerm.activate_during(is_detected).unwrap());
}
