//! One holder of leases, which all sessions of a connection group share.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use flushline_protocol::{
    Call, Child, ClientId, FileKind, HANDLE_LOG_DELAY, HolderId, InodeId, LEASE_DURATION,
    LeaseAction, LeaseGrant, LeaseObject, LeaseRecall, LeaseRequest, LeaseStamp, LogPosition, Name,
    Operation, OperationResult, RequestId, Sequence, ShardId, Term, Timestamp,
};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::LeasePolicy;
use super::opens::{CachedClose, OpenKey};
use super::recent_keys::RecentKeys;
use super::records::Records;
use super::repeat_monitor::RepeatMonitor;
use super::shard::ShardLeases;
use crate::session::KEEPALIVE_INTERVAL;

/// A hit renews the leases of its shard once they have less time left.
const RENEWAL_MARGIN: Duration = Duration::from_millis(LEASE_DURATION.as_millis() as u64 / 2);
/// Applies if a renewal brings no grant.
const RENEWAL_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A leader has deleted the record of a holder that has been idle for this long, with a margin of over 2 s.
const RECORD_REMOVAL_DELAY: Duration = Duration::from_secs(5);
/// The cache discards its records after it has received this many bytes since it last did.
const MAX_CACHED_BYTES: usize = 256 << 20;
/// What the maps need for a record, or for 16 bytes of a page, beside its encoding.
const RECORD_OVERHEAD_BYTES: usize = 64;
/// At least this many reads count as recent under [`LeasePolicy::OnRepeat`].
const MIN_RECENT_READS: usize = 1 << 15;
/// After this many misses of one read, [`LeasePolicy::OnRepeat`] asks only whenever their number has doubled.
const MAX_ASKING_MISSES: u32 = 4;

/// A request that the cache needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaseTask {
    /// A renewal, an acknowledgement or the return of the leases.
    Report(ShardId),
    /// A report that only keeps the shard from taking the holder for silent, and so from ending its pins.
    Keepalive(ShardId),
    OpenHandle(InodeId, ClientId),
    CloseHandle(InodeId, ClientId, Sequence),
}

/// All times are on the holder's clock, which counts suspensions.
pub(crate) struct LeaseCache {
    holder: HolderId,
    policy: LeasePolicy,
    /// Whether the leases are being returned. No others follow.
    is_closed: bool,
    /// Whether the core has yet to learn of a task or a deadline.
    needs_notification: bool,
    shards: BTreeMap<ShardId, Box<ShardLeases>>,
    /// The hashes of recent reads that missed, each with the number of its misses in about one lease duration.
    recent_reads: RecentKeys<u32, u32>,
    repeats: RepeatMonitor,
    /// Until this time, reads also ask for the right to open what they find.
    open_demand_time: Timestamp,
    /// The sessions that are evicted or have a provisional mutation, for readers on other threads.
    excluded_sessions: FxHashSet<ClientId>,
    tasks: VecDeque<LeaseTask>,
    /// When each file needs a handle if it is still open, ascending.
    handle_deadlines: VecDeque<(Timestamp, OpenKey)>,
    /// It is set while the request for a handle may be pending.
    keepalive_time: Option<Timestamp>,
    received_bytes: usize,
    buffer: Vec<u8>,
}

/// Returns the inode or the stripe that `operation` reads first, if leases can cover it.
fn find_read_inode(operation: &Operation) -> Option<InodeId> {
    match *operation {
        Operation::Lookup { parent, ref name } | Operation::Traverse { parent, ref name, .. } => {
            Some(parent.find_stripe(name))
        }
        Operation::Getattr { inode } | Operation::Readdir { directory: inode, .. } => {
            Some(inode).filter(|inode| !inode.is_striped())
        }
        Operation::LookupParent { directory: inode }
        | Operation::TraverseParent { directory: inode, .. }
        | Operation::GetPermissions { inode }
        | Operation::GetAcls { inode }
        | Operation::Readlink { inode }
        | Operation::Getxattr { inode, .. }
        | Operation::Listxattr { inode } => Some(inode),
        _ => None,
    }
}

impl LeaseCache {
    pub fn new(holder: HolderId, policy: LeasePolicy) -> Self {
        Self {
            holder,
            policy,
            is_closed: false,
            needs_notification: false,
            shards: BTreeMap::new(),
            recent_reads: RecentKeys::default(),
            repeats: RepeatMonitor::default(),
            open_demand_time: Timestamp::default(),
            excluded_sessions: FxHashSet::default(),
            tasks: VecDeque::new(),
            handle_deadlines: VecDeque::new(),
            keepalive_time: None,
            received_bytes: 0,
            buffer: Vec::new(),
        }
    }

    /// Answers a read or an open, if the leases cover it.
    pub fn execute_call(
        &mut self,
        now: Timestamp,
        id: RequestId,
        call: &Call,
    ) -> Option<(OperationResult, LogPosition)> {
        let (inode, is_open) = match call.operation {
            Operation::Open { inode, .. } => (inode, true),
            ref operation => (find_read_inode(operation)?, false),
        };
        if is_open {
            self.open_demand_time = now + LEASE_DURATION;
        }
        let leases = self.shards.get_mut(&inode.shard())?;
        if self.excluded_sessions.contains(&id.client) {
            return None;
        }
        let result = leases.execute_call(now, id, call, &mut self.buffer)?;
        self.repeats.count_hit();
        let position = leases.position;
        let needs_renewal =
            now + RENEWAL_MARGIN > leases.expiry_time && now >= leases.next_renewal_time;
        if needs_renewal {
            (leases.needs_renewal, leases.next_renewal_time) = (true, now + RENEWAL_RETRY_INTERVAL);
        }
        let (key, due_time) = ((inode, id.client), now + HANDLE_LOG_DELAY);
        if is_open && result.is_ok() && leases.opens.add_open(key, due_time) {
            self.add_handle_deadline(due_time, key);
        }
        if needs_renewal {
            self.add_task(LeaseTask::Report(inode.shard()));
        }
        Some((result, position))
    }

    pub fn close_file(&mut self, client: ClientId, inode: InodeId) -> CachedClose {
        let close = self.get_shard(inode.shard()).opens.remove_open((inode, client));
        self.update_shard(inode.shard(), Vec::new());
        close
    }

    pub fn is_closing(&self, client: ClientId, inode: InodeId) -> bool {
        self.shards.get(&inode.shard()).is_some_and(|it| it.opens.is_closing((inode, client)))
    }

    pub fn can_lease_existence(&self, inode: InodeId) -> bool {
        self.get_records(inode).is_some_and(|records| records.has_inode(inode))
    }

    pub fn has_leases(&self) -> bool {
        self.shards.values().any(|leases| match self.is_closed {
            true => leases.needs_acknowledgement || leases.pending_report_count > 0,
            false => leases.record_time.is_some(),
        }) || self.tasks.iter().any(|task| matches!(task, LeaseTask::Report(_)))
    }

    pub fn set_excluded(&mut self, client: ClientId, is_excluded: bool) {
        if is_excluded {
            self.excluded_sessions.insert(client);
        } else {
            self.excluded_sessions.remove(&client);
        }
    }

    pub fn remove_session(&mut self, client: ClientId) {
        self.excluded_sessions.remove(&client);
        for shard in Vec::from_iter(self.shards.keys().copied()) {
            self.get_shard(shard).opens.remove_session(client);
            self.update_shard(shard, Vec::new());
        }
    }

    /// Decides what the application's read `operation`, which has missed, asks for.
    pub fn select_read_action(
        &mut self,
        now: Timestamp,
        operation: &Operation,
    ) -> Option<LeaseAction> {
        let inode = find_read_inode(operation).filter(|_| !self.is_closed)?;
        let is_listed = || self.get_records(inode).is_some_and(|it| it.has_listing(inode));
        let is_eager = self.policy == LeasePolicy::Always;
        let with_listing = match operation {
            Operation::Lookup { .. } | Operation::Traverse { .. } if is_eager => !is_listed(),
            Operation::Readdir { .. } if is_eager => true,
            Operation::Traverse { .. } => !is_listed() && self.count_miss(now, inode).0,
            Operation::TraverseParent { .. } | Operation::Readlink { .. } => false,
            _ if is_eager => false,
            _ if self.repeats.is_paused(now) => return None,
            _ => {
                let (is_repeated, miss_count) = self.count_miss(now, operation);
                let is_attribute_read = matches!(
                    operation,
                    Operation::GetPermissions { .. } | Operation::Getattr { .. }
                );
                // A read that keeps missing gets no lease, and asking for one costs its leader more than the read.
                let is_due = miss_count <= MAX_ASKING_MISSES || miss_count.is_power_of_two();
                let is_known = || self.get_records(inode).is_some_and(|it| it.has_inode(inode));
                let is_repeat = is_repeated || is_attribute_read && is_known();
                self.repeats.count_miss(now, is_repeat);
                (is_due && is_repeat && self.repeats.are_repeats_frequent()).then_some(false)?
            }
        };
        Some(LeaseAction::Acquire { with_listing, with_existence: now < self.open_demand_time })
    }

    /// Suspends what the sync mutation `id` probably changes. The leader recalls whatever else it changes.
    pub fn start_change(&mut self, id: RequestId, operation: &Operation) -> Option<LeaseAction> {
        let is_eager = self.policy == LeasePolicy::Always;
        if self.is_closed || self.shards.is_empty() && !is_eager {
            return None;
        }
        let mut suspended = self.predict_changes(operation);
        let is_cached = |object: &LeaseObject| {
            self.get_records(object.inode()).is_some_and(|records| records.has_object(object))
        };
        if suspended.is_empty() || !is_eager && !suspended.iter().any(is_cached) {
            return None;
        }
        suspended.sort_unstable();
        suspended.dedup();
        for object in &suspended {
            self.get_shard(object.shard()).suspensions.suspend_object(id, object.clone());
        }
        Some(LeaseAction::Change { suspended })
    }

    /// Follows the definite result of the mutation that has suspended `objects`.
    pub fn finish_change(&mut self, now: Timestamp, objects: &[LeaseObject]) {
        for object in objects {
            let leases = self.get_shard(object.shard());
            if !leases.suspensions.resume_object(now, object) {
                leases.records.remove_object(object);
            }
        }
    }

    /// Decides the action of the request for a [`LeaseTask::Report`].
    pub fn start_report(&mut self, shard: ShardId) -> LeaseAction {
        let is_closed = self.is_closed;
        let leases = self.get_shard(shard);
        leases.pending_report_count += 1;
        leases.reported = leases.acknowledged;
        match (is_closed, std::mem::take(&mut leases.needs_renewal)) {
            (true, _) if leases.opens.are_protected() => LeaseAction::Return,
            (false, true) => LeaseAction::Renew,
            _ => LeaseAction::Acknowledge,
        }
    }

    pub fn finish_report(&mut self, shard: ShardId) {
        self.get_shard(shard).pending_report_count -= 1;
    }

    /// `result` is the handle, or else whether another request may still get one.
    pub fn finish_handle_request(
        &mut self,
        now: Timestamp,
        key @ (inode, client): OpenKey,
        result: Result<Sequence, bool>,
    ) {
        let (opens, due_time) = (&mut self.get_shard(inode.shard()).opens, now + HANDLE_LOG_DELAY);
        match result {
            Ok(handle) if opens.set_handle(key, handle) => {}
            Ok(handle) => self.add_task(LeaseTask::CloseHandle(inode, client, handle)),
            Err(true) if opens.repeat_request(key, due_time) => {
                self.add_handle_deadline(due_time, key)
            }
            Err(_) => opens.abandon_request(key),
        }
        self.update_shard(inode.shard(), Vec::new());
    }

    /// Returns the argument of an attempt that goes to the leader of `term`, or `None` if it needs none.
    pub fn build_request(
        &mut self,
        now: Timestamp,
        (shard, term): (ShardId, Term),
        action: &LeaseAction,
    ) -> Option<LeaseRequest> {
        let asks_for_grant = !matches!(action, LeaseAction::Acknowledge | LeaseAction::Return);
        if self.is_closed && asks_for_grant {
            return None;
        }
        let holder = self.holder;
        let leases = self.get_shard(shard);
        if leases.stamp == LeaseStamp::default() {
            leases.stamp = LeaseStamp { term, number: 0 };
            leases.acknowledged = leases.stamp;
        }
        if asks_for_grant {
            leases.record_time = Some(now);
            leases.may_have_existence |= matches!(
                action,
                LeaseAction::Change { .. } | LeaseAction::Acquire { with_existence: true, .. }
            );
        }
        let acknowledged = leases.acknowledged;
        Some(LeaseRequest { holder, acknowledged, sent_at: now, action: action.clone() })
    }

    pub fn handle_grant(&mut self, now: Timestamp, shard: ShardId, grant: &LeaseGrant) {
        let is_closed = self.is_closed;
        let leases = self.get_shard(shard);
        let files = leases.apply_recall(grant.stamp, grant.stamp, &[]);
        if is_closed {
            // The read may have executed after the return.
            leases.needs_acknowledgement = true;
        } else if let Some(record_count) = leases.add_grant(now, grant) {
            let byte_count = grant.records.0.len();
            self.received_bytes +=
                byte_count + RECORD_OVERHEAD_BYTES * record_count.max(byte_count / 16);
        }
        if self.received_bytes > MAX_CACHED_BYTES {
            self.received_bytes = 0;
            self.shards.values_mut().for_each(|leases| leases.records = Records::default());
        }
        self.update_shard(shard, files);
    }

    pub fn handle_recall(&mut self, shard: ShardId, recall: &LeaseRecall) {
        let leases = self.get_shard(shard);
        let files = leases.apply_recall(recall.previous, recall.stamp, &recall.objects);
        leases.needs_acknowledgement = true;
        self.update_shard(shard, files);
    }

    /// The leader of `term` waits for each holder that the earlier ones have recorded. The shard has saved a
    /// mutation that was submitted at `saved_time`.
    pub fn start_term(
        &mut self,
        now: Timestamp,
        (shard, term): (ShardId, Term),
        saved_time: Timestamp,
    ) {
        let stamp = LeaseStamp { term, number: 0 };
        let Some(leases) = self.shards.get_mut(&shard).filter(|leases| leases.stamp < stamp) else {
            return;
        };
        if std::mem::take(&mut leases.may_have_existence)
            || leases.record_time.is_some_and(|time| saved_time < time + RECORD_REMOVAL_DELAY)
        {
            (leases.needs_acknowledgement, leases.record_time) = (true, Some(now));
        }
        let files = leases.apply_recall(stamp, stamp, &[]);
        self.update_shard(shard, files);
    }

    pub fn return_leases(&mut self) {
        if std::mem::replace(&mut self.is_closed, true) {
            return;
        }
        for shard in Vec::from_iter(self.shards.keys().copied()) {
            let leases = self.get_shard(shard);
            leases.needs_acknowledgement |= leases.record_time.is_some();
            leases.reported = LeaseStamp::default();
            let files = leases.end_leases();
            self.update_shard(shard, files);
        }
    }

    pub fn take_notification(&mut self) -> bool {
        std::mem::take(&mut self.needs_notification)
    }

    pub fn poll_task(&mut self, now: Timestamp) -> Option<LeaseTask> {
        while let Some((_, key)) = self.handle_deadlines.pop_front_if(|(time, _)| *time <= now) {
            if self.get_shard(key.0.shard()).opens.request_handle(key, now) {
                self.tasks.push_back(LeaseTask::OpenHandle(key.0, key.1));
            }
        }
        if self.keepalive_time.take_if(|time| *time <= now).is_some() {
            let shards = self.shards.iter().filter(|(_, leases)| leases.opens.awaits_handle());
            self.tasks.extend(shards.map(|(&shard, _)| LeaseTask::Keepalive(shard)));
        }
        self.needs_notification = false;
        let task = self.tasks.pop_front()?;
        if matches!(task, LeaseTask::OpenHandle(..) | LeaseTask::Keepalive(_)) {
            self.keepalive_time.get_or_insert(now + KEEPALIVE_INTERVAL);
        }
        Some(task)
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        let handle_time = self.handle_deadlines.front().map(|(time, _)| *time);
        handle_time.into_iter().chain(self.keepalive_time).min()
    }

    fn get_shard(&mut self, shard: ShardId) -> &mut ShardLeases {
        self.shards.entry(shard).or_default()
    }

    fn get_records(&self, inode: InodeId) -> Option<&Records> {
        self.shards.get(&inode.shard()).map(|leases| &leases.records)
    }

    /// Returns whether `read` repeats a recent one, and the number of its misses.
    fn count_miss(&mut self, now: Timestamp, read: impl Hash) -> (bool, u32) {
        let hash = FxBuildHasher.hash_one(read) as u32;
        let (count, is_repeated) = self.recent_reads.open_entry(now, hash, MIN_RECENT_READS);
        *count = count.saturating_add(1);
        (is_repeated, *count)
    }

    fn add_task(&mut self, task: LeaseTask) {
        self.tasks.push_back(task);
        self.needs_notification = true;
    }

    fn add_handle_deadline(&mut self, time: Timestamp, key: OpenKey) {
        self.needs_notification |= self.handle_deadlines.is_empty();
        self.handle_deadlines.push_back((time, key));
    }

    /// Requests a handle for each of `files`, and the acknowledgement once none is outstanding.
    fn update_shard(&mut self, shard: ShardId, files: Vec<OpenKey>) {
        for (inode, client) in files {
            self.add_task(LeaseTask::OpenHandle(inode, client));
        }
        if self.get_shard(shard).update_acknowledgement() {
            self.add_task(LeaseTask::Report(shard));
        }
    }

    fn predict_changes(&self, operation: &Operation) -> Vec<LeaseObject> {
        let mut objects = Vec::new();
        match operation {
            Operation::Create { parent, name, .. }
            | Operation::CreateWithXattrs { parent, name, .. }
            | Operation::Mkdir { parent, name, .. }
            | Operation::MkdirWithUmask { parent, name, .. }
            | Operation::Symlink { parent, name, .. } => {
                objects.push(LeaseObject::Contents(parent.find_stripe(name)));
            }
            Operation::Link { parent, name, inode } => {
                objects.extend([
                    LeaseObject::Contents(parent.find_stripe(name)),
                    LeaseObject::Inode(*inode),
                ]);
            }
            Operation::Unlink { parent, name }
            | Operation::Rmdir { parent, name }
            | Operation::UnlinkExpected { parent, name, .. }
            | Operation::RmdirExpected { parent, name, .. } => {
                self.predict_removal(*parent, name, &mut objects);
            }
            Operation::Rename { parent, name, new_parent, new_name, .. }
            | Operation::ReplaceExpected { parent, name, new_parent, new_name, .. } => {
                if let Some(Child { id, kind: FileKind::Directory }) =
                    self.predict_entry_change(*parent, name, &mut objects)
                    && parent != new_parent
                {
                    objects.push(LeaseObject::Parent(id));
                }
                self.predict_removal(*new_parent, new_name, &mut objects);
            }
            Operation::Setattr { inode, .. }
            | Operation::Ftruncate { inode, .. }
            | Operation::ReportSize { inode, .. }
            | Operation::RemoveCapability { inode, .. }
            | Operation::Setxattr { inode, .. }
            | Operation::Removexattr { inode, .. } => {
                let contents = LeaseObject::Contents(*inode);
                let is_leased =
                    self.get_records(*inode).is_some_and(|records| records.has_object(&contents));
                objects.push(LeaseObject::Inode(*inode));
                objects.extend(is_leased.then_some(contents));
            }
            _ => {}
        }
        objects
    }

    /// Returns what `name` probably refers to.
    fn predict_entry_change(
        &self,
        parent: InodeId,
        name: &Name,
        objects: &mut Vec<LeaseObject>,
    ) -> Option<Child> {
        let stripe = parent.find_stripe(name);
        objects.push(LeaseObject::Contents(stripe));
        let child = self.get_records(stripe)?.predict_child(stripe, name)?;
        if matches!(child.kind, FileKind::Directory | FileKind::Symlink) {
            objects.push(LeaseObject::Entry(stripe, name.clone()));
        }
        Some(child)
    }

    fn predict_removal(&self, parent: InodeId, name: &Name, objects: &mut Vec<LeaseObject>) {
        let Some(Child { id, kind }) = self.predict_entry_change(parent, name, objects) else {
            return;
        };
        objects.push(LeaseObject::Inode(id));
        if kind == FileKind::Directory {
            objects.extend([LeaseObject::Contents(id), LeaseObject::Parent(id)]);
        }
        if self.shards.get(&id.shard()).is_some_and(|leases| !leases.opens.relies_on_lease(id)) {
            objects.push(LeaseObject::Existence(id));
        }
    }
}

#[test]
fn read_that_keeps_missing_rarely_asks_for_a_lease() {
    let mut cache = LeaseCache::new(HolderId::default(), LeasePolicy::OnRepeat);
    let operation = Operation::Getattr { inode: InodeId::ROOT };
    let mut list_asking_misses = |now: Timestamp| {
        Vec::from_iter((1..=40).filter(|_| cache.select_read_action(now, &operation).is_some()))
    };
    assert_eq!(list_asking_misses(Timestamp(0)), [2, 3, 4, 8, 16, 32]);
    assert_eq!(list_asking_misses(Timestamp(0) + LEASE_DURATION), [1, 2, 3, 4, 8, 16, 32]);
}

#[test]
fn rare_repeats_ask_for_no_lease() {
    let build_read = |number| Operation::Getattr { inode: InodeId(InodeId::ROOT.0 + number) };
    for (period, expected_count) in [(2, 500), (20, 0)] {
        let mut cache = LeaseCache::new(HolderId::default(), LeasePolicy::OnRepeat);
        // The last read of each period repeats the one before it.
        let numbers = (1..=1000).map(|number| number - u64::from(number % period == 0));
        let asks_for_lease =
            |&number: &u64| cache.select_read_action(Timestamp(0), &build_read(number)).is_some();
        assert_eq!(numbers.filter(asks_for_lease).count(), expected_count, "period {period}");
    }
}
