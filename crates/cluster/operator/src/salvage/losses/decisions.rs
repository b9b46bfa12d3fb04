//! Rebuilds the lost decision of a rename whose commit the surviving records prove.
//!
//! The prepare on another shard still locks the source name. If the target name on this shard leads to the
//! same inode, and that inode has only one name, nothing but the commit can have created the target.

use std::collections::BTreeSet;

use flushline_agent::AgentError;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::{MalformedRecord, decode_child, decode_inode};
use flushline_namespace::{View, execute_call};
use flushline_protocol::{
    Decision, Effect, Fact, FileKind, InodeId, KeyBound, KeyRange, LockMode, Name, Object,
    Operation, PackedEntries, Proposal, TransactionId, codec,
};

use super::{LossSurvey, get_table_range};

/// A shard has at most this many undecided or unretired transactions.
const MAX_SLOT_COUNT: u64 = 1 << 16;

/// The values on which a proposal was prepared.
struct FactView<'a>(&'a [Fact]);

impl View for FactView<'_> {
    /// Also stands for a value that the proposal lacks.
    type Interrupt = MalformedRecord;

    fn lock_object(&mut self, _: Object, _: LockMode) {}

    fn read_object(
        &mut self,
        object: Object,
        _: LockMode,
    ) -> Result<Option<&[u8]>, MalformedRecord> {
        let fact = self.0.iter().find(|fact| fact.object == object);
        fact.map(|fact| fact.value.as_deref()).ok_or(MalformedRecord)
    }

    fn list_entries(
        &mut self,
        _: InodeId,
        _: Option<&Name>,
        _: usize,
    ) -> Result<(PackedEntries, bool), MalformedRecord> {
        Err(MalformedRecord)
    }
}

impl LossSurvey<'_> {
    /// Adds the decision of `proposal` to the rebuilt records, and returns whether it could.
    pub(super) fn rebuild_decision(
        &mut self,
        transaction: TransactionId,
        proposal: &Proposal,
    ) -> Result<bool, AgentError> {
        let (Proposal { request, prepares, facts, locks, .. }, shard) = (proposal, self.shard);
        let Operation::Rename { name, new_name, .. } = &request.call.operation else {
            return Ok(false);
        };
        let mut view = FactView(facts);
        let Ok(mut execution) = execute_call(&mut view, request.id, &request.call) else {
            return Ok(false);
        };
        let mut entries = execution.effects.iter().filter_map(|effect| match effect {
            Effect::SetEntry { parent, name, child } => Some((*parent, name, *child)),
            _ => None,
        });
        let (Some((source_directory, _, None)), Some((target_directory, _, Some(child)))) = (
            entries.clone().find(|(_, other, child)| *other == name && child.is_none()),
            entries.find(|(_, other, child)| *other == new_name && child.is_some()),
        ) else {
            return Ok(false);
        };
        let target = Object::Entry(target_directory, new_name.clone());
        let is_prepared = |other| prepares.iter().any(|prepare| prepare.shard == other);
        // The effects on a replaced inode depend on a value that the proposal has only predicted.
        if target_directory.shard() != shard
            || !is_prepared(source_directory.shard())
            || !locks
                .iter()
                .map(|lock| lock.object.shard())
                .all(|other| other == shard || is_prepared(other))
            || !matches!(view.read_object(target, LockMode::Shared), Ok(None))
        {
            return Ok(false);
        }
        let entry =
            self.read_record(target_directory, Key::for_entry(target_directory, new_name))?;
        let inode = self.read_record(child.id, Key::for_inode(child.id))?;
        let has_one_name =
            inode.and_then(|value| decode_inode(child.id, &value).ok()).is_some_and(|inode| {
                inode.attributes.kind == FileKind::Directory || inode.attributes.link_count == 1
            });
        let is_committed = has_one_name
            && entry.is_some_and(|value| {
                decode_child(target_directory, &value).is_ok_and(|found| found == child)
            });
        let Some(key) = self.find_free_slot()?.filter(|_| is_committed) else { return Ok(false) };
        execution.effects.retain(|effect| effect.to_object().shard() != shard);
        let decision = Decision {
            transaction,
            request: request.id,
            position: self.saved_position,
            prepares: prepares.clone(),
            outcome: Some(execution.result.into()),
            effects: execution.effects,
        };
        self.rebuilt_decisions.push((key, codec::encode(&decision)));
        Ok(true)
    }

    /// `key` is on the shard of `owner`.
    fn read_record(&mut self, owner: InodeId, key: Key) -> Result<Option<Vec<u8>>, AgentError> {
        let (keys, mut record) =
            (KeyRange { start: key.to_vec(), end: KeyBound::after(&key) }, None);
        self.scan_range(owner.shard(), keys, &mut |_, value| record = Some(value.to_vec()))?;
        Ok(record)
    }

    /// Only a lost range takes replacements.
    fn find_free_slot(&mut self) -> Result<Option<Vec<u8>>, AgentError> {
        let mut used_keys =
            BTreeSet::from_iter(self.rebuilt_decisions.iter().map(|(key, _)| key.clone()));
        self.scan_range(self.shard, get_table_range(Table::Decision), &mut |key, _| {
            _ = used_keys.insert(key.to_vec())
        })?;
        let mut keys =
            (0..MAX_SLOT_COUNT).map(|slot| Key::new(Table::Decision).with_integer(slot).to_vec());
        Ok(keys.find(|key| {
            !used_keys.contains(key) && self.lost_ranges.iter().any(|range| range.contains(key))
        }))
    }
}
