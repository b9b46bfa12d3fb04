//! Keeps the accounts of quotas equal to the inodes, and holds the leader's memory for the module `quotas`.
//!
//! An account changes in the entry that changes an inode. While the shard knows no quota, nothing is written.

use std::cell::Cell;
use std::collections::BTreeMap;

use flushline_namespace::key::Key;
use flushline_namespace::quotas::{
    Account, Accounting, Charges, Definition, InodeUsage, QuotaKey, Share, find_charged_inode,
    list_charges,
};
use flushline_protocol::{
    Effect, InodeId, QuotaAmount, QuotaGrant, QuotaId, QuotaTicket, ShardId, Timestamp,
};
use flushline_store::Store;

use super::draft::DraftEntry;
use crate::context::ReplicaContext;
use crate::leader::executed_records::{read_record, read_value};
use crate::leader::unsaved_entries::QuotaRelease;
use crate::leader::wait::{TaskId, TaskResult};

#[derive(Default)]
pub struct Quotas {
    /// `None` until the record is read.
    pub accounting: Cell<Option<Accounting>>,
    pub is_counting: bool,
    /// Exceeds the task numbers of the prepares that earlier leaders have left.
    pub load_number: u64,
    /// The raises of the prepared transactions.
    pub reservations: BTreeMap<QuotaId, QuotaAmount>,
    pub negotiations: BTreeMap<QuotaId, Negotiation>,
    /// Only [`flushline_protocol::QUOTA_SHARD`] has any.
    pub ledgers: BTreeMap<QuotaId, Ledger>,
    /// The last key that was loaded into `ledgers`.
    pub last_loaded_key: Option<Key>,
    pub are_ledgers_loaded: bool,
}

/// A shard's exchange with the quota shard about one allowance.
#[derive(Default)]
pub struct Negotiation {
    pub unanswered_demand: Option<QuotaTicket>,
    /// The tasks up to this number arrived before the last demand whose answer had this remainder.
    pub remainder: Option<(u64, QuotaAmount)>,
    pub grant_time: Option<Timestamp>,
    /// It is answered once the shard has counted its inodes.
    pub deferred_recall: Option<QuotaGrant>,
    /// The latest recall, and the task that answers it. Repetitions do not wait beside that task.
    pub recall_task: Option<(QuotaTicket, TaskId)>,
}

/// One quota on the quota shard. `definition` and `shares` equal their records.
pub struct Ledger {
    pub definition: Definition,
    pub shares: BTreeMap<ShardId, Share>,
    pub round: Option<Round>,
    pub demands: BTreeMap<ShardId, Demand>,
}

/// A recall of the allowances of all shards.
pub struct Round {
    pub ticket: QuotaTicket,
    pub shard_count: u16,
    /// Of the shards that have answered.
    pub usages: BTreeMap<ShardId, QuotaAmount>,
}

#[derive(Clone, Copy)]
pub struct Demand {
    pub ticket: QuotaTicket,
    pub amount: QuotaAmount,
    /// Whether it arrived before the present round began.
    pub precedes_round: bool,
}

pub fn read_account(
    store: &mut Store,
    accounting: Accounting,
    quota: QuotaId,
) -> TaskResult<Account> {
    let account: Account =
        read_record(store, &QuotaKey::Account(quota).encode())?.unwrap_or_default();
    let usage = if account.epoch == accounting.epoch { account.usage } else { QuotaAmount::ZERO };
    Ok(Account { epoch: accounting.epoch, usage, ..account })
}

/// Lists the charges of `effects` for those inodes of this shard that pass `is_included`.
pub fn list_local_charges(
    context: &mut ReplicaContext,
    effects: &[Effect],
    is_included: impl Fn(InodeId) -> bool,
) -> TaskResult<Charges> {
    let (shard, store) = (context.config.shard, context.node.store_mut());
    let read_usage = |id| match read_value(store, &Key::for_inode(id))? {
        Some(value) => Ok(InodeUsage::decode(id, value)?),
        None => Ok(None),
    };
    list_charges(effects, |id| id.shard() == shard && is_included(id), read_usage)
}

impl DraftEntry {
    pub fn write_account(&mut self, quota: QuotaId, account: &Account) {
        let key = QuotaKey::Account(quota).encode();
        match account.usage == QuotaAmount::ZERO && account.allowance.is_none() {
            true => self.delete(&key),
            false => _ = self.put(&key, account),
        }
    }
}

impl Quotas {
    /// If this is true, the shard knows no quota. Otherwise only [`Self::read_accounting`] can tell.
    #[inline(always)]
    pub fn is_unused(&self) -> bool {
        self.accounting.get().is_some_and(|accounting| accounting.quota_count == 0)
    }

    /// Returns `None` if the shard knows no quota.
    pub fn read_accounting(&self, store: &mut Store) -> TaskResult<Option<Accounting>> {
        if self.accounting.get().is_none() {
            let accounting = read_record(store, &QuotaKey::Accounting.encode())?;
            self.accounting.set(Some(accounting.unwrap_or_default()));
        }
        Ok(self.accounting.get().filter(|accounting| accounting.quota_count > 0))
    }

    /// Voids all usages, which include the inodes that `discard-damage` has removed. The next cleanup starts the counting.
    /// The caller must append `draft` in the same step.
    pub fn restart_counting(&self, store: &mut Store, draft: &mut DraftEntry) -> TaskResult {
        if let Some(old) = self.read_accounting(store)? {
            let new =
                Accounting { epoch: draft.position.lsn, first_uncounted: Some(InodeId(0)), ..old };
            draft.put(&QuotaKey::Accounting.encode(), &new);
            self.accounting.set(Some(new));
        }
        Ok(())
    }

    /// Adds to `draft` the accounts that `effects` change.
    #[inline(always)]
    pub(super) fn record_effects(
        &self,
        context: &mut ReplicaContext,
        draft: &mut DraftEntry,
        effects: &[Effect],
    ) -> TaskResult {
        if self.is_unused() { Ok(()) } else { self.write_accounts(context, draft, effects) }
    }

    fn write_accounts(
        &self,
        context: &mut ReplicaContext,
        draft: &mut DraftEntry,
        effects: &[Effect],
    ) -> TaskResult {
        if effects.iter().all(|effect| find_charged_inode(effect).is_none()) {
            return Ok(());
        }
        let Some(accounting) = self.read_accounting(context.node.store_mut())? else {
            return Ok(());
        };
        let is_counted = |id| accounting.first_uncounted.is_none_or(|first| id < first);
        for charge in list_local_charges(context, effects, is_counted)? {
            let mut account = read_account(context.node.store_mut(), accounting, charge.quota)?;
            // `discard-damage` can remove an account.
            account.usage = (account.usage + charge.added).saturating_sub(charge.removed);
            draft.write_account(charge.quota, &account);
            let reduction = charge.removed.saturating_sub(charge.added);
            if account.allowance.is_some() && reduction != QuotaAmount::ZERO {
                draft.quota_releases.push((charge.quota, QuotaRelease::Reduction(reduction)));
            }
        }
        Ok(())
    }
}
