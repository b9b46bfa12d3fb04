//! `dependency`: the unlocked values that a shard sends to another are those of a saved position.

use flushline_protocol::{InodeId, RecordKey, ReplicaId, Timestamp};

use crate::describe::{describe_inode, describe_key};
use crate::model::ShardState;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

pub(crate) struct SentFacts {
    pub time: Timestamp,
    pub replica: ReplicaId,
    pub facts: Vec<(RecordKey, Option<InodeId>)>,
}

impl SentFacts {
    /// `state` is that at the position of the message.
    pub fn compare_with_model(&self, state: &ShardState, findings: &mut Findings) {
        for (key, actual) in &self.facts {
            let expected = match *key {
                RecordKey::Entry(parent, ref name) => {
                    state.get_entry(parent, name).map(|child| child.id)
                }
                RecordKey::Inode(id) => state.get_inode(id).map(|_| id),
                RecordKey::Parent(directory) => state.get_parent(directory),
            };
            if *actual != expected && !state.get_spill_context().has_error() {
                let [actual, expected] =
                    [*actual, expected].map(|id| id.map_or("nothing".into(), describe_inode));
                let text = format!("tells another shard that {} is {actual}", describe_key(key));
                let step = Step::new(self.time, Actor::Server(self.replica), text);
                let reason = format!("but at the saved position that it names, that is {expected}");
                findings.report_step(Rule::EarlyTransactionMessage, state.shard, step, &reason, []);
            }
        }
    }
}
