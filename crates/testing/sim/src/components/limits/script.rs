//! A cluster with fixed latencies and one client process, which a simulation drives call by call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flushline_campaign::{Action, ActionId, Campaign, Observation};
use flushline_client_core::{AUTOMATIC_ID, Config, Failure, Output, Response};
use flushline_dataset::Dataset;
use flushline_protocol::{
    Call, ClientId, Durability, FileKind, InodeId, Name, Operation, ReplicaId, ReplicaIndex,
    RequestId, ServerMessage, ShardId, Success, Timestamp,
};
use flushline_random::Random;

use crate::{Cluster, ClusterEvent, START_WALL_TIME};

pub const GRANT_CLIENT: ClientId = ClientId(1);
pub const CLIENT: ClientId = ClientId(2);
pub const FIRST_REPLICA: ReplicaId = ReplicaId { shard: ShardId(0), index: ReplicaIndex(0) };
pub const IDS_PER_GRANT: u32 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// No queue in these simulations holds work for this many iterations.
const MAX_OVERDUE_ITERATIONS: u32 = 2000;

#[derive(Clone, Copy, Debug)]
pub struct Topology {
    pub shard_count: u16,
    pub replica_count: u8,
    pub round_trip: Duration,
    pub is_relayed: bool,
}

impl Topology {
    pub const ONE_SERVER: Self = Self {
        shard_count: 1,
        replica_count: 1,
        round_trip: Duration::from_millis(1),
        is_relayed: false,
    };
}

pub struct Script {
    /// The context of an operation is the time of its submission.
    pub cluster: Cluster<Timestamp>,
    results: BTreeMap<RequestId, Result<(Response, Duration), Failure>>,
}

impl Script {
    pub fn start_cluster(topology: Topology, random: &mut Random) -> Result<Self> {
        Self::start_slow_cluster(topology, None, random)
    }

    /// With `cpu_slowdown`, work takes simulated time.
    pub fn start_slow_cluster(
        topology: Topology,
        cpu_slowdown: Option<u32>,
        random: &mut Random,
    ) -> Result<Self> {
        let cpu = cpu_slowdown.map_or(String::new(), |factor| format!("cpu.slowdown = {factor}"));
        let Topology { shard_count, replica_count, round_trip, is_relayed } = topology;
        let latency_ms = round_trip.as_secs_f64() * 1e3 / 2.0;
        let max_direct_shards = if is_relayed { 1 } else { shard_count };
        let text = format!(
            "cluster = {{ shards = {shard_count}, replicas = {replica_count} }}
            namespace.files = 0
            {cpu}
            disk.flush_latency_ms = {{ median = 0.1, p99 = 0.1 }}
            network.latency_ms = {{ median = {latency_ms}, p99 = {latency_ms} }}
            network.max_direct_shards = {max_direct_shards}"
        );
        let mut campaign = Campaign::parse_text("", &text, &[]).expect("the campaign is valid");
        campaign.seed = random.next_u64();
        let dataset = Arc::new(Dataset::new(&campaign.namespace, shard_count, campaign.seed));
        let mut cluster = Cluster::new(&campaign, dataset, None)?;
        ensure!(cluster.wait_until_idle(), "a shard elects no leader");
        cluster.server_messages = Some(Vec::new());
        let config = Config::new(shard_count, replica_count, GRANT_CLIENT);
        cluster.add_client_core(Config { ids_per_grant: IDS_PER_GRANT, ..config });
        cluster.call_client_core(0, |_, core| core.open_session(CLIENT, Default::default()));
        Ok(Self { cluster, results: BTreeMap::new() })
    }

    pub fn submit_call(&mut self, operation: Operation, durability: Durability) -> RequestId {
        let call = build_call(operation);
        self.cluster
            .call_client_core(0, |now, core| core.submit(now, CLIENT, call, durability, now))
    }

    /// Returns the response and the latency of a call that must succeed.
    pub fn wait_for_result(&mut self, id: RequestId) -> Result<(Response, Duration)> {
        let deadline = self.cluster.now() + 2 * Config::DEFAULT_OPERATION_TIMEOUT;
        loop {
            if let Some(result) = self.results.remove(&id) {
                return result.with_context(|| format!("{id} fails"));
            }
            ensure!(self.cluster.now() < deadline, "{id} has no result");
            self.run_step(deadline)?;
        }
    }

    /// Executes a create, mkdir or symlink.
    pub fn create_inode(&mut self, operation: Operation) -> Result<InodeId> {
        let id = self.submit_call(operation, Durability::Sync);
        get_inode(self.wait_for_result(id)?.0)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let deadline = self.cluster.now() + duration;
        while self.cluster.now() < deadline {
            self.run_step(deadline)?;
        }
        Ok(())
    }

    pub fn apply_action(&mut self, action: Action) {
        self.cluster.apply_action(ActionId(0), 0, action);
    }

    /// Returns what servers have sent to the client process since the last call.
    pub fn take_server_messages(&mut self) -> Vec<ServerMessage> {
        self.cluster.server_messages.replace(Vec::new()).unwrap_or_default()
    }

    fn run_step(&mut self, deadline: Timestamp) -> Result<()> {
        match self.cluster.run_until(deadline.min(self.cluster.now() + POLL_INTERVAL)) {
            Some(ClusterEvent::Client {
                output: Output::Returned { id, context, result }, ..
            }) => {
                let latency = self.cluster.now() - context;
                self.results.insert(id, result.map(|response| (response, latency)));
            }
            Some(ClusterEvent::Observation(Observation::Exited { replica, exit })) => {
                bail!("{replica} exits: {}", exit.message)
            }
            _ => {}
        }
        if let Some(replica) = self.cluster.find_spinning_replica(MAX_OVERDUE_ITERATIONS) {
            bail!("{MAX_OVERDUE_ITERATIONS} iterations of {replica} leave a deadline in the past");
        }
        Ok(())
    }
}

pub fn get_inode(response: Response) -> Result<InodeId> {
    match response.success {
        Success::Attributes(attributes) => Ok(attributes.id),
        success => bail!("expected attributes, got {success:?}"),
    }
}

pub fn build_call(operation: Operation) -> Call {
    Call { caller: Default::default(), time: START_WALL_TIME, operation }
}

pub fn sample_name(random: &mut Random) -> Name {
    Name::new(random.next_u64().to_string()).expect("digits are a valid name")
}

pub fn build_create(parent: InodeId, name: Name) -> Operation {
    let (id, kind) = (AUTOMATIC_ID, FileKind::File);
    Operation::Create { parent, name, id, kind, mode: 0o644, device: 0 }
}

pub fn build_mkdir(parent: InodeId, name: Name, id: InodeId) -> Operation {
    Operation::Mkdir { parent, name, id, mode: 0o755 }
}
