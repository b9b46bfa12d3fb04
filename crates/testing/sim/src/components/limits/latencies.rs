//! The round trips of each kind of call, and the time for which an outage blocks healthy stripes.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use flushline_campaign::Action;
use flushline_client_core::{
    AUTOMATIC_ID, PathCache, PathResolver, Progress, Response, select_shard,
};
use flushline_protocol::Durability::{Async, Sync};
use flushline_protocol::{
    InodeId, Name, Operation, PathCall, ReplicaId, RequestId, ShardId, Success, XattrMode,
};
use flushline_random::Random;

use super::script::{
    FIRST_REPLICA, Script, Topology, build_create, build_mkdir, get_inode, sample_name,
};

/// Longer than the disk commands and busy times of any call together.
const ROUND_TRIP: Duration = Duration::from_millis(30);
const COMBINING_INTERVAL: Duration = Duration::from_millis(25);
const STRIPE_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
/// Of a create that waits for no lock, with a round trip of 1 ms.
const MAX_CREATE_LATENCY: Duration = Duration::from_millis(30);

/// The consecutive round trips of a call.
#[derive(Clone, Copy)]
struct Cost {
    /// To a leader, from a client or from another shard. A relay doubles them.
    routed_count: u32,
    /// From a leader to its followers.
    quorum_count: u32,
}

const PROVISIONAL: Cost = Cost { routed_count: 1, quorum_count: 0 };
const ONE_SHARD: Cost = Cost { routed_count: 1, quorum_count: 1 };
/// It may arrive just after the round that confirms the leader for another read has started.
const OVERLAPPING_READ: Cost = Cost { routed_count: 1, quorum_count: 2 };
/// The request, the locks and the reads. Quorums confirm the stripes, and then the coordinator.
const SNAPSHOT: Cost = Cost { routed_count: 3, quorum_count: 2 };
/// The request, a fetch, and the vote with its decision. The prepare, the decision and the resolution
/// are saved.
const TWO_SHARDS: Cost = Cost { routed_count: 3, quorum_count: 3 };

struct TimedScript {
    script: Script,
    topology: Topology,
}

pub fn simulate_round_trips(mut random: Random) -> Result<()> {
    let (replica_count, is_relayed) =
        [(1, false), (3, false), (3, true), (3, true)][random.sample_below(4) as usize];
    let topology = Topology { shard_count: 2, replica_count, round_trip: ROUND_TRIP, is_relayed };
    let mut script = Script::start_cluster(topology, &mut random)?;
    // With these calls, the client learns the leaders and their positions, and gets ids.
    let mut create_directory =
        |id| script.create_inode(build_mkdir(InodeId::ROOT, sample_name(&mut random), id));
    let striped = create_directory(select_all_shards(topology))?;
    let mut directories =
        [create_directory(select_shard(ShardId(0)))?, create_directory(select_shard(ShardId(1)))?];
    for parent in directories {
        script.create_inode(build_create(parent, sample_name(&mut random)))?;
    }
    directories.rotate_left(random.sample_below(2) as usize);
    script.run_for(Duration::from_millis(500 + random.sample_below(500)))?;

    let mut timed = TimedScript { script, topology };
    timed.check_file_calls(directories, &mut random)?;
    timed.check_paths(directories[0], 1 + random.sample_below(5) as usize)?;
    timed.check_call(build_create(striped, sample_name(&mut random)), ONE_SHARD)?;
    for read in [Operation::Getattr { inode: striped }, build_readdir(striped)] {
        timed.check_call(read, SNAPSHOT)?;
        // Mutations may run for as long as the snapshot has blocked them.
        timed.script.run_for(4 * ROUND_TRIP)?;
    }
    let create = build_create(directories[0], sample_name(&mut random));
    let id = timed.script.submit_call(create.clone(), Async);
    timed.check_result(id, &create, PROVISIONAL).map(drop)
}

impl TimedScript {
    fn check_file_calls(&mut self, directories: [InodeId; 2], random: &mut Random) -> Result<()> {
        let [parent, new_parent] = directories;
        let [name, link, symlink, new_name] = [(); 4].map(|()| sample_name(random));
        let (text, mode) = (Bytes::from("user.a"), XattrMode::CreateOrReplace);
        let inode = get_inode(self.check_call(build_create(parent, name.clone()), ONE_SHARD)?)?;
        let symlink =
            Operation::Symlink { parent, name: symlink, id: AUTOMATIC_ID, target: text.clone() };
        let symlink = get_inode(self.check_call(symlink, ONE_SHARD)?)?;
        let opened = self.check_call(Operation::Open { inode, access: 4 }, ONE_SHARD)?.success;
        let Success::Opened { handle } = opened else { bail!("open returns {opened:?}") };
        let build_rename = |name, new_parent| {
            let new_name = new_name.clone();
            Operation::Rename { parent, name, new_parent, new_name, no_replace: false }
        };
        for operation in [
            Operation::Close { inode, handle },
            Operation::Setattr { inode, changes: Default::default() },
            Operation::Setxattr { inode, name: text.clone(), value: text.clone(), mode },
            Operation::Getxattr { inode, name: text.clone() },
            Operation::Listxattr { inode },
            Operation::Removexattr { inode, name: text },
            Operation::Link { parent, name: link.clone(), inode },
            build_rename(link, parent),
            Operation::Unlink { parent, name: new_name.clone() },
            Operation::Lookup { parent, name: name.clone() },
            Operation::LookupParent { directory: parent },
            Operation::Getattr { inode },
            Operation::GetPermissions { inode },
            Operation::Readlink { inode: symlink },
            Operation::Statfs { shard: parent.shard() },
            build_readdir(parent),
        ] {
            // A relay combines equal reads.
            let copy_count = if operation.is_mutation() { 1 } else { 1 + random.sample_below(4) };
            let cost = if copy_count == 1 { ONE_SHARD } else { OVERLAPPING_READ };
            let submit = |_| self.script.submit_call(operation.clone(), Sync);
            for id in Vec::from_iter((0..copy_count).map(submit)) {
                self.check_result(id, &operation, cost)?;
            }
        }
        self.check_call(build_rename(name, new_parent), TWO_SHARDS)?;
        // The other participant may still hold its locks.
        self.script.run_for(4 * ROUND_TRIP)
    }

    /// Each unseen directory adds one round of requests to the single round of a resolution.
    fn check_paths(&mut self, start: InodeId, depth: usize) -> Result<()> {
        let mut parent = start;
        for _ in 0..depth {
            let mkdir = build_mkdir(parent, Name::new("d")?, select_shard(start.shard()));
            parent = get_inode(self.check_call(mkdir, ONE_SHARD)?)?;
        }
        let call = PathCall {
            caller: Default::default(),
            start,
            path: vec!["d"; depth].join("/").into(),
            follows_final_symlink: true,
            needs_attributes: true,
        };
        let mut cache = PathCache::default();
        for unseen_count in [depth, 0] {
            let (mut resolver, mut round_count) = (PathResolver::new(call.clone()), 0);
            while let Progress::Round(steps) = resolver.poll_progress(&mut cache, 64) {
                round_count += 1;
                ensure!(
                    round_count <= 1 + unseen_count,
                    "a path with {unseen_count} unseen directories needs round {round_count}"
                );
                for (step, operation) in steps {
                    resolver.handle_result(step, Ok(self.check_call(operation, ONE_SHARD)?));
                }
            }
        }
        Ok(())
    }

    fn check_call(&mut self, operation: Operation, cost: Cost) -> Result<Response> {
        let id = self.script.submit_call(operation.clone(), Sync);
        self.check_result(id, &operation, cost)
    }

    fn check_result(
        &mut self,
        id: RequestId,
        operation: &Operation,
        cost: Cost,
    ) -> Result<Response> {
        let (kind, topology) = (operation.kind(), self.topology);
        let (response, latency) = self.script.wait_for_result(id).context(kind)?;
        let expected_count = cost.routed_count * (1 + u32::from(topology.is_relayed))
            + cost.quorum_count * u32::from(topology.replica_count > 1);
        let is_combinable = topology.is_relayed && !operation.is_mutation();
        ensure!(
            latency
                < (expected_count + 1) * ROUND_TRIP + u32::from(is_combinable) * COMBINING_INTERVAL,
            "{kind} takes {latency:?} instead of {expected_count} round trips in {topology:?}"
        );
        Ok(response)
    }
}

/// Reads of the directory keep arriving while one of its stripes is down. Only the first attempt to
/// lock may block the creates on the others, because no retry starts before every stripe has answered.
pub fn simulate_stripe_outage(mut random: Random) -> Result<()> {
    let shard_count = 3 + random.sample_below(3) as u16;
    let topology = Topology { shard_count, ..Topology::ONE_SERVER };
    let mut script = Script::start_cluster(topology, &mut random)?;
    let mkdir = build_mkdir(InodeId::ROOT, sample_name(&mut random), select_all_shards(topology));
    let directory = script.create_inode(mkdir)?;
    script.cluster.call_client_core(0, |now, core| core.prefetch_ids(now));
    script.run_for(Duration::from_millis(200 + random.sample_below(200)))?;
    let shard = ShardId(1 + random.sample_below(u64::from(shard_count) - 1) as u16);
    let stop_replica = if random.sample_bool(0.5) { Action::Pause } else { Action::Kill };
    script.apply_action(stop_replica(ReplicaId { shard, ..FIRST_REPLICA }));

    let (interval, mut creates) = (Duration::from_millis(5), Vec::new());
    for step in 0..300 {
        if step % 20 == 0 {
            script.submit_call(build_readdir(directory), Sync);
        }
        let name = sample_name(&mut random);
        if directory.find_stripe(&name).shard() != shard {
            creates
                .push((step * interval, script.submit_call(build_create(directory, name), Sync)));
        }
        script.run_for(interval)?;
    }
    for (offset, id) in creates {
        let (_, latency) = script.wait_for_result(id)?;
        ensure!(
            latency <= STRIPE_LOCK_TIMEOUT.saturating_sub(offset) + MAX_CREATE_LATENCY,
            "a create on a healthy stripe takes {latency:?}, {offset:?} after the first readdir"
        );
    }
    Ok(())
}

fn select_all_shards(topology: Topology) -> InodeId {
    select_shard(ShardId(0)).to_striped(topology.shard_count).expect("the stripe count is valid")
}

fn build_readdir(directory: InodeId) -> Operation {
    Operation::Readdir { directory, after: None, limit: 10 }
}
