//! Enforces quotas with allowances. `docs/spec/quotas.md` has the promises.
//!
//! Invariants:
//! - Except for a replay, a shard raises a limited usage only up to its allowance.
//! - The quota shard reserves for each shard the greater of its allowance and its usage, and grants only what
//!   keeps the sum within the limit. It grants nothing until every shard has reported the present revision.
//! - Within one version a shard's allowance never grows, and reports are ordered by their positions. So a late or
//!   repeated message never makes the quota shard reserve too little.
//! - A message to another shard waits until the state that it describes is saved.
//! - A usage that justifies a refusal reflects every transaction that was decided before the refused call began.

mod admission;
mod allowances;
mod counting;
mod ledgers;

use flushline_faults::Mutant;
use flushline_protocol::{QuotaMessage, QuotaTicket, ShardId, TransactionMessage};

pub use self::admission::update_reservations;
use crate::context::ReplicaContext;
use crate::gate::Dependency;
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::{QuotaTask, Task};
use crate::leader::state::ExecutedState;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

pub struct QuotaManager<'a> {
    pub context: &'a mut ReplicaContext,
    pub state: &'a mut ExecutedState,
    pub scheduler: &'a mut Scheduler,
    pub exchanges: &'a mut Exchanges,
}

impl QuotaManager<'_> {
    pub fn run_task(&mut self, task_id: TaskId, task: &QuotaTask) -> TaskResult {
        // Its current disks may come back, so the shard changes nothing until the rollback is accepted.
        if self.state.rollback_detector.find_rollback().is_some() {
            return Err(Stop::Wait(Wait::PeerCheck));
        }
        match task {
            QuotaTask::Message(_, QuotaMessage::Grant(grant)) => self.handle_grant(task_id, grant),
            QuotaTask::Message(from, QuotaMessage::Report(report)) => {
                self.handle_report(*from, report)
            }
            QuotaTask::AdvanceLedger(quota) => self.advance_ledger(*quota),
            QuotaTask::CountInodes => self.count_inodes(),
            QuotaTask::AddQuotas(connection, quotas) => self.add_quotas(*connection, quotas),
        }
    }

    /// Resumes what an earlier leader has left unfinished. After a cache miss, the next cleanup repeats it.
    pub fn run_cleanup(&mut self) {
        if self.state.rollback_detector.find_rollback().is_none() {
            _ = self.resume_counting();
            _ = self.resume_ledgers();
        }
    }

    fn spawn_task(&mut self, task: QuotaTask) {
        self.scheduler.spawn_task(Task::Quota(Box::new(task)));
    }

    /// Its number exceeds that of every task that has arrived.
    fn create_ticket(&mut self) -> QuotaTicket {
        QuotaTicket { term: self.context.node.term(), number: self.scheduler.allocate_id().1 }
    }

    /// Repeats `message` until `exchange` ends. Without one, it is an answer, which a deposed leader must not give.
    fn send_message(&mut self, to: ShardId, exchange: Option<Exchange>, message: QuotaMessage) {
        if to == self.context.config.shard {
            // Whatever follows from it is later in the same log.
            return self.spawn_task(QuotaTask::Message(to, message));
        }
        let dependency =
            Dependency::Entry(message.position().lsn).drop_if_active(Mutant::EarlyAllowance);
        let (context, message) = (&mut *self.context, TransactionMessage::Quota(message));
        match exchange {
            Some(exchange) => {
                self.exchanges.send_until_answered(context, exchange, to, dependency, message)
            }
            None => self.exchanges.send_when_confirmed(context, to, dependency, message),
        }
    }
}
