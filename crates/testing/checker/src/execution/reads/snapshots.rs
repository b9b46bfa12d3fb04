//! `linearizability` of the reads that merge all stripes of a directory.
//!
//! Each shard evaluates its stripe like a local read. Here the parts are merged, and their positions
//! must form a cut of the directory's changes that existed at one instant.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::{InodeId, Lsn, Operation, RequestId, ShardId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Rule;
use crate::audit::Entry;
use crate::execution::results::{Mismatch, compare_replies};
use crate::execution::verdicts::{LatestInvocation, Verdicts};
use crate::model::{Effect, is_stripe, merge_stripe_results};
use crate::request::{HistoryVersion, Request};

/// The cut of a snapshot whose reply takes longer than this to arrive is not verified.
const CHANGE_RETENTION: Duration = Duration::from_secs(5);
/// With how many of a directory's latest cuts a new one is compared.
const RETAINED_CUT_COUNT: usize = 256;

/// A stripe after one of its changes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Version {
    lsn: Lsn,
    saved: Timestamp,
    request: RequestId,
    change_count: u64,
    latest_invocation: LatestInvocation,
    /// Each transaction adds shares to its stripes that sum to zero.
    share_sum: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum StripeEvent {
    /// The version is as if its change were the only one.
    Changed(InodeId, Version),
    Read(ShardId, Box<(Request, Completion)>),
}

/// What one shard has evaluated since the last window, for the shard of each directory.
pub(crate) struct StripeOutbox {
    pub shard: ShardId,
    pub events: Vec<(ShardId, StripeEvent)>,
}

impl StripeOutbox {
    pub fn add_read(&mut self, request: &Request, expected: &Completion) {
        if request.is_snapshot {
            let event = StripeEvent::Read(self.shard, (request.clone(), expected.clone()).into());
            self.events.push((get_directory(request).shard(), event));
        }
    }

    pub fn add_mutation(&mut self, entry: &Entry, request: &Request, effects: &[Effect]) {
        for effect in effects {
            if let Effect::UpdateContents { directory: stripe, .. }
            | Effect::SetInode { id: stripe, .. } = *effect
                && is_stripe(stripe)
                && let Some(weight) = compute_weight(request, stripe, effect)
            {
                let RequestId { client, sequence } = request.id;
                let hash = xxh3_64_with_seed(&sequence.0.to_le_bytes(), client.0);
                let version = Version {
                    lsn: entry.position.lsn,
                    saved: entry.time,
                    request: request.id,
                    change_count: 1,
                    latest_invocation: (request.invoked, request.id),
                    share_sum: hash.wrapping_mul(weight as u64),
                };
                self.events
                    .push((stripe.to_directory().shard(), StripeEvent::Changed(stripe, version)));
            }
        }
    }
}

/// The weights of one operation on the stripes of a directory sum to zero. Returns `None` if no
/// snapshot can observe `effect`.
fn compute_weight(request: &Request, stripe: InodeId, effect: &Effect) -> Option<i64> {
    Some(match (&request.call.operation, effect) {
        (Operation::Open { .. } | Operation::Close { .. }, _) => return None,
        (Operation::Setattr { changes, .. }, _)
            if changes.sets_only_times() && request.version >= HistoryVersion::Third =>
        {
            0
        }
        (_, Effect::SetInode { .. }) if stripe.is_striped() => 1 - i64::from(stripe.stripe_count()),
        (_, Effect::SetInode { .. }) => 1,
        (
            Operation::Rename { parent, name, new_parent, new_name, .. }
            | Operation::ReplaceExpected { parent, name, new_parent, new_name, .. },
            _,
        ) if parent == new_parent => {
            i64::from(parent.find_stripe(new_name) == stripe)
                - i64::from(parent.find_stripe(name) == stripe)
        }
        _ => 0,
    })
}

struct Snapshot {
    request: Request,
    parts: BTreeMap<ShardId, (Lsn, Completion)>,
}

#[derive(Default)]
pub(crate) struct SnapshotAudit {
    clock_uncertainty: Duration,
    /// By the time of their completion.
    snapshots: BTreeMap<(Timestamp, RequestId), Snapshot>,
    versions: FxHashMap<InodeId, VecDeque<Version>>,
    /// When each stripe last changed, if it did in this window.
    latest_changes: FxHashMap<InodeId, Timestamp>,
    /// For each directory, the change counts of its stripes in recent snapshots, by their sum.
    cuts: FxHashMap<InodeId, BTreeMap<u64, (RequestId, Vec<u64>)>>,
}

impl SnapshotAudit {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, ..Self::default() }
    }

    pub fn discard_snapshots(&mut self) {
        self.snapshots.clear();
    }

    /// Every change that was saved before `end` must have been added.
    pub fn check_snapshots(&mut self, end: Timestamp, verdicts: &mut Verdicts) {
        let is_complete = |_: &_, snapshot: &mut Snapshot| {
            snapshot.parts.len() == usize::from(get_directory(&snapshot.request).stripe_count())
        };
        let ready = self.snapshots.extract_if(..(end, RequestId::default()), is_complete);
        for (_, Snapshot { request, parts }) in Vec::from_iter(ready) {
            let (lsns, parts): (Vec<_>, Vec<_>) = parts.into_values().unzip();
            let expected = merge_stripe_results(&request.call.operation, parts, request.version);
            let result =
                self.check_cut(&request, &lsns).and_then(|()| compare_replies(&request, &expected));
            verdicts.report_mismatch(result.err());
        }
        for (stripe, saved) in self.latest_changes.drain() {
            let versions = self.versions.entry(stripe).or_default();
            while versions.get(1).is_some_and(|next| next.saved + CHANGE_RETENTION < saved) {
                versions.pop_front();
            }
        }
    }

    pub fn add_event(&mut self, event: StripeEvent) {
        match event {
            StripeEvent::Changed(stripe, mut version) => {
                let versions = self.versions.entry(stripe).or_default();
                let previous = versions.back().copied().unwrap_or_default();
                version.change_count += previous.change_count;
                version.latest_invocation =
                    version.latest_invocation.max(previous.latest_invocation);
                version.share_sum = version.share_sum.wrapping_add(previous.share_sum);
                versions.push_back(version);
                self.latest_changes.insert(stripe, version.saved);
            }
            StripeEvent::Read(shard, read) => {
                let (request, expected) = *read;
                let Some((time, position)) = request.get_acknowledgement() else { return };
                let snapshot =
                    self.snapshots.entry((time, request.id)).or_insert_with(|| Snapshot {
                        request: Request { is_snapshot: false, ..request },
                        parts: BTreeMap::new(),
                    });
                snapshot.parts.insert(shard, (position.lsn, expected));
            }
        }
    }

    fn check_cut(&mut self, request: &Request, lsns: &[Lsn]) -> Result<(), Mismatch> {
        let (directory, mut included, mut excluded) =
            (get_directory(request), Vec::new(), Vec::new());
        for (stripe, &lsn) in directory.iter_stripes().zip(lsns) {
            let Some(versions) = self.versions.get(&stripe) else { return Ok(()) };
            let count = versions.partition_point(|version| version.lsn <= lsn);
            let Some(index) = count.checked_sub(1) else { return Ok(()) };
            included.push(versions[index]);
            excluded.extend(versions.get(count).map(|next| (next.saved, next.request)));
        }
        let (invoked, latest) =
            included.iter().map(|version| version.latest_invocation).max().unwrap_or_default();
        let missed =
            excluded.into_iter().find(|&(saved, _)| saved + self.clock_uncertainty < invoked);
        let counts = included.iter().map(|version| version.change_count).collect();
        let predicate =
            if included.iter().map(|version| version.share_sum).fold(0, u64::wrapping_add) != 0 {
                "observes a transaction on only some of its stripes".into()
            } else if let Some((_, missed)) = missed {
                format!(
                    "observes {latest}, but not {missed}, which was saved before that was invoked"
                )
            } else if let Some(other) = self.add_cut(directory, request.id, counts) {
                format!("and {other} observe two changes of the directory in opposite orders")
            } else {
                return Ok(());
            };
        Err(Mismatch::new(Rule::InconsistentSnapshot, request, predicate))
    }

    /// Returns a snapshot that is neither earlier nor later than that of `id` on every stripe.
    fn add_cut(
        &mut self,
        directory: InodeId,
        id: RequestId,
        counts: Vec<u64>,
    ) -> Option<RequestId> {
        let (cuts, sum) = (self.cuts.entry(directory).or_default(), counts.iter().sum::<u64>());
        let exceeds =
            |first: &[u64], second: &[u64]| first.iter().zip(second).any(|pair| pair.0 > pair.1);
        let neighbors = [cuts.range(..sum).next_back(), cuts.range(sum..).next()];
        let conflict = neighbors.into_iter().flatten().find_map(|(_, (other, other_counts))| {
            (exceeds(&counts, other_counts) && exceeds(other_counts, &counts)).then_some(*other)
        });
        cuts.insert(sum, (id, counts));
        if cuts.len() > RETAINED_CUT_COUNT {
            cuts.pop_first();
        }
        conflict
    }
}

fn get_directory(request: &Request) -> InodeId {
    match request.call.operation {
        Operation::Getattr { inode: directory } | Operation::Readdir { directory, .. } => directory,
        _ => InodeId::default(),
    }
}
