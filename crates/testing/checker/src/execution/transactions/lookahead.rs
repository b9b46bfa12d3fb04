//! Computes the votes of a whole window in a few exchanges.
//!
//! Executing the logs in their causal order would take one exchange for each link of the longest
//! chain of transactions, which is hundreds per second. Instead, each shard applies the window's
//! mutations to an overlay with the votes that it has, and sends the votes that result. It repeats
//! that whenever a new vote changes its own effects. At the fixed point the votes are those of the
//! causal order, and only chains of dependent values have cost exchanges.
//!
//! Whether a shard votes on a transaction never depends on a value, so the first pass casts every vote
//! that the window can have. Later passes only revise votes, or retract those that follow a missing one.
//!
//! The lookahead reports nothing. Re-execution follows it, and verifies each vote against the model.

use std::time::Duration;

use flushline_history::EntryLabel;
use flushline_protocol::{
    Errno, InodeId, Lsn, Name, Operation, RequestId, Timestamp, TransactionId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::votes::{Order, Outbox, Transaction, TransactionMessage, Vote, prefetch_transactions};
use crate::Rule;
use crate::audit::Entry;
use crate::cluster::Horizon;
use crate::execution::Executor;
use crate::execution::executor::{build_pin, build_reclaim, is_overdue};
use crate::execution::results::{Mismatch, can_add_bytes};
use crate::model::{
    Effect, EntryKey, Excerpt, Footprint, OverlayChanges, PREFETCH_CALL_COUNT, StateView,
    evaluate_call,
};
use crate::request::Request;
use crate::workers::Workers;

/// After so many windows at one entry, a pass ends with that entry. It would otherwise repeat a
/// growing backlog in every window.
const MAX_BLOCKED_WINDOWS: u32 = 4;
const PREFETCH_TRANSACTION_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Lookahead {
    /// By the LSN of this shard's prepare or decision, until re-execution evaluates them.
    pub transactions: FxHashMap<Lsn, Box<Transaction>>,
    /// With the times of their decisions. Their invocations may not have arrived yet.
    unannounced: Vec<(Timestamp, Lsn)>,
    /// The transactions on which the latest pass voted.
    voted: FxHashSet<Lsn>,
    /// The transactions whose effects or order may differ from those of the latest pass.
    changed: FxHashSet<Lsn>,
    /// What the latest pass applied. A vote gets further records from it without another pass.
    overlay: OverlayChanges,
    blocked_window_count: u32,
}

impl Executor {
    /// Ignores `decision` unless it commits a transaction of which this shard is a member.
    pub fn add_decision(&mut self, decision: &Entry) {
        let shard = self.model.state.shard;
        let Some(transaction) = Transaction::new(decision) else { return };
        let Some(&(_, lsn)) = transaction.members.iter().find(|member| member.0 == shard) else {
            return;
        };
        self.mutations.load_request(transaction.request_id);
        self.lookahead.unannounced.push((decision.time, lsn));
        if let Some(first) = self.lookahead.transactions.insert(lsn, transaction.into()) {
            let message = format!("two decisions execute the prepare at LSN {lsn} of s{shard}");
            let evidence = vec![first.decision.to_step(), decision.to_step()];
            let mismatch = Mismatch { rule: Rule::RepeatedExecution, message, evidence };
            self.verdicts.stop_on_error::<()>(Err(mismatch));
        }
    }

    /// Sends the requests of the new transactions whose origin is this shard. It waits as long as
    /// re-execution does, so that a request usually has the time of its reply.
    pub fn announce_requests(&mut self, horizon: Horizon, clock_uncertainty: Duration) -> Outbox {
        let Lookahead { transactions, unannounced, .. } = &mut self.lookahead;
        let mut outbox = Outbox::new();
        let is_due = |time| is_overdue(time, horizon) && time + clock_uncertainty < horizon.now;
        for (_, lsn) in unannounced.extract_if(.., |&mut (time, _)| is_due(time)) {
            if let Some(transaction) = transactions.get_mut(&lsn)
                && let Some(request) = self.mutations.unexecuted.get(&transaction.request_id)
            {
                let build_message = |lsn| TransactionMessage::Request(lsn, request.clone());
                outbox.extend(transaction.address_members(self.model.state.shard, build_message));
                transaction.request = Some(request.clone());
            }
        }
        outbox
    }

    pub fn receive_message(&mut self, message: TransactionMessage) {
        use TransactionMessage::{Request, Retraction, Vote};
        let (Request(lsn, _) | Vote(lsn, _) | Retraction(lsn, _)) = message;
        let Some(transaction) = self.lookahead.transactions.get_mut(&lsn) else { return };
        let (sender, vote) = match message {
            Request(_, request) => return transaction.request = Some(request),
            Vote(_, vote) => (vote.shard, Some(vote)),
            Retraction(_, sender) => (sender, None),
        };
        transaction.votes.retain(|earlier| earlier.shard != sender);
        transaction.votes.extend(vote);
        self.lookahead.changed.insert(lsn);
    }

    /// The first pass of a window. It assumes that the votes of the other members will arrive.
    pub fn cast_votes(&mut self) -> Outbox {
        self.run_pass(true)
    }

    /// Repeats the pass if the votes that arrived since, or failed to, change this shard's effects.
    /// Otherwise it only adds the records that they lead to.
    pub fn revise_votes(&mut self) -> Outbox {
        let Lookahead { transactions, changed, overlay, .. } = &mut self.lookahead;
        let (mut footprint, mut extensions) = (Footprint::default(), Vec::new());
        let changed = changed.drain().filter_map(|lsn| Some((lsn, &**transactions.get(&lsn)?)));
        let changed = Vec::from_iter(changed);
        for (index, &(lsn, it)) in changed.iter().enumerate() {
            if index % PREFETCH_TRANSACTION_COUNT == 0 {
                let next = changed[index..].iter().take(PREFETCH_TRANSACTION_COUNT);
                prefetch_transactions(next.map(|(_, transaction)| *transaction));
            }
            let Some(vote) = &it.own_vote else { continue };
            let source = overlay.view_before(&self.model.state, lsn);
            let local = vote.to_excerpt().with_source(&source);
            it.predict_effects(&local, vote, &mut footprint);
            if it.orders.is_some_and(|[before, after]| {
                !it.has_all_votes()
                    || it.join_votes(before) != after
                    || footprint.effects != it.effects
            }) {
                return self.run_pass(false);
            }
            extensions.extend(
                local.has_miss().then(|| (lsn, Vote { values: local.into_values(), ..*vote })),
            );
        }
        // The pass retracts the votes, since they may lack a record that the model could not read.
        if !extensions.is_empty() && self.model.state.get_spill_context().has_error() {
            return self.run_pass(false);
        }
        let mut outbox = Outbox::new();
        for (lsn, vote) in extensions {
            transactions
                .entry(lsn)
                .and_modify(|transaction| transaction.replace_vote(vote, &mut outbox));
        }
        outbox
    }

    fn run_pass(&mut self, assumes_votes: bool) -> Outbox {
        if self.verdicts.is_stopped || self.lookahead.transactions.is_empty() {
            return Outbox::new();
        }
        let mut lookahead = std::mem::take(&mut self.lookahead);
        let mut previous = std::mem::take(&mut lookahead.voted);
        let mut ready_count =
            self.log.entries.partition_point(|entry| entry.position.lsn <= self.log.limit);
        let is_last_window = self.log.limit == Lsn(u64::MAX);
        if lookahead.blocked_window_count >= MAX_BLOCKED_WINDOWS && !is_last_window {
            ready_count = ready_count.min(1);
        }
        lookahead.overlay = OverlayChanges::new(ready_count);
        let mut pass = Pass {
            executor: self,
            lookahead: &mut lookahead,
            assumes_votes,
            order: Order::default(),
            prepares: FxHashMap::default(),
            footprint: Footprint::default(),
            outbox: Outbox::new(),
        };
        pass.apply_entries(ready_count);
        let (mut outbox, shard) = (pass.outbox, self.model.state.shard);
        // The model omits the records that it cannot read, and the other nodes lack this error.
        if self.model.state.get_spill_context().has_error() {
            outbox.clear();
            previous.extend(lookahead.voted.drain());
        }
        for lsn in previous.difference(&lookahead.voted) {
            let transaction = lookahead.transactions.get_mut(lsn).expect("a pass removes nothing");
            transaction.own_vote = None;
            let build_message = |lsn| TransactionMessage::Retraction(lsn, shard);
            outbox.extend(transaction.address_members(shard, build_message));
        }
        self.lookahead = lookahead;
        outbox
    }

    /// Executes as far as the votes allow. Call it once they have reached their fixed point.
    pub fn execute_window(&mut self, workers: &Workers) {
        let start = self.log.executed.lsn;
        self.lookahead.overlay = OverlayChanges::default();
        self.commit_open_prepares(workers);
        self.execute_entries();
        self.audit_entries(workers);
        self.check_reads(workers);
        let is_blocked = self.log.executed.lsn == start && self.log.peek_entry().is_some();
        let Lookahead { transactions, voted, changed, blocked_window_count, .. } =
            &mut self.lookahead;
        *blocked_window_count = if is_blocked { *blocked_window_count + 1 } else { 0 };
        voted.clear();
        changed.clear();
        for (&lsn, transaction) in transactions {
            (transaction.own_vote, transaction.votes) = Default::default();
            // The transaction audit reports the missing prepare.
            self.verdicts.is_stopped |= lsn <= self.log.executed.lsn
                && !self
                    .prepares
                    .get(&transaction.id)
                    .is_some_and(|prepare| transaction.has_entry(&prepare.entry));
        }
    }
}

/// One traversal of the entries that may execute in this window.
struct Pass<'a> {
    executor: &'a Executor,
    lookahead: &'a mut Lookahead,
    assumes_votes: bool,
    order: Order,
    /// The open prepares.
    prepares: FxHashMap<TransactionId, Lsn>,
    footprint: Footprint,
    outbox: Outbox,
}

impl Pass<'_> {
    fn apply_entries(&mut self, ready_count: usize) {
        let Executor { log, prepares, reads, .. } = self.executor;
        for (&id, prepare) in prepares {
            self.prepares.insert(id, prepare.get_lsn());
            self.order.latest_invocation = prepare.latest_invocation;
            self.cast_vote(&prepare.entry);
        }
        self.order.latest_invocation = log.latest_invocation.max(log.latest_read_invocation);

        let needs_vote =
            |entry: &Entry| self.lookahead.transactions.contains_key(&entry.position.lsn);
        let Some(last) = log.entries.range(..ready_count).rposition(needs_vote) else { return };
        let mut reads = reads.summaries.iter().peekable();
        for (index, entry) in log.entries.range(..=last).enumerate() {
            if index % PREFETCH_CALL_COUNT == 0 {
                self.executor.prefetch_entries(index, self.lookahead);
            }
            while let Some(read) = reads.next_if(|read| read.position.lsn < entry.position.lsn) {
                self.order_after(read.invocation.0, read.invocation.1);
            }
            self.order.rank = entry.time.0.max(self.order.rank + 1);
            if self.apply_entry(entry).is_none() {
                return;
            }
        }
    }

    fn order_after(&mut self, invoked: Timestamp, id: RequestId) {
        self.order.latest_invocation = self.order.latest_invocation.max((invoked, id));
    }

    /// Returns `None` if re-execution cannot pass `entry`.
    fn apply_entry(&mut self, entry: &Entry) -> Option<()> {
        let Executor { log, model, mutations, prepares, .. } = self.executor;
        match entry.label {
            EntryLabel::Executed(id) => {
                let request = mutations.unexecuted.get(&id)?;
                self.order_after(request.invoked, id);
                self.evaluate_mutation(request);
                if let Some(&errno) = log.claimed_errors.get(&entry.position)
                    && (errno == Errno::EDQUOT
                        || model.may_be_full
                            && can_add_bytes(&request.call.operation, model.state.shard))
                {
                    return Some(());
                }
            }
            EntryLabel::HandleReclaimed { inode, client, handle: sequence } => {
                let request = build_reclaim(entry, inode, RequestId { client, sequence });
                self.evaluate_mutation(&request);
            }
            EntryLabel::InodePinned(inode) => self.evaluate_mutation(&build_pin(entry, inode)),
            EntryLabel::IdsSkipped(count) => {
                let (state, overlay) = (&model.state, &mut self.lookahead.overlay);
                let number = overlay.view_all(state).get_next_number() + count;
                let effect = Effect::SetNextNumber { shard: state.shard, number };
                overlay.apply_effect(state, entry.position.lsn, &effect);
                return Some(());
            }
            EntryLabel::Prepared { transaction, .. } => {
                self.prepares.insert(transaction, entry.position.lsn);
                self.cast_vote(entry);
                return Some(());
            }
            EntryLabel::Decided { is_executed: true, .. } => {
                self.cast_vote(entry);
                return self.apply_transaction(entry, entry.position.lsn);
            }
            EntryLabel::Resolved { transaction, is_executed: true } => {
                let lsn = self.prepares.remove(&transaction)?;
                let prepare = prepares.get(&transaction).filter(|prepare| prepare.get_lsn() == lsn);
                let Some(commit) = prepare.and_then(|prepare| prepare.commit.as_ref()) else {
                    return self.apply_transaction(entry, lsn);
                };
                self.order_after(commit.latest_invocation.0, commit.latest_invocation.1);
                self.footprint.effects.clone_from(&commit.footprint.effects);
            }
            _ => return Some(()),
        }
        for effect in &self.footprint.effects {
            self.lookahead.overlay.apply_effect(&model.state, entry.position.lsn, effect);
        }
        Some(())
    }

    /// A call that needs another shard has no effects. The overlay may still lack those of a
    /// transaction, so only re-execution can judge that.
    fn evaluate_mutation(&mut self, request: &Request) {
        let overlay = self.lookahead.overlay.view_all(&self.executor.model.state);
        if evaluate_call(&[&overlay], request, &mut self.footprint).is_err() {
            self.footprint.effects.clear();
        }
    }

    /// Does nothing unless `entry` prepares or decides a transaction that awaits its evaluation.
    fn cast_vote(&mut self, entry: &Entry) {
        let (Executor { log, model, .. }, lsn) = (self.executor, entry.position.lsn);
        let transaction = self.lookahead.transactions.get_mut(&lsn);
        let Some(transaction) = transaction.filter(|transaction| transaction.has_entry(entry))
        else {
            return;
        };
        let mut vote = Vote {
            shard: model.state.shard,
            values: Vec::new(),
            order: self.order,
            may_be_full: model.may_be_full,
            claimed_error: log
                .claimed_errors
                .get(&entry.position)
                .copied()
                .filter(|_| matches!(entry.label, EntryLabel::Decided { .. })),
        };
        let overlay = self.lookahead.overlay.view_all(&model.state);
        let local = Excerpt::from_values(vote.shard, &[]).with_source(&overlay);
        if let Some(request) = &transaction.request {
            read_named_records(&request.call.operation, &local);
        }
        transaction.predict_effects(&local, &vote, &mut self.footprint);
        transaction.effects.clone_from(&self.footprint.effects);
        (vote.values, transaction.orders) = (local.into_values(), None);
        transaction.replace_vote(vote, &mut self.outbox);
        self.lookahead.voted.insert(lsn);
    }

    /// `entry` applies the transaction that this shard has prepared or decided at `lsn`.
    fn apply_transaction(&mut self, entry: &Entry, lsn: Lsn) -> Option<()> {
        let Lookahead { transactions, voted, changed, overlay, .. } = &mut *self.lookahead;
        let transaction = transactions.get_mut(&lsn).filter(|_| voted.contains(&lsn))?;
        if !transaction.has_all_votes() {
            if !self.assumes_votes {
                return None;
            }
            changed.insert(lsn);
        }
        let joined = transaction.join_votes(self.order);
        transaction.orders = Some([std::mem::replace(&mut self.order, joined), joined]);
        for effect in &transaction.effects {
            overlay.apply_effect(&self.executor.model.state, entry.position.lsn, effect);
        }
        let (invoked, id) =
            transaction.request.as_ref().map(|request| (request.invoked, request.id))?;
        self.order_after(invoked, id);
        Some(())
    }
}

/// Reads the local records that the arguments of `operation` lead to. An evaluation stops at its
/// first unknown record, so it would take several exchanges to ask for them all.
fn read_named_records(operation: &Operation, local: &Excerpt) {
    let is_local = |id: InodeId| id.shard() == local.get_shard();
    let read_inode = |id| _ = is_local(id).then(|| local.get_inode(id));
    let read_entry = |parent: InodeId, name: &Name| {
        let stripe = parent.find_stripe(name);
        read_inode(stripe);
        is_local(stripe).then(|| local.get_entry(EntryKey::new(stripe, name))).flatten()
    };
    match *operation {
        Operation::Rename { parent, ref name, new_parent, ref new_name, .. }
        | Operation::ReplaceExpected { parent, ref name, new_parent, ref new_name, .. } => {
            read_entry(parent, name);
            read_entry(new_parent, new_name).into_iter().for_each(|target| read_inode(target.id));
        }
        Operation::Mkdir { id, .. } | Operation::MkdirWithUmask { id, .. } => {
            id.iter_stripes().for_each(read_inode);
            is_local(id).then(|| local.get_next_number());
        }
        Operation::Link { inode, .. } => read_inode(inode),
        _ => {}
    }
}
