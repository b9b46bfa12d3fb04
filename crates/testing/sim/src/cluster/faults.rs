//! Applies the scheduler's actions to simulated machines.

use std::time::Duration;

use std::convert::Infallible;

use flushline_campaign::{
    Action, ActionId, ActionResult, DiskContent, Observation, ProcessState, Trigger,
    has_other_owner, select_foreign_image,
};
use flushline_disk::Strategy;
use flushline_drive::DriveFault;
use flushline_faults::CrashPoint;
use flushline_protocol::{AdminRequest, ReplicaId, ServerFault};
use flushline_random::derive_seed;
use flushline_replica::{Input, ServerInput};

use super::machine::{Machine, Process};
use super::network::Packet;
use super::{Cluster, ClusterEvent, Event};

const IN_MEMORY: &str = "an image in memory cannot fail";

/// A power loss that waits for its trigger.
pub struct PendingPowerLoss {
    id: ActionId,
    fault_id: u32,
    action: Action,
    trigger: Trigger,
}

impl<T> Cluster<T> {
    /// Starts `action`; [`Self::run_until`] returns its result as an observation. `Load` is
    /// skipped, because the caller owns the sessions and their clocks.
    pub fn apply_action(&mut self, id: ActionId, fault_id: u32, action: Action) {
        match action {
            Action::PowerOff {
                trigger:
                    trigger @ (Trigger::PendingWrites { timeout, .. } | Trigger::Frozen { timeout }),
                ref replicas,
                ..
            } => {
                let first_replica = replicas[0];
                self.queue.push_event(self.now() + timeout, Event::TriggerTimeout(id));
                self.pending_power_losses.push(PendingPowerLoss { id, fault_id, action, trigger });
                self.fire_triggers(first_replica);
            }
            Action::ConfirmNetworkRule(rule_id) => match self.network.is_rule_effective(rule_id) {
                true => self.finish_action(id, ActionResult::Applied),
                false => self.finish_action(id, ActionResult::Skipped),
            },
            _ => self.execute_action(id, fault_id, action),
        }
    }

    /// Executes a power loss whose trigger `replica` now meets.
    pub(super) fn fire_triggers(&mut self, replica: ReplicaId) {
        let machine = self.get_machine(replica);
        let is_met = |trigger| match trigger {
            Trigger::Now => true,
            Trigger::PendingWrites { count, .. } => {
                machine.drive.get_status().pending_write_count >= count
            }
            Trigger::Frozen { .. } => {
                machine.process.as_ref().is_some_and(|process| process.core.is_frozen())
            }
        };
        let mut pending = self.pending_power_losses.iter();
        if let Some(index) = pending.position(|power_loss| {
            power_loss.action.replicas()[0] == replica && is_met(power_loss.trigger)
        }) {
            let PendingPowerLoss { id, fault_id, action, .. } =
                self.pending_power_losses.remove(index);
            self.execute_action(id, fault_id, action);
        }
    }

    pub(super) fn handle_trigger_timeout(&mut self, id: ActionId) {
        let Some(index) =
            self.pending_power_losses.iter().position(|power_loss| power_loss.id == id)
        else {
            return;
        };
        let PendingPowerLoss { fault_id, action, trigger, .. } =
            self.pending_power_losses.remove(index);
        if trigger.is_required() {
            self.finish_action(id, ActionResult::Skipped);
        } else {
            self.execute_action(id, fault_id, action);
        }
    }

    pub(super) fn start_process(&mut self, replica: ReplicaId, crash_points: Vec<CrashPoint>) {
        let (now, seed, map) = (self.now(), self.random.next_u64(), self.map.clone());
        let (relay, max_direct_links) = (self.network.relay_config, self.network.max_direct_links);
        let machine = self.get_machine_mut(replica);
        machine.config.node.seed = seed;
        machine.process_number += 1;
        let mut process = Process::new(machine.config, map, relay, now);
        process.core.handle_input(now, ServerInput::SetDirectLinkLimit(max_direct_links));
        machine.process = Some(Box::new(process));
        self.network.handle_process_start(replica);
        self.inject_server_fault(replica, ServerFault::ArmCrashPoints(crash_points));
    }

    pub(super) fn kill_process(&mut self, replica: ReplicaId) {
        let machine = self.get_machine_mut(replica);
        machine.process = None;
        machine.drive.fence_process();
        self.record_disk_events(replica);
        self.network.handle_process_end();
        self.reset_connections(replica);
    }

    fn is_applicable(&self, action: &Action) -> bool {
        let get_state = |&replica| match self.get_machine(replica) {
            Machine { process: Some(process), .. } if process.is_paused => ProcessState::Paused,
            Machine { process: Some(_), .. } => ProcessState::Running,
            machine if machine.drive.get_status().is_powered => ProcessState::Stopped,
            _ => ProcessState::PoweredOff,
        };
        matches!(
            action,
            Action::SetNetworkRules(_) | Action::AddShards { .. } | Action::LoseMachine { .. }
        ) || action.replicas().iter().map(get_state).any(|state| action.is_applicable(state))
    }

    fn execute_action(&mut self, id: ActionId, fault_id: u32, action: Action) {
        if !self.is_applicable(&action) {
            return self.finish_action(id, ActionResult::Skipped);
        }
        self.recorder.trace_value(self.now(), &action);
        if let Some(inputs) = &mut self.recorder.inputs {
            inputs.add_action(self.queue.now(), &action);
        }
        action.to_events(fault_id).for_each(|event| self.record_harness_event(event));
        match action {
            Action::PowerOff { replicas, strategy, seed, .. } => {
                for (index, replica) in (0..).zip(replicas) {
                    self.power_off(replica, derive_seed(seed, index), strategy);
                }
            }
            Action::PowerOn { replica, disk, crash_points } => {
                self.power_on(replica, disk);
                self.start_process(replica, crash_points);
                if let (DiskContent::Empty, Some(process)) = (disk, self.get_process_mut(replica)) {
                    process.consensus_audit.record_empty_disk();
                }
            }
            Action::ForceStart(replica) => {
                self.power_on(replica, DiskContent::Same);
                self.get_machine_mut(replica).config.node.override_restart_rule = true;
                self.start_process(replica, Vec::new());
                self.get_machine_mut(replica).config.node.override_restart_rule = false;
            }
            Action::ReplaceMember(replica) => self.start_replacement(replica),
            Action::LoseMachine { member, rebuild_delay_s } => {
                self.lose_machine(member, rebuild_delay_s)
            }
            Action::AddShards { first, count } => {
                return self.start_growth(id, first.0 + count);
            }
            Action::Kill(replica) => self.kill_process(replica),
            Action::Pause(replica) => {
                self.change_process(replica, |process| process.is_paused = true)
            }
            Action::Resume(replica) => self.resume_process(replica),
            Action::SetNetworkRules(rules) => self.network.set_rules(rules),
            Action::Drive(replica, fault) => self.inject_drive_fault(replica, fault),
            _ => match (action.replicas(), action.to_admin_request()) {
                (&[replica], Some(request)) => _ = self.send_admin_request(replica, request),
                _ => unreachable!("{action:?} is never applicable"),
            },
        }
        self.finish_action(id, ActionResult::Applied);
    }

    pub(crate) fn finish_action(&mut self, id: ActionId, result: ActionResult) {
        self.events.push_back(ClusterEvent::Observation(Observation::ActionFinished {
            id,
            result,
            age: Duration::ZERO,
        }));
    }

    fn power_off(&mut self, replica: ReplicaId, seed: u64, strategy: Option<Strategy>) {
        let crash_id = self.recorder.next_crash_id();
        let machine = self.get_machine_mut(replica);
        if machine.drive.get_status().is_powered {
            machine.process = None;
            let crash = machine.drive.power_off(crash_id, seed, strategy).expect(IN_MEMORY);
            self.recorder.record_crash(replica, crash);
            self.network.handle_process_end();
            self.restart_agent_of(replica);
            self.record_disk_events(replica);
        }
    }

    fn power_on(&mut self, replica: ReplicaId, disk: DiskContent) {
        let drive = &mut self.get_machine_mut(replica).drive;
        if !drive.get_status().is_powered {
            drive.power_on();
            self.reset_connections(replica);
        }
        match disk {
            DiskContent::Same => {}
            DiskContent::Empty => self.inject_drive_fault(replica, DriveFault::Erase),
            DiskContent::Foreign => {
                // The disks of replicas and of witnesses differ in size.
                let members = self.config.list_shards().flat_map(|it| self.list_all_members(it));
                let others =
                    members.filter(|&it| self.map.is_witness(it) == self.map.is_witness(replica));
                let Ok(image) = select_foreign_image(replica, others.collect(), |other| {
                    Ok::<_, Infallible>(
                        self.get_machine(other).drive.model().durable_image().clone(),
                    )
                });
                if let Some(image) = image {
                    self.get_machine_mut(replica)
                        .drive
                        .insert_foreign_image(image, |image| has_other_owner(image, replica));
                }
            }
            DiskContent::Old => {
                // The copy replaces the disk file, to which a real server binds its start record.
                self.get_machine_mut(replica).config.node.start_record =
                    flushline_store::StartRecord::Invalid;
                self.inject_drive_fault(replica, DriveFault::RestoreSavedImage)
            }
        }
    }

    /// A resumed process reads its sockets in an arbitrary order, each one to its end.
    fn resume_process(&mut self, replica: ReplicaId) {
        let seed = self.random.next_u64();
        let rank_input = |(_, input): &(_, ServerInput)| match input {
            ServerInput::Client { connection, .. } => derive_seed(seed, connection.0),
            ServerInput::Peer { from, .. } | ServerInput::Local(Input::PeerReset(from)) => {
                derive_seed(derive_seed(seed, from.shard.0.into()), from.index.0.into())
            }
            _ => seed,
        };
        self.change_process(replica, |process| {
            process.inbox.sort_by_key(rank_input);
            process.is_paused = false;
        });
    }

    fn reset_connections(&mut self, replica: ReplicaId) {
        for connection in
            self.network.list_open_connections(|connection| connection.route.replica == replica)
        {
            self.send_packet(Packet::ClientReset(connection));
        }
        for to in self.list_all_members(replica.shard).into_iter().filter(|&peer| peer != replica) {
            self.send_packet(Packet::PeerReset { from: replica, to });
        }
    }

    fn change_process(&mut self, replica: ReplicaId, change: impl FnOnce(&mut Process)) {
        change(self.get_process_mut(replica).expect("the action is applicable"));
        self.run_machine(replica);
    }

    fn inject_server_fault(&mut self, replica: ReplicaId, fault: ServerFault) {
        self.send_admin_request(replica, AdminRequest::InjectFault(fault));
    }

    fn inject_drive_fault(&mut self, replica: ReplicaId, fault: DriveFault) {
        self.get_machine_mut(replica).drive.apply_fault(fault).expect(IN_MEMORY);
        self.run_machine(replica);
    }
}
