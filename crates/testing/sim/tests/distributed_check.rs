//! A check on several nodes gives the verdict of one on a single machine.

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
const SEED_COUNT: u64 = 40;

struct History {
    records: Vec<(Source, Record)>,
    config: Config,
    dataset: Arc<Dataset>,
}

fn parse_campaign() -> Campaign {
    Campaign::parse_text("embedded", EMBEDDED_CAMPAIGN, &[]).unwrap()
}

impl History {
    fn record(seed: u64, mutant: Option<Mutant>) -> Self {
        let (campaign, temporary) = (parse_campaign(), tempfile::tempdir().unwrap());
        let directory = RunDirectory::new(temporary.path());
        let output_directory = Some(directory.clone());
        run_seed(&campaign, seed, &RunOptions { mutant, output_directory, ..Default::default() })
            .unwrap();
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

    fn check_on_nodes(&self, window: Duration) -> CheckReport {
        let Self { records, config, dataset } = self;
        nodes::check_records_on_nodes(records, config, dataset.clone(), window, |_, _| ())
    }
}

#[test]
fn passing_runs_pass_on_nodes_with_the_same_counts() {
    (0..SEED_COUNT).into_par_iter().for_each(|seed| {
        let history = History::record(seed, None);
        let expected = history.check_locally(|_| false).measurements;
        for window in WINDOWS {
            let CheckReport { violations, gaps, measurements, .. } = history.check_on_nodes(window);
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
        let history = History::record(seed, None);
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

#[cfg(feature = "mutants")]
#[test]
fn nodes_detect_each_mutant_in_the_first_seed_that_one_machine_does() {
    use strum::IntoEnumIterator;

    let campaign = parse_campaign();
    let is_undetected = |&mutant: &Mutant| {
        let seed =
            (0..500).find(|&seed| flushline_sim::is_mutant_detected(&campaign, seed, mutant));
        let history = History::record(seed.expect("no seed detects `mutant`"), Some(mutant));
        WINDOWS.into_iter().any(|window| {
            let violations = history.check_on_nodes(window).violations;
            violations.iter().all(|violation| violation.promise != mutant.violated_promise())
        })
    };
    assert_eq!(Mutant::iter().par_bridge().filter(is_undetected).collect::<Vec<_>>(), []);
}
