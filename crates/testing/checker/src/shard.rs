//! Everything that is checked within one shard. Shards share no state, so they run in parallel.

use std::collections::BTreeMap;

use flushline_faults::ActionKind;
use flushline_history::{Completion, EntryLabel, ScanEvent};
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    ClientId, Errno, InodeId, LogPosition, Notice, ReplicaId, RequestId, ShardId, Term, Timestamp,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::audit::{
    CommittedLog, Entry, Fingerprint, ForcedStartAudit, ProvisionalSend, ResolutionAudit,
    ResolutionReport, RetirementAudit, RetirementEvent, SentFacts, ShardEvent, TransactionAudit,
};
use crate::cluster::Horizon;
use crate::execution::{
    CachedReadBatch, Executor, ReadBatch, SnapshotAudit, TransactionMessage, WatchTransition,
};
use crate::merge::{Batch, merge_batches};
use crate::model::{PREFETCH_CALL_COUNT, ShardState};
use crate::request::{ProvisionalResult, Request};
use crate::rule::Findings;
use crate::scan::{ScanAudit, finish_scans};
use crate::workers::Workers;
use crate::{Actor, Config, Progress, Rule, Step};

/// A replica here is within the topology. Large values are boxed where they are decoded, so that
/// the router moves only pointers.
#[derive(Serialize, Deserialize)]
pub(crate) enum ShardInput {
    Reads(Box<ReadBatch>),
    CachedReads(Box<CachedReadBatch>),
    CachedOpen(RequestId, InodeId),
    CachedClose(RequestId, InodeId),
    /// With the replies that arrived in the same window.
    Mutation(Box<Request>),
    // The later events of a mutation.
    Provisional(RequestId, Box<ProvisionalResult>),
    Completed(RequestId, Box<Completion>),
    Saved(RequestId, LogPosition),
    IdAssigned(RequestId, InodeId),
    WatchInvoked(ClientId, InodeId),
    WatchCompleted(Box<Request>),
    Notice(Box<Notice>),
    Watch(ClientId, InodeId, WatchTransition),
    Replica(ReplicaId, ShardEvent),
    Action(ReplicaId, ActionKind),
    Scan(ReplicaId, Box<ScanEvent>),
    /// Of the records that the scan has reported so far.
    ScanDigest(ReplicaId, u64),
}

/// What a shard tells another about the new entries of its log.
#[derive(Serialize, Deserialize)]
pub(crate) enum EntryMessage {
    /// For each of its participants.
    Decision(Entry),
    Retirement(RetirementEvent),
    /// The first set_quota has been invoked.
    QuotaInvoked,
}

pub(crate) struct ShardChecker {
    /// The batches of one window: those of the shard's replicas and scans, and the router's.
    pub inbox: Vec<Batch<ShardInput>>,
    pub executor: Executor,
    /// The prepares, decisions and resolutions of the window, and then the decisions of other shards.
    transaction_entries: Vec<Entry>,
    /// Received from other shards, and not yet handled.
    decisions: Vec<Entry>,
    retirement_events: Vec<RetirementEvent>,
    pub vote_messages: Vec<TransactionMessage>,
    pub transactions: TransactionAudit,
    retirements: RetirementAudit,
    pub snapshots: SnapshotAudit,
    resolutions: ResolutionAudit,
    forced_starts: ForcedStartAudit,
    pub findings: Findings,
    pub log: CommittedLog,
    scans: BTreeMap<ReplicaId, ScanAudit>,
    /// With the number of the replica's process.
    leaders: FxHashMap<Term, (Timestamp, ReplicaId, u32)>,
    may_drop_sessions: bool,
    shard_count: u16,
    /// Whether this shard need not tell the others to start their ledgers.
    is_ledger_announced: bool,
}

impl ShardChecker {
    pub fn new(state: ShardState, config: &Config) -> Self {
        Self {
            inbox: Vec::new(),
            is_ledger_announced: state.shard != flushline_protocol::QUOTA_SHARD,
            transactions: TransactionAudit::new(state.shard, config.shard_count),
            executor: Executor::new(state, config.clock_uncertainty),
            transaction_entries: Vec::new(),
            decisions: Vec::new(),
            retirement_events: Vec::new(),
            vote_messages: Vec::new(),
            findings: Findings::default(),
            log: CommittedLog::default(),
            scans: BTreeMap::new(),
            retirements: RetirementAudit::new(config.clock_uncertainty),
            snapshots: SnapshotAudit::new(config.clock_uncertainty),
            resolutions: ResolutionAudit::new(config.shard_count, config.clock_uncertainty),
            forced_starts: ForcedStartAudit::default(),
            leaders: FxHashMap::default(),
            may_drop_sessions: config.may_drop_sessions,
            shard_count: config.shard_count,
        }
    }

    pub fn get_id(&self) -> ShardId {
        self.executor.model.state.shard
    }

    /// Returns the number of inputs and entries that wait.
    pub fn estimate_cost(&self) -> usize {
        self.inbox.iter().map(Vec::len).sum::<usize>() + self.executor.log.entries.len()
    }

    pub fn process_inbox(&mut self, horizon: Horizon) -> Vec<(ShardId, EntryMessage)> {
        let mut inbox = std::mem::take(&mut self.inbox);
        let mut group = Batch::with_capacity(PREFETCH_CALL_COUNT);
        merge_batches(&mut inbox, |time, input| {
            group.push((time, input));
            if group.len() == PREFETCH_CALL_COUNT {
                self.handle_inputs(&mut group);
            }
        });
        self.handle_inputs(&mut group);
        self.log.check_acknowledgements(&mut self.findings);
        self.executor.end_inputs(horizon);
        for scan in self.scans.values_mut() {
            scan.compare_events(&self.executor);
        }
        let mut messages = Vec::new();
        for entry in &self.transaction_entries {
            if let EntryLabel::Decided { prepares, .. } = &entry.label {
                let others = prepares.iter().filter(|prepare| prepare.shard != entry.replica.shard);
                messages.extend(others.map(|it| (it.shard, EntryMessage::Decision(entry.clone()))));
                self.executor.add_decision(entry);
            }
            self.retirements.send_entry(entry);
        }
        let retirements = self.retirements.take_outbox().into_iter();
        messages.extend(retirements.map(|(shard, event)| (shard, EntryMessage::Retirement(event))));
        if self.executor.model.quotas.is_started() && !self.is_ledger_announced {
            self.is_ledger_announced = true;
            messages
                .extend((0..self.shard_count).map(|it| (ShardId(it), EntryMessage::QuotaInvoked)));
        }
        messages
    }

    pub fn add_entry_message(&mut self, message: EntryMessage) {
        match message {
            EntryMessage::Decision(decision) => self.decisions.push(decision),
            EntryMessage::QuotaInvoked => self.executor.start_ledger(),
            EntryMessage::Retirement(event) => self.retirement_events.push(event),
        }
    }

    /// Handles the queued messages that the next votes depend on.
    pub fn receive_messages(&mut self) {
        self.decisions.iter().for_each(|decision| self.executor.add_decision(decision));
        self.transaction_entries.append(&mut self.decisions);
        self.vote_messages.drain(..).for_each(|message| self.executor.receive_message(message));
    }

    /// Re-executes the window while another thread audits its transactions.
    pub fn execute_window(&mut self, workers: &Workers) {
        self.receive_messages();
        let shard = self.get_id();
        let Self { executor, resolutions, retirements, findings, .. } = self;
        let mut audit_transactions = || {
            for entry in self.transaction_entries.drain(..) {
                if entry.replica.shard != shard {
                    resolutions.add_decision(shard, &entry, findings);
                }
                self.transactions.add_entry(entry);
            }
            resolutions.forget_resolved_prepares();
            self.retirement_events.drain(..).for_each(|event| retirements.add_event(event));
            retirements.check_events(findings);
        };
        workers.run_tasks([&mut || executor.execute_window(workers), &mut audit_transactions]);
    }

    pub fn stop_execution(&mut self) {
        self.executor.stop_execution();
        self.snapshots.discard_snapshots();
    }

    pub fn measure_progress(&self) -> Progress {
        let verdicts = &self.executor.verdicts;
        let findings = [&self.findings, &verdicts.findings, &self.transactions.findings];
        Progress {
            checked_count: verdicts.count_checked(),
            violation_count: findings.into_iter().map(Findings::count_occurrences).sum(),
        }
    }

    /// Drains `inputs`, after it has loaded what they point to, so that the cache misses overlap.
    fn handle_inputs(&mut self, inputs: &mut Batch<ShardInput>) {
        let mut requests = SmallVec::<[&Request; PREFETCH_CALL_COUNT]>::new();
        let find_request = |id| self.executor.peek_mutation(id);
        for (_, input) in &*inputs {
            match input {
                ShardInput::Mutation(request) => requests.push(request),
                ShardInput::Provisional(id, result) => {
                    prefetch_value(&**result);
                    requests.extend(find_request(*id));
                }
                ShardInput::Completed(id, completion) => {
                    prefetch_value(&**completion);
                    requests.extend(find_request(*id));
                }
                ShardInput::Saved(id, _) | ShardInput::IdAssigned(id, _) => {
                    requests.extend(find_request(*id))
                }
                ShardInput::Notice(notice) => prefetch_value(&**notice),
                ShardInput::Replica(_, ShardEvent::Applied { range, .. }) => {
                    prefetch_value(range.as_bytes())
                }
                _ => {}
            }
        }
        requests.iter().copied().for_each(prefetch_value);
        requests.into_iter().filter_map(|it| it.provisional.as_deref()).for_each(prefetch_value);
        inputs.drain(..).for_each(|(time, input)| self.handle_input(time, input));
    }

    fn handle_input(&mut self, time: Timestamp, input: ShardInput) {
        match input {
            ShardInput::Reads(batch) => self.executor.add_reads(*batch),
            ShardInput::CachedReads(batch) => self.executor.cached_reads.add_batch(*batch),
            ShardInput::CachedOpen(id, inode) => self.executor.open_files.add_open(time, id, inode),
            ShardInput::CachedClose(id, inode) => {
                self.executor.open_files.add_close(time, id, inode)
            }
            ShardInput::Mutation(request) => self.executor.add_mutation(request),
            ShardInput::Provisional(id, result) => self.executor.add_provisional_result(id, result),
            ShardInput::Completed(id, completion) => {
                self.executor.add_completion(time, id, *completion)
            }
            ShardInput::Saved(id, position) => self.executor.confirm_result(time, id, position),
            ShardInput::WatchInvoked(client, directory) => {
                self.executor.notices.start_watch(time, client, directory)
            }
            ShardInput::WatchCompleted(request) => self.executor.complete_watch(&request),
            ShardInput::IdAssigned(id, inode) => self.executor.assign_id(id, inode),
            ShardInput::Notice(notice) => self.executor.add_notice(time, *notice),
            ShardInput::Watch(client, directory, transition) => self
                .executor
                .notices
                .subscriptions
                .update_watch(time, client, directory, transition),
            ShardInput::Replica(replica, event) => self.handle_replica_event(time, replica, event),
            ShardInput::Action(_, ActionKind::FillHost) => self.executor.model.may_be_full = true,
            ShardInput::Action(replica, ActionKind::ForceStart) => {
                self.forced_starts.add_forced_start(replica);
                self.log.allow_abandonment();
                self.executor.open_files.add_forced_start(time);
            }
            ShardInput::Action(replica, action) => {
                self.executor.sessions.add_action(time, replica, action)
            }
            ShardInput::Scan(replica, event) => self.find_scan(replica).add_event(time, *event),
            ShardInput::ScanDigest(replica, digest) => {
                self.find_scan(replica).record_digest = Some(digest)
            }
        }
    }

    fn find_scan(&mut self, replica: ReplicaId) -> &mut ScanAudit {
        self.scans.entry(replica).or_insert_with(|| ScanAudit::new(replica))
    }

    /// Forgets the scans whose digests differ from the model's, and returns their replicas.
    pub fn remove_differing_scans(&mut self, workers: &Workers) -> Vec<ReplicaId> {
        if self.executor.verdicts.is_stopped {
            return Vec::new();
        }
        self.executor.model.state.start_digest(workers);
        let is_wrong = |_: &_, scan: &mut ScanAudit| scan.has_wrong_digest(&self.executor);
        self.scans.extract_if(.., is_wrong).map(|(replica, _)| replica).collect()
    }

    fn add_applied_entry(&mut self, entry: Entry, fingerprint: Fingerprint) {
        if let Some(end) = self.log.abandon_entries(entry.position, &mut self.findings) {
            self.executor.truncate_log(entry.time, end);
        }
        self.log.add_entry((entry, fingerprint), &mut self.findings, |entry| {
            let findings = &mut self.executor.verdicts.findings;
            self.forced_starts.check_committed_entry(&entry, findings);
            if TransactionAudit::is_relevant(&entry.label) {
                self.resolutions.add_entry(&entry);
                self.transaction_entries.push(entry.clone());
            }
            self.executor.add_entry(entry);
        });
        self.executor.verdicts.is_stopped |= self.log.is_divergent;
    }

    fn handle_replica_event(&mut self, time: Timestamp, replica: ReplicaId, event: ShardEvent) {
        match event {
            ShardEvent::Applied { range, is_leading } => {
                let mut last = None;
                for (position, encoding) in range.iterate_labels() {
                    let fingerprint = Fingerprint::from_label(encoding);
                    if !self.log.has_entry(position, fingerprint) {
                        let label = EntryLabel::from_bytes(encoding);
                        self.add_applied_entry(
                            Entry { position, label, replica, time },
                            fingerprint,
                        );
                    }
                    last = Some(position);
                }
                if let Some(position) = last.filter(|_| is_leading) {
                    self.executor.add_read_bound(position, replica, time);
                }
            }
            ShardEvent::ProvisionalSent { position, frontier } => {
                let send = ProvisionalSend { time, replica, frontier };
                self.executor.dependencies.add_provisional_send(position, send);
            }
            ShardEvent::UnverifiedSent(send) => {
                let Self { executor, log, findings, .. } = self;
                send.check_position(time, replica, log, |id| executor.find_request(id), findings);
            }
            ShardEvent::StartedLeading { term, process_number } => {
                // A replica may record the first entry of its term before it calls itself the leader.
                let mut entries = self.executor.log.entries.iter();
                if let Some(first) = entries.find(|entry| entry.position.term == term) {
                    self.executor.add_read_bound(first.position, replica, time);
                }
                self.forced_starts.add_leader(term);
                self.check_leader(time, replica, process_number, term)
            }
            ShardEvent::OutOfSpace(position) => {
                self.executor.log.claimed_errors.insert(position, Errno::ENOSPC);
            }
            ShardEvent::OverQuota(position) => {
                self.executor.log.claimed_errors.entry(position).or_insert(Errno::EDQUOT);
            }
            ShardEvent::PreparesResolved { to, lsn, position } => {
                if position.lsn <= self.log.last_lsn {
                    let report = ResolutionReport { time, replica, lsn, position };
                    self.resolutions.check_report(to, report, &mut self.findings);
                }
            }
            ShardEvent::Retired(transaction) => {
                self.retirements.send_retirement(transaction, time, replica)
            }
            ShardEvent::FactsSent(lsn, facts) => {
                self.executor.facts.entry(lsn).or_default().push(SentFacts { time, replica, facts })
            }
            ShardEvent::EvictionRequested(client) => {
                _ = self.executor.sessions.requested_evictions.insert(client)
            }
            ShardEvent::FenceRequested(node) => {
                _ = self.executor.sessions.fences.requested_numbers.insert(node.number())
            }
            ShardEvent::EarlierEntriesAcknowledged { acknowledged, flushed } => {
                self.log.add_acknowledgement(time, replica, acknowledged, flushed)
            }
            ShardEvent::ClockJumped(forward) => {
                self.executor.sessions.clock_jumps.push((time, replica, forward))
            }
            ShardEvent::ForcedTermEntered(term) => {
                self.forced_starts.check_first_term(time, replica, term, &mut self.findings)
            }
            ShardEvent::DiskMayBeFull => self.executor.model.may_be_full = true,
        }
    }

    fn check_leader(
        &mut self,
        time: Timestamp,
        replica: ReplicaId,
        process_number: u32,
        term: Term,
    ) {
        let second = (time, replica, process_number);
        let first = *self.leaders.entry(term).or_insert(second);
        self.executor.sessions.leaders.insert(term, replica);
        if (first.1, first.2) != (replica, process_number) {
            self.findings.report_violation(Rule::TwoLeaders, time, replica.shard, || {
                let evidence = [first, second].map(|(time, leader, _)| {
                    Step::new(time, Actor::Server(leader), format!("leads term {term}"))
                });
                let message = if first.1 == replica {
                    format!("{replica} led term {term} again after a restart")
                } else {
                    format!("{} and {replica} both led term {term}", first.1)
                };
                (message, evidence.into())
            });
        }
    }

    /// Runs the checks that need the model to have executed every log to its end. Returns the
    /// findings of the scans.
    pub fn check_final_state(
        &mut self,
        members: impl Iterator<Item = ReplicaId>,
        max_reply_count: u64,
    ) -> Findings {
        self.executor.check_remainder();
        // A leader that resolves its predecessor's transaction lacks the client's acknowledgement.
        // So does one that has dropped the session from its cache during a transaction.
        let max_reply_count = max_reply_count
            + match self.leaders.len() as u64 {
                0 | 1 if !self.may_drop_sessions => 0,
                leader_count => max_reply_count + leader_count,
            };
        let scans = members
            .map(|member| self.scans.remove(&member).unwrap_or_else(|| ScanAudit::new(member)))
            .collect();
        finish_scans(scans, &self.executor, self.log.last_lsn, max_reply_count)
    }
}
