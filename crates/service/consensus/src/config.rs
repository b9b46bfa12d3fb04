//! The settings of a node.

use std::time::Duration;

use flushline_protocol::{ClusterId, Era, ReplicaIndex, ShardId};
use flushline_store::{DiskIdentity, StartRecord, StoreConfig};
use smart_default::SmartDefault;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct NodeConfig {
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub index: ReplicaIndex,
    /// The number of replicas with which the shard was created, normally 1, 3 or 5.
    pub replica_count: u8,
    /// Set by a driver whose cluster map names no other member, so that nothing can rebuild this replica.
    pub is_sole_member: bool,
    /// The member is a witness. Of `store` it uses only the sizes of the disk and of a sector.
    pub is_witness: bool,
    /// Wins an election among equal logs. Vary it by shard to spread the leaders.
    pub preferred_leader: ReplicaIndex,
    /// Nonces derive from the seed and the start time, so no two starts may share both.
    pub seed: u64,
    pub store: StoreConfig,
    pub timeouts: Timeouts,
    /// Joins after one election timeout even if some peers have not answered, and votes even with a
    /// disk known to be old or empty. In the first election, excluded members count. Can lose saved
    /// entries unless this disk is current. Applies only until the first join.
    pub override_restart_rule: bool,
    /// The id of the last [`RecordStart`](crate::NodeOutput::RecordStart) of any earlier process.
    pub start_record: StartRecord,
    /// A lower bound for an era that this process starts. A server passes its start time, which orders
    /// two eras even if no running replica knows of the earlier one.
    #[serde(skip)]
    pub min_new_era: Era,
}

impl NodeConfig {
    /// Returns the production settings for shard 0 of cluster 0, in which replica 0 is preferred.
    pub fn new(index: ReplicaIndex, replica_count: u8, seed: u64, store: StoreConfig) -> Self {
        Self {
            cluster: ClusterId(0),
            shard: ShardId(0),
            index,
            replica_count,
            is_sole_member: false,
            is_witness: false,
            preferred_leader: ReplicaIndex(0),
            seed,
            store,
            timeouts: Timeouts::default(),
            override_restart_rule: false,
            start_record: StartRecord::Missing,
            min_new_era: Era(0),
        }
    }

    pub(crate) fn to_disk_identity(self) -> DiskIdentity {
        DiskIdentity { cluster: self.cluster, shard: self.shard, member: Some(self.index) }
    }
}

/// No timeout affects safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, SmartDefault)]
pub struct Timeouts {
    /// The interval of heartbeats and of retransmissions. At most a quarter of `election`.
    #[default(Duration::from_millis(40))]
    pub heartbeat: Duration,
    /// How long a follower hears nothing from its leader before it campaigns.
    #[default(Duration::from_millis(250))]
    pub election: Duration,
    /// How far `election` shrinks while no member observes any delay. At least 2.5 heartbeats.
    #[default(Duration::from_millis(100))]
    pub min_election: Duration,
    /// How far `election` grows while this process or its leader is being delayed.
    #[default(Duration::from_millis(700))]
    pub max_election: Duration,
    /// The delay between the campaigns of replicas of consecutive rank.
    #[default(Duration::from_millis(10))]
    pub election_stagger: Duration,
    /// How long a read round waits for the fastest followers before it asks the others too.
    #[default(Duration::from_millis(3))]
    pub read_fallback: Duration,
    /// How long a leader's flush may stall before it hands over to followers whose disks work.
    #[default(Duration::from_secs(2))]
    pub flush_stall: Duration,
    /// How long a voter may be silent before its leader excludes it.
    #[default(Duration::from_millis(1500))]
    pub exclusion: Duration,
}
