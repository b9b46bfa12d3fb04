//! Everything that is checked within one shard. Shards share no state, so they run in parallel.

use std::sync::Arc;

use flushline_history::{
    Completion, DiskEvent, InitialNamespace, ReplyClass, ScanEvent, Sent, ServerEvent,
};
use flushline_protocol::{Notice, ReplicaId, ReplicaIndex, RequestId, ShardId, Term, Timestamp};
use rustc_hash::FxHashMap;

use crate::audit::{CommittedLog, DiskAudit, Entry, OutputAudit, TransactionAudit};
use crate::execution::Executor;
use crate::model::ShardState;
use crate::request::{ProvisionalResult, Request};
use crate::rule::Findings;
use crate::scan::{ScanAudit, finish_scans};
use crate::{Actor, Config, CrashSummary, Rule, Step};

/// A replica index here is within the topology.
pub(crate) enum ShardInput {
    Invoked(Box<Request>),
    Provisional(RequestId, Box<ProvisionalResult>),
    Completed(RequestId, Completion),
    Notice(Notice),
    Server(ReplicaIndex, ServerEvent),
    Disk(ReplicaIndex, DiskEvent),
    Scan(ReplicaIndex, ScanEvent),
}

pub(crate) struct ShardChecker {
    pub inbox: Vec<(Timestamp, ShardInput)>,
    pub executor: Executor,
    /// New entries for the transaction audit, which spans shards.
    pub transaction_entries: Vec<Entry>,
    pub findings: Findings,
    pub log: CommittedLog,
    replicas: Vec<OutputAudit>,
    scans: Vec<ScanAudit>,
    leaders: FxHashMap<Term, (Timestamp, ReplicaId)>,
    min_full_sector: u64,
}

impl ShardChecker {
    pub fn new(shard: ShardId, config: &Config, initial: Arc<dyn InitialNamespace>) -> Self {
        let count = config.replica_count;
        let replicas = (0..count).map(|index| ReplicaId { shard, index: ReplicaIndex(index) });
        Self {
            inbox: Vec::new(),
            executor: Executor::new(ShardState::new(shard, initial), config.clock_uncertainty),
            transaction_entries: Vec::new(),
            findings: Findings::default(),
            log: CommittedLog::default(),
            replicas: replicas.clone().map(|replica| OutputAudit::new(replica, count)).collect(),
            scans: replicas.map(ScanAudit::new).collect(),
            leaders: FxHashMap::default(),
            min_full_sector: config.min_full_sector,
        }
    }

    /// `now` is the time of the latest record, or `None` after the last one.
    pub fn process_inbox(&mut self, now: Option<Timestamp>) {
        let mut inbox = std::mem::take(&mut self.inbox);
        for (time, input) in inbox.drain(..) {
            self.handle_input(time, input);
        }
        self.inbox = inbox;
        self.executor.update_limit(now);
        for scan in &mut self.scans {
            scan.compare_events(&self.executor);
        }
    }

    fn handle_input(&mut self, time: Timestamp, input: ShardInput) {
        match input {
            ShardInput::Invoked(request) => self.executor.add_invocation(request),
            ShardInput::Provisional(id, result) => self.executor.add_provisional_result(id, result),
            ShardInput::Completed(id, completion) => {
                self.executor.add_completion(time, id, completion)
            }
            ShardInput::Notice(notice) => self.executor.add_notice(time, notice),
            ShardInput::Server(index, event) => self.handle_server_event(time, index, event),
            ShardInput::Disk(index, event) => {
                if let DiskEvent::WriteSubmitted { sector, checksums, .. } = &event {
                    let end_sector = sector.saturating_add(checksums.len() as u64);
                    self.executor.may_be_full |= end_sector > self.min_full_sector;
                }
                let OutputAudit { disk, replica, .. } = &mut self.replicas[usize::from(index.0)];
                let disk = disk.get_or_insert_with(|| DiskAudit::new(*replica));
                disk.handle_event(time, event, &mut self.findings);
            }
            ShardInput::Scan(index, event) => {
                self.scans[usize::from(index.0)].add_event(time, event)
            }
        }
    }

    fn handle_server_event(&mut self, time: Timestamp, index: ReplicaIndex, event: ServerEvent) {
        let audit = &mut self.replicas[usize::from(index.0)];
        let replica = audit.replica;
        match event {
            ServerEvent::Started => audit.process = Default::default(),
            ServerEvent::Sent(sent) => {
                let find_request = |id| self.executor.find_request(id);
                audit.check_message(time, sent, &self.log, find_request, &mut self.findings);
                if let Sent::Reply { position, class: ReplyClass::Provisional, .. } = sent {
                    let send = audit.record_provisional_send(time, position);
                    self.executor.add_provisional_send(position, send);
                }
            }
            ServerEvent::AcknowledgementReceived { from, term, lsn } => {
                audit.receive_acknowledgement(time, from, term, lsn);
            }
            ServerEvent::Applied { position, entry: label } => {
                let entry = Entry { position, label, replica, time };
                audit.apply_entry(position);
                if audit.process.is_leading {
                    self.executor.add_read_bound(&entry);
                }
                self.log.add_entry(entry, &mut self.findings, |entry| {
                    if TransactionAudit::is_relevant(&entry.label) {
                        self.transaction_entries.push(entry.clone());
                    }
                    self.executor.add_entry(entry);
                });
                self.executor.is_stopped |= self.log.is_divergent;
            }
            ServerEvent::Frozen { .. } => audit.process.frozen_since = Some(time),
            ServerEvent::Thawed => audit.process.frozen_since = None,
            ServerEvent::StartedLeading { term } => {
                audit.process.is_leading = true;
                self.check_leader(time, replica, term);
            }
            ServerEvent::FormattingForSpace => {
                audit.disk.iter_mut().for_each(DiskAudit::discard_log)
            }
            ServerEvent::OutOfSpace { position } => {
                self.executor.out_of_space_entries.insert(position);
            }
            ServerEvent::StoppedLeading => audit.process.is_leading = false,
            ServerEvent::LockWaitStarted { .. }
            | ServerEvent::LockWaitEnded { .. }
            | ServerEvent::MessagesFiltered { .. }
            | ServerEvent::ClockJumped => {}
        }
    }

    fn check_leader(&mut self, time: Timestamp, replica: ReplicaId, term: Term) {
        let first = *self.leaders.entry(term).or_insert((time, replica));
        if first.1 != replica {
            self.findings.report_violation(Rule::TwoLeaders, time, replica.shard, || {
                let evidence = [first, (time, replica)].map(|(time, leader)| {
                    Step::new(time, Actor::Server(leader), format!("leads term {term}"))
                });
                (format!("{} and {replica} both led term {term}", first.1), evidence.into())
            });
        }
    }

    /// Runs the checks that need the model to have executed every log to its end.
    pub fn check_final_state(&mut self) {
        self.executor.check_remainder();
        let scans = std::mem::take(&mut self.scans);
        self.findings.merge_findings(finish_scans(scans, &self.executor, self.log.last_lsn));
    }

    pub fn take_crashes(&mut self) -> impl Iterator<Item = CrashSummary> {
        let disks = self.replicas.iter_mut().filter_map(|replica| replica.disk.as_mut());
        disks.flat_map(|disk| disk.crashes.drain(..))
    }
}
