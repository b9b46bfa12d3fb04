//! Checks that change notices are true, saved, and complete within a subscription.
//!
//! A notice may be lost in transit, which its client detects by the numbers. So the server must
//! number every change, and the client must report a gap wherever it does not deliver one.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::{
    Child, ClientId, InodeId, LogPosition, Lsn, Name, Notice, Operation, Success, Timestamp,
};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::change_log::ChangeLog;
use super::subscriptions::{Coverage, Subscriptions, WatchTransition};
use crate::describe::{describe_child, describe_entry, describe_inode};
use crate::request::{HistoryVersion, Request};
use crate::rule::Findings;
use crate::spill::SpillContext;
use crate::{Actor, Rule, Step};

/// How many of the latest undelivered changes are searched for one that a listing cannot have shown.
const EXAMINED_CHANGE_COUNT: usize = 8;

fn hash_change(name: &Name, child: Option<Child>) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), FxBuildHasher.hash_one(child))
}

enum Observation {
    Notice(Timestamp, Notice, Option<Coverage>),
    Renewal { time: Timestamp, client: ClientId, directory: InodeId, coverage: Coverage },
    Count { request: Box<Request>, directory: InodeId, since: Lsn, notice_count: u64 },
}

pub(crate) struct NoticeAudit {
    pub subscriptions: Subscriptions,
    clock_uncertainty: Duration,
    /// Of each directory from its first watch on.
    changes: ChangeLog,
    /// By the LSN that the model must reach first.
    observations: BTreeMap<Lsn, Vec<Observation>>,
}

impl NoticeAudit {
    pub fn new(spill: SpillContext, clock_uncertainty: Duration) -> Self {
        let changes = ChangeLog::new(spill);
        Self {
            subscriptions: Subscriptions::default(),
            clock_uncertainty,
            changes,
            observations: BTreeMap::new(),
        }
    }

    pub fn add_invocation(&mut self, request: &Request) {
        let (client, time) = (request.id.client, request.invoked);
        match request.call.operation {
            Operation::Watch { directory } => {
                if let Some((coverage, due)) = self.subscriptions.start_watch(client, directory) {
                    self.add_observation(
                        due,
                        Observation::Renewal { time, client, directory, coverage },
                    );
                }
            }
            Operation::Unwatch { directory } => {
                self.subscriptions.update_watch(time, client, directory, WatchTransition::End);
            }
            _ => {}
        }
    }

    /// `bound` was saved before `request` was invoked.
    pub fn add_completion(&mut self, request: &Request, bound: Lsn) {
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

    pub fn add_notice(&mut self, time: Timestamp, notice: Notice) {
        let coverage = self.subscriptions.add_notice(&notice);
        self.add_observation(notice.position.lsn, Observation::Notice(time, notice, coverage));
    }

    fn add_observation(&mut self, lsn: Lsn, observation: Observation) {
        self.observations.entry(lsn).or_default().push(observation);
    }

    pub fn add_change(
        &mut self,
        position: LogPosition,
        invoked: Timestamp,
        parent: InodeId,
        name: &Name,
        child: Option<Child>,
    ) {
        if self.subscriptions.was_watched(parent) {
            self.changes.add_change(parent, position, invoked, hash_change(name, child));
        }
    }

    pub fn discard_observations(&mut self) {
        self.observations.clear();
    }

    pub fn spill_changes(&mut self) {
        self.changes.spill_changes();
    }

    /// Counts the changes after `start` and up to `end`.
    fn count_changes(&self, directory: InodeId, start: Lsn, end: Lsn) -> u64 {
        let count_through = |lsn| self.changes.count_changes(directory, lsn);
        count_through(end).saturating_sub(count_through(start))
    }

    pub fn check_observations(&mut self, executed: Lsn, findings: &mut Findings) {
        while let Some(first) =
            self.observations.first_entry().filter(|first| *first.key() <= executed)
        {
            let (lsn, observations) = first.remove_entry();
            for observation in observations {
                match observation {
                    Observation::Notice(time, notice, coverage) => {
                        self.check_notice(time, &notice, coverage, findings)
                    }
                    Observation::Renewal { time, client, directory, coverage } => {
                        let Some(reason) = self.find_missed_change(directory, coverage, lsn) else {
                            continue;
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
                        let expected = self.count_changes(directory, since, lsn);
                        if expected > notice_count && !self.changes.cold.context.has_error() {
                            report_low_count(&request, notice_count, expected, findings);
                        }
                    }
                }
            }
        }
    }

    fn check_notice(
        &self,
        time: Timestamp,
        notice: &Notice,
        coverage: Option<Coverage>,
        findings: &mut Findings,
    ) {
        let find_gap = || Some((Rule::HiddenGap, self.find_gap(notice, coverage?)?));
        let Some((rule, reason)) = self.verify_notice(notice).err().or_else(find_gap) else {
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
    fn find_gap(&self, notice: &Notice, coverage: Coverage) -> Option<String> {
        match coverage.last_notice {
            Some((since, number, _)) if since == notice.since => (number + 1 != notice.number)
                .then(|| format!("the previous one was notice {number}, and no gap was reported")),
            _ => {
                self.find_missed_change(notice.directory, coverage, Lsn(notice.position.lsn.0 - 1))
            }
        }
    }

    /// Describes a change up to `end` of which the application has not learned.
    fn find_missed_change(
        &self,
        directory: InodeId,
        coverage: Coverage,
        end: Lsn,
    ) -> Option<String> {
        let delivered = coverage.last_notice.unwrap_or_default().2;
        let changes = self.changes.iterate_changes(directory, end).take(EXAMINED_CHANGE_COUNT);
        let mut changes = changes.take_while(|change| change.position.lsn > delivered);
        let missed =
            changes.find(|change| change.invoked > coverage.listed + self.clock_uncertainty)?;
        Some(format!("neither the change at {} nor a gap was reported", missed.position))
    }

    fn verify_notice(&self, notice: &Notice) -> Result<(), (Rule, String)> {
        let (directory, lsn) = (notice.directory, notice.position.lsn);
        if !self.subscriptions.has_watched(notice.client, directory) {
            return Err((Rule::WrongNotice, "it never watched that directory".into()));
        }
        let changes = self.changes.iterate_changes(directory, lsn);
        let changes = changes.take_while(|change| change.position == notice.position);
        let digests: SmallVec<[u64; 2]> = changes.map(|change| change.digest).collect();
        if !digests.contains(&hash_change(&notice.name, notice.child)) {
            return Err((Rule::WrongNotice, "the committed log has no such change".into()));
        }
        if notice.since.term != notice.position.term || notice.since.lsn >= lsn {
            return Err((Rule::WrongNotice, format!("its subscription began at {}", notice.since)));
        }
        // The notices of one entry may be in any order.
        let count = self.count_changes(directory, notice.since.lsn, lsn);
        if !(notice.number..notice.number.saturating_add(digests.len() as u64)).contains(&count) {
            return Err((
                Rule::SkippedNotice,
                format!("its subscription had {count} changes by then"),
            ));
        }
        Ok(())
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
