//! Decides whether a call fits in this shard's allowances.
//!
//! A participant checks the effects that it predicts, reserves their raises, and adds those to its vote as a fact.
//! So a new leader finds the reservation in the prepare, and the deciding shard aborts if the prediction was wrong.

use flushline_faults::Mutant;
use flushline_namespace::Execution;
use flushline_namespace::key::Key;
use flushline_namespace::quotas::{Allowance, Charges, InodeUsage, list_charges};
use flushline_protocol::{
    ClientId, Effect, Errno, Fact, InodeId, Object, Proposal, QuotaAmount, QuotaId, ReplyMode,
    Request, ShardId, codec,
};
use flushline_store::Store;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::QuotaManager;
use crate::leader::executed_records::read_value;
use crate::leader::state::evaluation::evaluate_call;
use crate::leader::state::quotas::{Quotas, list_local_charges, read_account};
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

type Raises = SmallVec<[(QuotaId, QuotaAmount); 3]>;

/// The value of an [`Object::Charges`].
#[derive(Serialize, Deserialize)]
struct QuotaVote {
    /// Nothing is reserved then.
    is_refused: bool,
    raises: Vec<(QuotaId, QuotaAmount)>,
}

fn list_raises(charges: Charges) -> Raises {
    let raises = charges.iter().map(|it| (it.quota, it.added.saturating_sub(it.removed)));
    raises.filter(|(_, raise)| *raise != QuotaAmount::ZERO).collect()
}

/// Returns the allowance that `raise` needs. A usage that it does not raise may be above its limit.
fn compute_needed(allowance: Allowance, usage: QuotaAmount, raise: QuotaAmount) -> QuotaAmount {
    let raise = allowance.limits.select_limited(raise);
    raise.combine_with(usage, |raise, usage| if raise > 0 { usage + raise } else { 0 })
}

fn decode_vote(fact: &Fact) -> Option<(ShardId, QuotaVote)> {
    let Object::Charges(shard) = fact.object else { return None };
    Some((shard, codec::decode(fact.value.as_deref()?).ok()?))
}

fn refuse_execution(execution: &mut Option<Execution>) {
    *execution = Some(Execution { result: Err(Errno::EDQUOT), effects: Vec::new() });
}

/// Adds the raises that `shard` has prepared for `proposal` to its reservations, or without `is_prepared` removes them.
#[inline]
pub fn update_reservations(
    quotas: &mut Quotas,
    shard: ShardId,
    proposal: &Proposal,
    is_prepared: bool,
) {
    let votes = proposal.facts.iter().filter_map(decode_vote);
    for (_, vote) in votes.filter(|(voter, vote)| *voter == shard && !vote.is_refused) {
        for (quota, raise) in vote.raises {
            let old = quotas.reservations.remove(&quota).unwrap_or_default();
            let new = if is_prepared { old + raise } else { old.saturating_sub(raise) };
            if new != QuotaAmount::ZERO && !Mutant::QuotaIgnoresPrepares.is_active() {
                quotas.reservations.insert(quota, new);
            }
        }
    }
}

impl QuotaManager<'_> {
    /// Turns `execution` into `EDQUOT` if its effects on this shard exceed a quota.
    #[inline(always)]
    pub fn admit_execution(
        &mut self,
        task_id: TaskId,
        request: &Request,
        execution: &mut Option<Execution>,
    ) -> TaskResult {
        if !self.state.quotas.is_unused()
            && let Some(Execution { effects, .. }) = execution
            && self.is_refused(task_id, request, effects)?
        {
            refuse_execution(execution);
        }
        Ok(())
    }

    fn is_refused(
        &mut self,
        task_id: TaskId,
        request: &Request,
        effects: &[Effect],
    ) -> TaskResult<bool> {
        let raises = list_raises(list_local_charges(self.context, effects, |_| true)?);
        self.exceeds_quota(task_id, request, &raises)
    }

    /// Like [`Self::admit_execution`] on the deciding shard. It drops `execution` if a participant has checked other raises.
    pub fn admit_decision(
        &mut self,
        task_id: TaskId,
        proposal: &Proposal,
        execution: &mut Option<Execution>,
    ) -> TaskResult {
        for (shard, vote) in proposal.facts.iter().filter_map(decode_vote) {
            let Some(Execution { effects, .. }) = execution else { break };
            let read_usage = |id| {
                let fact = proposal.facts.iter().find(|fact| fact.object == Object::Inode(id));
                let value = fact.and_then(|fact| fact.value.as_deref());
                value.map_or(Ok(None), |value| InodeUsage::decode(id, value))
            };
            let raises = list_raises(list_charges(effects, |id| id.shard() == shard, read_usage)?);
            if raises.is_empty() {
                continue;
            } else if *raises != *vote.raises {
                *execution = None;
            } else if vote.is_refused {
                refuse_execution(execution);
            }
        }
        self.admit_execution(task_id, &proposal.request, execution)
    }

    /// Returns the fact that `vote` needs if this shard knows a quota.
    pub fn admit_prepare(&mut self, task_id: TaskId, vote: &Proposal) -> TaskResult<Option<Fact>> {
        if self.state.quotas.read_accounting(self.context.node.store_mut())?.is_none() {
            return Ok(None);
        }
        let Proposal { request, facts, .. } = vote;
        let execution = evaluate_call(self.context, request.id, &request.call, facts)?.execution;
        let effects = execution.map_or(Vec::new(), |execution| execution.effects);
        let raises = list_raises(list_local_charges(self.context, &effects, |_| true)?);
        let is_refused = self.exceeds_quota(task_id, request, &raises)?;
        let value = codec::encode(&QuotaVote { is_refused, raises: raises.into_vec() });
        Ok(Some(Fact {
            object: Object::Charges(self.context.config.shard),
            value: Some(value.into()),
        }))
    }

    /// Waits until all of `raises` fit in their allowances, or one is known to exceed its limit.
    fn exceeds_quota(
        &mut self,
        task_id: TaskId,
        request: &Request,
        raises: &Raises,
    ) -> TaskResult<bool> {
        // An earlier leader admitted a replayed mutation, and an error would now lose it.
        if raises.is_empty() || matches!(request.mode, ReplyMode::Replay { .. }) {
            return Ok(false);
        }
        let store = self.context.node.store_mut();
        let Some(accounting) = self.state.quotas.read_accounting(store)? else { return Ok(false) };
        let mut shortfalls = Vec::new();
        for &(quota, raise) in raises {
            let account = read_account(self.context.node.store_mut(), accounting, quota)?;
            let Some(allowance) = account.allowance else { continue };
            let needed =
                compute_needed(allowance, self.add_reservations(quota, account.usage), raise);
            if accounting.first_uncounted.is_some() && needed != QuotaAmount::ZERO {
                return Err(Stop::Wait(Wait::Tick));
            } else if needed.fits_in(allowance.amount) {
                continue;
            }
            let remainder = self.state.quotas.negotiations.get(&quota).and_then(|it| it.remainder);
            if remainder.is_some_and(|(number, left)| {
                (task_id.1 < number || Mutant::QuotaUsesOldRemainder.is_active())
                    && !needed.fits_in(left)
            }) {
                self.wait_for_prepared_reductions(task_id, quota)?;
                return Ok(true);
            }
            shortfalls.push((quota, account.usage, allowance, needed));
        }
        let Some(&(first_quota, ..)) = shortfalls.first() else { return Ok(false) };
        for (quota, usage, allowance, needed) in shortfalls {
            self.send_demand(quota, usage, allowance, needed);
        }
        Err(Stop::Wait(Wait::Allowance(first_quota)))
    }

    /// Waits for the transactions that were prepared before the task arrived, and write an inode that `is_relevant`.
    /// Their calls may have returned. An undecided one is wounded, like any that blocks a task.
    pub(super) fn wait_for_prepares(
        &mut self,
        task_id: TaskId,
        is_relevant: impl Fn(&mut Store, InodeId) -> bool,
    ) -> TaskResult {
        let (store, end) =
            (self.context.node.store_mut(), task_id.1.max(self.state.quotas.load_number));
        let mut inodes = self.scheduler.locks.iter_written_inodes();
        match inodes.find(|&(holder, id)| holder.1 < end && is_relevant(store, id)) {
            Some((holder, _)) => Err(Stop::Wait(Wait::Resolution(holder))),
            None => Ok(()),
        }
    }

    /// Like [`Self::wait_for_prepares`], for those that may lower the usage of `quota` on this shard.
    pub(super) fn wait_for_prepared_reductions(
        &mut self,
        task_id: TaskId,
        quota: QuotaId,
    ) -> TaskResult {
        if Mutant::RefusalIgnoresPreparedReduction.is_active() {
            return Ok(());
        }
        // After a cache miss it waits too, because a small cache may never have all these inodes at once.
        self.wait_for_prepares(task_id, |store, id| match read_value(store, &Key::for_inode(id)) {
            Ok(None) => false,
            Ok(Some(value)) => InodeUsage::decode(id, value).is_ok_and(|usage| {
                usage.is_some_and(|it| it.iter_quotas().any(|other| other == quota))
            }),
            Err(_) => true,
        })
    }

    /// Whether the admitted `effects` would be admitted without the unsaved entries that `client` does not replay.
    #[inline]
    pub fn is_admission_independent(
        &mut self,
        client: ClientId,
        effects: &[Effect],
    ) -> TaskResult<bool> {
        if !self.state.unsaved_entries.has_quota_releases()
            || Mutant::ProvisionalSpendsUnsavedQuota.is_active()
        {
            return Ok(true);
        }
        for (quota, raise) in list_raises(list_local_charges(self.context, effects, |_| true)?) {
            let account = self.find_account(quota)?;
            let usage = self.add_reservations(quota, account.usage);
            let fits_with = |reductions| {
                account.allowance.is_none_or(|it| {
                    compute_needed(it, usage + reductions, raise).fits_in(it.amount)
                })
            };
            if !self.state.unsaved_entries.is_quota_independent(client, quota, fits_with) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn add_reservations(&self, quota: QuotaId, usage: QuotaAmount) -> QuotaAmount {
        usage + self.state.quotas.reservations.get(&quota).copied().unwrap_or_default()
    }
}
