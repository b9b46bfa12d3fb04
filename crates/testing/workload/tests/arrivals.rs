//! Arrivals must follow the schedule although no server ever replies.

use std::sync::Arc;
use std::time::Duration;

use flushline_client_core::{Config, Output};
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_protocol::{ClientEvent, Completion, FileTime, Timestamp};
use flushline_workload::*;

struct Fixture {
    workload: Workload,
    core: RecordedCore<Context>,
}

impl Fixture {
    fn new(config: &LoadConfig, phases: &[PhaseConfig], share: LoadShare) -> Self {
        config.validate(phases, 2).unwrap();
        let dataset = Arc::new(Dataset::new(&NamespaceConfig::with_files(100), 2, 1));
        let mut workload = Workload::new(config, phases, dataset, share, 1);
        let mut core = RecordedCore::new(workload.build_client_config(3));
        workload.open_sessions(Timestamp(0), &mut core);
        workload.start_load(Timestamp(0), FileTime(0));
        Self { workload, core }
    }

    fn advance_until(&mut self, time_s: f64) -> LoadCounts {
        let end = Timestamp(0) + Duration::from_secs_f64(time_s);
        while let Some(now) = self.workload.next_deadline().filter(|&deadline| deadline <= end) {
            self.workload.advance(now, &mut self.core);
        }
        self.workload.counts()
    }
}

fn build_phase(duration_s: f64, ops_per_s: f64) -> PhaseConfig {
    PhaseConfig { duration_s, ops_per_s: Some(ops_per_s), ..PhaseConfig::default() }
}

#[test]
fn each_phase_has_its_rate_and_each_share_its_fraction() {
    let config = LoadConfig { clients: 5, ops_per_s: 10_000.0, ..LoadConfig::default() };
    let phases = [build_phase(1.0, 50_000.0), build_phase(2.0, 0.0)];
    let mut fixture = Fixture::new(&config, &phases, LoadShare { index: 1, count: 2 });
    let first_count = fixture.advance_until(1.0).offered;
    assert!(first_count.abs_diff(20_000) < 600, "{first_count} operations");
    assert_eq!(fixture.advance_until(3.0).offered, first_count);
    assert!(fixture.advance_until(4.0).offered.abs_diff(first_count + 4000) < 300);
}

#[test]
fn a_burst_issues_its_mutations_and_later_its_fsyncs() {
    let fsync_burst = Some(FsyncBurst { clients: 20, interval_s: 1.0, delay_s: 0.5, shard: 1 });
    let config =
        LoadConfig { ops_per_s: 0.0, fsync_burst, watching_clients: 3, ..LoadConfig::default() };
    let mut fixture = Fixture::new(&config, &[], LoadShare::WHOLE);
    assert_eq!([0.1, 0.6, 1.1].map(|time_s| fixture.advance_until(time_s).offered), [23, 43, 63]);

    // The replacements of dead watchers subscribe again.
    fixture.workload.kill_clients(Timestamp(0), config.clients, 1, &mut fixture.core);
    assert_eq!(fixture.advance_until(1.2).offered, 66);
}

#[test]
fn groups_and_load_bursts_add_their_rates_over_all_shares() {
    let build_group = |clients, ops_per_s| GroupConfig {
        clients,
        ops_per_s: Some(ops_per_s),
        ..GroupConfig::default()
    };
    // Each share lacks some group, and two lack ungrouped clients.
    let groups = vec![build_group(1, 4000.0), build_group(3, 2000.0)];
    let config = LoadConfig { clients: 6, ops_per_s: 1000.0, groups, ..LoadConfig::default() };
    let count_offered = |index| {
        let mut fixture = Fixture::new(&config, &[], LoadShare { index, count: 4 });
        let burst =
            LoadRequest::StartBurst { ops_per_s: 16_000, duration: Duration::from_millis(500) };
        fixture.workload.handle_request(Timestamp(0), FileTime(0), burst, &mut fixture.core);
        fixture.advance_until(1.0).offered
    };
    let offered_count: u64 = (0..4).map(count_offered).sum();
    assert!(offered_count.abs_diff(15_000) < 400, "{offered_count} operations");
}

#[test]
fn watcher_waits_after_a_subscription_that_is_refused_at_once() {
    let config = LoadConfig { ops_per_s: 0.0, watching_clients: 1, ..LoadConfig::default() };
    let dataset = Arc::new(Dataset::new(&NamespaceConfig::with_files(0), 1, 1));
    let mut workload = Workload::new(&config, &[], dataset, LoadShare::WHOLE, 1);
    let client_config = Config { max_pending_operations: 0, ..workload.build_client_config(3) };
    let mut core = RecordedCore::new(client_config);
    workload.open_sessions(Timestamp(0), &mut core);
    workload.start_load(Timestamp(0), FileTime(0));
    for attempt_count in 0..3 {
        let now = workload.next_deadline().unwrap();
        assert_eq!(now - Timestamp(0), attempt_count * Duration::from_millis(100));
        workload.advance(now, &mut core);
        std::iter::from_fn(|| core.poll_output())
            .for_each(|output| workload.handle_output(now, output));
    }
}

#[test]
fn overload_drops_and_counts_arrivals() {
    let config = LoadConfig { clients: 1000, ops_per_s: 400_000.0, ..LoadConfig::default() };
    let mut fixture = Fixture::new(&config, &[], LoadShare::WHOLE);
    let (counts, pending_count) = (fixture.advance_until(1.0), fixture.core.pending_count());
    assert_eq!(fixture.advance_until(2.0).offered, counts.offered);
    assert_eq!(fixture.core.pending_count(), pending_count);

    // A driver that is a second behind when the load stops has not offered that second either.
    fixture.workload.stop_load(Timestamp(0) + Duration::from_secs(3));
    assert!(fixture.workload.counts().scheduled.abs_diff(1_200_000) < 5000);
}

#[test]
fn a_driver_that_keeps_falling_behind_counts_its_dropped_arrivals_in_their_phase() {
    let phases = [PhaseConfig { name: "busy".into(), ..build_phase(4.0, 10_000.0) }];
    let Fixture { mut workload, mut core } =
        Fixture::new(&LoadConfig::default(), &phases, LoadShare::WHOLE);
    let [first_time, end] = [2, 3].map(|seconds| Timestamp(0) + Duration::from_secs(seconds));
    workload.advance(first_time, &mut core);
    let (LoadStatus { counts, results, .. }, _) =
        workload.handle_request(end, FileTime(0), LoadRequest::Finish, &mut core);
    assert!(counts.scheduled.abs_diff(30_000) < 600 && counts.offered < 10_000, "{counts:?}");
    assert_eq!(results["busy"].counts.refused, counts.scheduled - counts.offered);
}

#[test]
fn validation_names_the_phase() {
    let mix_percent = Some([(MixOperation::Create, 90.0)].into());
    let phases = [build_phase(1.0, 1.0), PhaseConfig { mix_percent, ..build_phase(1.0, 1.0) }];
    assert_eq!(LoadConfig::default().validate(&phases, 1).unwrap_err().key, "phases.1.mix_percent");
}

#[test]
fn compact_refusals_match_the_full_records() {
    let mix_percent = [(MixOperation::Lookup, 50.0), (MixOperation::Create, 50.0)].into();
    let config = LoadConfig { mix_percent, ..LoadConfig::default() };
    let [full, compact] = [false, true].map(|is_compact| {
        let mut fixture = Fixture::new(&config, &[], LoadShare::WHOLE);
        let client_config = fixture.workload.build_client_config(3);
        fixture.core = RecordedCore::new(Config { max_pending_operations: 100, ..client_config });
        fixture.core.has_compact_refusals = is_compact;
        fixture.workload.open_sessions(Timestamp(0), &mut fixture.core);
        fixture.advance_until(1.0);
        let (mut refusals, mut last_invocation) = (Vec::new(), None);
        while let Some(output) = fixture.core.poll_output() {
            match output {
                Output::Record(ClientEvent::Invoked { id, call, .. }) => {
                    last_invocation =
                        Some((id, call.operation.kind(), call.operation.origin_shard()));
                }
                Output::Record(ClientEvent::Completed {
                    completion: Completion::Refused, ..
                }) if !is_compact => refusals.extend(last_invocation),
                Output::Record(ClientEvent::Refused { id, kind, shard, .. }) if is_compact => {
                    refusals.push((id, kind, shard))
                }
                output => fixture.workload.handle_output(Timestamp(0), output),
            }
        }
        assert!(refusals.len() > 500, "{} refusals", refusals.len());
        (refusals, fixture.workload.counts())
    });
    assert_eq!(full, compact);
}
