//! Samples what this machine does during a run, for the report's phases.
//!
//! The samples stay here. The controller asks only for the totals of a few periods, once it knows them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{MachineUsage, PhaseName};
use flushline_protocol::{ShardId, Timestamp};
use flushline_transport::read_clock;
use parking_lot::Mutex;
use procfs::process::Process;

use super::processes::{ListedProcess, ProcessRole, ProcessTable};
use crate::core_times::CoreTimes;
use crate::message::{TaskEnds, UsageReport};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A longer run keeps fewer samples of its past, about 1 MiB in all.
const MAX_SAMPLE_COUNT: usize = 8192;
/// A main thread that runs for more than this part of a sample's interval is saturated.
const SATURATED_FRACTION: f64 = 0.85;
const BYTES_PER_MIB: f64 = (1 << 20) as f64;

/// Seconds since the start of a process.
#[derive(Clone, Copy, Default, derive_more::Sub)]
struct ProcessTimes {
    cpu_s: f64,
    main_thread_s: f64,
    run_queue_s: f64,
}

impl ProcessTimes {
    fn read(pid: u32) -> Option<Self> {
        let process = Process::new(pid as i32).ok()?;
        let stat = process.stat().ok()?;
        let scheduler_times =
            process.schedstat().map(|stat| [stat.sum_exec_runtime, stat.run_delay]);
        let [main_thread_s, run_queue_s] =
            scheduler_times.unwrap_or_default().map(|time_ns| time_ns as f64 / 1e9);
        let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        Some(Self { cpu_s, main_thread_s, run_queue_s })
    }
}

/// Totals that only grow, in the order of their times.
#[derive(Default)]
struct Timeline(Vec<(Timestamp, MachineUsage)>);

impl Timeline {
    fn add_sample(&mut self, time: Timestamp, totals: MachineUsage) {
        if self.0.len() >= MAX_SAMPLE_COUNT {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
        self.0.push((time, totals));
    }

    fn interpolate_totals(&self, time: Timestamp) -> MachineUsage {
        let index = self.0.partition_point(|sample| sample.0 <= time);
        match (self.0[..index].last(), self.0.get(index)) {
            (Some(&(start, earlier)), Some(&(end, later))) => {
                earlier + (later - earlier) * (time - start).div_duration_f64(end - start)
            }
            (earlier, later) => earlier.or(later).map(|sample| sample.1).unwrap_or_default(),
        }
    }

    fn measure_period(&self, period: &Range<Timestamp>) -> MachineUsage {
        self.interpolate_totals(period.end) - self.interpolate_totals(period.start)
    }
}

struct State {
    process_table: Arc<ProcessTable>,
    /// As of the last sample.
    processes: BTreeMap<u32, ProcessTimes>,
    timeline: Timeline,
    saturated_s: BTreeMap<ShardId, f64>,
    task_ends: BTreeMap<PhaseName, Timestamp>,
}

impl State {
    fn take_sample(&mut self) {
        let (now, previous) = (read_clock(), std::mem::take(&mut self.processes));
        let (previous_time, mut totals) = self.timeline.0.last().copied().unwrap_or_default();
        let elapsed_s = (now - previous_time).as_secs_f64();
        for ListedProcess { pid, role, .. } in self.process_table.list_processes() {
            let Some(times) = ProcessTimes::read(pid) else { continue };
            self.processes.insert(pid, times);
            let added = times - previous.get(&pid).copied().unwrap_or_default();
            let ProcessRole::Server(replica) = role else {
                totals.cpu_s.load += added.cpu_s;
                continue;
            };
            totals.cpu_s.servers += added.cpu_s;
            totals.run_queue_s += added.run_queue_s;
            if added.main_thread_s > SATURATED_FRACTION * elapsed_s {
                totals.saturated_s += elapsed_s;
                *self.saturated_s.entry(replica.shard).or_default() += elapsed_s;
            }
        }
        totals.core_s = CoreTimes::read_current().seconds;
        if let Some(agent) = ProcessTimes::read(std::process::id()) {
            totals.cpu_s.agent = agent.cpu_s;
        }
        if let Ok(devices) = procfs::net::dev_status() {
            let sent_bytes: u64 = devices.values().map(|device| device.sent_bytes).sum();
            // The count falls when a device is removed.
            totals.sent_mib = totals.sent_mib.max(sent_bytes as f64 / BYTES_PER_MIB);
        }
        if let Ok(counters) = procfs::vmstat() {
            let get_mib =
                |name| counters.get(name).map_or(0.0, |&size_kib| size_kib as f64 / 1024.0);
            (totals.disk_read_mib, totals.disk_written_mib) =
                (get_mib("pgpgin"), get_mib("pgpgout"));
        }
        self.timeline.add_sample(now, totals);
    }
}

/// Samples on its own thread until it is dropped.
pub(super) struct UsageMonitor(Arc<Mutex<State>>);

impl UsageMonitor {
    pub fn start(process_table: Arc<ProcessTable>) -> io::Result<Self> {
        let mut state = State {
            process_table,
            processes: BTreeMap::new(),
            timeline: Timeline::default(),
            saturated_s: BTreeMap::new(),
            task_ends: BTreeMap::new(),
        };
        state.take_sample();
        let state = Arc::new(Mutex::new(state));
        let weak_state = Arc::downgrade(&state);
        std::thread::Builder::new().name("usage".into()).spawn(move || {
            loop {
                std::thread::sleep(SAMPLE_INTERVAL);
                let Some(state) = weak_state.upgrade() else { return };
                state.lock().take_sample();
            }
        })?;
        Ok(Self(state))
    }

    /// Notes that this machine has finished its own part of `phase`.
    pub fn record_task_end(&self, phase: PhaseName) {
        let mut state = self.0.lock();
        state.task_ends.insert(phase, read_clock());
        state.take_sample();
    }

    pub fn list_task_ends(&self) -> TaskEnds {
        TaskEnds { ends: self.0.lock().task_ends.clone(), time: read_clock() }
    }

    pub fn measure_usage(&self, periods: &[Range<Timestamp>]) -> UsageReport {
        let mut state = self.0.lock();
        state.take_sample();
        UsageReport {
            periods: periods.iter().map(|period| state.timeline.measure_period(period)).collect(),
            total: state.timeline.measure_period(&(Timestamp(0)..Timestamp(u64::MAX))),
            saturated_s: state.saturated_s.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinned_timeline_interpolates_and_counts_nothing_outside_its_samples() {
        let mut timeline = Timeline::default();
        let end = 5 * MAX_SAMPLE_COUNT as u64;
        for index in 1..=end {
            let totals = MachineUsage { sent_mib: index as f64, ..MachineUsage::default() };
            timeline.add_sample(Timestamp(100 * index), totals);
        }
        assert!(timeline.0.len() <= MAX_SAMPLE_COUNT);
        let measure_sent_mib =
            |start, end| timeline.measure_period(&(Timestamp(start)..Timestamp(end))).sent_mib;
        assert!((measure_sent_mib(150, 1075) - 9.25).abs() < 1e-9);
        assert_eq!(measure_sent_mib(0, u64::MAX), (end - 1) as f64);
    }
}
