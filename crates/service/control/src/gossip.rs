//! Spreads the cluster state among the agents.
//!
//! An agent compares its copy with that of one random agent per interval, and after a change with
//! several at once. A change thus reaches all machines in a logarithmic number of steps.

use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_random::Random;

use crate::control_core::Context;
use crate::{ClusterState, ControlCall, StateDigest};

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

    pub fn start_due_exchanges(&mut self, context: &mut Context) {
        let digest = context.state.compute_digest();
        let is_changed = self.sent_digest.replace(digest) != Some(digest);
        if !is_changed && context.now < self.next_time {
            return;
        }
        self.next_time = context.now + GOSSIP_INTERVAL;
        let mut peers: Vec<_> = context.state.list_server_machines().collect();
        peers.retain(|&peer| peer != context.config.machine_index);
        for _ in 0..peers.len().min(if is_changed { CHANGE_FANOUT } else { 1 }) {
            let peer = peers.swap_remove(self.random.sample_index(peers.len()));
            context.calls.push(ControlCall::FetchState { machine: peer, known_digest: digest });
        }
    }

    pub fn merge_remote_state(context: &mut Context, machine: usize, remote: &ClusterState) {
        context.state.merge(remote);
        // A removed machine may have committed shards that the others have since placed elsewhere.
        if context.state != remote
            && context.state.machines[context.config.machine_index].is_server()
        {
            context.calls.push(ControlCall::PushState { machine });
        }
    }
}
