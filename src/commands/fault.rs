use std::hash::{BuildHasher, RandomState};
use std::str::FromStr;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use flushline_agent::Deployment;
use flushline_campaign::{Action, ActionResult, DiskContent, Trigger};
use flushline_disk::Strategy;
use flushline_faults::CrashPoint;
use flushline_protocol::{EndpointSet, MessageRef, NetworkRule, ReplicaId, ReplicaIndex, ShardId};
use strum::{IntoEnumIterator, VariantNames};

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
    fault: Fault,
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

#[derive(clap::Subcommand, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Fault {
    /// Accept writes but complete no flush
    StallFlush,
    /// End `stall-flush`
    ResumeFlush,
    /// Apply the crash barrier: no disk I/O, and no output other than refusals
    Freeze {
        /// Freeze on reaching a crash point: a name, PREFIX* or `any`
        #[arg(long, value_name = "CRASH_POINT")]
        at: Option<CrashPointPattern>,
    },
    /// End `freeze`
    Thaw,
    /// Cut the power silently; each disk takes one crash state
    PowerOff {
        /// Which pending writes survive [default: drawn from the seed]
        #[arg(long, value_name = "NAME", value_parser = build_strategy_parser())]
        strategy: Option<Strategy>,
        /// [default: random]
        #[arg(long, value_name = "N")]
        seed: Option<u64>,
    },
    /// Start a process after `power-off` or `kill`
    PowerOn {
        /// Return with an erased disk
        #[arg(long, conflicts_with = "old_disk")]
        empty_disk: bool,
        /// Return with the disk as of `save-disk`, or else as of `cluster up`
        #[arg(long)]
        old_disk: bool,
    },
    /// End the process with SIGKILL; the disk keeps its cache
    Kill,
    /// Stop the process with SIGSTOP
    Pause,
    /// End `pause`
    Resume,
    /// Fail the next flush
    FailFlush,
    /// Fail every write for lack of space
    FillDisk,
    /// End `fill-disk`
    FreeDisk,
    /// Damage one random sector that has been written
    CorruptBlock,
    /// Keep the durable content for `power-on --old-disk`
    SaveDisk,
    /// Move the clock of the server's timers forward
    JumpClock { milliseconds: u32 },
    /// Lose all messages to and from other replicas
    Partition {
        /// Lose only outgoing messages
        #[arg(long)]
        one_way: bool,
    },
    /// Lose, duplicate and delay messages in both directions
    DegradeNetwork {
        #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u8).range(..=100))]
        loss_percent: u8,
        #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u8).range(..=100))]
        duplicate_percent: u8,
        #[arg(long, value_name = "N", default_value_t = 0)]
        max_delay_ms: u16,
    },
    /// Lose the next messages of one type that a replica sends, or receives from a client
    Drop {
        #[arg(value_parser = PossibleValuesParser::new(MessageRef::list_type_names()))]
        message_type: String,
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: u32,
    },
    /// End `partition`, `degrade-network` and `drop`
    RestoreNetwork,
}

#[derive(Clone)]
struct CrashPointPattern(Vec<CrashPoint>);

impl FromStr for CrashPointPattern {
    type Err = String;

    fn from_str(pattern: &str) -> Result<Self, String> {
        let crash_points = CrashPoint::find_matches(pattern);
        if crash_points.is_empty() {
            let names: Vec<&str> = CrashPoint::iter().map(Into::into).collect();
            return Err(format!("it matches none of {}", names.join(", ")));
        }
        Ok(Self(crash_points))
    }
}

pub fn build_strategy_parser() -> impl TypedValueParser<Value = Strategy> {
    PossibleValuesParser::new(Strategy::VARIANTS).try_map(|name| name.parse::<Strategy>())
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        self.inject_fault().map_err(classify_error)?;
        Ok(Exit::Success)
    }

    fn inject_fault(&self) -> anyhow::Result<()> {
        let (Some(shard), Some(selector)) = (self.shard.map(ShardId), self.replica) else {
            return Err(reject_input("pass --shard N and --replica leader|all|INDEX"));
        };
        let operator = self.options.attach_operator()?;
        let deployment = &operator.deployment;
        let replicas = match selector {
            Selector::Index(index) => vec![ReplicaId { shard, index }],
            Selector::Leader if !self.fault.is_recovery() => vec![operator.wait_for_leader(shard)?],
            _ => deployment.config().cluster.list_shard_replicas(shard).collect(),
        };
        replicas.iter().try_for_each(|&replica| deployment.check_replica(replica))?;
        for action in self.fault.build_actions(deployment, &replicas)? {
            let outcome = deployment.apply_action(&action)?;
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

impl Fault {
    fn is_recovery(&self) -> bool {
        use Fault::{FreeDisk, PowerOn, RestoreNetwork, Resume, ResumeFlush, Thaw};
        matches!(self, ResumeFlush | Thaw | PowerOn { .. } | Resume | FreeDisk | RestoreNetwork)
    }

    fn build_actions(
        &self,
        deployment: &Deployment,
        replicas: &[ReplicaId],
    ) -> anyhow::Result<Vec<Action>> {
        let for_each =
            |build: &dyn Fn(ReplicaId) -> Action| replicas.iter().copied().map(build).collect();
        let random_seed = RandomState::new().hash_one(());
        Ok(match *self {
            Self::StallFlush => for_each(&Action::StallFlush),
            Self::ResumeFlush => for_each(&Action::ResumeFlush),
            Self::Freeze { at: None } => for_each(&Action::Freeze),
            Self::Freeze { at: Some(ref pattern) } => for_each(&|replica| Action::ArmCrashPoints {
                replica,
                crash_points: pattern.0.clone(),
                participant: None,
            }),
            Self::Thaw => for_each(&Action::Thaw),
            Self::PowerOff { strategy, seed } => {
                let (replicas, seed) = (replicas.to_vec(), seed.unwrap_or(random_seed));
                vec![Action::PowerOff { replicas, trigger: Trigger::Now, strategy, seed }]
            }
            Self::PowerOn { empty_disk, old_disk } => {
                let disk = match (empty_disk, old_disk) {
                    (true, _) => DiskContent::Empty,
                    (_, true) => DiskContent::Old,
                    _ => DiskContent::Same,
                };
                for_each(&|replica| Action::PowerOn { replica, disk, crash_points: Vec::new() })
            }
            Self::Kill => for_each(&Action::Kill),
            Self::Pause => for_each(&Action::Pause),
            Self::Resume => for_each(&Action::Resume),
            Self::FailFlush => for_each(&Action::FailFlush),
            Self::FillDisk => for_each(&|replica| Action::SetDiskFull { replica, is_full: true }),
            Self::FreeDisk => for_each(&|replica| Action::SetDiskFull { replica, is_full: false }),
            Self::CorruptBlock => {
                for_each(&|replica| Action::CorruptBlock { replica, seed: random_seed })
            }
            Self::SaveDisk => for_each(&Action::SaveDisk),
            Self::JumpClock { milliseconds } => {
                let forward = Duration::from_millis(milliseconds.into());
                for_each(&|replica| Action::JumpClock { replica, forward })
            }
            Self::Partition { .. }
            | Self::DegradeNetwork { .. }
            | Self::Drop { .. }
            | Self::RestoreNetwork => {
                let mut rules = deployment.get_status()?.swap_remove(0).network_rules;
                // Sending a counted rule again would reset its count.
                rules
                    .retain(|rule| rule.max_message_count.is_none() && !has_target(rule, replicas));
                vec![Action::SetNetworkRules([rules, self.build_rules(replicas)].concat())]
            }
        })
    }

    fn build_rules(&self, replicas: &[ReplicaId]) -> Vec<NetworkRule> {
        let mut rule = NetworkRule {
            from: EndpointSet::Replicas(replicas.to_vec()),
            loss_percent: 100,
            ..NetworkRule::default()
        };
        match *self {
            Self::Partition { one_way } => {
                rule.to = EndpointSet::ReplicasExcept(replicas.to_vec());
                if one_way {
                    return vec![rule];
                }
            }
            Self::DegradeNetwork { loss_percent, duplicate_percent, max_delay_ms } => {
                let max_delay = Duration::from_millis(max_delay_ms.into());
                rule = NetworkRule { loss_percent, duplicate_percent, max_delay, ..rule };
            }
            Self::Drop { ref message_type, count } => {
                rule.message_type = Some(message_type.clone());
                rule.max_message_count = Some(count);
                let incoming = NetworkRule {
                    from: EndpointSet::Clients,
                    to: rule.from.clone(),
                    ..rule.clone()
                };
                return vec![incoming, rule];
            }
            _ => return Vec::new(),
        }
        vec![NetworkRule { from: rule.to.clone(), to: rule.from.clone(), ..rule.clone() }, rule]
    }
}

fn has_target(rule: &NetworkRule, replicas: &[ReplicaId]) -> bool {
    [&rule.from, &rule.to].into_iter().any(|set| {
        matches!(set, EndpointSet::Replicas(targets) if targets.iter().any(|id| replicas.contains(id)))
    })
}
