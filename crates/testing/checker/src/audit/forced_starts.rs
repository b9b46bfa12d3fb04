//! `durability`: a forced start abandons a history, and must keep that history from returning.
//!
//! The forced process therefore takes part only in an era above that of every earlier term. A
//! returning replica then has an older log than any that the new history has saved.

use std::collections::BTreeMap;

use flushline_protocol::{EntryLabel, LogPosition, ReplicaId, Term, Timestamp};

use super::Entry;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

const TERMS_PER_ERA: u64 = 1_000_000;
const MIN_SKIPPED_IDS: u64 = 1 << 38;
/// Half of a shard's inode numbers. Once these are used, a skip may be shorter.
const SCARCE_ID_COUNT: u64 = 1 << 50;

pub(super) fn get_era(term: Term) -> u64 {
    term.0 / TERMS_PER_ERA
}

/// The forced starts of one shard.
#[derive(Default)]
pub(crate) struct ForcedStartAudit {
    latest_led_term: Term,
    /// `latest_led_term` at the last forced start of each replica.
    fenced_terms: BTreeMap<ReplicaId, Term>,
    /// The era of the last committed skip of inode ids.
    skip_era: u64,
    skipped_id_count: u64,
    /// The last committed skip that was not the first of its era.
    grant_skip: Option<LogPosition>,
}

impl ForcedStartAudit {
    pub fn add_leader(&mut self, term: Term) {
        self.latest_led_term = self.latest_led_term.max(term);
    }

    pub fn add_forced_start(&mut self, replica: ReplicaId) {
        self.fenced_terms.insert(replica, self.latest_led_term);
    }

    /// An era skips the ids that an abandoned history may have granted, before it executes a call.
    pub fn check_committed_entry(&mut self, entry: &Entry, findings: &mut Findings) {
        let era = get_era(entry.position.term);
        let reason = match entry.label {
            EntryLabel::IdsSkipped(count) => {
                let is_repeated = std::mem::replace(&mut self.skip_era, era) == era
                    && self.grant_skip.replace(entry.position).is_some_and(|previous| {
                        previous.term == entry.position.term && previous < entry.position
                    });
                self.skipped_id_count = self.skipped_id_count.saturating_add(count);
                if is_repeated {
                    "although its leader has already skipped the ids of a lost history"
                } else if count > 2 * MIN_SKIPPED_IDS {
                    "which is more than 2^39"
                } else if count < MIN_SKIPPED_IDS && self.skipped_id_count < SCARCE_ID_COUNT {
                    "which is fewer than the 2^38 that a lost history may have granted"
                } else {
                    return;
                }
            }
            EntryLabel::Executed(_) if era > self.skip_era => {
                "before its era has skipped the inode ids that an abandoned history may have granted"
            }
            _ => return,
        };
        findings.report_step(Rule::WrongGrant, entry.replica.shard, entry.to_step(), reason, []);
    }

    /// A process that claims to be forced first votes, campaigns or acknowledges in `term`.
    pub fn check_first_term(
        &self,
        time: Timestamp,
        replica: ReplicaId,
        term: Term,
        findings: &mut Findings,
    ) {
        let reason = match self.fenced_terms.get(&replica) {
            None => "although no operator forced it".to_owned(),
            Some(&fenced) if get_era(term) > get_era(fenced) => return,
            Some(fenced) => format!("which is in no later era than the abandoned term {fenced}"),
        };
        let text = format!("enters term {term} after a forced start");
        let step = Step::new(time, Actor::Server(replica), text);
        findings.report_step(Rule::UnfencedHistory, replica.shard, step, &reason, []);
    }
}
