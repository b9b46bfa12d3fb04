//! The stored state of transactions: prepares, decisions, and how far other shards have resolved.
//!
//! All three are records of the store, so they survive log truncation and snapshot transfer. Their
//! keys are reused slots, which keeps a new leader's scan free of accumulated tombstones.

use std::collections::{BTreeMap, BTreeSet};

use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_protocol::{
    Decision, Lsn, Prepare, Proposal, ShardId, Timestamp, TransactionId, codec,
};

use crate::leader::rules::proposals::get_transaction_id;
use crate::leader::rules::route::find_deciding_shard;
use crate::leader::state::draft::DraftEntry;
use crate::leader::wait::{Stop, TaskId, TaskResult};

pub struct PreparedTransaction {
    /// As this shard voted it.
    pub proposal: Proposal,
    /// The owner of its locks.
    pub task: TaskId,
    pub prepared_at: Timestamp,
    pub is_resolving: bool,
    /// The size of its stored record.
    pub record_bytes: usize,
    slot: u64,
}

impl PreparedTransaction {
    fn new(
        proposal: Proposal,
        task: TaskId,
        prepared_at: Timestamp,
        slot: u64,
        record_bytes: usize,
    ) -> Box<Self> {
        Box::new(Self { proposal, task, prepared_at, is_resolving: false, record_bytes, slot })
    }

    pub fn own_prepare(&self) -> Prepare {
        *self.proposal.prepares.last().expect("a prepared proposal names its prepare")
    }
}

pub struct DecidedTransaction {
    pub decision: Decision,
    pub decided_at: Timestamp,
    slot: u64,
}

#[derive(Default)]
struct SlotAllocator {
    free: Vec<u64>,
    end: u64,
}

impl SlotAllocator {
    fn allocate(&mut self) -> u64 {
        self.free.pop().unwrap_or_else(|| self.reserve(self.end))
    }

    /// Takes `slot`, which is above all slots taken so far.
    fn reserve(&mut self, slot: u64) -> u64 {
        self.free.extend(self.end..slot);
        self.end = slot + 1;
        slot
    }
}

/// The most decisions that one entry retires. Each takes 11 bytes, and up to 21 for the bound of its
/// shard, so half of the entry remains for the LSNs of peers.
const MAX_RETIRED_PER_ENTRY: Limit<usize> = Limit::new(LimitName::RetiredDecisions, 4096);

#[derive(Default)]
pub struct Transactions {
    pub prepared: BTreeMap<TransactionId, Box<PreparedTransaction>>,
    pub decided: BTreeMap<TransactionId, Box<DecidedTransaction>>,
    /// The votes so far of each undecided parallel route. Their senders repeat them for a new leader.
    pub merged_votes: BTreeMap<TransactionId, Proposal>,
    ids_by_task: BTreeMap<TaskId, TransactionId>,
    /// For each other shard, an LSN below which all its prepares that this shard decides are resolved.
    resolved_below: BTreeMap<ShardId, Lsn>,
    /// The values of `resolved_below` that are in this shard's log.
    retired_below: BTreeMap<ShardId, Lsn>,
    prepare_slots: SlotAllocator,
    decision_slots: SlotAllocator,
}

impl Transactions {
    /// Adds a stored record. Records must arrive in key order.
    pub fn load_record(
        &mut self,
        key: &[u8],
        value: &[u8],
        task: TaskId,
        now: Timestamp,
    ) -> TaskResult {
        let number = decode_integer(key, 0)?;
        if key[0] == Table::Prepare as u8 {
            let proposal = Proposal::from_record(value)?;
            let id = get_transaction_id(&proposal).ok_or(Stop::Malformed)?;
            let slot = self.prepare_slots.reserve(number);
            self.ids_by_task.insert(task, id);
            let prepared = PreparedTransaction::new(proposal, task, now, slot, value.len());
            self.prepared.insert(id, prepared);
        } else if key[0] == Table::Decision as u8 {
            let decision: Decision = codec::decode(value)?;
            let slot = self.decision_slots.reserve(number);
            self.decided.insert(
                decision.transaction,
                Box::new(DecidedTransaction { decision, decided_at: now, slot }),
            );
        } else {
            let (shard, lsn) = (ShardId(number as u16), codec::decode(value)?);
            self.resolved_below.insert(shard, lsn);
            self.retired_below.insert(shard, lsn);
        }
        Ok(())
    }

    pub fn record_prepare(
        &mut self,
        draft: &mut DraftEntry,
        id: TransactionId,
        proposal: Proposal,
        task: TaskId,
        now: Timestamp,
    ) {
        let slot = self.prepare_slots.allocate();
        let record_bytes =
            draft.put(&Key::new(Table::Prepare).with_integer(slot), &proposal.as_record());
        self.ids_by_task.insert(task, id);
        self.prepared.insert(id, PreparedTransaction::new(proposal, task, now, slot, record_bytes));
    }

    pub fn record_resolution(
        &mut self,
        draft: &mut DraftEntry,
        id: TransactionId,
    ) -> Box<PreparedTransaction> {
        let prepared = self.prepared.remove(&id).expect("only one task resolves a prepare");
        draft.delete(&Key::new(Table::Prepare).with_integer(prepared.slot));
        self.ids_by_task.remove(&prepared.task);
        self.prepare_slots.free.push(prepared.slot);
        prepared
    }

    pub fn record_decision(&mut self, draft: &mut DraftEntry, decision: Decision, now: Timestamp) {
        self.merged_votes.remove(&decision.transaction);
        let slot = self.decision_slots.allocate();
        draft.put(&Key::new(Table::Decision).with_integer(slot), &decision);
        self.decided.insert(
            decision.transaction,
            Box::new(DecidedTransaction { decision, decided_at: now, slot }),
        );
    }

    pub fn find_prepare_by_task(
        &self,
        task: TaskId,
    ) -> Option<(TransactionId, &PreparedTransaction)> {
        let id = *self.ids_by_task.get(&task)?;
        Some((id, self.prepared.get(&id)?))
    }

    /// Whether `id` is prepared here, and `shard` does not decide it. After an accepted rollback, a shard
    /// that was down can know another transaction by that id.
    pub fn awaits_other_shard(&self, id: TransactionId, shard: ShardId) -> bool {
        self.prepared
            .get(&id)
            .is_some_and(|prepared| find_deciding_shard(&prepared.proposal) != shard)
    }

    pub fn find_oldest_prepare(&self, deciding_shard: ShardId) -> Option<Lsn> {
        let prepares = self.prepared.values();
        let prepares = prepares.filter(|it| find_deciding_shard(&it.proposal) == deciding_shard);
        prepares.map(|prepared| prepared.own_prepare().position.lsn).min()
    }

    pub fn advance_resolved(&mut self, shard: ShardId, lsn: Lsn) {
        let known = self.resolved_below.entry(shard).or_default();
        *known = lsn.max(*known);
    }

    /// Whether the executed state rejects a vote for `id` that has no stored decision.
    pub fn is_retired(&self, id: TransactionId) -> bool {
        self.retired_below.get(&id.shard).is_some_and(|retired_below| id.lsn < *retired_below)
    }

    pub fn is_resolved(&self, shard: ShardId, prepare: Lsn) -> bool {
        self.resolved_below.get(&shard).is_some_and(|resolved_below| prepare < *resolved_below)
    }

    /// Yields the participants that may still need `decision`.
    pub fn iter_unresolved(&self, decision: &Decision) -> impl Iterator<Item = ShardId> {
        let unresolved = decision
            .prepares
            .iter()
            .filter(|prepare| !self.is_resolved(prepare.shard, prepare.position.lsn));
        unresolved.map(|prepare| prepare.shard)
    }

    /// Returns decisions that no participant needs any more.
    pub fn list_retirable(&self) -> Vec<TransactionId> {
        let retirable = self
            .decided
            .iter()
            .filter(|(_, decided)| self.iter_unresolved(&decided.decision).next().is_none());
        retirable.map(|(id, _)| *id).take(MAX_RETIRED_PER_ENTRY.get()).collect()
    }

    /// Replaces the decisions `ids` by the bounds that reject late votes for them.
    pub fn record_retirement(&mut self, draft: &mut DraftEntry, ids: &[TransactionId]) {
        for id in ids {
            let decided = self.decided.remove(id).expect("only a stored decision retires");
            draft.delete(&Key::new(Table::Decision).with_integer(decided.slot));
            self.decision_slots.free.push(decided.slot);
        }
        for shard in ids.iter().map(|id| id.shard).collect::<BTreeSet<_>>() {
            self.retired_below.insert(shard, self.resolved_below[&shard]);
            draft.put(
                &Key::new(Table::ResolvedBelow).with_integer(shard.0.into()),
                &self.resolved_below[&shard],
            );
        }
    }
}
