//! Connects the lease caches, one for each connection group, to the sessions and the shards.

use std::time::Duration;

use flushline_protocol::{
    Call, ClientId, Credentials, Durability, Errno, HolderId, InodeId, LeaseAction, LeaseGrant,
    LeaseRecall, LogPosition, Operation, ReplyMode, RequestId, Sequence, ShardId, Success, Term,
    Timestamp,
};
use flushline_random::derive_seed;
use rustc_hash::FxHashMap;

use super::ClientCore;
use crate::lease::{LeaseCache, LeaseTask};
use crate::session::Session;
use crate::shared::{Shared, SharedEvent, Timer};
use crate::{
    CachedClose, CachedResult, CallScope, ConnectionGroup, Failure, LeasePolicy, SharedLeaseCache,
};

struct Holder {
    id: HolderId,
    cache: SharedLeaseCache,
    /// Sends the renewals and acknowledgements. It opens with the first.
    session: ClientId,
    /// The time of the holder's entry in the timer queue.
    timer: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Holders {
    holders: FxHashMap<ConnectionGroup, Holder>,
    groups: FxHashMap<HolderId, ConnectionGroup>,
    created_count: u64,
    /// Whether other threads read a cache, which must then know the sessions that may not use it.
    is_shared: bool,
    /// What the driver's clock has missed.
    suspended_duration: Duration,
    /// The opens that [`ClientCore::read_cache`] has answered, until their close.
    cached_opens: FxHashMap<RequestId, InodeId>,
}

/// What a session knows of an operation that will not be sent again.
pub(crate) struct FinishedOperation<'a> {
    pub client: ClientId,
    pub operation: &'a Operation,
    pub is_sent: bool,
    pub result: Result<&'a Success, Failure>,
}

impl<T> Shared<T> {
    fn get_lease_time(&self) -> Timestamp {
        self.clock.driver_time() + self.leases.suspended_duration
    }

    fn get_or_create_holder(&mut self, group: ConnectionGroup) -> &mut Holder {
        let Holders { holders, groups, created_count, .. } = &mut self.leases;
        holders.entry(group).or_insert_with(|| {
            *created_count += 1;
            let grant_client = self.config.grant_client;
            let bits = derive_seed(grant_client.0, u64::MAX - *created_count);
            let id = HolderId(ClientId(bits).with_node(grant_client.node()).0);
            groups.insert(id, group);
            let cache = SharedLeaseCache::new(LeaseCache::new(id, self.config.lease_policy));
            Holder { id, cache, session: ClientId(id.0), timer: None }
        })
    }

    /// Calls `change` with the holder's time, if `group` has a cache, and then has its tasks run.
    fn update_cache<R>(
        &mut self,
        group: ConnectionGroup,
        change: impl FnOnce(&mut LeaseCache, Timestamp) -> R,
    ) -> Option<R> {
        let now = self.get_lease_time();
        let mut cache = self.leases.holders.get(&group)?.cache.lock();
        let result = change(&mut cache, now);
        if cache.take_notification() {
            self.events.push_back(SharedEvent::LeaseTasks(group));
        }
        Some(result)
    }

    /// Decides what the new operation `id` asks of its shard. [`Self::finish_lease_action`] must follow.
    pub(crate) fn start_lease_action(
        &mut self,
        group: ConnectionGroup,
        id: RequestId,
        operation: &Operation,
        (durability, is_internal): (Durability, bool),
    ) -> Option<Box<LeaseAction>> {
        let is_mutation = operation.is_mutation();
        if !is_internal && (!is_mutation || self.config.lease_policy == LeasePolicy::Always) {
            self.get_or_create_holder(group);
        }
        let is_own_session = self.leases.holders.get(&group)?.session == id.client;
        let action = self.update_cache(group, |cache, now| match *operation {
            Operation::Statfs { shard } if is_own_session => Some(cache.start_report(shard)),
            Operation::Open { .. } if is_internal => Some(LeaseAction::Acknowledge),
            _ if is_internal => None,
            _ if !is_mutation => cache.select_read_action(now, operation),
            _ if durability == Durability::Sync => cache.start_change(id, operation),
            _ => None,
        });
        action?.map(Box::new)
    }

    /// Returns the mode of an attempt that would otherwise be sync.
    pub(crate) fn build_lease_mode(
        &mut self,
        group: ConnectionGroup,
        leader: (ShardId, Term),
        action: &LeaseAction,
    ) -> ReplyMode {
        let request =
            self.update_cache(group, |cache, now| cache.build_request(now, leader, action));
        request.flatten().map_or(ReplyMode::Sync, |request| ReplyMode::Leased(Box::new(request)))
    }

    pub(crate) fn finish_lease_action(
        &mut self,
        group: ConnectionGroup,
        action: &LeaseAction,
        FinishedOperation { client, operation, is_sent, result }: FinishedOperation,
    ) {
        self.update_cache(group, |cache, now| match (action, operation) {
            // A copy may still execute, so the objects stay suspended.
            (LeaseAction::Change { .. }, _)
                if is_sent && matches!(result, Err(Failure::Evicted | Failure::TimedOut)) => {}
            (LeaseAction::Change { suspended }, _) => cache.finish_change(now, suspended),
            (_, &Operation::Statfs { shard }) => cache.finish_report(shard),
            (_, &Operation::Open { inode, .. }) => {
                let handle = match result {
                    Ok(&Success::Opened { handle }) => Ok(handle),
                    result => Err(result != Err(Errno::ENOENT.into())),
                };
                cache.finish_handle_request(now, (inode, client), handle);
            }
            _ => {}
        });
    }

    /// Tells the readers on other threads whether `client` may use the cache.
    #[inline]
    pub(crate) fn publish_cache_access(
        &mut self,
        group: ConnectionGroup,
        client: ClientId,
        can_read_cache: bool,
    ) {
        if self.leases.is_shared {
            self.update_cache(group, |cache, _| cache.set_excluded(client, !can_read_cache));
        }
    }
}

impl<T> ClientCore<T> {
    /// Answers `call` from the cache of the connection group of `client`, if its leases cover it. The result has
    /// the session's next id, and no output follows. After `None`, pass `call` to [`Self::submit`], which never
    /// uses the cache. `now` must have been read after the call began.
    ///
    /// It also answers an open, and the close of each handle that it has returned.
    ///
    /// # Panics
    /// If the session `client` is not open.
    #[inline]
    pub fn read_cache(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: &Call,
    ) -> Option<CachedResult> {
        if self.shared.leases.holders.is_empty() {
            return None;
        }
        self.shared.advance_clock(now);
        let session = self.sessions.get_open(client);
        let (group, id) = (session.group(), session.get_next_id());
        let (result, position) = if let Operation::Close { inode, handle } = call.operation {
            let open = RequestId { client, sequence: handle };
            self.shared.leases.cached_opens.get(&open).filter(|opened| **opened == inode)?;
            self.shared.leases.cached_opens.remove(&open);
            let close = self.shared.update_cache(group, |cache, _| cache.close_file(client, inode));
            self.sessions.get_open(client).allocate_id();
            if let Some(CachedClose::Handle(handle)) = close {
                self.run_lease_task(group, LeaseTask::CloseHandle(inode, client, handle));
            }
            (Ok(Success::Done), LogPosition::default())
        } else {
            if !session.can_read_cache() {
                return None;
            }
            let hit = self
                .shared
                .update_cache(group, |cache, now| cache.execute_call(now, id, call))??;
            session.allocate_id();
            if let (&Operation::Open { inode, .. }, Ok(_)) = (&call.operation, &hit.0) {
                self.shared.leases.cached_opens.insert(id, inode);
            }
            hit
        };
        self.run_shared_work();
        Some(CachedResult { id, result, position })
    }

    /// Returns the cache of `group` for other threads, unless the policy is [`LeasePolicy::Never`]. Call it before
    /// any submission.
    pub fn share_cache(&mut self, group: ConnectionGroup) -> Option<SharedLeaseCache> {
        self.shared.leases.is_shared = self.shared.config.lease_policy != LeasePolicy::Never;
        self.shared.leases.is_shared.then(|| self.shared.get_or_create_holder(group).cache.clone())
    }

    /// Returns the result of a close that gave [`CachedClose::Pending`], or `None` while it has none. After the deadline
    /// of `scope`, the close fails and continues in the background.
    pub fn poll_close(
        &self,
        client: ClientId,
        inode: InodeId,
        scope: &CallScope,
    ) -> Option<Result<(), Failure>> {
        let is_pending = self.sessions.get(client).is_some_and(|session| {
            let holder = self.shared.leases.holders.get(&session.group());
            session.is_closing(inode)
                || holder.is_some_and(|it| it.cache.lock().is_closing(client, inode))
        });
        match is_pending {
            true => (scope.deadline <= self.shared.now).then_some(Err(Failure::TimedOut)),
            false => Some(Ok(())),
        }
    }

    /// Sends what a [`SharedLeaseCache`] has asked for.
    pub fn run_lease_tasks(&mut self, now: Timestamp, group: ConnectionGroup) {
        self.shared.advance_clock(now);
        self.shared.events.push_back(SharedEvent::LeaseTasks(group));
        self.run_shared_work();
    }

    /// Sets how far the clock of the leases is ahead of `now`, because it has also counted the suspensions of
    /// the machine. A value that is too low only shortens the leases that are requested meanwhile.
    pub fn set_suspended_duration(&mut self, duration: Duration) {
        let leases = &mut self.shared.leases;
        leases.suspended_duration = leases.suspended_duration.max(duration);
    }

    /// Gives back the leases of `group`, so that no writer waits for them, and asks for no more.
    pub fn return_leases(&mut self, now: Timestamp, group: ConnectionGroup) {
        self.shared.advance_clock(now);
        self.shared.update_cache(group, |cache, _| cache.return_leases());
        self.run_shared_work();
    }

    /// Drops the cache of `group` without a message, as the death of its process would. The other sessions of
    /// `group` must have been abandoned. Returns the session of the cache's own requests, which ends too.
    pub fn abandon_cache(&mut self, group: ConnectionGroup) -> Option<ClientId> {
        let holder = self.shared.leases.holders.remove(&group)?;
        self.shared.leases.groups.remove(&holder.id);
        self.abandon_session(holder.session);
        Some(holder.session)
    }

    pub(super) fn remove_cached_opens(&mut self, group: ConnectionGroup, client: ClientId) {
        self.shared.leases.cached_opens.retain(|open, _| open.client != client);
        self.shared.update_cache(group, |cache, _| cache.remove_session(client));
        self.run_shared_work();
    }

    pub(super) fn handle_lease_grant(&mut self, shard: ShardId, grant: &LeaseGrant) {
        if let Some(&group) = self.shared.leases.groups.get(&grant.holder) {
            self.shared.update_cache(group, |cache, now| cache.handle_grant(now, shard, grant));
        }
    }

    pub(super) fn handle_lease_recall(&mut self, shard: ShardId, recall: &LeaseRecall) {
        if let Some(&group) = self.shared.leases.groups.get(&recall.holder) {
            self.shared.update_cache(group, |cache, _| cache.handle_recall(shard, recall));
        }
    }

    /// All leases of `shard` have ended with their term.
    pub(super) fn start_lease_term(&mut self, shard: ShardId) {
        let leader = self.shared.leader_mut(shard);
        let (term, saved_time) = (leader.term(), leader.saved_mutation_time);
        for group in Vec::from_iter(self.shared.leases.holders.keys().copied()) {
            self.shared
                .update_cache(group, |cache, now| cache.start_term(now, (shard, term), saved_time));
        }
    }

    pub(super) fn handle_lease_timer(&mut self, group: ConnectionGroup) {
        self.shared.leases.holders.entry(group).and_modify(|holder| holder.timer = None);
        self.poll_lease_tasks(group);
    }

    pub(super) fn poll_lease_tasks(&mut self, group: ConnectionGroup) {
        let now = self.shared.get_lease_time();
        let Some(holder) = self.shared.leases.holders.get(&group) else { return };
        let (cache, queued_time) = (holder.cache.clone(), holder.timer);
        let poll_task = || cache.lock().poll_task(now);
        while let Some(task) = poll_task() {
            self.run_lease_task(group, task);
        }
        if let Some(deadline) = cache.lock().next_deadline() {
            let time = self.shared.now + (deadline - now);
            let time = self.shared.schedule_timer(Timer::Leases(group), queued_time, time);
            self.shared.get_or_create_holder(group).timer = Some(time);
        }
    }

    fn run_lease_task(&mut self, group: ConnectionGroup, task: LeaseTask) {
        let (client, operation) = match task {
            LeaseTask::Keepalive(_) if !self.shared.is_renewing => return,
            LeaseTask::Report(shard) | LeaseTask::Keepalive(shard) => {
                (self.open_holder_session(group), Operation::Statfs { shard })
            }
            LeaseTask::OpenHandle(inode, client) => {
                if self.sessions.get(client).is_none_or(|it| it.is_evicted_by(inode.shard())) {
                    let result: Result<Sequence, _> = Err(false);
                    self.shared.update_cache(group, |cache, now| {
                        cache.finish_handle_request(now, (inode, client), result)
                    });
                    return;
                }
                (client, Operation::Open { inode, access: 0 })
            }
            LeaseTask::CloseHandle(inode, client, handle) => {
                if let Some(session) = self.sessions.get_mut(client) {
                    session.close_handle(&mut self.shared, (inode, handle));
                }
                return;
            }
        };
        if let Some(session) = self.sessions.get_mut(client) {
            session.submit_internal(&mut self.shared, Credentials::default(), operation);
        }
    }

    /// Returns the holder's own session, which it replaces after an eviction.
    fn open_holder_session(&mut self, group: ConnectionGroup) -> ClientId {
        let client = &mut self.shared.get_or_create_holder(group).session;
        if self.sessions.get(*client).is_some_and(Session::is_evicted) {
            *client = ClientId(derive_seed(client.0, 0)).with_node(client.node());
        }
        if self.sessions.get(*client).is_none() {
            self.sessions.open_session(*client, group, None);
        }
        *client
    }
}
