//! Requests that need only the monitor token, and the histograms in their replies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::AdminRequest;

/// The admin requests that change nothing, and whose replies name nothing of the namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MonitorRequest {
    GetStatus,
    GetCounters,
}

impl From<MonitorRequest> for AdminRequest {
    fn from(request: MonitorRequest) -> Self {
        match request {
            MonitorRequest::GetStatus => Self::GetStatus { with_details: false },
            MonitorRequest::GetCounters => Self::GetCounters,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// Not cumulative. The last bucket has no upper bound.
    pub bucket_counts: [u64; 20],
    pub sum: Duration,
}

impl LatencyHistogram {
    pub fn get_upper_bound(bucket_index: usize) -> Duration {
        Duration::from_micros(125 << bucket_index)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let last_index = self.bucket_counts.len() - 1;
        let index = (0..last_index).find(|&index| latency <= Self::get_upper_bound(index));
        self.bucket_counts[index.unwrap_or(last_index)] += 1;
        self.sum += latency;
    }
}
