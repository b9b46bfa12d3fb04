//! Drives the machine's [`ControlCore`]. Each call has a thread, so that none delays another.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::Context;
use flushline_control::{Capacity, ControlCall, ControlConfig, ControlCore, ControlReply};
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId};
use flushline_transport::read_running_clock;

use super::{Machine, MachineContext, run_in_parallel};
use crate::inventory::resolve_new_address;
use crate::message::{
    GetState, MeasureCapacity, MeasureLoad, MergeState, ReserveReplica, ReserveWitness,
};
use crate::{ClusterState, Request};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SURVEY_THREADS: usize = 64;

type Completion = (ControlCall, Option<ControlReply>);

pub struct ControlDriver {
    core: ControlCore,
    sender: Sender<Completion>,
    completions: Receiver<Completion>,
}

impl ControlDriver {
    pub fn new(context: &MachineContext) -> Self {
        let config = ControlConfig {
            machine_index: context.machine_index,
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            log_bytes: context.config.store.log_bytes,
            balances_leaders: context.is_self_managed(),
            publishes_removals: context.manages_members(),
            places_witnesses: context.manages_members(),
        };
        let (sender, completions) = mpsc::channel();
        Self {
            core: ControlCore::new(config, RandomState::new().hash_one(())),
            sender,
            completions,
        }
    }

    /// Advances the core once, and then passes it the replies that arrive within `duration`.
    pub fn run_interval(&mut self, machine: &Arc<Machine>, duration: Duration) {
        let deadline = read_running_clock() + duration;
        let servers = machine.list_servers().into_iter();
        let statuses = servers
            .filter_map(|server| Some((server.replica, server.get_recent_status()?)))
            .collect();
        self.call_core(machine, |core, state| core.advance(read_running_clock(), state, &statuses));
        *machine.blocked_rebuilds.lock() = self.core.list_blocked_rebuilds();
        *machine.load.lock() = Some(self.core.get_machine_load().clone());
        while let Ok((call, reply)) = self.completions.recv_timeout(deadline - read_running_clock())
        {
            self.call_core(machine, |core, state| {
                core.handle_reply(read_running_clock(), state, call, reply)
            });
        }
    }

    fn call_core(
        &mut self,
        machine: &Arc<Machine>,
        function: impl FnOnce(&mut ControlCore, &mut ClusterState) -> Vec<ControlCall>,
    ) {
        let mut calls = Vec::new();
        machine.context.update_state(|state| calls = function(&mut self.core, state));
        for call in calls {
            let (machine, sender, failure) =
                (Arc::clone(machine), self.sender.clone(), (call.clone(), None));
            let result = std::thread::Builder::new().name("control-call".into()).spawn(move || {
                let result = execute_call(&machine, &call)
                    .inspect_err(|error| tracing::debug!(?call, "call failed: {error:#}"));
                // The deployment may have ended.
                let _ = sender.send((call, result.unwrap_or(None)));
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot start a thread");
                self.sender.send(failure).expect("this driver holds the receiver");
            }
        }
    }
}

fn execute_call(local: &Machine, call: &ControlCall) -> anyhow::Result<Option<ControlReply>> {
    let (context, state) = (&*local.context, local.context.get_state());
    Ok(match *call {
        ControlCall::FetchState { machine, known_digest } => {
            call_gossip_peer(context, machine, GetState { known_digest })?.map(ControlReply::State)
        }
        ControlCall::PushState { machine } => {
            call_gossip_peer(context, machine, MergeState { state: (*state).clone() })?;
            None
        }
        ControlCall::SurveyMachines => {
            Some(ControlReply::Capacities(survey_machines(context, &state)?))
        }
        ControlCall::FetchLoad { machine } => {
            let (load, capacity) = call_machine(context, machine, MeasureLoad {})?;
            Some(ControlReply::Load(load, capacity))
        }
        ControlCall::ReserveReplica { machine, replica, required_bytes } => {
            let request = ReserveReplica { replica, required_bytes };
            Some(ControlReply::Reservation(call_machine(context, machine, request)?))
        }
        ControlCall::ReserveWitness { machine, witness } => {
            let address = call_machine(context, machine, ReserveWitness { witness })?;
            Some(ControlReply::Reservation(Ok(address)))
        }
        ControlCall::Admin { replica, ref request } => {
            Some(ControlReply::Admin(call_server(local, replica, request)?))
        }
    })
}

fn call_machine<R: Request>(
    context: &MachineContext,
    machine: usize,
    request: R,
) -> anyhow::Result<R::Reply> {
    let mut connection =
        context.create_connection(context.get_state().machines[machine].agent.address)?;
    context.deployment.call_agent(&mut connection, Some(machine), request)
}

/// Tries the current address of the machine's host name if the recorded one fails.
fn call_gossip_peer<R: Request>(
    context: &MachineContext,
    machine: usize,
    request: R,
) -> anyhow::Result<R::Reply> {
    let agent = &context.get_state().machines[machine].agent;
    let call_agent = |address| {
        context.deployment.call_agent(
            &mut context.create_connection(address)?,
            Some(machine),
            request.clone(),
        )
    };
    call_agent(agent.address).or_else(|error| call_agent(resolve_new_address(agent).ok_or(error)?))
}

fn call_server(
    machine: &Machine,
    replica: ReplicaId,
    request: &AdminRequest,
) -> anyhow::Result<AdminReply> {
    let address = machine.context.get_state().topology.get_address(replica);
    let mut connection =
        machine.context.create_connection(address.context("the member is removed")?)?;
    let reply = connection.call(request, ADMIN_TIMEOUT)?;
    // The core must not plan with a status that predates its request.
    if let Ok(server) = machine.get_server(replica) {
        server.refresh_status(&mut connection);
    }
    Ok(reply)
}

/// Omits the machines that do not answer.
fn survey_machines(
    context: &MachineContext,
    state: &ClusterState,
) -> anyhow::Result<BTreeMap<usize, Capacity>> {
    let fetch_capacity = |&machine: &usize| {
        Some((machine, call_machine(context, machine, MeasureCapacity {}).ok()?))
    };
    let machines: Vec<_> = state.list_server_machines().collect();
    let groups = run_in_parallel(0..machines.len().min(MAX_SURVEY_THREADS), |offset| {
        let group = machines[offset..].iter().step_by(MAX_SURVEY_THREADS);
        Ok(Vec::from_iter(group.filter_map(fetch_capacity)))
    })?;
    Ok(groups.into_iter().flatten().collect())
}
