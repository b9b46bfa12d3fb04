//! The commands that act on the replicas of a running cluster.

use flushline_operator::Operator;
use flushline_protocol::{ClientId, ReplicaId, ReplicaIndex, ShardId};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a replica the leader of its shard
    TransferLeader(ReplicaArguments),
    /// Erase a replica's disk and rebuild it from its peers
    ReplaceReplica(ReplicaArguments),
    /// Restart every server, one at a time, with no client error
    RollingRestart,
    /// Reject a client id permanently, and release its reply records and open files
    Evict {
        #[arg(long, value_name = "ID")]
        client: u64,
    },
    /// Make a shard serve again after it was restored from an older copy than the others
    AcceptRollback {
        #[arg(long, value_name = "N")]
        shard: u16,
        /// Confirm that operations are lost, and that other shards may keep their parts of them
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
    /// Make a restarted replica join without the peers that it waits for
    ForceStart {
        #[command(flatten)]
        replica: ReplicaArguments,
        /// Confirm that saved operations are lost if this replica's disk is not current
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
}

#[derive(Clone, Copy, clap::Args)]
pub struct ReplicaArguments {
    #[arg(long, value_name = "N")]
    shard: u16,
    #[arg(long, value_name = "INDEX")]
    replica: u8,
}

impl ReplicaArguments {
    fn to_id(self) -> ReplicaId {
        ReplicaId { shard: ShardId(self.shard), index: ReplicaIndex(self.replica) }
    }
}

impl Command {
    /// Returns the message for the user.
    pub fn execute(self, operator: &Operator) -> anyhow::Result<String> {
        Ok(match self {
            Self::TransferLeader(replica) => {
                operator.transfer_leadership(replica.to_id())?;
                format!("{} leads", replica.to_id())
            }
            Self::ReplaceReplica(replica) => {
                operator.replace_replica(replica.to_id())?;
                format!("{} is rebuilt", replica.to_id())
            }
            Self::RollingRestart => {
                for shard in operator.deployment.config().cluster.list_shards() {
                    eprintln!("restarting shard {shard}");
                    operator.restart_shard(shard)?;
                }
                "all servers are restarted".into()
            }
            Self::Evict { client } => {
                operator.evict_client(ClientId(client))?;
                format!("client {client} is evicted")
            }
            Self::AcceptRollback { shard, .. } => {
                operator.accept_rollback(ShardId(shard))?;
                format!("shard {shard} serves; `flushline fsck` lists the remaining damage")
            }
            Self::ForceStart { replica, .. } => {
                format!("{} leads", operator.force_start(replica.to_id())?)
            }
        })
    }
}
