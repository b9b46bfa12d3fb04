//! Lets a relay send one read in place of many equal ones, which relieves the leader of a hot directory.
//!
//! A read that equals a recent one waits for the end of the current interval. The relay then sends one
//! request for all equal reads that wait, and copies its answer to each.
//!
//! Invariant: that request is created after all its members have arrived, has an id that was never used,
//! and is sent once. It therefore executes between the call and the return of every member.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    ClientId, ConnectionId, Credentials, Operation, OperationKind, Refusal, ReplicaId, Reply,
    ReplyMode, Request, RequestId, Sequence, ServerMessage, Timestamp,
};
use rustc_hash::FxHashMap;

/// About the time for which a message waits for its link in a busy cluster.
const INTERVAL: Duration = Duration::from_millis(25);
/// An older read reaches the leader under its own id, so that the leader's status explains its wait.
/// A request that is unanswered for this long is forgotten.
const MAX_AGE: Duration = Duration::from_secs(2);
/// Of the reads that wait for the interval's end or for an answer, and of the recent keys.
const MAX_READ_COUNT: usize = 1 << 16;
/// A request names its members, and must fit in a frame.
const MAX_BATCH_MEMBERS: usize = 1 << 13;

type ReadKey = (ReplicaId, Credentials, Operation);

struct Batch {
    /// That of the first member, with the age of the oldest.
    request: Request,
    members: Vec<(ConnectionId, RequestId)>,
    /// Of the first member's arrival.
    start_time: Timestamp,
}

/// The read that a relay sends for a batch.
pub struct CombinedRead {
    pub server: ReplicaId,
    pub request: Request,
}

pub struct ReadCombiner {
    /// The id of the latest combined read.
    last_id: RequestId,
    /// The keys of this interval and of the one before it, each with its index in `waiting`, if any.
    recent_keys: [FxHashMap<ReadKey, Option<usize>>; 2],
    interval_end: Timestamp,
    waiting: Vec<(ReplicaId, Batch)>,
    sent: BTreeMap<Sequence, Batch>,
    member_count: usize,
}

/// Whether the result of `request` depends only on its call and on the shard's saved state.
fn is_combinable(request: &Request) -> bool {
    use OperationKind::*;
    let is_pure_read = matches!(
        request.call.operation.kind(),
        Lookup
            | LookupParent
            | Getattr
            | Readdir
            | Readlink
            | Getxattr
            | Listxattr
            | GetPermissions
            | GetAcls
    );
    is_pure_read
        && request.after.is_none()
        && request.mode == ReplyMode::Sync
        && Duration::from_millis(request.age_ms) < MAX_AGE
}

impl ReadCombiner {
    /// `client` must differ from the id of every other client and process.
    pub fn new(client: ClientId) -> Self {
        Self {
            last_id: RequestId { client, sequence: Sequence(0) },
            recent_keys: Default::default(),
            interval_end: Timestamp(0),
            waiting: Vec::new(),
            sent: BTreeMap::new(),
            member_count: 0,
        }
    }

    /// Returns false if the relay has to forward `request` itself.
    pub fn hold_read(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        server: ReplicaId,
        request: &Request,
    ) -> bool {
        if self.waiting.is_empty() {
            self.advance_interval(now);
        }
        let [current_keys, previous_keys] = &mut self.recent_keys;
        if !is_combinable(request) || self.member_count + current_keys.len() >= MAX_READ_COUNT {
            return false;
        }
        let member = (connection, request.id);
        if Mutant::ReadJoinsSentRead.is_active()
            && let Some(batch) = self.sent.values_mut().find(|batch| {
                (&batch.request.call.caller, &batch.request.call.operation)
                    == (&request.call.caller, &request.call.operation)
            })
        {
            batch.members.push(member);
            self.member_count += 1;
            return true;
        }
        let key = (server, request.call.caller.clone(), request.call.operation.clone());
        let batch_index = match current_keys.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) if previous_keys.contains_key(entry.key()) => entry.insert(None),
            Entry::Vacant(entry) => {
                entry.insert(None);
                return false;
            }
        };
        self.member_count += 1;
        if let Some(index) = *batch_index
            && self.waiting[index].1.members.len() < MAX_BATCH_MEMBERS
        {
            let (_, batch) = &mut self.waiting[index];
            batch.request.age_ms = batch.request.age_ms.max(request.age_ms);
            batch.members.push(member);
        } else {
            *batch_index = Some(self.waiting.len());
            self.waiting.push((
                server,
                Batch { request: request.clone(), members: vec![member], start_time: now },
            ));
        }
        true
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        (!self.waiting.is_empty()).then_some(self.interval_end)
    }

    pub fn take_due_reads(&mut self, now: Timestamp) -> Vec<CombinedRead> {
        while let Some(entry) = self.sent.first_entry()
            && now - entry.get().start_time >= MAX_AGE
        {
            self.member_count -= entry.remove().members.len();
        }
        if !self.advance_interval(now) {
            return Vec::new();
        }
        let build_read = |(server, batch): (ReplicaId, Batch)| {
            self.last_id.sequence.0 += 1;
            let id = self.last_id;
            let mode =
                ReplyMode::OnBehalfOf(batch.members.iter().map(|(_, id)| id.client).collect());
            let request = Request {
                id,
                acknowledged_below: id.sequence,
                selective_acknowledgement: None,
                mode,
                ..batch.request.clone()
            };
            self.sent.insert(id.sequence, batch);
            CombinedRead { server, request }
        };
        self.waiting.drain(..).map(build_read).collect()
    }

    /// Passes a copy of the answer to a combined read to `send_copy`, once for each member.
    pub fn copy_answer(
        &mut self,
        mut message: ServerMessage,
        mut send_copy: impl FnMut(ConnectionId, &ServerMessage),
    ) {
        let is_final = !matches!(message, ServerMessage::Refusal { reason: Refusal::Parked, .. });
        let Some(&mut id) = get_id_mut(&mut message) else { return };
        let Some(batch) = self.sent.get(&id.sequence) else { return };
        let evicted_client = match message {
            ServerMessage::Refusal { reason: Refusal::OwnerEvicted(client), .. } => Some(client),
            _ => None,
        };
        for &(connection, member_id) in &batch.members {
            if let Some(client) = evicted_client
                && let ServerMessage::Refusal { reason, .. } = &mut message
            {
                let is_evicted = member_id.client == client;
                *reason = if is_evicted { Refusal::Evicted } else { Refusal::Interrupted };
            }
            *get_id_mut(&mut message).expect("the message is an answer") = member_id;
            send_copy(connection, &message);
        }
        if is_final {
            self.member_count -= batch.members.len();
            self.sent.remove(&id.sequence);
        }
    }

    /// Returns whether a new interval has started.
    fn advance_interval(&mut self, now: Timestamp) -> bool {
        if now < self.interval_end {
            return false;
        }
        self.recent_keys.swap(0, 1);
        self.recent_keys[0].clear();
        if now - self.interval_end >= INTERVAL {
            self.recent_keys[1].clear();
        }
        self.interval_end = now + INTERVAL;
        true
    }
}

fn get_id_mut(message: &mut ServerMessage) -> Option<&mut RequestId> {
    match message {
        ServerMessage::Reply(Reply { id, .. }) | ServerMessage::Refusal { id, .. } => Some(id),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Call, InodeId};

    use super::*;

    fn build_read(client: u64, uid: u32) -> Request {
        let caller = Credentials { uid, ..Credentials::default() };
        let operation = Operation::Getattr { inode: InodeId::ROOT };
        Request {
            id: RequestId { client: ClientId(client), sequence: Sequence(1) },
            job: Default::default(),
            acknowledged_below: Sequence(1),
            selective_acknowledgement: None,
            after: None,
            sent_after: None,
            mode: ReplyMode::Sync,
            age_ms: client,
            call: Call { caller, time: Default::default(), operation },
        }
    }

    fn hold_read(combiner: &mut ReadCombiner, now: Timestamp, request: Request) -> bool {
        combiner.hold_read(now, ConnectionId(request.id.client.0), ReplicaId::default(), &request)
    }

    /// Returns the clients that get a copy of the refusal of `id`.
    fn refuse_read(combiner: &mut ReadCombiner, id: RequestId, reason: Refusal) -> Vec<u64> {
        let mut clients = Vec::new();
        let refusal = ServerMessage::Refusal { id, reason, grant: Default::default() };
        combiner.copy_answer(refusal, |connection, copy| {
            assert_eq!(get_id_mut(&mut copy.clone()).unwrap().client.0, connection.0);
            clients.push(connection.0);
        });
        clients
    }

    /// SECURITY-4.
    #[test]
    fn combined_read_names_its_members_and_only_the_evicted_one_is_told_so() {
        let combiner = &mut ReadCombiner::new(ClientId(99));
        (1..=3).for_each(|client| _ = hold_read(combiner, Timestamp(0), build_read(client, 0)));
        let now = combiner.next_deadline().unwrap();
        let [CombinedRead { request, .. }] = &combiner.take_due_reads(now)[..] else { panic!() };
        assert_eq!(request.mode, ReplyMode::OnBehalfOf([2, 3].map(ClientId).into()));
        let (reason, mut reasons) = (Refusal::OwnerEvicted(ClientId(2)), Vec::new());
        let refusal = ServerMessage::Refusal { id: request.id, reason, grant: Default::default() };
        combiner.copy_answer(refusal, |_, copy| {
            let ServerMessage::Refusal { reason, .. } = copy else { panic!("{copy:?}") };
            reasons.push(*reason);
        });
        assert_eq!(reasons, [Refusal::Evicted, Refusal::Interrupted]);
    }

    #[test]
    fn only_reads_that_arrived_before_a_request_share_its_answer() {
        let (combiner, start) = (&mut ReadCombiner::new(ClientId(99)), Timestamp(0));
        let held = [1, 2, 3].map(|client| hold_read(combiner, start, build_read(client, 0)));
        assert_eq!(held, [false, true, true]);
        let now = combiner.next_deadline().unwrap();
        let [CombinedRead { request, .. }] = &combiner.take_due_reads(now)[..] else { panic!() };
        assert_eq!((request.id.client, request.age_ms), (ClientId(99), 3));

        assert!(hold_read(combiner, now, build_read(4, 0)));
        assert_eq!(refuse_read(combiner, request.id, Refusal::Parked), [2, 3]);
        assert_eq!(refuse_read(combiner, request.id, Refusal::Interrupted), [2, 3]);
        assert!(refuse_read(combiner, request.id, Refusal::Interrupted).is_empty());

        assert_eq!(combiner.take_due_reads(now + INTERVAL).len(), 1);
        assert!(combiner.take_due_reads(now + MAX_AGE).is_empty());
        assert_eq!(combiner.member_count, 0);
        assert!(!hold_read(combiner, now + MAX_AGE, build_read(5, 0)));
    }

    #[test]
    fn reads_of_other_callers_or_after_provisional_mutations_are_forwarded() {
        let (combiner, now) = (&mut ReadCombiner::new(ClientId(99)), Timestamp(0));
        let dependent_read = Request { after: Some(Sequence(1)), ..build_read(2, 0) };
        for request in [build_read(1, 0), dependent_read, build_read(3, 1000)] {
            assert!(!hold_read(combiner, now, request));
        }
    }
}
