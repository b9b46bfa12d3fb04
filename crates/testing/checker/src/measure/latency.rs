//! Latency from the scheduled time of an operation to its first result.

use std::time::Duration;

use flushline_protocol::Timestamp;
use hdrhistogram::Histogram;

use crate::faults::{AFTERMATH, FaultTimeline};
use crate::{Latency, Measurements, TIMELINE_INTERVAL};

/// Microseconds, to two significant digits.
struct Distribution {
    histogram: Histogram<u64>,
    max: Duration,
}

impl Default for Distribution {
    fn default() -> Self {
        Self { histogram: Histogram::new(2).expect("2 digits are valid"), max: Duration::ZERO }
    }
}

impl Distribution {
    fn record_latency(&mut self, latency: Duration) {
        let microseconds = latency.as_micros().try_into().unwrap_or(u32::MAX);
        self.histogram.record(microseconds.into()).expect("the histogram grows as needed");
        self.max = self.max.max(latency);
    }

    fn to_summary(&self) -> Latency {
        let get_quantile = |quantile| {
            Duration::from_micros(self.histogram.value_at_quantile(quantile)).min(self.max)
        };
        let operation_count = self.histogram.len();
        Latency { operation_count, p50: get_quantile(0.5), p99: get_quantile(0.99), max: self.max }
    }
}

#[derive(Default)]
pub(crate) struct LatencyRecorder {
    all: Distribution,
    healthy: Distribution,
    healthy_during_faults: Distribution,
    fault_free: Distribution,
    fsync_recovery: Distribution,
    interval: Distribution,
    interval_start: Timestamp,
    timeline: Vec<(Timestamp, Latency)>,
}

impl LatencyRecorder {
    pub fn record_result(
        &mut self,
        scheduled: Timestamp,
        now: Timestamp,
        is_healthy: bool,
        faults: &FaultTimeline,
    ) {
        const INTERVAL_NS: u64 = TIMELINE_INTERVAL.as_nanos() as u64;
        if now.0.saturating_sub(self.interval_start.0) >= INTERVAL_NS {
            self.close_interval();
            self.interval_start = Timestamp(now.0 - now.0 % INTERVAL_NS);
        }
        self.interval.record_latency(now - scheduled);
        if is_healthy {
            self.healthy.record_latency(now - scheduled);
            match faults.get_latest_end() {
                Some(end) if end >= scheduled => {
                    self.healthy_during_faults.record_latency(now - scheduled)
                }
                Some(end) if scheduled - end >= AFTERMATH => {
                    self.fault_free.record_latency(now - scheduled)
                }
                _ => {}
            }
        }
    }

    pub fn record_fsync_recovery(&mut self, delay: Duration) {
        self.fsync_recovery.record_latency(delay);
    }

    fn close_interval(&mut self) {
        if !self.interval.histogram.is_empty() {
            self.timeline.push((self.interval_start, self.interval.to_summary()));
            self.all
                .histogram
                .add(&self.interval.histogram)
                .expect("the histogram grows as needed");
            self.all.max = self.all.max.max(std::mem::take(&mut self.interval.max));
            self.interval.histogram.reset();
        }
    }

    pub fn fill_measurements(mut self, measurements: &mut Measurements) {
        self.close_interval();
        measurements.latency = self.all.to_summary();
        measurements.healthy_latency = self.healthy.to_summary();
        measurements.healthy_latency_during_faults = self.healthy_during_faults.to_summary();
        measurements.fault_free_latency = self.fault_free.to_summary();
        measurements.fsync_recovery = self.fsync_recovery.to_summary();
        measurements.timeline = self.timeline;
    }
}
