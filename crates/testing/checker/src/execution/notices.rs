//! Checks that change notices are true, saved, and complete within a subscription.
//!
//! A notice may be lost in transit, which its client detects by the numbers. What a client cannot
//! detect is a change that got no number, so the numbers are what is verified here.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use flushline_history::Completion;
use flushline_protocol::{
    Child, ClientId, InodeId, LogPosition, Lsn, Name, Notice, Operation, Success, Timestamp,
};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::change_log::ChangeLog;
use crate::describe::{describe_child, describe_entry};
use crate::request::Request;
use crate::rule::Findings;
use crate::spill::SpillContext;
use crate::{Actor, Rule, Step};

fn hash_change(name: &Name, child: Option<Child>) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), FxBuildHasher.hash_one(child))
}

enum Observation {
    Notice(Timestamp, Notice),
    Count { request: Box<Request>, directory: InodeId, since: Lsn, notice_count: u64 },
}

pub(super) struct NoticeAudit {
    /// The clients that ever watched each directory.
    watchers: FxHashMap<InodeId, BTreeSet<ClientId>>,
    /// Of each directory from its first watch on.
    changes: ChangeLog,
    /// By the LSN that the model must reach first.
    observations: BTreeMap<Lsn, Vec<Observation>>,
}

impl NoticeAudit {
    pub fn new(spill: SpillContext) -> Self {
        let changes = ChangeLog::new(spill);
        Self { watchers: FxHashMap::default(), changes, observations: BTreeMap::new() }
    }

    pub fn add_invocation(&mut self, request: &Request) {
        if let Operation::Watch { directory } = request.call.operation {
            self.watchers.entry(directory).or_default().insert(request.id.client);
        }
    }

    /// `bound` was saved before `request` was invoked.
    pub fn add_completion(&mut self, request: &Request, bound: Lsn) {
        let Operation::Watch { directory } = request.call.operation else { return };
        let Some((
            _,
            Completion::Finished { result: Ok(Success::Watching { since, notice_count }), .. },
        )) = request.completion
        else {
            return;
        };
        let (request, since) = (Box::new(request.clone()), since.lsn);
        let observation = Observation::Count { request, directory, since, notice_count };
        self.observations.entry(bound).or_default().push(observation);
    }

    pub fn add_notice(&mut self, time: Timestamp, notice: Notice) {
        let observations = self.observations.entry(notice.position.lsn).or_default();
        observations.push(Observation::Notice(time, notice));
    }

    pub fn add_change(
        &mut self,
        position: LogPosition,
        parent: InodeId,
        name: &Name,
        child: Option<Child>,
    ) {
        if self.watchers.contains_key(&parent) {
            self.changes.add_change(parent, position, hash_change(name, child));
        }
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
                    Observation::Notice(time, notice) => self.check_notice(time, &notice, findings),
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

    fn check_notice(&self, time: Timestamp, notice: &Notice, findings: &mut Findings) {
        let Err((rule, reason)) = self.verify_notice(notice) else { return };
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

    fn verify_notice(&self, notice: &Notice) -> Result<(), (Rule, String)> {
        let (directory, lsn) = (notice.directory, notice.position.lsn);
        if self.watchers.get(&directory).is_none_or(|clients| !clients.contains(&notice.client)) {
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
