//! Finds the unsaved entries that a result depends on.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use flushline_consensus::Node;
use flushline_faults::Mutant;
use flushline_namespace::key::Key;
use flushline_protocol::{
    ClientId, Effect, FileKind, InodeId, Lock, LockMode, LogPosition, Lsn, Name, Object, Operation,
    QuotaAmount, QuotaId,
};
use flushline_store::Store;
use rustc_hash::FxBuildHasher;

/// Shows that a call observed no unsaved state other than its own client's provisional
/// mutations, which that client replays if they are lost.
pub struct IndependenceProof(());

/// Stands for an object where a collision only causes needless work.
#[derive(Clone, Copy)]
pub struct ObjectHash(pub u64);

impl ObjectHash {
    #[inline]
    pub fn new(object: &Object) -> Self {
        match object {
            Object::Entry(parent, name) => Self::for_entry(*parent, name),
            _ => Self(FxBuildHasher.hash_one(object)),
        }
    }

    #[inline]
    pub fn for_entry(parent: InodeId, name: &Name) -> Self {
        Self(FxBuildHasher.hash_one((parent, name)))
    }

    /// Covers the frequent operations that a transaction on their entry or inode would block.
    pub fn for_operation(operation: &Operation) -> Option<Self> {
        Some(match *operation {
            Operation::Lookup { parent, ref name }
            | Operation::Traverse { parent, ref name, .. }
            | Operation::Create { parent, ref name, .. }
            | Operation::Mkdir { parent, ref name, .. }
            | Operation::CreateWithXattrs { parent, ref name, .. }
            | Operation::MkdirWithUmask { parent, ref name, .. }
            | Operation::Link { parent, ref name, .. }
            | Operation::Unlink { parent, ref name }
            | Operation::Rmdir { parent, ref name }
            | Operation::UnlinkExpected { parent, ref name, .. }
            | Operation::RmdirExpected { parent, ref name, .. }
            | Operation::ReplaceExpected { parent, ref name, .. }
            | Operation::Rename { parent, ref name, .. } => {
                Self::for_entry(parent.find_stripe(name), name)
            }
            Operation::Getattr { inode }
            | Operation::Setattr { inode, .. }
            | Operation::Ftruncate { inode, .. }
            | Operation::ReportSize { inode, .. }
            | Operation::RemoveCapability { inode, .. }
            | Operation::Readdir { directory: inode, .. } => Self::new(&Object::Inode(inode)),
            _ => return None,
        })
    }
}

/// Further time changes count as dependencies. Each snapshot copies the list.
const MAX_TIME_CHANGES: usize = 256;

/// Unsaved entries that have set only the times of a directory, in order. A read observes those times only if it
/// locks the directory's contents. Each entry has the LSN that the other readers of that inode depend on.
#[derive(Clone, Default)]
pub struct TimeChanges(VecDeque<(Lsn, Lsn)>);

impl TimeChanges {
    /// Returns the entry that a read has observed in a record whose `base_lsn` is `lsn`.
    #[inline]
    pub fn find_observed_lsn(&self, lsn: Lsn) -> Lsn {
        if self.0.front().is_none_or(|(first, _)| lsn < *first) {
            return lsn;
        }
        self.0.binary_search_by_key(&lsn, |(other, _)| *other).map_or(lsn, |index| self.0[index].1)
    }

    /// Like [`find_read_position`], for a read.
    #[inline]
    pub fn find_observed_position(&self, node: &Node, locks: &[Lock]) -> LogPosition {
        find_last_change(node, locks, |object, lsn| match object {
            Object::Inode(_) => self.find_observed_lsn(lsn),
            _ => lsn,
        })
    }

    /// Returns the `base_lsn` of the directory of which `effects`, those of `operation`, will set only the times.
    #[inline]
    pub fn find_replaced_lsn(
        store: &mut Store,
        operation: &Operation,
        effects: &[Effect],
    ) -> Option<Lsn> {
        let (Operation::Setattr { inode, changes }, [Effect::UpdateInode(new)]) =
            (operation, effects)
        else {
            return None;
        };
        let is_time_change = new.attributes.kind == FileKind::Directory
            && !inode.is_striped()
            && (changes.sets_only_times() || Mutant::ChmodCountsAsTimeChange.is_active());
        is_time_change.then(|| Some(store.get_executed(&Key::for_inode(*inode)).ok()?.base_lsn))?
    }

    /// `replaced_lsn` is the result of [`Self::find_replaced_lsn`] for the entry at `lsn`.
    pub fn record_change(&mut self, lsn: Lsn, replaced_lsn: Lsn) {
        if self.0.len() < MAX_TIME_CHANGES {
            self.0.push_back((lsn, self.find_observed_lsn(replaced_lsn)));
        }
    }
}

/// How an entry can let a later call pass a quota.
#[derive(Clone, Copy)]
pub enum QuotaRelease {
    Reduction(QuotaAmount),
    /// The allowance or the limits change.
    Allowance,
}

/// The unsaved releases of one quota.
#[derive(Default)]
struct QuotaReleases {
    reductions: VecDeque<(Lsn, QuotaAmount)>,
    reduction_sum: QuotaAmount,
    last_allowance_lsn: Option<Lsn>,
}

/// What the store's unsaved versions do not tell about their entries. All lists are ordered by LSN.
#[derive(Default)]
pub struct UnsavedEntries {
    /// The entries that got a provisional reply, each with its client.
    provisional_entries: VecDeque<(Lsn, ClientId)>,
    created_directories: VecDeque<(Lsn, InodeId)>,
    pub time_changes: TimeChanges,
    quota_releases: BTreeMap<QuotaId, QuotaReleases>,
}

/// Yields the unsaved entries that have changed the object of `lock`, newest first. A commutative
/// update observes nothing, so it depends on nothing.
fn iter_changes<'a>(store: &'a Store, lock: &Lock) -> impl Iterator<Item = Lsn> + use<'a> {
    let lsns = match lock.object {
        _ if lock.mode == LockMode::Update || !store.has_unsaved_versions() => None,
        Object::Contents(directory) => {
            Some(store.iter_unsaved_lsns(&Key::for_inode(directory), false))
        }
        ref object => Key::for_object(object).map(|key| store.iter_unsaved_lsns(&key, true)),
    };
    lsns.into_iter().flatten()
}

/// Returns the later of the frontier and the last entry that an execution with `locks` observed.
#[inline]
pub fn find_read_position(node: &Node, locks: &[Lock]) -> LogPosition {
    find_last_change(node, locks, |_, lsn| lsn)
}

#[inline]
fn find_last_change(
    node: &Node,
    locks: &[Lock],
    map_lsn: impl Fn(&Object, Lsn) -> Lsn,
) -> LogPosition {
    let frontier = node.frontier();
    let lsns = locks
        .iter()
        .filter_map(|lock| Some(map_lsn(&lock.object, iter_changes(node.store(), lock).next()?)));
    LogPosition { lsn: lsns.fold(frontier.lsn, Lsn::max), ..*frontier }
}

impl UnsavedEntries {
    pub fn record_provisional_entry(&mut self, lsn: Lsn, client: ClientId) {
        self.provisional_entries.push_back((lsn, client));
    }

    pub fn record_created_directory(&mut self, lsn: Lsn, directory: InodeId) {
        self.created_directories.push_back((lsn, directory));
    }

    pub fn record_quota_release(&mut self, lsn: Lsn, quota: QuotaId, release: QuotaRelease) {
        let releases = self.quota_releases.entry(quota).or_default();
        match release {
            QuotaRelease::Reduction(amount) => {
                releases.reductions.push_back((lsn, amount));
                releases.reduction_sum += amount;
            }
            QuotaRelease::Allowance => releases.last_allowance_lsn = Some(lsn),
        }
    }

    /// Forgets the entries that the store has applied.
    pub fn advance_frontier(&mut self, frontier: Lsn) {
        while self.provisional_entries.pop_front_if(|(lsn, _)| *lsn <= frontier).is_some() {}
        while self.time_changes.0.pop_front_if(|(lsn, _)| *lsn <= frontier).is_some() {}
        while self.created_directories.pop_front_if(|(lsn, _)| *lsn <= frontier).is_some() {}
        if self.has_quota_releases() {
            self.quota_releases.retain(|_, releases| {
                while let Some((_, amount)) =
                    releases.reductions.pop_front_if(|it| it.0 <= frontier)
                {
                    releases.reduction_sum = releases.reduction_sum.saturating_sub(amount);
                }
                releases.last_allowance_lsn.take_if(|lsn| *lsn <= frontier);
                !releases.reductions.is_empty() || releases.last_allowance_lsn.is_some()
            });
        }
    }

    #[inline]
    pub fn has_quota_releases(&self) -> bool {
        !self.quota_releases.is_empty()
    }

    /// Whether a call of `client` would pass `quota` also if the unsaved entries that `client` does not
    /// replay were lost. `fits_with` tells whether it passes with that much more usage.
    pub fn is_quota_independent(
        &self,
        client: ClientId,
        quota: QuotaId,
        fits_with: impl Fn(QuotaAmount) -> bool,
    ) -> bool {
        let Some(releases) = self.quota_releases.get(&quota) else { return true };
        let sum_foreign_reductions = || {
            let foreign =
                releases.reductions.iter().filter(|it| !self.is_replayed_by(it.0, client));
            foreign.map(|&(_, amount)| amount).sum()
        };
        releases.last_allowance_lsn.is_none()
            && (fits_with(releases.reduction_sum) || fits_with(sum_foreign_reductions()))
    }

    #[inline]
    fn is_replayed_by(&self, lsn: Lsn, client: ClientId) -> bool {
        self.provisional_entries.binary_search(&(lsn, client)).is_ok()
    }

    /// Whether the entry at `lsn` is unsaved and creates `directory`.
    pub fn is_created_by(&self, directory: InodeId, lsn: Lsn) -> bool {
        let index = self.created_directories.partition_point(|(other, _)| *other < lsn);
        let later = self.created_directories.range(index..);
        later.take_while(|(other, _)| *other == lsn).any(|(_, created)| *created == directory)
    }

    pub fn prove_independence(
        &self,
        store: &Store,
        client: ClientId,
        locks: &[Lock],
    ) -> Option<IndependenceProof> {
        let is_replayed = |lsn| self.is_replayed_by(lsn, client);
        let is_independent = locks.iter().all(|lock| iter_changes(store, lock).all(is_replayed));
        (is_independent || Mutant::EarlyLockRelease.is_active()).then_some(IndependenceProof(()))
    }
}
