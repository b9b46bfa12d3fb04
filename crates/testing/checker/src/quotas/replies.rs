//! Compares the results of list_quotas and get_quota_usage with a shard's ledger.

use flushline_history::Completion;
use flushline_protocol::{
    LogPosition, Lsn, Operation, QuotaAmount, QuotaId, QuotaStatus, Success, Timestamp,
};

use super::ledger::Ledger;
use crate::Rule;
use crate::rule::Findings;

impl Ledger {
    /// Call it after the last entry. The check of reads reports those at a position that is not `is_committed`.
    pub fn check_reads(
        &mut self,
        is_committed: impl Fn(LogPosition) -> bool,
        findings: &mut Findings,
    ) {
        for request in std::mem::take(&mut self.reads) {
            let Some((time, Completion::Finished { position, result: Ok(success) })) =
                &request.completion
            else {
                continue;
            };
            if !is_committed(*position) || Some(position.lsn) < self.start_lsn {
                continue;
            }
            let result = match (&request.call.operation, success) {
                (&Operation::ListQuotas { first, limit }, Success::Quotas(page)) => {
                    self.check_page((*time, position.lsn), (first, limit as usize), page)
                }
                (Operation::GetQuotaUsage { quotas, .. }, Success::QuotaUsage(Some(usages))) => {
                    self.check_usages(position.lsn, quotas, usages)
                }
                (Operation::GetQuotaUsage { .. }, Success::QuotaUsage(None)) => Ok(()),
                _ => Err("returned the result of another operation".into()),
            };
            if let Err(predicate) = result {
                let shard = request.call.operation.origin_shard();
                findings.report_violation(Rule::WrongResult, *time, shard, || {
                    (format!("{} {predicate}", request.describe_call()), request.explain_exchange())
                });
            }
        }
    }

    fn check_usages(
        &self,
        lsn: Lsn,
        quotas: &[QuotaId],
        usages: &[QuotaAmount],
    ) -> Result<(), String> {
        let compute_usage = |quota| {
            let Some(account) = self.accounts.get(quota) else { return QuotaAmount::ZERO };
            let changes = &account.changes[..account.changes.partition_point(|it| it.lsn <= lsn)];
            let [inodes, bytes] = changes
                .last()
                .map_or(account.initial, |change| change.usage)
                .map(|amount| amount as u128);
            QuotaAmount { inodes, bytes }
        };
        let expected = Vec::from_iter(quotas.iter().map(compute_usage));
        (usages == expected)
            .then_some(())
            .ok_or_else(|| format!("returned {usages:?}, but the model gives {expected:?}"))
    }

    /// Also records the revisions that `page` shows as settled at `time`.
    fn check_page(
        &mut self,
        (time, lsn): (Timestamp, Lsn),
        (first, limit): (QuotaId, usize),
        page: &[QuotaStatus],
    ) -> Result<(), String> {
        let mut statuses = page.iter().peekable();
        for (&quota, revisions) in self.revisions.range_mut(first..) {
            if page.len() >= limit && statuses.peek().is_none() {
                break;
            }
            let Some(revision) = revisions.iter_mut().rfind(|it| it.lsn <= lsn) else { continue };
            let status = statuses.next_if(|status| status.quota == quota);
            let (actual, expected) = (status.and_then(|status| status.limits), revision.limits);
            if actual != expected {
                return Err(format!(
                    "returned {actual:?} for {quota}, but the model gives {expected:?}"
                ));
            }
            if status.is_none_or(|status| status.is_enforced && expected.is_some()) {
                revision.settled = Some(revision.settled.map_or(time, |settled| settled.min(time)));
            }
        }
        match statuses.next().or(page.get(limit)) {
            Some(status) => Err(format!("returned {}, which is not on that page", status.quota)),
            None => Ok(()),
        }
    }
}
