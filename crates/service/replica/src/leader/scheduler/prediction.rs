//! What the origin knows of a cross-shard request between its runs.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_namespace::value::encode_child;
use flushline_protocol::{Child, Fact, InodeId, Lock, Object, ShardId, Turn};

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
    /// It has a file on which transactions would queue.
    pub contended_shard: Option<ShardId>,
    /// How long the request has waited while older ones finished, in all attempts.
    pub backlog_duration: Duration,
    /// It gets [`Outcome::Refused`](flushline_protocol::Outcome::Refused), unless a transaction for it commits first.
    pub is_refused: bool,
    pub turn: Option<Turn>,
}

#[derive(Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Evaluating,
    Fetching(Object),
    Proposed,
}

/// The target is the only entry among the `facts` of a rename.
pub fn set_target_fact(facts: &mut [Fact], child: Child) {
    for fact in facts {
        if let Object::Entry(stripe, _) = fact.object {
            let mut value = Vec::new();
            encode_child(stripe, child, &mut value);
            fact.value = Some(value.into());
        }
    }
}

impl Prediction {
    /// Returns the state in which `attempt` starts.
    pub fn restart(&self, attempt: u32) -> Self {
        Self {
            attempt,
            backlog_duration: self.backlog_duration,
            is_refused: self.is_refused,
            ..Self::default()
        }
    }

    pub fn facts(&self) -> &[Fact] {
        &self.facts
    }

    pub fn is_awaiting_message(&self) -> bool {
        self.phase != Phase::Evaluating
    }

    pub fn follows_rename(&self) -> bool {
        matches!(self.turn, Some(Turn::After(_)))
    }

    /// Replaces the fact about the target of a rename by the file of its predecessor, if `turn` has one.
    pub fn set_turn(&mut self, turn: Turn) {
        self.turn = Some(turn);
        if let Turn::After(child) = turn {
            set_target_fact(&mut self.facts, child);
        }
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
