//! The one vocabulary of faults for campaign files, scenario files and `flushline fault`.
//!
//! A [`Fault`] is both a TOML table and a command line: the key `max_delay_ms` is the option
//! `--max-delay-ms`. A scenario or an operator ends a fault with a [`Repair`], and a campaign ends it
//! after its duration. A new fault needs a variant, its arm in [`Fault::build_actions`], and a row in
//! `docs/spec/faults.md`.

mod entry;
mod network;

use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use flushline_dataset::{ConfigError, check_range};
use flushline_disk::Strategy;
use flushline_drive::{DriveFault, SectorDamage};
use flushline_faults::CrashPoint;
use flushline_protocol::{MAX_SHARD_COUNT, NetworkRule, ReplicaId, ShardId};
use flushline_workload::LoadRequest;
use serde::{Deserialize, Serialize};
use strum::{IntoEnumIterator, VariantNames};

pub use self::entry::{AwaitedState, FaultConfig, LoadBurst, Target};
pub use self::network::*;
use crate::config::SECONDS;
use crate::{Action, ClusterConfig, DiskContent, Trigger};

pub(crate) const PENDING_WRITES_TIMEOUT: Duration = Duration::from_secs(10);

// Variants without parameters have braces, because serde rejects unknown keys only for those.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Subcommand)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
#[derive(strum::Display, VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// Cut the power silently; each disk takes one crash state
    #[command(visible_alias = "power-off")]
    #[serde(alias = "power-off")]
    PowerLoss(PowerLoss),
    /// End the process with SIGKILL; the disk keeps its cache
    Kill {},
    /// Stop the process with SIGSTOP
    Pause {},
    /// Apply the crash barrier: no disk I/O, and no output other than refusals
    Freeze {
        /// Freeze on reaching a crash point: a name, PREFIX* or `any`
        #[arg(long, visible_alias = "at")]
        crash_point: Option<CrashPointPattern>,
        /// Only in a transaction that involves this shard
        #[arg(long, value_name = "SHARD", requires = "crash_point")]
        participant: Option<u16>,
    },
    /// Accept writes but complete no flush
    #[command(visible_alias = "stall-flush")]
    #[serde(alias = "stall-flush")]
    FlushStall {},
    /// Fail the next flush
    #[command(visible_alias = "fail-flush")]
    #[serde(alias = "fail-flush")]
    FlushFailure {
        /// As on Linux, the writes of the failed flush stay readable, and no later flush covers them
        #[arg(long)]
        #[serde(default)]
        drops_writes: bool,
    },
    /// Fail every write for lack of space
    #[command(visible_alias = "fill-disk")]
    #[serde(alias = "fill-disk")]
    DiskFull {},
    /// Fill the filesystem under the sparse disk, which keeps only the space that it has reserved
    #[command(visible_alias = "fill-host")]
    #[serde(alias = "fill-host")]
    HostFull {},
    /// Damage one random sector that has been written
    CorruptBlock {},
    /// Invert one bit, preferably of a sector that was read recently
    #[command(visible_alias = "flip-bit")]
    #[serde(alias = "flip-bit")]
    BitFlip {},
    /// Fail the reads of one such sector until it is written again
    #[command(visible_alias = "fail-read")]
    #[serde(alias = "fail-read")]
    ReadError {},
    /// Accept reads but complete none
    #[command(visible_alias = "block-reads")]
    #[serde(alias = "block-reads")]
    BlockedRead {},
    /// Lose all messages between the targets, as one group, and the other servers
    Partition(Links),
    /// Lose, duplicate and delay the targets' messages; by default 5% are lost
    LossyNetwork(Degradation),
    /// Like `lossy-network`, but by default no message is lost
    DegradeNetwork(Degradation),
    /// Cut a seeded choice of the targets' links, half of them in one direction only
    CutLinks(LinkCut),
    /// Lose the next messages of each given type that a replica sends, or receives from a client
    Drop(MessageLoss),
    /// Deliver the next message of one type twice, each copy after a random delay
    Duplicate(MessageDuplication),
    /// Delay every message of the given types, so that others overtake it
    Delay(MessageDelay),
    /// Move the clock of the server's timers forward
    JumpClock { milliseconds: u32 },
    /// Like `jump-clock`, and also skew the wall clocks of half the clients of a running load
    ClockJump {
        /// [default: 10]
        #[arg(long, value_name = "SECONDS")]
        jump_s: Option<f64>,
    },
    /// Add empty shards to the cluster; the targets do not matter
    AddShards { added_shards: u16 },

    // These are sequences of other faults, which only the scheduler of a campaign runs.
    #[command(skip)]
    DeposedLeader { affects_clients: Option<bool> },
    #[command(skip)]
    DivergentLog {
        #[serde(default)]
        disk: DiskContent,
        pause_s: Option<f64>,
    },
    #[command(skip)]
    RandomSequence {
        length: u16,
        #[serde(default)]
        damages_sectors: bool,
        #[serde(default)]
        disk: DiskContent,
    },
    #[command(skip)]
    ClientDeath {},
    #[command(skip)]
    ClientPause {},
    #[command(skip)]
    ClientEviction { max_client_id: NonZeroU32 },
    #[command(skip)]
    NodeFence { max_node: std::num::NonZeroU16 },
    #[command(skip)]
    AdminRequests {},
    #[command(skip)]
    TransferLeadership {},
    #[command(skip)]
    RollingRestart {},
    #[command(skip)]
    ReplaceReplica {},
    #[command(skip)]
    LogGap {},
    #[command(skip)]
    AbandonedHistory {},
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct PowerLoss {
    /// Which pending writes survive [default: drawn from the seed]
    #[arg(long, value_name = "NAME", value_parser = build_strategy_parser())]
    pub strategy: Option<Strategy>,
    /// [default: random]
    #[arg(long, value_name = "N")]
    #[serde(skip)]
    pub seed: Option<u64>,
    /// First wait, for at most 10 s, until the first replica has this many pending writes
    #[arg(long, value_name = "N")]
    pub pending_writes: Option<u64>,

    // The steps around the power loss. A scenario writes each as a line of its own.
    /// The processes are killed and restarted this long before the power loss.
    #[arg(skip)]
    pub kill_s: Option<f64>,
    #[arg(skip)]
    pub freeze_s: Option<f64>,
    #[arg(skip)]
    pub crash_point: Option<CrashPointPattern>,
    /// The entry stands for one entry per point that `crash_point` matches.
    #[arg(skip)]
    pub each_crash_point: Option<bool>,
    #[arg(skip)]
    pub disk: Option<DiskContent>,
    /// One machine returns this long after the others, and `disk` applies to one other machine.
    #[arg(skip)]
    pub late_machine_s: Option<f64>,
    #[arg(skip)]
    pub lost_machine: Option<LostMachine>,
}

/// One machine never returns from a power loss, and the agents of the others replace its members.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostMachine {
    /// As for `cluster configure --rebuild-delay`.
    pub rebuild_delay_s: NonZeroU32,
}

/// A command that ends a [`Fault`], or prepares its end.
#[derive(Clone, Debug, clap::Subcommand, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Repair {
    /// Start a process after `power-loss` or `kill`
    PowerOn {
        /// The disk with which the replica returns
        #[arg(long, value_enum, default_value_t, group = "content")]
        #[arg(default_value_ifs([("empty_disk", "true", "empty"), ("old_disk", "true", "old")]))]
        disk: DiskContent,
        /// Short for --disk empty
        #[arg(long, group = "content")]
        empty_disk: bool,
        /// Short for --disk old
        #[arg(long, group = "content")]
        old_disk: bool,
        /// Freeze on reaching a crash point, which may be one of recovery
        #[arg(long, value_name = "CRASH_POINT")]
        freeze_at: Option<CrashPointPattern>,
    },
    /// Keep the durable content for `power-on --disk old`
    SaveDisk,
    /// End `pause`
    Resume,
    /// End `freeze`
    Thaw,
    /// End `flush-stall`
    ResumeFlush,
    /// End `blocked-read`
    ResumeReads,
    /// End `disk-full` or `host-full`
    FreeDisk,
    /// End every network fault that names one of these replicas
    RestoreNetwork,
}

/// A line of a scenario, or the arguments of `flushline fault`.
#[derive(Clone, Debug, clap::Subcommand, strum::Display)]
pub enum FaultCommand {
    #[command(flatten)]
    #[strum(transparent)]
    Start(Fault),
    #[command(flatten)]
    #[strum(transparent)]
    End(Repair),
}

/// Where one occurrence of a fault applies.
#[derive(Clone, Copy)]
pub struct FaultScope<'a> {
    pub cluster: ClusterConfig,
    /// Not empty.
    pub targets: &'a [ReplicaId],
    /// Decides every random choice of the fault.
    pub seed: u64,
}

impl FaultScope<'_> {
    fn derive_seed(self, replica: ReplicaId) -> u64 {
        flushline_random::derive_seed(self.seed, replica.index.0.into())
    }

    fn map_drives(self, fault: DriveFault) -> Vec<Action> {
        self.map_targets(|replica| Action::Drive(replica, fault))
    }

    fn damage_sectors(self, damage: SectorDamage) -> Vec<Action> {
        let build_fault = |seed| DriveFault::DamageSector { damage, sector: None, seed };
        self.map_targets(|replica| Action::Drive(replica, build_fault(self.derive_seed(replica))))
    }

    fn map_targets(self, build_action: impl Fn(ReplicaId) -> Action) -> Vec<Action> {
        self.targets.iter().copied().map(build_action).collect()
    }
}

impl Fault {
    /// Returns the actions that start the fault. A network fault has [rules](Self::build_rules)
    /// instead.
    pub fn build_actions(&self, scope: FaultScope) -> Vec<Action> {
        match *self {
            Self::PowerLoss(ref loss) => vec![Action::PowerOff {
                replicas: scope.targets.to_vec(),
                trigger: loss.pending_writes.map_or(Trigger::Now, |count| Trigger::PendingWrites {
                    count,
                    timeout: PENDING_WRITES_TIMEOUT,
                    is_required: false,
                }),
                strategy: loss.strategy,
                seed: loss.seed.unwrap_or(scope.seed),
            }],
            Self::Kill {} => scope.map_targets(Action::Kill),
            Self::Pause {} => scope.map_targets(Action::Pause),
            Self::Freeze { crash_point: None, .. } => scope.map_targets(Action::Freeze),
            Self::Freeze { crash_point: Some(ref pattern), participant } => {
                scope.map_targets(|replica| Action::ArmCrashPoints {
                    replica,
                    crash_points: pattern.list_points(),
                    participant: participant.map(ShardId),
                })
            }
            Self::FlushStall {} => scope.map_drives(DriveFault::StallFlushes),
            Self::FlushFailure { drops_writes: false } => {
                scope.map_drives(DriveFault::FailNextFlush)
            }
            Self::FlushFailure { drops_writes: true } => {
                scope.map_drives(DriveFault::FailNextFlushDroppingWrites)
            }
            Self::DiskFull {} => scope.map_drives(DriveFault::SetFull(true)),
            Self::CorruptBlock {} => {
                scope.map_drives(DriveFault::CorruptSector { seed: scope.seed })
            }
            Self::BitFlip {} => scope.damage_sectors(SectorDamage::FlippedBit),
            Self::ReadError {} => scope.damage_sectors(SectorDamage::Unreadable),
            Self::HostFull {} => scope.map_drives(DriveFault::FillHost),
            Self::BlockedRead {} => scope.map_drives(DriveFault::BlockReads),
            Self::JumpClock { milliseconds } => {
                let forward = Duration::from_millis(milliseconds.into());
                scope.map_targets(|replica| Action::JumpClock { replica, forward })
            }
            Self::ClockJump { jump_s } => {
                let milliseconds = (1000.0 * jump_s.unwrap_or(10.0)) as u32;
                let sign = if scope.seed.is_multiple_of(2) { 1 } else { -1 };
                let offset_ms = sign * i64::from(milliseconds);
                let skew = Action::Load(LoadRequest::SkewClocks { offset_ms });
                [Self::JumpClock { milliseconds }.build_actions(scope), vec![skew]].concat()
            }
            Self::ClientPause {} => {
                vec![Action::Load(LoadRequest::SetPaused { seed: scope.seed, is_paused: true })]
            }
            Self::AddShards { added_shards: count } => {
                vec![Action::AddShards { first: ShardId(scope.cluster.shards), count }]
            }
            Self::Partition(_)
            | Self::LossyNetwork(_)
            | Self::DegradeNetwork(_)
            | Self::CutLinks(_)
            | Self::Drop(_)
            | Self::Duplicate(_)
            | Self::Delay(_)
            | Self::DeposedLeader { .. }
            | Self::DivergentLog { .. }
            | Self::RandomSequence { .. }
            | Self::LogGap {}
            | Self::AbandonedHistory {}
            | Self::ClientDeath {}
            | Self::ClientEviction { .. }
            | Self::NodeFence { .. }
            | Self::AdminRequests {}
            | Self::TransferLeadership {}
            | Self::RollingRestart {}
            | Self::ReplaceReplica {} => Vec::new(),
        }
    }

    pub fn count_added_shards(&self) -> u16 {
        if let Self::AddShards { added_shards } = *self { added_shards } else { 0 }
    }

    pub fn validate(&self, cluster: ClusterConfig) -> Result<(), ConfigError> {
        match self {
            Self::PowerLoss(loss) => loss.validate(),
            Self::Freeze { crash_point: None, participant: Some(_) } => {
                reject_key("participant", "expected only together with crash_point")
            }
            Self::Freeze { participant: Some(shard), .. } => {
                check_range("participant", *shard, 0..=cluster.shards - 1)
            }
            Self::Partition(links) => links.validate(cluster),
            Self::LossyNetwork(degradation) | Self::DegradeNetwork(degradation) => {
                degradation.validate(cluster)
            }
            Self::CutLinks(LinkCut { links_percent, links }) => {
                check_range("links_percent", *links_percent, 1..=100)?;
                links.validate(cluster)
            }
            Self::Drop(loss) => check_message_types("message_types", &loss.message_types),
            Self::Delay(delay) => check_message_types("message_types", &delay.message_types),
            Self::Duplicate(duplication) => {
                check_message_types("message_type", std::slice::from_ref(&duplication.message_type))
            }
            Self::LogGap {} | Self::AbandonedHistory {} if cluster.replicas == 1 => {
                reject_key("kind", "expected only with 3 or 5 replicas")
            }
            Self::DivergentLog { pause_s, .. } => check_seconds("pause_s", *pause_s),
            Self::AddShards { added_shards } => {
                check_range("added_shards", *added_shards, 1..=MAX_SHARD_COUNT - cluster.shards)
            }
            Self::ClockJump { jump_s } => check_seconds("jump_s", *jump_s),
            _ => Ok(()),
        }
    }
}

impl PowerLoss {
    fn validate(&self) -> Result<(), ConfigError> {
        let crash_point = ("crash_point", self.crash_point.is_some());
        check_exclusive(&[
            ("pending_writes", self.pending_writes.is_some()),
            crash_point,
            ("freeze_s", self.freeze_s.is_some()),
        ])?;
        let lost_machine = ("lost_machine", self.lost_machine.is_some());
        check_exclusive(&[crash_point, ("disk", self.disk.is_some())])?;
        check_exclusive(&[lost_machine, ("disk", self.disk.is_some())])?;
        check_exclusive(&[
            lost_machine,
            ("late_machine_s", self.late_machine_s.is_some()),
            crash_point,
        ])?;
        if self.late_machine_s.is_some() && self.disk == Some(DiskContent::Foreign) {
            return reject_key("disk", "expected \"old\" or \"empty\" with late_machine_s");
        }
        check_seconds("late_machine_s", self.late_machine_s)?;
        if self.each_crash_point.is_some() && self.crash_point.is_none() {
            return reject_key("each_crash_point", "expected only together with crash_point");
        }
        check_seconds("freeze_s", self.freeze_s)?;
        check_seconds("kill_s", self.kill_s)
    }
}

impl FaultCommand {
    /// Whether it ends a fault, during which the roles of the replicas may have changed.
    pub fn ends_fault(&self) -> bool {
        matches!(self, Self::End(repair) if !matches!(repair, Repair::SaveDisk))
    }

    pub fn changes_network(&self, scope: FaultScope) -> bool {
        matches!(self.build_actions(scope, Vec::new())[..], [Action::SetNetworkRules(_)])
    }

    pub fn validate(&self, cluster: ClusterConfig) -> Result<(), String> {
        let Self::Start(fault) = self else { return Ok(()) };
        let format_error =
            |ConfigError { key, message }| format!("--{}: {message}", key.replace('_', "-"));
        fault.validate(cluster).map_err(format_error)
    }

    /// `rules` are the cluster's current network rules.
    pub fn build_actions(&self, scope: FaultScope, mut rules: Vec<NetworkRule>) -> Vec<Action> {
        match *self {
            Self::Start(ref fault) => match fault.build_rules(scope) {
                Some(added) => {
                    rules.retain(|rule| rule.id != added[0].id);
                    vec![Action::SetNetworkRules([rules, added].concat())]
                }
                None => fault.build_actions(scope),
            },
            Self::End(Repair::PowerOn { disk, ref freeze_at, .. }) => {
                scope.map_targets(|replica| Action::PowerOn {
                    replica,
                    disk,
                    crash_points: freeze_at
                        .iter()
                        .flat_map(CrashPointPattern::list_points)
                        .collect(),
                })
            }
            Self::End(Repair::SaveDisk) => scope.map_drives(DriveFault::SaveImage),
            Self::End(Repair::Resume) => scope.map_targets(Action::Resume),
            Self::End(Repair::Thaw) => {
                scope.targets.iter().copied().flat_map(Action::list_thaw_actions).collect()
            }
            Self::End(Repair::ResumeFlush) => scope.map_drives(DriveFault::ResumeFlushes),
            Self::End(Repair::ResumeReads) => scope.map_drives(DriveFault::ResumeReads),
            Self::End(Repair::FreeDisk) => scope.map_drives(DriveFault::SetFull(false)),
            Self::End(Repair::RestoreNetwork) => {
                rules.retain(|rule| !names_replica(rule, scope.targets));
                vec![Action::SetNetworkRules(rules)]
            }
        }
    }
}

/// A name, a prefix followed by `*`, or `any`. It matches at least one crash point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CrashPointPattern(String);

impl CrashPointPattern {
    pub fn list_points(&self) -> Vec<CrashPoint> {
        CrashPoint::find_matches(&self.0)
    }
}

impl FromStr for CrashPointPattern {
    type Err = String;

    fn from_str(pattern: &str) -> Result<Self, String> {
        if CrashPoint::find_matches(pattern).is_empty() {
            let names = CrashPoint::iter().map(<&str>::from).collect::<Vec<_>>().join(", ");
            return Err(format!("`{pattern}` is not `any` and matches none of {names}"));
        }
        Ok(Self(pattern.to_owned()))
    }
}

impl TryFrom<String> for CrashPointPattern {
    type Error = String;

    fn try_from(pattern: String) -> Result<Self, String> {
        pattern.parse()
    }
}

fn build_strategy_parser() -> impl TypedValueParser<Value = Strategy> {
    PossibleValuesParser::new(Strategy::VARIANTS).try_map(|name| name.parse::<Strategy>())
}

fn check_seconds(key: &str, value: Option<f64>) -> Result<(), ConfigError> {
    check_range(key, value.unwrap_or_default(), SECONDS)
}

/// Each element is a key, and whether it is set.
fn check_exclusive(keys: &[(&str, bool)]) -> Result<(), ConfigError> {
    let mut set_keys = keys.iter().filter(|(_, is_set)| *is_set);
    match (set_keys.next(), set_keys.next()) {
        (Some((key, _)), Some((other, _))) => {
            reject_key(key, format!("expected only without {other}"))
        }
        _ => Ok(()),
    }
}

fn reject_key(key: &str, message: impl Into<String>) -> Result<(), ConfigError> {
    Err(ConfigError { key: key.to_owned(), message: message.into() })
}
