//! What one shard contributes to the checks of quotas.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{
    Errno, FileKind, InodeId, Lsn, MAX_QUOTA_COUNT, Operation, QuotaId, QuotaLimits, RequestId,
    ShardId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::Amounts;
use crate::audit::Entry;
use crate::model::{CompactInode, Effect, ShardState, StateView};
use crate::request::Request;
use crate::{Actor, Step};

/// The net effect of a call on each quota.
pub(crate) type UsageChanges = Vec<(QuotaId, Amounts)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Change {
    pub shard: ShardId,
    pub lsn: Lsn,
    pub amounts: Amounts,
    /// That of the shard after it.
    pub usage: Amounts,
    pub request: RequestId,
    pub is_replay: bool,
    pub invoked: Timestamp,
    /// No other shard can have learned of it before this time.
    pub earliest_time: Timestamp,
    pub save_time: Timestamp,
    /// When its call returned, or `save_time` if that is later or the return is not known yet.
    pub return_time: Timestamp,
    /// Every call that begins later must observe it. A transaction's call can return before `save_time`.
    pub visible_time: Timestamp,
    /// When its call got a provisional reply for this entry.
    pub provisional_time: Option<Timestamp>,
}

impl Change {
    /// Whether a raise is exempt from a limit that came into force at `start`.
    pub fn is_excess(&self, start: Timestamp, uncertainty: Duration) -> bool {
        self.is_replay
            || self.invoked <= start + uncertainty && start <= self.return_time + uncertainty
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Account {
    pub initial: Amounts,
    pub changes: Vec<Change>,
}

/// A successful set_quota.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Revision {
    pub lsn: Lsn,
    pub limits: Option<QuotaLimits>,
    pub invoked: Timestamp,
    /// When a list_quotas first showed it as enforced, or no longer showed the removed quota.
    pub settled: Option<Timestamp>,
}

/// A call that failed with `EDQUOT`, and what it would have changed.
#[derive(Serialize, Deserialize)]
pub(super) struct Refusal {
    pub invocation: Step,
    pub result: Step,
    pub changes: UsageChanges,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// The state of the initial amounts. Without one, no set_quota has been invoked, and nothing is recorded.
    pub(super) start_lsn: Option<Lsn>,
    pub(super) accounts: BTreeMap<QuotaId, Account>,
    pub(super) revisions: BTreeMap<QuotaId, Vec<Revision>>,
    pub(super) refusals: Vec<Refusal>,
    /// A time before each prepare whose transaction failed or was aborted, and that of its resolution, which ascends.
    pub(super) failed_prepares: Vec<[Timestamp; 2]>,
    pub(super) max_prepare_duration: Duration,
    pub has_imports: bool,
    /// The list_quotas and get_quota_usage with a result.
    #[serde(skip)]
    pub(super) reads: Vec<Request>,
}

fn add_usage(changes: &mut UsageChanges, inode: &CompactInode, sign: i128) {
    let attributes = inode.get_attributes();
    if attributes.id.stripe_index() != 0 {
        return;
    }
    let bytes = if attributes.kind == FileKind::File { attributes.size } else { 0 };
    let owners = [QuotaId::User(attributes.uid), QuotaId::Group(attributes.gid)];
    for quota in owners.into_iter().chain(inode.get_project().map(QuotaId::Project)) {
        let index = changes.iter().position(|it| it.0 == quota).unwrap_or_else(|| {
            changes.push((quota, [0; 2]));
            changes.len() - 1
        });
        let [inode_count, byte_count] = &mut changes[index].1;
        (*inode_count, *byte_count) = (*inode_count + sign, *byte_count + sign * i128::from(bytes));
    }
}

/// `states` precede `effects`, and include each shard of those.
pub(crate) fn compute_usage_changes(effects: &[Effect], states: &[&dyn StateView]) -> UsageChanges {
    let mut inodes = BTreeMap::new();
    for effect in effects {
        if let Effect::SetInode { id, inode } = effect {
            inodes.insert(*id, inode);
        }
    }
    let mut changes = UsageChanges::new();
    for (id, inode) in inodes {
        let state = states.iter().find(|state| state.get_shard() == id.shard());
        let previous = state.and_then(|state| state.get_inode(id));
        previous.iter().for_each(|previous| add_usage(&mut changes, previous, -1));
        inode.iter().for_each(|inode| add_usage(&mut changes, inode, 1));
    }
    changes.retain(|(_, amounts)| *amounts != [0; 2]);
    changes
}

impl Ledger {
    #[inline]
    pub fn is_started(&self) -> bool {
        self.start_lsn.is_some()
    }

    /// Counts the inodes of `state`, which is that at `lsn`.
    pub fn start_counting(&mut self, state: &ShardState, lsn: Lsn) {
        self.start_lsn = Some(lsn);
        let (shard, mut changes) = (state.shard, UsageChanges::new());
        let mut add_inode = |inode: Option<CompactInode>, sign| {
            inode.iter().for_each(|inode| add_usage(&mut changes, inode, sign));
            for (quota, amounts) in changes.drain(..) {
                let initial = &mut self.accounts.entry(quota).or_default().initial;
                *initial = [0, 1].map(|index| initial[index] + amounts[index]);
            }
        };
        let get_initial = |id| state.initial.get_attributes(id).map(CompactInode::Plain);
        for number in 1..state.initial.get_next_number(shard) {
            add_inode(get_initial(InodeId::new(shard, number)), 1);
        }
        for id in state.iterate_written_inodes() {
            add_inode(get_initial(id), -1);
            add_inode(state.get_compact_inode(id), 1);
        }
    }

    /// Returns the errno of `operation`, if it is a set_quota that fails although its caller is root.
    pub fn find_set_quota_error(&self, operation: &Operation) -> Option<Errno> {
        let Operation::SetQuota { quota, limits } = operation else { return None };
        let has_limits =
            |revisions: &Vec<Revision>| revisions.last().is_some_and(|it| it.limits.is_some());
        match (limits, self.revisions.get(quota).is_some_and(has_limits)) {
            (_, true) => None,
            (None, false) => Some(Errno::ENOENT),
            (Some(_), false) => {
                let count = self.revisions.values().filter(|it| has_limits(it)).count();
                (count >= MAX_QUOTA_COUNT).then_some(Errno::ENOSPC)
            }
        }
    }

    /// `entry` executes `request` successfully.
    #[inline]
    pub fn add_revision(&mut self, entry: &Entry, request: &Request) {
        if let Operation::SetQuota { quota, limits } = request.call.operation {
            let (lsn, invoked) = (entry.position.lsn, request.invoked);
            self.revisions.entry(quota).or_default().push(Revision {
                lsn,
                limits,
                invoked,
                settled: None,
            });
        }
    }

    /// `entry` applies this shard's part of `request`, which has `changes`.
    pub fn add_changes(
        &mut self,
        entry: &Entry,
        request: &Request,
        earliest_time: Timestamp,
        changes: UsageChanges,
    ) {
        let acknowledgement = request.get_acknowledgement();
        for (quota, amounts) in changes {
            let account = self.accounts.entry(quota).or_default();
            let usage = account.changes.last().map_or(account.initial, |last| last.usage);
            account.changes.push(Change {
                usage: [0, 1].map(|index| usage[index] + amounts[index]),
                shard: entry.replica.shard,
                lsn: entry.position.lsn,
                amounts,
                request: request.id,
                is_replay: request
                    .provisional
                    .as_ref()
                    .is_some_and(|it| it.position != entry.position),
                invoked: request.invoked,
                earliest_time,
                save_time: entry.time,
                return_time: acknowledgement.map_or(entry.time, |(time, _)| time.max(entry.time)),
                visible_time: acknowledgement.map_or(entry.time, |(time, _)| time.min(entry.time)),
                provisional_time: (request.provisional.as_ref())
                    .filter(|it| it.position == entry.position)
                    .map(|it| it.time),
            });
        }
    }

    /// `entry` fails `request` on its origin with `EDQUOT`.
    pub fn add_refusal(&mut self, entry: &Entry, request: &Request, changes: UsageChanges) {
        let text = format!("fails {} with EDQUOT at {}", request.describe_call(), entry.position);
        let result = Step::new(entry.time, Actor::Shard(entry.replica.shard), text);
        self.refusals.push(Refusal { invocation: request.explain_invocation(), result, changes });
    }

    pub fn add_failed_prepare(&mut self, earliest_time: Timestamp, resolution: &Entry) {
        if self.is_started() {
            let end = self
                .failed_prepares
                .last()
                .map_or(resolution.time, |last| last[1].max(resolution.time));
            self.max_prepare_duration = self.max_prepare_duration.max(end - earliest_time);
            self.failed_prepares.push([earliest_time, end]);
        }
    }

    pub fn add_reads<'a>(&mut self, reads: impl Iterator<Item = &'a Request>) {
        self.reads.extend(reads.filter(|read| read.call.operation.kind().is_quota()).cloned());
    }
}
