//! The requests that set, list and measure quotas.

use flushline_protocol::{Errno, Operation, Outcome, QuotaAmount, QuotaId, Success};

use super::RequestExecutor;
use super::reads::send_read_reply;
use crate::attempt::Attempt;
use crate::gate::Reply;
use crate::leader::state::quotas::read_account;
use crate::leader::wait::TaskResult;

impl RequestExecutor<'_> {
    /// Requires an operation of which [`flushline_protocol::OperationKind::is_quota`] holds.
    pub(super) fn run_quota_request(
        &mut self,
        attempt: &Attempt,
        validity: Result<(), Errno>,
    ) -> TaskResult {
        self.as_quota_manager().load_ledgers()?;
        let result = match &attempt.request.call.operation {
            &Operation::SetQuota { quota, limits } => {
                let mut draft = self.state.draft_entry(self.context, &[])?;
                let result = validity
                    .and_then(|()| self.as_quota_manager().set_quota(&mut draft, quota, limits));
                self.append_result(attempt, draft, result);
                return Ok(());
            }
            _ if let Err(errno) = validity => Err(errno),
            &Operation::ListQuotas { first, limit } => {
                Ok(Success::Quotas(self.as_quota_manager().list_quotas(first, limit as usize)))
            }
            Operation::GetQuotaUsage { quotas, .. } => {
                Ok(Success::QuotaUsage(self.read_usages(quotas)?))
            }
            operation => unreachable!("{} concerns no quota", operation.kind()),
        };
        let (position, outcome) = (*self.context.node.executed_position(), &Outcome::from(result));
        send_read_reply(self.context, Reply { to: attempt, position, outcome });
        Ok(())
    }

    fn read_usages(&mut self, quotas: &[QuotaId]) -> TaskResult<Option<Vec<QuotaAmount>>> {
        let store = self.context.node.store_mut();
        let accounting = self.state.quotas.read_accounting(store)?;
        let Some(accounting) = accounting.filter(|it| it.first_uncounted.is_none()) else {
            return Ok(None);
        };
        let usages = quotas.iter().map(|&quota| Ok(read_account(store, accounting, quota)?.usage));
        usages.collect::<TaskResult<_>>().map(Some)
    }
}
