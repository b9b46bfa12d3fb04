//! Replays each crash record of this machine during the run, while cores are idle.
//!
//! A replay starts from the drive's own image of the previous crash, whose digest an earlier replay
//! has confirmed, so it reads one record and no base image. A drive has at most one waiting chain, so
//! a backlog keeps only one such image of each drive.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use flushline_disk::{CrashChain, CrashSummary};
use flushline_protocol::ReplicaId;
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::set_idle_policy;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) type ReplayResult = Result<CrashSummary, String>;

pub(super) fn replay_chains(
    chains: &[CrashChain],
    record_progress: impl Fn() + Sync,
) -> Vec<ReplayResult> {
    let results = chains.par_iter().with_max_len(1).flat_map_iter(replay_chain);
    results.inspect(|_| record_progress()).collect()
}

fn replay_chain(chain: &CrashChain) -> impl Iterator<Item = ReplayResult> {
    chain
        .replay()
        .map(|result| result.map(|crash| crash.summary).map_err(|error| error.to_string()))
}

#[derive(Default)]
struct Shared {
    waiting_chains: Mutex<BTreeMap<ReplicaId, CrashChain>>,
    /// Locked throughout a replay.
    results: Mutex<Vec<ReplayResult>>,
}

impl Shared {
    /// Returns whether a chain was waiting.
    fn replay_next_chain(&self) -> bool {
        let mut results = self.results.lock();
        let Some((_, chain)) = self.waiting_chains.lock().pop_first() else { return false };
        results.extend(replay_chain(&chain));
        true
    }
}

/// Works on its own thread until it is dropped.
pub(super) struct CrashReplayer(Arc<Shared>);

impl CrashReplayer {
    pub fn start() -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let weak_shared = Arc::downgrade(&shared);
        std::thread::Builder::new().name("replay".into()).spawn(move || {
            set_idle_policy();
            while let Some(shared) = weak_shared.upgrade() {
                if !shared.replay_next_chain() {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        })?;
        Ok(Self(shared))
    }

    /// `chain` must continue the earlier chains of `replica`.
    pub fn add_chain(&self, replica: ReplicaId, chain: CrashChain) {
        self.0.waiting_chains.lock().entry(replica).or_default().append_chain(chain);
    }

    /// Replays the waiting records on all cores, and returns the results of all records.
    pub fn finish_replays(&self, record_progress: impl Fn() + Sync) -> Vec<ReplayResult> {
        let chains = std::mem::take(&mut *self.0.waiting_chains.lock());
        let last_results = replay_chains(&Vec::from_iter(chains.into_values()), record_progress);
        let mut results = self.0.results.lock();
        results.extend(last_results);
        results.clone()
    }
}
