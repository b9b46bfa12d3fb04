//! Gives added shards the permanent evictions of the others, and the consumers of the changelog.
//!
//! An eviction that overlaps the copy is not lost: its command reads the shard count again at its end.

use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, CURSOR_SHARD, ClientId, Name, REVOCATION_DELAY, ShardId,
    is_data_consumer,
};
use flushline_transport::read_running_clock;

use super::Deployment;
use crate::AgentError;
use crate::message::BRIEF_TIMEOUT;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A shard looks for locks to release twice a second.
const RECLAIM_DURATION: Duration = Duration::from_secs(1);

impl Deployment {
    /// Repeats on `added_shards` the evictions of any one earlier shard. `timeout` limits each request.
    pub(super) fn copy_evictions(
        &self,
        added_shards: Range<u16>,
        timeout: Duration,
    ) -> Result<(), AgentError> {
        let mut next_start = (!added_shards.is_empty()).then_some(ClientId(0));
        while let Some(start) = next_start {
            let request = AdminRequest::ListEvictions { start };
            let AdminReply::Evictions(page) =
                self.call_any_leader(0..added_shards.start, &request, timeout)?
            else {
                return Err(AgentError::Failed(format!("{request:?} got a reply of another kind")));
            };
            for client in page.clients {
                for shard in added_shards.clone() {
                    let request = AdminRequest::EvictClient(client);
                    self.call_any_leader(shard..shard + 1, &request, timeout)?;
                }
            }
            next_start = page.next_start;
        }
        Ok(())
    }

    /// Registers on `added_shards` the consumers of [`CURSOR_SHARD`].
    pub(super) fn copy_consumers(
        &self,
        added_shards: Range<u16>,
        timeout: Duration,
    ) -> Result<(), AgentError> {
        match self.add_consumers(CURSOR_SHARD.0, Vec::new(), timeout)? {
            names if names.is_empty() => Ok(()),
            names => added_shards
                .into_iter()
                .try_for_each(|shard| self.add_consumers(shard, names.clone(), timeout).map(drop)),
        }
    }

    /// Returns all consumers of `shard`.
    fn add_consumers(
        &self,
        shard: u16,
        names: Vec<Name>,
        timeout: Duration,
    ) -> Result<Vec<Name>, AgentError> {
        match self.call_any_leader(shard..shard + 1, &AdminRequest::AddConsumers(names), timeout)? {
            AdminReply::Consumers(names) => Ok(names),
            _ => Err(AgentError::Failed("AddConsumers got a reply of another kind".into())),
        }
    }

    /// Returns how long a mount may go on using the data directory after every shard has evicted or fenced it, and
    /// until the shards have released its locks. Without an answer within `timeout`, it assumes a data directory.
    pub fn get_revocation_delay(&self, timeout: Duration) -> Duration {
        match self.add_consumers(CURSOR_SHARD.0, Vec::new(), timeout) {
            Ok(names) if !names.iter().any(is_data_consumer) => Duration::ZERO,
            _ => REVOCATION_DELAY + RECLAIM_DURATION,
        }
    }

    /// Makes `added_shards` ask for allowances of the quotas that exist.
    pub(super) fn copy_quotas(
        &self,
        added_shards: Range<u16>,
        timeout: Duration,
    ) -> Result<(), AgentError> {
        let add_quotas = |shard: u16, quotas| {
            self.call_any_leader(shard..shard + 1, &AdminRequest::AddQuotas(quotas), timeout)
        };
        let AdminReply::Quotas(quotas) = add_quotas(flushline_protocol::QUOTA_SHARD.0, Vec::new())?
        else {
            return Err(AgentError::Failed("AddQuotas got a reply of another kind".into()));
        };
        for shard in added_shards {
            for quotas in quotas.chunks(flushline_protocol::MAX_QUOTAS_PER_CALL) {
                add_quotas(shard, quotas.to_vec())?;
            }
        }
        Ok(())
    }

    /// Returns the first reply from a replica of `shards` that is no refusal.
    fn call_any_leader(
        &self,
        shards: Range<u16>,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Result<AdminReply, AgentError> {
        let (deadline, state) = (read_running_clock() + timeout, self.get_state());
        loop {
            for shard in shards.clone().map(ShardId) {
                let members = state.topology.list_members(shard);
                let mut replies = self.call_servers(members, request, BRIEF_TIMEOUT)?.into_values();
                if let Some(reply) = replies.find(|reply| !matches!(reply, AdminReply::Refused(_)))
                {
                    return Ok(reply);
                }
            }
            if read_running_clock() >= deadline {
                return Err(AgentError::Failed(format!(
                    "no leader of the shards {shards:?} answered {request:?} within {timeout:?}, so the \
                     added shards lack evictions or changelog consumers and stay closed; repeat the command"
                )));
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
