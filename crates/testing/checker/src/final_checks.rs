//! The checks that need the whole history, and the assembly of the report.

use flushline_faults::Promise;
use flushline_history::Source;
use flushline_protocol::ShardId;

use crate::audit::TransactionAudit;
use crate::backups::check_backups;
use crate::router::Router;
use crate::rule::Findings;
use crate::shard::ShardChecker;
use crate::spill::SpillContext;
use crate::tree::check_tree;
use crate::workers::Workers;
use crate::{
    Actor, BackupCounts, CheckReport, Config, CrashSummary, Measurements, Rule, Step, Violation,
};

/// The stages after their last batch.
pub(crate) struct FinalChecks {
    pub config: Config,
    pub workers: Workers,
    pub spill: SpillContext,
    pub router: Router,
    pub shards: Vec<ShardChecker>,
    pub transactions: TransactionAudit,
    pub findings: Findings,
    pub is_incomplete: bool,
}

impl FinalChecks {
    pub fn build_report(mut self) -> CheckReport {
        let backups = self.check_final_state();
        let measurements = Measurements { backups, ..self.take_measurements() };
        let mut violations = self.take_violations();
        for violation in &mut violations {
            self.add_context(violation, &measurements.crashes);
        }
        // Freeing a large model on one thread would delay the verdict.
        let mut shards: Vec<_> = self.shards.into_iter().map(Some).collect();
        self.workers.map_items(&mut shards, |shard| *shard = None);
        let fired_crash_points = self.router.fired_crash_points;
        CheckReport { violations, gaps: self.findings.gaps, measurements, fired_crash_points }
    }

    fn check_final_state(&mut self) -> BackupCounts {
        // A run that samples its faults, or ends early, does not add every shard.
        let shard_count = self.config.initial_shard_count + self.router.added_shard_count;
        let Router { final_statuses: statuses, clients, .. } = &self.router;
        let lacks_entries = |shard: &ShardChecker| {
            shard.log.has_gap()
                || shard.log.last_lsn < statuses.get_frontier(shard.executor.model.state.shard)
        };
        if let Some(index) = self.shards.iter().position(lacks_entries) {
            self.is_incomplete = true;
            self.findings
                .report_gap(format!("no replica of s{index} recorded some committed entries"));
        }
        if !self.shards.iter().any(|shard| shard.log.is_divergent) {
            self.transactions
                .check_remainder(self.router.now, |shard| statuses.claims_nothing_in_doubt(shard));
        }
        self.router.freezes.check_freezes(self.config.clock_uncertainty, &mut self.findings);
        let is_drained = self.shards.iter().all(|shard| shard.executor.is_drained());
        if !is_drained && !self.spill.has_error() {
            let reason = "re-execution ended at a violation or an unresolved transaction, so later \
                          results and the final scans are unchecked";
            self.findings.report_gap(reason.into());
        }
        for shard in (0..shard_count).map(ShardId) {
            statuses.check_shard(shard, &mut self.findings);
        }
        let mut backups = BackupCounts::default();
        // A result after the end of an incomplete log has nothing to be compared with.
        if is_drained && !self.shards.iter().any(lacks_entries) {
            let mut parts = self.workers.map_items(&mut self.shards, |shard| {
                let id = shard.executor.model.state.shard;
                if id.0 >= shard_count {
                    return Findings::default();
                }
                shard.check_final_state(statuses.list_members(id), clients.get_max_reply_count(id))
            });
            let states: Vec<_> =
                self.shards.iter().map(|shard| &shard.executor.model.state).collect();
            let (uncertainty, mut findings) =
                (self.config.clock_uncertainty, self.check_evictions());
            backups = check_backups(&self.router.backups, &self.shards, uncertainty, &mut findings);
            self.check_subscriptions(&mut findings);
            parts.push(findings);
            parts.push(check_tree(&states, self.router.now, &self.workers));
            if !self.spill.has_error() {
                parts.into_iter().for_each(|part| self.findings.merge_findings(part));
            }
        }
        if let Some(error) = self.spill.get_error() {
            let consequence = "later results, later crashes and the final scans are unchecked";
            self.findings.report_gap(format!("{error}, so {consequence}"));
        }
        backups
    }

    /// A subscription ends with its connection. Only a fault can hide that end from the server.
    fn check_subscriptions(&self, findings: &mut Findings) {
        let undisturbed_since = self.router.faults.get_latest_end().unwrap_or_default();
        for &(time, replica, count) in &self.router.subscription_counts {
            let Some(shard) = self.shards.get(usize::from(replica.shard.0)) else { continue };
            let allowed_count =
                shard.executor.notices.subscriptions.count_renewed_before(undisturbed_since);
            if count > allowed_count {
                let step = Step::new(
                    time,
                    Actor::Server(replica),
                    format!("keeps {count} subscriptions of closed connections"),
                );
                let reason = format!("but faults can account for only {allowed_count}");
                findings.report_step(Rule::NotIdle, replica.shard, step, &reason, []);
            }
        }
    }

    /// A live client keeps its session, unless an operator or an outage ends it. A dead one loses it.
    fn check_evictions(&self) -> Findings {
        let mut findings = Findings::default();
        for (client, eviction) in &self.router.clients.evictions {
            let is_justified =
                self.shards.iter().map(|shard| &shard.executor.sessions).any(|sessions| {
                    let has_ended =
                        sessions.has_released || sessions.evicted_clients.contains_key(client);
                    sessions.requested_evictions.contains(client)
                        || has_ended && eviction.was_disturbed
                });
            if !is_justified {
                let step = Step::new(eviction.time, Actor::Client(*client), "reports its eviction");
                let reason =
                    "although nobody asked for it and no shard ended the session after a fault";
                findings.report_step(Rule::UnjustifiedEviction, None, step, reason, []);
            }
        }
        let end = self.router.final_statuses.get_load_end().unwrap_or_default();
        for ShardChecker { executor, .. } in &self.shards {
            if let Some(client) = executor.find_abandoned_owner(end) {
                let shard = executor.model.state.shard;
                let step =
                    Step::new(end, Actor::Shard(shard), format!("keeps handles of c{client}"));
                findings.report_step(
                    Rule::NotIdle,
                    shard,
                    step,
                    "which has long been evicted or silent",
                    [],
                );
            }
        }
        findings
    }

    fn take_measurements(&mut self) -> Measurements {
        let mut measurements = self.router.take_measurements();
        for shard in &self.shards {
            measurements.operations.add_counts(&shard.executor.verdicts.counts);
        }
        measurements
    }

    fn take_violations(&mut self) -> Vec<Violation> {
        let shards = self.shards.iter_mut();
        let parts =
            shards.flat_map(|shard| [&mut shard.findings, &mut shard.executor.verdicts.findings]);
        for part in
            parts.chain([&mut self.router.clients.findings, &mut self.transactions.findings])
        {
            self.findings.merge_findings(std::mem::take(part));
        }
        let mut violations = self.findings.take_violations();
        if self.is_incomplete {
            // Every stream that exists is complete up to its last record.
            let streams =
                self.router.stream_ends.iter().filter(|(source, _)| **source != Source::Harness);
            let complete_until = streams.map(|(_, &end)| end).min().unwrap_or_default();
            violations.retain(|violation| {
                let is_before_loss =
                    violation.time + self.config.clock_uncertainty < complete_until;
                violation.rule.needs_no_other_record()
                    || (is_before_loss && !violation.rule.needs_every_stream())
            });
        }
        violations
    }

    /// Adds the faults and the crash that preceded `violation` on its shard.
    fn add_context(&self, violation: &mut Violation, crashes: &[CrashSummary]) {
        let Some(shard) = violation.shard else { return };
        let is_earlier =
            |crash: &&CrashSummary| crash.replica.shard == shard && crash.time <= violation.time;
        // These rules concern one disk, which is named by their last step.
        let is_local =
            violation.rule == Rule::WrongRecovery || violation.promise == Promise::Reachability;
        let actor = violation.evidence.last().map(|step| step.actor).filter(|_| is_local);
        let earlier = crashes.iter().filter(is_earlier).filter(|crash| {
            actor.is_none_or(|actor| {
                [Actor::Server(crash.replica), Actor::Disk(crash.replica)].contains(&actor)
            })
        });
        violation.crash = earlier.max_by_key(|crash| (crash.time, !crash.is_reachable)).cloned();
        let start = violation.evidence.first().map_or(violation.time, |step| step.time);
        let mut evidence = self.router.faults.explain_actions(shard, start..=violation.time);
        evidence.append(&mut violation.evidence);
        evidence.sort_by_key(|step| step.time);
        violation.evidence = evidence;
    }
}
