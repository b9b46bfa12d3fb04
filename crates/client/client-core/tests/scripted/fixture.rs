use std::mem::take;
use std::time::Duration;

use flushline_client_core::{
    ClientCore, Config, ConnectionGroup, Failure, Output, Route, WatchEvent,
};
use flushline_protocol::{
    Call, ClientEvent, ClientId, ClientMessage, Credentials, CreditGrant, Durability, FileTime,
    InodeId, LeaderHint, LogPosition, Lsn, Name, Operation, Outcome, Refusal, ReplicaId,
    ReplicaIndex, Reply, Request, Sequence, ServerMessage, ShardId, Success, Term, Timestamp,
};

pub const CLIENT: ClientId = ClientId(1);
pub const GRANT_CLIENT: ClientId = ClientId(1000);
pub const TIMEOUT_MS: u64 = 20_000;
/// The result of every mutation from [`build_mutation`].
pub const REMOVED: Success = Success::Removed(InodeId(7));

/// An output of the core, reduced to what the tests compare.
#[derive(Debug, PartialEq, Eq)]
pub enum Observed {
    Saved(Sequence),
    Provisional(Sequence),
    Failed(Sequence, Failure),
    Settled(Sequence, Result<(), Failure>),
    Fsync(Vec<(Sequence, Failure)>),
    Watch(WatchEvent),
}

/// Two shards of three replicas, which answer probes and nothing else by themselves.
pub struct Fixture {
    pub core: ClientCore<()>,
    pub now: Timestamp,
    /// What every replica of each shard answers to a probe; `None` for silence.
    pub hints: [Option<LeaderHint>; 2],
    /// What precedes each hint; `None` if that message is lost.
    pub initial_credit_count: Option<u32>,
    /// Of every answer.
    pub grant: CreditGrant,
    pub probe_count: usize,
    /// Which replica was asked for the members of which shard.
    pub member_queries: Vec<(ReplicaId, ShardId)>,
    pub history: Vec<ClientEvent>,
    requests: Vec<Request>,
    observed: Vec<Observed>,
    last_lsn: Lsn,
}

pub fn build_directory(shard: u16) -> InodeId {
    InodeId::new(ShardId(shard), 1)
}

pub fn build_name() -> Name {
    Name::new("name").unwrap()
}

pub fn build_mutation(shard: u16) -> Operation {
    Operation::Unlink { parent: build_directory(shard), name: build_name() }
}

pub fn build_read(shard: u16) -> Operation {
    Operation::Getattr { inode: build_directory(shard) }
}

pub fn build_hint(term: u64, leader: u8) -> Option<LeaderHint> {
    Some(LeaderHint { term: Term(term), leader: Some(ReplicaIndex(leader)) })
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_config(|_| {})
    }

    pub fn with_config(edit_config: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config::new(2, 3, GRANT_CLIENT);
        config.operation_timeout = Duration::from_millis(TIMEOUT_MS);
        config.is_recording = true;
        edit_config(&mut config);
        let mut core = ClientCore::new(config);
        core.open_session(CLIENT, ConnectionGroup::default());
        Self {
            core,
            now: Timestamp(0),
            hints: [build_hint(1, 0); 2],
            initial_credit_count: Some(u32::MAX),
            grant: CreditGrant::default(),
            probe_count: 0,
            member_queries: Vec::new(),
            history: Vec::new(),
            requests: Vec::new(),
            observed: Vec::new(),
            last_lsn: Lsn(0),
        }
    }

    pub fn submit_as(
        &mut self,
        client: ClientId,
        operation: Operation,
        durability: Durability,
    ) -> Sequence {
        let call = Call { caller: Credentials::default(), time: FileTime(5), operation };
        let id = self.core.submit(self.now, client, call, durability, ());
        self.advance_ms(0);
        id.sequence
    }

    pub fn submit_sync(&mut self, operation: Operation) -> Sequence {
        self.submit_as(CLIENT, operation, Durability::Sync)
    }

    pub fn submit_async(&mut self, operation: Operation) -> Sequence {
        self.submit_as(CLIENT, operation, Durability::Async)
    }

    /// Returns the request of a new mutation that has returned provisionally.
    pub fn execute_provisional(&mut self, shard: u16) -> Request {
        let sequence = self.submit_async(build_mutation(shard));
        let [request] = self.take_requests();
        self.send_reply(&request, Outcome::Provisional(REMOVED));
        assert_eq!(self.take_observed(), [Observed::Provisional(sequence)]);
        request
    }

    pub fn submit_fsync(&mut self) {
        self.core.submit_fsync(self.now, CLIENT, ());
        self.advance_ms(0);
    }

    pub fn get_leader_route(&self, shard: ShardId) -> Route {
        let index = self.hints[usize::from(shard.0)].unwrap().leader.unwrap();
        Route { group: ConnectionGroup::default(), replica: ReplicaId { shard, index } }
    }

    pub fn send_message(&mut self, shard: ShardId, message: ServerMessage) {
        self.core.handle_message(self.now, self.get_leader_route(shard), message);
        self.advance_ms(0);
    }

    /// Replies at the next position of the current term.
    pub fn send_reply(&mut self, request: &Request, outcome: Outcome) {
        let shard = request.call.operation.origin_shard();
        self.last_lsn.0 += 1;
        let position = LogPosition {
            term: self.hints[usize::from(shard.0)].unwrap().term,
            lsn: self.last_lsn,
        };
        self.send_message(
            shard,
            ServerMessage::Reply(Reply { id: request.id, position, outcome, grant: self.grant }),
        );
    }

    pub fn send_success(&mut self, request: &Request) {
        self.send_reply(request, Outcome::Succeeded(REMOVED));
    }

    pub fn send_refusal(&mut self, request: &Request, reason: Refusal) {
        self.send_message(
            request.call.operation.origin_shard(),
            ServerMessage::Refusal { id: request.id, reason, grant: self.grant },
        );
    }

    /// Makes replica 1 the leader of `shard` in term 2, which announces itself after 40 ms.
    pub fn fail_over(&mut self, shard: usize) {
        self.hints[shard] = None;
        self.advance_ms(40);
        self.announce_leader(shard, build_hint(2, 1));
    }

    pub fn announce_leader(&mut self, shard: usize, hint: Option<LeaderHint>) {
        self.hints[shard] = hint;
        self.send_message(ShardId(shard as u16), ServerMessage::Leader(hint.unwrap()));
    }

    pub fn advance_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        self.drain_outputs();
        while let Some(deadline) = self.core.next_deadline().filter(|deadline| *deadline <= end) {
            self.now = self.now.max(deadline);
            self.core.advance(self.now);
            self.drain_outputs();
        }
        self.now = end;
    }

    pub fn take_all_requests(&mut self) -> Vec<Request> {
        take(&mut self.requests)
    }

    /// Asserts that exactly `COUNT` requests were sent since the previous call.
    #[track_caller]
    pub fn take_requests<const COUNT: usize>(&mut self) -> [Request; COUNT] {
        self.take_all_requests().try_into().expect("unexpected request count")
    }

    pub fn take_observed(&mut self) -> Vec<Observed> {
        take(&mut self.observed)
    }

    fn drain_outputs(&mut self) {
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Send { route, message } if *message == ClientMessage::FindLeader => {
                    self.probe_count += 1;
                    if let Some(hint) = self.hints[usize::from(route.replica.shard.0)] {
                        if let Some(count) = self.initial_credit_count {
                            self.core.handle_message(
                                self.now,
                                route,
                                ServerMessage::InitialCredits(count),
                            );
                        }
                        self.core.handle_message(self.now, route, ServerMessage::Leader(hint));
                    }
                }
                // Pings get no answer, so every path stays direct.
                Output::Send { route, message } => {
                    if let ClientMessage::FindMembers(shard) = *message {
                        self.member_queries.push((route.replica, shard));
                    }
                }
                Output::Record(event) => self.history.push(event),
                Output::ErrorPosition(_) | Output::IdSent { .. } | Output::SentLate(_) => {}
                Output::Returned { id, result, .. } => self.observed.push(match result {
                    Ok(response) if response.is_saved => Observed::Saved(id.sequence),
                    Ok(_) => Observed::Provisional(id.sequence),
                    Err(failure) => Observed::Failed(id.sequence, failure),
                }),
                Output::Settled { id, result, .. } => {
                    self.observed.push(Observed::Settled(id.sequence, result.map(drop)))
                }
                Output::Resolved { .. } => {}
                Output::FsyncReturned { unsaved, .. } => {
                    let unsaved = unsaved.iter().map(|unsaved| (unsaved.sequence, unsaved.failure));
                    self.observed.push(Observed::Fsync(unsaved.collect()));
                }
                Output::Watch { event, .. } => self.observed.push(Observed::Watch(event)),
            }
        }
        for (_, message) in self.core.take_messages() {
            if let ClientMessage::Request(request) = message {
                self.requests.push(request);
            }
        }
    }
}
