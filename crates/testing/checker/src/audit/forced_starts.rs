//! `durability`: a forced start abandons a history, and must keep that history from returning.
//!
//! The forced process therefore takes part only in an era above that of every earlier term. A
//! returning replica then has an older log than any that the new history has saved.

use std::collections::BTreeMap;

use flushline_protocol::{ReplicaId, Term, Timestamp};

use crate::rule::Findings;
use crate::{Actor, Rule, Step};

const TERMS_PER_ERA: u64 = 1_000_000;

pub(super) fn get_era(term: Term) -> u64 {
    term.0 / TERMS_PER_ERA
}

/// The forced starts of one shard.
#[derive(Default)]
pub(crate) struct ForcedStartAudit {
    latest_led_term: Term,
    /// `latest_led_term` at the last forced start of each replica.
    fenced_terms: BTreeMap<ReplicaId, Term>,
}

impl ForcedStartAudit {
    pub fn add_leader(&mut self, term: Term) {
        self.latest_led_term = self.latest_led_term.max(term);
    }

    pub fn add_forced_start(&mut self, replica: ReplicaId) {
        self.fenced_terms.insert(replica, self.latest_led_term);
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
