use flushline_protocol::Timestamp;
use serde::{Deserialize, Serialize};

/// An increasing function from the clock of an agent to that of the controller. The default is the
/// identity.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockMap {
    /// Ascending times of the agent, each with the controller's time minus that, in nanoseconds.
    pub samples: Vec<(Timestamp, i64)>,
}

impl ClockMap {
    /// Interpolates between the samples. The greatest timestamp, which ends a stream, stays as it is.
    #[inline]
    pub fn convert_time(&self, time: Timestamp) -> Timestamp {
        if self.samples.is_empty() || time.0 == u64::MAX {
            return time;
        }
        let (before, after) =
            self.samples.split_at(self.samples.partition_point(|sample| sample.0 <= time));
        let offset_ns = match (before.last(), after.first()) {
            (Some(&(start, start_ns)), Some(&(end, end_ns))) => {
                let change = i128::from(end_ns - start_ns) * i128::from(time.0 - start.0);
                start_ns + (change / i128::from(end.0 - start.0)) as i64
            }
            (before, after) => before.or(after).map_or(0, |sample| sample.1),
        };
        Timestamp(time.0.saturating_add_signed(offset_ns))
    }

    /// Returns the part that [`Self::append_suffix`] needs to update a copy with `sample_count`
    /// samples. Only the last sample of a map is ever replaced.
    pub fn to_suffix(&self, sample_count: usize) -> Self {
        Self {
            samples: self.samples.iter().skip(sample_count.saturating_sub(1)).copied().collect(),
        }
    }

    pub fn append_suffix(&mut self, suffix: Self) {
        self.samples.pop();
        self.samples.extend(suffix.samples);
    }
}
