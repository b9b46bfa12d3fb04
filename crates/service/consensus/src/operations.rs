//! Finds the last *operation* of a log, which is an entry that clients can observe.
//!
//! Elections raise the terms of an older copy above those of the current disks, but give it no operation.
//! So the last operation shows which of two disks of one era has entries that the other must not replace.

use flushline_protocol::{EntryLabel, LogPosition, Lsn};
use flushline_store::OperationBound;

use crate::context::Context;
use crate::payload::split_payload;

fn is_operation(payload: &[u8]) -> bool {
    let label = split_payload(payload).map(|(label, _)| EntryLabel::from_bytes(label));
    !matches!(label, None | Some(EntryLabel::Internal | EntryLabel::IdsSkipped(_)))
}

/// Returns the last operation up to `last`, or the base of the log if that may be among the dropped entries.
/// Requires an open store, and `last` at or above the applied LSN.
pub fn find_last_operation(context: &Context, last: Lsn) -> LogPosition {
    let log = context.raft.store().log();
    let OperationBound { position, checked_lsn } = log.operation_bound();
    let ranges = log.iter_ranges_from(checked_lsn).rev().skip_while(|range| range.first.lsn > last);
    let mut operations = ranges.filter_map(|range| {
        let entries = range.iter().filter(|(entry, it)| entry.lsn <= last && is_operation(it));
        Some(entries.last()?.0)
    });
    let base = log.base_position();
    operations.next().unwrap_or(if base.lsn <= checked_lsn { position } else { base })
}

/// Makes the last applied operation outlast the entries after it, and shortens later searches.
pub fn record_last_operation(context: &mut Context) -> LogPosition {
    let checked_lsn = context.raft.applied_lsn();
    let position = find_last_operation(context, checked_lsn);
    context.raft.store_mut().set_operation_bound(OperationBound { position, checked_lsn });
    position
}

/// Whether following a leader whose log has no operation after `leader_operation` could discard a local one.
/// `position` is in the leader's log, which thus has every local entry up to it if the local log has it too.
pub fn may_lose_operation(
    context: &Context,
    leader_operation: LogPosition,
    position: LogPosition,
) -> bool {
    let last = context.raft.last_position();
    // Only an operator, or the passed checks for a rollback, begin an era.
    if !context.has_data || last.term.era() < context.raft.term().era() {
        return false;
    }
    let own_operation = find_last_operation(context, last.lsn);
    own_operation > leader_operation
        && !(position.lsn >= own_operation.lsn && context.raft.store().log().contains(position))
}
