//! Checks that change notices are true, saved, and complete within a subscription.
//!
//! A notice may be lost in transit, which its client detects by the numbers. So the server must
//! number every change, and the client must report a gap wherever it does not deliver one.
//!
//! A transaction can return before a participant has applied it. So changes are numbered in the order
//! of their first entries, and a change has no number while an earlier prepare is in doubt.

mod change_log;

pub(super) mod subscriptions;
mod waiting;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    Child, ClientId, InodeId, LogPosition, Lsn, Name, Notice, Operation, Success, Timestamp,
};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::change_log::{Change, ChangeLog};
use self::subscriptions::{Coverage, Subscriptions};
use self::waiting::{Chunk, WaitingItems};
use crate::describe::{describe_child, describe_entry, describe_inode};
use crate::request::{HistoryVersion, Request};
use crate::rule::Findings;
use crate::spill::SpillContext;
use crate::workers::Workers;
use crate::{Actor, Rule, Step};

/// How many of the latest undelivered changes are searched for one that a listing cannot have shown.
const EXAMINED_CHANGE_COUNT: usize = 8;
/// For each entry that waits in memory, so many notices may wait there too.
const HOT_NOTICES_PER_ENTRY: usize = 4;

fn hash_change(name: &Name, child: Option<Child>) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), FxBuildHasher.hash_one(child))
}

#[derive(serde::Serialize, serde::Deserialize)]
enum Observation {
    Notice(Timestamp, Notice, Option<Coverage>),
    Renewal { time: Timestamp, client: ClientId, directory: InodeId, coverage: Coverage },
    Count { request: Box<Request>, directory: InodeId, since: Lsn, notice_count: u64 },
}

enum Update {
    Changed(InodeId, Change),
    /// At `settled_lsn`, no prepare up to `resolved_lsn` is open.
    Settled {
        settled_lsn: Lsn,
        resolved_lsn: Lsn,
    },
}

/// Caches the number of changes before each subscription, which may be old and on disk.
type UncoveredCounts = FxHashMap<(InodeId, Lsn), u64>;

pub(crate) struct NoticeAudit {
    pub subscriptions: Subscriptions,
    clock_uncertainty: Duration,
    /// Of each directory from its first watch on, by position.
    changes: ChangeLog,
    /// Those of `changes` that follow an open prepare, by their first LSN.
    unsettled_changes: VecDeque<(InodeId, Change)>,
    /// The others, by their first LSN.
    settled_changes: ChangeLog,
    /// What the serial pass has reported since those three were last updated.
    updates: Vec<Update>,
    /// By the LSN that the model must reach first.
    observations: WaitingItems<Observation>,
}

impl NoticeAudit {
    pub fn new(spill: SpillContext, clock_uncertainty: Duration) -> Self {
        Self {
            subscriptions: Subscriptions::default(),
            clock_uncertainty,
            changes: ChangeLog::new(spill.clone(), |change| change.position.lsn),
            unsettled_changes: VecDeque::new(),
            settled_changes: ChangeLog::new(spill.clone(), |change| change.first_lsn),
            updates: Vec::new(),
            observations: WaitingItems::new(spill),
        }
    }

    /// `client` invokes a watch of `directory` at `time`.
    pub fn start_watch(&mut self, time: Timestamp, client: ClientId, directory: InodeId) {
        if let Some((coverage, due)) = self.subscriptions.start_watch(client, directory) {
            self.add_observation(due, Observation::Renewal { time, client, directory, coverage });
        }
    }

    /// `bound` was saved before `request` was invoked.
    pub fn complete_watch(&mut self, request: &Request, bound: Lsn) {
        let Operation::Watch { directory } = request.call.operation else { return };
        let Some((time, ref completion)) = request.completion else { return };
        let mut established_bound = None;
        if let Completion::Finished {
            result: Ok(Success::Watching { since, notice_count }), ..
        } = *completion
        {
            // The first version has no record of gaps.
            established_bound = (request.version > HistoryVersion::First).then_some(bound);
            let (request, since) = (Box::new(request.clone()), since.lsn);
            self.add_observation(
                bound,
                Observation::Count { request, directory, since, notice_count },
            );
        }
        self.subscriptions.complete_watch(
            request.id.client,
            directory,
            (request.invoked, time),
            established_bound,
        );
    }

    /// `entry_count` committed entries wait for their execution.
    pub fn add_notice(&mut self, time: Timestamp, notice: Notice, entry_count: usize) {
        self.observations.allowed_count = entry_count * HOT_NOTICES_PER_ENTRY;
        let coverage = self.subscriptions.add_notice(&notice);
        self.add_observation(notice.position.lsn, Observation::Notice(time, notice, coverage));
    }

    fn add_observation(&mut self, lsn: Lsn, observation: Observation) {
        self.observations.push_item(lsn, observation);
    }

    pub fn add_change(
        &mut self,
        position: LogPosition,
        prepare: Option<Lsn>,
        request: &Request,
        parent: InodeId,
        name: &Name,
        child: Option<Child>,
    ) {
        if self.subscriptions.was_watched(parent) {
            let change = Change {
                position,
                first_lsn: prepare.unwrap_or(position.lsn),
                settled_lsn: Lsn(u64::MAX),
                invoked: request.invoked,
                acknowledged: request.get_acknowledgement().map(|(time, _)| time),
                number: 0,
                digest: hash_change(name, child),
            };
            self.updates.push(Update::Changed(parent, change));
        }
    }

    pub fn may_have_unsettled_changes(&self) -> bool {
        !self.updates.is_empty() || !self.unsettled_changes.is_empty()
    }

    /// At `settled_lsn`, no prepare up to `resolved_lsn` is open.
    pub fn settle_changes(&mut self, settled_lsn: Lsn, resolved_lsn: Lsn) {
        if !matches!(self.updates.last(), Some(&Update::Settled { resolved_lsn: last, .. }) if last >= resolved_lsn)
        {
            self.updates.push(Update::Settled { settled_lsn, resolved_lsn });
        }
    }

    fn apply_updates(&mut self) {
        let unsettled = &mut self.unsettled_changes;
        for update in self.updates.drain(..) {
            match update {
                Update::Changed(directory, change) => {
                    self.changes.add_change(directory, change);
                    let is_earlier = |other: &(_, Change)| other.1.first_lsn <= change.first_lsn;
                    match unsettled.back().is_none_or(is_earlier) {
                        true => unsettled.push_back((directory, change)),
                        false => unsettled
                            .insert(unsettled.partition_point(is_earlier), (directory, change)),
                    }
                }
                Update::Settled { settled_lsn, resolved_lsn } => {
                    while let Some((directory, change)) =
                        unsettled.pop_front_if(|it| it.1.first_lsn <= resolved_lsn)
                    {
                        self.settled_changes
                            .add_change(directory, Change { settled_lsn, ..change });
                    }
                }
            }
        }
    }

    pub fn move_observations(&mut self, end: Lsn) {
        self.observations.move_items(end);
    }

    pub fn discard_observations(&mut self) {
        self.observations.clear();
        self.updates.clear();
    }

    /// Spills the observations that wait for a prepare after `resolved_lsn`.
    pub fn spill_observations(&mut self, resolved_lsn: Lsn) {
        self.observations.spill_items(resolved_lsn);
    }

    pub fn spill_changes(&mut self) {
        self.apply_updates();
        self.changes.spill_changes();
        self.settled_changes.spill_changes();
    }

    /// Counts the changes up to those of the entry of `change`, as a subscription from `since` orders
    /// them.
    fn count_numbered_changes(&self, directory: InodeId, since: Lsn, change: &Change) -> u64 {
        let count = self.settled_changes.count_changes(directory, change.first_lsn);
        if since <= change.first_lsn {
            return count;
        }
        let uncovered = self.changes.iterate_changes(directory, since);
        let uncovered = uncovered.take_while(|other| other.position.lsn > change.first_lsn);
        count + uncovered.filter(|other| other.first_lsn > change.first_lsn).count() as u64
    }

    /// Yields the changes that had their numbers at `lsn`, the latest first.
    fn iterate_settled_changes(
        &self,
        directory: InodeId,
        lsn: Lsn,
    ) -> impl Iterator<Item = Change> {
        let changes = self.settled_changes.iterate_changes(directory, lsn);
        changes.skip_while(move |change| change.settled_lsn > lsn)
    }

    /// The model has executed `resolved_lsn`, and has resolved every prepare up to there.
    pub fn check_observations(
        &mut self,
        resolved_lsn: Lsn,
        findings: &mut Findings,
        workers: &Workers,
    ) {
        self.apply_updates();
        let empty = WaitingItems::new(self.changes.cold.context.clone());
        let mut observations = std::mem::replace(&mut self.observations, empty);
        let check_chunk = |chunk: &mut Chunk<Observation>| {
            let (mut findings, mut counts) = Default::default();
            for (_, observation) in chunk.iter() {
                if let Observation::Notice(_, notice, _) = observation {
                    prefetch_value(notice.name.as_bytes());
                }
            }
            for (lsn, observation) in chunk.extract_if(.., |item| item.0 <= resolved_lsn) {
                self.check_observation(lsn, observation, &mut counts, &mut findings);
            }
            findings
        };
        observations.take_items(resolved_lsn, |chunks| {
            workers
                .map_items(chunks, check_chunk)
                .into_iter()
                .for_each(|it| findings.merge_findings(it));
        });
        self.observations = observations;
    }

    fn check_observation(
        &self,
        lsn: Lsn,
        observation: Observation,
        counts: &mut UncoveredCounts,
        findings: &mut Findings,
    ) {
        match observation {
            Observation::Notice(time, notice, coverage) => {
                self.check_notice(time, &notice, coverage, counts, findings)
            }
            Observation::Renewal { time, client, directory, coverage } => {
                let changes = self.iterate_settled_changes(directory, lsn);
                let Some(reason) = self.find_missed_change(changes, coverage) else {
                    return;
                };
                findings.report_violation(Rule::HiddenGap, time, directory.shard(), || {
                    let text = format!(
                        "has renewed its watch of {} twice since LSN {lsn} was saved",
                        describe_inode(directory)
                    );
                    (
                        format!("c{client} {text}, but {reason}"),
                        vec![Step::new(time, Actor::Client(client), text)],
                    )
                });
            }
            Observation::Count { request, directory, since, notice_count } => {
                let last = self.iterate_settled_changes(directory, lsn).next();
                let uncovered_count = self.changes.count_changes(directory, since);
                let expected = last.map_or(0, |last| last.number.saturating_sub(uncovered_count));
                if expected > notice_count && !self.changes.cold.context.has_error() {
                    report_low_count(&request, notice_count, expected, findings);
                }
            }
        }
    }

    fn check_notice(
        &self,
        time: Timestamp,
        notice: &Notice,
        coverage: Option<Coverage>,
        counts: &mut UncoveredCounts,
        findings: &mut Findings,
    ) {
        let result = self.verify_notice(notice, counts);
        let check_sequence = |change| {
            let gap =
                self.find_gap(notice, &change, coverage?).map(|reason| (Rule::HiddenGap, reason));
            gap.or_else(|| {
                Some((Rule::NoticeOrder, self.find_inversion(notice, &change, coverage?)?))
            })
        };
        let Some((rule, reason)) = result.map_or_else(Some, check_sequence) else {
            return;
        };
        if self.changes.cold.context.has_error() {
            return;
        }
        let Notice { client, number, position, directory, ref name, child, .. } = *notice;
        findings.report_violation(rule, time, directory.shard(), || {
            let (entry, child) = (describe_entry(directory, name), describe_child(child));
            let text = format!("notice {number}: {position} set {entry} to {child}");
            let message = format!("c{client} received {text}, but {reason}");
            let step = Step::new(time, Actor::Shard(directory.shard()), text);
            (message, vec![step.with_peer(Actor::Client(client))])
        });
    }

    /// Describes what is missing or repeated between `coverage` and `notice`.
    fn find_gap(&self, notice: &Notice, change: &Change, coverage: Coverage) -> Option<String> {
        match coverage.last_notice {
            Some((since, number, _)) if since == notice.since => (number + 1 != notice.number)
                .then(|| format!("the previous one was notice {number}, and no gap was reported")),
            _ => {
                let earlier =
                    self.settled_changes.iterate_changes(notice.directory, change.first_lsn);
                self.find_missed_change(
                    earlier.filter(|other| other.position < notice.position),
                    coverage,
                )
            }
        }
    }

    /// Describes why `notice` had to precede the previous one.
    fn find_inversion(
        &self,
        notice: &Notice,
        change: &Change,
        coverage: Coverage,
    ) -> Option<String> {
        let (_, number, lsn) = coverage.last_notice?;
        let previous = self.changes.iterate_changes(notice.directory, lsn).next()?;
        (change.acknowledged? + self.clock_uncertainty < previous.invoked).then(|| {
            format!("its call had returned before the call of notice {number} was invoked")
        })
    }

    /// Describes one of `changes`, the latest first, of which the application has not learned.
    fn find_missed_change(
        &self,
        changes: impl Iterator<Item = Change>,
        coverage: Coverage,
    ) -> Option<String> {
        let delivered = coverage.last_notice.unwrap_or_default().2;
        let mut changes =
            changes.take(EXAMINED_CHANGE_COUNT).take_while(|change| change.first_lsn > delivered);
        let missed =
            changes.find(|change| change.invoked > coverage.listed + self.clock_uncertainty)?;
        Some(format!("neither the change at {} nor a gap was reported", missed.position))
    }

    fn verify_notice(
        &self,
        notice: &Notice,
        counts: &mut UncoveredCounts,
    ) -> Result<Change, (Rule, String)> {
        let (directory, lsn) = (notice.directory, notice.position.lsn);
        if !self.subscriptions.has_watched(notice.client, directory) {
            return Err((Rule::WrongNotice, "it never watched that directory".into()));
        }
        let changes = self.changes.iterate_changes(directory, lsn);
        let changes = changes.take_while(|change| change.position == notice.position);
        let changes: SmallVec<[Change; 2]> = changes.collect();
        let digest = hash_change(&notice.name, notice.child);
        let Some(&change) = changes.iter().find(|change| change.digest == digest) else {
            return Err((Rule::WrongNotice, "the committed log has no such change".into()));
        };
        if notice.since.term != notice.position.term || notice.since.lsn >= lsn {
            return Err((Rule::WrongNotice, format!("its subscription began at {}", notice.since)));
        }
        // The notices of one entry may be in any order.
        let numbers = notice.number..notice.number.saturating_add(changes.len() as u64);
        let since = notice.since.lsn;
        let count_uncovered = || self.changes.count_changes(directory, since);
        let uncovered_count = *counts.entry((directory, since)).or_insert_with(count_uncovered);
        let count =
            self.count_numbered_changes(directory, since, &change).saturating_sub(uncovered_count);
        // The order of positions, which stored histories have, skips no change either.
        let applied_count = changes[0].number.saturating_sub(uncovered_count);
        if !numbers.contains(&count) && !numbers.contains(&applied_count) {
            return Err((
                Rule::SkippedNotice,
                format!("its subscription had {count} changes by then"),
            ));
        }
        Ok(change)
    }
}

fn report_low_count(request: &Request, notice_count: u64, expected: u64, findings: &mut Findings) {
    let Some((time, _)) = request.get_acknowledgement() else { return };
    let shard = request.call.operation.origin_shard();
    findings.report_violation(Rule::SkippedNotice, time, shard, || {
        let message = format!(
            "{} reports {notice_count} notices, but {expected} changes of its subscription were \
             saved before it was invoked",
            request.describe_call()
        );
        (message, request.explain_exchange())
    });
}
