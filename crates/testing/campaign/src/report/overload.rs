//! Compares the phase with the highest arrival rate with the phases around it.

use std::fmt;
use std::time::Duration;

use flushline_checker::{Latency, TIMELINE_INTERVAL};
use flushline_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use super::divide_count;
use crate::Campaign;

/// Latency has recovered once its p99 is within this multiple of that in the first phase.
const RECOVERED_P99_FACTOR: u32 = 2;
/// The consecutive intervals of the timeline that must have recovered.
const RECOVERED_INTERVAL_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overload {
    /// The highest rate of results in any phase.
    pub peak_per_s: f64,
    /// The highest arrival rate, without the dropped arrivals, as a multiple of `peak_per_s`.
    pub factor: f64,
    /// The rate of results during those arrivals, relative to `peak_per_s`.
    pub throughput_percent: f64,
    /// From the end of that phase until latency has recovered, if it does.
    pub recovery_s: Option<f64>,
}

impl Overload {
    /// The `dropped_count` arrivals that were not offered all count against the highest rate.
    pub(super) fn measure_phases(
        campaign: &Campaign,
        load_start: Timestamp,
        dropped_count: u64,
        timeline: &[(Timestamp, Latency)],
    ) -> Option<Self> {
        let find_index =
            |time| timeline.partition_point(|(start, _)| *start + TIMELINE_INTERVAL / 2 < time);
        let (mut phase_ends, mut result_rates) = (Vec::new(), Vec::new());
        for phase in &campaign.phases {
            let start = phase_ends.last().copied().unwrap_or(load_start);
            let end = start + Duration::from_secs_f64(phase.duration_s);
            let intervals = &timeline[find_index(start)..find_index(end)];
            let result_count = intervals.iter().map(|(_, latency)| latency.operation_count).sum();
            phase_ends.push(end);
            result_rates.push(divide_count(result_count, phase.duration_s));
        }
        let arrival_rates =
            campaign.phases.iter().map(|phase| phase.ops_per_s.unwrap_or(campaign.load.ops_per_s));
        let highest = arrival_rates.enumerate().min_by(|left, right| right.1.total_cmp(&left.1));
        let (index, arrival_rate) = highest.filter(|(index, _)| *index > 0)?;
        let dropped_per_s = divide_count(dropped_count, campaign.phases[index].duration_s);
        let peak_per_s =
            result_rates.iter().copied().reduce(f64::max).filter(|peak| *peak > 0.0)?;

        let baseline = &timeline[find_index(load_start)..find_index(phase_ends[0])];
        let mut baseline: Vec<_> = baseline.iter().map(|(_, latency)| latency.p99).collect();
        baseline.sort_unstable();
        let max_p99 = *baseline.get(baseline.len() / 2)? * RECOVERED_P99_FACTOR;
        let recovered = timeline[find_index(phase_ends[index])..]
            .windows(RECOVERED_INTERVAL_COUNT)
            .find(|window| window.iter().all(|(_, latency)| latency.p99 <= max_p99));
        Some(Self {
            peak_per_s,
            factor: (arrival_rate - dropped_per_s).max(0.0) / peak_per_s,
            throughput_percent: 100.0 * result_rates[index] / peak_per_s,
            recovery_s: recovered.map(|window| (window[0].0 - phase_ends[index]).as_secs_f64()),
        })
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peak_per_s, factor, throughput_percent, recovery_s } = self;
        write!(
            formatter,
            "{factor:.1} times the peak of {peak_per_s:.0}/s, results at {throughput_percent:.0}% of it, "
        )?;
        match recovery_s {
            Some(seconds) => write!(formatter, "latency recovered in {seconds:.1} s"),
            None => write!(formatter, "latency did not recover"),
        }
    }
}
