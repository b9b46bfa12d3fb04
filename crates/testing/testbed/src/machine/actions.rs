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
use flushline_campaign::{Action, ActionResult, DiskContent, ProcessState, Trigger};
use flushline_disk::{CrashSummary, Strategy};
use flushline_drive::{DriveFault, DriveStatus};
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ServerFault, Timestamp};
use flushline_transport::{CallError, read_clock};
use parking_lot::MutexGuard;
use rustix::process::Signal;

use super::TestExtension;
use crate::message::{CrashTarget, OTHER_WRITES_TIMEOUT};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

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
                    let target = FaultTarget { extension: self, server };
                    target.send_network_rules(&mut target.server.slot.lock())
                })?;
                ActionResult::Applied
            }
            (&Action::ConfirmNetworkRule(id), _) => {
                let request = AdminRequest::InjectFault(ServerFault::ConfirmNetworkRule(id));
                let results = run_in_parallel(machine.list_servers(), |server| {
                    let target = FaultTarget { extension: self, server };
                    target.call_server(&mut target.server.slot.lock(), &request)
                })?;
                ActionResult::merge(results)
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
            self.get_target(machine, replica)?.withhold_completions(0)?;
        }
        if trigger != Trigger::Now && replicas.len() > 1 {
            self.wait_for_pending_writes(replicas)?;
        }
        Ok(ActionResult::Applied)
    }

    /// Waits until each powered drive of `replicas` has a pending write, or for `OTHER_WRITES_TIMEOUT`.
    fn wait_for_pending_writes(&self, replicas: &[ReplicaId]) -> anyhow::Result<()> {
        let deadline = read_clock() + OTHER_WRITES_TIMEOUT;
        for &replica in replicas {
            let drive = self.get_drive(replica)?;
            let lacks_write =
                |status: DriveStatus| status.is_powered && status.pending_write_count == 0;
            while lacks_write(drive.get_status()?) && read_clock() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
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
            let drive = self.get_drive(target.replica)?;
            let crash = drive.power_off(target.crash_id, target.seed, strategy)?;
            if let Some(replayer) = &self.crash_replayer {
                replayer.add_chain(target.replica, drive.take_new_records());
            }
            Ok(crash)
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
        let (replica, slot) = (self.server.replica, &mut self.server.slot.lock());
        let state = match slot.status.state {
            ServerState::Running => ProcessState::Running,
            ServerState::Paused => ProcessState::Paused,
            ServerState::Stopped | ServerState::Exited => ProcessState::Stopped,
            ServerState::PoweredOff => ProcessState::PoweredOff,
        };
        if !action.is_applicable(state) {
            return Ok(ActionResult::Skipped);
        }
        if let Action::CallAdmin { request, .. } = &action {
            return self.send_operator_request(slot, request);
        }
        if let Some(request) = action.to_admin_request() {
            return self.call_server(slot, &request);
        }
        match action {
            Action::PowerOn { disk, crash_points, .. } => {
                if disk == DiskContent::Old {
                    slot.kill_process()?;
                    self.extension
                        .get_drive(replica)?
                        .apply_fault(DriveFault::RestoreSavedImage)?;
                    // The copy replaces the disk file, which invalidates the record of a real disk.
                    let record_path = self.server.context.directory.start_record_path(replica);
                    if record_path.exists() {
                        std::fs::write(record_path, "")?;
                    }
                }
                if disk == DiskContent::Foreign {
                    let drive = self.extension.get_drive(replica)?;
                    let mut replicas =
                        Vec::from_iter(self.extension.drives.read_recursive().keys().copied());
                    let topology = &self.server.context.get_state().topology;
                    replicas.retain(|&other| {
                        topology.is_witness(other) == topology.is_witness(replica)
                    });
                    let read_image =
                        |other| anyhow::Ok(self.extension.get_drive(other)?.clone_durable_image()?);
                    let image =
                        flushline_campaign::select_foreign_image(replica, replicas, read_image)?
                            .ok_or_else(|| {
                                flushline_agent::reject_request(
                                    "a foreign disk needs a second replica on the machine",
                                )
                            })?;
                    slot.kill_process()?;
                    drive.insert_foreign_image(image, |image| {
                        flushline_campaign::has_other_owner(image, replica)
                    })?;
                }
                self.extension.initial_crash_points.lock().insert(replica, crash_points);
                let is_empty = disk == DiskContent::Empty;
                let mode = if is_empty { RestartMode::EraseDisk } else { RestartMode::KeepDisk };
                self.server.start_process(slot, mode)?;
            }
            Action::ForceStart(_) => {
                self.server.start_process(slot, RestartMode::OverrideRestartRule)?
            }
            Action::Kill(_) => slot.kill_process()?,
            Action::Pause(_) => slot.stop_process(ServerState::Paused)?,
            Action::Resume(_) => {
                slot.send_signal(Signal::CONT)?;
                slot.set_state(ServerState::Running);
                self.send_network_rules(slot)?;
            }
            Action::Drive(_, fault) => self.extension.get_drive(replica)?.apply_fault(fault)?,
            _ => bail!("{action:?} has its own request"),
        }
        Ok(ActionResult::Applied)
    }

    /// Returns false if the drive has no power.
    fn withhold_completions(&self, min_pending_write_count: u64) -> anyhow::Result<bool> {
        let drive = self.extension.get_drive(self.server.replica)?;
        let is_powered = drive.get_status()?.is_powered;
        if is_powered {
            drive.apply_fault(DriveFault::WithholdCompletions { min_pending_write_count })?;
        }
        Ok(is_powered)
    }

    fn send_network_rules(&self, slot: &mut ProcessSlot) -> anyhow::Result<ActionResult> {
        // The rules are read under the slot's lock, so that a concurrent call cannot send older ones last.
        let rules = self.extension.network_rules.lock().clone();
        self.call_server(slot, &AdminRequest::InjectFault(ServerFault::SetNetworkRules(rules)))
    }

    /// The lock keeps a concurrent action from stopping the process before it has answered.
    fn call_server(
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

    /// Waits without the slot's lock: the reply may need a flush or a quorum, which a concurrent
    /// fault withholds until its next action. For that reason a missing reply is no error either.
    fn send_operator_request(
        &self,
        slot: &mut MutexGuard<ProcessSlot>,
        request: &AdminRequest,
    ) -> anyhow::Result<ActionResult> {
        if slot.status.state != ServerState::Running {
            return Ok(ActionResult::Skipped);
        }
        slot.epoch += 1;
        let mut connection = self.server.create_connection()?;
        Ok(match MutexGuard::unlocked(slot, || connection.call(request, ADMIN_TIMEOUT)) {
            Ok(AdminReply::Done) => ActionResult::Applied,
            _ => ActionResult::Skipped,
        })
    }

    /// Returns whether the power is to be cut.
    fn wait_for_trigger(&self, trigger: Trigger) -> anyhow::Result<bool> {
        match trigger {
            Trigger::Now => {}
            Trigger::PendingWrites { count, timeout, is_required } => {
                let is_powered = self.withhold_completions(count)?;
                let drive = self.extension.get_drive(self.server.replica)?;
                if is_powered && !drive.wait_until_withholding(timeout)? && is_required {
                    drive.apply_fault(DriveFault::ReleaseCompletions)?;
                    return Ok(false);
                }
            }
            Trigger::Frozen { timeout } => {
                let deadline = read_clock() + timeout;
                let mut connection = self.server.create_connection()?;
                while !fetch_status(&mut connection).is_some_and(|status| status.is_frozen) {
                    if read_clock() >= deadline || !self.server.is_running() {
                        return Ok(false);
                    }
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        }
        Ok(true)
    }
}
