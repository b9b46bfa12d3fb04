//! A member without data, which tells a restarted replica what that may have forgotten.
//!
//! A witness keeps the highest term and the highest position that it was asked to record. Any two quorums
//! share a replica, so it need not compare logs or terms: it rejects nothing, and asks nobody after a
//! restart. It states only what a write with FUA has made durable, and has one such write in flight at most.
//!
//! The shared replica may be two processes of one member, and the witness the only third party that knows of
//! the later one. So it saves a process before it answers that process's restart query.

mod record;

use std::collections::BTreeMap;

use flushline_device::{IoCommand, IoCompletion, IoError, IoId, IoRequest};
use flushline_faults::Mutant;
use flushline_protocol::{
    Configuration, ConsensusMessage, LogPosition, LogStatus, Membership, Nonce, ProcessId,
    ReadRound, RecordRequest, ReplicaIndex, RestartResponse, Role, Term, Timestamp,
};
use flushline_store::BLANK_PREFIX_BYTES;

use self::record::{RECORD_OFFSET, WriteNumber, encode_identity};
pub use self::record::{WITNESS_DISK_BYTES, WitnessRecord};
use crate::NodeOutput;
use crate::context::Context;
use crate::processes::find_process;

pub struct Witness {
    phase: Phase,
    /// What has been read of the disk.
    prefix: Vec<u8>,
    durable: WitnessRecord,
    /// The maximum of `durable` and of all requests.
    requested: WitnessRecord,
    /// The content of the write in flight.
    writing: Option<WitnessRecord>,
    next_write: WriteNumber,
    /// When a write that lacked space is repeated.
    retry_time: Option<Timestamp>,
    /// The last request of each sender, until `durable` covers it.
    waiters: BTreeMap<ReplicaIndex, Waiter>,
    /// The last restart query of each sender, until `durable` has its process.
    queries: BTreeMap<ReplicaIndex, (ProcessId, Nonce)>,
    command_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Reading,
    /// A read may return what only the cache holds, so the record is written again before it is stated.
    Rewriting,
    Open,
    /// The disk is not this witness's. It only answers restart queries, as a member without data.
    Foreign,
}

#[derive(Clone, Copy)]
struct Waiter {
    nonce: Nonce,
    read_round: ReadRound,
    term: Term,
    position: LogPosition,
}

impl Witness {
    pub fn new(context: &mut Context) -> Self {
        let blank = WitnessRecord {
            term: Term(0),
            position: LogPosition::default(),
            frontier: LogPosition::default(),
            configuration: Configuration::new(context.config.replica_count),
            processes: BTreeMap::new(),
        };
        let mut witness = Self {
            phase: Phase::Reading,
            prefix: Vec::new(),
            durable: blank.clone(),
            requested: blank,
            writing: None,
            next_write: WriteNumber { incarnation: context.random.next_u64(), index: 0 },
            retry_time: None,
            waiters: BTreeMap::new(),
            queries: BTreeMap::new(),
            command_count: 0,
        };
        witness.handle_read(context, &[]);
        witness
    }

    /// Reads the identity, the record and the rest of the prefix in turn, since each may be unreadable.
    fn handle_read(&mut self, context: &mut Context, data: &[u8]) {
        self.prefix.extend(data);
        // The read fails on a disk that is too small.
        let end = context.config.store.capacity_bytes.clamp(WITNESS_DISK_BYTES, BLANK_PREFIX_BYTES);
        let offset = self.prefix.len() as u64;
        if offset < end && offset <= WITNESS_DISK_BYTES {
            let length = if offset < WITNESS_DISK_BYTES { RECORD_OFFSET } else { end - offset };
            return self.submit_command(context, IoCommand::Read { offset, length: length as u32 });
        }
        let owner = context.config.to_disk_identity();
        match WitnessRecord::decode(&std::mem::take(&mut self.prefix), owner) {
            Ok(record) => {
                self.phase = Phase::Rewriting;
                self.requested = record.unwrap_or_else(|| self.durable.clone());
                let processes = self.requested.processes.iter().map(|(&index, &id)| (index, id));
                context.processes.merge_list(&processes.collect(), &Membership::default());
            }
            Err(content) => {
                tracing::error!(%content, "leaving the disk untouched; restart on a blank or own disk");
                self.phase = Phase::Foreign;
            }
        }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.phase, Phase::Reading | Phase::Rewriting)
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.retry_time
    }

    /// Requires that the witness is not opening.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        message: ConsensusMessage,
    ) {
        match message {
            ConsensusMessage::RestartQuery { nonce } => {
                let id =
                    find_process(context.processes.list(), from).expect("the sender was admitted");
                if self.phase == Phase::Open {
                    self.requested.insert_process(from, id);
                }
                self.queries.insert(from, (id, nonce));
                self.answer_queries(context);
            }
            ConsensusMessage::RecordRequest(request) if self.phase == Phase::Open => {
                let RecordRequest { term, nonce, position, frontier, configuration, read_round } =
                    request;
                self.requested.frontier =
                    std::cmp::max_by_key(frontier, self.requested.frontier, |it| {
                        (it.term.era(), it.lsn)
                    });
                self.requested.term = self.requested.term.max(term);
                if position > self.requested.position {
                    (self.requested.position, self.requested.configuration) =
                        (position, *configuration);
                }
                let waiter = Waiter { nonce, read_round, term, position };
                if self.durable.covers(waiter) {
                    self.durable.send_response(context, from, waiter);
                } else if Mutant::WitnessAnswersBeforeWrite.is_active() {
                    self.requested.send_response(context, from, waiter);
                } else {
                    self.waiters.insert(from, waiter);
                }
            }
            _ => {}
        }
    }

    fn answer_queries(&mut self, context: &mut Context) {
        let is_due = |from: &ReplicaIndex, (id, _): &mut (ProcessId, Nonce)| {
            self.phase == Phase::Foreign || self.durable.processes.get(from) >= Some(&*id)
        };
        for (from, (_, nonce)) in Vec::from_iter(self.queries.extract_if(.., is_due)) {
            let response = RestartResponse {
                nonce,
                term: self.durable.term,
                position: self.durable.position,
                has_data: self.has_data(),
                has_lost_data: !self.has_data(),
                is_disk_current: false,
                configuration: Box::new(self.durable.configuration.clone()),
                acknowledged: None,
                samples: Vec::new(),
                frontier: self.durable.frontier,
                last_operation: LogPosition::default(),
            };
            context.send_message(from, ConsensusMessage::RestartResponse(response));
        }
    }

    /// Fails if a write has failed for another reason than space.
    pub fn handle_io(
        &mut self,
        context: &mut Context,
        completion: IoCompletion,
    ) -> Result<(), IoError> {
        match (self.writing.take(), completion.result) {
            (None, Ok(data)) => self.handle_read(context, &data),
            // Unreadable sectors count as damaged ones.
            (None, Err(IoError::Failed(_))) => {
                self.handle_read(context, &[u8::MAX; RECORD_OFFSET as usize])
            }
            (Some(record), Ok(_)) => {
                (self.phase, self.durable) = (Phase::Open, record);
                self.next_write.index += 1;
                // Also answers a request that arrived during the write, so that a steady stream of
                // requests gets responses.
                self.waiters.retain(|&sender, waiter| {
                    self.durable.send_response(context, sender, *waiter);
                    !self.durable.covers(*waiter)
                });
                self.answer_queries(context);
            }
            (Some(record), Err(IoError::NoSpace)) => {
                self.writing = Some(record);
                self.retry_time = Some(context.now() + context.config.timeouts.heartbeat);
            }
            (_, Err(error)) => return Err(error),
        }
        Ok(())
    }

    /// Starts one write for all requests since the previous one.
    pub fn advance(&mut self, context: &mut Context) {
        let is_retry_due = self.retry_time.take_if(|time| context.now() >= *time).is_some();
        let is_write_due = self.phase == Phase::Rewriting || self.requested != self.durable;
        if !is_retry_due && (self.writing.is_some() || !is_write_due) {
            return;
        }
        let owner = context.config.to_disk_identity();
        let record = self.writing.get_or_insert_with(|| self.requested.clone());
        let (mut offset, mut data) = (RECORD_OFFSET, record.encode(owner, self.next_write));
        data.resize(context.config.store.sector_bytes as usize, 0);
        if self.phase == Phase::Rewriting {
            let mut identity = encode_identity(owner);
            identity.resize(RECORD_OFFSET as usize, 0);
            (offset, data) = (0, [identity, data].concat());
            data.resize(WITNESS_DISK_BYTES as usize, 0);
        }
        self.submit_command(context, IoCommand::Write { offset, data: data.into(), fua: true });
    }

    fn submit_command(&mut self, context: &mut Context, command: IoCommand) {
        self.command_count += 1;
        let request = IoRequest { id: IoId(self.command_count), command };
        context.outputs.push_back(NodeOutput::Disk(request));
    }

    fn has_data(&self) -> bool {
        self.durable.position.lsn.0 > 0
    }

    pub fn get_status(&self) -> LogStatus {
        let WitnessRecord { term, position, configuration, .. } = self.durable.clone();
        LogStatus {
            role: match self.phase {
                Phase::Reading | Phase::Rewriting => Role::Recovering,
                Phase::Open => Role::Witness,
                Phase::Foreign => Role::Foreign,
            },
            term,
            flushed: position.lsn,
            flushed_position: position,
            is_disk_open: self.phase == Phase::Open,
            has_data: self.has_data(),
            membership: configuration.membership.clone(),
            latest_configuration: Box::new(configuration),
            ..LogStatus::default()
        }
    }
}

impl WitnessRecord {
    fn covers(&self, waiter: Waiter) -> bool {
        self.term >= waiter.term && self.position >= waiter.position
    }

    fn send_response(&self, context: &mut Context, to: ReplicaIndex, waiter: Waiter) {
        let Waiter { nonce, read_round, .. } = waiter;
        let Self { term, position, frontier, .. } = *self;
        context.send_message(
            to,
            ConsensusMessage::RecordResponse { term, nonce, position, frontier, read_round },
        );
    }
}
