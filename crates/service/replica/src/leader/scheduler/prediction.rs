//! What the origin knows of a cross-shard request between its runs.

use std::collections::BTreeMap;

use flushline_protocol::{Fact, InodeId, Lock, Object, ShardId};

#[derive(Default)]
pub struct Prediction {
    /// Unlocked values from other shards.
    pub facts: Vec<Fact>,
    pub access_counts: BTreeMap<ShardId, u32>,
    pub phase: Phase,
    pub attempt: u32,
    /// Those of the latest proposal, which may belong to an earlier attempt.
    pub locks: Vec<Lock>,
    /// The shard of a rename's target has no space, so this attempt fails and outdates no other.
    pub is_target_full: bool,
}

#[derive(Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Evaluating,
    Fetching(Object),
    Proposed,
}

impl Prediction {
    pub fn facts(&self) -> &[Fact] {
        &self.facts
    }

    pub fn is_awaiting_message(&self) -> bool {
        self.phase != Phase::Evaluating
    }

    pub fn is_proposed(&self) -> bool {
        self.phase == Phase::Proposed
    }

    /// Returns the locks of the previous proposal on `objects`, including all parts of an inode.
    pub fn list_retried_locks(&self, objects: &[Object]) -> Vec<Lock> {
        let is_fetched = |lock: &&Lock| match lock.object {
            Object::Contents(id) | Object::Parent(id) if objects.contains(&Object::Inode(id)) => {
                true
            }
            ref object => objects.contains(object),
        };
        self.locks.iter().filter(is_fetched).cloned().collect()
    }

    /// Saves one round trip for each hidden stripe of `directory`. A time change locks all of them, and
    /// executes on the values that their shards read under those locks.
    pub fn assume_absent_stripes(&mut self, directory: InodeId) {
        let stripes = directory.iter_stripes().skip(1);
        self.facts.extend(stripes.map(|id| Fact { object: Object::Inode(id), value: None }));
    }
}
