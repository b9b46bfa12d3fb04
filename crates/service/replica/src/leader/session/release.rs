//! Deletes the reply records of clients that have gone silent, and the oldest records of evictions.
//!
//! Invariant: every deleted record was written at or below the shard's release watermark. A request
//! names an LSN below any record that it can have, so a session that began after a release refuses
//! the requests that name an LSN below the watermark.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_protocol::{
    ClientId, EntryLabel, Lsn, RETAINED_EVICTIONS, SESSION_RELEASE_TIMEOUT, Timestamp,
};

use super::eviction::Cause;
use crate::context::ReplicaContext;
use crate::leader::executed_records::scan_prefix;
use crate::leader::state::ExecutedState;
use crate::leader::state::sessions::{
    MAX_SLOTS_PER_ENTRY, Session, read_eviction_count, read_release_watermark,
};
use crate::leader::wait::{Stop, TaskResult, Wait};

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The most sessions that one run of the releasing task visits.
const MAX_RELEASE_STEPS: Limit<usize> = Limit::new(LimitName::ReleaseSteps, 256);

/// The durable frontier at each interval of the last [`SESSION_RELEASE_TIMEOUT`].
#[derive(Default)]
pub struct SweepSchedule(VecDeque<(Timestamp, Lsn)>);

impl SweepSchedule {
    /// If a sweep is due, returns the last LSN that is old enough to become the watermark.
    pub fn poll_sweep(&mut self, now: Timestamp, frontier: Lsn) -> Option<Lsn> {
        if self.0.back().is_none_or(|(time, _)| now - *time >= SWEEP_INTERVAL) {
            self.0.push_back((now, frontier));
        }
        // A jump of the clock counts as one interval, or it would make recent requests too old.
        let age = SWEEP_INTERVAL * (self.0.len() as u32 - 1);
        Some(self.0.pop_front_if(|_| age >= SESSION_RELEASE_TIMEOUT)?.1)
    }
}

/// Releases each session from `cursor` on that is idle and has no record above `max_lsn`.
pub fn release_sessions(
    context: &mut ReplicaContext,
    state: &mut ExecutedState,
    cursor: &mut Key,
    max_lsn: Lsn,
) -> TaskResult {
    let prefix = Key::new(Table::Session);
    for _ in 0..MAX_RELEASE_STEPS.get() {
        let mut next_client = None;
        scan_prefix(context.node.store_mut(), &prefix, cursor, |key, _| {
            next_client = Some(ClientId(decode_integer(key, 0)?));
            Ok(ControlFlow::Break(()))
        })?;
        let Some(client) = next_client else { return Ok(()) };
        if !state.sessions.is_cached(client) {
            let (mut session, last_lsn) = Session::read(context, client)?;
            let eviction_count = read_eviction_count(context)?;
            // A transaction that was in doubt can add a reply record to a permanent eviction.
            let is_retained = session.is_evicted
                && (session.eviction_number)
                    .is_none_or(|number| number + RETAINED_EVICTIONS > eviction_count);
            let last_lsn = last_lsn.filter(|lsn| *lsn <= max_lsn);
            if last_lsn.is_some() && session.count_slots() > MAX_SLOTS_PER_ENTRY {
                // A release must be one entry, or the remaining records would hide its watermark.
                state.evict_client(context, client, Cause::Timeout)?;
            } else if let Some(last_lsn) = last_lsn.filter(|_| !is_retained) {
                let watermark = read_release_watermark(context)?.max(last_lsn);
                let mut draft = state.draft_entry(context, &[])?;
                session.delete_all_records(&mut draft, client);
                draft.put(&Key::new(Table::ReleaseWatermark), &watermark);
                state.append_entry(context, &EntryLabel::Released(client), draft);
            }
        }
        let Some(successor) = client.0.checked_add(1) else { return Ok(()) };
        *cursor = prefix.clone().with_integer(successor);
    }
    Err(Stop::Wait(Wait::Tick))
}
