//! Limits the packet rate of a machine in a large cluster by letting messages share packets.
//!
//! The links that have unsent messages take turns. Below the *base rate*, which the slowest machines
//! sustain, no message waits. Above it, each waits for one turn, and batches grow with the load.
//!
//! A machine with idle time raises its rate. A packet also costs its receiver, so those further turns
//! go only to links that have had input since their last write. A link is then no faster than its
//! slower end.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use flushline_protocol::Timestamp;
use rustc_hash::FxHashMap;

/// With the packets that it receives and TCP's acknowledgements, a machine then stays below the
/// 4,000 packets per second at which the slowest measured ones saturate.
const WRITE_INTERVAL: Duration = Duration::from_micros(700);
/// A client has a third of a relay's links. At a server's rate it would write each of them three times
/// as often, and the relay would have to receive all those packets.
const CLIENT_WRITE_INTERVAL: Duration = Duration::from_micros(1700);
/// The intervals above apply up to this many groups.
const BASE_GROUP_COUNT: u32 = 11;
/// How far writes may run ahead of the rate. It exceeds the granularity of a driver's timers.
const MAX_BURST_TIME: Duration = Duration::from_millis(4);
/// After this long a link is written whatever the rate.
const MAX_DELAY: Duration = Duration::from_millis(150);
/// The same within a shard, where every operation waits for a round trip.
const MAX_REPLICATION_DELAY: Duration = Duration::from_millis(4);
/// Above the base rate, a link without input since its last write waits this long, which is about one
/// round of a machine's links at that rate.
const UNANSWERED_INTERVAL: Duration = Duration::from_millis(40);
const ADAPTATION_INTERVAL: Duration = Duration::from_millis(200);
/// The rate rises by half the base rate above the first idle fraction, and halves below the second.
const RAISE_IDLE_FRACTION: f64 = 0.4;
const LOWER_IDLE_FRACTION: f64 = 0.25;
/// Idle cores do not show when one thread of a machine's network stack is saturated.
const MAX_RATE_FACTOR: f64 = 4.0;

/// A token bucket for writes.
#[derive(Default)]
struct WriteBudget {
    /// When the writes so far would have ended at the bucket's rate.
    scheduled_time: Timestamp,
}

impl WriteBudget {
    fn get_ready_time(&self) -> Timestamp {
        Timestamp(0) + (self.scheduled_time - (Timestamp(0) + MAX_BURST_TIME))
    }

    /// Writes beyond the rate leave no debt, so the delays end with the load.
    fn count_write(&mut self, now: Timestamp, interval: Duration) {
        let latest = now + MAX_BURST_TIME + MAX_REPLICATION_DELAY;
        self.scheduled_time = self.scheduled_time.clamp(now, latest) + interval;
    }
}

/// `K` names a link.
pub struct Pacer<K> {
    /// Links with the time of their first unsent message: those within the shard, and the others.
    queues: [VecDeque<(Timestamp, K)>; 2],
    base_interval: Duration,
    /// Both count every write: one at the base rate, and one at `rate_factor` times that.
    base_budget: WriteBudget,
    raised_budget: WriteBudget,
    rate_factor: f64,
    adaptation_time: Timestamp,
    /// The time of the last write of each link that has had no input since.
    unanswered_writes: FxHashMap<K, Timestamp>,
}

impl<K: Copy + Eq + Hash> Pacer<K> {
    /// Above 128 shards the base rate falls with the square root of `shard_count`, because a machine
    /// then also pays for more idle links and for more failures elsewhere.
    pub fn new(shard_count: u16, is_client: bool) -> Self {
        let scale = u32::from(shard_count.isqrt()).max(BASE_GROUP_COUNT);
        let interval = if is_client { CLIENT_WRITE_INTERVAL } else { WRITE_INTERVAL };
        Self::with_interval(interval * scale / BASE_GROUP_COUNT)
    }

    /// Returns a pacer with the same rate and no links.
    pub fn duplicate_rate(&self) -> Self {
        Self { rate_factor: self.rate_factor, ..Self::with_interval(self.base_interval) }
    }

    fn with_interval(base_interval: Duration) -> Self {
        Self {
            queues: Default::default(),
            base_interval,
            base_budget: WriteBudget::default(),
            raised_budget: WriteBudget::default(),
            rate_factor: 1.0,
            adaptation_time: Timestamp(0),
            unanswered_writes: FxHashMap::default(),
        }
    }

    /// Call it when `link` gets its first unsent message.
    pub fn schedule_write(&mut self, now: Timestamp, link: K, is_replication: bool) {
        self.queues[usize::from(!is_replication)].push_back((now, link));
    }

    pub fn record_input(&mut self, link: K) {
        self.unanswered_writes.remove(&link);
    }

    /// Call it before [`Self::pop_due`]. `measure_idle_fraction` returns the share of the machine's time
    /// that was idle since its previous call.
    pub fn adapt_rate(&mut self, now: Timestamp, measure_idle_fraction: impl FnOnce() -> f64) {
        if now < self.adaptation_time {
            return;
        }
        self.adaptation_time = now + ADAPTATION_INTERVAL;
        self.unanswered_writes.retain(|_, &mut time| now - time < UNANSWERED_INTERVAL);
        let idle_fraction = measure_idle_fraction();
        if idle_fraction > RAISE_IDLE_FRACTION {
            self.rate_factor = MAX_RATE_FACTOR.min(self.rate_factor + 0.5);
        } else if idle_fraction < LOWER_IDLE_FRACTION {
            self.rate_factor = f64::max(1.0, self.rate_factor / 2.0);
        }
    }

    /// Returns a link to write now.
    pub fn pop_due(&mut self, now: Timestamp) -> Option<K> {
        let find_due = |index: usize| {
            let position = self.iter_due_times(index).position(|time| time <= now)?;
            Some((self.queues[index][position].0, index, position))
        };
        let (_, index, position) = [0, 1].into_iter().filter_map(find_due).min()?;
        let (_, link) = self.queues[index].remove(position)?;
        self.base_budget.count_write(now, self.base_interval);
        self.raised_budget.count_write(now, self.base_interval.div_f64(self.rate_factor));
        self.unanswered_writes.insert(link, now);
        Some(link)
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.iter_due_times(0).chain(self.iter_due_times(1)).min()
    }

    /// Yields when each link of queue `index` may be written. It omits links that cannot be due before
    /// an earlier one.
    fn iter_due_times(&self, index: usize) -> impl Iterator<Item = Timestamp> {
        let max_delay = [MAX_REPLICATION_DELAY, MAX_DELAY][index];
        let base_time = self.base_budget.get_ready_time();
        let raised_time = self.raised_budget.get_ready_time();
        let mut is_complete = false;
        self.queues[index].iter().map_while(move |(queue_time, link)| {
            let write_time = (!is_complete).then(|| self.unanswered_writes.get(link))?;
            let link_time = write_time.map_or(Timestamp(0), |&time| time + UNANSWERED_INTERVAL);
            is_complete = link_time <= raised_time || base_time <= raised_time;
            Some(base_time.min(raised_time.max(link_time)).min(*queue_time + max_delay))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_COUNT: usize = 33;

    /// Sends on 33 links in turn for `duration_s`; link 0 replicates. Returns the writes of each link in
    /// the last second, and the longest delays of link 0 and of the others.
    fn simulate_load(
        messages_per_s: u64,
        duration_s: u64,
        get_idle_fraction: impl Fn(u64) -> f64,
        is_answered: impl Fn(usize) -> bool,
    ) -> ([u32; LINK_COUNT], [Duration; 2]) {
        let (mut pacer, mut first_times) = (Pacer::new(64, false), [None; LINK_COUNT]);
        let (mut write_counts, mut max_delays) = ([0; LINK_COUNT], [Duration::ZERO; 2]);
        for index in 0..messages_per_s * duration_s {
            let now = Timestamp(index * 1_000_000_000 / messages_per_s);
            let (link, second) = (index as usize % LINK_COUNT, index / messages_per_s);
            if first_times[link].is_none() {
                first_times[link] = Some(now);
                pacer.schedule_write(now, link, link == 0);
            }
            pacer.adapt_rate(now, || get_idle_fraction(second));
            while pacer.next_deadline().is_some_and(|deadline| deadline <= now) {
                let link = pacer.pop_due(now).unwrap();
                let max_delay = &mut max_delays[link.min(1)];
                *max_delay = (now - first_times[link].take().unwrap()).max(*max_delay);
                write_counts[link] += u32::from(second + 1 == duration_s);
                if is_answered(link) {
                    pacer.record_input(link);
                }
            }
            assert_eq!(pacer.pop_due(now), None);
        }
        (write_counts, max_delays)
    }

    fn assert_rate_factor(write_counts: [u32; LINK_COUNT], expected_factor: u32) {
        let write_time = WRITE_INTERVAL * write_counts.iter().sum::<u32>() / expected_factor;
        let error = write_time.abs_diff(Duration::from_secs(1));
        assert!(error < Duration::from_millis(10), "{write_counts:?}");
    }

    #[test]
    fn light_load_is_not_delayed() {
        let (write_counts, max_delays) = simulate_load(1000, 1, |_| 0.0, |_| false);
        assert_eq!((write_counts.iter().sum::<u32>(), max_delays), (1000, [Duration::ZERO; 2]));
    }

    #[test]
    fn heavy_load_keeps_the_write_rate_and_the_delay_limits() {
        for messages_per_s in [10_000, 100_000] {
            let (write_counts, [replication_delay, delay]) =
                simulate_load(messages_per_s, 1, |_| 0.0, |_| true);
            assert_rate_factor(write_counts, 1);
            assert!(replication_delay <= MAX_REPLICATION_DELAY && delay < MAX_DELAY, "{delay:?}");
        }
    }

    #[test]
    fn the_rate_follows_the_idle_time() {
        let get_idle_fraction = |second| if second < 3 { 0.5 } else { 0.1 };
        for (duration_s, expected_factor) in [(3, 4), (5, 1)] {
            let (write_counts, _) = simulate_load(100_000, duration_s, get_idle_fraction, |_| true);
            assert_rate_factor(write_counts, expected_factor);
        }
    }

    #[test]
    fn a_link_without_input_gets_none_of_the_further_turns() {
        let (write_counts, _) = simulate_load(100_000, 3, |_| 0.5, |link| link != 7);
        assert_rate_factor(write_counts, 4);
        assert!((24..=25).contains(&write_counts[7]), "{write_counts:?}");
    }
}
