//! Reads from the disk traces how far each log was flushed at each step of a violation.

use std::collections::BTreeSet;

use flushline_checker::{Actor, Step, Violation, find_flushed_positions};
use flushline_history::{RunDirectory, Source, StreamError, StreamReader};
use flushline_protocol::{LogPosition, ReplicaId, ReplicaIndex, ShardId};

/// A diagram has room for the frontiers of this many shards.
const MAX_SHARD_COUNT: usize = 3;

pub struct ShardFrontiers {
    pub shard: ShardId,
    /// By replica index, then by step index. Not empty.
    pub flushed: Vec<Vec<LogPosition>>,
}

impl ShardFrontiers {
    /// Returns the replicas that have a column. Other shards show only their quorum, for width.
    pub fn list_columns(&self, violation: &Violation) -> &[Vec<LogPosition>] {
        if violation.shard == Some(self.shard) { &self.flushed } else { &[] }
    }

    /// Returns the highest position that the flushed logs of a majority have reached.
    pub fn find_quorum_position(&self, step_index: usize) -> LogPosition {
        let mut positions: Vec<_> = self.flushed.iter().map(|steps| steps[step_index]).collect();
        positions.sort_unstable();
        positions[(positions.len() - 1) / 2]
    }
}

/// Omits a shard whose disk traces are missing or unreadable, as on real disks.
pub fn read_frontiers(directory: &RunDirectory, violation: &Violation) -> Vec<ShardFrontiers> {
    let shards = list_actors(&violation.evidence).into_iter().filter_map(get_shard);
    let others: BTreeSet<_> = shards.filter(|&shard| Some(shard) != violation.shard).collect();
    let read_shard = |shard| {
        let replicas = (0..u8::MAX).map(|index| ReplicaId { shard, index: ReplicaIndex(index) });
        let flushed: Vec<_> = replicas
            .take_while(|&replica| directory.stream_path(Source::Disk(replica)).exists())
            .map(|replica| read_positions(directory, replica, &violation.evidence).ok())
            .collect::<Option<_>>()?;
        (!flushed.is_empty()).then_some(ShardFrontiers { shard, flushed })
    };
    violation.shard.into_iter().chain(others).take(MAX_SHARD_COUNT).filter_map(read_shard).collect()
}

/// Returns the actors of `steps`: clients first, then by shard, with each disk beside its server.
pub fn list_actors(steps: &[Step]) -> Vec<Actor> {
    let mut actors: Vec<_> =
        steps.iter().flat_map(|step| step.peer.into_iter().chain([step.actor])).collect();
    actors.sort_by_key(|&actor| match actor {
        Actor::Disk(replica) => (get_shard(actor), Actor::Server(replica), true),
        _ => (get_shard(actor), actor, false),
    });
    actors.dedup();
    actors
}

fn get_shard(actor: Actor) -> Option<ShardId> {
    match actor {
        Actor::Shard(shard) => Some(shard),
        Actor::Server(replica) | Actor::Disk(replica) => Some(replica.shard),
        Actor::Client(_) | Actor::Harness => None,
    }
}

fn read_positions(
    directory: &RunDirectory,
    replica: ReplicaId,
    steps: &[Step],
) -> Result<Vec<LogPosition>, StreamError> {
    let mut stream = StreamReader::open(&directory.stream_path(Source::Disk(replica)))?;
    find_flushed_positions(replica, steps.iter().map(|step| step.time), || stream.read_record())
}
