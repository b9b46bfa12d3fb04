//! The checker's report does not depend on how much of its state is on disk.

use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{Campaign, PROFILES_KEY};
use flushline_checker::{CheckReport, Checker, SpillConfig};
use flushline_dataset::Dataset;
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use flushline_sim::{EMBEDDED_CAMPAIGN, RunOptions, run_seed, select_campaign};
use rayon::prelude::*;

const SPILL_INTERVAL: Duration = Duration::from_millis(50);

/// Checks one run with frequent spills and with none, and returns the common report.
fn check_with_and_without_spills(seed: u64, mutant: Option<Mutant>) -> CheckReport {
    let parse_embedded = || Campaign::parse_text("embedded", EMBEDDED_CAMPAIGN, &[]).unwrap();
    let mut embedded = mutant.map_or_else(parse_embedded, select_campaign);
    if mutant.is_some() {
        // A profile may have one shard or few kinds of faults, so most mutants would not execute.
        embedded.vary.remove(PROFILES_KEY);
    }
    let temporary = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(temporary.path());
    let output_directory = Some(directory.clone());
    run_seed(&embedded, seed, &RunOptions { mutant, output_directory, ..Default::default() })
        .unwrap();
    let campaign = embedded.resolve(seed).unwrap();
    let [hot, cold] = [Duration::MAX, SPILL_INTERVAL].map(|interval| {
        let config = campaign.build_checker_config(Duration::ZERO);
        let dataset = Dataset::new(&campaign.namespace, config.initial_shard_count, campaign.seed);
        let spill = SpillConfig { delay: interval, interval, ..SpillConfig::new(Some(&directory)) };
        let mut checker = Checker::new(config, Arc::new(dataset), spill);
        checker.add_finished_streams(&directory).unwrap();
        while checker.read_window().unwrap() {}
        checker.finish()
    });
    assert_eq!(cold, hot, "seed {seed}, mutant {mutant:?}");
    hot
}

#[test]
fn spills_do_not_change_a_passing_report() {
    (0..12).into_par_iter().for_each(|seed| {
        let report = check_with_and_without_spills(seed, None);
        assert!(report.violations.is_empty() && report.gaps.is_empty(), "seed {seed}");
    });
}

#[cfg(feature = "mutants")]
#[test]
fn spills_do_not_change_the_violations_of_a_mutant() {
    use strum::IntoEnumIterator;

    let is_detected = |&mutant: &Mutant| {
        let reports = (1..4).map(|seed| check_with_and_without_spills(seed, Some(mutant)));
        let detections: Vec<_> = reports.map(|report| !report.violations.is_empty()).collect();
        detections.contains(&true)
    };
    let detected_count = Mutant::iter().par_bridge().filter(is_detected).count();
    assert!(2 * detected_count > Mutant::iter().count(), "only {detected_count} were detected");
}
