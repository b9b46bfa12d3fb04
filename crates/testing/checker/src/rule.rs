//! The rules that make up each promise, and the collection of their violations.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use flushline_faults::Promise;
use flushline_protocol::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Expiry, Step, Violation};

/// The most reasons for incompleteness that a report lists.
const MAX_GAP_COUNT: usize = 16;

/// One check. `docs/spec/checker.md` states each. Stored audit streams hold the index, so add rules at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[derive(strum::Display, strum::EnumIter)]
#[strum(serialize_all = "kebab-case")]
pub enum Rule {
    EarlyReply,
    UnflushedClaim,
    WrongRecovery,
    TwoLeaders,
    DivergentLogs,
    MissingOperation,
    LostOperationExecuted,
    WrongFsync,
    WrongScan,

    EarlyResult,
    EarlyProvisionalReply,
    EarlyNotice,
    EarlyTransactionMessage,
    UnsavedPosition,
    ClientOrder,

    InconsistentOutcome,
    ForgottenPrepare,
    InDoubtConflict,
    MissingParticipant,

    UnreachableState,
    InvalidTrace,

    OutputWhileFrozen,

    WrongResult,
    StaleRead,
    RealTimeOrder,
    WrongNotice,
    SkippedNotice,

    RepeatedExecution,
    UnexpectedExecution,

    EarlyGrant,
    WrongGrant,

    TreeShape,
    LinkCount,

    UnexplainedTimeout,
    NoResult,
    NotIdle,
    /// Reported by the fault scheduler, as is the next.
    RecoveryTimeout,
    ServerExit,
    /// Reported by the scenario interpreter, as is the next.
    ScenarioResult,
    ScenarioTimeout,

    HiddenGap,
    ReusedId,
    WrongElection,
    WrongMembership,
    EarlyApply,
    UnconfirmedRead,
    WrongDiskRead,
    IgnoredFreeze,
    WrongRetirement,
    UnjustifiedLoss,
    UnjustifiedEviction,
    LeakedRecord,
    WrongPath,
    InconsistentSnapshot,
    InconsistentBackup,
    WrongRestore,
    EarlyErasure,
    NoticeOrder,
    UnjustifiedRefusal,
    UnfencedHistory,
    ForeignDiskUsed,
    /// Reported by the simulator.
    Hang,
    /// Reported by the simulations of components, as are the next two.
    WrongRepair,
    WrongControl,
    WrongStoreSize,
    BrokenLimit,
    StaleCachedRead,
    EarlyLeaseGrant,
    OpenFileDeleted,
    UnsavedChangelog,
    WrongChangelog,
    FencedNodeServed,
    QuotaExceeded,
}

impl Rule {
    pub fn promise(self) -> Promise {
        use Rule::*;
        match self {
            EarlyReply
            | UnflushedClaim
            | WrongRecovery
            | TwoLeaders
            | WrongElection
            | WrongMembership
            | EarlyApply
            | EarlyErasure
            | WrongRepair
            | WrongControl
            | ForeignDiskUsed
            | UnfencedHistory
            | DivergentLogs
            | MissingOperation
            | LostOperationExecuted
            | WrongFsync
            | WrongRestore
            | WrongScan => Promise::Durability,
            EarlyResult
            | EarlyProvisionalReply
            | EarlyNotice
            | EarlyTransactionMessage
            | UnsavedPosition
            | UnsavedChangelog
            | EarlyLeaseGrant
            | ClientOrder => Promise::Dependency,
            InconsistentOutcome | ForgottenPrepare | InDoubtConflict | MissingParticipant
            | WrongRetirement => Promise::Atomicity,
            UnreachableState | InvalidTrace | WrongDiskRead => Promise::Reachability,
            OutputWhileFrozen | IgnoredFreeze | FencedNodeServed => Promise::Barrier,
            WrongResult | StaleRead | StaleCachedRead | RealTimeOrder | WrongNotice
            | SkippedNotice | NoticeOrder | HiddenGap | UnconfirmedRead | WrongPath
            | InconsistentSnapshot | InconsistentBackup | WrongChangelog => {
                Promise::Linearizability
            }
            RepeatedExecution | UnexpectedExecution => Promise::ExactlyOnce,
            EarlyGrant | WrongGrant | ReusedId => Promise::UniqueIds,
            TreeShape | LinkCount | OpenFileDeleted | QuotaExceeded => Promise::Namespace,
            ScenarioResult => Promise::Linearizability,
            ScenarioTimeout | Hang | BrokenLimit => Promise::Liveness,
            UnexplainedTimeout | NoResult | NotIdle | UnjustifiedLoss | UnjustifiedEviction
            | UnjustifiedRefusal | WrongStoreSize | LeakedRecord | RecoveryTimeout | ServerExit => {
                Promise::Liveness
            }
        }
    }

    /// Whether the records that break the rule prove the violation, whatever else is missing.
    pub(crate) fn needs_no_other_record(self) -> bool {
        use Rule::*;
        matches!(self, WrongRecovery | TwoLeaders | DivergentLogs | WrongFsync | OutputWhileFrozen)
            || self.promise() == Promise::Reachability
    }

    /// Whether the rule concerns a message, and the streams of its sender decide it.
    pub(crate) fn is_send_time_rule(self) -> bool {
        use Rule::*;
        matches!(
            self,
            EarlyReply
                | EarlyResult
                | EarlyNotice
                | EarlyTransactionMessage
                | EarlyGrant
                | EarlyLeaseGrant
                | UnflushedClaim
                | UnconfirmedRead
        )
    }

    /// Whether a stream that is missing altogether could make a correct run break the rule.
    pub(crate) fn needs_every_stream(self) -> bool {
        use Rule::*;
        matches!(
            self,
            MissingOperation
                | UnsavedPosition
                | InconsistentOutcome
                | ForgottenPrepare
                | UnexpectedExecution
                | IgnoredFreeze
                | WrongRetirement
                | InconsistentBackup
                | WrongRestore
        ) || self.promise() == Promise::Liveness
    }
}

/// Between two expiries of one load process and shard that a violation lists.
const MIN_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_EXPIRY_COUNT: usize = 1024;

/// Removes at least a quarter of `expiries`. Those that closely follow another of their load process
/// and shard go first, because the same starvation explains both or neither.
fn thin_expiries(expiries: &mut Vec<Expiry>) {
    let max_count = expiries.len() * 3 / 4;
    let duration = expiries[expiries.len() - 1].time - expiries[0].time;
    let mut interval = MIN_EXPIRY_INTERVAL;
    while expiries.len() > max_count && interval <= duration {
        interval *= 2;
        let mut next_times = BTreeMap::new();
        expiries.retain(|&Expiry { time, load_process, shard }| {
            let next_time = next_times.entry((load_process, shard)).or_insert(time);
            let is_kept = time >= *next_time;
            *next_time = if is_kept { time + interval } else { *next_time };
            is_kept
        });
    }
    if expiries.len() > max_count {
        *expiries = expiries.iter().copied().step_by(2).collect();
    }
}

/// Keeps the earliest occurrence of each rule and counts the others, so its size is bounded.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    violations: BTreeMap<Rule, Violation>,
    pub gaps: Vec<String>,
}

impl Findings {
    /// `explain` returns the message and the evidence. It runs only for the first occurrence.
    pub fn report_violation(
        &mut self,
        rule: Rule,
        time: Timestamp,
        shard: impl Into<Option<ShardId>>,
        explain: impl FnOnce() -> (String, Vec<Step>),
    ) {
        let violation = self.violations.entry(rule).or_insert_with(|| {
            let (message, mut evidence) = explain();
            evidence.sort_by_key(|step| step.time);
            evidence.dedup();
            Violation {
                shard: shard.into(),
                occurrence_count: 0,
                evidence,
                ..Violation::new(rule, time, message)
            }
        });
        violation.occurrence_count += 1;
    }

    /// Describes the occurrence of `rule` that was just reported. The times must ascend.
    pub fn add_expiry(&mut self, rule: Rule, expiry: Expiry) {
        let Some(Violation { expiries, .. }) = self.violations.get_mut(&rule) else { return };
        let is_recent = |other: &&Expiry| expiry.time - other.time < MIN_EXPIRY_INTERVAL;
        let mut recent = expiries.iter().rev().take_while(is_recent);
        if recent.any(|other| Expiry { time: expiry.time, ..*other } == expiry) {
            return;
        }
        if expiries.len() == MAX_EXPIRY_COUNT {
            thin_expiries(expiries);
        }
        expiries.push(expiry);
    }

    /// Reports a violation whose message is `step` and `reason`, and which `step` completes.
    pub fn report_step(
        &mut self,
        rule: Rule,
        shard: impl Into<Option<ShardId>>,
        step: Step,
        reason: &str,
        earlier_steps: impl IntoIterator<Item = Step>,
    ) {
        self.report_violation(rule, step.time, shard, || {
            let message = format!("{} {}, {reason}", step.actor, step.text);
            (message, earlier_steps.into_iter().chain([step]).collect())
        });
    }

    pub fn report_gap(&mut self, reason: String) {
        if self.gaps.len() < MAX_GAP_COUNT && !self.gaps.contains(&reason) {
            self.gaps.push(reason);
        }
    }

    #[cold]
    pub fn report_unmatched(&mut self, id: flushline_protocol::RequestId) {
        self.report_gap(format!("the events of {id} are repeated or lack an invocation"));
    }

    pub fn count_occurrences(&self) -> u64 {
        self.violations.values().map(|violation| violation.occurrence_count).sum()
    }

    pub fn merge_violation(&mut self, mut violation: Violation) {
        match self.violations.entry(violation.rule) {
            Entry::Vacant(slot) => drop(slot.insert(violation)),
            Entry::Occupied(slot) => {
                let earliest = slot.into_mut();
                if violation.time < earliest.time {
                    std::mem::swap(earliest, &mut violation);
                }
                earliest.occurrence_count += violation.occurrence_count;
                // Only the coordinator adds expiries, so the other occurrences have another cause.
                earliest.expiries.clear();
            }
        }
    }

    pub fn merge_findings(&mut self, other: Self) {
        other.violations.into_values().for_each(|violation| self.merge_violation(violation));
        other.gaps.into_iter().for_each(|reason| self.report_gap(reason));
    }

    /// Returns the violations, earliest first.
    pub fn take_violations(&mut self) -> Vec<Violation> {
        let mut violations: Vec<_> = std::mem::take(&mut self.violations).into_values().collect();
        violations.sort_by_key(|violation| violation.time);
        violations
    }
}
