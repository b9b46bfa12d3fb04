//! Decides when a shard has failed to recover, and when a server had no reason to exit.

use std::time::Duration;

use flushline_checker::{Actor, Rule, Step, Violation};
use flushline_faults::{ExitCause, ProcessExit};
use flushline_protocol::{ReplicaId, ShardId, Timestamp};

use super::Scheduler;
use super::interpreter::RunningFault;
use super::monitor::ReplicaMonitor;
use crate::{Campaign, ExitVerdict, RecoveryPath, judge_exit};

/// The delay before a process that exited after a disk fault is started again.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// A recovery that still progresses after this many timeouts ends the run without a verdict.
const MAX_RECOVERY_TIMEOUT_COUNT: f64 = 20.0;

/// Returns the time that a correct shard may need without visible progress: its own timeouts, and
/// the flushes and round trips of a restart and several elections.
pub(super) fn compute_min_recovery_timeout(campaign: &Campaign) -> Duration {
    (30 * campaign.build_checker_config(Duration::ZERO).hop_time).max(Duration::from_secs(3))
}

impl Scheduler {
    pub(super) fn handle_exit(&mut self, now: Timestamp, replica: ReplicaId, exit: ProcessExit) {
        // A kill is an external fault, after which the agent starts the server again.
        if self.config.external_faults && exit.cause == ExitCause::Killed {
            return;
        }
        for record in self.running.iter_mut().map(|fault| &mut fault.record) {
            record.exit_count += u64::from(record.targets.contains(&replica));
        }
        let member = self.context.monitor.get_shard(replica.shard).find_member(replica.index);
        match judge_exit(replica, &exit, member.is_some_and(ReplicaMonitor::has_reason_to_exit)) {
            ExitVerdict::Expected => {
                let monitor = self.context.monitor.get_replica_mut(replica);
                monitor.has_pending_flush_failure = false;
                monitor.restart_time = Some(now + RESTART_DELAY);
                self.context.count_recovery_path(RecoveryPath::IoErrorRestart);
            }
            ExitVerdict::Inconclusive { reason } => {
                _ = self.report.abort_reason.get_or_insert(reason)
            }
            ExitVerdict::Violation => {
                let message = format!("{replica} exited unexpectedly: {exit}");
                self.report_violation(now, replica.shard, Rule::ServerExit, message);
            }
        }
        self.context.monitor.get_shard_mut(replica.shard).discard_statuses(now);
    }

    /// The timeout of a shard runs while no fault is acting on it and no replica is catching up.
    pub(super) fn check_recovery_timeouts(&mut self) {
        let (now, timeout_s) = (self.now, self.config.recovery_timeout_s);
        for shard in self.cluster.list_shards() {
            let monitor = self.context.monitor.get_shard(shard);
            if monitor.is_healthy {
                continue;
            }
            let faults = self.running.iter().filter(|fault| fault.terms.contains_key(&shard));
            let starts = faults.clone().map(|fault| fault.get_recovery_start().unwrap_or(now));
            let start = starts.fold(monitor.stable_since, Timestamp::max);
            let elapsed_s = (now - start).as_secs_f64();
            if (now - start.max(monitor.progress_time)).as_secs_f64() > timeout_s {
                let mut message = format!(
                    "shard {shard} did not recover, and made no progress for {timeout_s} s"
                );
                for RunningFault { record, .. } in faults {
                    message += &format!("; fault {}: {}", record.id, record.description);
                }
                if timeout_s >= self.min_recovery_timeout.as_secs_f64() {
                    self.report_violation(now, shard, Rule::RecoveryTimeout, message);
                } else {
                    let minimum = self.min_recovery_timeout;
                    message += &format!(
                        "; with these latencies, schedule.recovery_timeout_s must be at least {minimum:.1?} to prove a violation"
                    );
                    self.report.abort_reason.get_or_insert(message);
                }
            } else if elapsed_s > MAX_RECOVERY_TIMEOUT_COUNT * timeout_s {
                let reason = format!("shard {shard} was still catching up after {elapsed_s:.0} s");
                self.report.abort_reason.get_or_insert(reason);
            }
        }
    }

    /// Shards that keep losing their leader by themselves would otherwise make the run endless.
    pub(super) fn check_queue_progress(&mut self) {
        let is_waiting =
            self.queue.front().is_some_and(|fault| fault.due_offset <= Some(self.get_load_time()));
        if !is_waiting || !self.has_started || !self.running.is_empty() {
            self.activity_time = self.now;
        }
        let idle_s = (self.now - self.activity_time).as_secs_f64();
        // A shard that stays unhealthy is left to its recovery timeout.
        if idle_s > self.config.min_healthy_s + self.config.recovery_timeout_s
            && self.is_cluster_healthy()
        {
            let reason = format!(
                "no fault could start for {idle_s:.0} s, because its shards did not stay healthy"
            );
            self.report.abort_reason.get_or_insert(reason);
        }
    }

    fn report_violation(&mut self, time: Timestamp, shard: ShardId, rule: Rule, message: String) {
        if let Some(first) =
            self.report.violations.iter_mut().find(|violation| violation.rule == rule)
        {
            first.occurrence_count += 1;
            return;
        }
        let evidence = self.context.monitor.get_shard(shard).iter_members().map(|replica| Step {
            time,
            actor: Actor::Server(replica.id),
            peer: None,
            text: replica.describe_status(),
        });
        self.report.violations.push(Violation {
            shard: Some(shard),
            evidence: evidence.collect(),
            ..Violation::new(rule, time, message)
        });
    }
}
