//! Keeps what the audit of a backup must know of the model at each cut entry of one shard.

use std::collections::BTreeMap;

use flushline_protocol::{LogPosition, Lsn, RecordKey, ShardId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::verdicts::LatestInvocation;
use crate::audit::Entry;
use crate::model::{Effect, Replaced, RestoredChange, ShardState};
use crate::request::Request;

/// The local effects of a transaction that was in doubt at a cut, and then committed.
#[derive(Serialize, Deserialize)]
pub(crate) struct InDoubtPart {
    pub decision: (ShardId, Lsn),
    pub effects: Vec<Effect>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Cut {
    pub entry: Entry,
    pub change: RestoredChange,
    pub next_number: u64,
    /// Of the mutations that the shard executed or decided before the cut.
    pub latest_invocation: LatestInvocation,
    /// The first entry after the cut that executes or decides a mutation.
    pub first_excluded: Option<Entry>,
    /// The last entry of each other shard on which a transaction before the cut relies.
    pub required_lsns: BTreeMap<ShardId, Lsn>,
    /// The prepares before the cut that the model has not resolved.
    pub open_prepares: FxHashSet<Lsn>,
    pub parts: Vec<InDoubtPart>,
    /// They give the records that `parts` change their values at the cut.
    pub restoring_effects: Vec<Effect>,
    /// The same for every record that changed since the cut, while there are `open_prepares`.
    undo_log: FxHashMap<RecordKey, Effect>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cuts {
    /// In log order.
    cuts: Vec<Cut>,
    /// The indexes of the cuts with open prepares.
    in_doubt_indexes: Vec<usize>,
    /// Maintained from the first cut on.
    change: Option<RestoredChange>,
    latest_invocation: LatestInvocation,
    required_lsns: BTreeMap<ShardId, Lsn>,
    /// The first entry that changed a record.
    pub first_change: Option<Entry>,
}

impl Cuts {
    pub fn find_cut(&self, position: LogPosition) -> Option<&Cut> {
        self.cuts.get(self.cuts.binary_search_by_key(&position, |cut| cut.entry.position).ok()?)
    }

    pub(super) fn add_cut(
        &mut self,
        entry: Entry,
        state: &ShardState,
        open_prepares: FxHashSet<Lsn>,
    ) {
        self.in_doubt_indexes.extend((!open_prepares.is_empty()).then_some(self.cuts.len()));
        self.cuts.push(Cut {
            entry,
            change: *self.change.get_or_insert_with(|| RestoredChange::from_state(state)),
            next_number: state.next_number,
            latest_invocation: self.latest_invocation,
            first_excluded: None,
            required_lsns: self.required_lsns.clone(),
            open_prepares,
            parts: Vec::new(),
            restoring_effects: Vec::new(),
            undo_log: FxHashMap::default(),
        });
    }

    /// `entry` executes or decides `request`.
    pub(super) fn add_mutation(&mut self, entry: &Entry, request: &Request) {
        self.latest_invocation = self.latest_invocation.max((request.invoked, request.id));
        for cut in self.cuts.iter_mut().rev().take_while(|cut| cut.first_excluded.is_none()) {
            cut.first_excluded = Some(entry.clone());
        }
    }

    pub(super) fn require_entry(&mut self, (shard, lsn): (ShardId, Lsn)) {
        let required = self.required_lsns.entry(shard).or_default();
        *required = lsn.max(*required);
    }

    /// `commit` has the decision, and the effects that `state` is about to get.
    pub(super) fn resolve_prepare(
        &mut self,
        prepare: Lsn,
        commit: Option<((ShardId, Lsn), &[Effect])>,
        state: &ShardState,
    ) {
        commit.iter().for_each(|&(decision, _)| self.require_entry(decision));
        self.in_doubt_indexes.retain(|&index| {
            let cut = &mut self.cuts[index];
            if cut.open_prepares.remove(&prepare)
                && let Some((decision, effects)) = commit
            {
                for key in effects.iter().filter_map(Effect::to_key) {
                    let earlier = cut.undo_log.get(&key).cloned();
                    cut.restoring_effects
                        .push(earlier.unwrap_or_else(|| state.build_restoring_effect(key)));
                }
                cut.parts.push(InDoubtPart { decision, effects: effects.to_vec() });
            }
            if cut.open_prepares.is_empty() {
                cut.undo_log = FxHashMap::default();
            }
            !cut.open_prepares.is_empty()
        });
    }

    /// Applies `effect` of `entry` to `state`.
    #[inline]
    pub(super) fn apply_effect(
        &mut self,
        state: &mut ShardState,
        entry: &Entry,
        effect: &Effect,
    ) -> Replaced {
        if self.first_change.is_none() && effect.to_object().is_some() {
            self.first_change = Some(entry.clone());
        }
        let Some(change) = &mut self.change else { return state.replace_record(effect) };
        for (&index, key) in
            self.in_doubt_indexes.iter().zip(std::iter::from_fn(|| effect.to_key()))
        {
            let slot = self.cuts[index].undo_log.entry(key);
            slot.or_insert_with_key(|key| state.build_restoring_effect(key.clone()));
        }
        change.apply_effect(state, effect)
    }
}
