//! The round trips and the lost messages of the link to one peer, measured with health reports.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_protocol::{HealthReport, MessageLoss, Timestamp};

use super::SLOWNESS_FACTOR;
use super::window::LatencyWindow;
use crate::clock::Clock;

/// A report counts as lost once a later one arrived this long ago.
const REORDER_TIME: Duration = Duration::from_millis(300);
const LOSS_WINDOW: Duration = Duration::from_secs(5);
/// Bounds the memory for a peer that sends too many reports.
const MAX_REPORT_COUNT: usize = 1024;

#[derive(Default)]
pub struct Link {
    pub round_trips: LatencyWindow,
    /// The `sent_time` and the arrival time of the report that arrived last. That with the highest number
    /// would bias the round trips toward the reports that have overtaken others.
    last_arrival: (Timestamp, Timestamp),
    /// By number: the arrival times of the reports that earlier ones may still follow.
    recent_reports: BTreeMap<u64, Timestamp>,
    /// The highest number that has left `recent_reports`.
    settled_number: Option<u64>,
    /// The time at which each report left `recent_reports`, and whether a gap preceded it.
    settled_reports: VecDeque<(Timestamp, bool)>,
}

impl Link {
    /// Ignores a duplicate, and a report that already counts as lost.
    pub fn handle_report(&mut self, clock: &mut Clock, report: &HealthReport) {
        let now = clock.driver_time();
        if Some(report.number) <= self.settled_number
            || self.recent_reports.contains_key(&report.number)
            || self.recent_reports.len() >= MAX_REPORT_COUNT
        {
            return;
        }
        self.recent_reports.insert(report.number, now);
        self.last_arrival = (report.sent_time, now);
        if let Some(echoed_time) = report.echoed_time {
            let round_trip = now - echoed_time;
            let median = self.round_trips.compute_percentile(50).unwrap_or(round_trip);
            clock.record_jitter(round_trip.saturating_sub(median));
            self.round_trips.add_every_sample(now, round_trip);
        }
    }

    pub fn compute_echoed_time(&self, now: Timestamp) -> Timestamp {
        let (sent_time, arrival_time) = self.last_arrival;
        Timestamp(sent_time.0.saturating_add((now - arrival_time).as_nanos() as u64))
    }

    /// Updates [`Self::inbound_loss`], and returns the number of gaps that this has added.
    pub fn count_new_gaps(&mut self, now: Timestamp) -> usize {
        let mut gap_count = 0;
        while let Some(first) =
            self.recent_reports.first_entry().filter(|it| now - *it.get() >= REORDER_TIME)
        {
            let number = first.remove_entry().0;
            let follows_gap =
                self.settled_number.replace(number).is_some_and(|last| number - last > 1);
            self.settled_reports.push_back((now, follows_gap));
            gap_count += usize::from(follows_gap);
        }
        while self.settled_reports.len() > MAX_REPORT_COUNT
            || self.settled_reports.front().is_some_and(|(time, _)| now - *time > LOSS_WINDOW)
        {
            self.settled_reports.pop_front();
        }
        gap_count
    }

    pub fn inbound_loss(&self) -> MessageLoss {
        let gaps = self.settled_reports.iter().filter(|(_, follows_gap)| *follows_gap);
        MessageLoss {
            received_count: self.settled_reports.len() as u16,
            gap_count: gaps.count() as u16,
        }
    }

    /// Returns the loss of both directions, given the peer's latest `report`.
    pub fn sum_losses(&self, report: &HealthReport) -> MessageLoss {
        let (inbound, outbound) = (self.inbound_loss(), report.inbound_loss);
        MessageLoss {
            received_count: inbound.received_count.saturating_add(outbound.received_count),
            gap_count: inbound.gap_count.saturating_add(outbound.gap_count),
        }
    }
}

/// Returns the gaps per received report, after adding `gap_offset` to the gaps.
fn compute_loss_rate(loss: MessageLoss, gap_offset: f64) -> f64 {
    (f64::from(loss.gap_count) + gap_offset) / f64::from(loss.received_count.max(1))
}

/// A link without samples is the worst.
pub fn compare_loss_rates(first: &MessageLoss, second: &MessageLoss) -> Ordering {
    compute_loss_rate(*first, 1.0).total_cmp(&compute_loss_rate(*second, 1.0))
}

/// The offsets keep chance from deciding: with equally many samples, it takes seven gaps against none.
pub fn has_much_more_loss(first: Option<MessageLoss>, second: Option<MessageLoss>) -> bool {
    first.zip(second).is_some_and(|(first, second)| {
        compute_loss_rate(first, -2.5) > f64::from(SLOWNESS_FACTOR) * compute_loss_rate(second, 1.0)
    })
}
