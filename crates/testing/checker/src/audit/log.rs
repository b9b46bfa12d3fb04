//! Assembles the committed log of one shard from the entries that its replicas applied.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use flushline_history::EntryLabel;
use flushline_protocol::{LogPosition, Lsn, ReplicaId, Timestamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::forced_starts::get_era;
use crate::describe::describe_label;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// A replica that repeats older entries than this many is compared by their terms only.
const MAX_FINGERPRINT_COUNT: usize = 1 << 18;

/// A committed entry, with the replica that applied it first and when.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub position: LogPosition,
    pub label: EntryLabel,
    pub replica: ReplicaId,
    pub time: Timestamp,
}

impl Entry {
    pub fn to_step(&self) -> Step {
        let text = format!("commits {}: {}", self.position, describe_label(&self.label));
        Step::new(self.time, Actor::Server(self.replica), text)
    }
}

/// Stands for a label, so that a repeated entry is compared without decoding it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Fingerprint(u32);

impl Fingerprint {
    pub fn from_label(encoding: &[u8]) -> Self {
        // An empty label is `Internal`, whose encoding is a zero.
        Self(xxh3_64(if encoding.is_empty() { &[0] } else { encoding }) as u32)
    }
}

#[derive(Default)]
pub(crate) struct CommittedLog {
    /// The end of the gapless prefix.
    pub last_lsn: Lsn,
    /// The first and the last entry of each term in that prefix.
    terms: Vec<(Entry, Entry)>,
    /// Of the labels that end at `last_lsn`.
    fingerprints: VecDeque<Fingerprint>,
    /// Across machines, entries after a snapshot can appear before the entries that it covers.
    after_gap: BTreeMap<Lsn, (Entry, Fingerprint)>,
    /// By the acknowledged position: who acknowledged it, when, and where its flushed log ended.
    unverified_acknowledgements: BTreeMap<(LogPosition, ReplicaId), (Timestamp, LogPosition)>,
    /// Two replicas disagreed, so there is no single log any more.
    pub is_divergent: bool,
    /// From a forced start until a later era commits an entry: the era of the last entry.
    abandonable_era: Option<u64>,
    /// The first and the last abandoned entry of each term.
    abandoned: Vec<RangeInclusive<LogPosition>>,
    /// The last entry that a client can observe.
    last_observable_lsn: Lsn,
}

impl CommittedLog {
    /// After a forced start, the next leader's log replaces whatever contradicts it.
    pub fn allow_abandonment(&mut self) {
        self.abandonable_era = self.terms.last().map(|(first, _)| get_era(first.position.term));
    }

    fn is_abandoned(&self, position: LogPosition) -> bool {
        self.abandoned.iter().any(|positions| positions.contains(&position))
    }

    /// Removes the entries that the entry at `position` replaces after a forced start, if there are
    /// any, and returns the new end of the log.
    pub fn abandon_entries(
        &mut self,
        position: LogPosition,
        findings: &mut Findings,
    ) -> Option<LogPosition> {
        self.abandonable_era?;
        if !self.contradicts(position) || self.is_abandoned(position) {
            return None;
        }
        self.abandonable_era = None;
        if self.last_observable_lsn >= position.lsn {
            findings.report_gap(
                "a forced start abandoned saved operations, so later ones cannot be checked"
                    .to_owned(),
            );
            self.is_divergent = true;
            return None;
        }
        let end = Lsn(position.lsn.0.saturating_sub(1));
        for (first, last) in self.terms.iter_mut().filter(|(_, last)| last.position.lsn > end) {
            let start = LogPosition { lsn: first.position.lsn.max(position.lsn), ..first.position };
            self.abandoned.push(start..=last.position);
            last.position.lsn = end;
        }
        self.terms.retain(|(first, _)| first.position.lsn <= end);
        let removed_count = (self.last_lsn.0 - end.0) as usize;
        self.fingerprints.truncate(self.fingerprints.len().saturating_sub(removed_count));
        self.last_lsn = end;
        Some(self.terms.last().map(|(_, last)| last.position).unwrap_or_default())
    }

    /// Passes the entries that extend the gapless prefix to `deliver`, in order.
    pub fn add_entry(
        &mut self,
        (entry, fingerprint): (Entry, Fingerprint),
        findings: &mut Findings,
        mut deliver: impl FnMut(Entry),
    ) {
        // A returning replica applies its own saved log again before it learns of the new era.
        if self.is_divergent || self.is_abandoned(entry.position) {
            return;
        }
        if entry.position.lsn <= self.last_lsn {
            if !self.has_entry(entry.position, fingerprint) {
                self.report_divergence(&entry, findings);
            }
            return;
        }
        if entry.position.lsn.0 > self.last_lsn.0 + 1 {
            self.after_gap.entry(entry.position.lsn).or_insert((entry, fingerprint));
            return;
        }
        let mut next = Some((entry, fingerprint));
        while let Some((entry, fingerprint)) = next {
            match self.terms.last_mut() {
                Some((_, last)) if last.position.term == entry.position.term => {
                    last.clone_from(&entry);
                }
                Some((_, last)) if last.position.term > entry.position.term => {
                    return self.report_divergence(&entry, findings);
                }
                _ => self.terms.push((entry.clone(), entry.clone())),
            }
            if self.fingerprints.len() == MAX_FINGERPRINT_COUNT {
                self.fingerprints.pop_front();
            }
            self.fingerprints.push_back(fingerprint);
            self.last_lsn = entry.position.lsn;
            self.abandonable_era.take_if(|era| get_era(entry.position.term) > *era);
            if !matches!(entry.label, EntryLabel::Internal | EntryLabel::BackupCut) {
                self.last_observable_lsn = entry.position.lsn;
            }
            deliver(entry);
            next = self.after_gap.remove(&Lsn(self.last_lsn.0 + 1));
        }
    }

    pub fn add_acknowledgement(
        &mut self,
        time: Timestamp,
        replica: ReplicaId,
        acknowledged: LogPosition,
        flushed: LogPosition,
    ) {
        self.unverified_acknowledgements.entry((acknowledged, replica)).or_insert((time, flushed));
    }

    /// A replica acknowledges only entries that its leader has too. Once that leader's first entry is
    /// committed, the committed log shows which those were.
    pub fn check_acknowledgements(&mut self, findings: &mut Findings) {
        let last_term = self.terms.last().map(|(first, _)| first.position.term);
        while let Some(slot) = self.unverified_acknowledgements.first_entry()
            && Some(slot.key().0.term) <= last_term
        {
            let ((LogPosition { term, lsn }, replica), (time, flushed)) = slot.remove_entry();
            if let Some((first, _)) =
                self.terms.iter().rfind(|(first, _)| first.position.term == term)
                && (lsn >= first.position.lsn || lsn == flushed.lsn && self.contradicts(flushed))
                && lsn <= flushed.lsn
            {
                let step = Step::new(
                    time,
                    Actor::Server(replica),
                    format!("acknowledges LSN {lsn} in term {term}"),
                );
                let reason =
                    format!("but its flushed log, which ends at {flushed}, is not that leader's");
                findings.report_step(Rule::UnflushedClaim, replica.shard, step, &reason, []);
            }
        }
    }

    /// Whether the gapless prefix has this entry, as far as it remembers.
    #[inline]
    pub fn has_entry(&self, position: LogPosition, fingerprint: Fingerprint) -> bool {
        let Some(age) = self.last_lsn.0.checked_sub(position.lsn.0) else { return false };
        !self.contradicts(position)
            && self.fingerprints.iter().nth_back(age as usize).is_none_or(|&it| it == fingerprint)
    }

    fn report_divergence(&mut self, entry: &Entry, findings: &mut Findings) {
        self.is_divergent = true;
        findings.report_violation(Rule::DivergentLogs, entry.time, entry.replica.shard, || {
            let mut evidence = vec![entry.to_step()];
            let mut message = format!(
                "{} applied {} at {}, which contradicts the committed log",
                entry.replica,
                describe_label(&entry.label),
                entry.position
            );
            if let Some((first, last)) = self.find_term(entry.position.lsn) {
                message += &format!(" from {} to {}", first.position, last.position);
                evidence.extend([first.to_step(), last.to_step()]);
            }
            (message, evidence)
        });
    }

    fn find_term(&self, lsn: Lsn) -> Option<&(Entry, Entry)> {
        self.terms.iter().rfind(|(first, _)| first.position.lsn <= lsn)
    }

    /// Whether another entry than `position` is committed at its LSN.
    pub fn contradicts(&self, position: LogPosition) -> bool {
        position.lsn <= self.last_lsn
            && !self.is_divergent
            && self
                .find_term(position.lsn)
                .is_some_and(|term| term.0.position.term != position.term)
    }

    pub fn has_gap(&self) -> bool {
        !self.after_gap.is_empty()
    }
}
