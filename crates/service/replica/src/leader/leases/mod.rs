//! Connects the [`LeaseTable`](flushline_lease::LeaseTable) to the store, the scheduler and the gate.
//!
//! Invariant: every entry that changes a leasable object is appended in the step in which
//! [`LeaseManager::recall_for_effects`] succeeded, or else resolves a prepare for which
//! [`LeaseManager::recall_for_locks`] did. A locked object gets no lease.

mod grant_builder;
mod grants;
mod recalls;

use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName};
use flushline_lease::{RecordChange, WaitKey};
use flushline_namespace::key::{Key, Table};
use flushline_protocol::EntryLabel;

use crate::context::ReplicaContext;
use crate::leader::executed_records::scan_prefix;
use crate::leader::scheduler::Scheduler;
use crate::leader::state::ExecutedState;
use crate::leader::wait::{TaskResult, Wait};

/// The most records that one step loads, or that one entry of the cleanup changes.
const MAX_STEP_RECORDS: Limit<usize> = Limit::new(LimitName::StepRecords, 8192);

pub struct LeaseManager<'a> {
    context: &'a mut ReplicaContext,
    state: &'a mut ExecutedState,
    scheduler: &'a mut Scheduler,
}

impl<'a> LeaseManager<'a> {
    #[inline]
    pub fn new(
        context: &'a mut ReplicaContext,
        state: &'a mut ExecutedState,
        scheduler: &'a mut Scheduler,
    ) -> Self {
        state.leases.advance_clock(context.now);
        Self { context, state, scheduler }
    }

    /// Reads the stored records from `cursor` on. The leader serves reads meanwhile.
    pub fn load_records(&mut self, cursor: &mut Key) -> TaskResult {
        let (store, leases) = (self.context.node.store_mut(), &mut self.state.leases);
        let mut remaining_count = MAX_STEP_RECORDS.get();
        scan_prefix(store, &Key::new(Table::LeaseMarker), &cursor.clone(), |key, value| {
            leases.load_record(RecordChange::decode_record(key, value)?);
            *cursor = Key::from(key).into_successor();
            remaining_count -= 1;
            Ok(if remaining_count == 0 {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        })?;
        if remaining_count == 0 {
            return Err(store.request_next_round().into());
        }
        leases.finish_loading();
        self.scheduler.wake_waiters(Wait::Lease(WaitKey::EARLIER_TERMS));
        Ok(())
    }

    /// Sends the recalls that are due, and wakes the changes whose wait has ended.
    pub fn send_outputs(&mut self) {
        while let Some((connection, recall)) = self.state.leases.poll_recall() {
            self.context.gate.send_lease_recall(connection, recall);
        }
        for key in self.state.leases.poll_ended_waits() {
            self.scheduler.wake_waiters(Wait::Lease(key));
        }
    }

    /// Removes the records that no later leader needs. If the log has no space, the next call does.
    pub fn run_cleanup(&mut self) {
        let changes = self.state.leases.run_cleanup(MAX_STEP_RECORDS.get());
        _ = self.append_record_changes(&changes);
    }

    fn append_record_changes(&mut self, changes: &[RecordChange]) -> TaskResult {
        if changes.is_empty() {
            return Ok(());
        }
        let mut draft = self.state.draft_entry(self.context, &[])?;
        for change in changes {
            match change.encode_record() {
                (key, Some(value)) => _ = draft.put_with(&key, |buffer| buffer.extend(value)),
                (key, None) => draft.delete(&key),
            }
        }
        let unchanged_since = self.state.find_last_change(self.context);
        let lsn = self.state.append_entry(self.context, &EntryLabel::Internal, draft).lsn;
        self.state.lease_entries = Some((unchanged_since, lsn));
        changes.iter().for_each(|&change| self.state.leases.apply_record_change(change, lsn));
        Ok(())
    }
}
