//! The mutants, and the verdicts of a check on several nodes.

#[path = "../../checker/tests/histories/nodes.rs"]
mod nodes;

use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_checker::{CheckReport, Checker, Config, SpillConfig};
use flushline_dataset::Dataset;
use flushline_faults::Mutant;
use flushline_history::{HistoryReader, Record, RunDirectory, Source};
use flushline_sim::{EMBEDDED_CAMPAIGN, RunOptions, run_seed};
use rayon::prelude::*;

/// The shortest and the longest of a run with an inventory.
const WINDOWS: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(4)];
const SEED_COUNT: u64 = 16;

struct History {
    records: Vec<(Source, Record)>,
    config: Config,
    dataset: Arc<Dataset>,
}

fn parse_campaign() -> Campaign {
    Campaign::parse_text("embedded", EMBEDDED_CAMPAIGN, &[]).unwrap()
}

impl History {
    fn record(campaign: &Campaign, seed: u64, mutant: Option<Mutant>) -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let directory = RunDirectory::new(temporary.path());
        let output_directory = Some(directory.clone());
        let options = RunOptions { mutant, output_directory, ..Default::default() };
        // An error, such as a full filesystem, truncates the history before its violations.
        let errors = run_seed(campaign, seed, &options).unwrap().errors;
        assert_eq!(errors, [""; 0], "cannot record seed {seed} with the mutant {mutant:?}");
        let campaign = campaign.resolve(seed).unwrap();
        let config = campaign.build_checker_config(Duration::ZERO);
        let dataset = Dataset::new(&campaign.namespace, config.initial_shard_count, campaign.seed);
        let mut reader = HistoryReader::open(&directory).unwrap();
        let records = std::iter::from_fn(|| reader.read_record().unwrap()).collect();
        Self { records, config, dataset: Arc::new(dataset) }
    }

    fn check_locally(&self, is_lost: impl Fn(Source) -> bool) -> CheckReport {
        let mut checker =
            Checker::new(self.config.clone(), self.dataset.clone(), SpillConfig::new(None));
        for (source, record) in &self.records {
            if is_lost(*source) {
                checker.mark_incomplete("a stream is lost".to_owned());
            } else {
                checker.push_record(*source, record.clone());
            }
        }
        checker.finish()
    }

    fn check_on_nodes(
        &self,
        window: Duration,
        after_window: impl FnMut(nodes::CheckedWindow) + Send,
    ) -> CheckReport {
        let Self { records, config, dataset } = self;
        nodes::check_records_on_nodes(records, config, dataset.clone(), window, after_window)
    }
}

#[test]
fn passing_runs_pass_on_nodes_with_the_same_counts() {
    assert_nodes_agree(&parse_campaign(), SEED_COUNT);
}

#[test]
fn cached_reads_pass_on_nodes_with_the_same_counts() {
    let text = include_str!("../simulation-leases.toml");
    assert_nodes_agree(&Campaign::parse_text("leases", text, &[]).unwrap(), SEED_COUNT / 2);
}

fn assert_nodes_agree(campaign: &Campaign, seed_count: u64) {
    (0..seed_count).into_par_iter().for_each(|seed| {
        let history = History::record(campaign, seed, None);
        let expected = history.check_locally(|_| false).measurements;
        for window in WINDOWS {
            // A wrong digest would add a window after the last record, to read a scan again.
            let last_time = history.records.last().unwrap().1.time;
            let check_window =
                |window: nodes::CheckedWindow| assert!(window.end <= last_time, "seed {seed}");
            let CheckReport { violations, gaps, measurements, .. } =
                history.check_on_nodes(window, check_window);
            assert_eq!((violations, gaps), Default::default(), "seed {seed}, window {window:?}");
            assert_eq!(measurements.operations, expected.operations, "seed {seed}");
            assert_eq!(measurements.latency, expected.latency, "seed {seed}");
            assert_eq!(measurements.crashes, expected.crashes, "seed {seed}");
            assert_eq!(measurements.stalls, expected.stalls, "seed {seed}");
        }
    });
}

/// Each lost machine has one replica of every shard, or a load process.
#[test]
fn lost_machine_causes_no_violation() {
    (0..SEED_COUNT).into_par_iter().for_each(|seed| {
        let history = History::record(&parse_campaign(), seed, None);
        for machine in 0..4 {
            let report = history.check_locally(|source| match source {
                Source::Server(replica) | Source::Disk(replica) | Source::Scan(replica) => {
                    replica.index.0 == machine
                }
                _ => (source, machine) == (Source::Clients(0), 3),
            });
            assert_eq!(report.violations, [], "seed {seed}, machine {machine}");
        }
    });
}

/// In their causal order, the transactions of such a window need hundreds of exchanges.
#[test]
fn long_window_with_hot_directories_needs_few_exchanges() {
    let text = "cluster.shards = 8\nnamespace.files = 1000\n\
                load = { clients = 100, ops_per_s = 5000, zipf_exponent = 0.99 }\n\
                [[phases]]\nduration_s = 8";
    let history = History::record(&Campaign::parse_text("", text, &[]).unwrap(), 1, None);
    let mut counts = Vec::new();
    let report = history.check_on_nodes(WINDOWS[1], |window| counts.push(window.exchange_count));
    assert_eq!((report.violations, report.gaps), Default::default());
    assert!(report.measurements.operations.cross_shard > 1000);
    assert!(counts.iter().all(|&count| count < 40), "{counts:?}");
}

/// The nodes must find the violation in the first seed in which one machine does. A violation of another promise
/// can end re-execution first, at a point that depends on the windows. They must then find it in the next such seed.
#[cfg(feature = "mutants")]
#[test]
fn every_mutant_breaks_its_promise_within_500_seeds() {
    use flushline_sim::{is_mutant_detected, select_campaign};
    use strum::IntoEnumIterator;

    let find_miss = |mutant: Mutant| {
        let campaign = select_campaign(mutant);
        let mut first_seed = 0;
        loop {
            // The few mutants that need hundreds of seeds get the threads that the others have left.
            let seeds = (first_seed..500u32).into_par_iter().by_exponential_blocks();
            let is_detected = |&seed: &u32| is_mutant_detected(&campaign, seed.into(), mutant);
            let Some(seed) = seeds.find_first(is_detected) else {
                return Some(format!("no seed from {first_seed} on detects {mutant}"));
            };
            if mutant.is_in_component() {
                return None;
            }
            let history = History::record(&campaign, seed.into(), Some(mutant));
            let (window, CheckReport { violations, gaps, .. }) =
                WINDOWS.into_iter().find_map(|window| {
                    let report = history.check_on_nodes(window, drop);
                    let mut promises = report.violations.iter().map(|it| it.promise);
                    promises.all(|it| it != mutant.violated_promise()).then_some((window, report))
                })?;
            let has_ended = gaps.iter().any(|gap| gap.starts_with("re-execution ended"));
            if violations.is_empty() || !has_ended {
                return Some(format!(
                    "windows of {window:?} miss {mutant} in seed {seed}: {gaps:?}"
                ));
            }
            first_seed = seed + 1;
        }
    };
    assert_eq!(Mutant::iter().par_bridge().filter_map(find_miss).collect::<Vec<_>>(), [""; 0]);
}
