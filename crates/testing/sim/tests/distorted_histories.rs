//! Distorts the history of a correct run as a deployment on several machines would, and checks that
//! this causes no false verdict.

use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{Campaign, Verdict};
use flushline_checker::{Checker, SpillConfig};
use flushline_dataset::Dataset;
use flushline_history::{HistoryReader, Record, RunDirectory, Source};
use flushline_random::{Random, derive_seed};
use flushline_sim::{EMBEDDED_CAMPAIGN, RunOptions, run_seed};

const SEED_COUNT: u64 = 12;
const CLOCK_UNCERTAINTY: Duration = Duration::from_millis(5);

/// A replica shares a machine with its disk and its scan.
fn get_machine(source: Source) -> Source {
    match source {
        Source::Disk(replica) | Source::Scan(replica) => Source::Server(replica),
        _ => source,
    }
}

fn record_history(campaign: &Campaign, seed: u64) -> Vec<(Source, Record)> {
    let temporary = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(temporary.path());
    let options = RunOptions { output_directory: Some(directory.clone()), ..Default::default() };
    assert_eq!(run_seed(campaign, seed, &options).unwrap().verdict, Verdict::Pass, "seed {seed}");
    let mut history = HistoryReader::open(&directory).unwrap();
    std::iter::from_fn(|| history.read_record().unwrap()).collect()
}

fn skew_clocks(records: &mut [(Source, Record)], seed: u64, uncertainty: Duration) {
    for (source, record) in records.iter_mut() {
        let machine = get_machine(*source).to_string();
        let hash = machine.bytes().map(u64::from).fold(seed, derive_seed);
        record.time.0 += hash % uncertainty.as_nanos() as u64;
    }
    records.sort_by_key(|(_, record)| record.time);
}

fn feed_checker(
    campaign: &Campaign,
    records: &[(Source, Record)],
    uncertainty: Duration,
    is_kept: impl Fn(usize, Source) -> bool,
) -> Checker {
    let config = campaign.build_checker_config(uncertainty);
    let dataset = Dataset::new(&campaign.namespace, config.initial_shard_count, campaign.seed);
    let mut checker = Checker::new(config, Arc::new(dataset), SpillConfig::new(None));
    for (index, (source, record)) in records.iter().enumerate() {
        if is_kept(index, *source) {
            checker.push_record(*source, record.clone());
        }
    }
    checker
}

#[test]
fn skewed_clocks_real_disks_and_lost_machines_cause_no_violation() {
    let embedded = Campaign::parse_text("embedded", EMBEDDED_CAMPAIGN, &[]).unwrap();
    assert_distortions_pass(&embedded, CLOCK_UNCERTAINTY);
}

/// A cached read is judged by its time alone, so this skew exceeds a recall and a flush.
#[test]
fn skewed_clocks_make_no_cached_read_stale() {
    let leases =
        Campaign::parse_text("leases", include_str!("../simulation-leases.toml"), &[]).unwrap();
    assert_distortions_pass(&leases, 50 * CLOCK_UNCERTAINTY);
}

fn assert_distortions_pass(template: &Campaign, uncertainty: Duration) {
    for seed in 0..SEED_COUNT {
        let campaign = template.resolve(seed).unwrap();
        let mut records = record_history(template, seed);
        skew_clocks(&mut records, seed, uncertainty);

        let skewed = feed_checker(&campaign, &records, uncertainty, |_, _| true);
        let real_disks = feed_checker(&campaign, &records, uncertainty, |_, source| {
            !matches!(source, Source::Disk(_))
        });
        let first_lost = Random::new(seed).sample_index(records.len());
        let lost_machine = get_machine(records[first_lost].0);
        let mut truncated = feed_checker(&campaign, &records, uncertainty, |index, source| {
            index < first_lost || get_machine(source) != lost_machine
        });
        truncated.mark_incomplete("an agent was lost".into());

        for (checker, is_complete) in [(skewed, true), (real_disks, true), (truncated, false)] {
            let report = checker.finish();
            assert!(report.violations.is_empty(), "seed {seed}: {}", report.violations[0]);
            assert_eq!(report.gaps.is_empty(), is_complete, "seed {seed}: {:?}", report.gaps);
        }
    }
}
