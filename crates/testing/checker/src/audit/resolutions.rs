//! Verifies a shard's reports that its prepares are resolved, which let other shards delete decisions.
//!
//! A report covers the prepares that its receiver decides. Only the decision reveals that shard, so a
//! report that passes an unresolved prepare is kept until then, or until every other shard has
//! received such a report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_history::EntryLabel;
use flushline_protocol::{LogPosition, Lsn, ReplicaId, ShardId, Timestamp, TransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Entry;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// A report is sent as soon as its position is saved, so few resolutions follow that position.
const RECENT_RESOLUTION_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct ResolutionReport {
    pub time: Timestamp,
    pub replica: ReplicaId,
    pub lsn: Lsn,
    pub position: LogPosition,
}

#[derive(Default)]
pub(crate) struct ResolutionAudit {
    shard_count: u16,
    clock_uncertainty: Duration,
    unresolved: FxHashMap<TransactionId, LogPosition>,
    /// A prepare with the LSN and the time of its resolution, in the order of the resolutions.
    recent: VecDeque<(LogPosition, Lsn, Timestamp)>,
    last_prepare: LogPosition,
    deciding_shards: FxHashMap<LogPosition, ShardId>,
    /// By prepare and receiver: the first report that has passed a prepare without a known decision.
    passing_reports: BTreeMap<(LogPosition, ShardId), ResolutionReport>,
}

impl ResolutionReport {
    fn report_violation(self, prepare: LogPosition, findings: &mut Findings) {
        let Self { time, replica, lsn, position } = self;
        let text = format!("reports that {position} resolves its prepares below LSN {lsn}");
        let step = Step::new(time, Actor::Server(replica), text);
        let reason = format!("but the one at LSN {} is unresolved there", prepare.lsn);
        findings.report_step(Rule::WrongRetirement, replica.shard, step, &reason, []);
    }
}

impl ResolutionAudit {
    pub fn new(shard_count: u16, clock_uncertainty: Duration) -> Self {
        Self { shard_count, clock_uncertainty, ..Self::default() }
    }

    pub fn add_entry(&mut self, entry: &Entry) {
        match entry.label {
            EntryLabel::Prepared { transaction, .. } => {
                self.unresolved.insert(transaction, entry.position);
                self.last_prepare = entry.position;
            }
            EntryLabel::Resolved { transaction, .. } => {
                // On another machine's clock, the decision can follow its resolution.
                while self.recent.len() >= RECENT_RESOLUTION_COUNT
                    && entry.time - self.recent[0].2 >= self.clock_uncertainty
                {
                    self.recent.pop_front();
                }
                let prepare = self.unresolved.remove(&transaction);
                self.recent
                    .extend(prepare.map(|prepare| (prepare, entry.position.lsn, entry.time)));
            }
            _ => {}
        }
    }

    /// Without `receiver`, the report covers all prepares.
    pub fn check_report(
        &mut self,
        receiver: Option<ShardId>,
        report: ResolutionReport,
        findings: &mut Findings,
    ) {
        let later = self.recent.iter().rev().take_while(|(_, lsn, _)| *lsn > report.position.lsn);
        let unresolved = later.map(|(prepare, ..)| prepare).chain(self.unresolved.values());
        let mut covered = Vec::new();
        for &prepare in unresolved.filter(|prepare| prepare.lsn < report.lsn) {
            match (receiver, self.deciding_shards.get(&prepare)) {
                (Some(to), None) => {
                    self.passing_reports.entry((prepare, to)).or_insert(report);
                    // Another shard is the deciding one, even if it never decides.
                    let mut other_shards =
                        (0..self.shard_count).map(ShardId).filter(|&it| it != report.replica.shard);
                    if other_shards.all(|it| self.passing_reports.contains_key(&(prepare, it))) {
                        covered.push(prepare);
                    }
                }
                (Some(to), Some(&deciding_shard)) if to != deciding_shard => {}
                _ => covered.push(prepare),
            }
        }
        if let Some(prepare) = covered.into_iter().min() {
            report.report_violation(prepare, findings);
        }
    }

    /// `decision` is an entry of another shard, which names a prepare of `shard`.
    pub fn add_decision(&mut self, shard: ShardId, decision: &Entry, findings: &mut Findings) {
        let EntryLabel::Decided { prepares, .. } = &decision.label else { return };
        for prepare in prepares.iter().filter(|prepare| prepare.shard == shard) {
            let (prepare, deciding_shard) = (prepare.position, decision.replica.shard);
            self.deciding_shards.insert(prepare, deciding_shard);
            if let Some(report) = self.passing_reports.remove(&(prepare, deciding_shard)) {
                report.report_violation(prepare, findings);
            }
        }
    }

    /// Call it between windows, once the decisions of the last one have arrived.
    pub fn forget_resolved_prepares(&mut self) {
        // The visit of `recent` then costs a constant per removed item.
        let tracked_count = self.recent.len() + self.unresolved.len();
        if self.deciding_shards.len() + self.passing_reports.len() <= 2 * tracked_count {
            return;
        }
        let recent = self.recent.iter().map(|(prepare, ..)| prepare);
        let tracked = FxHashSet::from_iter(recent.chain(self.unresolved.values()));
        let is_kept =
            |prepare: &LogPosition| *prepare > self.last_prepare || tracked.contains(prepare);
        self.deciding_shards.retain(|prepare, _| is_kept(prepare));
        self.passing_reports.retain(|(prepare, _), _| is_kept(prepare));
    }
}
