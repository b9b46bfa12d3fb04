//! Requests on records that no transaction touches: the changelog's consumers, file locks and quotas. They take no
//! locks and have no effects, so their replies are never provisional.

use flushline_faults::Mutant;
use flushline_protocol::{EntryLabel, Errno, Outcome, Success};

use super::RequestExecutor;
use crate::attempt::Attempt;
use crate::gate::{Dependency, Reply};
use crate::leader::state::draft::DraftEntry;
use crate::leader::state::evaluation::evaluate_call;
use crate::leader::wait::{TaskId, TaskResult};

impl RequestExecutor<'_> {
    #[cold]
    pub(super) fn run_direct_request(&mut self, task_id: TaskId, attempt: &Attempt) -> TaskResult {
        let (id, call) = (attempt.request.id, &attempt.request.call);
        // This checks only the caller and the arguments.
        let execution = evaluate_call(self.context, id, call, &[])?.execution;
        let validity = execution.expect("the call reads no object").result.map(drop);
        match call.operation.kind() {
            kind if kind.is_changelog() => self.run_changelog_request(attempt, validity),
            kind if kind.is_quota() => self.run_quota_request(attempt, validity),
            _ => self.run_file_lock_request(task_id, attempt, validity),
        }
    }

    /// Appends `draft` with the reply record of `attempt`, and replies once that is saved.
    pub(super) fn append_result(
        &mut self,
        attempt: &Attempt,
        mut draft: Box<DraftEntry>,
        result: Result<(), Errno>,
    ) {
        let (id, outcome) = (attempt.request.id, Outcome::from(result.map(|()| Success::Done)));
        let mut buffer = Vec::new();
        let outcome =
            self.state.sessions.record_reply(self.context, &mut draft, id, outcome, &mut buffer);
        let position = self.state.append_entry(self.context, &EntryLabel::Executed(id), draft);
        let reply = Reply { to: attempt, position: *position, outcome: &outcome };
        let dependency = Dependency::from(position).drop_if_active(Mutant::EarlyFileLockReply);
        self.context.gate.reply_when_saved(dependency, reply);
    }
}
