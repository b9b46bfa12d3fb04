//! Sampled states, against the independent verifier and against what each strategy promises.

#[path = "support/skewed_trace.rs"]
mod skewed_trace;

use std::collections::BTreeMap;

use flushline_disk::{Strategy, Trace, TraceEvent};
use flushline_faults::Mutant;
use num_bigint::BigUint;
use skewed_trace::{generate_trace, sample_default_state};
use strum::IntoEnumIterator;

fn count_rejected_states(trace_seed: u64, state_count: u64) -> usize {
    let (trace, verifier) = generate_trace(10_000, trace_seed);
    let states = (0..state_count).map(|seed| sample_default_state(&trace, seed));
    states.filter(|state| verifier.verify_state(trace.list_versions(state)).is_err()).count()
}

fn build_trace(writes: impl IntoIterator<Item = std::ops::Range<u64>>) -> Trace {
    let events = (1..).zip(writes).flat_map(|(id, sectors)| {
        [
            TraceEvent::Write { id, sectors, fua: false },
            TraceEvent::Complete { id, is_success: true },
        ]
    });
    Trace::from_events(events).unwrap()
}

#[test]
fn states_of_large_windows_pass_the_independent_verifier() {
    for trace_seed in 1..=3 {
        assert_eq!(count_rejected_states(trace_seed, 500), 0);
    }
}

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
fn reordered_overwrites_are_rejected() {
    let rejected_count = Mutant::ReorderedOverwrite.activate_during(|| {
        (1..=10).map(|trace_seed| count_rejected_states(trace_seed, 100)).sum::<usize>()
    });
    assert!(rejected_count.unwrap() > 0);
}

#[test]
fn counts_are_exact_beyond_machine_integers() {
    let trace = build_trace((0..10_000).map(|index| index % 1000..index % 1000 + 1));
    assert_eq!(trace.window().count_states(), BigUint::from(11u32).pow(1000));
    assert_eq!(trace.window().count_states_saturating(), u64::MAX);
}

#[test]
fn uniform_strategy_gives_each_state_the_same_probability() {
    let trace = build_trace([0..2, 1..3]);
    let mut counts = BTreeMap::new();
    for seed in 0..12_000 {
        *counts.entry(trace.window().sample_state(Strategy::Uniform, seed)).or_insert(0) += 1;
    }
    assert_eq!(counts.len(), 12);
    // The standard deviation is 30.
    assert!(counts.values().all(|count| (880..1120).contains(count)), "{counts:?}");
}

#[test]
fn each_strategy_loses_what_it_documents() {
    let trace = build_trace((0..40).map(|index| 4 * index..4 * index + 4));
    for (strategy, seed) in Strategy::iter().cycle().zip(0..2000) {
        let lost = trace.window().count_lost_sectors(&trace.window().sample_state(strategy, seed));
        let count_writes =
            |sector_count| lost.iter().filter(|count| **count == sector_count).count();
        let (kept_count, dropped_count) = (count_writes(0), count_writes(4));
        let torn_count = 40 - kept_count - dropped_count;
        let is_expected = match strategy {
            Strategy::LoseAll => dropped_count == 40,
            Strategy::KeepAll => kept_count == 40,
            Strategy::Prefix => lost.is_sorted() && torn_count == 0 && dropped_count > 0,
            Strategy::PrefixWithGap => {
                lost.iter().skip_while(|count| **count == 0).nth(1) == Some(&0)
            }
            Strategy::DropFew => torn_count == 0 && (1..=3).contains(&dropped_count),
            Strategy::KeepFew => torn_count == 0 && (1..=3).contains(&kept_count),
            Strategy::TornWrite => torn_count == 1,
            Strategy::AddressOrder => {
                kept_count < 40 && (lost.is_sorted() || lost.iter().rev().is_sorted())
            }
            Strategy::Uniform => torn_count > 20,
        };
        assert!(is_expected, "{strategy} with seed {seed} lost {lost:?}");
    }
}
