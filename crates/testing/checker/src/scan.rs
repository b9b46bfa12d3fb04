//! Compares the final scan of one replica with the model.
//!
//! A stored scan is first reduced to a digest where it is decoded. It is read again for its records only
//! if that differs from the model's.

use flushline_history::ScanEvent;
use flushline_protocol::{
    InternalRecordCounts, Lsn, NamespaceRecord, RecordKey, ReplicaId, Timestamp,
};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::describe::{describe_key, describe_record, remove_equal_fields};
use crate::execution::Executor;
use crate::model::{Object, ShardState, StateDigest};
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// Reduces the records of one scan.
pub(crate) struct ScanDigester {
    initial: ShardState,
    digest: StateDigest,
}

impl ScanDigester {
    pub fn new(initial: ShardState) -> Self {
        Self { initial, digest: StateDigest::default() }
    }

    /// Returns `event` unless it is about a record.
    pub fn add_event(&mut self, event: ScanEvent) -> Option<ScanEvent> {
        let (key, record) = match event {
            ScanEvent::Changed(record) => (record.to_key(), Some(record)),
            ScanEvent::Missing(key) => (key, None),
            _ => return Some(event),
        };
        let is_local = to_object(&key).shard() == self.initial.shard;
        self.digest.replace_record(self.initial.get_record(&key).filter(|_| is_local), record);
        None
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.records.0
    }
}

#[derive(Default)]
pub(crate) struct ScanAudit {
    replica: ReplicaId,
    /// Events that wait for the model to catch up with the log.
    queue: Vec<ScanEvent>,
    time: Timestamp,
    /// Replaces the events about records.
    pub record_digest: Option<u64>,
    /// The hashes of the keys.
    reported: FxHashSet<u64>,
    /// The last change of the model when the comparison began.
    compared_at: Option<Lsn>,
    finished_at: Option<Lsn>,
    internal_digest: Option<(Lsn, u64)>,
    internal_counts: Option<InternalRecordCounts>,
    /// These count only if the replica turns out to have been idle and up to date.
    findings: Findings,
}

fn to_object(key: &RecordKey) -> Object {
    match key {
        RecordKey::Entry(parent, name) => Object::from_entry(*parent, name),
        RecordKey::Inode(id) => Object::Inode(*id),
        RecordKey::Parent(id) => Object::Parent(*id),
    }
}

fn hash_key(key: &RecordKey) -> u64 {
    let (id, suffix) = match key {
        RecordKey::Entry(parent, name) => (parent, name.as_bytes()),
        RecordKey::Inode(id) => (id, &b"/inode"[..]),
        RecordKey::Parent(id) => (id, &b"/parent"[..]),
    };
    xxh3_64([id.0, xxh3_64(suffix)].map(u64::to_le_bytes).as_flattened())
}

impl ScanAudit {
    pub fn new(replica: ReplicaId) -> Self {
        Self { replica, ..Self::default() }
    }

    pub fn add_event(&mut self, time: Timestamp, event: ScanEvent) {
        self.time = time;
        self.queue.push(event);
    }

    pub fn has_wrong_digest(&self, executor: &Executor) -> bool {
        let expected = executor.model.state.digest.map(|digest| digest.records.0);
        self.record_digest.is_some() && self.record_digest != expected
    }

    pub fn compare_events(&mut self, executor: &Executor) {
        if executor.verdicts.is_stopped {
            self.queue.clear();
        }
        if self.queue.is_empty() || !executor.is_drained() {
            return;
        }
        self.compared_at.get_or_insert(executor.model.last_change);
        for event in std::mem::take(&mut self.queue) {
            match event {
                ScanEvent::Changed(record) => {
                    self.compare_record(executor, &record.to_key(), Some(&record))
                }
                ScanEvent::Missing(key) => self.compare_record(executor, &key, None),
                ScanEvent::InternalDigest { applied, digest } => {
                    self.internal_digest = Some((applied, digest))
                }
                ScanEvent::InternalCounts(counts) => self.internal_counts = Some(counts),
                ScanEvent::Finished { applied, .. } => self.finished_at = Some(applied),
            }
        }
    }

    fn compare_record(
        &mut self,
        executor: &Executor,
        key: &RecordKey,
        actual: Option<&NamespaceRecord>,
    ) {
        let (object, replica) = (to_object(key), self.replica);
        self.reported.insert(hash_key(key));
        let expected =
            executor.model.state.get_record(key).filter(|_| object.shard() == replica.shard);
        let rule = match (expected.as_ref(), actual) {
            (expected, actual) if expected == actual => return,
            (Some(NamespaceRecord::Inode(expected)), Some(NamespaceRecord::Inode(actual)))
                if expected.attributes.link_count != actual.attributes.link_count
                    && expected.attributes.ctime == actual.attributes.ctime =>
            {
                Rule::LinkCount
            }
            _ => Rule::WrongScan,
        };
        self.findings.report_violation(rule, self.time, replica.shard, || {
            let key = describe_key(key);
            let (expected, actual) = (describe_record(expected.as_ref()), describe_record(actual));
            let message = format!(
                "the final scan of {replica} has {} as {key}, but the model has {}",
                remove_equal_fields(&actual, &expected),
                remove_equal_fields(&expected, &actual)
            );
            let mut evidence = executor.model.executions.explain_writers(&[object]);
            let text = format!("scan: {key} is {actual}");
            evidence.push(Step::new(self.time, Actor::Server(replica), text));
            (message, evidence)
        });
    }

    /// `liveness`: an idle replica keeps no record of a finished transaction or a closed handle.
    fn check_counts(&mut self, executor: &Executor, max_reply_count: u64) {
        let Some(counts) = self.internal_counts else { return };
        let handle_count = executor.model.state.handles.len() as u64;
        for (rule, name, count, allowed) in [
            (Rule::NotIdle, "prepares", counts.prepare_count, 0..=0),
            (Rule::NotIdle, "decisions", counts.decision_count, 0..=0),
            (Rule::LeakedRecord, "handles", counts.handle_count, handle_count..=handle_count),
            (Rule::LeakedRecord, "reply records", counts.reply_count, 0..=max_reply_count),
        ] {
            if !allowed.contains(&count) {
                let step = Step::new(
                    self.time,
                    Actor::Server(self.replica),
                    format!("ends with {count} {name}"),
                );
                let reason = format!("but the clients' calls account for {}", allowed.end());
                let rule = if count > *allowed.end() { rule } else { Rule::WrongScan };
                self.findings.report_step(rule, self.replica.shard, step, &reason, []);
            }
        }
    }

    /// Returns why the scan cannot be compared with the model, if it cannot.
    fn find_gap(&self, executor: &Executor, last_lsn: Lsn) -> Option<String> {
        let (replica, last_change) = (self.replica, executor.model.last_change);
        let Some(applied) = self.finished_at else {
            return Some(format!("{replica} has no final scan"));
        };
        let is_idle =
            (last_change..=last_lsn).contains(&applied) && self.compared_at == Some(last_change);
        (!is_idle).then(|| {
            format!(
                "{replica} was not idle during its final scan: it ended at LSN {applied}, the last \
                 change is at {last_change}, and the recorded log ends at {last_lsn}"
            )
        })
    }
}

/// The model has no sessions or transactions, so replicas are compared with each other.
fn compare_digests(scans: &[ScanAudit], findings: &mut Findings) {
    let digests = scans.iter().filter_map(|scan| Some((scan.internal_digest?, scan)));
    let mut digests: Vec<_> = digests.collect();
    digests.sort_by_key(|(digest, _)| *digest);
    for pair in digests.windows(2) {
        let [((lsn, digest), first), ((other_lsn, other_digest), second)] = [pair[0], pair[1]];
        if lsn == other_lsn && digest != other_digest {
            let time = first.time.max(second.time);
            findings.report_violation(Rule::WrongScan, time, first.replica.shard, || {
                let message = format!(
                    "{} and {} differ in their sessions, handles or transactions at LSN {lsn}",
                    first.replica, second.replica
                );
                let evidence = pair.iter().map(|((_, digest), scan)| {
                    Step::new(time, Actor::Server(scan.replica), format!("digest {digest:016x}"))
                });
                (message, evidence.collect())
            });
        }
    }
}

/// Ends the scans of one shard. A record that a scan did not report has its initial value there.
pub(crate) fn finish_scans(
    mut scans: Vec<ScanAudit>,
    executor: &Executor,
    last_lsn: Lsn,
    max_reply_count: u64,
) -> Findings {
    let mut findings = Findings::default();
    scans.retain_mut(|scan| {
        scan.compare_events(executor);
        scan.find_gap(executor, last_lsn).map(|reason| findings.report_gap(reason)).is_none()
    });
    compare_digests(&scans, &mut findings);
    scans.iter_mut().for_each(|scan| scan.check_counts(executor, max_reply_count));
    // The model can have changed since the records of the scans with wrong digests were requested.
    for mut scan in scans.extract_if(.., |scan| scan.record_digest.is_some()) {
        if scan.has_wrong_digest(executor) {
            let step = Step::new(scan.time, Actor::Server(scan.replica), "ends its final scan");
            let reason = "whose digest differs from that of the model";
            scan.findings.report_step(Rule::WrongScan, scan.replica.shard, step, reason, []);
        }
        findings.merge_findings(scan.findings);
    }
    if scans.is_empty() {
        return findings;
    }
    let initial = executor.model.state.build_initial_state();
    let is_unreported = |key: &RecordKey| {
        let hash = hash_key(key);
        scans.iter().any(|scan| !scan.reported.contains(&hash))
    };
    let mut keys: Vec<_> = executor.model.state.iterate_changed_keys(is_unreported).collect();
    // The first violation must not depend on which records are cold.
    keys.sort_unstable();
    for key in keys {
        for scan in scans.iter_mut().filter(|scan| !scan.reported.contains(&hash_key(&key))) {
            scan.compare_record(executor, &key, initial.get_record(&key).as_ref());
        }
    }
    scans.into_iter().for_each(|scan| findings.merge_findings(scan.findings));
    findings
}
