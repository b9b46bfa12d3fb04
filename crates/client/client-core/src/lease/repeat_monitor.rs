//! Decides whether leases pay for the reads that name an inode by id.
//!
//! A holder costs each of its shards a logged record, renewals, and an acknowledgement that a new leader waits
//! for. A few hits do not repay that (`journal/lease-cache.md`).

use std::time::Duration;

use flushline_protocol::Timestamp;

/// `read_count` and `repeat_count` are halved at this number of reads.
const MAX_READ_COUNT: u32 = 128;
/// A read asks for a lease only if at least one of this many reads repeats.
const MAX_READS_PER_REPEAT: u32 = 4;
/// Covers the three passes after which the longest cycle of reads that a cache detects begins to hit.
const TRIAL_MISS_COUNT: u32 = 1 << 17;
/// If fewer reads hit during those misses, the repeats are of objects that change too often for a lease.
const MIN_TRIAL_HIT_COUNT: u32 = TRIAL_MISS_COUNT / 8;
/// For this time after such a trial, the cache does not look for repeats.
const PAUSE_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RepeatMonitor {
    read_count: u32,
    /// Hits count too.
    repeat_count: u32,
    trial_miss_count: u32,
    trial_hit_count: u32,
    pause_end: Timestamp,
}

impl RepeatMonitor {
    pub fn count_hit(&mut self) {
        self.count_read(true);
        self.trial_hit_count = self.trial_hit_count.saturating_add(1);
    }

    pub fn count_miss(&mut self, now: Timestamp, is_repeat: bool) {
        self.count_read(is_repeat);
        if self.trial_miss_count == 0 {
            self.trial_hit_count = 0;
        }
        self.trial_miss_count = (self.trial_miss_count + 1) % TRIAL_MISS_COUNT;
        if self.trial_miss_count == 0 && self.trial_hit_count < MIN_TRIAL_HIT_COUNT {
            self.pause_end = now + PAUSE_DURATION;
        }
    }

    pub fn is_paused(&self, now: Timestamp) -> bool {
        now < self.pause_end
    }

    pub fn are_repeats_frequent(&self) -> bool {
        self.repeat_count * MAX_READS_PER_REPEAT >= self.read_count
    }

    fn count_read(&mut self, is_repeat: bool) {
        if self.read_count == MAX_READ_COUNT {
            (self.read_count, self.repeat_count) = (self.read_count / 2, self.repeat_count / 2);
        }
        self.read_count += 1;
        self.repeat_count += u32::from(is_repeat);
    }
}

#[test]
fn trial_with_few_hits_starts_a_pause() {
    let (mut monitor, mut now) = (RepeatMonitor::default(), Timestamp(0));
    for (misses_per_hit, expected) in [(4, false), (16, true), (4, false)] {
        for number in 1..=TRIAL_MISS_COUNT {
            assert!(!monitor.is_paused(now));
            monitor.count_miss(now, true);
            (number % misses_per_hit == 1).then(|| monitor.count_hit());
        }
        assert_eq!(monitor.is_paused(now), expected, "misses_per_hit {misses_per_hit}");
        now = now + PAUSE_DURATION;
    }
}
