//! Refuses the mutations that wait too long behind other transactions, so that they do not time out.
//!
//! A refusal is a reply record, like a cancellation, so no copy of its request can execute later. Only the time in
//! which older requests finish counts. An outage or a leaked lock therefore causes no refusal.

use std::time::Duration;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{ReplyMode, TransactionMessage};

use super::{CLEANUP_INTERVAL, Leader};
use crate::context::ReplicaContext;
use crate::gate::Dependency;
use crate::leader::exchanges::Exchange;
use crate::leader::wait::TaskId;

/// Less than half of the timeouts of campaigns and clients, because a refusal may have to wait for a wound.
const MAX_BACKLOG_MS: Limit<u64> = Limit::new(LimitName::TransactionBacklogMs, 8000);
/// A backlog with many origins moves only now and then on each of them.
const PROGRESS_INTERVAL_COUNT: usize = 4;

/// The oldest parked request that has finished in each of the last cleanup intervals, latest first.
#[derive(Default)]
pub struct BacklogProgress([Option<TaskId>; PROGRESS_INTERVAL_COUNT]);

impl BacklogProgress {
    pub fn record_finish(&mut self, task: TaskId) {
        self.0[0] = Some(self.0[0].map_or(task, |oldest| oldest.min(task)));
    }

    /// Returns the oldest request that has recently finished.
    fn start_interval(&mut self) -> Option<TaskId> {
        let oldest = self.0.iter().flatten().min().copied();
        self.0.rotate_right(1);
        self.0[0] = None;
        oldest
    }
}

impl Leader {
    /// Runs once in each cleanup interval.
    pub(super) fn shed_backlog(&mut self, context: &mut ReplicaContext) {
        let Some(finished) = self.backlog_progress.start_interval() else { return };
        let mut refused = Vec::new();
        for (task_id, task) in self.scheduler.iter_parked_requests_mut() {
            let request = &task.attempt.request;
            let may_refuse = !matches!(request.mode, ReplyMode::Replay { .. } | ReplyMode::Cancel);
            let Some(prediction) = task.prediction.as_mut().filter(|it| !it.is_refused) else {
                continue;
            };
            if may_refuse && task_id > finished {
                prediction.backlog_duration += CLEANUP_INTERVAL;
                prediction.is_refused =
                    prediction.backlog_duration >= Duration::from_millis(MAX_BACKLOG_MS.get());
                refused.extend(prediction.is_refused.then_some((
                    task_id,
                    request.id,
                    prediction.attempt,
                )));
            }
        }
        refused.sort_unstable();
        for (task_id, request, attempt) in refused {
            if let Some(shard) = self.exchanges.get_destination(Exchange::Request(request)) {
                let message = TransactionMessage::Withdraw { request, attempt };
                self.exchanges.send_once(context, shard, Dependency::None, message);
            }
            self.exchanges.end_exchange(Exchange::Request(request));
            self.as_participant(context).withdraw_votes(request);
            self.scheduler.wake_task(task_id);
        }
    }
}
