//! Applies the steps of a fault.
//!
//! A power loss has two phases, so that it is simultaneous across agents. Once every target
//! withholds completions, none can learn of another flush. Then each agent stops its processes,
//! confirms the stop and cuts the disks. The processes keep their sockets until power-on, so peers
//! and clients see only silence.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use flushline_agent::{
    Machine, ManagedServer, ProcessSlot, RestartMode, ServerState, fetch_status, run_in_parallel,
};
use flushline_campaign::{Action, ActionResult, DiskContent, Trigger};
use flushline_disk::{CrashSummary, Strategy};
use flushline_drive::DriveFault;
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ServerFault, Timestamp};
use flushline_transport::{CallError, read_clock};
use rustix::process::Signal;

use super::TestExtension;
use crate::message::CrashTarget;

const ADMIN_TIMEOUT: Duration = Duration::from_secs(20);
const FREEZE_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl TestExtension {
    /// Also returns a time that precedes every effect of `action`.
    pub fn apply_action(
        &self,
        machine: &Machine,
        action: Action,
    ) -> anyhow::Result<(ActionResult, Timestamp)> {
        let time = read_clock();
        let result = match (&action, action.replicas()) {
            (Action::SetNetworkRules(rules), _) => {
                self.network_rules.lock().clone_from(rules);
                run_in_parallel(machine.list_servers(), |server| {
                    FaultTarget { extension: self, server }.send_network_rules()
                })?;
                ActionResult::Applied
            }
            (_, &[replica]) => self.get_target(machine, replica)?.apply_action(action)?,
            _ => bail!("{action:?} is not an action on one server"),
        };
        Ok((result, time))
    }

    pub fn withhold_completions(
        &self,
        machine: &Machine,
        replicas: &[ReplicaId],
        trigger: Trigger,
    ) -> anyhow::Result<ActionResult> {
        if let Some(&first) = replicas.first()
            && !self.get_target(machine, first)?.wait_for_trigger(trigger)?
        {
            return Ok(ActionResult::Skipped);
        }
        for &replica in replicas {
            let fault = DriveFault::WithholdCompletions { min_pending_write_count: 0 };
            self.get_target(machine, replica)?.apply_drive_fault(fault)?;
        }
        Ok(ActionResult::Applied)
    }

    /// Ignores targets that have no power.
    pub fn cut_power(
        &self,
        machine: &Machine,
        mut targets: Vec<CrashTarget>,
        strategy: Option<Strategy>,
    ) -> anyhow::Result<(Timestamp, Vec<CrashSummary>)> {
        // Concurrent power losses lock the slots in the same order.
        targets.sort_by_key(|target| target.replica);
        targets.dedup_by_key(|target| target.replica);
        let servers = targets.iter().map(|target| machine.get_server(target.replica));
        let servers = servers.collect::<Result<Vec<_>, _>>()?;
        let (mut slots, mut powered_targets) = (Vec::new(), Vec::new());
        for (server, target) in servers.iter().zip(targets) {
            let slot = server.slot.lock();
            if self.get_drive(target.replica)?.get_status()?.is_powered {
                slots.push(slot);
                powered_targets.push(target);
            }
        }
        let time = read_clock();
        slots.iter().try_for_each(|slot| slot.send_signal(Signal::STOP))?;
        slots.iter_mut().try_for_each(|slot| slot.stop_process(ServerState::PoweredOff))?;
        let crashes = run_in_parallel(powered_targets, |target| {
            Ok(self.get_drive(target.replica)?.power_off(target.crash_id, target.seed, strategy)?)
        })?;
        Ok((time, crashes))
    }

    fn get_target(&self, machine: &Machine, replica: ReplicaId) -> anyhow::Result<FaultTarget<'_>> {
        Ok(FaultTarget { extension: self, server: machine.get_server(replica)? })
    }
}

struct FaultTarget<'a> {
    extension: &'a TestExtension,
    server: Arc<ManagedServer>,
}

impl FaultTarget<'_> {
    fn apply_action(&self, action: Action) -> anyhow::Result<ActionResult> {
        match action {
            Action::Freeze(_) => self.inject_fault(ServerFault::Freeze),
            Action::Thaw(_) => self.inject_fault(ServerFault::Thaw),
            Action::ArmCrashPoints { crash_points, participant: None, .. } => {
                self.inject_fault(ServerFault::ArmCrashPoints(crash_points))
            }
            Action::ArmCrashPoints { crash_points, participant: Some(participant), .. } => self
                .inject_fault(ServerFault::ArmTransactionCrashPoints { crash_points, participant }),
            Action::JumpClock { forward, .. } => self.inject_fault(ServerFault::JumpClock(forward)),
            Action::TransferLeadership { to, .. } => {
                self.call_server(&AdminRequest::TransferLeadership { to })
            }
            Action::StallFlush(_) => self.apply_drive_fault(DriveFault::StallFlushes),
            Action::ResumeFlush(_) => self.apply_drive_fault(DriveFault::ResumeFlushes),
            Action::FailFlush(_) => self.apply_drive_fault(DriveFault::FailNextFlush),
            Action::SetDiskFull { is_full, .. } => {
                self.apply_drive_fault(DriveFault::SetFull(is_full))
            }
            Action::CorruptBlock { seed, .. } => {
                self.apply_drive_fault(DriveFault::CorruptSector { seed })
            }
            Action::SaveDisk(_) => self.apply_drive_fault(DriveFault::SaveImage),
            Action::PowerOn { .. } | Action::Kill(_) | Action::Pause(_) => {
                self.apply_process_action(action)
            }
            Action::Resume(_) => {
                let result = self.apply_process_action(action)?;
                self.send_network_rules().map(|_| result)
            }
            Action::PowerOff { .. }
            | Action::SetNetworkRules(_)
            | Action::SkewClientClocks { .. }
            | Action::KillClients { .. } => bail!("{action:?} has its own request"),
        }
    }

    fn apply_process_action(&self, action: Action) -> anyhow::Result<ActionResult> {
        use ServerState::{Exited, Paused, PoweredOff, Running, Stopped};
        let mut slot = self.server.slot.lock();
        match (action, slot.status.state) {
            (Action::PowerOn { disk, crash_points, .. }, Stopped | PoweredOff | Exited) => {
                let replica = self.server.replica;
                if disk == DiskContent::Old {
                    slot.kill_process()?;
                    self.extension
                        .get_drive(replica)?
                        .apply_fault(DriveFault::RestoreSavedImage)?;
                }
                self.extension.initial_crash_points.lock().insert(replica, crash_points);
                let is_empty = disk == DiskContent::Empty;
                let mode = if is_empty { RestartMode::EraseDisk } else { RestartMode::KeepDisk };
                self.server.start_process(&mut slot, mode)?;
            }
            (Action::Kill(_), Running | Paused) => slot.kill_process()?,
            (Action::Pause(_), Running) => slot.stop_process(Paused)?,
            (Action::Resume(_), Paused) => {
                slot.send_signal(Signal::CONT)?;
                slot.set_state(Running);
            }
            _ => return Ok(ActionResult::Skipped),
        }
        Ok(ActionResult::Applied)
    }

    fn apply_drive_fault(&self, fault: DriveFault) -> anyhow::Result<ActionResult> {
        let drive = self.extension.get_drive(self.server.replica)?;
        let is_on_medium =
            matches!(fault, DriveFault::CorruptSector { .. } | DriveFault::SaveImage);
        if !is_on_medium && !drive.get_status()?.is_powered {
            return Ok(ActionResult::Skipped);
        }
        drive.apply_fault(fault)?;
        Ok(ActionResult::Applied)
    }

    fn send_network_rules(&self) -> anyhow::Result<ActionResult> {
        // The rules are read under the slot's lock, so that a concurrent call cannot send older ones last.
        let slot = &mut self.server.slot.lock();
        let rules = self.extension.network_rules.lock().clone();
        self.call_locked_server(
            slot,
            &AdminRequest::InjectFault(ServerFault::SetNetworkRules(rules)),
        )
    }

    fn inject_fault(&self, fault: ServerFault) -> anyhow::Result<ActionResult> {
        self.call_server(&AdminRequest::InjectFault(fault))
    }

    fn call_server(&self, request: &AdminRequest) -> anyhow::Result<ActionResult> {
        self.call_locked_server(&mut self.server.slot.lock(), request)
    }

    /// The lock keeps a concurrent action from stopping the process before it has answered.
    fn call_locked_server(
        &self,
        slot: &mut ProcessSlot,
        request: &AdminRequest,
    ) -> anyhow::Result<ActionResult> {
        if slot.status.state != ServerState::Running {
            return Ok(ActionResult::Skipped);
        }
        slot.epoch += 1;
        match self.server.create_connection()?.call(request, ADMIN_TIMEOUT) {
            Ok(AdminReply::Done) => Ok(ActionResult::Applied),
            Ok(_) | Err(CallError::Closed { .. }) => Ok(ActionResult::Skipped),
            Err(error) => bail!("server {} did not answer: {error}", self.server.replica),
        }
    }

    /// Returns whether the power is to be cut.
    fn wait_for_trigger(&self, trigger: Trigger) -> anyhow::Result<bool> {
        match trigger {
            Trigger::Now => {}
            Trigger::PendingWrites { count, timeout } => {
                let fault = DriveFault::WithholdCompletions { min_pending_write_count: count };
                if self.apply_drive_fault(fault)? == ActionResult::Applied {
                    self.extension
                        .get_drive(self.server.replica)?
                        .wait_until_withholding(timeout)?;
                }
            }
            Trigger::Frozen { timeout } => {
                let deadline = read_clock() + timeout;
                let mut connection = self.server.create_connection()?;
                while !fetch_status(&mut connection).is_some_and(|status| status.is_frozen) {
                    if read_clock() >= deadline || !self.server.is_running() {
                        return Ok(false);
                    }
                    std::thread::sleep(FREEZE_POLL_INTERVAL);
                }
            }
        }
        Ok(true)
    }
}
