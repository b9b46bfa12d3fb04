//! Keeps a transaction from taking locks while one of its later participants is down.
//!
//! Only the deciding shard can withdraw a prepare, so its locks could last for the whole outage. A new call has just
//! fetched from its participants, but one that has waited has not, and among the waiters for a popular
//! name there is one for every outage.

use std::time::Duration;

use flushline_protocol::{Proposal, Timestamp};

use super::participant::Participant;
use crate::leader::rules::route::list_later_shards;
use crate::leader::rules::striped_calls::{changes_all_stripes, find_time_change};
use crate::leader::scheduler::tasks::AvailabilityChecks;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// A shard that sent a message this recently counts as available.
const MAX_SILENCE: Duration = Duration::from_millis(50);
/// Each check can cost a task its queue position, so a slow network would otherwise starve it.
const MAX_CHECK_COUNT: u8 = 4;
impl Participant<'_> {
    /// Succeeds once every later participant of `proposal` has recently sent a message.
    pub fn wait_for_later_participants(
        &mut self,
        task_id: TaskId,
        proposal: &Proposal,
        checks: &mut AvailabilityChecks,
    ) -> TaskResult {
        let (now, max_silence) = (self.context.now, MAX_SILENCE + self.context.config.relay_delay);
        let has_fetched = find_time_change(&proposal.request).is_none();
        if has_fetched && Duration::from_millis(task_id.compute_age_ms(now)) < max_silence {
            return Ok(());
        }
        // Such locks block a whole directory, so a series of outages must not exhaust the checks.
        if changes_all_stripes(&proposal.locks) {
            let terms = self.exchanges.list_known_terms(list_later_shards(proposal));
            if terms != checks.terms {
                (checks.count, checks.terms) = (0, terms);
            }
        }
        let list_silent_shards = |start: Timestamp| {
            let mut shards = list_later_shards(proposal);
            let is_stale = |time| start - time > max_silence;
            shards.retain(|&mut shard| {
                self.exchanges.get_last_message_time(shard).is_none_or(is_stale)
            });
            shards
        };
        let mut silent_shards = checks.last_start.map_or(Default::default(), list_silent_shards);
        // While the task waited for one shard or for a lock, another shard may have failed.
        if silent_shards.is_empty()
            && checks.count < MAX_CHECK_COUNT
            && checks.last_start.is_none_or(|start| now - start > max_silence)
        {
            (checks.count, checks.last_start) = (checks.count + 1, Some(now));
            silent_shards = list_silent_shards(now);
        }
        for &shard in &silent_shards {
            self.exchanges.send_ping(self.context, shard);
            if self.exchanges.is_ping_overdue(self.context, shard) {
                self.scheduler.leave_lock_queues(self.context, task_id);
            }
        }
        silent_shards.first().map_or(Ok(()), |&shard| Err(Stop::Wait(Wait::Pong(shard))))
    }
}
