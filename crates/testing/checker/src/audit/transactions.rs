//! `atomicity`, as far as the logs alone show it: every prepare ends as its decision says.

use flushline_history::EntryLabel;
use flushline_protocol::{LogPosition, ShardId, Timestamp, TransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Entry;
use crate::Rule;
use crate::describe::describe_label;
use crate::rule::Findings;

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

/// Covers the prepares of one shard.
#[derive(Default)]
pub(crate) struct TransactionAudit {
    shard: ShardId,
    shard_count: u16,
    /// A committed prepare leaves once it is applied, and an aborted one at the saved abort.
    participations: FxHashMap<PrepareKey, Participation>,
    abort_decisions: FxHashSet<PrepareKey>,
    unresolved: FxHashMap<(TransactionId, ShardId), LogPosition>,
    pub findings: Findings,
}

impl TransactionAudit {
    pub fn new(shard: ShardId, shard_count: u16) -> Self {
        Self { shard, shard_count, ..Self::default() }
    }

    pub fn is_relevant(label: &EntryLabel) -> bool {
        use EntryLabel::*;
        matches!(label, Prepared { .. } | Decided { .. } | Resolved { .. })
    }

    /// `entry` is of this shard, or a decision of another.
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
                    // The deciding shard answers for a participant that does not exist.
                    let auditor =
                        if prepare.shard.0 < self.shard_count { prepare.shard } else { shard };
                    if auditor != self.shard {
                        continue;
                    }
                    let key = (transaction, prepare.shard, prepare.position);
                    if is_executed {
                        self.participations.entry(key).or_default().commit = Some(entry.clone());
                    } else {
                        self.abort_decisions.insert(key);
                    }
                    self.compare_outcomes(time, key);
                }
            }
            EntryLabel::Resolved { transaction, .. } => {
                let position = self.unresolved.remove(&(transaction, shard));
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

    /// `is_idle` tells whether the shard reported at the end that nothing is in doubt.
    pub fn check_remainder(&mut self, end: Timestamp, is_idle: bool) {
        let mut remainder: Vec<_> = self.participations.drain().collect();
        remainder.sort_by_key(|(key, _)| *key);
        for (key, participation) in remainder {
            let rule = match participation {
                Participation { prepare: None, commit: Some(_), .. } => Rule::InconsistentOutcome,
                _ if participation.is_applied() => Rule::InconsistentOutcome,
                Participation { resolution: None, .. } if is_idle => Rule::ForgottenPrepare,
                _ => continue,
            };
            participation.report_violation(rule, end, key, &mut self.findings);
        }
    }
}
