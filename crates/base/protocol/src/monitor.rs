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

    #[inline]
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_ns = u64::try_from(latency.as_nanos()).unwrap_or(u64::MAX);
        let multiple = latency_ns.div_ceil(Self::get_upper_bound(0).as_nanos() as u64);
        let index = multiple.next_power_of_two().ilog2() as usize;
        self.bucket_counts[index.min(self.bucket_counts.len() - 1)] += 1;
        self.sum += latency;
    }
}

#[test]
fn latency_counts_in_the_first_bucket_whose_bound_it_does_not_exceed() {
    let find_bucket = |latency| {
        let mut histogram = LatencyHistogram::default();
        histogram.record_latency(latency);
        histogram.bucket_counts.iter().position(|count| *count == 1).unwrap()
    };
    for index in 0..19 {
        let bound = LatencyHistogram::get_upper_bound(index);
        assert_eq!([bound, bound + Duration::from_nanos(1)].map(find_bucket), [index, index + 1]);
    }
    assert_eq!([Duration::ZERO, Duration::MAX].map(find_bucket), [0, 19]);
}
