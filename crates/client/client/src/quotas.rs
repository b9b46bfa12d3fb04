//! Quotas. `docs/spec/quotas.md` specifies them.

use flushline_protocol::{
    MAX_QUOTAS_PER_CALL, Operation, QuotaAmount, QuotaId, QuotaLimits, QuotaStatus, ShardId,
    Success,
};
use futures_util::future::try_join_all;

use crate::operations::execute_typed;
use crate::{Client, Result};

impl Client {
    /// Stores the limits of `quota`. They hold once [`Self::get_quota`] shows `is_enforced`.
    ///
    /// # Errors
    /// `EPERM` unless the caller is root. `ENOSPC` if the cluster has too many quotas.
    pub async fn set_quota(&self, quota: QuotaId, limits: QuotaLimits) -> Result<()> {
        self.execute(Operation::SetQuota { quota, limits: Some(limits) }).await.map(drop)
    }

    /// Starts the removal of `quota`, which ends once [`Self::get_quota`] returns `None`.
    ///
    /// # Errors
    /// `EPERM` unless the caller is root. `ENOENT` if it does not exist.
    pub async fn remove_quota(&self, quota: QuotaId) -> Result<()> {
        self.execute(Operation::SetQuota { quota, limits: None }).await.map(drop)
    }

    pub async fn get_quota(&self, quota: QuotaId) -> Result<Option<QuotaStatus>> {
        Ok(self.read_quota_page(quota, 1).await?.pop().filter(|status| status.quota == quota))
    }

    pub async fn list_quotas(&self) -> Result<Vec<QuotaStatus>> {
        let (mut statuses, mut first) = (Vec::new(), QuotaId::User(0));
        loop {
            let mut page = self.read_quota_page(first, MAX_QUOTAS_PER_CALL).await?;
            // It starts the next page.
            let last = if page.len() == MAX_QUOTAS_PER_CALL { page.pop() } else { None };
            statuses.append(&mut page);
            let Some(last) = last else { return Ok(statuses) };
            first = last.quota;
        }
    }

    async fn read_quota_page(&self, first: QuotaId, limit: usize) -> Result<Vec<QuotaStatus>> {
        let operation = Operation::ListQuotas { first, limit: limit as u32 };
        Ok(execute_typed!(self, operation, Success::Quotas(statuses) => statuses).value)
    }

    /// Returns the usage of each of `quotas`, which need not have limits, summed over all shards. Returns `None` if the
    /// cluster has no quota, or if a shard is still counting its inodes.
    pub async fn get_quota_usage(&self, quotas: &[QuotaId]) -> Result<Option<Vec<QuotaAmount>>> {
        let (mut usages, shard_count) = (Vec::new(), self.fetch_shard_count().await?);
        for quotas in quotas.chunks(MAX_QUOTAS_PER_CALL) {
            let read_shard = async |shard| -> Result<_> {
                let operation = Operation::GetQuotaUsage { shard, quotas: quotas.to_vec() };
                Ok(execute_typed!(self, operation, Success::QuotaUsage(usages) => usages).value)
            };
            let mut sums = vec![QuotaAmount::ZERO; quotas.len()];
            for parts in try_join_all((0..shard_count).map(ShardId).map(read_shard)).await? {
                let Some(parts) = parts else { return Ok(None) };
                sums.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
            }
            usages.append(&mut sums);
        }
        Ok(Some(usages))
    }
}
