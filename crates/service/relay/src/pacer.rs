//! Limits the packet rate of a machine in a large cluster by letting messages share packets.
//!
//! The links that have unsent messages take turns, at a fixed total rate. Below that rate no message
//! waits. Above it, each waits for one turn, and batches grow with the load while the packet rate
//! stays constant.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::Timestamp;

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

/// `K` names a link.
pub struct Pacer<K> {
    /// Links with the time of their first unsent message: those within the shard, and the others.
    queues: [VecDeque<(Timestamp, K)>; 2],
    write_interval: Duration,
    /// When the writes so far would have ended at the fixed rate.
    scheduled_time: Timestamp,
}

impl<K> Pacer<K> {
    /// Above 128 shards the rate falls with the square root of `shard_count`, because a machine then
    /// also pays for more idle links and for more failures elsewhere.
    pub fn new(shard_count: u16, is_client: bool) -> Self {
        let scale = u32::from(shard_count.isqrt()).max(BASE_GROUP_COUNT);
        let write_interval = if is_client { CLIENT_WRITE_INTERVAL } else { WRITE_INTERVAL };
        let write_interval = write_interval * scale / BASE_GROUP_COUNT;
        Self { queues: Default::default(), write_interval, scheduled_time: Timestamp(0) }
    }

    /// Call it when `link` gets its first unsent message.
    pub fn schedule_write(&mut self, now: Timestamp, link: K, is_replication: bool) {
        self.queues[usize::from(!is_replication)].push_back((now, link));
    }

    /// Returns a link to write now.
    pub fn pop_due(&mut self, now: Timestamp) -> Option<K> {
        let has_budget = self.scheduled_time <= now + MAX_BURST_TIME;
        let due = self.iter_first_links().filter(|&(_, deadline, _)| has_budget || deadline <= now);
        let (_, _, index) = due.min()?;
        // Writes beyond the rate leave no debt, so the delays end with the load.
        let latest = now + MAX_BURST_TIME + MAX_REPLICATION_DELAY;
        self.scheduled_time = self.scheduled_time.clamp(now, latest) + self.write_interval;
        self.queues[index].pop_front().map(|(_, link)| link)
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        let budget_time = Timestamp(0) + (self.scheduled_time - (Timestamp(0) + MAX_BURST_TIME));
        self.iter_first_links().map(|(_, deadline, _)| deadline.min(budget_time)).min()
    }

    /// Returns the queuing time, the deadline and the queue's index for the first link of each queue.
    fn iter_first_links(&self) -> impl Iterator<Item = (Timestamp, Timestamp, usize)> {
        let queues = self.queues.iter().zip([MAX_REPLICATION_DELAY, MAX_DELAY]).enumerate();
        queues.filter_map(|(index, (queue, delay))| {
            queue.front().map(|&(time, _)| (time, time + delay, index))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends on 33 links in turn for one second; link 0 replicates. Returns the number of writes and
    /// the longest delays of link 0 and of the others.
    fn simulate_load(messages_per_s: u64) -> (u32, [Duration; 2]) {
        let (mut pacer, mut first_times) = (Pacer::new(64, false), [None; 33]);
        let (mut write_count, mut max_delays) = (0, [Duration::ZERO; 2]);
        for index in 0..messages_per_s {
            let (now, link) =
                (Timestamp(index * 1_000_000_000 / messages_per_s), index as usize % 33);
            if first_times[link].is_none() {
                first_times[link] = Some(now);
                pacer.schedule_write(now, link, link == 0);
            }
            while pacer.next_deadline().is_some_and(|deadline| deadline <= now) {
                let link = pacer.pop_due(now).unwrap();
                let max_delay = &mut max_delays[link.min(1)];
                *max_delay = (now - first_times[link].take().unwrap()).max(*max_delay);
                write_count += 1;
            }
            assert_eq!(pacer.pop_due(now), None);
        }
        (write_count, max_delays)
    }

    #[test]
    fn light_load_is_not_delayed() {
        assert_eq!(simulate_load(1000), (1000, [Duration::ZERO; 2]));
    }

    #[test]
    fn heavy_load_keeps_the_write_rate_and_the_delay_limits() {
        for messages_per_s in [10_000, 100_000] {
            let (write_count, [replication_delay, delay]) = simulate_load(messages_per_s);
            let write_time = WRITE_INTERVAL * write_count;
            assert!(write_time.abs_diff(Duration::from_secs(1)) < Duration::from_millis(10));
            assert!(replication_delay <= MAX_REPLICATION_DELAY && delay < MAX_DELAY, "{delay:?}");
        }
    }
}
