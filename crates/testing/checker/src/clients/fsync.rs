//! `durability`: an fsync names exactly the covered operations that are not known to be saved.

use std::collections::VecDeque;

use flushline_protocol::{RequestId, Sequence, Timestamp};

use super::input::CompletionSummary;
use super::operation::{Moment, PendingOperation};
use crate::request::HistoryVersion;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

#[derive(Clone, Copy)]
struct Unsaved {
    /// When it returned provisionally, or with an unknown outcome.
    returned: Moment,
    /// The history does not show whether a call that returned `Evicted` was sent.
    is_optional: bool,
    /// When it was reported lost, or its outcome unknown.
    failed: Option<Timestamp>,
    /// Every fsync names it while its outcome is unknown.
    is_unknown: bool,
    /// The latest fsync that was pending when the first one named it.
    last_fsync: Option<Sequence>,
}

/// The returned mutations of one client that are not saved, and that an fsync has yet to name.
#[derive(Default)]
pub(super) struct FsyncAudit {
    /// In the order of their sequences, in which they mostly return and are saved.
    mutations: VecDeque<(Sequence, Unsaved)>,
}

impl FsyncAudit {
    pub fn add_unsaved(&mut self, id: RequestId, returned: Moment, is_optional: bool) {
        self.insert_mutation(
            id.sequence,
            Unsaved { returned, is_optional, failed: None, is_unknown: false, last_fsync: None },
        );
    }

    fn find_index(&self, sequence: Sequence) -> Result<usize, usize> {
        self.mutations.binary_search_by_key(&sequence, |mutation| mutation.0)
    }

    fn insert_mutation(&mut self, sequence: Sequence, unsaved: Unsaved) {
        match self.find_index(sequence) {
            Ok(index) => self.mutations[index].1 = unsaved,
            Err(index) => self.mutations.insert(index, (sequence, unsaved)),
        }
    }

    fn remove_mutation(&mut self, sequence: Sequence) -> Option<Unsaved> {
        Some(self.mutations.remove(self.find_index(sequence).ok()?)?.1)
    }

    pub fn add_outcome(
        &mut self,
        id: RequestId,
        time: Timestamp,
        completion: CompletionSummary,
        version: HistoryVersion,
    ) {
        if let CompletionSummary::Replied(_, None) = completion {
            self.remove_mutation(id.sequence);
        } else if let Ok(index) = self.find_index(id.sequence) {
            let unsaved = &mut self.mutations[index].1;
            unsaved.failed = Some(time);
            unsaved.is_unknown = version > HistoryVersion::First
                && matches!(completion, CompletionSummary::TimedOut | CompletionSummary::Evicted);
        }
    }

    /// `latest_fsync` is the client's latest pending fsync, which may be `fsync`.
    pub fn check_fsync(
        &mut self,
        fsync: &PendingOperation,
        time: Timestamp,
        named: &[Sequence],
        latest_fsync: Sequence,
        findings: &mut Findings,
    ) {
        let client = fsync.invocation.id.client;
        let mut report_operation = |sequence, unsaved: Option<Unsaved>| {
            findings.report_violation(Rule::WrongFsync, time, None, || {
                let id = RequestId { client, sequence };
                let mut evidence =
                    vec![fsync.explain_invocation(), fsync.explain_event(time, "returns")];
                let Some(Unsaved { returned, failed, .. }) = unsaved else {
                    let reason = "is pending, was saved, was never provisional or was named before";
                    return (format!("{fsync} names {id}, which {reason}"), evidence);
                };
                let to_step = |time, text| Step::new(time, Actor::Client(client), text);
                evidence.push(to_step(returned.time, format!("{id} returns before it is saved")));
                evidence.extend(failed.map(|time| to_step(time, format!("{id} ends unsaved"))));
                (format!("{fsync} does not name {id}, which was not confirmed as saved"), evidence)
            });
        };
        let mut retained = Vec::new();
        for &sequence in named {
            let Some(mut unsaved) =
                self.remove_mutation(sequence).filter(|unsaved| unsaved.failed.is_some())
            else {
                report_operation(sequence, None);
                continue;
            };
            if unsaved.is_unknown
                || *unsaved.last_fsync.get_or_insert(latest_fsync) > fsync.invocation.id.sequence
            {
                retained.push((sequence, unsaved));
            }
        }
        self.mutations.retain(|&(sequence, unsaved)| {
            let is_covered = !unsaved.is_optional && unsaved.returned < fsync.invoked;
            if is_covered {
                report_operation(sequence, Some(unsaved));
            }
            !is_covered
        });
        for (sequence, unsaved) in retained {
            self.insert_mutation(sequence, unsaved);
        }
    }
}
