//! One `[[faults]]` entry of a campaign.

use std::fmt;

use flushline_dataset::{ConfigError, check_range};
use flushline_disk::Strategy;
use flushline_faults::CrashPoint;
use flushline_protocol::ShardId;
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use crate::config::{MILLISECONDS, PERCENT, SECONDS};
use crate::{Campaign, DiskContent};

const MAX_FAULT_COUNT: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    #[default]
    PowerLoss,
    Kill,
    Pause,
    Freeze,
    FlushStall,
    FlushFailure,
    DiskFull,
    CorruptBlock,
    Partition,
    LossyNetwork,
    DeposedLeader,
    ClockJump,
    ClientDeath,
    TransferLeadership,
    RollingRestart,
    ReplaceReplica,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Target {
    #[default]
    Leader,
    /// A follower; in a shard of one replica, that replica.
    Follower,
    /// The leader and the most advanced followers that complete a majority.
    Quorum,
    Shard,
    /// All replicas of two participants of a transaction.
    Transaction,
    /// The leader, and its successor once that has saved a mutation.
    LeaderThenSuccessor,
    Cluster,
    /// A seeded sample of `servers_percent` of all replicas.
    Servers,
    Machine,
    Domain,
}

/// Which messages of the targets a network fault affects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultConfig {
    pub kind: FaultKind,
    /// How `[require.faults]` refers to this entry.
    pub name: Option<String>,
    #[serde(default)]
    pub target: Target,
    pub count: Option<u32>,
    /// The shards among which the target is chosen.
    pub shards: Option<Vec<u16>>,
    pub servers_percent: Option<f64>,
    /// Puts the first occurrence on the timetable, counted from the start of the load.
    pub at_s: Option<f64>,
    pub every_s: Option<f64>,
    /// How long the fault lasts; by default `schedule.power_off_s`.
    pub duration_s: Option<f64>,
    /// Other faults may hit the same shards meanwhile.
    pub background: Option<bool>,

    pub flush_stall_s: Option<f64>,
    /// The targets' peers stall their flushes too, until the targets are frozen.
    pub stall_peers: Option<bool>,
    pub freeze_s: Option<f64>,
    /// The processes are killed and restarted this long before the power loss.
    pub kill_s: Option<f64>,
    pub crash_point: Option<String>,
    pub pending_writes: Option<u64>,
    pub strategy: Option<Strategy>,
    pub disk: Option<DiskContent>,
    /// The leader is powered off when the targets return.
    pub leader_down: Option<bool>,
    pub killed_clients: Option<u32>,

    pub direction: Option<Direction>,
    /// Whether a network fault also affects the targets' connections with clients.
    pub affects_clients: Option<bool>,
    /// A partition separates the targets only from the other replicas of their shards.
    pub within_shard: Option<bool>,
    pub loss_percent: Option<u8>,
    pub duplicate_percent: Option<u8>,
    pub max_delay_ms: Option<f64>,
    pub jump_s: Option<f64>,
}

const COMMON_KEYS: &[&str] =
    &["kind", "name", "target", "count", "shards", "servers_percent", "at_s", "every_s"];

const EXCLUSIVE_KEYS: [(&str, &str); 6] = [
    ("pending_writes", "crash_point"),
    ("pending_writes", "freeze_s"),
    ("crash_point", "freeze_s"),
    ("crash_point", "disk"),
    ("crash_point", "leader_down"),
    ("affects_clients", "within_shard"),
];

impl FaultKind {
    /// The keys that apply to this kind, besides [`COMMON_KEYS`].
    fn list_keys(self) -> &'static [&'static str] {
        match self {
            Self::PowerLoss => &[
                "duration_s",
                "flush_stall_s",
                "stall_peers",
                "freeze_s",
                "kill_s",
                "crash_point",
                "pending_writes",
                "strategy",
                "disk",
                "leader_down",
                "killed_clients",
            ],
            Self::Kill => &["duration_s", "flush_stall_s"],
            Self::Freeze => &["duration_s", "flush_stall_s", "stall_peers", "killed_clients"],
            Self::FlushStall => &["duration_s", "background", "killed_clients"],
            Self::Pause => &["duration_s", "background"],
            Self::FlushFailure | Self::DiskFull | Self::RollingRestart | Self::ReplaceReplica => {
                &["duration_s"]
            }
            Self::DeposedLeader => &["duration_s", "affects_clients"],
            Self::CorruptBlock => &["duration_s", "leader_down"],
            Self::Partition => {
                &["duration_s", "background", "direction", "affects_clients", "within_shard"]
            }
            Self::LossyNetwork => &[
                "duration_s",
                "background",
                "direction",
                "affects_clients",
                "loss_percent",
                "duplicate_percent",
                "max_delay_ms",
            ],
            Self::ClockJump => &["duration_s", "background", "jump_s"],
            Self::ClientDeath => &["background", "killed_clients"],
            Self::TransferLeadership => &[],
        }
    }
}

impl FaultConfig {
    pub fn occurrence_count(&self) -> u32 {
        self.count.unwrap_or(1)
    }

    pub(crate) fn is_background(&self) -> bool {
        self.background == Some(true)
    }

    pub(crate) fn is_candidate(&self, shard: ShardId) -> bool {
        self.shards.as_ref().is_none_or(|shards| shards.contains(&shard.0))
    }

    /// A planned transfer is no failover, and a background fault would count those of others.
    pub(crate) fn can_cause_failover(&self) -> bool {
        use FaultKind::*;
        !self.is_background()
            && !matches!(
                self.kind,
                TransferLeadership | RollingRestart | ReplaceReplica | ClientDeath
            )
    }

    /// The failovers without which an attempt that hits a leader is ineffective.
    pub(crate) fn count_failovers_per_leader(&self) -> u64 {
        match (self.kind, self.target) {
            (_, Target::LeaderThenSuccessor) => 2,
            (FaultKind::PowerLoss | FaultKind::Kill, _) => 1,
            _ => 0,
        }
    }

    /// Returns the keys that are set and specific to the kind, with their values.
    fn list_parameters(&self) -> impl Iterator<Item = (String, toml::Value)> + use<> {
        let table = toml::Table::try_from(self).expect("a fault is a TOML table");
        table.into_iter().filter(|(key, _)| !COMMON_KEYS.contains(&key.as_str()))
    }

    pub(crate) fn validate(&self, section: &str, campaign: &Campaign) -> Result<(), ConfigError> {
        let qualify_key =
            |error: ConfigError| ConfigError { key: format!("{section}.{}", error.key), ..error };
        self.check_combination(campaign)
            .and_then(|()| self.check_values(campaign))
            .map_err(qualify_key)
    }

    fn check_combination(&self, campaign: &Campaign) -> Result<(), ConfigError> {
        let accepted = self.kind.list_keys();
        let parameters: Vec<_> = self.list_parameters().map(|(key, _)| key).collect();
        if let Some(key) = parameters.iter().find(|key| !accepted.contains(&key.as_str())) {
            let keys = [COMMON_KEYS, accepted].concat().join(", ");
            return reject_key(key, format!("kind \"{}\" accepts only {keys}", self.kind));
        }
        if self.servers_percent.is_some() != (self.target == Target::Servers) {
            return reject_key("servers_percent", "expected if and only if target is \"servers\"");
        }
        if self.every_s.is_some() && self.at_s.is_none() {
            return reject_key("every_s", "expected only together with at_s");
        }
        let is_set = |key: &str| parameters.iter().any(|name| name == key);
        for (key, other) in EXCLUSIVE_KEYS {
            if is_set(key) && is_set(other) {
                return reject_key(key, format!("expected only without {other}"));
            }
        }
        let is_freeze = self.kind == FaultKind::Freeze || is_set("freeze_s");
        if is_set("stall_peers") && !(is_freeze && is_set("flush_stall_s")) {
            return reject_key("stall_peers", "expected only with flush_stall_s before a freeze");
        }
        if self.leader_down == Some(true) && self.target != Target::Follower {
            return reject_key("leader_down", "expected only with target \"follower\"");
        }
        if self.target == Target::LeaderThenSuccessor && self.kind != FaultKind::PowerLoss {
            return reject_key("target", "\"leader-then-successor\" needs kind \"power-loss\"");
        }
        if self.kind == FaultKind::DeposedLeader && self.target != Target::Transaction {
            return reject_key("target", "kind \"deposed-leader\" needs target \"transaction\"");
        }
        let candidates = campaign.cluster.list_shards().filter(|&shard| self.is_candidate(shard));
        if self.target == Target::Transaction && candidates.count() < 2 {
            return reject_key("target", "\"transaction\" needs at least 2 shards to choose from");
        }
        Ok(())
    }

    fn check_values(&self, campaign: &Campaign) -> Result<(), ConfigError> {
        check_range("count", self.occurrence_count(), 0..=MAX_FAULT_COUNT)?;
        if self.shards.as_ref().is_some_and(Vec::is_empty) {
            return reject_key("shards", "expected at least one shard, found an empty list");
        }
        for &shard in self.shards.iter().flatten() {
            check_range("shards", shard, 0..=campaign.cluster.shards - 1)?;
        }
        for (key, value, accepted) in [
            ("servers_percent", self.servers_percent, PERCENT),
            ("loss_percent", self.loss_percent.map(f64::from), PERCENT),
            ("duplicate_percent", self.duplicate_percent.map(f64::from), PERCENT),
            ("at_s", self.at_s, SECONDS),
            ("every_s", self.every_s, SECONDS),
            ("duration_s", self.duration_s, SECONDS),
            ("flush_stall_s", self.flush_stall_s, SECONDS),
            ("freeze_s", self.freeze_s, SECONDS),
            ("kill_s", self.kill_s, SECONDS),
            ("jump_s", self.jump_s, SECONDS),
            ("max_delay_ms", self.max_delay_ms, MILLISECONDS),
        ] {
            check_range(key, value.unwrap_or_default(), accepted)?;
        }
        check_range("killed_clients", self.killed_clients.unwrap_or(0), 0..=campaign.load.clients)?;
        match &self.crash_point {
            Some(pattern) if CrashPoint::find_matches(pattern).is_empty() => {
                let names = CrashPoint::iter().map(<&str>::from).collect::<Vec<_>>().join(", ");
                let accepted = format!("\"any\", a prefix followed by *, or one of {names}");
                reject_key("crash_point", format!("expected {accepted}; found \"{pattern}\""))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for FaultConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} target={}", self.kind, self.target)?;
        self.list_parameters().try_for_each(|(key, value)| match value.as_str() {
            Some(text) => write!(formatter, " {key}={text}"),
            None => write!(formatter, " {key}={value}"),
        })
    }
}

fn reject_key(key: &str, message: impl Into<String>) -> Result<(), ConfigError> {
    Err(ConfigError { key: key.to_owned(), message: message.into() })
}
