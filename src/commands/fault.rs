use std::hash::{BuildHasher, RandomState};
use std::str::FromStr;

use flushline_campaign::{Action, ActionResult, Fault, FaultCommand, FaultScope};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use flushline_testbed::Testbed;

use super::cluster::{OperatorOptions, classify_error};
use crate::exit::{Exit, reject_input};

const EXAMPLES: &str = "\
Examples:
  flushline cluster up --disk simulated
  flushline fault stall-flush --shard 0 --replica all
  flushline fault power-off --shard 0 --replica all --strategy lose-all
  flushline fault power-on --shard 0 --replica all
  flushline fault drop rename-reply --shard 1 --replica leader";

/// Inject a fault into a cluster that was started for testing
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, subcommand_value_name = "ACTION", subcommand_help_heading = "Actions")]
pub struct Arguments {
    #[command(flatten)]
    options: OperatorOptions,
    /// Required
    #[arg(long, value_name = "N", global = true)]
    shard: Option<u16>,
    /// Required. When ending a fault, `leader` means `all`, because the leader may have changed
    #[arg(long, value_name = "leader|all|INDEX", global = true)]
    replica: Option<Selector>,
    #[command(subcommand)]
    fault: FaultCommand,
}

#[derive(Clone, Copy)]
enum Selector {
    Leader,
    All,
    Index(ReplicaIndex),
}

impl FromStr for Selector {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text, text.parse()) {
            ("leader", _) => Ok(Self::Leader),
            ("all", _) => Ok(Self::All),
            (_, Ok(index)) => Ok(Self::Index(ReplicaIndex(index))),
            _ => Err("expected `leader`, `all` or a replica index"),
        }
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        self.inject_fault().map_err(classify_error)?;
        Ok(Exit::Success)
    }

    fn inject_fault(&self) -> anyhow::Result<()> {
        let default_target = matches!(self.fault, FaultCommand::Start(Fault::AddShards { .. }))
            .then_some((ShardId(0), Selector::All));
        let Some((shard, selector)) = self.shard.map(ShardId).zip(self.replica).or(default_target)
        else {
            return Err(reject_input("pass --shard N and --replica leader|all|INDEX"));
        };
        let deployment = Testbed::new(self.options.attach_deployment()?)?;
        let operator = self.options.create_operator(&deployment);
        if shard.0 >= deployment.get_state().topology.shard_count() {
            deployment.check_replica(ReplicaId { shard, index: ReplicaIndex(0) })?;
        }
        let replicas = match selector {
            Selector::Index(index) => vec![ReplicaId { shard, index }],
            Selector::Leader if !self.fault.ends_fault() => vec![operator.wait_for_leader(shard)?],
            _ => operator.list_replicas(shard).collect(),
        };
        replicas.iter().try_for_each(|&replica| deployment.check_replica(replica))?;
        let cluster = deployment.get_state().topology.config();
        self.fault.validate(cluster).map_err(reject_input)?;
        let scope =
            FaultScope { cluster, targets: &replicas, seed: RandomState::new().hash_one(()) };
        let mut rules = Vec::new();
        let _rules_lock;
        if self.fault.changes_network(scope) {
            _rules_lock = deployment.lock_network_rules()?;
            rules = deployment.fetch_network_rules()?;
        }
        let mut actions = self.fault.build_actions(scope, rules);
        // Only the load of a campaign or a scenario has clocks to skew.
        actions.retain(|action| !matches!(action, Action::Load(_)));
        for action in actions {
            let outcome = deployment.apply_action(&action)?;
            // The thaw that follows has the same result.
            if self.fault.ends_fault() && matches!(action, Action::ArmCrashPoints { .. }) {
                continue;
            }
            let targets = if action.replicas().is_empty() { &replicas } else { action.replicas() };
            let targets = targets.iter().map(ReplicaId::to_string).collect::<Vec<_>>().join(", ");
            match outcome.result {
                ActionResult::Applied => println!("{targets}: {}", self.fault),
                ActionResult::Skipped => {
                    println!("{targets}: skipped, as {} does not apply in its state", self.fault)
                }
            }
            for crash in outcome.crashes {
                println!(
                    "crash {}: {} lost {} of {} pending writes (seed {})",
                    crash.id,
                    crash.strategy,
                    crash.lost_write_count,
                    crash.pending_write_count,
                    crash.seed
                );
            }
        }
        Ok(())
    }
}
