//! Measures the core alone, against a server that answers in the same thread and encodes no reply.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark does I/O")]

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use flushline_client_core::{ClientCore, Config, ConnectionGroup, Output};
use flushline_protocol::{
    Call, ClientId, ClientMessage, Credentials, Durability, FileTime, InodeId, LeaderHint,
    LogPosition, Lsn, Name, Operation, Outcome, ReplicaIndex, Reply, ServerMessage, ShardId,
    Success, Term, Timestamp,
};
use flushline_random::Random;

const OPERATION_COUNT: u64 = 5_000_000;
const OUTSTANDING_COUNT: usize = 1000;
const SHARD_COUNT: u16 = 16;

fn main() {
    for session_count in [1, 4000] {
        for durability in [Durability::Sync, Durability::Async] {
            let start = Instant::now();
            run_mutations(session_count, durability);
            let nanoseconds = start.elapsed().as_nanos() / u128::from(OPERATION_COUNT);
            println!("{session_count:4} sessions, {durability:?}: {nanoseconds} ns per mutation");
        }
    }
}

fn run_mutations(session_count: u64, durability: Durability) {
    let mut core = ClientCore::new(Config::new(SHARD_COUNT, 1, ClientId(session_count)));
    (0..session_count).for_each(|id| core.open_session(ClientId(id), ConnectionGroup::default()));
    let (mut random, name) = (Random::new(1), Name::new("name").unwrap());
    let (mut now, mut messages, mut saved_count) = (Timestamp(0), VecDeque::new(), 0);
    while saved_count < OPERATION_COUNT {
        now = now + Duration::from_micros(1);
        if core.pending_count() < OUTSTANDING_COUNT {
            let shard = ShardId(random.sample_below(SHARD_COUNT.into()) as u16);
            let operation =
                Operation::Unlink { parent: InodeId::new(shard, 1), name: name.clone() };
            let call = Call { caller: Credentials::default(), time: FileTime(0), operation };
            core.submit(now, ClientId(random.sample_below(session_count)), call, durability, ());
        } else if let Some((route, message)) = messages.pop_front() {
            core.handle_message(now, route, message);
        }
        core.advance(now);
        while let Some(output) = core.poll_output() {
            match output {
                Output::Send { route, message } if *message == ClientMessage::FindLeader => {
                    let hint = LeaderHint { term: Term(1), leader: Some(ReplicaIndex(0)) };
                    messages.push_back((route, ServerMessage::Leader(hint)));
                }
                Output::Returned { result, .. } => {
                    saved_count += u64::from(result.unwrap().is_saved)
                }
                Output::Settled { result: Ok(_), .. } => saved_count += 1,
                output => panic!("unexpected {output:?}"),
            }
        }
        for (route, message) in core.take_messages() {
            let ClientMessage::Request(request) = message else { panic!("unexpected {message:?}") };
            let position = LogPosition { term: Term(1), lsn: Lsn(now.0) };
            let provisional =
                (durability == Durability::Async).then_some(Outcome::Provisional(Success::Done));
            for outcome in provisional.into_iter().chain([Outcome::Succeeded(Success::Done)]) {
                messages.push_back((
                    route,
                    ServerMessage::Reply(Reply {
                        id: request.id,
                        position,
                        outcome,
                        grant: Default::default(),
                    }),
                ));
            }
        }
    }
}
