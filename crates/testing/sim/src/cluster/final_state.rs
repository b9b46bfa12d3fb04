//! Records the idle statuses and the scans with which a history ends.

use std::time::Duration;

use flushline_campaign::{IDLE_TIMEOUT, is_shard_idle};
use flushline_checker::{Rule, Violation};
use flushline_dataset::ScanDiff;
use flushline_history::{Event, HarnessEvent, ScanEvent, Source};
use flushline_protocol::{AdminReply, AdminRequest, MAX_SCAN_RECORDS, ReplicaId, ShardId};
use flushline_relay::RELAYED_IDLE_TIMEOUT;

use super::Cluster;
use super::network::Packet;

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long servers may take to learn that the clients have closed their connections.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A scan may be the first to read a corrupted block, after which the replica rebuilds itself.
/// A leader may also evict a dead client meanwhile.
const MAX_SCAN_ATTEMPTS: usize = 8;
const SCAN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// With more initial files and log entries, a correct scan may exceed the timeout of a request.
const MAX_PROMPTLY_SCANNED_ITEMS: u64 = 50_000;

impl<T> Cluster<T> {
    /// Runs until every shard has a leader, equal frontiers, and no lock or waiter. Returns false
    /// after a timeout. Events that occur meanwhile wait for [`Self::run_until`].
    pub fn wait_until_idle(&mut self) -> bool {
        self.wait_until(IDLE_TIMEOUT, |cluster| {
            cluster.config.list_shards().all(|shard| cluster.is_shard_idle(shard))
        })
    }

    fn wait_until(&mut self, timeout: Duration, is_reached: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now() + timeout;
        while !is_reached(self) {
            if self.now() >= deadline {
                return false;
            }
            let poll_time = self.now() + IDLE_POLL_INTERVAL;
            while self.run_next_event(poll_time) {}
        }
        true
    }

    /// Call after [`Self::stop_clients`], once the cluster has had time to become idle.
    pub fn record_final_state(&mut self) {
        for replica in self.list_replicas() {
            if let Some(status) = self.get_status(replica, true).map(Box::new) {
                let count = status.subscription_count;
                self.record_harness_event(HarnessEvent::FinalStatus { replica, status });
                if self.are_clients_stopped && !self.network.has_disturbed_envelope {
                    self.record_harness_event(HarnessEvent::SubscriptionsCounted {
                        replica,
                        count,
                    });
                }
            }
        }
        let mut unscanned = Vec::new();
        for (replica, events) in
            self.list_replicas().into_iter().zip(self.scan_unchanged_replicas())
        {
            unscanned.extend(events.is_none().then_some(replica));
            for event in events.into_iter().flatten() {
                self.recorder.record_event(self.now(), Source::Scan(replica), Event::Scan(event));
            }
        }
        if let Some(&replica) = unscanned.iter().find(|&&it| self.is_scan_stuck(it, &unscanned)) {
            let message = format!("{replica} is idle, but failed every scan for {IDLE_TIMEOUT:?}");
            self.recorder.violations.push(Violation::new(Rule::NotIdle, self.now(), message));
        }
    }

    /// Whether the scans of `replica` keep failing, although neither its size nor a range without a
    /// good copy explains that.
    fn is_scan_stuck(&mut self, replica: ReplicaId, unscanned: &[ReplicaId]) -> bool {
        let has_good_peer = self.map.list_members(replica.shard).any(|it| !unscanned.contains(&it));
        let deadline = self.now() + IDLE_TIMEOUT;
        while self.scan_replica(replica).is_none()
            && let Some(log) = self.get_status(replica, false).map(|status| status.log)
            && self.is_shard_idle(replica.shard)
            && (has_good_peer || log.integrity.damaged_count == 0)
            && self.dataset.file_count() + log.appended.0 <= MAX_PROMPTLY_SCANNED_ITEMS
        {
            if self.now() >= deadline {
                return true;
            }
            self.wait_until(SCAN_RETRY_INTERVAL, |_| false);
        }
        false
    }

    /// Repeats the scans until all succeed while no log grows, or the attempts are used up.
    fn scan_unchanged_replicas(&mut self) -> Vec<Option<Vec<ScanEvent>>> {
        let list_log_ends = |cluster: &Self| -> Vec<_> {
            let replicas = cluster.list_replicas().into_iter();
            replicas.map(|replica| Some(cluster.get_status(replica, false)?.log.appended)).collect()
        };
        let mut scans = Vec::new();
        for _ in 0..MAX_SCAN_ATTEMPTS {
            let log_ends = list_log_ends(self);
            scans = self
                .list_replicas()
                .into_iter()
                .map(|replica| self.scan_replica(replica))
                .collect();
            let is_complete = scans.iter().all(Option::is_some) && log_ends == list_log_ends(self);
            if is_complete || !self.wait_until_idle() {
                break;
            }
        }
        scans
    }

    /// Clients renew subscriptions and resend timed-out mutations by themselves, and the network
    /// may hold delayed copies. Any of these could otherwise take effect during the scans.
    pub fn stop_clients(&mut self) {
        let deadline = self.now() + IDLE_TIMEOUT;
        while self.count_pending_operations() > 0 && self.run_next_event(deadline) {}
        self.are_clients_stopped = true;
        let last_arrival = self.network.last_arrival;
        while self.run_next_event(last_arrival) {}
        for id in self.network.list_open_connections(|_| true) {
            self.send_packet(Packet::ClientClose(id));
            self.network.close_client_end(id);
        }
        let has_no_subscriptions = |cluster: &Self| {
            let replicas = cluster.list_replicas().into_iter();
            let mut statuses = replicas.filter_map(|replica| cluster.get_status(replica, true));
            statuses.all(|status| status.subscription_count == 0)
        };
        if !self.wait_until(DISCONNECT_TIMEOUT, has_no_subscriptions)
            && self.network.has_disturbed_envelope
            && !self.wait_until(RELAYED_IDLE_TIMEOUT + DISCONNECT_TIMEOUT, has_no_subscriptions)
        {
            // Every relayed connection has expired, so a lost close explains no subscription.
            self.network.has_disturbed_envelope = false;
        }
    }

    fn is_shard_idle(&self, shard: ShardId) -> bool {
        let replicas = self.map.list_members(shard);
        is_shard_idle(replicas.map(|replica| self.get_status(replica, false)))
    }

    fn scan_replica(&mut self, replica: ReplicaId) -> Option<Vec<ScanEvent>> {
        let dataset = self.dataset.clone();
        let mut difference = ScanDiff::new(&dataset, replica.shard);
        let reply = self.call_admin(replica, AdminRequest::DigestInternalRecords)?;
        let AdminReply::Digest { applied, digest, counts } = reply else { return None };
        let (mut events, mut after) = (vec![ScanEvent::InternalDigest { applied, digest }], None);
        events.push(ScanEvent::InternalCounts(counts));
        loop {
            let reply = self.call_admin(
                replica,
                AdminRequest::Scan { after: after.clone(), limit: MAX_SCAN_RECORDS },
            )?;
            let AdminReply::Records { applied, records, is_last } = reply else { return None };
            let last_key = records.last().map(|record| record.to_key());
            if !is_last && (last_key.is_none() || last_key == after) {
                return None;
            }
            after = last_key;
            difference.compare_page(records, |event| events.push(event));
            if is_last {
                difference.finish(applied, |event| events.push(event));
                return Some(events);
            }
        }
    }
}
