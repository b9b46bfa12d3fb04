//! Drives the coordinator of `cluster backup` over simulated admin connections, and restores the
//! result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_backup::{Coordinator, Output, ShardSummary};
use flushline_campaign::{
    BackupOutcome, BackupStep, Campaign, RestoreInspector, sample_coordinator_delay,
};
use flushline_checker::{Rule, Violation};
use flushline_dataset::Dataset;
use flushline_drive::Latency;
use flushline_history::HarnessEvent;
use flushline_protocol::{AdminReply, AdminRequest, ConnectionId, ReplicaId};
use flushline_replica::Input;

use super::backup_audit::BackupAudit;
use super::{Cluster, Event, to_latency};
use crate::RunInput;
use crate::queue::Timer;

/// The smallest pages split the initial namespace into about 20. Others are larger by a power of 2.
const MAX_PAGE_SHIFT: u64 = 6;

pub enum BackupEvent {
    Tick,
    ToServer(Link, Box<Input>),
    /// `None` resets the connection.
    ToCoordinator(Link, Option<AdminReply>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Link {
    replica: ReplicaId,
    process_number: u64,
    connection: ConnectionId,
}

pub struct Backups {
    latency: Latency,
    timeout: Duration,
    inspector: RestoreInspector,
    timer: Timer,
    links: BTreeMap<ReplicaId, Link>,
    running: Option<Box<RunningBackup>>,
    pub outcome: Option<BackupOutcome>,
    /// The first that an audit has found.
    pub violation: Option<Violation>,
}

struct RunningBackup {
    number: u32,
    coordinator: Coordinator,
    audit: BackupAudit,
    killed_at: Option<BackupStep>,
    /// By shard.
    files: Vec<Vec<u8>>,
}

impl Backups {
    pub fn new(campaign: &Campaign, dataset: Arc<Dataset>) -> Self {
        Self {
            latency: to_latency(campaign.network.latency_ms),
            timeout: Duration::from_secs_f64(campaign.schedule.recovery_timeout_s),
            inspector: RestoreInspector::new(campaign, dataset),
            timer: Timer::default(),
            links: BTreeMap::new(),
            running: None,
            outcome: None,
            violation: None,
        }
    }
}

impl<T> Cluster<T> {
    pub(crate) fn start_backup(&mut self, number: u32, killed_at: Option<BackupStep>) {
        let now = self.now();
        self.record_harness_event(HarnessEvent::BackupStarted { backup: number });
        if let Some(inputs) = &mut self.recorder.inputs {
            inputs.0.push((now, RunInput::Backup { killed_at }));
        }
        let min_page_bytes = (4 * self.dataset.file_count()).clamp(1 << 10, 1 << 20) as u32;
        let page_bytes = min_page_bytes << self.random.sample_between(0, MAX_PAGE_SHIFT);
        let coordinator =
            Coordinator::new((*self.map).clone(), page_bytes, self.backups.timeout, now);
        let audit = BackupAudit::new(now, self.backups.timeout);
        let backup = RunningBackup { number, coordinator, audit, killed_at, files: Vec::new() };
        assert!(self.backups.running.replace(backup.into()).is_none(), "a backup is running");
        self.advance_backup();
    }

    pub(super) fn handle_backup_event(&mut self, event: BackupEvent) {
        let now = self.now();
        match event {
            BackupEvent::Tick => {
                if self.backups.timer.take_expiry(now) {
                    self.advance_backup();
                }
            }
            BackupEvent::ToServer(link, input) => {
                let machine = self.get_machine(link.replica);
                if machine.is_running(Some(link.process_number)) {
                    self.deliver_input(link.replica, *input);
                } else if machine.drive.get_status().is_powered {
                    self.send_backup_message(BackupEvent::ToCoordinator(link, None));
                }
            }
            BackupEvent::ToCoordinator(link, reply) => {
                let Backups { links, running: Some(backup), .. } = &mut self.backups else {
                    return;
                };
                if links.get(&link.replica) == Some(&link) {
                    if reply.is_none() {
                        links.remove(&link.replica);
                    }
                    backup.audit.record_reply(now, link.replica, reply.as_ref());
                    backup.coordinator.handle_reply(now, link.replica, reply);
                    self.advance_backup();
                }
            }
        }
    }

    pub(super) fn route_admin_reply(
        &mut self,
        from: ReplicaId,
        connection: ConnectionId,
        reply: AdminReply,
    ) {
        match &reply {
            AdminReply::Consumers(names) => {
                return self.consumer_copy.record_reply(from.shard, names.clone());
            }
            AdminReply::Quotas(quotas) => {
                return self.quota_copy.record_reply(from.shard, quotas.clone());
            }
            _ => {}
        }
        match self.backups.links.get(&from).filter(|link| link.connection == connection) {
            Some(&link) => self.send_backup_message(BackupEvent::ToCoordinator(link, Some(reply))),
            None => self.admin_reply = Some((connection, reply)),
        }
    }

    fn advance_backup(&mut self) {
        let (now, Some(mut backup)) = (self.now(), self.backups.running.take()) else { return };
        backup.coordinator.advance(now);
        while self.backups.outcome.is_none() {
            let output = backup.coordinator.poll_output();
            if let Err(error) = backup.audit.check_output(now, output.as_ref()) {
                let message = format!("the coordinator of backup {} {error}", backup.number);
                self.backups.outcome = Some(BackupOutcome::Abandoned(message.clone()));
                self.backups.violation.get_or_insert(Violation::new(
                    Rule::WrongControl,
                    now,
                    message,
                ));
                break;
            }
            let Some(output) = output else { break };
            self.backups.outcome = self.handle_backup_output(&mut backup, output);
        }
        if self.backups.outcome.is_some() {
            // As after a power loss of the operator's machine, no server sees its connection close.
            return self.backups.links.clear();
        }
        self.backups.running = Some(backup);
        let tick = Event::Backup(BackupEvent::Tick);
        self.backups.timer.arm(&mut self.queue, now + Coordinator::TICK_INTERVAL, tick);
    }

    fn handle_backup_output(
        &mut self,
        backup: &mut RunningBackup,
        output: Output,
    ) -> Option<BackupOutcome> {
        match output {
            Output::Request { to, request } => {
                if backup.killed_at.is_some_and(|step| step.is_reached_before(&request)) {
                    return Some(BackupOutcome::Killed);
                }
                self.send_backup_request(to, request);
            }
            Output::Disconnect(replica) => {
                let link = self.backups.links.remove(&replica)?;
                let input = Input::ConnectionClosed(link.connection);
                self.send_backup_message(BackupEvent::ToServer(link, input.into()));
            }
            Output::Cut { positions, .. } => {
                backup.files = vec![Vec::new(); positions.len()];
                self.record_harness_event(HarnessEvent::BackupCut {
                    backup: backup.number,
                    positions,
                });
            }
            Output::Append { shard, bytes } => {
                backup.files[usize::from(shard.0)].extend(bytes);
            }
            Output::Retry(error) => tracing::debug!(backup.number, %error, "a backup starts again"),
            Output::RefreshMap => {
                backup.coordinator.set_cluster_map(self.now(), (*self.map).clone())
            }
            Output::Abandoned(reason) => return Some(BackupOutcome::Abandoned(reason)),
            Output::Finished(summaries) => return Some(self.restore_backup(backup, summaries)),
        }
        None
    }

    fn restore_backup(
        &mut self,
        backup: &RunningBackup,
        summaries: Vec<ShardSummary>,
    ) -> BackupOutcome {
        let (files, inspector) = (backup.files.iter().zip(summaries), &self.backups.inspector);
        match files.map(|(file, summary)| inspector.inspect_shard(&file[..], summary)).collect() {
            Ok(shards) => {
                let event = HarnessEvent::BackupRestored { backup: backup.number, shards };
                self.record_harness_event(event);
                BackupOutcome::Restored
            }
            Err(error) => BackupOutcome::Unrestorable(error.to_string()),
        }
    }

    fn send_backup_request(&mut self, replica: ReplicaId, request: AdminRequest) {
        let process_number = self.get_machine(replica).process_number;
        let new_link = Link { replica, process_number, connection: self.open_admin_connection() };
        let link = *self.backups.links.entry(replica).or_insert(new_link);
        self.recorder.trace_value(self.now(), &(replica, &request));
        let input = Input::Admin { connection: link.connection, request };
        self.send_backup_message(BackupEvent::ToServer(link, input.into()));
    }

    fn send_backup_message(&mut self, message: BackupEvent) {
        let delay = self.backups.latency.sample_duration(&mut self.random)
            + sample_coordinator_delay(&mut self.random).unwrap_or_default();
        self.queue.push_event(self.now() + delay, Event::Backup(message));
    }
}
