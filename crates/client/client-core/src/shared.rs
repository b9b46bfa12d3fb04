//! The state that all sessions of a core share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    ClientEvent, ClientId, ClientMessage, ClusterMap, InodeId, OutputQueue, ReplicaId, RequestId,
    RunningClock, ShardId, Success, Timestamp,
};
use flushline_random::Random;

use crate::client_core::{Holders, MapQueries, Placements};
use crate::credits::Credits;
use crate::id_pool::IdPool;
use crate::leader::LeaderTracker;
use crate::outbox::Outbox;
use crate::session::OperationPool;
use crate::{Config, ConnectionGroup, Failure, Output, PlacementQuery};

/// How often the sessions are scanned while any operation is pending.
pub(crate) const SCAN_INTERVAL: Duration = Duration::from_millis(200);

/// The backlog of unavailable shards leaves this fraction of the pending operations to the others.
const RESERVE_DIVISOR: usize = 8;

/// Timers of the same instant fire in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Probe(ShardId),
    /// The deadline of an operation, if the next scan would be too late for it.
    Expiry(RequestId),
    /// Replays after a loss, watch renewals and keepalives.
    Session(ClientId),
    /// Retransmissions, and the approach of deadlines.
    Scan,
    /// The backoff after a refusal.
    Retry(RequestId),
    /// A request to the shard may need an early copy.
    Loss(ShardId),
    MapQuery,
    /// The shard's backlog window opens.
    Backlog(ShardId),
    /// A placement stops waiting for the query.
    Placement(PlacementQuery),
    /// A file that is open under a lease needs a handle.
    Leases(ConnectionGroup),
}

/// Work that one session causes for others. The core runs it before it returns to the driver.
pub(crate) enum SharedEvent {
    GrantNeeded(ShardId),
    GrantCompleted(ShardId, Result<(), Failure>),
    QueryNeeded(PlacementQuery),
    QueryCompleted(PlacementQuery, Option<Success>),
    LeaseTasks(ConnectionGroup),
}

pub(crate) struct Shared<T> {
    pub(crate) config: Config,
    pub(crate) cluster_map: Arc<ClusterMap>,
    pub(crate) clock: RunningClock,
    /// The running time of `clock`, in which all timers are expressed.
    pub(crate) now: Timestamp,
    pub(crate) pending_count: usize,
    /// Whether subscriptions and open handles are kept alive.
    pub(crate) is_renewing: bool,
    pub(crate) is_fenced: bool,
    pub(crate) schedule_delay: Duration,
    /// That of `config.job`, once the job has changed.
    pub(crate) job_bucket: Option<crate::job_credits::JobBucket>,
    pub(crate) timers: BTreeSet<(Timestamp, Timer)>,
    pub(crate) is_scan_scheduled: bool,
    /// The messages other than requests.
    pub(crate) queries: VecDeque<(ReplicaId, ClientMessage)>,
    pub(crate) outbox: Outbox,
    pub(crate) operation_pool: OperationPool<T>,
    pub(crate) outputs: OutputQueue<Output<T>>,
    pub(crate) events: VecDeque<SharedEvent>,
    /// The core sends their queued requests before it returns to the driver.
    pub(crate) sendable_shards: Vec<ShardId>,
    pub(crate) random: Random,
    pub(crate) map_queries: MapQueries,
    pub(crate) placements: Placements,
    pub(crate) leases: Holders,
    leaders: Vec<LeaderTracker>,
    id_pools: Vec<IdPool>,
}

impl<T> Shared<T> {
    pub(crate) fn new(config: Config, cluster_map: Arc<ClusterMap>) -> Self {
        Self {
            cluster_map,
            clock: RunningClock::default(),
            now: Timestamp::default(),
            pending_count: 0,
            is_renewing: true,
            is_fenced: false,
            schedule_delay: Duration::ZERO,
            job_bucket: None,
            timers: BTreeSet::new(),
            map_queries: MapQueries::default(),
            placements: Placements::default(),
            leases: Holders::default(),
            is_scan_scheduled: false,
            queries: VecDeque::new(),
            outbox: Outbox::default(),
            operation_pool: OperationPool::new(),
            outputs: OutputQueue::default(),
            events: VecDeque::new(),
            sendable_shards: Vec::new(),
            random: Random::new(config.grant_client.0),
            leaders: (0..config.shard_count).map(|_| LeaderTracker::new(&config)).collect(),
            id_pools: (0..config.shard_count).map(|_| IdPool::default()).collect(),
            config,
        }
    }

    #[inline]
    pub(crate) fn advance_clock(&mut self, driver_time: Timestamp) {
        // The inputs of a batch have the same time.
        if driver_time != self.clock.driver_time() {
            self.clock = self.clock.advance_to(driver_time, || self.next_deadline());
            self.now = self.clock.running_time();
        }
    }

    /// On the driver's clock.
    pub(crate) fn next_deadline(&self) -> Option<Timestamp> {
        self.timers.first().map(|(time, _)| self.clock.to_driver_time(*time))
    }

    pub(crate) fn has_shard(&self, shard: ShardId) -> bool {
        shard.0 < self.cluster_map.shard_count()
    }

    pub(crate) fn is_open(&self, shard: ShardId) -> bool {
        shard.0 < self.config.shard_count
    }

    /// An operation is counted on its shard even while it waits to learn whether that exists.
    pub(crate) fn track_shard(&mut self, shard: ShardId) {
        while self.leaders.len() <= usize::from(shard.0) {
            self.leaders.push(LeaderTracker::new(&self.config));
            self.id_pools.push(IdPool::default());
        }
    }

    /// `map` has more shards than the current one, or more open ones.
    pub(crate) fn set_grown_map(&mut self, map: Arc<ClusterMap>) {
        let added_shards = (self.cluster_map.shard_count()..map.shard_count()).map(ShardId);
        for shard in added_shards.clone() {
            self.track_shard(shard);
            let leader = self.leader_mut(shard);
            map.config().list_shard_replicas(shard).for_each(|id| leader.remove_member(id.index));
            if !Mutant::ClientIgnoresAddedMembers.is_active() {
                map.list_members(shard).for_each(|id| leader.add_member(id.index));
            }
        }
        let config = &mut self.config;
        config.shard_count = map.open_shard_count();
        config.relay_delay =
            config.relay_delay.max(config.relay.get_relay_delay(config.shard_count));
        self.leaders.iter_mut().for_each(|leader| leader.relay_delay = config.relay_delay);
        self.cluster_map = map;
        added_shards.for_each(|shard| self.schedule_probe(shard));
    }

    pub(crate) fn leader_mut(&mut self, shard: ShardId) -> &mut LeaderTracker {
        &mut self.leaders[usize::from(shard.0)]
    }

    pub(crate) fn id_pool_mut(&mut self, shard: ShardId) -> &mut IdPool {
        &mut self.id_pools[usize::from(shard.0)]
    }

    pub(crate) fn record_event(&mut self, build_event: impl FnOnce() -> ClientEvent) {
        if self.config.is_recording {
            self.outputs.push_back(Output::Record(build_event()));
        }
    }

    pub(crate) fn admit_operation(&mut self, shard: ShardId, is_mutation: bool) -> bool {
        let now = self.now;
        let mut max_count = self.config.max_pending_operations;
        if self.config.shard_count > 1 && self.leader_mut(shard).is_unavailable(now) {
            max_count -= max_count / RESERVE_DIVISOR;
        }
        let (has_room, job_bucket) = (self.pending_count < max_count, self.job_bucket);
        let leader = self.leader_mut(shard);
        has_room
            && (job_bucket.is_some_and(|bucket| leader.credits.jobs.has_free_credit(bucket))
                || leader.admit_operation(now, is_mutation))
    }

    /// Applies `change`, and notes `shard` if it has queued requests, which may then be sendable.
    #[inline]
    pub(crate) fn update_credits(&mut self, shard: ShardId, change: impl FnOnce(&mut Credits)) {
        let credits = &mut self.leaders[usize::from(shard.0)].credits;
        change(credits);
        if credits.has_queued_request() && self.sendable_shards.last() != Some(&shard) {
            self.sendable_shards.push(shard);
        }
    }

    pub(crate) fn start_term(&mut self, shard: ShardId) {
        self.leader_mut(shard).loss_detector.start_term();
        let credits = &mut self.leaders[usize::from(shard.0)].credits;
        credits.start_term(self.now, &mut self.random);
        if credits.backlog.start_time > self.now {
            self.timers.insert((credits.backlog.start_time, Timer::Backlog(shard)));
        }
    }

    pub(crate) fn add_operation(&mut self, shard: ShardId) {
        let now = self.now;
        self.pending_count += 1;
        let leader = self.leader_mut(shard);
        leader.add_operation(now);
        // A further operation does not change when a probe is due.
        if leader.pending_count() == 1 || leader.timer.is_none() {
            self.schedule_probe(shard);
        }
        self.schedule_scan();
    }

    #[inline]
    pub(crate) fn schedule_scan(&mut self) {
        if !std::mem::replace(&mut self.is_scan_scheduled, true) {
            self.timers.insert((self.now + SCAN_INTERVAL, Timer::Scan));
        }
    }

    pub(crate) fn remove_operation(&mut self, shard: ShardId) {
        let now = self.now;
        self.pending_count -= 1;
        self.leader_mut(shard).remove_operation(now);
    }

    /// Makes `timer`, which is queued for `queued_time` if that is set, fire no later than `time`.
    /// Timers are never postponed: one that fires early finds nothing due and is queued again.
    pub(crate) fn schedule_timer(
        &mut self,
        timer: Timer,
        queued_time: Option<Timestamp>,
        time: Timestamp,
    ) -> Timestamp {
        if let Some(queued_time) = queued_time {
            if queued_time <= time {
                return queued_time;
            }
            self.timers.remove(&(queued_time, timer));
        }
        self.timers.insert((time, timer));
        time
    }

    pub(crate) fn schedule_probe(&mut self, shard: ShardId) {
        if !self.has_shard(shard) {
            return;
        }
        let leader = self.leader_mut(shard);
        if let (Some(time), queued_time) = (leader.compute_probe_time(), leader.timer) {
            let time = self.schedule_timer(Timer::Probe(shard), queued_time, time.max(self.now));
            self.leader_mut(shard).timer = Some(time);
        }
    }

    pub(crate) fn schedule_loss_timer(&mut self, shard: ShardId) {
        let leader = self.leader_mut(shard);
        if let (Some(time), queued_time) = (leader.get_loss_deadline(), leader.loss_timer) {
            let time = self.schedule_timer(Timer::Loss(shard), queued_time, time.max(self.now));
            self.leader_mut(shard).loss_timer = Some(time);
        }
    }

    pub(crate) fn handle_probe_timer(&mut self, shard: ShardId) {
        let now = self.now;
        self.leader_mut(shard).timer = None;
        let map = Arc::clone(&self.cluster_map);
        for replica in map.list_members(shard) {
            if self.leader_mut(shard).start_probe(now, replica.index) {
                self.send_query(replica, ClientMessage::FindLeader);
            }
        }
        if self.leader_mut(shard).start_member_query(now) {
            let others = Vec::from_iter(map.list_replicas().filter(|(id, _)| id.shard != shard));
            if !others.is_empty() {
                let (replica, _) = others[self.random.sample_index(others.len())];
                self.send_query(replica, ClientMessage::FindMembers(shard));
            }
        }
        self.schedule_probe(shard);
    }

    pub(crate) fn send_query(&mut self, replica: ReplicaId, message: ClientMessage) {
        self.queries.push_back((replica, message));
    }

    pub(crate) fn take_id(&mut self, placeholder: InodeId) -> Option<InodeId> {
        let id = self.id_pool_mut(placeholder.shard()).take_id(placeholder.stripe_count());
        self.refill_id_pool(placeholder.shard());
        id
    }

    pub(crate) fn refill_id_pool(&mut self, shard: ShardId) {
        // As many operations as are pending may follow them before a grant returns.
        let pending_count = self.leader_mut(shard).pending_count() as u64;
        let threshold = pending_count.max((self.config.ids_per_grant / 2).into());
        let pool = self.id_pool_mut(shard);
        if !pool.is_grant_pending && pool.count_ids() <= threshold {
            pool.is_grant_pending = true;
            self.events.push_back(SharedEvent::GrantNeeded(shard));
        }
    }
}
