//! The slowest operations of a history, and what each of them waited for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{RequestId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{SlowOperation, WaitCause};

/// The length of each ranking.
const RANKED_COUNT: usize = 10;

/// From the first to the last of some events, in microseconds after the operation's scheduled time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct EventSpan(Option<(u32, u32)>);

impl EventSpan {
    pub fn add_event(&mut self, delay: Duration) {
        let delay_us = delay.as_micros().try_into().unwrap_or(u32::MAX);
        let (first_us, last_us) = self.0.unwrap_or((delay_us, delay_us));
        self.0 = Some((first_us.min(delay_us), last_us.max(delay_us)));
    }

    pub fn to_period(self, scheduled: Timestamp) -> Range<Timestamp> {
        let (first_us, last_us) = self.0.unwrap_or_default();
        let to_time = |delay_us: u32| scheduled + Duration::from_micros(delay_us.into());
        to_time(first_us)..to_time(last_us)
    }
}

/// Gives each instant of `period` to the least cause whose range contains it, or else to `Service`.
pub(super) fn divide_latency(
    period: Range<Timestamp>,
    waits: &[(WaitCause, Range<Timestamp>)],
) -> BTreeMap<WaitCause, Duration> {
    let bounds = waits.iter().flat_map(|(_, range)| [range.start, range.end]);
    let mut bounds: Vec<_> =
        bounds.filter(|time| period.contains(time)).chain([period.start, period.end]).collect();
    bounds.sort_unstable();
    bounds.dedup();
    let mut durations = BTreeMap::new();
    for &[start, end] in bounds.array_windows() {
        let causes = waits.iter().filter(|(_, range)| range.contains(&start));
        let cause = causes.map(|(cause, _)| *cause).min().unwrap_or(WaitCause::Service);
        *durations.entry(cause).or_default() += end - start;
    }
    durations
}

/// The id breaks ties, so that the result does not depend on how the clients are divided into lanes.
type RankKey = Reverse<(Duration, RequestId)>;

/// The operations with the highest values of one duration, highest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ranking(Vec<(RankKey, SlowOperation)>);

impl Ranking {
    /// Calls `describe_operation` only if the operation enters the ranking.
    #[inline]
    pub fn add_operation(
        &mut self,
        duration: Duration,
        id: RequestId,
        describe_operation: impl FnOnce() -> SlowOperation,
    ) {
        let key = Reverse((duration, id));
        if self.0.get(RANKED_COUNT - 1).is_none_or(|(last_key, _)| key < *last_key) {
            let index = self.0.partition_point(|(other_key, _)| *other_key < key);
            self.0.insert(index, (key, describe_operation()));
            self.0.truncate(RANKED_COUNT);
        }
    }

    pub fn merge_rankings<'a>(rankings: impl Iterator<Item = &'a Self>) -> Vec<SlowOperation> {
        let mut merged = Self::default();
        for (Reverse((duration, id)), operation) in rankings.flat_map(|ranking| &ranking.0) {
            merged.add_operation(*duration, *id, || operation.clone());
        }
        merged.0.into_iter().map(|(_, operation)| operation).collect()
    }
}
