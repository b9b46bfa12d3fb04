//! The state machine of one machine's agent.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ReplicaStatus, Timestamp};

use crate::balance::Balancer;
use crate::gossip::Gossip;
use crate::rebuild::Rebuilder;
use crate::{Capacity, ClusterState, MachineLoad, RebuildBlocker, StateDigest};

/// The recent statuses of the machine's servers that are not frozen.
pub type LocalStatuses = BTreeMap<ReplicaId, Arc<ReplicaStatus>>;

#[derive(Clone, Copy)]
pub struct ControlConfig {
    /// In [`ClusterState::machines`].
    pub machine_index: usize,
    pub core_count: usize,
    /// The size of a replica's log.
    pub log_bytes: u64,
    /// Off in a campaign, whose scheduler must be able to explain every change of a leader.
    pub balances_leaders: bool,
    /// Off in a campaign on real processes, whose faults may restart a replaced member.
    pub publishes_removals: bool,
    /// Off in a campaign, whose faults target the witnesses with which it starts, until it loses a machine.
    pub places_witnesses: bool,
}

/// The driver answers each call once, through [`ControlCore::handle_reply`].
#[derive(Clone, Debug)]
pub enum ControlCall {
    FetchState {
        machine: usize,
        known_digest: StateDigest,
    },
    /// Makes `machine` merge the current state of this one.
    PushState {
        machine: usize,
    },
    /// Asks every server machine for its capacity.
    SurveyMachines,
    FetchLoad {
        machine: usize,
    },
    ReserveReplica {
        machine: usize,
        replica: ReplicaId,
        required_bytes: u64,
    },
    ReserveWitness {
        machine: usize,
        witness: ReplicaId,
    },
    Admin {
        replica: ReplicaId,
        request: AdminRequest,
    },
}

pub enum ControlReply {
    State(ClusterState),
    /// Omits the machines that did not answer.
    Capacities(BTreeMap<usize, Capacity>),
    Load(MachineLoad, Capacity),
    Reservation(Result<SocketAddr, RebuildBlocker>),
    Admin(AdminReply),
}

/// What the parts of a [`ControlCore`] share while it handles one input.
pub(crate) struct Context<'a> {
    pub now: Timestamp,
    pub config: ControlConfig,
    pub state: &'a mut ClusterState,
    pub calls: Vec<ControlCall>,
}

/// Holds nothing that must survive a restart. The driver stores each change of the state.
pub struct ControlCore {
    config: ControlConfig,
    gossip: Gossip,
    rebuilder: Rebuilder,
    balancer: Balancer,
}

impl ControlCore {
    pub fn new(config: ControlConfig, seed: u64) -> Self {
        Self {
            config,
            gossip: Gossip::new(seed),
            rebuilder: Rebuilder::default(),
            balancer: Balancer::new(config.core_count, flushline_random::derive_seed(seed, 0)),
        }
    }

    /// Call it several times a second. Returns the calls to start.
    pub fn advance(
        &mut self,
        now: Timestamp,
        state: &mut ClusterState,
        statuses: &LocalStatuses,
    ) -> Vec<ControlCall> {
        let mut context = Context { now, config: self.config, state, calls: Vec::new() };
        self.rebuilder.advance(&mut context, statuses);
        if self.config.balances_leaders {
            self.balancer.advance(&mut context, statuses);
        }
        self.gossip.start_due_exchanges(&mut context);
        context.calls
    }

    /// Lists the members that should be replaced but cannot be, of the shards that this machine leads.
    pub fn list_blocked_rebuilds(&self) -> Vec<(ReplicaId, RebuildBlocker)> {
        self.rebuilder.blockers.values().cloned().collect()
    }

    /// The answer to [`ControlCall::FetchLoad`].
    pub fn get_machine_load(&self) -> &MachineLoad {
        &self.balancer.own_load
    }

    /// `reply` is `None` if `call` failed, timed out or has no result. Returns the calls to start.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        state: &mut ClusterState,
        call: ControlCall,
        reply: Option<ControlReply>,
    ) -> Vec<ControlCall> {
        let mut context = Context { now, config: self.config, state, calls: Vec::new() };
        match (call, reply) {
            (ControlCall::FetchState { machine, .. }, Some(ControlReply::State(remote))) => {
                Gossip::merge_remote_state(&mut context, machine, &remote);
            }
            (ControlCall::FetchLoad { machine }, Some(ControlReply::Load(load, capacity))) => {
                self.balancer.handle_load(&mut context, machine, Some((load, capacity)));
            }
            (ControlCall::FetchLoad { machine }, _) => {
                self.balancer.handle_load(&mut context, machine, None);
            }
            (
                ControlCall::FetchState { .. }
                | ControlCall::PushState { .. }
                | ControlCall::Admin { request: AdminRequest::TransferLeadership { .. }, .. },
                _,
            ) => {}
            (_, reply) => self.rebuilder.handle_reply(&mut context, reply),
        }
        self.gossip.start_due_exchanges(&mut context);
        context.calls
    }
}
