//! The event loop of a load process. A second thread only waits for its parent's requests.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use flushline_client::{Cluster, Driver};
use flushline_dataset::Dataset;
use flushline_history::{Event, RunDirectory, Source, StreamError, StreamWriter};
use flushline_protocol::{ClientEvent, FileTime, Timestamp};
use flushline_transport::{raise_descriptor_limit, read_clock};
use flushline_workload::{Context, LoadShare, RecordBuffer, RecordedCore, Workload};

use super::poller::Poller;
use crate::{LoadProcessConfig, LoadRequest, LoadStatus};

/// Bounds the delay of a request from the parent, and the lag of the history's watermark.
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(10);
/// This much time without an iteration or an event is recorded as a stall of the process.
const MIN_STALL: Duration = Duration::from_millis(250);
/// The checker expects a result within this time from a cluster without faults.
const FINAL_DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs until [`LoadRequest::Finish`], or until standard input closes.
pub fn run_load_process(directory: &RunDirectory) -> anyhow::Result<()> {
    let lines = spawn_input_reader();
    let config = serde_json::from_str(&lines.recv()?).context("invalid load configuration")?;
    let mut runner = LoadRunner::new(directory, config)?;
    loop {
        runner.run_iteration()?;
        let Ok(line) = lines.try_recv() else { continue };
        let request = serde_json::from_str(&line).context("invalid load request")?;
        if request == LoadRequest::Finish {
            runner.drain_operations()?;
        }
        let status = serde_json::to_string(&runner.handle_request(request)?)?;
        if request == LoadRequest::Finish {
            runner.history.writer.finish()?;
            return Ok(writeln!(io::stdout(), "{status}")?);
        }
        writeln!(io::stdout(), "{status}")?;
    }
}

fn spawn_input_reader() -> Receiver<String> {
    let (sender, receiver) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        _ = io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.send(line));
        std::process::exit(0);
    });
    receiver
}

/// The clients that share a core: one if they are isolated, and otherwise all of the process.
struct ShareRunner {
    workload: Workload,
    driver: Driver<Context, RecordedCore<Context>>,
}

struct LoadRunner {
    shares: Vec<ShareRunner>,
    /// Present if there are several shares.
    poller: Option<Poller>,
    history: LoadHistory,
    share: LoadShare,
    /// It then answers only its parent.
    is_paused: bool,
}

struct LoadHistory {
    writer: StreamWriter,
    last_activity: Timestamp,
}

impl LoadHistory {
    /// The record of a stall precedes those of the timeouts that it causes.
    fn record_events(
        &mut self,
        now: Timestamp,
        records: &mut RecordBuffer,
    ) -> Result<(), StreamError> {
        self.detect_stall(now)?;
        self.writer.add_encoded_events(now, records.event_count(), records.as_bytes());
        records.clear();
        self.writer.commit_records()
    }

    /// `now` is the time at which the workload has read the caches.
    fn record_cached_reads(
        &mut self,
        now: Timestamp,
        records: &mut RecordBuffer,
    ) -> Result<(), StreamError> {
        if records.has_cached_reads() { self.record_events(now, records) } else { Ok(()) }
    }

    fn detect_stall(&mut self, now: Timestamp) -> Result<(), StreamError> {
        let duration = now - std::mem::replace(&mut self.last_activity, now);
        if duration >= MIN_STALL {
            self.writer.append(now, &Event::Client(ClientEvent::Stalled(duration)))?;
        }
        Ok(())
    }
}

impl ShareRunner {
    fn run_iteration(
        &mut self,
        history: &mut LoadHistory,
        max_timeout: Duration,
    ) -> anyhow::Result<()> {
        let now = read_clock();
        self.workload.advance(now, self.driver.core_mut());
        history.record_cached_reads(now, self.driver.core_mut().get_records())?;
        let timeout =
            self.workload.next_deadline().map_or(Duration::MAX, |deadline| deadline - now);
        let mut history_error = None;
        self.driver.poll_with_hook(
            Some(timeout.min(max_timeout)),
            |_, time, output| self.workload.handle_output(time, output),
            |core, time| {
                let result = history.record_events(time, core.get_records());
                history_error = history_error.take().or(result.err());
            },
        )?;
        history_error.map_or(Ok(()), |error| Err(error.into()))
    }
}

impl LoadRunner {
    fn new(directory: &RunDirectory, config: LoadProcessConfig) -> anyhow::Result<Self> {
        let LoadProcessConfig { seed, share, namespace, load, phases, mutant } = config;
        mutant.map(|mutant| mutant.activate_in_process()).transpose()?;
        raise_descriptor_limit();
        let topology = Cluster::load(directory.path())?.topology;
        let dataset = Arc::new(Dataset::new(&namespace, topology.shard_count(), seed));
        let mut shares = Vec::new();
        for share in share.split_by_core(&load) {
            let mut workload = Workload::new(&load, &phases, dataset.clone(), share, seed);
            let client_config = workload.build_client_config(topology.replica_count());
            // A clone of `cluster` would share its TLS session tickets.
            let mut driver = Driver::with_host(client_config, Cluster::load(directory.path())?)?;
            workload.open_sessions(read_clock(), driver.core_mut());
            driver.core_mut().has_compact_refusals = true;
            shares.push(ShareRunner { workload, driver });
        }
        let drivers = shares.iter().map(|share| &share.driver);
        let poller = (shares.len() > 1).then(|| Poller::new(drivers)).transpose()?;
        let writer = StreamWriter::open(directory, Source::Clients(share.index))?;
        let history = LoadHistory { writer, last_activity: read_clock() };
        Ok(Self { shares, poller, history, share, is_paused: false })
    }

    fn run_iteration(&mut self) -> anyhow::Result<()> {
        let now = read_clock();
        if self.is_paused {
            self.history.writer.advance_watermark(now);
            std::thread::sleep(MAX_POLL_TIMEOUT);
            return Ok(());
        }
        self.history.detect_stall(now)?;
        self.history.writer.advance_watermark(now);
        let Some(poller) = &mut self.poller else {
            let share = &mut self.shares[0];
            share.driver.set_poll_interval(share.workload.get_poll_interval());
            return share.run_iteration(&mut self.history, MAX_POLL_TIMEOUT);
        };
        for index in poller.wait_for_drivers(MAX_POLL_TIMEOUT)? {
            let share = &mut self.shares[index];
            share.run_iteration(&mut self.history, Duration::ZERO)?;
            let deadlines =
                share.driver.prepare_wait().into_iter().chain(share.workload.next_deadline());
            poller.set_deadline(index, deadlines.min().unwrap_or(Timestamp(u64::MAX)));
        }
        Ok(())
    }

    /// Returns at an instant without a pending operation, or after [`FINAL_DRAIN_TIMEOUT`]. A client can start
    /// one by itself after the controller's last poll, for example to save the handle of a cached open.
    fn drain_operations(&mut self) -> anyhow::Result<()> {
        let deadline = read_clock() + FINAL_DRAIN_TIMEOUT;
        let mut status = self.handle_request(LoadRequest::Stop)?;
        while status.pending_count > 0 && read_clock() < deadline {
            self.run_iteration()?;
            status = self.handle_request(LoadRequest::GetStatus)?;
        }
        Ok(())
    }

    fn handle_request(&mut self, request: LoadRequest) -> Result<LoadStatus, StreamError> {
        self.is_paused = request.get_paused_state(self.share).unwrap_or(self.is_paused);
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (now, wall_time) = (read_clock(), FileTime(wall_time.as_nanos() as i64));
        if let Some(poller) = self.poller.as_mut().filter(|_| request != LoadRequest::GetStatus) {
            (0..self.shares.len()).for_each(|index| poller.set_deadline(index, now));
        }
        let statuses = self.shares.iter_mut().map(|ShareRunner { workload, driver }| {
            let (status, groups) =
                workload.handle_request(now, wall_time, request, driver.core_mut());
            groups.into_iter().for_each(|group| driver.close_group(group));
            self.history.record_cached_reads(now, driver.core_mut().get_records())?;
            Ok(status)
        });
        statuses.sum()
    }
}
