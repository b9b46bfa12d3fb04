//! What a restore makes of the state of a shard: the same records, without any session.

use std::num::Wrapping;

use flushline_history::hash_record;
use flushline_protocol::{NamespaceRecord, RecordKey};
use serde::{Deserialize, Serialize};

use super::{Effect, Replaced, ShardState};

/// The difference between the restored records of two states.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RestoredChange {
    pub digest: Wrapping<u64>,
    pub inode_count: i64,
}

impl RestoredChange {
    /// Compares `state` with the initial namespace.
    pub fn from_state(state: &ShardState) -> Self {
        let (initial, mut change) = (state.build_initial_state(), Self::default());
        for key in state.iterate_changed_keys(|_| true) {
            change.add_record(&initial, &key, -1);
            change.add_record(state, &key, 1);
        }
        change
    }

    /// Applies `effect` to `state`, and adds what that changes.
    pub fn apply_effect(&mut self, state: &mut ShardState, effect: &Effect) -> Replaced {
        let Some(key) = effect.to_key() else { return state.replace_record(effect) };
        self.add_record(state, &key, -1);
        let replaced = state.replace_record(effect);
        self.add_record(state, &key, 1);
        replaced
    }

    fn add_record(&mut self, state: &ShardState, key: &RecordKey, sign: i64) {
        let Some(mut record) = state.get_record(key) else { return };
        if let NamespaceRecord::Inode(inode) = &mut record {
            if inode.attributes.link_count == 0 {
                return;
            }
            inode.open_count = 0;
            self.inode_count += sign;
        }
        self.digest += hash_record(&record).wrapping_mul(sign as u64);
    }
}

impl ShardState {
    /// Returns the effect that gives `key` its present value.
    pub fn build_restoring_effect(&self, key: RecordKey) -> Effect {
        match key {
            RecordKey::Entry(parent, name) => {
                Effect::SetEntry { child: self.get_entry(parent, &name), parent, name }
            }
            RecordKey::Inode(id) => Effect::SetInode { id, inode: self.get_compact_inode(id) },
            RecordKey::Parent(directory) => {
                Effect::SetParent { directory, parent: self.get_parent(directory) }
            }
        }
    }
}
