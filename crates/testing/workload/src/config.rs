//! The `[load]` and `[[phases]]` sections of a campaign. `docs/spec/workload.md` is their reference.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_client_core::LeasePolicy;
use flushline_dataset::{ConfigError, check_percent_sum, check_range};
use flushline_protocol::JobTag;
use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

use crate::HotSets;

pub const MAX_CLIENT_COUNT: u32 = 1_000_000;
pub const MAX_OPS_PER_S: f64 = 100_000_000.0;
const MAX_DURATION_S: f64 = 1_000_000.0;
const MAX_HOT_DIRECTORY_COUNT: u32 = 100_000;
const MAX_TRACKED_ENTRIES: u32 = 10_000_000;
const MAX_CHAIN_DEPTH: u32 = 256;
const MAX_GROUP_COUNT: usize = 64;
const MAX_WORKER_COUNT: u32 = 100_000;

/// The default is a light load with the nightly mix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct LoadConfig {
    #[default(32)]
    pub clients: u32,
    #[default(ConnectionMode::PerClient)]
    pub connections: ConnectionMode,
    #[default(LeaseMode::OnRepeat)]
    pub leases: LeaseMode,
    /// The mean rate of Poisson arrivals, over all clients.
    #[default(1000.0)]
    pub ops_per_s: f64,
    /// The skew over directories; 0 is uniform.
    #[default(0.99)]
    pub zipf_exponent: f64,
    /// Of single-shard mutations; the rest ask for provisional replies.
    #[default(20.0)]
    pub sync_percent: f64,
    /// Of rename, link, mkdir and rmdir.
    #[default(50.0)]
    pub cross_shard_percent: f64,
    /// Of rename.
    #[default(1.0)]
    pub directory_rename_percent: f64,
    /// Of lookup: the name does not exist.
    #[default(5.0)]
    pub negative_lookup_percent: f64,
    /// Of operations on a name: the name is one of a few per directory that all clients use.
    #[default(3.0)]
    pub conflict_percent: f64,
    /// Of arrivals: any operation by any caller, with arguments at and beyond their limits.
    pub random_call_percent: f64,
    /// Of random calls: an operation that only a mount sends.
    pub mount_call_percent: f64,
    /// Of random calls: a create with a layout, a size report or a truncation.
    pub data_call_percent: f64,
    /// Of the other random calls: one that sets, reads or inherits an ACL.
    pub acl_call_percent: f64,
    /// Of arrivals: an operation by path, in a tree that all clients change.
    pub path_percent: f64,
    /// Of arrivals: a read or an open in the few directories that all clients use at that time.
    pub popular_read_percent: f64,
    /// Of arrivals: a change of one of those directories, of its files or of its parent.
    pub popular_change_percent: f64,
    /// Of the mkdirs of path operations: the new directory is striped.
    pub striped_path_percent: f64,
    /// Of choices of a directory: the one directory that all clients share, striped over all shards.
    pub striped_directory_percent: f64,
    /// Of setattr and setxattr in a striped directory: a transaction changes the directory itself.
    #[default(0.005)]
    pub striped_change_percent: f64,
    /// Of mkdir: the new directory is striped.
    pub striped_mkdir_percent: f64,
    /// The new names in striped directories that sort by their stripe.
    pub stripe_skew_percent: f64,
    pub watching_clients: u32,
    /// The client nodes, numbered from 1, among which the clients are divided.
    pub nodes: u32,
    /// How many created files, directories and symlinks, each, a load process keeps addressing.
    #[default(1 << 16)]
    pub max_tracked_entries: u32,
    #[default(20.0)]
    pub operation_deadline_s: f64,
    #[default(build_default_mix())]
    pub mix_percent: BTreeMap<MixOperation, f64>,
    /// Of rename; the rest are independent renames.
    pub rename_pattern_percent: BTreeMap<RenamePattern, f64>,
    /// The wait-for edges that a `chain` pattern can form; it has one rename more.
    #[default(8)]
    pub chain_depth: u32,
    /// The size of the value that setxattr writes.
    #[default(16)]
    pub xattr_bytes: u32,
    pub hot_directories: HotSets,
    pub fsync_burst: Option<FsyncBurst>,
    /// The number of workers of each job.
    pub jobs: BTreeMap<Job, u32>,
    /// The job whose share of a leader the operations use. If it is empty, each uid is a job.
    #[default(JobTag::new("load").expect("it is short"))]
    pub job_tag: JobTag,
    /// How many paths each worker of [`Job::Resolve`] resolves.
    #[default(2000)]
    pub resolved_paths: u32,
    pub groups: Vec<GroupConfig>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ConnectionMode {
    PerClient,
    /// The clients of one process share connections.
    Shared,
    /// Each client is like a machine of its own: it shares no connection, credit or knowledge.
    Isolated,
}

/// The [`LeasePolicy`] of the clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LeaseMode {
    Never,
    /// Like the library.
    OnRepeat,
    /// Like a mount.
    Always,
}

impl From<LeaseMode> for LeasePolicy {
    fn from(mode: LeaseMode) -> Self {
        match mode {
            LeaseMode::Never => Self::Never,
            LeaseMode::OnRepeat => Self::OnRepeat,
            LeaseMode::Always => Self::Always,
        }
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum MixOperation {
    Lookup,
    LookupParent,
    Getattr,
    Readdir,
    Readlink,
    Getxattr,
    Listxattr,
    Statfs,
    Fsync,
    Setattr,
    Create,
    Mkdir,
    Symlink,
    Link,
    Unlink,
    Rmdir,
    Rename,
    Setxattr,
    Removexattr,
    Open,
    Close,
}

/// Operations that different clients issue at the same instant, so that their locks collide.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumCount,
    strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RenamePattern {
    /// Renames over consecutive shards, each of whose target is the source of the next.
    Chain,
    /// A chain that is issued from its last rename to its first, so that no link depends on a race.
    OrderedChain,
    /// `a` to `b` and `b` to `a`, on two shards.
    OppositeOrder,
    /// Two directories, each moved into the other.
    MutualAncestor,
    /// The removal of a directory, a create in it and a rename into it.
    RmdirRace,
}

/// Indexed by [`RenamePattern`].
pub type PatternCounts = [u64; <RenamePattern as strum::EnumCount>::COUNT];

/// Closed-loop work that a number of workers divide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Job {
    /// Reads every page of every leaf directory.
    List,
    /// Like `List`, and unlinks the files of each page.
    Delete,
    /// Adds hard links to one file until it has the maximum.
    Link,
    /// Nests directories until a move into the last one is too deep.
    Nest,
    /// Reads and acknowledges the changelog, as one consumer for each worker.
    Consume,
    /// Takes and releases file locks.
    Lock,
    /// Every worker resolves the same paths, half of which are missing, as at the start of a job.
    Resolve,
    /// Keeps small quotas at their limits, which the first worker changes.
    Quota,
}

/// Every `interval_s`, `clients` clients each make a provisional mutation, and call fsync
/// `delay_s` later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FsyncBurst {
    pub clients: u32,
    pub interval_s: f64,
    #[serde(default)]
    pub delay_s: f64,
    /// The shard of the mutations.
    #[serde(default)]
    pub shard: u16,
}

/// Defines the sections in which each of `$key` can replace that of `[load]`. Serde cannot flatten a
/// shared struct and still name the key of an error.
macro_rules! define_overriding_sections {
    ($($key:ident: $type:ty,)*) => {
        /// A period in which the given keys replace those of `[load]`, for the clients outside the
        /// groups. Phases run in order from the start of the load; after the last, `[load]` applies.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct PhaseConfig {
            #[serde(default)]
            pub name: String,
            pub duration_s: f64,
            $(pub $key: Option<$type>,)*
        }

        /// `clients` of the clients, for which the given keys replace those of `[load]`.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct GroupConfig {
            #[serde(default)]
            pub name: String,
            pub clients: u32,
            $(pub $key: Option<$type>,)*
        }

        impl LoadConfig {
            /// Returns the load during `phase`.
            pub fn apply_phase(&self, phase: &PhaseConfig) -> Self {
                let (load, phase) = (self.clone(), phase.clone());
                Self { $($key: phase.$key.map_or(load.$key, Into::into),)* ..load }
            }

            /// Returns the load of `group`. It inherits no key that would add operations.
            pub fn apply_group(&self, group: &GroupConfig) -> Self {
                let load = Self {
                    clients: group.clients,
                    ops_per_s: 0.0,
                    fsync_burst: None,
                    jobs: BTreeMap::new(),
                    ..self.exclude_groups()
                };
                load.apply_phase(&PhaseConfig { $($key: group.$key.clone(),)* ..Default::default() })
            }
        }
    };
}

define_overriding_sections! {
    ops_per_s: f64,
    zipf_exponent: f64,
    sync_percent: f64,
    cross_shard_percent: f64,
    directory_rename_percent: f64,
    negative_lookup_percent: f64,
    conflict_percent: f64,
    random_call_percent: f64,
    mount_call_percent: f64,
    data_call_percent: f64,
    acl_call_percent: f64,
    striped_directory_percent: f64,
    striped_change_percent: f64,
    striped_mkdir_percent: f64,
    stripe_skew_percent: f64,
    path_percent: f64,
    striped_path_percent: f64,
    popular_read_percent: f64,
    popular_change_percent: f64,
    mix_percent: BTreeMap<MixOperation, f64>,
    rename_pattern_percent: BTreeMap<RenamePattern, f64>,
    chain_depth: u32,
    xattr_bytes: u32,
    hot_directories: HotSets,
    fsync_burst: FsyncBurst,
    jobs: BTreeMap<Job, u32>,
    job_tag: JobTag,
}

fn build_default_mix() -> BTreeMap<MixOperation, f64> {
    use MixOperation::*;
    BTreeMap::from([
        (Lookup, 30.0),
        (Getattr, 36.0),
        (Readdir, 3.0),
        (Create, 11.0),
        (Setattr, 7.0),
        (Unlink, 6.0),
        (Rename, 3.0),
        (Mkdir, 1.0),
        (Rmdir, 0.5),
        (Link, 0.5),
        (Fsync, 2.0),
    ])
}

impl LoadConfig {
    /// Checks this section, and the load of each of `phases`, for a cluster of `shard_count` shards.
    pub fn validate(&self, phases: &[PhaseConfig], shard_count: u16) -> Result<(), ConfigError> {
        check_range("load.clients", self.clients, 1..=MAX_CLIENT_COUNT)?;
        check_range("load.watching_clients", self.watching_clients, 0..=self.clients)?;
        // The clients of a shared cache must be of one node.
        let max_node_count = match self.connections {
            ConnectionMode::Shared => 0,
            _ => self.clients.min(flushline_protocol::ClientNodeId::MAX_NUMBER),
        };
        check_range("load.nodes", self.nodes, 0..=max_node_count)?;
        let entry_counts = shard_count.into()..=MAX_TRACKED_ENTRIES;
        check_range("load.max_tracked_entries", self.max_tracked_entries, entry_counts)?;
        check_range(
            "load.operation_deadline_s",
            self.operation_deadline_s,
            0.001..=MAX_DURATION_S,
        )?;
        check_range("load.groups", self.groups.len(), 0..=MAX_GROUP_COUNT)?;
        // At least one client stays outside the groups.
        let mut available_count = self.clients - 1;
        for (index, group) in self.groups.iter().enumerate() {
            check_range(
                format!("load.groups.{index}.clients"),
                group.clients,
                1..=available_count,
            )?;
            available_count -= group.clients;
        }
        let ungrouped = self.exclude_groups();
        ungrouped.validate_traffic("load", shard_count)?;
        for (index, group) in self.groups.iter().enumerate() {
            self.apply_group(group)
                .validate_traffic(&format!("load.groups.{index}"), shard_count)?;
        }
        for (index, phase) in phases.iter().enumerate() {
            let section = format!("phases.{index}");
            check_range(format!("{section}.duration_s"), phase.duration_s, 0.001..=MAX_DURATION_S)?;
            ungrouped.apply_phase(phase).validate_traffic(&section, shard_count)?;
        }
        Ok(())
    }

    /// Returns the load of the clients outside the groups.
    pub fn exclude_groups(&self) -> Self {
        let grouped_count: u32 = self.groups.iter().map(|group| group.clients).sum();
        Self { clients: self.clients - grouped_count, groups: Vec::new(), ..self.clone() }
    }

    /// Returns the rate that the groups add to that of every phase.
    pub fn sum_group_rates(&self) -> f64 {
        self.groups.iter().filter_map(|group| group.ops_per_s).sum()
    }

    /// Checks the keys that a phase or a group can replace, naming them under `section`.
    fn validate_traffic(&self, section: &str, shard_count: u16) -> Result<(), ConfigError> {
        let qualify_key = |key: &str| format!("{section}.{key}");
        let check_percent = |key: &str, value| check_range(qualify_key(key), value, 0.0..=100.0);
        let shards = 0..=shard_count.saturating_sub(1);

        check_range(qualify_key("ops_per_s"), self.ops_per_s, 0.0..=MAX_OPS_PER_S)?;
        check_range(qualify_key("zipf_exponent"), self.zipf_exponent, 0.0..=10.0)?;
        check_range(qualify_key("chain_depth"), self.chain_depth, 1..=MAX_CHAIN_DEPTH)?;
        check_range(qualify_key("xattr_bytes"), self.xattr_bytes, 16..=16_000)?;
        check_percent("sync_percent", self.sync_percent)?;
        check_percent("cross_shard_percent", self.cross_shard_percent)?;
        check_percent("directory_rename_percent", self.directory_rename_percent)?;
        check_percent("negative_lookup_percent", self.negative_lookup_percent)?;
        check_percent("conflict_percent", self.conflict_percent)?;
        check_percent("random_call_percent", self.random_call_percent)?;
        check_percent("mount_call_percent", self.mount_call_percent)?;
        check_percent("data_call_percent", self.data_call_percent)?;
        check_percent("acl_call_percent", self.acl_call_percent)?;
        check_percent("path_percent", self.path_percent)?;
        check_percent("popular_read_percent", self.popular_read_percent)?;
        check_percent("popular_change_percent", self.popular_change_percent)?;
        check_percent("striped_path_percent", self.striped_path_percent)?;
        check_percent("striped_directory_percent", self.striped_directory_percent)?;
        check_percent("striped_change_percent", self.striped_change_percent)?;
        check_percent("striped_mkdir_percent", self.striped_mkdir_percent)?;
        check_percent("stripe_skew_percent", self.stripe_skew_percent)?;
        for (operation, &percent) in &self.mix_percent {
            check_percent(&format!("mix_percent.{operation}"), percent)?;
        }
        check_percent_sum(qualify_key("mix_percent"), self.mix_percent.values().copied())?;
        for (pattern, &percent) in &self.rename_pattern_percent {
            check_percent(&format!("rename_pattern_percent.{pattern}"), percent)?;
        }
        check_percent("rename_pattern_percent", self.rename_pattern_percent.values().sum())?;

        for (job, &worker_count) in &self.jobs {
            let max_count = match job {
                Job::Consume => flushline_protocol::MAX_CONSUMER_COUNT as u32,
                _ => MAX_WORKER_COUNT,
            };
            check_range(qualify_key(&format!("jobs.{job}")), worker_count, 0..=max_count)?;
        }
        let hot_sets = &self.hot_directories.0;
        check_percent("hot_directories.percent", hot_sets.iter().map(|hot| hot.percent).sum())?;
        for hot in hot_sets {
            check_range(
                qualify_key("hot_directories.count"),
                hot.count,
                1..=MAX_HOT_DIRECTORY_COUNT,
            )?;
            check_percent("hot_directories.percent", hot.percent)?;
            for &shard in &hot.shards {
                check_range(qualify_key("hot_directories.shards"), shard, shards.clone())?;
            }
        }
        if let Some(burst) = &self.fsync_burst {
            check_range(qualify_key("fsync_burst.clients"), burst.clients, 0..=self.clients)?;
            check_range(
                qualify_key("fsync_burst.interval_s"),
                burst.interval_s,
                0.001..=MAX_DURATION_S,
            )?;
            check_range(qualify_key("fsync_burst.delay_s"), burst.delay_s, 0.0..=burst.interval_s)?;
            check_range(qualify_key("fsync_burst.shard"), burst.shard, shards)?;
        }
        Ok(())
    }
}

/// Returns how long the load must run to cover all `phases`.
pub fn sum_phase_durations(phases: &[PhaseConfig]) -> Duration {
    phases.iter().map(|phase| Duration::from_secs_f64(phase.duration_s)).sum()
}
