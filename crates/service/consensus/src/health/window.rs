//! The recent samples of one latency.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::Timestamp;

const WINDOW: Duration = Duration::from_millis(1500);
/// Bounds the number of samples of [`LatencyWindow::add_sample`].
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Fewer samples give no estimate. This many outlive the window, because slow events are rare ones.
const MIN_SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct LatencyWindow(VecDeque<(Timestamp, Duration)>);

impl LatencyWindow {
    pub fn add_sample(&mut self, now: Timestamp, latency: Duration) {
        if self.0.back().is_none_or(|(time, _)| now - *time >= MIN_SAMPLE_INTERVAL) {
            self.add_every_sample(now, latency);
        }
    }

    pub fn add_every_sample(&mut self, now: Timestamp, latency: Duration) {
        self.0.push_back((now, latency));
        self.expire_samples(now);
    }

    pub fn expire_samples(&mut self, now: Timestamp) {
        while let Some((time, _)) = self.0.front()
            && now - *time > if self.0.len() > MIN_SAMPLE_COUNT { WINDOW } else { MAX_SAMPLE_AGE }
        {
            self.0.pop_front();
        }
    }

    pub fn compute_percentile(&self, percent: usize) -> Option<Duration> {
        let mut latencies: Vec<_> = self.0.iter().map(|(_, latency)| *latency).collect();
        latencies.sort_unstable();
        (latencies.len() >= MIN_SAMPLE_COUNT)
            .then(|| latencies[(latencies.len() - 1) * percent / 100])
    }

    /// Returns the delay that all samples share, or four sevenths of the median if that is more.
    pub fn compute_without_jitter(&self) -> Option<Duration> {
        Some(self.compute_percentile(0)?.max(self.compute_percentile(50)? / 7 * 4))
    }

    pub fn get_latest(&self) -> Option<Duration> {
        self.0.back().map(|(_, latency)| *latency)
    }
}
