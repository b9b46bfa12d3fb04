//! One `[[faults]]` entry of a campaign: a [`Fault`], and where and when it occurs.

use std::fmt;
use std::time::Duration;

use flushline_dataset::{ConfigError, check_range};
use flushline_protocol::ShardId;
use flushline_random::Random;
use flushline_workload::MAX_OPS_PER_S;
use serde::{Deserialize, Serialize};

use super::{CrashPointPattern, Fault, PowerLoss, check_seconds, reject_key};
use crate::config::PERCENT;
use crate::{Campaign, DiskContent};

const MAX_FAULT_COUNT: u32 = 1_000_000;
/// The keys that the description of one occurrence does not list as parameters.
const SCHEDULING_KEYS: &[&str] =
    &["kind", "name", "target", "count", "shards", "servers_percent", "at_s", "every_s"];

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
    /// A witness; in a shard without one, the same as `Follower`.
    Witness,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultConfig {
    /// Takes all keys that are not listed here, and rejects the unknown ones.
    #[serde(flatten)]
    pub kind: Fault,
    /// How `[require.faults]` refers to this entry.
    pub name: Option<String>,
    #[serde(default)]
    pub target: Target,
    pub count: Option<u32>,
    /// The shards among which the target is chosen.
    pub shards: Option<Vec<u16>>,
    pub servers_percent: Option<f64>,
    /// When the first occurrence is due, counted from the start of the load.
    pub at_s: Option<f64>,
    pub every_s: Option<f64>,
    /// The fault starts after all others. It is added to any sample of them that is not empty.
    pub runs_last: Option<bool>,
    /// How long the fault lasts; by default `schedule.power_off_s`.
    pub duration_s: Option<f64>,
    /// `duration_s` and `every_s` vary uniformly by up to this much.
    pub jitter_percent: Option<f64>,
    /// Other faults may hit the same shards meanwhile.
    pub background: Option<bool>,
    /// If false, the service must mask the fault: the checker is not told of it.
    pub excuses_timeouts: Option<bool>,
    /// The targets complete no flush from this long before the fault.
    pub flush_stall_s: Option<f64>,
    /// The targets' peers stall their flushes too, until the targets are frozen.
    pub stall_peers: Option<bool>,
    /// The leader is powered off when the targets return.
    pub leader_down: Option<bool>,
    /// The replacement of a random member of each shard starts shortly before the fault.
    pub replaces_member: Option<bool>,
    pub killed_clients: Option<u32>,
    pub load_burst: Option<LoadBurst>,
    pub wait_for: Option<AwaitedState>,
    /// How long the fault waits for `wait_for`, a crash point or pending writes.
    pub trigger_timeout_s: Option<f64>,
}

/// Load that is added when a fault starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadBurst {
    pub ops_per_s: u32,
    pub duration_s: f64,
    /// It starts when the fault ends instead, so that it meets the recovery.
    #[serde(default)]
    pub at_end: bool,
}

/// The minimums that a fault waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AwaitedState {
    /// Requests that wait on one target, for any reason.
    pub waiters: u64,
    pub in_doubt: u64,
    pub lock_chain_depth: u32,
    /// Clients whose fsync the freeze has parked. The fault waits for them while it is frozen.
    pub parked_waiters: u64,
    /// Another replica of the shard is erased, and is in the middle of receiving a snapshot.
    pub rebuild: bool,
}

impl From<Fault> for FaultConfig {
    fn from(kind: Fault) -> Self {
        let table = toml::Table::try_from(kind).expect("a fault is a TOML table");
        table.try_into().expect("all other keys are optional")
    }
}

impl FaultConfig {
    /// Returns one entry for each matching point if `each_crash_point` is set, and else this one.
    pub(crate) fn expand_crash_points(&self) -> Vec<Self> {
        let loss = self.get_power_loss();
        let Some(pattern) =
            loss.crash_point.as_ref().filter(|_| loss.each_crash_point == Some(true))
        else {
            return vec![self.clone()];
        };
        let entries = pattern.list_points().into_iter().map(|point| {
            let crash_point = Some(CrashPointPattern(point.to_string()));
            let loss = PowerLoss { crash_point, each_crash_point: None, ..loss.clone() };
            Self { kind: Fault::PowerLoss(loss), ..self.clone() }
        });
        entries.collect()
    }

    /// Adds the steps that precede and follow the fault to its `duration`.
    pub(crate) fn sum_durations(&self, duration: Duration) -> Duration {
        let loss = self.get_power_loss();
        let steps_s = [self.flush_stall_s, loss.kill_s, loss.freeze_s, loss.late_machine_s];
        duration + steps_s.into_iter().flatten().map(Duration::from_secs_f64).sum::<Duration>()
    }

    pub(crate) fn get_trigger_timeout(&self) -> Option<Duration> {
        self.trigger_timeout_s.map(Duration::from_secs_f64)
    }

    /// Varies `seconds` by up to `jitter_percent`.
    pub fn apply_jitter(&self, seconds: f64, random: &mut Random) -> Duration {
        let deviation =
            self.jitter_percent.map(|percent| percent * (2.0 * random.sample_fraction() - 1.0));
        Duration::from_secs_f64(seconds * (1.0 + deviation.unwrap_or(0.0) / 100.0))
    }

    pub fn occurrence_count(&self) -> u32 {
        self.count.unwrap_or(1)
    }

    pub fn is_background(&self) -> bool {
        self.background == Some(true)
    }

    pub(crate) fn is_recorded(&self) -> bool {
        self.excuses_timeouts != Some(false)
    }

    pub fn is_last(&self) -> bool {
        self.runs_last == Some(true)
    }

    pub fn loses_machine(&self) -> bool {
        self.get_power_loss().lost_machine.is_some()
    }

    pub(crate) fn is_candidate(&self, shard: ShardId) -> bool {
        self.shards.as_ref().is_none_or(|shards| shards.contains(&shard.0))
    }

    /// Whether it transfers the leadership instead of making a leader fail.
    fn is_maintenance(&self) -> bool {
        use Fault::*;
        matches!(self.kind, TransferLeadership {} | RollingRestart {} | ReplaceReplica {})
    }

    fn spares_servers(&self) -> bool {
        use Fault::*;
        matches!(
            self.kind,
            ClientDeath {}
                | ClientEviction { .. }
                | NodeFence { .. }
                | AdminRequests {}
                | AddShards { .. }
        )
    }

    /// A planned transfer is no failover, and a background fault would count those of others.
    pub(crate) fn can_cause_failover(&self) -> bool {
        !self.is_background()
            && !self.is_maintenance()
            && !self.spares_servers()
            && self.kind != Fault::ClientPause {}
    }

    /// The failovers without which an attempt that hits a leader is ineffective.
    pub(crate) fn count_failovers_per_leader(&self) -> u64 {
        match (&self.kind, self.target) {
            (_, Target::LeaderThenSuccessor) => 2,
            (Fault::PowerLoss(_) | Fault::Kill {}, _) => 1,
            _ => 0,
        }
    }

    /// Returns the parameters of the power losses that are steps of this fault.
    pub(crate) fn get_power_loss(&self) -> PowerLoss {
        match &self.kind {
            Fault::PowerLoss(loss) => loss.clone(),
            _ => PowerLoss::default(),
        }
    }

    /// Returns the disk with which a minority of the targets returns.
    pub fn get_returned_disk(&self) -> DiskContent {
        match self.kind {
            Fault::DivergentLog { disk, .. } | Fault::RandomSequence { disk, .. } => disk,
            _ => self.get_power_loss().disk.unwrap_or_default(),
        }
    }

    pub(crate) fn validate(&self, section: &str, campaign: &Campaign) -> Result<(), ConfigError> {
        let qualify_key =
            |error: ConfigError| ConfigError { key: format!("{section}.{}", error.key), ..error };
        (self.kind.validate(campaign.cluster))
            .and_then(|()| self.check_combination())
            .and_then(|()| self.check_values(campaign))
            .map_err(qualify_key)
    }

    /// Rejects every key that would have no effect.
    pub fn check_combination(&self) -> Result<(), ConfigError> {
        use Fault::*;
        let Self { kind, target, .. } = self;
        let loss = self.get_power_loss();
        let needs_whole_shard =
            matches!(kind, DivergentLog { .. } | LogGap {} | AbandonedHistory {});
        let is_sequence = self.is_maintenance()
            || needs_whole_shard
            || matches!(kind, DeposedLeader { .. } | RandomSequence { .. });
        let is_instant = self.spares_servers() || *kind == TransferLeadership {};
        let is_freeze = matches!(kind, Freeze { .. }) || loss.freeze_s.is_some();
        let cuts_power = matches!(kind, PowerLoss(_) | CorruptBlock {});
        let keeps_state = self.spares_servers()
            || matches!(
                kind,
                Pause {}
                    | FlushStall {}
                    | BlockedRead {}
                    | HostFull {}
                    | Partition(_)
                    | LossyNetwork(_)
                    | DegradeNetwork(_)
                    | CutLinks(_)
                    | Drop(_)
                    | Duplicate(_)
                    | Delay(_)
                    | ClientPause {}
                    | JumpClock { .. }
                    | ClockJump { .. }
            );
        let state = self.wait_for.unwrap_or_default();
        let keeps_disks = keeps_state
            || matches!(kind, PowerLoss(_) | Kill {} | Freeze { .. })
                && loss.disk.is_none()
                && loss.crash_point.is_none()
                && self.leader_down.is_none();
        let has_no_preparation =
            is_sequence || is_instant || matches!(kind, BitFlip {} | ReadError {});
        const SITE_OUTAGE: &str = "target \"cluster\" and without shards or replaces_member";
        let is_site_outage =
            *target == Target::Cluster && self.shards.is_none() && self.replaces_member.is_none();
        let other_kind = &*format!("another kind than \"{kind}\"");
        // Each row has a key, whether it is invalid here, and what it needs.
        let rules = [
            ("wait_for", self.wait_for.is_some() && has_no_preparation, other_kind),
            ("wait_for.parked_waiters", state.parked_waiters > 0 && !is_freeze, "a freeze"),
            ("wait_for.rebuild", state.rebuild && !keeps_disks, "a fault that damages no disk"),
            ("every_s", self.every_s.is_some() && self.at_s.is_none(), "at_s"),
            ("runs_last", self.runs_last.is_some() && self.at_s.is_some(), "a fault without at_s"),
            ("duration_s", self.duration_s.is_some() && is_instant, other_kind),
            ("background", self.background.is_some() && !keeps_state, other_kind),
            ("killed_clients", self.killed_clients.is_some() && is_sequence, other_kind),
            ("flush_stall_s", self.flush_stall_s.is_some() && has_no_preparation, other_kind),
            (
                "stall_peers",
                self.stall_peers.is_some() && !(is_freeze && self.flush_stall_s.is_some()),
                "flush_stall_s before a freeze",
            ),
            (
                "replaces_member",
                self.replaces_member.is_some() && self.is_background(),
                "a fault that is not in the background",
            ),
            (
                "replaces_member",
                self.replaces_member.is_some() && matches!(kind, AddShards { .. }),
                other_kind,
            ),
            ("leader_down", self.leader_down.is_some() && !cuts_power, other_kind),
            (
                "leader_down",
                self.leader_down == Some(true)
                    && (*target != Target::Follower || loss.crash_point.is_some()),
                "target \"follower\" and without crash_point",
            ),
            (
                "target",
                *target == Target::LeaderThenSuccessor && !matches!(kind, PowerLoss(_)),
                "kind \"power-loss\"",
            ),
            (
                "kind",
                matches!(kind, DeposedLeader { .. }) && *target != Target::Transaction,
                "target \"transaction\"",
            ),
            ("late_machine_s", loss.late_machine_s.is_some() && !is_site_outage, SITE_OUTAGE),
            ("lost_machine", self.loses_machine() && !is_site_outage, SITE_OUTAGE),
            ("kind", needs_whole_shard && *target != Target::Shard, "target \"shard\""),
        ];
        match rules.into_iter().find(|(_, is_invalid, _)| *is_invalid) {
            Some((key, _, needed)) => reject_key(key, format!("expected only with {needed}")),
            None => Ok(()),
        }
    }

    /// These faults choose among the machines as they were at the start of the run.
    fn check_absent_machine(&self, campaign: &Campaign) -> Result<(), ConfigError> {
        let loss = self.get_power_loss();
        let key = match (loss.late_machine_s, loss.lost_machine) {
            (Some(_), _) => "late_machine_s",
            (_, Some(_)) => "lost_machine",
            _ => return Ok(()),
        };
        if campaign.replaces_members() || campaign.get_final_cluster() != campaign.cluster {
            return reject_key(key, "expected only in a campaign that adds no members or shards");
        }
        let others = campaign.faults.iter().filter(|other| !std::ptr::eq(*other, self));
        let is_last = others.clone().next().is_none()
            || self.is_last() && others.clone().all(|other| !other.is_last());
        if self.loses_machine() && !(is_last && self.occurrence_count() <= 1) {
            let message =
                "expected only with count = 1, in the only fault or the only one with runs_last";
            return reject_key(key, message);
        }
        Ok(())
    }

    fn check_values(&self, campaign: &Campaign) -> Result<(), ConfigError> {
        check_range("count", self.occurrence_count(), 0..=MAX_FAULT_COUNT)?;
        self.check_absent_machine(campaign)?;
        if self.shards.as_ref().is_some_and(Vec::is_empty) {
            return reject_key("shards", "expected at least one shard, found an empty list");
        }
        for &shard in self.shards.iter().flatten() {
            check_range("shards", shard, 0..=campaign.cluster.shards - 1)?;
        }
        let candidates = campaign.cluster.list_shards().filter(|&shard| self.is_candidate(shard));
        if self.target == Target::Transaction && candidates.count() < 2 {
            return reject_key("target", "\"transaction\" needs at least 2 shards to choose from");
        }
        if self.servers_percent.is_some() != (self.target == Target::Servers) {
            return reject_key("servers_percent", "expected if and only if target is \"servers\"");
        }
        check_range("servers_percent", self.servers_percent.unwrap_or(0.0), PERCENT)?;
        check_range("jitter_percent", self.jitter_percent.unwrap_or(0.0), PERCENT)?;
        check_seconds("trigger_timeout_s", self.trigger_timeout_s)?;
        if let Some(burst) = self.load_burst {
            check_range("load_burst.ops_per_s", burst.ops_per_s.into(), 0.0..=MAX_OPS_PER_S)?;
            check_seconds("load_burst.duration_s", Some(burst.duration_s))?;
        }
        check_seconds("at_s", self.at_s)?;
        check_seconds("every_s", self.every_s)?;
        check_seconds("duration_s", self.duration_s)?;
        check_seconds("flush_stall_s", self.flush_stall_s)?;
        check_range("killed_clients", self.killed_clients.unwrap_or(0), 0..=campaign.load.clients)
    }
}

impl fmt::Display for FaultConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} target={}", self.kind, self.target)?;
        let mut parameters = toml::Table::try_from(self).expect("a fault is a TOML table");
        parameters.retain(|key, _| !SCHEDULING_KEYS.contains(&key));
        parameters.iter().try_for_each(|(key, value)| match value.as_str() {
            Some(text) => write!(formatter, " {key}={text}"),
            None => write!(formatter, " {key}={value}"),
        })
    }
}
