//! Checks that change notices are true, saved, and complete within a subscription.
//!
//! A notice may be lost in transit, which its client detects by the numbers. What a client cannot
//! detect is a change that got no number, so the numbers are what is verified here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use flushline_history::Completion;
use flushline_protocol::{
    Child, ClientId, InodeId, LogPosition, Lsn, Name, Notice, Operation, Success, Timestamp,
};
use rustc_hash::{FxBuildHasher, FxHashMap};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::describe::{describe_child, describe_entry};
use crate::request::Request;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// A notice that arrives after this many later changes of its directory is not checked.
const MAX_CHANGE_COUNT: usize = 1 << 16;

struct Change {
    position: LogPosition,
    /// Keeping the name itself would retain the names of deleted files.
    digest: u64,
}

fn hash_change(name: &Name, child: Option<Child>) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), FxBuildHasher.hash_one(child))
}

/// A directory from the first watch on.
#[derive(Default)]
struct WatchedDirectory {
    changes: VecDeque<Change>,
    /// `changes` is complete after this LSN.
    discarded: Lsn,
    clients: BTreeSet<ClientId>,
}

enum Observation {
    Notice(Timestamp, Notice),
    Count { request: Box<Request>, directory: InodeId, since: Lsn, notice_count: u64 },
}

#[derive(Default)]
pub(super) struct NoticeAudit {
    directories: FxHashMap<InodeId, WatchedDirectory>,
    /// By the LSN that the model must reach first.
    observations: BTreeMap<Lsn, Vec<Observation>>,
}

impl NoticeAudit {
    pub fn add_invocation(&mut self, request: &Request) {
        if let Operation::Watch { directory } = request.call.operation {
            let watched = self.directories.entry(directory).or_default();
            watched.clients.insert(request.id.client);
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
        let Some(watched) = self.directories.get_mut(&parent) else { return };
        if watched.changes.len() == MAX_CHANGE_COUNT
            && let Some(oldest) = watched.changes.pop_front()
        {
            watched.discarded = oldest.position.lsn;
        }
        watched.changes.push_back(Change { position, digest: hash_change(name, child) });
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
                        let expected = self.directories[&directory].count_changes(since, lsn);
                        if let Some(expected) = expected.filter(|&expected| expected > notice_count)
                        {
                            report_low_count(&request, notice_count, expected, findings);
                        }
                    }
                }
            }
        }
    }

    fn check_notice(&self, time: Timestamp, notice: &Notice, findings: &mut Findings) {
        let watched = self.directories.get(&notice.directory);
        let result = match watched.filter(|watched| watched.clients.contains(&notice.client)) {
            Some(watched) => watched.check_notice(notice),
            None => Err((Rule::WrongNotice, "it never watched that directory".into())),
        };
        let Err((rule, reason)) = result else { return };
        let Notice { client, number, position, directory, ref name, child, .. } = *notice;
        findings.report_violation(rule, time, directory.shard(), || {
            let (entry, child) = (describe_entry(directory, name), describe_child(child));
            let text = format!("notice {number}: {position} set {entry} to {child}");
            let message = format!("c{client} received {text}, but {reason}");
            let step = Step::new(time, Actor::Shard(directory.shard()), text);
            (message, vec![step.with_peer(Actor::Client(client))])
        });
    }
}

impl WatchedDirectory {
    fn count_changes_through(&self, lsn: Lsn) -> usize {
        self.changes.partition_point(|change| change.position.lsn <= lsn)
    }

    /// Counts the changes after `start` and up to `end`, unless some were discarded.
    fn count_changes(&self, start: Lsn, end: Lsn) -> Option<u64> {
        let count =
            self.count_changes_through(end).saturating_sub(self.count_changes_through(start));
        (start >= self.discarded).then_some(count as u64)
    }

    fn check_notice(&self, notice: &Notice) -> Result<(), (Rule, String)> {
        let lsn = notice.position.lsn;
        if (Lsn(1)..=self.discarded).contains(&lsn) {
            return Ok(());
        }
        let earlier = self.changes.range(..self.count_changes_through(lsn)).rev();
        let mut changes = earlier.take_while(|change| change.position == notice.position);
        let entry_change_count = changes.clone().count() as u64;
        let digest = hash_change(&notice.name, notice.child);
        if !changes.any(|change| change.digest == digest) {
            return Err((Rule::WrongNotice, "the committed log has no such change".into()));
        }
        if notice.since.term != notice.position.term || notice.since.lsn >= lsn {
            return Err((Rule::WrongNotice, format!("its subscription began at {}", notice.since)));
        }
        // The notices of one entry may be in any order.
        match self.count_changes(notice.since.lsn, lsn) {
            Some(count) if !(count + 1 - entry_change_count..=count).contains(&notice.number) => {
                Err((Rule::SkippedNotice, format!("its subscription had {count} changes by then")))
            }
            _ => Ok(()),
        }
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
