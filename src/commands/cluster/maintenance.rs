//! The commands that act on the replicas of a running cluster.

use flushline_operator::Operator;
use flushline_protocol::{ClientId, ReplicaId, ReplicaIndex, ShardId};
use flushline_testbed::TestConfig;

use super::up::CAPACITY_GIB_RANGE;
use crate::exit::reject_input;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a replica the leader of its shard
    TransferLeader(ReplicaArguments),
    /// Erase a replica's disk and rebuild it from its peers
    ReplaceReplica(ReplicaArguments),
    /// Restart every server, one at a time, with no client error
    RollingRestart,
    /// Restart each machine's agent and servers from its installed executable, with no client error
    Upgrade,
    /// Extend every disk file, with no client error
    GrowDisks {
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(CAPACITY_GIB_RANGE))]
        capacity_gib: u64,
    },
    /// Replace the tokens and the certificate, with no client error
    RotateSecrets {
        /// Revoke the old secrets, once every client has the new files
        #[arg(long)]
        finish: bool,
    },
    /// Show what resuming the stopped shards without their absent replicas risks, or do it
    Resume {
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Reject a client id permanently, and release its reply records, open files and locks
    ///
    /// With a data directory it takes 13 s, until a mount must have stopped writing under those locks.
    ///
    /// This does not fence a machine: a mount continues under a new id. To lock a machine out,
    /// give it a credential of its own with `cluster add-client`, and revoke that with `cluster fence`.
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
    /// Name the files of which no replica of a shard has a good copy, or discard them
    DiscardDamage {
        #[arg(long, value_name = "N")]
        shard: u16,
        #[arg(long)]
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
                operator.restart_servers()?;
                "all servers are restarted".into()
            }
            Self::Upgrade => {
                let unchanged = operator.restart_agents()?;
                for (address, path) in &unchanged {
                    println!("{address} was restarted but not upgraded: {path} has not changed");
                }
                match unchanged.len() {
                    0 => "all agents and servers run the installed executable".into(),
                    count => format!("{count} agents run the same executable as before"),
                }
            }
            Self::GrowDisks { capacity_gib } => {
                if TestConfig::from_deployment(operator.deployment.config())?.drive.is_some() {
                    return Err(reject_input("simulated disks cannot grow"));
                }
                operator.grow_disks(capacity_gib << 30)?;
                format!("all disks have {capacity_gib} GiB")
            }
            Self::RotateSecrets { finish: false } => {
                operator.start_rotation()?;
                "the cluster accepts the old and the new secrets. Copy the new client.token, \
                 monitor.token and tls.crt to their users, repeat `cluster add-client` for each of `cluster clients`, \
                 and then run `cluster rotate-secrets --finish`".into()
            }
            Self::RotateSecrets { finish: true } => {
                operator.finish_rotation()?;
                "the cluster accepts only the secrets in its directory".into()
            }
            Self::Resume { accept_data_loss } => resume_shards(operator, accept_data_loss)?,
            Self::Evict { client } => {
                operator.evict_client(ClientId(client))?;
                std::thread::sleep(operator.deployment.get_revocation_delay(operator.timeout));
                format!("client {client} is evicted")
            }
            Self::AcceptRollback { shard, .. } => {
                operator.accept_rollback(ShardId(shard))?;
                format!(
                    "shard {shard} serves; `flushline fsck --repair` corrects the remaining damage"
                )
            }
            Self::DiscardDamage { shard, accept_data_loss } => {
                discard_damage(operator, ShardId(shard), accept_data_loss)?
            }
            Self::ForceStart { replica, .. } => {
                format!("{} leads", operator.force_start(replica.to_id())?)
            }
        })
    }
}

fn resume_shards(operator: &Operator, accepts_data_loss: bool) -> anyhow::Result<String> {
    let shards = match accepts_data_loss {
        true => operator.prepare_resumption()?,
        false => operator.list_stopped_shards()?,
    };
    shards.iter().for_each(|shard| println!("{shard}"));
    if !shards.is_empty() && !accepts_data_loss {
        return Err(reject_input("nothing was changed; pass --accept-data-loss to resume"));
    }
    let resumable = Vec::from_iter(shards.iter().filter(|shard| shard.can_resume()));
    let results = operator.resume_shards(&resumable)?;
    let leaders = Vec::from_iter(results.iter().flatten().copied());
    for leader in &leaders {
        println!("{leader} leads");
    }
    let errors = results.iter().filter_map(|result| Some(format!("; {}", result.as_ref().err()?)));
    let stopped_count = shards.len() - leaders.len();
    anyhow::ensure!(
        stopped_count == 0,
        "{stopped_count} shards remain stopped{}",
        String::from_iter(errors)
    );
    operator.wait_for_all_shards(&leaders)?;
    Ok("every shard has a leader".into())
}

fn discard_damage(
    operator: &Operator,
    shard: ShardId,
    accepts_data_loss: bool,
) -> anyhow::Result<String> {
    let plan = operator.plan_discard(shard)?;
    plan.losses.iter().for_each(|loss| println!("{loss}"));
    for replica in &plan.absent {
        println!(
            "{replica} is absent or has no data; any good copy on its disk would be discarded"
        );
    }
    let range_count = plan.count_lost_ranges();
    if range_count > 0 && !accepts_data_loss {
        return Err(reject_input(format!(
            "{range_count} key ranges of shard {shard} have no good copy. Nothing was changed; pass \
             --accept-data-loss to discard them"
        )));
    }
    if accepts_data_loss {
        operator.discard_damage(shard, &plan)?;
    }
    Ok(match range_count {
        0 => format!("every key range of shard {shard} has a good copy"),
        _ => format!(
            "gave up {range_count} key ranges of shard {shard}; run `flushline fsck --repair` on the \
             idle cluster to remove the names of lost files and to recreate lost directories"
        ),
    })
}
