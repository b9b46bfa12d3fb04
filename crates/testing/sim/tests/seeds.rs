//! The embedded campaign, the regression corpus and the mutants.

use flushline_campaign::{Campaign, Verdict};
use flushline_sim::{RunOptions, run_seed, run_seeds};
use rayon::prelude::*;

fn read_campaign(name: &str, overrides: &[&str]) -> Campaign {
    let path = format!("{}/../../../campaigns/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let overrides: Vec<_> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    Campaign::read_file(path.as_ref(), &overrides).unwrap()
}

#[test]
fn simulation_campaigns_pass() {
    for name in ["simulation", "simulation-replays"] {
        let sweep =
            run_seeds(&read_campaign(name, &[]), 0..40, &RunOptions::default(), |_| {}).unwrap();
        assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
        assert!(sweep.failover_count > 300 && sweep.operations.provisional_lost > 0, "{sweep}");
    }
}

#[test]
fn regression_corpus_passes() {
    let lines = include_str!("regression-seeds.txt").lines();
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).par_bridge().for_each(|line| {
        let run = line.trim_end_matches(" overloaded");
        let words: Vec<_> = run.split(' ').collect();
        let (seed, campaign) = (words[1].parse().unwrap(), read_campaign(words[0], &words[2..]));
        let report = run_seed(&campaign, seed, &RunOptions::default()).unwrap();
        let is_overloaded = report.verdict == Verdict::Inconclusive
            && report.list_problems().all(|(_, text)| text.contains("contended locks"));
        assert!(
            report.verdict == Verdict::Pass || run != line && is_overloaded,
            "{line}\n{report}"
        );
    });
}

#[cfg(feature = "mutants")]
#[test]
fn every_mutant_breaks_its_promise_within_500_seeds() {
    use flushline_faults::Mutant;
    use flushline_sim::is_mutant_detected;
    use strum::IntoEnumIterator;

    let campaign = read_campaign("simulation", &[]);
    let is_undetected = |&mutant: &Mutant| {
        !mutant.needs_scenario()
            && !(0..500).any(|seed| is_mutant_detected(&campaign, seed, mutant))
    };
    assert_eq!(Mutant::iter().par_bridge().filter(is_undetected).collect::<Vec<_>>(), []);
}
