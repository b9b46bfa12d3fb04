//! The parameters of network faults, and the filter rules that they stand for.

use std::str::FromStr;
use std::time::Duration;

use clap::builder::PossibleValuesParser;
use flushline_dataset::{ConfigError, check_range};
use flushline_protocol::{
    Endpoint, EndpointSet, LinkSample, MessageRef, NetworkRule, ReplicaId, ReplicaIndex, ShardId,
};
use flushline_random::derive_seed;
use serde::{Deserialize, Serialize};

use super::{Fault, FaultScope, check_exclusive, reject_key};
use crate::ClusterConfig;
use crate::config::MILLISECONDS;

/// Which links of the targets a network fault affects.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Links {
    /// The other end: servers, clients, all, own-shard, other-shards, one-replica, one-shard, a
    /// shard such as s1, or a replica such as s1r0
    #[arg(long)]
    pub peers: Option<Peers>,
    /// [default: both]
    #[arg(long, value_enum, group = "directions")]
    #[arg(default_value_ifs([("one_way", "true", "outbound"), ("inbound", "true", "inbound")]))]
    pub direction: Option<Direction>,
    /// Short for --peers all, or with =false for --peers servers
    #[arg(long, visible_alias = "clients", default_value_if("peers_only", "true", "false"))]
    #[arg(value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    affects_clients: Option<bool>,
    /// Short for --peers own-shard
    #[arg(long, num_args = 0, default_missing_value = "true")]
    within_shard: Option<bool>,
    /// Short for --peers servers
    #[arg(long, conflicts_with = "affects_clients")]
    #[serde(skip)]
    peers_only: bool,
    /// Short for --direction outbound
    #[arg(long, group = "directions")]
    #[serde(skip)]
    one_way: bool,
    /// Short for --direction inbound
    #[arg(long, group = "directions")]
    #[serde(skip)]
    inbound: bool,
}

/// The processes at the other end of the affected links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(into = "String", try_from = "String")]
#[strum(serialize_all = "kebab-case")]
pub enum Peers {
    Servers,
    Clients,
    All,
    /// The other replicas of the targets' shards.
    OwnShard,
    OtherShards,
    /// A seeded choice from [`Self::OwnShard`].
    OneReplica,
    /// A seeded choice from [`Self::OtherShards`].
    OneShard,
    #[strum(to_string = "s{0}")]
    Shard(ShardId),
    #[strum(to_string = "{0}")]
    Replica(ReplicaId),
}

/// As the targets see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Degradation {
    #[arg(long, value_name = "N")]
    pub loss_percent: Option<u8>,
    #[arg(long, value_name = "N")]
    pub duplicate_percent: Option<u8>,
    /// Each copy is delayed by a uniform time up to this
    #[arg(long, value_name = "N")]
    pub max_delay_ms: Option<f64>,
    #[command(flatten)]
    #[serde(flatten)]
    pub links: Links,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct LinkCut {
    /// The share of the links that is cut. Each client process has links of its own
    #[arg(long, value_name = "N")]
    pub links_percent: u8,
    #[command(flatten)]
    #[serde(flatten)]
    pub links: Links,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct MessageLoss {
    #[arg(required = true, value_name = "MESSAGE_TYPE")]
    #[arg(value_parser = PossibleValuesParser::new(MessageRef::list_type_names()))]
    pub message_types: Vec<String>,
    /// How many messages of each type each replica loses [default: 1]
    #[arg(long, visible_alias = "count", value_name = "N")]
    pub message_count: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct MessageDuplication {
    #[arg(value_parser = PossibleValuesParser::new(MessageRef::list_type_names()))]
    pub message_type: String,
    #[arg(long, value_name = "N")]
    pub max_delay_ms: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct MessageDelay {
    #[arg(required = true, value_name = "MESSAGE_TYPE")]
    #[arg(value_parser = PossibleValuesParser::new(MessageRef::list_type_names()))]
    pub message_types: Vec<String>,
    /// Each is delayed by a uniform time up to this
    #[arg(long, value_name = "N")]
    pub max_delay_ms: u16,
}

impl Fault {
    /// Returns `None` unless this is a network fault.
    pub fn build_rules(&self, scope: FaultScope) -> Option<Vec<NetworkRule>> {
        let id = self.derive_rule_id(scope);
        let loss = NetworkRule { id, loss_percent: 100, ..NetworkRule::default() };
        Some(match self {
            // The targets of a partition still reach each other.
            Self::Partition(links) => {
                links.build_rules(scope, Peers::Servers, scope.targets, &loss)
            }
            Self::LossyNetwork(degradation) => degradation.build_rules(scope, id, 5),
            Self::DegradeNetwork(degradation) => degradation.build_rules(scope, id, 0),
            Self::CutLinks(LinkCut { links_percent, links }) => {
                let link_sample =
                    Some(LinkSample { seed: scope.seed as u32, percent: *links_percent });
                links.build_rules(scope, Peers::All, &[], &NetworkRule { link_sample, ..loss })
            }
            Self::Drop(MessageLoss { message_types, message_count }) => {
                let effect = NetworkRule { max_message_count: message_count.or(Some(1)), ..loss };
                build_typed_rules(scope.targets, message_types, &effect)
            }
            Self::Duplicate(MessageDuplication { message_type, max_delay_ms }) => {
                let effect = NetworkRule {
                    loss_percent: 0,
                    duplicate_percent: 100,
                    max_delay: Duration::from_millis(max_delay_ms.unwrap_or(0).into()),
                    max_message_count: Some(1),
                    ..loss
                };
                build_typed_rules(scope.targets, std::slice::from_ref(message_type), &effect)
            }
            Self::Delay(MessageDelay { message_types, max_delay_ms }) => {
                let max_delay = Duration::from_millis((*max_delay_ms).into());
                let effect = NetworkRule { loss_percent: 0, max_delay, ..loss };
                build_typed_rules(scope.targets, message_types, &effect)
            }
            _ => return None,
        })
    }

    /// The id is the same for two faults of which the later one replaces the earlier one: those that
    /// have the same kind, targets and `peers`, and count no messages.
    fn derive_rule_id(&self, scope: FaultScope) -> u64 {
        let (Self::Partition(links)
        | Self::CutLinks(LinkCut { links, .. })
        | Self::LossyNetwork(Degradation { links, .. })
        | Self::DegradeNetwork(Degradation { links, .. })) = self
        else {
            return scope.seed;
        };
        let identity = format!("{self} {:?} {:?}", scope.targets, links.peers);
        identity.bytes().fold(0, |id, byte| derive_seed(id, byte.into()))
    }
}

impl Links {
    /// The links between the targets and `unaffected` stay intact.
    fn build_rules(
        &self,
        scope: FaultScope,
        default_peers: Peers,
        unaffected: &[ReplicaId],
        effect: &NetworkRule,
    ) -> Vec<NetworkRule> {
        let FaultScope { cluster, targets, seed } = scope;
        let peers = match (self.within_shard, self.affects_clients) {
            (Some(true), _) => Peers::OwnShard,
            (_, Some(_)) => Peers::Servers,
            _ => self.peers.unwrap_or(default_peers),
        };
        let (own_shard, other_shards): (Vec<_>, Vec<_>) = cluster
            .list_replicas()
            .filter(|replica| !targets.contains(replica))
            .partition(|replica| targets.iter().any(|target| target.shard == replica.shard));
        let select_one = |replicas: &[ReplicaId]| {
            seed.checked_rem(replicas.len() as u64).map(|index| replicas[index as usize])
        };
        let list_shard = |shard| cluster.list_shard_replicas(shard).collect();
        let mut sets = vec![match peers {
            Peers::Servers | Peers::All => EndpointSet::ReplicasExcept(unaffected.to_vec()),
            Peers::Clients => EndpointSet::Clients,
            Peers::OwnShard => EndpointSet::ShardPeers(targets.to_vec()),
            Peers::OtherShards => EndpointSet::ReplicasExcept([targets, &own_shard].concat()),
            Peers::OneReplica => EndpointSet::Replicas(Vec::from_iter(select_one(&own_shard))),
            Peers::OneShard => EndpointSet::Replicas(
                select_one(&other_shards)
                    .map(|replica| list_shard(replica.shard))
                    .unwrap_or_default(),
            ),
            Peers::Shard(shard) => EndpointSet::Replicas(list_shard(shard)),
            Peers::Replica(replica) => EndpointSet::Replicas(vec![replica]),
        }];
        if peers == Peers::All || self.affects_clients == Some(true) {
            sets.push(EndpointSet::Clients);
        }
        build_link_rules(targets, &sets, self.direction.unwrap_or_default(), effect)
    }

    pub(super) fn validate(&self, cluster: ClusterConfig) -> Result<(), ConfigError> {
        let peers = ("peers", self.peers.is_some());
        check_exclusive(&[("affects_clients", self.affects_clients.is_some()), peers])?;
        check_exclusive(&[("within_shard", self.within_shard.is_some()), peers])?;
        let Some(peers) = self.peers else { return Ok(()) };
        let ClusterConfig { shards, replicas, .. } = cluster;
        let does_exist = match peers {
            Peers::Shard(shard) => shard.0 < shards,
            Peers::Replica(replica) => replica.shard.0 < shards && replica.index.0 < replicas,
            _ => true,
        };
        let message = format!("`{peers}` does not exist in {shards} shards of {replicas} replicas");
        if does_exist { Ok(()) } else { reject_key("peers", message) }
    }
}

impl Degradation {
    fn build_rules(
        &self,
        scope: FaultScope,
        id: u64,
        default_loss_percent: u8,
    ) -> Vec<NetworkRule> {
        let effect = NetworkRule {
            id,
            loss_percent: self.loss_percent.unwrap_or(default_loss_percent),
            duplicate_percent: self.duplicate_percent.unwrap_or(0),
            max_delay: Duration::from_secs_f64(self.max_delay_ms.unwrap_or(0.0) / 1000.0),
            ..NetworkRule::default()
        };
        self.links.build_rules(scope, Peers::All, &[], &effect)
    }

    pub(super) fn validate(&self, cluster: ClusterConfig) -> Result<(), ConfigError> {
        check_range("loss_percent", self.loss_percent.unwrap_or(0), 0..=100)?;
        check_range("duplicate_percent", self.duplicate_percent.unwrap_or(0), 0..=100)?;
        check_range("max_delay_ms", self.max_delay_ms.unwrap_or(0.0), MILLISECONDS)?;
        self.links.validate(cluster)
    }
}

impl FromStr for Peers {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        use Peers::*;
        let groups = [Servers, Clients, All, OwnShard, OtherShards, OneReplica, OneShard];
        let parse_servers = || match text.strip_prefix('s')?.split_once('r') {
            Some((shard, index)) => Some(Replica(ReplicaId {
                shard: ShardId(shard.parse().ok()?),
                index: ReplicaIndex(index.parse().ok()?),
            })),
            None => Some(Shard(ShardId(text[1..].parse().ok()?))),
        };
        let group = groups.into_iter().find(|group| group.to_string() == text);
        group.or_else(parse_servers).ok_or_else(|| {
            let names = groups.map(|group| group.to_string()).join(", ");
            format!(
                "expected {names}, a shard such as s1 or a replica such as s1r0; found `{text}`"
            )
        })
    }
}

impl TryFrom<String> for Peers {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Peers> for String {
    fn from(peers: Peers) -> Self {
        peers.to_string()
    }
}

/// Applies `effect` to the messages between `targets` and each of `peers`.
pub(crate) fn build_link_rules(
    targets: &[ReplicaId],
    peers: &[EndpointSet],
    direction: Direction,
    effect: &NetworkRule,
) -> Vec<NetworkRule> {
    let targets = EndpointSet::Replicas(targets.to_vec());
    let mut rules = Vec::new();
    for peer in peers {
        if direction != Direction::Inbound {
            rules.push(NetworkRule { from: targets.clone(), to: peer.clone(), ..effect.clone() });
        }
        if direction != Direction::Outbound {
            rules.push(NetworkRule { from: peer.clone(), to: targets.clone(), ..effect.clone() });
        }
    }
    rules
}

/// Applies `effect` to each of `message_types` that `targets` send, or receive from a client.
fn build_typed_rules(
    targets: &[ReplicaId],
    message_types: &[String],
    effect: &NetworkRule,
) -> Vec<NetworkRule> {
    let links =
        [(EndpointSet::Clients, Direction::Inbound), (EndpointSet::All, Direction::Outbound)];
    let mut rules = Vec::new();
    for name in message_types {
        let effect = NetworkRule { message_type: Some(name.clone()), ..effect.clone() };
        for (peer, direction) in links.clone() {
            rules.extend(build_link_rules(targets, &[peer], direction, &effect));
        }
    }
    rules
}

pub(super) fn check_message_types(key: &str, names: &[String]) -> Result<(), ConfigError> {
    let accepted = MessageRef::list_type_names();
    if names.is_empty() || names.iter().any(|name| !accepted.contains(name)) {
        return reject_key(key, format!("expected {}; found {names:?}", accepted.join(", ")));
    }
    Ok(())
}

/// Whether `rule` lists one of `replicas` as a sender or as a receiver.
pub(super) fn names_replica(rule: &NetworkRule, replicas: &[ReplicaId]) -> bool {
    [&rule.from, &rule.to].into_iter().any(|set| {
        matches!(set, EndpointSet::Replicas(listed) if listed.iter().any(|id| replicas.contains(id)))
    })
}

/// Whether `rules` leave `replica` with working links to less than a majority of `members`.
pub(crate) fn is_isolated(
    replica: ReplicaId,
    members: &[ReplicaId],
    rules: &[NetworkRule],
) -> bool {
    let is_cut = |from, to| {
        rules.iter().any(|rule| {
            rule.loss_percent == 100
                && rule.message_type.is_none()
                && rule.link_sample.is_none()
                && rule.from.contains(Endpoint::Replica(from))
                && rule.to.contains(Endpoint::Replica(to))
        })
    };
    let is_linked =
        |&&peer: &&ReplicaId| peer == replica || !(is_cut(replica, peer) || is_cut(peer, replica));
    2 * members.iter().filter(is_linked).count() <= members.len()
}
