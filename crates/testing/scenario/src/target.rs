//! The members that a line addresses.

use flushline_campaign::ClusterConfig;
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use strum::VariantNames;

#[derive(Clone, Copy)]
pub struct Target {
    pub shard: ShardId,
    pub selector: Selector,
}

#[derive(Clone, Copy)]
pub enum Selector {
    Replicas,
    Witnesses,
    Index(ReplicaIndex),
    Role(Role),
}

/// Resolved when the line runs.
#[derive(Clone, Copy, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Leader,
    Follower,
    Followers,
    /// The leader and the most advanced followers that complete a majority.
    Quorum,
}

impl Target {
    /// False if the target names witnesses, and none of `witnesses` is among them.
    fn has_its_witness(self, witnesses: &[ReplicaId]) -> bool {
        match self.selector {
            Selector::Witnesses => witnesses.iter().any(|witness| witness.shard == self.shard),
            Selector::Index(index) if index >= ReplicaIndex::from_witness_number(1) => {
                witnesses.contains(&ReplicaId { shard: self.shard, index })
            }
            _ => true,
        }
    }
}

impl Role {
    /// `followers` starts with the most advanced one.
    pub fn select_replicas(self, leader: ReplicaId, followers: &[ReplicaId]) -> Vec<ReplicaId> {
        match self {
            Self::Leader => vec![leader],
            Self::Follower => Vec::from_iter(followers.iter().copied().min()),
            Self::Followers => followers.to_vec(),
            Self::Quorum => [&[leader], &followers[..followers.len() / 2]].concat(),
        }
    }
}

/// Whether `subject` names replicas. Any other name is that of a client.
pub fn is_target(subject: &str) -> bool {
    matches!(subject.as_bytes(), [b's', b'0'..=b'9', ..])
        || subject.split('.').next() == Some("all")
}

/// Parses a list such as `s0,s1r2,s2w0,s3.leader` or `all.follower`. `witnesses` are those of the cluster.
pub fn parse_targets(
    text: &str,
    cluster: ClusterConfig,
    witnesses: &[ReplicaId],
) -> Result<Vec<Target>, String> {
    let mut targets = Vec::new();
    for item in text.split(',').map(str::trim) {
        let parsed = parse_item(item, cluster).ok_or_else(|| {
            format!(
                "expected `all` or a shard from s0 to s{}, alone or followed by r0 to r{}, w0, w1 or .{}, .witnesses; \
                 found `{item}` (`set cluster.shards=N` and `set cluster.replicas=N` size the cluster)",
                cluster.shards - 1,
                cluster.replicas - 1,
                Role::VARIANTS.join(", ."),
            )
        })?;
        if !parsed.iter().all(|target| target.has_its_witness(witnesses)) {
            return Err(format!(
                "the cluster has no witness `{item}`; `set placement.witnesses=2` gives each shard two"
            ));
        }
        targets.extend(parsed);
    }
    Ok(targets)
}

fn parse_item(item: &str, cluster: ClusterConfig) -> Option<Vec<Target>> {
    let (shards, selector) =
        match (item.split_once('.'), item.split_once('r'), item.split_once('w')) {
            (Some((shards, "witnesses")), ..) => (shards, Selector::Witnesses),
            (Some((shards, role)), ..) => (shards, Selector::Role(role.parse().ok()?)),
            (_, Some((shards, index)), _) => {
                let index = index.parse().ok().filter(|&index| index < cluster.replicas)?;
                (shards, Selector::Index(ReplicaIndex(index)))
            }
            (.., Some((shards, number))) => {
                let number = number.parse().ok().filter(|&number| number < 2)?;
                (shards, Selector::Index(ReplicaIndex::from_witness_number(number)))
            }
            _ => (item, Selector::Replicas),
        };
    let needs_follower = matches!(selector, Selector::Role(Role::Follower | Role::Followers));
    let shards =
        cluster.list_shards().filter(|shard| shards == "all" || shards == format!("s{shard}"));
    let targets: Vec<_> = shards.map(|shard| Target { shard, selector }).collect();
    (!targets.is_empty() && (cluster.replicas > 1 || !needs_follower)).then_some(targets)
}
