//! Delays the handover of file locks whose holder may still write to a data directory.
//!
//! Invariant: no lock is granted within [`REVOCATION_DELAY`] after the shard has answered a session that has lost
//! a conflicting one by an eviction, a fence or a new era.

use std::time::Duration;

use flushline_namespace::key::{Key, Table};
use flushline_protocol::{ClientId, Era, REVOCATION_DELAY, is_data_consumer};
use rustc_hash::FxHashMap;

use super::changelog::list_consumers;
use crate::context::ReplicaContext;
use crate::leader::executed_records::read_record;
use crate::leader::wait::TaskResult;

/// A sweep of the handles has ended long before that. Otherwise the delay starts again.
const RETENTION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Revocations {
    /// How long this leader has served. It counts cleanups, so that a jump of the clock shortens no delay.
    leader_age: Duration,
    /// The `leader_age` at which each client with locks was first found to be evicted.
    start_times: FxHashMap<ClientId, Duration>,
}

/// What a lock request must do about the locks that an abandoned history may have granted.
pub enum EraDelay {
    None,
    Pending,
    /// The entry of the request must store the era under [`build_era_key`], so that no later leader waits.
    Elapsed(Era),
}

pub fn build_era_key() -> Key {
    Key::new(Table::FileLock)
}

fn has_data_directory(context: &mut ReplicaContext) -> TaskResult<bool> {
    Ok(list_consumers(context.node.store_mut())?.iter().any(|(name, _)| is_data_consumer(name)))
}

impl Revocations {
    /// At least `duration` has passed since the last call, or since the election.
    pub fn advance_clock(&mut self, duration: Duration) {
        self.leader_age += duration;
        self.start_times.retain(|_, start_time| self.leader_age - *start_time < RETENTION);
    }

    /// Whether `client`, which is evicted and has sent nothing for `silence`, must keep its locks for now.
    pub fn must_keep_locks(
        &mut self,
        context: &mut ReplicaContext,
        client: ClientId,
        silence: Duration,
    ) -> TaskResult<bool> {
        if silence >= REVOCATION_DELAY || !has_data_directory(context)? {
            return Ok(false);
        }
        let start_time = *self.start_times.entry(client).or_insert(self.leader_age);
        Ok(self.leader_age - start_time < REVOCATION_DELAY)
    }

    pub fn read_era_delay(&self, context: &mut ReplicaContext) -> TaskResult<EraDelay> {
        let era = context.node.term().era();
        if era == Era(0) || read_record(context.node.store_mut(), &build_era_key())? == Some(era) {
            return Ok(EraDelay::None);
        }
        Ok(match self.leader_age >= REVOCATION_DELAY {
            true => EraDelay::Elapsed(era),
            false if has_data_directory(context)? => EraDelay::Pending,
            false => EraDelay::None,
        })
    }
}
