//! When a leader refuses a request as overloaded, and when it acknowledges one.

use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use flushline_campaign::Action;
use flushline_client_core::select_shard;
use flushline_faults::LimitName;
use flushline_protocol::{
    ClientId, Durability, InodeId, Lsn, Operation, Refusal, ReplicaId, ReplyMode, Request,
    RequestId, Sequence, ServerMessage, ShardId,
};
use flushline_random::Random;

use super::script::{
    FIRST_REPLICA, Script, Topology, build_call, build_create, build_mkdir, sample_name,
};

/// It has no client core, and so obeys neither credits nor a window.
const UNTHROTTLED_CLIENT: ClientId = ClientId(9);
/// What a request without names or values may take in the admission queue.
const MAX_QUEUED_REQUEST_BYTES: u64 = 1024;
/// For "about a quarter of a second". The first retransmission follows after 400 ms.
const ACKNOWLEDGEMENT_DELAY: Range<Duration> =
    Duration::from_millis(125)..Duration::from_millis(375);

/// Bursts that fit into one iteration and the queue alternate with bursts that cannot fit.
pub fn simulate_admission(mut random: Random) -> Result<()> {
    let (iteration_cost, queue_bytes) =
        (1 + random.sample_below(100), 8192 + random.sample_below(16_384));
    let limits =
        [(LimitName::IterationCost, iteration_cost), (LimitName::AdmissionBytes, queue_bytes)];
    run_with_limits(&limits, &mut random, |script| {
        let readdir = Operation::Readdir { directory: InodeId::ROOT, after: None, limit: 1 };
        let reads = [(Operation::Getattr { inode: InodeId::ROOT }, 1), (readdir, 32)];
        let mut sequences = 1..1;
        for (read, cost) in reads.iter().cycle().take(4) {
            let executed_count = iteration_cost.div_ceil(*cost);
            let min_count = executed_count + queue_bytes / MAX_QUEUED_REQUEST_BYTES;
            let max_count = executed_count + queue_bytes / size_of::<Request>() as u64;
            for request_count in [min_count, max_count + 1] {
                sequences = sequences.end..sequences.end + request_count;
                let reply_count = send_burst(script, read, sequences.clone())?;
                ensure!(
                    (min_count..=max_count).contains(&reply_count),
                    "an idle leader with {limits:?} admits {reply_count} of {request_count} {} \
                     requests, expected {min_count} to {max_count}",
                    read.kind()
                );
            }
        }
        Ok(())
    })
}

/// A client gets exactly its limit of reply records, and as many again once it acknowledges them.
pub fn simulate_reply_records(mut random: Random) -> Result<()> {
    let limit = 1 + random.sample_below(64);
    let request_count = limit + 1 + random.sample_below(8);
    run_with_limits(&[(LimitName::UnacknowledgedMutations, limit)], &mut random, |script| {
        let setattr = Operation::Setattr { inode: InodeId::ROOT, changes: Default::default() };
        for first in (0..3).map(|burst_index| 1 + burst_index * request_count) {
            let reply_count = send_burst(script, &setattr, first..first + request_count)?;
            ensure!(
                reply_count == limit,
                "{reply_count} of {request_count} unacknowledged mutations execute, expected {limit}"
            );
        }
        Ok(())
    })
}

/// The requests wait for a shard that is paused.
pub fn simulate_held_requests(mut random: Random) -> Result<()> {
    let topology = Topology { shard_count: 2, ..Topology::ONE_SERVER };
    let mut script = Script::start_cluster(topology, &mut random)?;
    let (parent, shard) = (InodeId::ROOT, ShardId(1));
    let mkdir = build_mkdir(parent, sample_name(&mut random), select_shard(shard));
    let directory = script.create_inode(mkdir)?;
    let inode = script.create_inode(build_create(directory, sample_name(&mut random)))?;
    script.apply_action(Action::Pause(ReplicaId { shard, ..FIRST_REPLICA }));
    for _ in 0..3 {
        script.run_for(Duration::from_millis(random.sample_below(500)))?;
        let link = Operation::Link { parent, name: sample_name(&mut random), inode };
        let held_id = script.submit_call(link, Durability::Sync);
        let Range { start, end } = ACKNOWLEDGEMENT_DELAY;
        for (duration, is_expected) in [(start, false), (end - start, true)] {
            script.run_for(duration)?;
            let is_acknowledged = script.take_server_messages().iter().any(|message| {
                matches!(message, ServerMessage::Refusal { id, reason: Refusal::Parked, .. } if *id == held_id)
            });
            ensure!(
                is_acknowledged == is_expected,
                "the delay until {held_id} is acknowledged is outside {ACKNOWLEDGEMENT_DELAY:?}"
            );
        }
    }
    Ok(())
}

fn run_with_limits(
    limits: &[(LimitName, u64)],
    random: &mut Random,
    simulate: impl FnOnce(&mut Script) -> Result<()>,
) -> Result<()> {
    shrink_limits(limits, || simulate(&mut Script::start_cluster(Topology::ONE_SERVER, random)?))
}

pub fn shrink_limits(
    limits: &[(LimitName, u64)],
    simulate: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let to_nonzero = |value| NonZeroU16::new(value as u16).expect("a limit is positive");
    let limits = limits.iter().map(|&(name, value)| (name, to_nonzero(value))).collect();
    LimitName::shrink_during(&limits, simulate)
}

/// Acknowledges all earlier bursts, and returns the number of replies. Every other request must be
/// refused as overloaded.
fn send_burst(script: &mut Script, operation: &Operation, sequences: Range<u64>) -> Result<u64> {
    let requests = Vec::from_iter(sequences.clone().map(|sequence| Request {
        id: RequestId { client: UNTHROTTLED_CLIENT, sequence: Sequence(sequence) },
        job: Default::default(),
        acknowledged_below: Sequence(sequences.start),
        selective_acknowledgement: None,
        after: None,
        sent_after: operation.is_mutation().then_some(Lsn(0)),
        mode: ReplyMode::Sync,
        age_ms: 0,
        call: build_call(operation.clone()),
    }));
    script.cluster.deliver_requests(FIRST_REPLICA, requests);
    script.run_for(Duration::from_millis(500))?;
    let (mut reply_count, mut refusal_count) = (0, 0);
    for message in script.take_server_messages() {
        match message {
            ServerMessage::Reply(_) => reply_count += 1,
            ServerMessage::Refusal { reason: Refusal::Overloaded, .. } => refusal_count += 1,
            _ => {}
        }
    }
    let request_count = sequences.end - sequences.start;
    ensure!(
        reply_count + refusal_count == request_count,
        "{request_count} requests get {reply_count} replies and {refusal_count} refusals as overloaded"
    );
    Ok(reply_count)
}
