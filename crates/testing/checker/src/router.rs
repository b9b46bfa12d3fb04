//! The coordinator's view of the cluster: follows faults, leaders and lock waits.

use std::collections::BTreeMap;

use flushline_faults::{ActionKind, CrashPoint};
use flushline_history::{HarnessEvent, Sent, ServerEvent, Source};
use flushline_protocol::{ReplicaId, RequestId, ShardId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::audit::{AuditSummary, ClusterEvent, FreezeAudit};
use crate::backups::Backup;
use crate::clients::Clients;
use crate::faults::{FaultEvent, FaultTimeline};
use crate::final_status::FinalStatuses;
use crate::measure::{FailoverTracker, WaitGraph};
use crate::merge::{Batch, merge_batches, take_batch};
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::{Config, CrashSummary, FaultCoverage, Measurements};

type Inbox = Batch<ShardInput>;

#[derive(Serialize, Deserialize)]
pub(crate) enum RouterInput {
    /// The replica is within the topology.
    Replica(ReplicaId, Box<ClusterEvent>),
    Harness(Box<HarnessEvent>),
    /// How many records of the source were decoded, at the time of the last one.
    Decoded(Source, u64),
    /// A record that does not belong in the streams of the source.
    Misplaced(Source),
}

pub(crate) struct Router {
    /// The window to route next, by partition.
    pub batches: Vec<Batch<RouterInput>>,
    /// The violations of the replicas' audits. Its gaps say why records were lost.
    pub findings: Findings,
    crashes: Vec<CrashSummary>,
    pub fired_crash_points: BTreeMap<CrashPoint, u64>,
    pub record_count: u64,
    freeze_count: u64,
    /// The time of the latest record.
    pub now: Timestamp,
    /// The same for each stream.
    pub stream_ends: FxHashMap<Source, Timestamp>,
    /// Indexed by shard.
    inboxes: Vec<Inbox>,
    pub clients: Clients,
    pub faults: FaultTimeline,
    /// The changes of `faults` that the lanes lack.
    pub fault_events: Batch<FaultEvent>,
    pub added_shard_count: u16,
    pub final_statuses: FinalStatuses,
    failovers: Vec<FailoverTracker>,
    waits: WaitGraph,
    pub freezes: FreezeAudit,
    pub subscription_counts: Vec<(Timestamp, ReplicaId, u64)>,
    pub backups: BTreeMap<u32, Backup>,
}

impl Router {
    pub fn new(config: &Config) -> Self {
        let shards = 0..config.shard_count;
        Self {
            batches: Vec::new(),
            findings: Findings::default(),
            crashes: Vec::new(),
            fired_crash_points: BTreeMap::new(),
            record_count: 0,
            freeze_count: 0,
            now: Timestamp(0),
            stream_ends: FxHashMap::default(),
            inboxes: shards.clone().map(|_| Inbox::new()).collect(),
            clients: Clients::new(config),
            added_shard_count: 0,
            fault_events: Vec::new(),
            faults: FaultTimeline::new(config.shard_count),
            final_statuses: FinalStatuses::new(config.replica_count),
            failovers: shards.map(|_| FailoverTracker::new(config.replica_count)).collect(),
            waits: WaitGraph::default(),
            freezes: FreezeAudit::default(),
            subscription_counts: Vec::new(),
            backups: BTreeMap::new(),
        }
    }

    /// Returns the operations that [`Self::route_window`] will look up.
    pub fn list_named_requests(&self) -> FxHashSet<RequestId> {
        let (mut ids, mut has_action) = (FxHashSet::default(), false);
        for (_, input) in self.batches.iter().flatten() {
            has_action |= matches!(input, RouterInput::Harness(_));
            let RouterInput::Replica(_, event) = input else { continue };
            let ClusterEvent::Server(event) = &**event else { continue };
            let id = match *event {
                ServerEvent::Sent(
                    Sent::Fetch { request, .. }
                    | Sent::Vote { request, .. }
                    | Sent::Decision { request, .. },
                ) => request,
                ServerEvent::LockWaitEnded { waiter } => waiter,
                ServerEvent::LockWaitStarted { waiter, blocker } => {
                    ids.insert(blocker);
                    waiter
                }
                _ => continue,
            };
            ids.extend(self.waits.find_blocker(id).into_iter().chain([id]));
        }
        if has_action {
            ids.extend(self.waits.iterate_requests());
        }
        ids
    }

    pub fn route_window(&mut self) {
        let mut batches = std::mem::take(&mut self.batches);
        merge_batches(&mut batches, |time, input| self.handle_input(time, input));
    }

    fn add_fault_event(&mut self, time: Timestamp, event: FaultEvent) {
        self.fault_events.push((time, event.clone()));
        self.clients.add_fault_event(time, event.clone());
        self.faults.apply_event(time, event);
    }

    /// Does nothing unless `replica` is the latest leader of its shard.
    fn stop_service(&mut self, time: Timestamp, replica: ReplicaId) {
        if self.is_leader(replica) {
            self.add_fault_event(time, FaultEvent::ServiceStopped(replica.shard));
        }
    }

    fn is_leader(&self, replica: ReplicaId) -> bool {
        let failovers = self.failovers.get(usize::from(replica.shard.0));
        failovers.is_some_and(|failovers| failovers.is_leader(replica))
    }

    /// Call it once the lanes have reported on the window.
    pub fn finish_window(&mut self) {
        self.clients.finish_window(self.now, |time, shard, term| {
            self.failovers[usize::from(shard.0)].acknowledge_mutation(time, term);
        });
    }

    pub fn take_inboxes(&mut self) -> impl Iterator<Item = (ShardId, Inbox)> {
        let own = self
            .inboxes
            .iter_mut()
            .zip(0..)
            .map(|(inbox, shard)| (ShardId(shard), take_batch(inbox)));
        own.filter(|(_, inbox)| !inbox.is_empty())
    }

    fn handle_input(&mut self, time: Timestamp, input: RouterInput) {
        self.now = self.now.max(time);
        match input {
            RouterInput::Replica(replica, event) => match *event {
                ClusterEvent::Server(event) => {
                    self.observe_server_event(time, replica, &event);
                }
                ClusterEvent::DiskDamaged => {
                    self.update_coverage(time, replica, |coverage| coverage.damaged_disks += 1);
                }
                ClusterEvent::MisplacedRecord => {
                    self.handle_input(time, RouterInput::Misplaced(Source::Server(replica)))
                }
                ClusterEvent::Audited(summary) => self.add_summary(replica, *summary),
            },
            RouterInput::Harness(event) => self.handle_harness_event(time, *event),
            RouterInput::Decoded(source, record_count) => {
                self.record_count += record_count;
                self.stream_ends.insert(source, time);
            }
            RouterInput::Misplaced(source) => self.clients.findings.report_gap(format!(
                "stream {source:?} is outside the topology or holds another stream's records"
            )),
        }
    }

    fn add_summary(&mut self, replica: ReplicaId, mut summary: AuditSummary) {
        self.record_count += summary.record_count;
        self.stream_ends.insert(Source::Server(replica), summary.complete_until);
        self.crashes.append(&mut summary.crashes);
        for violation in summary.violations {
            self.findings.merge_violation(violation);
        }
    }

    /// Attributes an effect to the latest fault in progress on the shard of `replica`.
    fn update_coverage(
        &mut self,
        time: Timestamp,
        replica: ReplicaId,
        update: impl FnOnce(&mut FaultCoverage),
    ) {
        if let Some(fault_id) = self.faults.find_cause(replica.shard, time) {
            update(self.clients.fault_coverage.entry(fault_id).or_default());
        }
    }

    fn observe_server_event(&mut self, time: Timestamp, replica: ReplicaId, event: &ServerEvent) {
        let failovers = &mut self.failovers[usize::from(replica.shard.0)];
        self.freezes.add_event(time, replica, event);
        match *event {
            ServerEvent::ConfigurationAdopted(ref configuration) => {
                self.final_statuses.add_configuration(replica, configuration);
                failovers.remove_former_members(&configuration.membership);
            }
            ServerEvent::Sent(
                Sent::Fetch { to, request }
                | Sent::Vote { to, request, .. }
                | Sent::Decision { to, request, .. },
            ) => {
                self.clients.add_participants(time, request, [replica.shard, to], &self.faults);
                if let ServerEvent::Sent(Sent::Decision { position, .. }) = *event {
                    self.clients.add_decision(time, request, position);
                }
            }
            ServerEvent::LockWaitStarted { waiter, blocker } => {
                let previous = self.waits.add_wait(replica, waiter, blocker);
                for blocker in previous.into_iter().chain([blocker]) {
                    self.clients.add_lock_wait(time, waiter, blocker, &self.faults);
                }
            }
            ServerEvent::LockWaitEnded { waiter } => {
                if let Some(blocker) = self.waits.remove_wait(replica, waiter) {
                    self.clients.add_lock_wait(time, waiter, blocker, &self.faults);
                }
            }
            // Stopping the cluster at the end can cause elections.
            ServerEvent::StartedLeading { term }
                if self.final_statuses.get_load_end().is_none() =>
            {
                failovers.start_leadership(
                    time,
                    replica,
                    term,
                    self.faults.find_cause(replica.shard, time),
                );
                self.waits.remove_waits(|other| other.shard == replica.shard);
                self.add_fault_event(time, FaultEvent::ServiceStarted(replica.shard));
            }
            ServerEvent::MessagesFiltered { dropped_count, delayed_count } => {
                self.update_coverage(time, replica, |coverage| {
                    coverage.dropped_messages += u64::from(dropped_count);
                    coverage.delayed_messages += u64::from(delayed_count);
                });
            }
            ServerEvent::ClockJumped => {
                self.update_coverage(time, replica, |coverage| coverage.clock_jumps += 1)
            }
            ServerEvent::StoppedLeading => {
                self.stop_service(time, replica);
                self.waits.remove_waits(|other| other == replica);
                if !self.faults.was_faulted(replica.shard, time) {
                    self.clients.add_spurious_election(time, replica.shard);
                }
            }
            ServerEvent::Frozen { crash_point } => {
                if let Some(point) = crash_point {
                    *self.fired_crash_points.entry(point).or_default() += 1;
                }
                self.freeze_count += 1;
                failovers.stop_replica(time, replica);
                self.stop_service(time, replica);
            }
            ServerEvent::Thawed if failovers.is_leader(replica) => {
                failovers.resume_replica(replica);
                self.add_fault_event(time, FaultEvent::ServiceStarted(replica.shard));
            }
            ServerEvent::Started | ServerEvent::Thawed => failovers.resume_replica(replica),
            _ => {}
        }
    }

    fn handle_harness_event(&mut self, time: Timestamp, event: HarnessEvent) {
        match event {
            HarnessEvent::FaultStarted { fault_id, description, shards } => {
                self.add_fault_event(
                    time,
                    FaultEvent::Started { id: fault_id, description, shards },
                );
            }
            HarnessEvent::ActionApplied { fault_id, replica, action } => {
                if let Some(failovers) = self.failovers.get_mut(usize::from(replica.shard.0)) {
                    failovers.apply_action(time, fault_id, replica, action);
                    self.inboxes[usize::from(replica.shard.0)]
                        .push((time, ShardInput::Action(replica, action)));
                }
                let is_on_shard = |id| self.clients.is_pending_on(id, replica.shard);
                let depth = self.waits.measure_current_depth(is_on_shard);
                let coverage = self.clients.fault_coverage.entry(fault_id).or_default();
                coverage.lock_chain_depth = coverage.lock_chain_depth.max(depth);
                if action.ends_process() {
                    self.waits.remove_waits(|other| other == replica);
                }
                self.freezes.add_action(time, replica, action);
                self.add_fault_event(time, FaultEvent::Action(fault_id, replica, action));
                // After any other action, a leader that stops to serve records that itself.
                if action.ends_process() || action == ActionKind::Pause {
                    self.stop_service(time, replica);
                } else if action == ActionKind::Resume && self.is_leader(replica) {
                    self.add_fault_event(time, FaultEvent::LeaderResumed(replica.shard));
                }
            }
            HarnessEvent::ShardsAdded { count, .. } => self.added_shard_count += count,
            HarnessEvent::ClocksCompared { .. } => {}
            HarnessEvent::RecordsLost { reason } => self.findings.report_gap(reason),
            HarnessEvent::BackupStarted { backup } => {
                self.backups.entry(backup).or_default().start = time
            }
            HarnessEvent::BackupCut { backup, positions } => {
                self.backups.entry(backup).or_default().cuts.push((time, positions))
            }
            HarnessEvent::BackupRestored { backup, shards } => {
                self.backups.entry(backup).or_default().restore = Some((time, shards))
            }
            HarnessEvent::SubscriptionsCounted { replica, count } => {
                self.subscription_counts.push((time, replica, count))
            }
            HarnessEvent::FaultEnded { fault_id } => {
                self.add_fault_event(time, FaultEvent::Ended(fault_id))
            }
            HarnessEvent::FinalStatus { replica, status } => {
                self.final_statuses.add_status(time, replica, *status)
            }
        }
    }

    pub fn take_measurements(&mut self) -> Measurements {
        let mut measurements = Measurements {
            record_count: self.record_count,
            freeze_count: self.freeze_count,
            crashes: std::mem::take(&mut self.crashes),
            lock_chain_depth: self.waits.measure_max_depth(),
            ..self.clients.take_measurements()
        };
        for failovers in &mut self.failovers {
            measurements.stalls.append(&mut failovers.stalls);
            measurements.leader_changes.append(&mut failovers.leader_changes);
        }
        measurements.crashes.sort_by_key(|crash| (crash.time, crash.crash_id));
        measurements.stalls.sort_by_key(|stall| stall.start);
        measurements.leader_changes.sort_by_key(|change| change.time);
        measurements
    }
}
