//! Tracks which workers of [jobs](crate::jobs) can submit their next operation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_client_core::Failure;
use flushline_protocol::{Success, Timestamp};

use crate::generator::{Effect, Submission};
use crate::group::Submitter;
use crate::jobs::JobState;
use crate::paths::PathAction;
use crate::targets::Targets;

/// A client can refuse an operation at once, so repeating one without a delay could loop forever.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WorkerId(u64);

/// A worker either has one pending operation or is in `ready`.
#[derive(Default)]
pub(crate) struct Workers {
    workers: BTreeMap<WorkerId, Worker>,
    ready: BTreeSet<(Timestamp, WorkerId)>,
    latest_id: WorkerId,
}

struct Worker {
    submitter: Submitter,
    state: JobState,
    has_pending_operation: bool,
}

impl Workers {
    pub fn start_worker(&mut self, now: Timestamp, submitter: Submitter, state: JobState) {
        self.latest_id.0 += 1;
        let worker = Worker { submitter, state, has_pending_operation: false };
        self.workers.insert(self.latest_id, worker);
        self.ready.insert((now, self.latest_id));
    }

    pub fn is_empty(&self) -> bool {
        self.workers.is_empty()
    }

    pub fn stop_group(&mut self, group_index: usize) {
        self.workers.retain(|_, worker| worker.submitter.group_index != group_index);
        self.ready.retain(|(_, id)| self.workers.contains_key(id));
    }

    /// The client at `client_index` was replaced, so its pending operations never return.
    pub fn handle_client_death(&mut self, now: Timestamp, client_index: usize) {
        for (&id, worker) in &mut self.workers {
            if worker.submitter.client_index == client_index
                && std::mem::take(&mut worker.has_pending_operation)
            {
                self.ready.insert((now, id));
            }
        }
    }

    pub fn apply_result(&mut self, now: Timestamp, id: WorkerId, result: Result<Success, Failure>) {
        if let Some(worker) = self.workers.get_mut(&id)
            && std::mem::take(&mut worker.has_pending_operation)
        {
            let has_executed = matches!(result, Ok(_) | Err(Failure::Errno(_)));
            worker.state.apply_result(result);
            let delay = if has_executed { worker.state.get_delay() } else { RETRY_DELAY };
            self.ready.insert((now + delay, id));
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.ready.first().map(|&(time, _)| time)
    }

    /// Takes a worker that is ready at `now`. It has no submission if it has finished.
    pub fn poll_worker(
        &mut self,
        now: Timestamp,
        targets: &mut Targets,
    ) -> Option<(Submitter, Option<Submission>)> {
        self.next_deadline().filter(|&deadline| deadline <= now)?;
        let (_, id) = self.ready.pop_first()?;
        let worker = self.workers.get_mut(&id).expect("a ready worker exists");
        let (submitter, submission) = (worker.submitter, worker.state.build_submission(targets));
        worker.has_pending_operation = true;
        if submission.is_none() {
            self.workers.remove(&id);
        }
        let attach_worker = |mut submission: Submission| {
            match &mut submission.effect {
                Effect::Path(operation) => operation.action = PathAction::Job(id),
                effect => *effect = Effect::Job(id),
            }
            submission
        };
        Some((submitter, submission.map(attach_worker)))
    }
}
