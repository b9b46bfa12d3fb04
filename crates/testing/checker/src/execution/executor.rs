//! Takes the entries of one shard's log through the model and the audits that depend on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_history::{Completion, EntryLabel};
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    Call, ClientId, InodeId, LogPosition, Lsn, Notice, Operation, PIN_HANDLE, ReplicaId, RequestId,
    Timestamp, TransactionId,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::cuts::Cuts;
use super::entry_queue::EntryQueue;
use super::executions::Execution;
use super::mutations::dependencies::DependencyAudit;
use super::mutations::{Mutations, check_mutation};
use super::notices::NoticeAudit;
use super::open_files::OpenFileAudit;
use super::reads::Reads;
use super::reads::batch::ReadBatch;
use super::reads::bounds::LowerBound;
use super::reads::cached::CachedReads;
use super::reads::own_writes::OwnWriteAudit;
use super::reads::snapshots::StripeOutbox;
use super::reads::versions::Versions;
use super::results::{Mismatch, check_result};
use super::sessions::SessionAudit;
use super::shard_model::ShardModel;
use super::transactions::OpenPrepare;
use super::transactions::conflicts::{Access, ConflictAudit};
use super::transactions::lookahead::Lookahead;
use super::transactions::votes::prefetch_transactions;
use super::verdicts::Verdicts;
use crate::Rule;
use crate::audit::{Entry, SentFacts};
use crate::cluster::Horizon;
use crate::describe::describe_inode;
use crate::model::{Effect, Footprint, PREFETCH_CALL_COUNT, ShardState, StateView, evaluate_call};
use crate::partition::END_OF_TIME;
use crate::quotas::compute_usage_changes;
use crate::request::{HistoryVersion, ProvisionalResult, Request};
use crate::rule::Findings;
use crate::spill::SpillTimer;
use crate::workers::Workers;

/// How long a committed entry waits for the replies to its mutation and to the reads before it.
const MAX_ENTRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Executor {
    pub log: EntryQueue,
    pub model: ShardModel,
    pub verdicts: Verdicts,
    pub dependencies: DependencyAudit,
    pub notices: NoticeAudit,
    pub sessions: SessionAudit,
    pub cached_reads: CachedReads,
    pub open_files: OpenFileAudit,
    pub cuts: Cuts,
    pub stripes: StripeOutbox,
    /// By the LSN at which they were read.
    pub facts: BTreeMap<Lsn, Vec<SentFacts>>,
    pub(super) mutations: Mutations,
    pub(super) prepares: FxHashMap<TransactionId, OpenPrepare>,
    pub(super) conflicts: ConflictAudit,
    pub(super) lookahead: Lookahead,
    pub(super) reads: Reads,
    pub(super) own_writes: OwnWriteAudit,
    /// Each with the LSN whose state it has.
    abandoned_cuts: VecDeque<(Lsn, Entry)>,
    scratch_footprint: Footprint,
    spill_timer: SpillTimer,
    /// When `spill_waiting_notices` last looked for an old prepare.
    notice_spill_time: Timestamp,
}

impl Executor {
    pub fn new(state: ShardState, clock_uncertainty: Duration) -> Self {
        let spill = state.get_spill_context().clone();
        Self {
            log: EntryQueue::default(),
            verdicts: Verdicts::new(state.shard, clock_uncertainty, spill.clone()),
            stripes: StripeOutbox { shard: state.shard, events: Vec::new() },
            model: ShardModel::new(state),
            dependencies: DependencyAudit::default(),
            notices: NoticeAudit::new(spill.clone(), clock_uncertainty),
            sessions: SessionAudit::new(clock_uncertainty),
            cached_reads: CachedReads::default(),
            open_files: OpenFileAudit::new(clock_uncertainty),
            cuts: Cuts::default(),
            facts: BTreeMap::new(),
            mutations: Mutations::new(spill.clone()),
            prepares: FxHashMap::default(),
            conflicts: ConflictAudit::new(spill.clone()),
            lookahead: Lookahead::default(),
            reads: Reads::new(clock_uncertainty),
            own_writes: OwnWriteAudit::default(),
            abandoned_cuts: VecDeque::new(),
            scratch_footprint: Footprint::default(),
            spill_timer: SpillTimer::new(spill),
            notice_spill_time: Timestamp(0),
        }
    }

    /// `leader` has applied the entry at `position` at `time`.
    pub fn add_read_bound(&mut self, position: LogPosition, leader: ReplicaId, time: Timestamp) {
        self.reads.bounds.add_bound(LowerBound { position, leader, time });
    }

    /// A forced start has abandoned the entries after `end`, none of which changed the model. Whatever
    /// still waits for one of them is therefore checked at `end`.
    pub fn truncate_log(&mut self, time: Timestamp, end: LogPosition) {
        self.queue_reads_before(time);
        self.reads.move_reads(end, |position| self.log.has_position(position));
        let last = self.log.entries.back().map_or(self.log.executed, |entry| entry.position);
        self.cached_reads.abandon_entries(end, last);
        let abandoned = self.log.truncate_entries(end);
        move_items(&mut self.facts, end.lsn);
        self.notices.move_observations(end.lsn);
        let cuts =
            abandoned.into_iter().filter(|entry| matches!(entry.label, EntryLabel::BackupCut));
        self.abandoned_cuts.extend(cuts.map(|entry| (end.lsn, entry)));
        self.reads.bounds.limit_bounds(end);
        self.sessions.fences.truncate_fences(end.lsn);
    }

    pub fn add_reads(&mut self, batch: ReadBatch) {
        self.reads.add_batch(batch);
    }

    pub fn start_ledger(&mut self) {
        if !self.model.quotas.is_started() {
            self.model.quotas.start_counting(&self.model.state, self.log.executed.lsn);
        }
    }

    /// `entry` is about to apply `footprint`.
    fn update_ledger(&mut self, entry: &Entry, request: &Request, footprint: &Footprint) {
        let ShardModel { quotas, state, .. } = &mut self.model;
        // Another shard may reserve the raise of a transaction from its start.
        let earliest_time = match entry.label {
            EntryLabel::Decided { .. } | EntryLabel::Resolved { .. } => request.invoked,
            _ => self.log.latest_invocation.0,
        };
        quotas.add_changes(
            entry,
            request,
            earliest_time,
            compute_usage_changes(&footprint.effects, &[state]),
        );
        if let Some(changes) = &footprint.refused_changes
            && request.call.operation.origin_shard() == state.shard
        {
            quotas.add_refusal(entry, request, changes.clone());
        }
    }

    pub fn add_notice(&mut self, time: Timestamp, notice: Notice) {
        self.verdicts.report_mismatch(self.sessions.fences.check_notice(time, &notice));
        self.notices.add_notice(time, notice, self.log.entries.len());
    }

    /// `request` is a watch with its completion.
    pub fn complete_watch(&mut self, request: &Request) {
        let bound = self.reads.bounds.find_bound(request.invoked);
        self.notices.complete_watch(request, bound.position.lsn);
    }

    /// `request` has the replies that arrived in the window of its invocation.
    pub fn add_mutation(&mut self, mut request: Box<Request>) {
        let id = request.id;
        match request.call.operation {
            Operation::Open { .. } => self.sessions.add_handle_user(id.client),
            Operation::SetQuota { .. } => self.start_ledger(),
            Operation::Import { .. } => self.model.quotas.has_imports = true,
            _ => {}
        }
        if let Some(reply) = &request.provisional {
            self.own_writes.add_provisional(reply.time, id);
        }
        let mut unusual_completion = None;
        match request.get_acknowledgement().filter(|_| !self.verdicts.is_stopped) {
            Some((time, _)) => _ = self.sessions.bound_arrival(id.client, time),
            None => unusual_completion = request.completion.take(),
        }
        self.mutations.load_request(id);
        self.mutations.unexecuted.insert(id, request);
        if let Some((time, completion)) = unusual_completion {
            self.add_completion(time, id, completion);
        }
    }

    pub fn assign_id(&mut self, id: RequestId, inode: InodeId) {
        if let Some(request) = self.mutations.find_request(id) {
            request.assign_id(inode);
        }
    }

    pub fn add_provisional_result(&mut self, id: RequestId, result: Box<ProvisionalResult>) {
        self.mutations.load_request(id);
        if self.mutations.unexecuted.contains_key(&id) {
            self.own_writes.add_provisional(result.time, id);
        }
        if let Some(request) = self.mutations.find_request(id) {
            request.provisional = Some(result);
        }
    }

    pub fn add_completion(&mut self, time: Timestamp, id: RequestId, completion: Completion) {
        self.sessions.bound_arrival(id.client, time);

        if matches!(completion, Completion::NotSent | Completion::Refused)
            || self.verdicts.is_stopped
        {
            self.mutations.load_request(id);
            self.mutations.unexecuted.remove(&id);
        }
        let Some(request) = self.mutations.find_request(id) else { return };
        let is_lost = matches!(completion, Completion::Lost | Completion::RefusedByShard);
        request.completion = Some((time, completion));
        if is_lost {
            self.verdicts.count_operation(request);
        }
        if request.get_acknowledgement().is_none() {
            self.own_writes.fail_provisional(request, if is_lost { time } else { END_OF_TIME });
            self.mutations.note_failure();
        }
        self.mutations.check_deferred(id, None, &self.log, &mut self.verdicts);
    }

    /// The provisional result of `id` is saved at `position`.
    pub fn confirm_result(&mut self, time: Timestamp, id: RequestId, position: LogPosition) {
        // The shard ignores any completion of a mutation that it no longer has.
        let request = self.mutations.find_request(id);
        let completion = request.map_or(Completion::TimedOut, |it| it.build_confirmation(position));
        self.add_completion(time, id, completion);
    }

    /// Queues the next committed entry.
    pub fn add_entry(&mut self, entry: Entry) {
        to_named_mutation(&entry).into_iter().for_each(|id| self.mutations.load_request(id));
        if let EntryLabel::NodeFenced(node) = entry.label {
            self.sessions.fences.add_fence(node, &entry);
        }
        self.log.entries.push_back(entry);
    }

    /// Returns the unexecuted mutation `id`, unless it is spilled.
    #[inline]
    pub fn peek_mutation(&self, id: RequestId) -> Option<&Request> {
        self.mutations.unexecuted.get(&id).map(Box::as_ref)
    }

    pub fn find_request(&mut self, id: RequestId) -> Option<&Request> {
        self.mutations.load_request(id);
        self.mutations.unexecuted.get(&id).map(Box::as_ref).or_else(|| self.reads.find_read(id))
    }

    /// Whether the state includes every committed entry and every committed transaction.
    pub fn is_drained(&self) -> bool {
        self.log.entries.is_empty()
            && !self.verdicts.is_stopped
            && !self.prepares.values().any(OpenPrepare::is_committed)
    }

    /// Call it after the last input of each window. It sets how far the model may advance.
    pub fn end_inputs(&mut self, horizon @ Horizon { now, .. }: Horizon) {
        self.queue_window_reads(now);
        self.check_open_files(now);
        let EntryQueue { entries, executed, limit, .. } = &mut self.log;
        if now == END_OF_TIME {
            return *limit = Lsn(u64::MAX);
        }
        let overdue_count = entries.partition_point(|entry| is_overdue(entry.time, horizon));
        let overdue = Lsn(executed.lsn.0 + overdue_count as u64);
        *limit = overdue.min(self.reads.bounds.find_bound(now).position.lsn);
        self.mutations.spill_failed_requests(now, || {
            let spanning = self.lookahead.transactions.values().map(|it| it.request_id);
            entries.iter().filter_map(to_named_mutation).chain(spanning).collect()
        });
    }

    /// Every open and close before `now` must be known.
    fn check_open_files(&mut self, now: Timestamp) {
        let executed_until = self.log.entries.front().map_or(now, |entry| entry.time);
        self.open_files.check_deletions([now, executed_until], &self.sessions, &mut self.verdicts);
    }

    /// Executes until an entry has to wait for records or for another shard.
    pub(super) fn execute_entries(&mut self) {
        let mut footprint = std::mem::take(&mut self.scratch_footprint);
        self.log.start_pass();
        let first_lsn = self.log.executed.lsn;
        while !self.verdicts.is_stopped {
            let lsn = self.log.executed.lsn;
            if self.notices.may_have_unsettled_changes() {
                self.notices.settle_changes(lsn, self.get_resolved_lsn());
            }
            self.order_reads();
            // The model has passed the position of a late retransmission.
            while let Some(slot) = self.facts.first_entry().filter(|slot| *slot.key() <= lsn) {
                let (facts_lsn, all_facts) = slot.remove_entry();
                for facts in all_facts.iter().filter(|_| facts_lsn == lsn) {
                    facts.compare_with_model(&self.model.state, &mut self.verdicts.findings);
                }
            }
            while let Some((_, cut)) = self.abandoned_cuts.pop_front_if(|cut| cut.0 <= lsn) {
                self.execute_entry(cut, &mut footprint);
            }
            if (lsn.0 - first_lsn.0).is_multiple_of(PREFETCH_CALL_COUNT as u64) {
                self.prefetch_entries(0, &self.lookahead);
            }
            let Some(entry) = self.take_ready_entry() else { break };
            self.execute_entry(entry, &mut footprint);
        }
        self.scratch_footprint = footprint;
        self.verdicts.is_stopped |= self.spill_timer.context.has_error();
    }

    /// Runs the audits and builds the indexes that the serial pass has left, each as a task of its own.
    pub(super) fn audit_entries(&mut self, workers: &Workers) {
        let resolved_lsn = self.get_resolved_lsn();
        let Self { model, notices, dependencies, verdicts, .. } = self;
        let (is_stopped, mut notice_findings) = (verdicts.is_stopped, Findings::default());
        model.versions.seal_window();
        workers.run_tasks([
            &mut || model.state.index_names(workers),
            &mut || {
                if !is_stopped {
                    notices.check_observations(resolved_lsn, &mut notice_findings, workers)
                }
            },
            &mut || dependencies.check_window(&model.executions, verdicts),
            &mut || model.versions.build_indexes(workers),
        ]);
        verdicts.findings.merge_findings(notice_findings);
    }

    /// `index` is that of the first of the unexecuted entries to prefetch.
    pub(super) fn prefetch_entries(&self, index: usize, lookahead: &Lookahead) {
        let mut requests = SmallVec::<[&Request; PREFETCH_CALL_COUNT]>::new();
        let mut transactions = SmallVec::<[_; PREFETCH_CALL_COUNT]>::new();
        for entry in self.log.entries.range(index..).take(PREFETCH_CALL_COUNT) {
            match entry.label {
                EntryLabel::Executed(id) => {
                    if let Some(request) = self.mutations.unexecuted.get(&id) {
                        prefetch_value(&**request);
                        requests.push(request);
                    }
                }
                EntryLabel::Prepared { .. } | EntryLabel::Decided { .. } => transactions
                    .extend(lookahead.transactions.get(&entry.position.lsn).map(Box::as_ref)),
                _ => {}
            }
        }
        prefetch_transactions(transactions.iter().copied());
        let spanning = transactions.iter().filter_map(|transaction| transaction.request.as_deref());
        self.model.state.prefetch_records(requests.iter().copied().chain(spanning));
    }

    /// Places the reads of the executed entry in the witness order.
    fn order_reads(&mut self) {
        let Self { log, reads, sessions, .. } = self;
        log.record_state();
        while let Some(read) =
            reads.summaries.pop_front_if(|it| it.position.lsn <= log.executed.lsn)
        {
            if read.position == log.executed {
                log.latest_read_invocation = log.latest_read_invocation.max(read.invocation);
                sessions.add_request(read.invocation.1.client, read.invocation.0);
            }
        }
    }

    /// Returns the highest executed LSN up to which no prepare is open.
    fn get_resolved_lsn(&self) -> Lsn {
        let first_open = self.conflicts.get_first_open_prepare();
        first_open.map_or(self.log.executed.lsn, |lsn| Lsn(lsn.0 - 1))
    }

    fn take_ready_entry(&mut self) -> Option<Entry> {
        let entry = self.log.peek_entry()?;
        let is_ready = match &entry.label {
            EntryLabel::Decided { is_executed: true, .. } => {
                self.lookahead.transactions.get(&entry.position.lsn)?.has_all_votes()
            }
            EntryLabel::Resolved { transaction, is_executed: true } => {
                self.prepares.get(transaction).is_none_or(OpenPrepare::is_committed)
            }
            _ => true,
        };
        if is_ready { self.log.take_entry() } else { None }
    }

    fn execute_entry(&mut self, entry: Entry, footprint: &mut Footprint) {
        match entry.label {
            EntryLabel::Executed(id) => self.execute_mutation(entry, id, footprint),
            EntryLabel::Decided { is_executed: true, .. } => self.execute_decision(entry),
            EntryLabel::Prepared { transaction, .. } => self.open_prepare(entry, transaction),
            EntryLabel::Resolved { transaction, is_executed } => {
                self.resolve_prepare(entry, transaction, is_executed);
            }
            EntryLabel::Lost(id) => {
                let mismatch = self.check_loss(&entry, id, footprint);
                self.verdicts.report_mismatch(mismatch);
            }
            EntryLabel::Evicted(client) => {
                let (_, term_start) = self.log.find_term_start(entry.position.lsn);
                self.verdicts
                    .report_mismatch(self.sessions.evict_client(&entry, term_start, client));
            }
            EntryLabel::HandleReclaimed { inode, client, handle: sequence } => {
                self.reclaim_handle(entry, inode, RequestId { client, sequence }, footprint);
            }
            EntryLabel::InodePinned(inode) => self.pin_inode(entry, inode, footprint),
            EntryLabel::BackupCut => {
                let open_prepares = self.prepares.values().map(OpenPrepare::get_lsn).collect();
                self.model.state.index_names(&Workers::default());
                self.cuts.add_cut(entry, &self.model.state, open_prepares);
            }
            EntryLabel::Released(client) => {
                let (_, term_start) = self.log.find_term_start(entry.position.lsn);
                self.verdicts
                    .report_mismatch(self.sessions.release_client(&entry, term_start, client));
            }
            EntryLabel::IdsSkipped(count) => self.model.state.next_number += count,
            EntryLabel::NodeFenced(node) => {
                self.verdicts.report_mismatch(self.sessions.fences.check_cause(node, &entry))
            }
            EntryLabel::ConsumerAdded(ref consumer) => {
                let (shard, consumer) = (self.model.state.shard, consumer.clone());
                let operation = Operation::RegisterConsumer { shard, consumer, has_gap: false };
                self.model.changelog.add_consumer_call(&entry, &operation);
            }
            EntryLabel::Internal | EntryLabel::Decided { .. } => {}
        }
    }

    fn execute_mutation(&mut self, entry: Entry, id: RequestId, footprint: &mut Footprint) {
        let result = check_mutation(
            (&self.model, &[]),
            (&entry, self.log.claimed_errors.remove(&entry.position)),
            (id, self.mutations.unexecuted.remove(&id)),
            self.log.entries.iter(),
            footprint,
        );
        let Some((request, expected)) = self.verdicts.stop_on_error(result) else { return };
        if let Some(mismatch) = self.sessions.fences.check_request(&request, entry.position.lsn) {
            self.verdicts.report_mismatch(mismatch.with_steps([entry.to_step()]));
        } else if self.sessions.evicted_clients.contains_key(&id.client) {
            let predicate = "executed after its client's eviction".into();
            self.verdicts.report_mismatch(
                Mismatch::new(Rule::UnexpectedExecution, &request, predicate)
                    .with_steps([entry.to_step()]),
            );
        }
        self.cuts.add_mutation(&entry, &request);
        self.verdicts.check_real_time(&request, self.log.latest_invocation);
        self.log.order_after((request.invoked, id));
        self.mutations.defer_if_pending(&request, &expected);
        if let Completion::Finished { result: Ok(_), .. } = expected {
            self.model.changelog.add_consumer_call(&entry, &request.call.operation);
            self.model.quotas.add_revision(&entry, &request);
        }
        self.apply_footprint(entry, None, request, footprint);
    }

    /// A provisional mutation may be lost only with an earlier one, or if its replay differs.
    fn check_loss(
        &self,
        entry: &Entry,
        id: RequestId,
        footprint: &mut Footprint,
    ) -> Option<Mismatch> {
        let request =
            self.mutations.unexecuted.get(&id).filter(|request| request.provisional.is_some())?;
        let is_justified = request.version == HistoryVersion::First
            || self.own_writes.follows_unsaved_mutation(request)
            || check_result(&self.model, &[], request, None, footprint).is_err();
        let predicate =
            "was lost, although its replay gives the same result and no earlier mutation was lost";
        (!is_justified).then(|| {
            Mismatch::new(Rule::UnjustifiedLoss, request, predicate.into())
                .with_steps([entry.to_step()])
        })
    }

    fn pin_inode(&mut self, entry: Entry, inode: InodeId, footprint: &mut Footprint) {
        let request = build_pin(&entry, inode);
        let result = evaluate_call(&[&self.model.state], &request, footprint);
        if matches!(result, Ok(Ok(_))) && self.open_files.pins.insert(inode, entry.time).is_none() {
            return self.apply_footprint(entry, None, request, footprint);
        }
        let message =
            format!("{} was pinned, but it has a pin or does not exist", describe_inode(inode));
        let mismatch = Mismatch { rule: Rule::LinkCount, message, evidence: vec![entry.to_step()] };
        self.verdicts.stop_on_error::<()>(Err(mismatch));
    }

    fn reclaim_handle(
        &mut self,
        entry: Entry,
        inode: InodeId,
        id: RequestId,
        footprint: &mut Footprint,
    ) {
        let request = build_reclaim(&entry, inode, id);
        let result = evaluate_call(&[&self.model.state], &request, footprint);
        let may_close = match id {
            PIN_HANDLE => self.open_files.pins.remove(&inode).is_some(),
            _ => self.sessions.evicted_clients.contains_key(&id.client),
        };
        if matches!(result, Ok(Ok(_))) && may_close {
            return self.apply_footprint(entry, None, request, footprint);
        }
        let message = format!("handle {id} was reclaimed, but no evicted client held it");
        let mismatch = Mismatch { rule: Rule::LinkCount, message, evidence: vec![entry.to_step()] };
        self.verdicts.stop_on_error::<()>(Err(mismatch));
    }

    /// Applies this shard's part of a mutation.
    pub(super) fn apply_footprint(
        &mut self,
        entry: Entry,
        prepare: Option<Box<Entry>>,
        request: Box<Request>,
        footprint: &Footprint,
    ) {
        if self.model.quotas.is_started() || footprint.refused_changes.is_some() {
            self.start_ledger();
            self.update_ledger(&entry, &request, footprint);
        }
        let Self { model, verdicts, .. } = self;
        let Entry { position: position @ LogPosition { lsn, .. }, time, .. } = entry;
        let (prepare_lsn, mut writes) =
            (prepare.as_ref().map(|it| it.position.lsn), SmallVec::new());
        if model.changelog.has_consumers()
            && !matches!(entry.label, EntryLabel::Decided { .. } | EntryLabel::Resolved { .. })
        {
            model.changelog.add_entry(
                &entry,
                &request,
                (&footprint.effects, &model.state),
                Default::default(),
            );
        }
        model.deleted_inodes.add_deletions(&footprint.effects, &model.state);
        self.open_files.add_effects(&entry, &footprint.effects);
        for effect in &footprint.effects {
            match *effect {
                Effect::SetEntry { parent, ref name, child } => {
                    self.notices.add_change(position, prepare_lsn, &request, parent, name, child)
                }
                Effect::SetLocks { inode, .. } => model.replaced_locks.push_back((
                    lsn,
                    inode,
                    model.state.get_locks(inode).to_vec(),
                )),
                Effect::SetHandle { handle, is_open, .. } if handle != PIN_HANDLE => {
                    self.sessions.update_handles(handle.client, is_open)
                }
                _ => {}
            }
            let path_change = model.path_changes.add_effect(lsn, effect, &model.state);
            let inode_count = model.state.inode_count;
            let replaced = self.cuts.apply_effect(&mut model.state, &entry, effect);
            let Some(object) = effect.to_object() else { continue };
            writes.push(object);
            model.versions.add_change((lsn, time), (object, effect), replaced, inode_count);
            if let Some(previous) = path_change {
                model.versions.current.add_path_change(object, lsn, previous);
            }
        }
        let changes = &mut model.versions.current;
        if let Some(prepare) = prepare_lsn {
            changes.add_resolution(lsn, prepare, request.id, &footprint.effects);
        }
        if let Some((replied, mismatch)) = self.own_writes.remove_provisional(&request, &writes) {
            changes.add_provisional_writes(lsn, request.id, replied, &writes);
            verdicts.report_mismatch(mismatch);
        }
        self.conflicts.add_mutation(Access { lsn, request: request.id, time }, footprint, &writes);
        self.mutations.check_deferred(request.id, Some(&entry), &self.log, verdicts);
        self.stripes.add_mutation(&entry, &request, &footprint.effects);
        // A transaction may be decided long after its request arrived, and on another shard.
        if matches!(entry.label, EntryLabel::Executed(_)) {
            self.sessions.add_version(request.version);
            self.sessions.add_request(request.id.client, request.invoked);
            self.sessions.bound_arrival(request.id.client, entry.time);
        }
        if !writes.is_empty() {
            model.last_change = lsn;
        }
        let (id, reads) = (request.id, SmallVec::from_slice(&footprint.reads));
        model.executions.add_execution(Execution { entry, prepare, id, request, reads, writes });
        if self.spill_timer.poll_deadline(time) {
            model.state.spill_records();
            self.notices.spill_changes();
        }
        self.spill_waiting_notices(time);
    }

    /// Spills the notices that wait for an old prepare.
    fn spill_waiting_notices(&mut self, now: Timestamp) {
        let max_age = self.spill_timer.context.get_config().get_max_waiting_time();
        if now - self.notice_spill_time >= max_age {
            self.notice_spill_time = now;
            if self.prepares.values().any(|prepare| now - prepare.entry.time >= max_age) {
                self.notices.spill_observations(self.get_resolved_lsn());
            }
        }
    }

    pub fn find_abandoned_owner(&self, end: Timestamp) -> Option<ClientId> {
        self.sessions.find_abandoned_owner(self.log.find_term_start(self.log.executed.lsn).1, end)
    }

    /// Reports a pin that the shard should have closed by `end`. No fault has acted since `undisturbed_since`.
    pub fn check_pins(&mut self, undisturbed_since: Timestamp, end: Timestamp) {
        let (_, term_start) = self.log.find_term_start(self.log.executed.lsn);
        let start = term_start.max(undisturbed_since);
        if let Some((inode, time)) = self.open_files.find_abandoned_pin(start, end) {
            let shard = self.model.state.shard;
            let text = format!("keeps the pin of {}", describe_inode(inode));
            let [pin, step] = [(time, "pins it".into()), (end, text)]
                .map(|(time, text)| crate::Step::new(time, crate::Actor::Shard(shard), text));
            let reason = "although every holder has answered or long been silent";
            self.verdicts.findings.report_step(Rule::NotIdle, shard, step, reason, [pin]);
        }
    }

    /// Reports the acknowledged operations that the whole log did not account for.
    pub fn check_remainder(&mut self) {
        self.mutations.check_remainder(&mut self.verdicts);
        self.cached_reads.check_remainder(&mut self.verdicts);
        self.check_open_files(END_OF_TIME);
        self.model
            .quotas
            .check_reads(|position| self.log.has_position(position), &mut self.verdicts.findings);
        for request in self.reads.take_queued() {
            self.verdicts.report_unsaved_read(&request);
        }
        self.notices.settle_changes(Lsn(u64::MAX), Lsn(u64::MAX));
        self.notices.check_observations(
            Lsn(u64::MAX),
            &mut self.verdicts.findings,
            &Workers::default(),
        );
    }

    /// Ends re-execution, and discards what was queued for it.
    pub fn stop_execution(&mut self) {
        self.verdicts.is_stopped = true;
        (self.log.entries, self.dependencies, self.own_writes, self.facts) = Default::default();
        (self.lookahead, self.stripes.events) = Default::default();
        self.mutations.unexecuted.retain(|_, request| request.completion.is_none());
        self.notices.discard_observations();
        self.model.executions.end_window(&Workers::default());
        self.conflicts = ConflictAudit::new(self.spill_timer.context.clone());
        drop(self.reads.take_queued());
        drop(self.cached_reads.take_queued());
        self.model.versions = Versions::new(self.spill_timer.context.clone());
    }
}

/// Returns the mutation of this shard alone that `entry` executes or loses.
fn to_named_mutation(entry: &Entry) -> Option<RequestId> {
    match entry.label {
        EntryLabel::Executed(id) | EntryLabel::Lost(id) => Some(id),
        _ => None,
    }
}

/// Moves the items above `end` there.
fn move_items<T>(items: &mut BTreeMap<Lsn, Vec<T>>, end: Lsn) {
    let moved = items.split_off(&Lsn(end.0 + 1)).into_values().flatten();
    items.entry(end).or_default().extend(moved);
}

/// Whether an entry that was committed at `time` has stopped waiting for pending operations.
pub(super) fn is_overdue(time: Timestamp, Horizon { now, has_load_ended }: Horizon) -> bool {
    // The final scans wait for the last entries, and no later record may advance `now`.
    has_load_ended || time + MAX_ENTRY_DELAY < now
}

/// A reclaim is the close that the evicted client did not send.
pub(super) fn build_reclaim(entry: &Entry, inode: InodeId, id: RequestId) -> Box<Request> {
    let operation = Operation::Close { inode, handle: id.sequence };
    let call = Call { caller: Default::default(), time: Default::default(), operation };
    Request::new(Default::default(), id, call, entry.time).into()
}

/// A pin is an open by the shard itself.
pub(super) fn build_pin(entry: &Entry, inode: InodeId) -> Box<Request> {
    let operation = Operation::Open { inode, access: 0 };
    let call = Call { caller: Default::default(), time: Default::default(), operation };
    Request::new(Default::default(), PIN_HANDLE, call, entry.time).into()
}
