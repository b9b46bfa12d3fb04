//! The requests of the changelog's consumers.

use std::ops::ControlFlow;

use flushline_consensus::ProposalPriority;
use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    ChangelogPage, ChangelogPosition, ChangelogStatus, ConnectionId, Consumer, EntryLabel, Errno,
    Lsn, MAX_CHANGELOG_PAGE_BYTES, MAX_CONSUMER_COUNT, Name, Operation, OperationResult, Outcome,
    Success, codec,
};
use flushline_store::Store;
use serde::de::DeserializeOwned;

use super::RequestExecutor;
use super::reads::send_read_reply;
use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::gate::{Message, Reply};
use crate::leader::executed_records::read_record;
use crate::leader::state::changelog::{
    Retention, build_entry_key, compute_max_bytes, decode_entry_key, list_consumers, read_retention,
};
use crate::leader::wait::TaskResult;

/// The key of a consumer and its new record, or `None` to delete it.
type ConsumerWrite = (Key, Option<Consumer>);

impl RequestExecutor<'_> {
    /// Requires an operation of which [`flushline_protocol::OperationKind::is_changelog`] holds.
    pub(super) fn run_changelog_request(
        &mut self,
        attempt: &Attempt,
        validity: Result<(), Errno>,
    ) -> TaskResult {
        let call = &attempt.request.call;
        if call.operation.is_mutation() {
            let write = match validity {
                Ok(()) => plan_consumer_write(self.context, &call.operation)?,
                Err(errno) => Err(errno),
            };
            return self.log_consumer_write(attempt, write);
        }
        let frontier = *self.context.node.frontier();
        let (position, result) = match &call.operation {
            _ if let Err(errno) = validity => (frontier, Err(errno)),
            Operation::ReadChangelog { consumer, after, max_bytes, .. } => {
                (frontier, read_page(self.context, consumer, *after, *max_bytes)?)
            }
            _ => (*self.context.node.executed_position(), Ok(read_status(self.context)?)),
        };
        let outcome = &Outcome::from(result);
        send_read_reply(self.context, Reply { to: attempt, position, outcome });
        Ok(())
    }

    fn log_consumer_write(
        &mut self,
        attempt: &Attempt,
        write: Result<ConsumerWrite, Errno>,
    ) -> TaskResult {
        // An acknowledgement frees space.
        let mut draft = self.state.draft_entry_with(self.context, &[], ProposalPriority::High)?;
        match &write {
            Ok((key, Some(consumer))) => _ = draft.put(key, consumer),
            Ok((key, None)) => draft.delete(key),
            Err(_) => {}
        }
        self.append_result(attempt, draft, write.map(drop));
        self.state.changelog.invalidate_consumers();
        Ok(())
    }

    /// Registers those of `names` that this shard lacks, and replies with all its consumers.
    pub fn add_consumers(&mut self, connection: ConnectionId, names: &[Name]) -> TaskResult {
        for name in names {
            if let Ok((key, Some(consumer))) = plan_registration(self.context, name, false)? {
                let mut draft = self.state.draft_entry(self.context, &[])?;
                draft.put(&key, &consumer);
                let label = EntryLabel::ConsumerAdded(name.clone());
                self.state.append_entry(self.context, &label, draft);
                self.state.changelog.invalidate_consumers();
            }
        }
        let node = &mut self.context.node;
        let names = list_consumers(node.store_mut())?.into_iter().map(|(name, _)| name).collect();
        let (round, entry) = (node.request_read_round(), node.executed_position());
        let message = Message::Consumers(connection, names);
        self.context.gate.send_when_confirmed_and_saved(round, entry.into(), message);
        Ok(())
    }
}

fn plan_consumer_write(
    context: &mut ReplicaContext,
    operation: &Operation,
) -> TaskResult<Result<ConsumerWrite, Errno>> {
    let (name, acknowledgement) = match operation {
        Operation::RegisterConsumer { consumer, has_gap, .. } => {
            return plan_registration(context, consumer, *has_gap);
        }
        Operation::UnregisterConsumer { consumer, .. } => (consumer, None),
        Operation::AcknowledgeChangelog { consumer, position, cursor, .. } => {
            (consumer, Some((*position, cursor)))
        }
        _ => unreachable!("{} changes no consumer", operation.kind()),
    };
    let (key, frontier) = (Key::for_consumer(name), *context.node.frontier());
    let Some(mut consumer) = read_record::<Consumer>(context.node.store_mut(), &key)? else {
        return Ok(Err(Errno::ENOENT));
    };
    let Some((position, cursor)) = acknowledgement else { return Ok(Ok((key, None))) };
    if position > frontier.into() || !cursor.is_valid() {
        return Ok(Err(Errno::EINVAL));
    }
    consumer.acknowledged = consumer.acknowledged.max(position);
    consumer.cursor.merge(cursor);
    Ok(Ok((key, Some(consumer))))
}

/// An existing consumer keeps its record.
fn plan_registration(
    context: &mut ReplicaContext,
    name: &Name,
    has_gap: bool,
) -> TaskResult<Result<ConsumerWrite, Errno>> {
    let position = context.node.next_position().into();
    let consumers = list_consumers(context.node.store_mut())?;
    let consumer = match consumers.iter().find(|(other, _)| other == name) {
        Some((_, consumer)) => consumer.clone(),
        None if consumers.len() >= MAX_CONSUMER_COUNT => return Ok(Err(Errno::ENOSPC)),
        None if has_gap => Consumer { lost_through: position, ..Consumer::default() },
        None => Consumer { acknowledged: position, ..Consumer::default() },
    };
    Ok(Ok((Key::for_consumer(name), Some(consumer))))
}

fn read_status(context: &mut ReplicaContext) -> TaskResult<Success> {
    let (max_bytes, store) = (compute_max_bytes(context), context.node.store_mut());
    let (consumers, Retention { retained_bytes, .. }) =
        (list_consumers(store)?, read_retention(store)?);
    Ok(Success::ChangelogStatus(Box::new(ChangelogStatus { consumers, retained_bytes, max_bytes })))
}

fn read_saved_record<T: DeserializeOwned>(store: &mut Store, key: &[u8]) -> TaskResult<Option<T>> {
    Ok(store.get_borrowed(key)?.map(codec::decode).transpose()?)
}

/// Reads only the saved state, so the reply waits for no flush.
fn read_page(
    context: &mut ReplicaContext,
    name: &Name,
    after: ChangelogPosition,
    max_bytes: u32,
) -> TaskResult<OperationResult> {
    let reads_unsaved = Mutant::EarlyChangelogEntry.is_active();
    let frontier = match reads_unsaved {
        true => *context.node.executed_position(),
        false => context.node.store().applied_position(),
    };
    let (era, store) = (frontier.term.era(), context.node.store_mut());
    let Some(consumer) = read_saved_record::<Consumer>(store, &Key::for_consumer(name))? else {
        return Ok(Err(Errno::ENOENT));
    };
    if after > frontier.into() || max_bytes == 0 {
        return Ok(Err(Errno::EINVAL));
    }
    let retention: Option<Retention> = read_saved_record(store, &Key::new(Table::Changelog))?;
    let discard_lsn: Option<Lsn> = read_saved_record(store, &Key::new(Table::DiscardWatermark))?;
    // A new era may have abandoned any entry of an earlier one.
    let lost_through = ChangelogPosition { era, lsn: discard_lsn.unwrap_or_default() }
        .max(retention.unwrap_or_default().lost_through)
        .max(consumer.lost_through);
    let after = after.max(consumer.acknowledged);
    let (has_gap, after) = (after < lost_through, after.max(lost_through));

    let max_bytes = max_bytes.min(MAX_CHANGELOG_PAGE_BYTES) as usize;
    let (mut entries, mut last_position) = (Vec::new(), Ok(after));
    let visit_entry = |key: &[u8], value: &[u8]| {
        last_position = decode_entry_key(key);
        let Ok(position) = last_position else { return ControlFlow::Break(()) };
        codec::encode_into(&position.lsn, &mut entries);
        entries.extend_from_slice(value);
        if entries.len() < max_bytes { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    let start = build_entry_key(after).into_successor();
    let end = build_entry_key(ChangelogPosition { era, lsn: Lsn(u64::MAX) });
    let scan_result = match reads_unsaved {
        true => store.scan_executed(&start, Some(&end), visit_entry),
        false => store.scan(&start, Some(&end), visit_entry),
    };
    let last_position = last_position?;
    let through = match scan_result {
        Err(miss) if entries.is_empty() => return Err(miss.into()),
        Ok(()) if entries.len() < max_bytes => frontier.lsn,
        _ => last_position.lsn,
    };
    let page =
        ChangelogPage { after, has_gap, through, frontier: frontier.lsn, entries: entries.into() };
    Ok(Ok(Success::ChangelogPage(Box::new(page))))
}
