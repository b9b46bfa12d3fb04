//! Finds the effects of the transactions that are decided at a cut, but not applied everywhere.
//!
//! A decision is appended after all its prepares are saved, and deleted after all its resolutions
//! are saved. So at one instant, a participant that has not applied a committed transaction has its
//! prepare, and the deciding shard has its decision. A prepare without a decision has no effect.

use std::collections::{BTreeMap, BTreeSet};

use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::MalformedRecord;
use flushline_protocol::{
    Decision, Effect, KeyBound, KeyRange, LogPosition, Proposal, ShardId, codec,
};

#[derive(Default)]
pub struct CutTransactions {
    in_doubt: BTreeSet<(ShardId, LogPosition)>,
    /// By the prepare that they complete.
    decided_effects: BTreeMap<(ShardId, LogPosition), Vec<Effect>>,
}

impl CutTransactions {
    pub fn build_key_range() -> KeyRange {
        let end = KeyBound::Before(vec![Table::Decision as u8 + 1]);
        KeyRange { start: Key::new(Table::Prepare).to_vec(), end }
    }

    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), MalformedRecord> {
        let is_in = |table: Table| key.first() == Some(&(table as u8));
        if is_in(Table::Prepare) {
            let proposal = Proposal::from_record(value)?;
            let prepare = proposal.prepares.last().ok_or(MalformedRecord)?;
            self.in_doubt.insert((prepare.shard, prepare.position));
        } else if is_in(Table::Decision) {
            let Decision { prepares, effects, .. } = codec::decode(value)?;
            for effect in effects {
                let shard = effect.to_object().shard();
                let prepare = prepares.iter().find(|prepare| prepare.shard == shard);
                let position = prepare.ok_or(MalformedRecord)?.position;
                self.decided_effects.entry((shard, position)).or_default().push(effect);
            }
        }
        Ok(())
    }

    /// Requires the records of all shards. Returns the effects in the order of their prepares.
    pub fn list_missing_effects(&self, shard: ShardId) -> Vec<Effect> {
        let prepares = self.in_doubt.range((shard, LogPosition::default())..);
        prepares
            .take_while(|prepare| {
                prepare.0 == shard && !Mutant::BackupSplitsTransaction.is_active()
            })
            .filter_map(|prepare| self.decided_effects.get(prepare))
            .flatten()
            .cloned()
            .collect()
    }
}
