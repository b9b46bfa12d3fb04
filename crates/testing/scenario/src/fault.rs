//! The faults that scenario files and `flushline fault` accept, and the actions that they stand for.

use std::str::FromStr;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use flushline_campaign::{Action, DiskContent, Trigger};
use flushline_disk::Strategy;
use flushline_faults::CrashPoint;
use flushline_protocol::{EndpointSet, MessageRef, NetworkRule, ReplicaId, ShardId};
use strum::{IntoEnumIterator, VariantNames};

const PENDING_WRITES_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, clap::Subcommand, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// Accept writes but complete no flush
    StallFlush,
    /// End `stall-flush`
    ResumeFlush,
    /// Apply the crash barrier: no disk I/O, and no output other than refusals
    Freeze {
        /// Freeze on reaching a crash point: a name, PREFIX* or `any`
        #[arg(long, value_name = "CRASH_POINT")]
        at: Option<CrashPointPattern>,
        /// Only in a transaction that involves this shard
        #[arg(long, value_name = "SHARD", requires = "at")]
        participant: Option<u16>,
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
        /// First wait, for at most 10 s, until the first replica has this many pending writes
        #[arg(long, value_name = "N")]
        pending_writes: Option<u64>,
    },
    /// Start a process after `power-off` or `kill`
    PowerOn {
        /// Return with an erased disk
        #[arg(long, conflicts_with = "old_disk")]
        empty_disk: bool,
        /// Return with the disk as of `save-disk`, or else as of `cluster up`
        #[arg(long)]
        old_disk: bool,
        /// Freeze on reaching a crash point, which may be one of recovery
        #[arg(long, value_name = "CRASH_POINT")]
        freeze_at: Option<CrashPointPattern>,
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
    /// Lose all messages between the targets, as one group, and the other replicas
    Partition {
        /// Lose only outgoing messages
        #[arg(long)]
        one_way: bool,
        /// Lose only incoming messages
        #[arg(long, conflicts_with = "one_way")]
        inbound: bool,
        /// Lose the messages of clients too
        #[arg(long)]
        clients: bool,
        /// Leave the links with other shards intact
        #[arg(long)]
        within_shard: bool,
    },
    /// Lose, duplicate and delay messages in both directions
    DegradeNetwork {
        #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u8).range(..=100))]
        loss_percent: u8,
        #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u8).range(..=100))]
        duplicate_percent: u8,
        #[arg(long, value_name = "N", default_value_t = 0)]
        max_delay_ms: u16,
        /// Leave the connections of clients intact
        #[arg(long)]
        peers_only: bool,
    },
    /// Lose the next messages of each given type that a replica sends, or receives from a client
    Drop {
        #[arg(required = true, value_name = "MESSAGE_TYPE")]
        #[arg(value_parser = PossibleValuesParser::new(MessageRef::list_type_names()))]
        message_types: Vec<String>,
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: u32,
    },
    /// Deliver the next message of one type twice, each copy after a random delay
    Duplicate {
        #[arg(value_parser = PossibleValuesParser::new(MessageRef::list_type_names()))]
        message_type: String,
        #[arg(long, value_name = "N", default_value_t = 0)]
        max_delay_ms: u16,
    },
    /// End `partition`, `degrade-network`, `drop` and `duplicate`
    RestoreNetwork,
}

#[derive(Clone)]
pub struct CrashPointPattern(pub(crate) Vec<CrashPoint>);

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

fn build_strategy_parser() -> impl TypedValueParser<Value = Strategy> {
    PossibleValuesParser::new(Strategy::VARIANTS).try_map(|name| name.parse::<Strategy>())
}

impl Fault {
    /// Whether it ends another fault.
    pub fn is_recovery(&self) -> bool {
        use Fault::{FreeDisk, PowerOn, RestoreNetwork, Resume, ResumeFlush, Thaw};
        matches!(self, ResumeFlush | Thaw | PowerOn { .. } | Resume | FreeDisk | RestoreNetwork)
    }

    pub fn is_network_fault(&self) -> bool {
        matches!(self, Self::RestoreNetwork) || !self.build_rules(&[]).is_empty()
    }

    /// `rules` are the cluster's current ones, which only a network fault needs. It replaces those
    /// that target `replicas`, and all that are counted.
    pub fn build_actions(
        &self,
        replicas: &[ReplicaId],
        mut rules: Vec<NetworkRule>,
        random_seed: u64,
    ) -> Vec<Action> {
        let for_each =
            |build: &dyn Fn(ReplicaId) -> Action| replicas.iter().copied().map(build).collect();
        match *self {
            Self::StallFlush => for_each(&Action::StallFlush),
            Self::ResumeFlush => for_each(&Action::ResumeFlush),
            Self::Freeze { at: None, .. } => for_each(&Action::Freeze),
            Self::Freeze { at: Some(ref pattern), participant } => {
                for_each(&|replica| Action::ArmCrashPoints {
                    replica,
                    crash_points: pattern.0.clone(),
                    participant: participant.map(ShardId),
                })
            }
            Self::Thaw => for_each(&Action::Thaw),
            Self::PowerOff { strategy, seed, pending_writes } => {
                let trigger = pending_writes.map_or(Trigger::Now, |count| Trigger::PendingWrites {
                    count,
                    timeout: PENDING_WRITES_TIMEOUT,
                });
                let (replicas, seed) = (replicas.to_vec(), seed.unwrap_or(random_seed));
                vec![Action::PowerOff { replicas, trigger, strategy, seed }]
            }
            Self::PowerOn { empty_disk, old_disk, ref freeze_at } => {
                let disk = match (empty_disk, old_disk) {
                    (true, _) => DiskContent::Empty,
                    (_, true) => DiskContent::Old,
                    _ => DiskContent::Same,
                };
                let points = freeze_at.as_ref().map_or(&[][..], |pattern| &pattern.0);
                for_each(&|replica| Action::PowerOn { replica, disk, crash_points: points.into() })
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
            | Self::Duplicate { .. }
            | Self::RestoreNetwork => {
                // Sending a counted rule again would reset its count.
                rules
                    .retain(|rule| rule.max_message_count.is_none() && !has_target(rule, replicas));
                vec![Action::SetNetworkRules([rules, self.build_rules(replicas)].concat())]
            }
        }
    }

    fn build_rules(&self, replicas: &[ReplicaId]) -> Vec<NetworkRule> {
        let mut rule = NetworkRule {
            from: EndpointSet::Replicas(replicas.to_vec()),
            loss_percent: 100,
            ..NetworkRule::default()
        };
        match *self {
            Self::Partition { one_way, inbound, clients, within_shard } => {
                let build_peers = if within_shard {
                    EndpointSet::ShardPeers
                } else {
                    EndpointSet::ReplicasExcept
                };
                let mut peers = vec![build_peers(replicas.to_vec())];
                peers.extend(clients.then_some(EndpointSet::Clients));
                let outgoing = peers.into_iter().map(|to| NetworkRule { to, ..rule.clone() });
                let incoming = outgoing.clone().filter(|_| !one_way).map(reverse_rule);
                return incoming.chain(outgoing.filter(|_| !inbound)).collect();
            }
            Self::DegradeNetwork { loss_percent, duplicate_percent, max_delay_ms, peers_only } => {
                if peers_only {
                    rule.to = EndpointSet::ReplicasExcept(Vec::new());
                }
                let max_delay = Duration::from_millis(max_delay_ms.into());
                rule = NetworkRule { loss_percent, duplicate_percent, max_delay, ..rule };
            }
            Self::Drop { ref message_types, count } => {
                let build_rules = |name| build_typed_rules(rule.clone(), name, count);
                return message_types.iter().map(String::as_str).flat_map(build_rules).collect();
            }
            Self::Duplicate { ref message_type, max_delay_ms } => {
                let max_delay = Duration::from_millis(max_delay_ms.into());
                rule = NetworkRule { loss_percent: 0, duplicate_percent: 100, max_delay, ..rule };
                return build_typed_rules(rule, message_type, 1).into();
            }
            _ => return Vec::new(),
        }
        vec![reverse_rule(rule.clone()), rule]
    }
}

fn reverse_rule(rule: NetworkRule) -> NetworkRule {
    NetworkRule { from: rule.to, to: rule.from, ..rule }
}

/// Restricts `outgoing` to `count` messages of one type, and adds the same rule for requests.
fn build_typed_rules(
    mut outgoing: NetworkRule,
    message_type: &str,
    count: u32,
) -> [NetworkRule; 2] {
    outgoing.message_type = Some(message_type.to_owned());
    outgoing.max_message_count = Some(count);
    let to = outgoing.from.clone();
    [NetworkRule { from: EndpointSet::Clients, to, ..outgoing.clone() }, outgoing]
}

fn has_target(rule: &NetworkRule, replicas: &[ReplicaId]) -> bool {
    [&rule.from, &rule.to].into_iter().any(|set| {
        matches!(set, EndpointSet::Replicas(targets) if targets.iter().any(|id| replicas.contains(id)))
    })
}
