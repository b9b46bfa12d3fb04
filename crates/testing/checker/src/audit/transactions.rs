//! `atomicity`, as far as the logs alone show it: every prepare ends as its decision says.

use std::time::Duration;

use flushline_history::EntryLabel;
use flushline_protocol::{LogPosition, ReplicaId, ShardId, Timestamp, TransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Entry;
use crate::describe::describe_label;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

type PrepareKey = (TransactionId, ShardId, LogPosition);

/// The entries that concern one prepare. They arrive from two logs, in either order.
#[derive(Default)]
struct Participation {
    prepare: Option<Entry>,
    /// The decision, if it executes the operation. Any other prepare must abort.
    commit: Option<Entry>,
    resolution: Option<Entry>,
}

impl Participation {
    fn is_applied(&self) -> bool {
        let label = self.resolution.as_ref().map(|entry| &entry.label);
        matches!(label, Some(EntryLabel::Resolved { is_executed: true, .. }))
    }

    fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        [&self.prepare, &self.commit, &self.resolution].into_iter().flatten()
    }

    fn report_violation(
        &self,
        rule: Rule,
        time: Timestamp,
        key: PrepareKey,
        findings: &mut Findings,
    ) {
        let (transaction, shard, position) = key;
        findings.report_violation(rule, time, shard, || {
            let local = match (&self.prepare, &self.resolution) {
                (None, _) => format!("no prepare of {transaction} at {position}"),
                (_, None) => format!("no outcome for its prepare of {transaction} at {position}"),
                (_, Some(entry)) => {
                    format!("{} at {}", describe_label(&entry.label), entry.position)
                }
            };
            let decision = self.commit.as_ref().map_or("no shard committed it".into(), |entry| {
                format!("s{} committed it at {}", entry.replica.shard, entry.position)
            });
            let message = format!("the log of s{shard} has {local}, and {decision}");
            (message, self.list_entries().map(Entry::to_step).collect())
        });
    }
}

/// A replica told another shard at this time that every participant has saved the outcome.
pub(crate) type Retirement = (TransactionId, Timestamp, ReplicaId);

#[derive(Default)]
pub(crate) struct TransactionAudit {
    clock_uncertainty: Duration,
    /// The first of each transaction that may still have an unresolved prepare.
    retirements: FxHashMap<TransactionId, (Timestamp, ReplicaId)>,
    /// A committed prepare leaves once it is applied, and an aborted one at the saved abort.
    participations: FxHashMap<PrepareKey, Participation>,
    abort_decisions: FxHashSet<PrepareKey>,
    unresolved: FxHashMap<(TransactionId, ShardId), LogPosition>,
    pub findings: Findings,
}

impl TransactionAudit {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, ..Self::default() }
    }

    pub fn is_relevant(label: &EntryLabel) -> bool {
        use EntryLabel::*;
        matches!(label, Prepared { .. } | Decided { .. } | Resolved { .. })
    }

    /// Call it before the entries of the same window.
    pub fn add_retirements(&mut self, retirements: impl Iterator<Item = Retirement>) {
        if !self.retirements.is_empty() {
            let unresolved: FxHashSet<_> = self.unresolved.keys().map(|key| key.0).collect();
            self.retirements.retain(|transaction, _| unresolved.contains(transaction));
        }
        for (transaction, time, replica) in retirements {
            self.retirements.entry(transaction).or_insert((time, replica));
        }
    }

    fn check_retirement(&mut self, transaction: TransactionId, resolution: &Entry) {
        if let Some(&(time, replica)) = self.retirements.get(&transaction)
            && resolution.time - time > self.clock_uncertainty
        {
            let report =
                Step::new(time, Actor::Server(replica), format!("calls {transaction} retired"));
            let reason = format!("after {replica} reported that every participant had saved it");
            self.findings.report_step(
                Rule::WrongRetirement,
                replica.shard,
                resolution.to_step(),
                &reason,
                [report],
            );
        }
    }

    pub fn add_entry(&mut self, entry: Entry) {
        let (shard, time) = (entry.replica.shard, entry.time);
        match entry.label {
            EntryLabel::Prepared { transaction, .. } => {
                let key = (transaction, shard, entry.position);
                if let Some(position) = self.unresolved.insert((transaction, shard), entry.position)
                {
                    let key = (transaction, shard, position);
                    let forgotten = self.participations.remove(&key).unwrap_or_default();
                    forgotten.report_violation(
                        Rule::ForgottenPrepare,
                        time,
                        key,
                        &mut self.findings,
                    );
                }
                self.participations.entry(key).or_default().prepare = Some(entry);
            }
            EntryLabel::Decided { transaction, ref prepares, is_executed, .. } => {
                for prepare in prepares {
                    let key = (transaction, prepare.shard, prepare.position);
                    if is_executed {
                        self.participations.entry(key).or_default().commit = Some(entry.clone());
                    } else {
                        self.abort_decisions.insert(key);
                    }
                    self.compare_outcomes(time, key);
                }
            }
            EntryLabel::Resolved { transaction, is_executed } => {
                let position = self.unresolved.remove(&(transaction, shard));
                // Any other abort may end a prepare that a repeated vote caused.
                if is_executed || transaction.shard == shard {
                    self.check_retirement(transaction, &entry);
                }
                let key = (transaction, shard, position.unwrap_or(entry.position));
                self.participations.entry(key).or_default().resolution = Some(entry);
                self.compare_outcomes(time, key);
            }
            _ => {}
        }
    }

    fn compare_outcomes(&mut self, time: Timestamp, key: PrepareKey) {
        let is_complete = self.participations.get(&key).is_some_and(|participation| {
            participation.resolution.is_some()
                && (participation.commit.is_some() || self.abort_decisions.remove(&key))
        });
        if is_complete
            && let Some(participation) = self.participations.remove(&key)
            && participation.is_applied() != participation.commit.is_some()
        {
            let time = participation.list_entries().map(|entry| entry.time).fold(time, Ord::max);
            participation.report_violation(
                Rule::InconsistentOutcome,
                time,
                key,
                &mut self.findings,
            );
        }
    }

    /// `is_idle` tells whether a shard reported at the end that nothing is in doubt.
    pub fn check_remainder(&mut self, end: Timestamp, is_idle: impl Fn(ShardId) -> bool) {
        let mut remainder: Vec<_> = self.participations.drain().collect();
        remainder.sort_by_key(|(key, _)| *key);
        for (key, participation) in remainder {
            let rule = match participation {
                Participation { prepare: None, commit: Some(_), .. } => Rule::InconsistentOutcome,
                _ if participation.is_applied() => Rule::InconsistentOutcome,
                Participation { resolution: None, .. } if is_idle(key.1) => Rule::ForgottenPrepare,
                _ => continue,
            };
            participation.report_violation(rule, end, key, &mut self.findings);
        }
    }
}
