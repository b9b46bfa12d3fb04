//! The checks that need the whole history, and the assembly of the report.

use std::sync::Arc;

use flushline_faults::Promise;
use flushline_history::{InitialNamespace, Source};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use serde::{Deserialize, Serialize};

use crate::backups::check_backups;
use crate::clients::Eviction;
use crate::final_state::ShardSummary;
use crate::model::ShardState;
use crate::quotas::check_quotas;
use crate::router::Router;
use crate::rule::Findings;
use crate::spill::SpillContext;
use crate::{
    Actor, BackupCounts, CheckReport, Config, CrashSummary, Expiry, Measurements, Rule, Step,
    Violation,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeSummary {
    pub shards: Vec<ShardSummary>,
    /// About the final state. They are invalid if any node has a `spill_error`.
    pub findings: Findings,
    pub spill_error: Option<String>,
}

/// The coordinator after the last window.
pub(crate) struct FinalChecks {
    pub config: Config,
    /// Without the shards that the run did not add.
    pub shard_count: u16,
    pub initial: Arc<dyn InitialNamespace>,
    pub spill: SpillContext,
    pub router: Router,
    /// Indexed by shard.
    pub shards: Vec<ShardSummary>,
    pub findings: Findings,
    pub is_incomplete: bool,
}

impl FinalChecks {
    pub fn build_report(mut self, mut nodes: Vec<NodeSummary>) -> CheckReport {
        self.shards.extend(nodes.iter_mut().flat_map(|node| node.shards.drain(..)));
        self.shards.sort_by_key(|summary| summary.shard);
        let backups = self.check_final_state(nodes);
        let measurements = Measurements { backups, ..self.take_measurements() };
        let mut violations = self.take_violations();
        for violation in &mut violations {
            self.add_context(violation, &measurements.crashes);
        }
        let fired_crash_points = self.router.fired_crash_points;
        CheckReport { violations, gaps: self.findings.gaps, measurements, fired_crash_points }
    }

    fn check_final_state(&mut self, nodes: Vec<NodeSummary>) -> BackupCounts {
        let spill_error = nodes.iter().find_map(|node| node.spill_error.clone());
        if let Some(index) = self.shards.iter().position(|shard| shard.log.lacks_entries) {
            self.is_incomplete = true;
            self.findings
                .report_gap(format!("no replica of s{index} recorded some committed entries"));
        }
        self.router.freezes.check_freezes(self.config.clock_uncertainty, &mut self.findings);
        let is_drained = self.shards.iter().all(|shard| shard.log.is_drained);
        if !is_drained && spill_error.is_none() {
            let reason = "re-execution ended at a violation or an unresolved transaction, so later \
                          results and the final scans are unchecked";
            self.findings.report_gap(reason.into());
        }
        for shard in (0..self.shard_count).map(ShardId) {
            self.router.final_statuses.check_shard(shard, &mut self.findings);
        }
        let mut backups = BackupCounts::default();
        if self.shards.iter().all(|shard| shard.log.is_complete()) {
            let mut parts: Vec<_> = nodes.into_iter().map(|node| node.findings).collect();
            let build_state =
                |shard| ShardState::new(shard, self.initial.clone(), self.spill.clone());
            let mut findings = self.check_evictions();
            backups = check_backups(
                &self.router.backups,
                &self.shards,
                &build_state,
                &self.config,
                &mut findings,
            );
            self.check_subscriptions(&mut findings);
            let ledgers = Vec::from_iter(self.shards.iter().map(|shard| &shard.quotas));
            check_quotas(&ledgers, &self.config, &mut findings);
            parts.push(findings);
            if spill_error.is_none() {
                parts.into_iter().for_each(|part| self.findings.merge_findings(part));
            }
        }
        if let Some(error) = spill_error {
            let consequence = "later results, later crashes and the final scans are unchecked";
            self.findings.report_gap(format!("{error}, so {consequence}"));
        }
        backups
    }

    /// A subscription ends with its connection. Only a fault can hide that end from the server.
    fn check_subscriptions(&self, findings: &mut Findings) {
        for &(time, replica, count) in &self.router.subscription_counts {
            let Some(shard) = self.shards.get(usize::from(replica.shard.0)) else { continue };
            let allowed_count = shard.max_orphaned_subscription_count;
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
        let (mut findings, mut expired) = (Findings::default(), Findings::default());
        let mut evictions = Vec::from_iter(&self.router.clients.evictions);
        evictions.sort_by_key(|(_, eviction)| eviction.time);
        for (client, &Eviction { time, load_process, was_disturbed }) in evictions {
            let is_requested = self.shards.iter().any(|it| {
                it.requested_evictions.contains(client)
                    || client
                        .node()
                        .is_some_and(|node| it.requested_fences.contains(&node.number()))
            });
            let causes = Vec::from_iter(self.shards.iter().filter(|shard| {
                shard.has_released_sessions || shard.evicted_clients.contains_key(client)
            }));
            let has_expired = !causes.is_empty();
            if is_requested || has_expired && was_disturbed {
                continue;
            }
            let step = Step::new(time, Actor::Client(*client), "reports its eviction");
            let reason =
                "although nobody asked for it and no shard ended the session after a fault";
            if has_expired {
                expired.report_step(Rule::UnjustifiedEviction, None, step, reason, []);
                // The first eviction needs a silence on its own shard, whatever other shards released.
                let first_eviction = (causes.iter())
                    .filter_map(|it| Some((*it.evicted_clients.get(client)?, it.shard)))
                    .min()
                    .filter(|&(eviction_time, _)| eviction_time <= time);
                let only_cause = (causes.len() == 1).then_some(causes[0].shard);
                let shard = first_eviction.map(|(_, shard)| shard).or(only_cause);
                let expiry = Expiry { time, load_process, shard };
                expired.add_expiry(Rule::UnjustifiedEviction, expiry);
            } else {
                findings.report_step(Rule::UnjustifiedEviction, None, step, reason, []);
            }
        }
        findings.merge_findings(expired);
        let end = self.router.final_statuses.get_load_end().unwrap_or_default();
        for &ShardSummary { shard, abandoned_owner, .. } in &self.shards {
            if let Some(client) = abandoned_owner {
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
            measurements.operations.add_counts(&shard.counts);
        }
        measurements
    }

    fn take_violations(&mut self) -> Vec<Violation> {
        let parts = self.shards.iter_mut().map(|shard| &mut shard.findings);
        for part in parts.chain([&mut self.router.clients.findings]) {
            self.findings.merge_findings(std::mem::take(part));
        }
        let mut violations = self.findings.take_violations();
        if self.is_incomplete {
            // Every stream that exists is complete up to its last record.
            let streams =
                self.router.stream_ends.iter().filter(|(source, _)| **source != Source::Harness);
            let complete_until = streams.map(|(_, &end)| end).min().unwrap_or_default();
            let lacks_replica = self.lacks_replica();
            violations.retain(|violation| {
                let is_before_loss =
                    violation.time + self.config.clock_uncertainty < complete_until;
                let rule = violation.rule;
                let is_independent = if lacks_replica {
                    rule.is_send_time_rule()
                } else {
                    !rule.needs_every_stream()
                };
                rule.needs_no_other_record() || (is_before_loss && is_independent)
            });
        }
        violations
    }

    /// Whether a replica has no record at all. Only a leader records some inputs of the model, such as
    /// a lack of space.
    fn lacks_replica(&self) -> bool {
        let list_replicas = |shard| {
            let initial = (0..self.config.replica_count)
                .map(move |index| ReplicaId { shard, index: ReplicaIndex(index) });
            initial.chain(self.router.final_statuses.list_members(shard))
        };
        let mut replicas = (0..self.shard_count).map(ShardId).flat_map(list_replicas);
        replicas.any(|replica| !self.router.stream_ends.contains_key(&Source::Server(replica)))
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
