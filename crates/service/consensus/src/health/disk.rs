//! The latencies of the local disk's flushes and reads.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_device::{IoCommand, IoId, IoRequest};
use flushline_protocol::{LongStalls, Timestamp};

use super::window::LatencyWindow;
use super::{REPORT_INTERVAL, SLOWNESS_FACTOR};

/// The reads that a disk file serves at once.
const CONCURRENT_READ_COUNT: usize = 64;
/// A longer read counts as several.
const BYTES_PER_SAMPLE: u32 = 64 << 10;
const MIN_STALL: Duration = Duration::from_millis(100);
/// A transfer of the leadership costs clients a tenth of this.
pub const MIN_LONG_STALL: Duration = Duration::from_millis(500);
/// Beyond its usual latency, a read that is pending for this long may be the start of a stall.
const STALL_ONSET_MARGIN: Duration = Duration::from_millis(10);
const STALL_WINDOW: Duration = Duration::from_secs(8);
/// The store numbers its commands from 1.
const PROBE_ID: IoId = IoId(0);
/// A multiple of every sector size.
const PROBE_BYTES: u32 = 4096;

#[derive(Default)]
pub struct DiskHealth {
    flushes: CommandTimer,
    reads: CommandTimer,
    /// The completion time and the latency of each recent read that took `MIN_STALL` or longer.
    stalls: VecDeque<(Timestamp, Duration)>,
    /// Also of a stall that was discarded.
    last_stall_time: Option<Timestamp>,
    last_read_time: Timestamp,
    /// Whether the replica leads, and whether it did when the timed read began.
    pub is_leader: bool,
    is_leader_read: bool,
    /// The ends of the last stalls of at least `MIN_LONG_STALL`.
    last_leader_stall_time: Option<Timestamp>,
    last_follower_stall_time: Option<Timestamp>,
    /// The longest recent delay of the process's timers.
    pub timer_delay: Duration,
}

/// Times one command of a kind at a time.
#[derive(Default)]
struct CommandTimer {
    command: Option<TimedCommand>,
    window: LatencyWindow,
}

struct TimedCommand {
    id: IoId,
    start_time: Timestamp,
    /// The service times that a healthy disk needs for this command and those ahead of it.
    round_count: u32,
}

impl CommandTimer {
    /// Returns the latency if `id` is the timed command.
    fn record_completion(&mut self, now: Timestamp, id: IoId) -> Option<Duration> {
        let timed = self.command.take_if(|timed| timed.id == id)?;
        let latency = (now - timed.start_time) / timed.round_count;
        self.window.add_sample(now, latency);
        Some(latency)
    }
}

impl DiskHealth {
    /// The sample of a read is scaled to a small one that waits behind none of the `pending_read_count`
    /// others. A scrub or a cold cache would otherwise make a healthy disk look slow.
    pub fn record_request(
        &mut self,
        now: Timestamp,
        request: &IoRequest,
        pending_read_count: usize,
    ) {
        let (timer, round_count) = match request.command {
            IoCommand::Flush => (&mut self.flushes, 1),
            IoCommand::Read { length, .. } | IoCommand::DirectRead { length, .. } => {
                self.last_read_time = now;
                if self.reads.command.is_none() {
                    self.is_leader_read = self.is_leader;
                }
                let queue_rounds = pending_read_count.div_ceil(CONCURRENT_READ_COUNT) as u32;
                (&mut self.reads, queue_rounds.max(length.div_ceil(BYTES_PER_SAMPLE)).max(1))
            }
            _ => return,
        };
        timer.command.get_or_insert(TimedCommand { id: request.id, start_time: now, round_count });
    }

    /// Returns whether the command was a probe, of which the store does not know.
    pub fn record_completion(&mut self, now: Timestamp, id: IoId) -> bool {
        self.flushes.record_completion(now, id);
        // In a busy process a read waits for several iterations, which says nothing about the disk.
        let min_stall = MIN_STALL + SLOWNESS_FACTOR * self.timer_delay;
        if let Some(latency) = self.reads.record_completion(now, id).filter(|it| *it >= min_stall) {
            self.stalls.push_back((now, latency));
            self.last_stall_time = Some(now);
            if latency >= MIN_LONG_STALL && self.is_leader_read {
                self.last_leader_stall_time = Some(now);
            } else if latency >= MIN_LONG_STALL {
                self.last_follower_stall_time = Some(now);
            }
        }
        id == PROBE_ID
    }

    /// Returns a read that only yields a sample, unless the store's own reads do.
    pub fn start_due_probe(&mut self, now: Timestamp) -> Option<IoRequest> {
        let is_due =
            self.reads.command.is_none() && now - self.last_read_time >= REPORT_INTERVAL / 2;
        is_due.then(|| {
            let command = IoCommand::DirectRead { offset: 0, length: PROBE_BYTES };
            let request = IoRequest { id: PROBE_ID, command };
            self.record_request(now, &request, 1);
            request
        })
    }

    pub fn expire_samples(&mut self, now: Timestamp) {
        self.flushes.window.expire_samples(now);
        self.reads.window.expire_samples(now);
        while self.stalls.pop_front_if(|(time, _)| now - *time > STALL_WINDOW).is_some() {}
    }

    pub fn discard_stalls(&mut self) {
        self.stalls.clear();
    }

    pub fn flush_latencies(&self) -> &LatencyWindow {
        &self.flushes.window
    }

    pub fn read_latencies(&self) -> &LatencyWindow {
        &self.reads.window
    }

    pub fn has_recent_stall(&self, now: Timestamp) -> bool {
        self.last_stall_time.is_some_and(|time| now - time <= STALL_WINDOW)
    }

    pub fn get_long_stalls(&self, now: Timestamp) -> LongStalls {
        let is_recent =
            |time: Option<Timestamp>| time.is_some_and(|time| now - time <= STALL_WINDOW);
        LongStalls {
            has_leader_stall: is_recent(self.last_leader_stall_time),
            has_follower_stall: is_recent(self.last_follower_stall_time)
                || self.is_read_overdue(now),
        }
    }

    /// Whether the timed read has been pending for much longer than reads and timers usually take.
    pub fn is_read_overdue(&self, now: Timestamp) -> bool {
        self.reads.command.as_ref().is_some_and(|timed| {
            let elapsed = (now - timed.start_time) / timed.round_count;
            // The median costs a sort, and nearly every read is far below the margin.
            elapsed >= STALL_ONSET_MARGIN && {
                let median = self.reads.window.compute_percentile(50).unwrap_or(MIN_STALL);
                elapsed >= STALL_ONSET_MARGIN + SLOWNESS_FACTOR * (median + self.timer_delay)
            }
        })
    }

    /// Returns the mean time that a read at a random instant has waited for stalls, or `None` without
    /// any but the longest `ignored_count`. A percentile of the samples misses them, because a stall is
    /// one sample however many reads it delays.
    pub fn compute_stall_delay(&self, ignored_count: usize) -> Option<Duration> {
        let mut stalls =
            Vec::from_iter(self.stalls.iter().map(|(_, stall)| (*stall).min(STALL_WINDOW)));
        stalls.sort_unstable();
        let delays = stalls.iter().rev().skip(ignored_count);
        delays
            .map(|stall| stall.mul_f64(stall.div_duration_f64(STALL_WINDOW)) / 2)
            .reduce(|sum, delay| sum + delay)
    }
}

#[test]
fn read_latency_depends_on_neither_the_queue_nor_the_length() {
    let latency = Duration::from_millis(160);
    for (pending_read_count, length, expected) in [
        (1, 8 << 10, latency),
        (64, 64 << 10, latency),
        (1024, 8 << 10, latency / 16),
        (1, 2 << 20, latency / 32),
    ] {
        let mut health = DiskHealth::default();
        let request = IoRequest { id: IoId(1), command: IoCommand::Read { offset: 0, length } };
        health.record_request(Timestamp(0), &request, pending_read_count);
        health.record_completion(Timestamp(0) + latency, request.id);
        assert_eq!(health.read_latencies().get_latest(), Some(expected));
    }
}

#[test]
fn read_of_a_busy_process_is_no_stall() {
    for (timer_delay_ms, expected) in [(0, true), (50, false)] {
        let mut health = DiskHealth {
            timer_delay: Duration::from_millis(timer_delay_ms),
            ..DiskHealth::default()
        };
        let (start_time, end_time) =
            (Timestamp(0) + REPORT_INTERVAL, Timestamp(0) + 3 * REPORT_INTERVAL);
        let probe = health.start_due_probe(start_time).unwrap();
        assert!(health.record_completion(end_time, probe.id));
        assert_eq!(health.has_recent_stall(end_time), expected);
    }
}
