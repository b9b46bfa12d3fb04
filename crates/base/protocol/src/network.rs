//! Injected network faults. The process driver and the simulator apply the same filter.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flushline_random::{Random, derive_seed};
use serde::{Deserialize, Serialize};
use strum::{IntoEnumIterator, VariantNames};

use crate::{
    ClientId, ClientMessage, ConsensusMessage, EnvelopeKind, OperationKind, PeerMessage,
    RelayPayload, ReplicaId, RequestId, ServerMessage, TransactionMessage,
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

/// What a rule with a type sees of a message.
#[derive(Clone, Copy, Default)]
struct Content {
    type_name: &'static str,
    /// Of a request or a reply.
    request: Option<RequestId>,
}

impl MessageRef<'_> {
    /// Returns the accepted values of [`NetworkRule::message_type`].
    pub fn list_type_names() -> Vec<String> {
        let fixed_names = ["reply", "refusal", "notice", "find-leader", "leader", "credits"];
        let lease_names = &["lease-grant", "lease-recall"][..];
        let fixed_names =
            [&fixed_names, lease_names, ConsensusMessage::TYPE_NAMES, TransactionMessage::VARIANTS];
        OperationKind::iter()
            .flat_map(|kind| [kind.to_string(), format!("{kind}{REPLY_SUFFIX}")])
            .chain(fixed_names.concat().into_iter().map(String::from))
            .collect()
    }

    /// Looks inside one envelope.
    fn classify(self) -> Content {
        let from_client = |payload: &RelayPayload| {
            Some(MessageRef::Client(&payload.decode_message()?).to_content())
        };
        let to_client = |payload: &RelayPayload| {
            Some(MessageRef::Server(&payload.decode_message()?).to_content())
        };
        let enclosed = match self {
            Self::Client(ClientMessage::Relay(envelope)) => from_client(&envelope.payload),
            Self::Server(ServerMessage::Relay(envelope)) => to_client(&envelope.payload),
            Self::Peer(PeerMessage::Relay(envelope)) => match envelope.kind {
                EnvelopeKind::FromClient(_) => from_client(&envelope.payload),
                EnvelopeKind::ToClient(_) => to_client(&envelope.payload),
                EnvelopeKind::Peer => envelope
                    .payload
                    .decode_message()
                    .map(|inner| MessageRef::Peer(&inner).to_content()),
            },
            _ => None,
        };
        enclosed.unwrap_or(self.to_content())
    }

    fn to_content(self) -> Content {
        let request = match self {
            Self::Client(ClientMessage::Request(request)) => Some(request.id),
            Self::Server(ServerMessage::Reply(reply)) => Some(reply.id),
            _ => None,
        };
        Content { type_name: self.type_name(), request }
    }

    /// Empty for a message that no rule can select by type.
    fn type_name(self) -> &'static str {
        match self {
            Self::Client(ClientMessage::Request(request)) => request.call.operation.kind().into(),
            Self::Server(ServerMessage::Reply(_)) => "reply",
            Self::Server(ServerMessage::Refusal { .. }) => "refusal",
            Self::Server(ServerMessage::InitialCredits(_)) => "credits",
            Self::Server(ServerMessage::Notices(_)) => "notice",
            Self::Server(ServerMessage::LeaseGrant(_)) => "lease-grant",
            Self::Server(ServerMessage::LeaseRecall(_)) => "lease-recall",
            Self::Peer(PeerMessage::Consensus(message, _)) => message.type_name(),
            Self::Peer(PeerMessage::Transaction(message)) => message.as_ref().into(),
            Self::Client(
                ClientMessage::FindLeader
                | ClientMessage::FindMembers(_)
                | ClientMessage::GetClusterMap { .. },
            )
            | Self::Peer(PeerMessage::FindLeader) => "find-leader",
            Self::Server(
                ServerMessage::Leader(_)
                | ServerMessage::Members(_)
                | ServerMessage::OpenShardCount(_)
                | ServerMessage::ClusterMap { .. },
            )
            | Self::Peer(PeerMessage::Leader(_)) => "leader",
            _ => "",
        }
    }
}

/// The sender or the receiver of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Endpoint {
    /// A client process, by the id in its [`ClientMessage::Identify`].
    Client(ClientId),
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
            (Self::All, _) | (Self::Clients, Endpoint::Client(_)) => true,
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
    /// Restricts the rule to some of the links between `from` and `to`.
    pub link_sample: Option<LinkSample>,
}

/// A seeded choice of links. Half of them are chosen in both directions, and the rest in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSample {
    pub seed: u32,
    pub percent: u8,
}

impl LinkSample {
    pub fn contains(self, from: Endpoint, to: Endpoint) -> bool {
        let [from, to] = [from, to].map(|endpoint| match endpoint {
            Endpoint::Client(client) => !client.0,
            Endpoint::Replica(id) => u64::from(id.shard.0) << 8 | u64::from(id.index.0),
        });
        let hash = derive_seed(derive_seed(self.seed.into(), from.min(to)), from.max(to));
        hash % 100 < self.percent.into() && hash >> 62 != u64::from(from < to)
    }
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
    /// Of the current and earlier rules that have dropped, duplicated or delayed a message.
    effective_rule_ids: BTreeSet<u64>,
    random: Random,
    /// The latest requests whose replies some rule selects by operation.
    tracked_requests: VecDeque<(RequestId, &'static str)>,
}

impl NetworkFilter {
    pub fn new(seed: u64) -> Self {
        Self {
            rules: Vec::new(),
            effective_rule_ids: BTreeSet::new(),
            random: Random::new(seed),
            tracked_requests: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    pub fn effective_rule_ids(&self) -> &BTreeSet<u64> {
        &self.effective_rule_ids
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
        let content = match message {
            // It matches at its first relay and at its destination, which receive it from a client.
            MessageRef::Peer(PeerMessage::Relay(envelope))
                if matches!(envelope.kind, EnvelopeKind::FromClient(_)) =>
            {
                None
            }
            _ => self.has_typed_rules().then(|| message.classify()),
        };
        self.apply_rules(from, to, content.unwrap_or_default(), true)
    }

    /// A driver also calls this when the replica `to` receives a message from a peer. To a rule with
    /// a type, a client's request at the end of its relay path is a message from that client.
    pub fn filter_relayed_request(&mut self, to: ReplicaId, message: &PeerMessage) -> Delivery {
        match message {
            PeerMessage::Relay(envelope)
                if self.has_typed_rules()
                    && envelope.destination == to
                    && matches!(envelope.kind, EnvelopeKind::FromClient(_)) =>
            {
                let (from, content) =
                    (Endpoint::Client(ClientId(0)), MessageRef::Peer(message).classify());
                self.apply_rules(from, Endpoint::Replica(to), content, false)
            }
            _ => Delivery::Immediate,
        }
    }

    /// Like [`Self::filter_message`], for a packet of another protocol.
    pub fn filter_packet(&mut self, from: Endpoint, to: Endpoint) -> Delivery {
        self.apply_rules(from, to, Content::default(), true)
    }

    fn has_typed_rules(&self) -> bool {
        self.rules.iter().any(|(rule, _)| rule.message_type.is_some())
    }

    /// `is_link` says that `from` and `to` are the ends of one hop.
    fn apply_rules(
        &mut self,
        from: Endpoint,
        to: Endpoint,
        content: Content,
        is_link: bool,
    ) -> Delivery {
        self.track_request(content);
        let (mut applied_id, mut is_duplicated, mut max_delay) = (None, false, Duration::ZERO);
        for index in 0..self.rules.len() {
            let (rule, message_count) = &self.rules[index];
            let is_match = applied_id != Some(rule.id)
                && rule.max_message_count.is_none_or(|limit| *message_count < limit.into())
                && rule.from.contains(from)
                && rule.to.contains(to)
                && rule.link_sample.is_none_or(|sample| sample.contains(from, to))
                && rule.message_type.as_ref().map_or(is_link, |name| self.has_type(content, name));
            if !is_match {
                continue;
            }
            let (rule, message_count) = &mut self.rules[index];
            *message_count += 1;
            if self.random.sample_below(100) < rule.loss_percent.into() {
                self.effective_rule_ids.insert(rule.id);
                return Delivery::Dropped;
            }
            let adds_copy = self.random.sample_below(100) < rule.duplicate_percent.into();
            if adds_copy || !rule.max_delay.is_zero() {
                self.effective_rule_ids.insert(rule.id);
            }
            is_duplicated |= adds_copy;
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

    fn track_request(&mut self, Content { type_name, request }: Content) {
        let mut names = self.rules.iter().filter_map(|(rule, _)| rule.message_type.as_ref());
        if let Some(id) = request
            && names.any(|name| name.strip_suffix(REPLY_SUFFIX) == Some(type_name))
        {
            self.tracked_requests.push_front((id, type_name));
            self.tracked_requests.truncate(MAX_TRACKED_REQUESTS);
        }
    }

    fn has_type(&self, content: Content, name: &str) -> bool {
        match (content, name.strip_suffix(REPLY_SUFFIX)) {
            (Content { type_name: "reply", request: Some(id) }, Some(operation)) => {
                self.tracked_requests.contains(&(id, operation))
            }
            _ => content.type_name == name,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    const CLIENT: Endpoint = Endpoint::Client(ClientId(1));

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
        assert!(!peers.contains(CLIENT));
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
        assert_eq!(filter.filter_message(isolated, CLIENT, message), Delivery::Immediate);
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
                job: Default::default(),
                acknowledged_below: Sequence(0),
                selective_acknowledgement: None,
                after: None,
                mode: ReplyMode::Sync,
                sent_after: Some(Default::default()),
                age_ms: 0,
                call: Call { caller: Credentials::default(), time: FileTime(0), operation },
            });
            let outcome = Outcome::Failed(Errno::EINVAL);
            let reply = ServerMessage::Reply(Reply {
                id,
                position: LogPosition::default(),
                outcome,
                grant: Default::default(),
            });
            let delivery = filter.filter_message(CLIENT, server, MessageRef::Client(&request));
            assert_eq!(delivery, Delivery::Immediate);
            let delivery = filter.filter_message(server, CLIENT, MessageRef::Server(&reply));
            assert_eq!(delivery, expected);
        }
    }
}
