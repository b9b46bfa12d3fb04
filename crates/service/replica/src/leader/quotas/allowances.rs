//! Each shard's side of the protocol: it demands, adopts and returns allowances.

use std::time::Duration;

use flushline_namespace::quotas::{Account, Accounting, Allowance, QuotaKey};
use flushline_protocol::{
    ConnectionId, EntryLabel, GrantPurpose, InodeId, QUOTA_SHARD, QuotaAmount, QuotaGrant, QuotaId,
    QuotaLimits, QuotaMessage, QuotaReport, ReportPurpose,
};

use super::QuotaManager;
use crate::gate::Message;
use crate::leader::exchanges::Exchange;
use crate::leader::state::quotas::read_account;
use crate::leader::unsaved_entries::QuotaRelease;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// A recall waits this long after a grant, so that the calls which demanded it run first.
const MIN_ALLOWANCE_AGE: Duration = Duration::from_millis(5);

impl QuotaManager<'_> {
    /// Does nothing while an earlier demand for `quota` is unanswered.
    pub(super) fn send_demand(
        &mut self,
        quota: QuotaId,
        usage: QuotaAmount,
        allowance: Allowance,
        needed: QuotaAmount,
    ) {
        let ticket = self.create_ticket();
        let negotiation = self.state.quotas.negotiations.entry(quota).or_default();
        if negotiation.unanswered_demand.is_none() {
            negotiation.unanswered_demand = Some(ticket);
            let report =
                self.build_report(quota, usage, allowance, ReportPurpose::Demand(ticket, needed));
            self.send_message(QUOTA_SHARD, Some(Exchange::QuotaDemand(quota)), report);
        }
    }

    fn build_report(
        &self,
        quota: QuotaId,
        usage: QuotaAmount,
        Allowance { revision, version, amount, .. }: Allowance,
        purpose: ReportPurpose,
    ) -> QuotaMessage {
        let (position, usage) =
            (*self.context.node.executed_position(), self.add_reservations(quota, usage));
        QuotaMessage::Report(QuotaReport {
            quota,
            position,
            revision,
            version,
            allowance: amount,
            usage,
            purpose,
        })
    }

    pub(super) fn handle_grant(&mut self, task_id: TaskId, grant: &QuotaGrant) -> TaskResult {
        let QuotaGrant { quota, revision, version, .. } = *grant;
        let old = self.find_account(quota)?.allowance;
        let empty = |limits| Allowance { revision, limits, version, amount: QuotaAmount::ZERO };
        let new = match old {
            Some(old) if revision < old.revision => Some(old),
            Some(old) if revision == old.revision && grant.limits.is_some() => {
                Some(match version > old.version {
                    true => Allowance { version, amount: grant.allowance, ..old },
                    false => old,
                })
            }
            _ => grant.limits.map(empty),
        };
        self.write_allowance(quota, new)?;
        let negotiation = self.state.quotas.negotiations.entry(quota).or_default();
        if new != old {
            negotiation.grant_time =
                new.filter(|it| it.amount != QuotaAmount::ZERO).map(|_| self.context.now);
            negotiation.remainder = None;
            self.scheduler.wake_waiters(Wait::Allowance(quota));
        }
        match grant.purpose {
            GrantPurpose::Answer { demand, remainder } => {
                if negotiation.unanswered_demand.take_if(|ticket| *ticket == demand).is_some() {
                    let is_current = new.is_some_and(|it| it.revision == revision);
                    negotiation.remainder =
                        remainder.filter(|_| is_current).map(|it| (demand.number, it));
                    self.exchanges.end_exchange(Exchange::QuotaDemand(quota));
                    self.scheduler.wake_waiters(Wait::Allowance(quota));
                }
            }
            GrantPurpose::Recall(ticket) => {
                if negotiation
                    .grant_time
                    .is_some_and(|time| self.context.now - time < MIN_ALLOWANCE_AGE)
                {
                    return Err(Stop::Wait(Wait::Tick));
                }
                let accounting = self.state.quotas.accounting.get();
                if new.is_some() && accounting.is_some_and(|it| it.first_uncounted.is_some()) {
                    negotiation.deferred_recall = Some(*grant);
                    return Ok(());
                }
                if negotiation.recall_task.is_some_and(|(other_ticket, other)| {
                    other_ticket == ticket && self.scheduler.is_parked(other) && other != task_id
                }) {
                    return Ok(());
                }
                negotiation.recall_task = Some((ticket, task_id));
                // A quota starts without limits. If it is the first, the prepares have reserved nothing.
                match new.map(|it| it.limits == QuotaLimits::default()) {
                    Some(true) => self.wait_for_prepares(task_id, |_, _| true)?,
                    Some(false) => self.wait_for_prepared_reductions(task_id, quota)?,
                    None => {}
                }
                let usage = self.find_account(quota)?.usage;
                let returned = new.map(|it| Allowance { amount: QuotaAmount::ZERO, ..it });
                self.write_allowance(quota, returned)?;
                let returned = returned.unwrap_or(empty(QuotaLimits::default()));
                let report =
                    self.build_report(quota, usage, returned, ReportPurpose::Return(ticket));
                self.send_message(QUOTA_SHARD, None, report);
            }
        }
        if new.is_none() {
            self.state.quotas.negotiations.remove(&quota);
            self.exchanges.end_exchange(Exchange::QuotaDemand(quota));
        }
        Ok(())
    }

    /// Gives this shard an empty allowance for each of `quotas` that it lacks, and replies with those that it defines.
    /// Its first call that raises such a usage then asks for the limits.
    pub(super) fn add_quotas(
        &mut self,
        connection: ConnectionId,
        quotas: &[QuotaId],
    ) -> TaskResult {
        for &quota in quotas {
            if self.find_account(quota)?.allowance.is_none() {
                let limits = QuotaLimits { inodes: Some(0), bytes: Some(0) };
                self.write_allowance(quota, Some(Allowance { limits, ..Allowance::default() }))?;
            }
        }
        self.load_ledgers()?;
        let message =
            Message::Quotas(connection, self.state.quotas.ledgers.keys().copied().collect());
        let node = &mut self.context.node;
        let (round, entry) = (node.request_read_round(), node.executed_position());
        self.context.gate.send_when_confirmed_and_saved(round, entry.into(), message);
        Ok(())
    }

    pub(super) fn find_account(&mut self, quota: QuotaId) -> TaskResult<Account> {
        let store = self.context.node.store_mut();
        match self.state.quotas.read_accounting(store)? {
            Some(accounting) => read_account(store, accounting, quota),
            None => Ok(Account::default()),
        }
    }

    /// The first allowance of the shard starts the counting, and the removal of the last one ends it.
    fn write_allowance(&mut self, quota: QuotaId, allowance: Option<Allowance>) -> TaskResult {
        let account = self.find_account(quota)?;
        if account.allowance == allowance {
            return Ok(());
        }
        let accounting = self.state.quotas.read_accounting(self.context.node.store_mut())?;
        let mut draft = self.state.draft_entry(self.context, &[])?;
        let mut accounting = accounting.unwrap_or(Accounting {
            quota_count: 0,
            epoch: draft.position.lsn,
            first_uncounted: Some(InodeId(0)),
        });
        draft.write_account(quota, &Account { epoch: accounting.epoch, allowance, ..account });
        draft.quota_releases.push((quota, QuotaRelease::Allowance));
        if account.allowance.is_some() != allowance.is_some() {
            accounting.quota_count += u32::from(allowance.is_some());
            accounting.quota_count -= u32::from(allowance.is_none());
            draft.put(&QuotaKey::Accounting.encode(), &accounting);
        }
        self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        self.state.quotas.accounting.set(Some(accounting));
        self.resume_counting()
    }
}
