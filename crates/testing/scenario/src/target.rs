//! The replicas that a line addresses.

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
    All,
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

/// Parses a list such as `s0,s1r2,s3.leader` or `all.follower`.
pub fn parse_targets(text: &str, cluster: ClusterConfig) -> Result<Vec<Target>, String> {
    let mut targets = Vec::new();
    for item in text.split(',').map(str::trim) {
        targets.extend(parse_item(item, cluster).ok_or_else(|| {
            format!(
                "expected `all` or a shard from s0 to s{}, alone or followed by r0 to r{} or by .{}; \
                 found `{item}` (`set cluster.shards=N` and `set cluster.replicas=N` size the cluster)",
                cluster.shards - 1,
                cluster.replicas - 1,
                Role::VARIANTS.join(", ."),
            )
        })?);
    }
    Ok(targets)
}

fn parse_item(item: &str, cluster: ClusterConfig) -> Option<Vec<Target>> {
    let (shards, selector) = match (item.split_once('.'), item.split_once('r')) {
        (Some((shards, role)), _) => (shards, Selector::Role(role.parse().ok()?)),
        (_, Some((shards, index))) => {
            let index = index.parse().ok().filter(|&index| index < cluster.replicas)?;
            (shards, Selector::Index(ReplicaIndex(index)))
        }
        _ => (item, Selector::All),
    };
    let needs_follower = matches!(selector, Selector::Role(Role::Follower | Role::Followers));
    let shards =
        cluster.list_shards().filter(|shard| shards == "all" || shards == format!("s{shard}"));
    let targets: Vec<_> = shards.map(|shard| Target { shard, selector }).collect();
    (!targets.is_empty() && (cluster.replicas > 1 || !needs_follower)).then_some(targets)
}
