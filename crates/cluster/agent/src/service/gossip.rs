//! Spreads the cluster state among the agents.
//!
//! An agent compares its copy with that of one random agent per interval, and after a change with
//! several at once. A change thus reaches all machines in a logarithmic number of steps.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_random::Random;
use flushline_transport::read_clock;

use super::MachineContext;
use crate::ClusterState;
use crate::message::{GetState, MergeState};
use crate::state::StateDigest;

const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
const CHANGE_FANOUT: usize = 4;

pub struct Gossip {
    random: Random,
    next_time: Timestamp,
    sent_digest: Option<StateDigest>,
}

impl Gossip {
    pub fn new(seed: u64) -> Self {
        Self { random: Random::new(seed), next_time: Timestamp(0), sent_digest: None }
    }

    pub fn start_due_exchanges(&mut self, context: &Arc<MachineContext>, state: &ClusterState) {
        let digest = state.compute_digest();
        let is_changed = self.sent_digest.replace(digest) != Some(digest);
        if !is_changed && read_clock() < self.next_time {
            return;
        }
        self.next_time = read_clock() + GOSSIP_INTERVAL;
        let mut peers: Vec<_> = state.list_server_machines().collect();
        peers.retain(|&peer| peer != context.machine_index);
        for _ in 0..peers.len().min(if is_changed { CHANGE_FANOUT } else { 1 }) {
            let peer = peers.swap_remove(self.random.sample_index(peers.len()));
            context.start_exchange(state.machines[peer].agent.clone());
        }
    }
}

impl MachineContext {
    /// Uses a thread, so that an unreachable agent delays nothing else.
    pub(super) fn start_exchange(self: &Arc<Self>, agent: crate::AgentEntry) {
        let context = Arc::clone(self);
        let result = std::thread::Builder::new().name("gossip".into()).spawn(move || {
            let address = agent.address;
            let retry = |error| context.exchange_state(agent.resolve_new_address().ok_or(error)?);
            if let Err(error) = context.exchange_state(address).or_else(retry) {
                tracing::debug!(%address, "cannot exchange the cluster state: {error:#}");
            }
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot start a thread");
        }
    }

    fn exchange_state(&self, address: SocketAddr) -> anyhow::Result<()> {
        let mut connection = self.create_connection(address)?;
        let request = GetState { known_digest: self.get_state().compute_digest() };
        let Some(remote) = self.deployment.call_agent(&mut connection, request)? else {
            return Ok(());
        };
        let state = self.update_state(|state| _ = state.merge(&remote));
        // A removed machine may have committed shards that the others have since placed elsewhere.
        if *state != remote && !self.is_removed() {
            self.deployment.call_agent(&mut connection, MergeState { state: (*state).clone() })?;
        }
        Ok(())
    }
}
