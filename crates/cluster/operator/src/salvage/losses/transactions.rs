//! Names the transactions of which another shard has a record, while that of this shard may be lost.

use std::collections::BTreeSet;

use flushline_agent::AgentError;
use flushline_namespace::key::Table;
use flushline_protocol::{
    Decision, Effect, LockMode, Object, Prepare, Proposal, ShardId, TransactionId, codec,
};

use super::{Loss, LossSurvey, get_table_range, join_path};

impl LossSurvey<'_> {
    pub(super) fn list_split_transactions(&mut self) -> Result<Vec<Loss>, AgentError> {
        let [lacks_prepares, lacks_decisions] = [Table::Prepare, Table::Decision]
            .map(|table| self.overlaps_loss(&get_table_range(table)));
        if !lacks_prepares && !lacks_decisions {
            return Ok(Vec::new());
        }
        let shard = self.shard;
        let peers = self.operator.deployment.get_state().topology.config().list_shards();
        let (proposals, decisions) = self.read_transactions(shard)?;
        let prepares =
            Vec::from_iter(proposals.iter().filter_map(|proposal| proposal.prepares.last()));
        let mut known_ids =
            BTreeSet::from_iter(decisions.iter().map(|decision| decision.transaction));
        let mut losses = Vec::new();
        for peer in peers.filter(|peer| *peer != shard) {
            let Ok((proposals, decisions)) = self.read_transactions(peer) else {
                losses.push(Loss::UnknownTransactions(peer));
                continue;
            };
            for proposal in proposals.into_iter().filter(|_| lacks_decisions) {
                if proposal.find_deciding_shard() == shard
                    && let Some(first) = proposal.prepares.first()
                    && let id = (TransactionId { shard: first.shard, lsn: first.position.lsn })
                    && known_ids.insert(id)
                {
                    let is_rebuilt = self.rebuild_decision(id, &proposal)?;
                    let locks = proposal.locks.into_iter();
                    let changed = locks.filter(|lock| lock.mode == LockMode::Exclusive);
                    let paths = self.list_changed_paths(changed.map(|lock| lock.object));
                    losses.push(match is_rebuilt {
                        true => Loss::RebuiltRename { paths },
                        false => Loss::Transaction { paths },
                    });
                }
            }
            let is_lost =
                |prepare: &Prepare| prepare.shard == shard && !prepares.contains(&prepare);
            for decision in decisions.iter().filter(|_| lacks_prepares) {
                let changed = decision.effects.iter().map(Effect::to_object);
                if decision.prepares.iter().any(is_lost)
                    && changed.clone().any(|object| object.shard() == shard)
                {
                    losses.push(Loss::Transaction { paths: self.list_changed_paths(changed) });
                }
            }
        }
        Ok(losses)
    }

    fn read_transactions(
        &mut self,
        shard: ShardId,
    ) -> Result<(Vec<Proposal>, Vec<Decision>), AgentError> {
        let (mut proposals, mut decisions) = (Vec::new(), Vec::new());
        self.scan_range(shard, get_table_range(Table::Prepare), &mut |_, value| {
            proposals.extend(Proposal::from_record(value))
        })?;
        self.scan_range(shard, get_table_range(Table::Decision), &mut |_, value| {
            decisions.extend(codec::decode::<Decision>(value))
        })?;
        Ok((proposals, decisions))
    }

    /// A path starts at the id of a directory whose ancestors cannot be read.
    fn list_changed_paths(&mut self, changed: impl Iterator<Item = Object>) -> Vec<String> {
        let paths = BTreeSet::from_iter(changed).into_iter().filter_map(|object| match object {
            Object::Entry(stripe, name) => {
                let parent = stripe.to_directory();
                let path = self.find_path(parent).unwrap_or_else(|_| format!("<inode {parent}>"));
                Some(join_path(&path, &name))
            }
            Object::Inode(id) if id.stripe_index() == 0 => Some(format!("<inode {id}>")),
            _ => None,
        });
        paths.collect()
    }
}
