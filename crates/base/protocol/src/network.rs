//! Injected network faults. The process driver and the simulator apply the same filter.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_random::Random;
use serde::{Deserialize, Serialize};
use strum::{IntoEnumIterator, VariantNames};

use crate::{
    ClientMessage, ConsensusMessage, OperationKind, PeerMessage, ReplicaId, RequestId,
    ServerMessage, TransactionMessage,
};

const REPLY_SUFFIX: &str = "-reply";
/// How many requests a filter remembers in order to recognize the replies to them.
const MAX_TRACKED_REQUESTS: usize = 1024;

/// Any message that a rule can select.
#[derive(Clone, Copy, Debug)]
pub enum MessageRef<'a> {
    Client(&'a ClientMessage),
    Server(&'a ServerMessage),
    Peer(&'a PeerMessage),
}

impl MessageRef<'_> {
    /// Returns the accepted values of [`NetworkRule::message_type`].
    pub fn list_type_names() -> Vec<String> {
        let fixed_names = ["reply", "refusal", "notice", "find-leader", "leader"];
        let fixed_names =
            [&fixed_names, ConsensusMessage::TYPE_NAMES, TransactionMessage::VARIANTS];
        OperationKind::iter()
            .flat_map(|kind| [kind.to_string(), format!("{kind}{REPLY_SUFFIX}")])
            .chain(fixed_names.concat().into_iter().map(String::from))
            .collect()
    }

    fn type_name(self) -> &'static str {
        match self {
            Self::Client(ClientMessage::Request(request)) => request.call.operation.kind().into(),
            Self::Server(ServerMessage::Reply(_)) => "reply",
            Self::Server(ServerMessage::Refusal { .. }) => "refusal",
            Self::Server(ServerMessage::Notice(_)) => "notice",
            Self::Peer(PeerMessage::Consensus(message)) => message.type_name(),
            Self::Peer(PeerMessage::Transaction(message)) => message.as_ref().into(),
            Self::Client(ClientMessage::FindLeader) | Self::Peer(PeerMessage::FindLeader) => {
                "find-leader"
            }
            Self::Server(ServerMessage::Leader(_)) | Self::Peer(PeerMessage::Leader(_)) => "leader",
        }
    }
}

/// The sender or the receiver of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Client,
    Replica(ReplicaId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndpointSet {
    #[default]
    All,
    Clients,
    Replicas(Vec<ReplicaId>),
    ReplicasExcept(Vec<ReplicaId>),
    /// The other replicas of these replicas' shards.
    ShardPeers(Vec<ReplicaId>),
}

impl EndpointSet {
    pub fn contains(&self, endpoint: Endpoint) -> bool {
        match (self, endpoint) {
            (Self::All, _) | (Self::Clients, Endpoint::Client) => true,
            (Self::Replicas(replicas), Endpoint::Replica(id)) => replicas.contains(&id),
            (Self::ReplicasExcept(replicas), Endpoint::Replica(id)) => !replicas.contains(&id),
            (Self::ShardPeers(replicas), Endpoint::Replica(id)) => {
                !replicas.contains(&id) && replicas.iter().any(|replica| replica.shard == id.shard)
            }
            _ => false,
        }
    }
}

/// What happens to messages in one direction. The default matches all of them and has no effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkRule {
    /// The same for all rules of one fault, which must be adjacent in a list.
    pub id: u64,
    pub from: EndpointSet,
    pub to: EndpointSet,
    /// 100 is a partition.
    pub loss_percent: u8,
    pub duplicate_percent: u8,
    /// Each copy is held for a uniform time up to this, so messages can overtake each other.
    pub max_delay: Duration,
    /// Restricts the rule to one type, such as `rename`, `rename-reply` or `decision`.
    pub message_type: Option<String>,
    /// The rule ends after a filter has applied it to this many messages.
    pub max_message_count: Option<u32>,
}

/// The delays after which copies of a message are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Immediate,
    Dropped,
    Delayed(Duration),
    Duplicated(Duration, Duration),
}

#[derive(Debug)]
pub struct NetworkFilter {
    /// Each with the number of messages to which it has applied.
    rules: Vec<(NetworkRule, u64)>,
    random: Random,
    /// The latest requests whose replies some rule selects by operation.
    tracked_requests: VecDeque<(RequestId, &'static str)>,
}

impl NetworkFilter {
    pub fn new(seed: u64) -> Self {
        Self { rules: Vec::new(), random: Random::new(seed), tracked_requests: VecDeque::new() }
    }

    /// A rule that was already set keeps its count of messages.
    pub fn set_rules(&mut self, rules: Vec<NetworkRule>) {
        let keep_count = |rule| {
            let previous = self.rules.iter().find(|(previous, _)| *previous == rule);
            (rule, previous.map_or(0, |&(_, message_count)| message_count))
        };
        self.rules = rules.into_iter().map(keep_count).collect();
    }

    /// Applies the first matching rule of each fault, so that no fault masks another. A driver calls
    /// this once per message: at the sending replica, or at the receiving replica for a message from
    /// a client.
    pub fn filter_message(
        &mut self,
        from: Endpoint,
        to: Endpoint,
        message: MessageRef<'_>,
    ) -> Delivery {
        self.track_request(message);
        let (mut applied_id, mut is_duplicated, mut max_delay) = (None, false, Duration::ZERO);
        for index in 0..self.rules.len() {
            let (rule, message_count) = &self.rules[index];
            let is_match = applied_id != Some(rule.id)
                && rule.max_message_count.is_none_or(|limit| *message_count < limit.into())
                && rule.from.contains(from)
                && rule.to.contains(to)
                && rule.message_type.as_ref().is_none_or(|name| self.has_type(message, name));
            if !is_match {
                continue;
            }
            let (rule, message_count) = &mut self.rules[index];
            *message_count += 1;
            if self.random.sample_below(100) < rule.loss_percent.into() {
                return Delivery::Dropped;
            }
            is_duplicated |= self.random.sample_below(100) < rule.duplicate_percent.into();
            max_delay += rule.max_delay;
            applied_id = Some(rule.id);
        }
        if applied_id.is_none() {
            return Delivery::Immediate;
        }
        let mut sample_delay = || max_delay.mul_f64(self.random.sample_fraction());
        match sample_delay() {
            delay if is_duplicated => Delivery::Duplicated(delay, sample_delay()),
            Duration::ZERO => Delivery::Immediate,
            delay => Delivery::Delayed(delay),
        }
    }

    fn track_request(&mut self, message: MessageRef<'_>) {
        let MessageRef::Client(ClientMessage::Request(request)) = message else { return };
        let mut names = self.rules.iter().filter_map(|(rule, _)| rule.message_type.as_ref());
        if names.any(|name| name.strip_suffix(REPLY_SUFFIX) == Some(message.type_name())) {
            self.tracked_requests.push_front((request.id, message.type_name()));
            self.tracked_requests.truncate(MAX_TRACKED_REQUESTS);
        }
    }

    fn has_type(&self, message: MessageRef<'_>, name: &str) -> bool {
        match (message, name.strip_suffix(REPLY_SUFFIX)) {
            (MessageRef::Server(ServerMessage::Reply(reply)), Some(operation)) => {
                self.tracked_requests.contains(&(reply.id, operation))
            }
            _ => message.type_name() == name,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    #[test]
    fn shard_peers_exclude_targets_other_shards_and_clients() {
        let build_id = |shard, index| ReplicaId {
            shard: crate::ShardId(shard),
            index: crate::ReplicaIndex(index),
        };
        let peers = EndpointSet::ShardPeers(vec![build_id(0, 0)]);
        assert!(peers.contains(Endpoint::Replica(build_id(0, 1))));
        assert!(!peers.contains(Endpoint::Replica(build_id(0, 0))));
        assert!(!peers.contains(Endpoint::Replica(build_id(1, 1))));
        assert!(!peers.contains(Endpoint::Client));
    }

    #[test]
    fn one_way_partition_drops_one_direction_and_spares_clients() {
        let [isolated, peer] =
            [0, 1].map(|index| ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) });
        let mut filter = NetworkFilter::new(1);
        filter.set_rules(vec![NetworkRule {
            from: EndpointSet::Replicas(vec![isolated]),
            to: EndpointSet::ReplicasExcept(vec![isolated]),
            loss_percent: 100,
            ..NetworkRule::default()
        }]);
        let [isolated, peer] = [isolated, peer].map(Endpoint::Replica);
        let message = MessageRef::Peer(&PeerMessage::FindLeader);
        assert_eq!(filter.filter_message(isolated, peer, message), Delivery::Dropped);
        assert_eq!(filter.filter_message(peer, isolated, message), Delivery::Immediate);
        assert_eq!(filter.filter_message(isolated, Endpoint::Client, message), Delivery::Immediate);
    }

    #[test]
    fn typed_rule_drops_only_the_next_reply_to_its_operation() {
        let server = Endpoint::Replica(ReplicaId::default());
        let mut filter = NetworkFilter::new(1);
        filter.set_rules(vec![NetworkRule {
            loss_percent: 100,
            message_type: Some("readlink-reply".into()),
            max_message_count: Some(1),
            ..NetworkRule::default()
        }]);
        let inode = InodeId::ROOT;
        for (sequence, operation, expected) in [
            (1, Operation::Getattr { inode }, Delivery::Immediate),
            (2, Operation::Readlink { inode }, Delivery::Dropped),
            (2, Operation::Readlink { inode }, Delivery::Immediate),
        ] {
            let id = RequestId { client: ClientId(1), sequence: Sequence(sequence) };
            let request = ClientMessage::Request(Request {
                id,
                acknowledged_below: Sequence(0),
                after: None,
                mode: ReplyMode::Sync,
                age_ms: 0,
                call: Call { caller: Credentials::default(), time: FileTime(0), operation },
            });
            let outcome = Outcome::Failed(Errno::EINVAL);
            let reply =
                ServerMessage::Reply(Reply { id, position: LogPosition::default(), outcome });
            let delivery =
                filter.filter_message(Endpoint::Client, server, MessageRef::Client(&request));
            assert_eq!(delivery, Delivery::Immediate);
            let delivery =
                filter.filter_message(server, Endpoint::Client, MessageRef::Server(&reply));
            assert_eq!(delivery, expected);
        }
    }
}
