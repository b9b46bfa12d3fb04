//! The embedded campaign, the regression corpus and the mutants.

use flushline_campaign::{Campaign, Verdict};
use flushline_sim::{EMBEDDED_CAMPAIGN, RunOptions, run_seed, run_seeds};
use rayon::prelude::*;

fn parse_embedded_campaign(overrides: &[&str]) -> Campaign {
    let overrides: Vec<_> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    Campaign::parse_text("simulation.toml", EMBEDDED_CAMPAIGN, &overrides).unwrap()
}

#[test]
fn embedded_campaign_passes() {
    let sweep =
        run_seeds(&parse_embedded_campaign(&[]), 0..60, &RunOptions::default(), |_| {}).unwrap();
    assert_eq!(sweep.verdict, Verdict::Pass, "{sweep}");
    assert!(sweep.failover_count > 500 && sweep.operations.provisional_lost > 0, "{sweep}");
}

#[test]
fn regression_corpus_passes() {
    let lines = include_str!("regression-seeds.txt").lines();
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).par_bridge().for_each(|line| {
        let words: Vec<_> = line.split(' ').collect();
        let (seed, campaign) = (words[0].parse().unwrap(), parse_embedded_campaign(&words[1..]));
        let report = run_seed(&campaign, seed, &RunOptions::default()).unwrap();
        assert_eq!(report.verdict, Verdict::Pass, "{line}\n{report}");
    });
}

#[cfg(feature = "mutants")]
#[test]
fn every_mutant_breaks_its_promise_within_500_seeds() {
    use flushline_faults::Mutant;
    use flushline_sim::is_mutant_detected;
    use strum::IntoEnumIterator;

    let campaign = parse_embedded_campaign(&[]);
    let is_undetected =
        |&mutant: &Mutant| !(0..500).any(|seed| is_mutant_detected(&campaign, seed, mutant));
    assert_eq!(Mutant::iter().par_bridge().filter(is_undetected).collect::<Vec<_>>(), []);
}
