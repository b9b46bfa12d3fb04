//! The only way in which the nodes of a check communicate.
//!
//! Every node runs the same sequence of exchanges on each of its links. In each, it sends at most one batch to every other
//! node and then receives the batches addressed to it. A check on one machine has one node, which
//! encodes nothing.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use flushline_protocol::{ShardId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::workers::Workers;

const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub type LinkError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Reads the harness's stream, follows the faults and assembles the report.
    pub const COORDINATOR: Self = Self(0);
}

/// Which nodes take part in an exchange, besides the coordinator.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    All,
    Lanes,
    Shards,
    LanesAndShards,
}

/// How a check is divided. Every node decodes and audits the streams of its own directory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    /// All but the coordinator.
    pub nodes: BTreeSet<NodeId>,
    /// Those of `nodes` that may have client streams.
    pub lane_nodes: BTreeSet<NodeId>,
    /// The node that re-executes each shard. The coordinator takes the shards beyond its end.
    pub shard_nodes: Vec<NodeId>,
}

/// The stages that exchange batches. Each has its own link, so that they work on different windows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Channel {
    Routing,
    Shards,
}

impl Channel {
    pub const ALL: [Self; 2] = [Self::Routing, Self::Shards];
}

/// Carries the batches of one node on one [`Channel`].
pub trait Link: Send {
    /// Sends each of `batches` to its node. Once the coordinator and all `members` have made this
    /// call, returns the batches that they sent here, in the order of their senders.
    fn exchange_batches(
        &mut self,
        members: &BTreeSet<NodeId>,
        batches: Vec<(NodeId, Bytes)>,
    ) -> Result<Vec<Bytes>, LinkError>;
}

fn encode_batch<M: Serialize>(messages: &[M]) -> Result<Bytes, LinkError> {
    Ok(COMPRESSOR.with_borrow_mut(|it| it.compress(&codec::encode(messages)))?.into())
}

fn decode_batch<M: DeserializeOwned>(batch: &[u8]) -> Result<Vec<M>, LinkError> {
    let length = zstd::zstd_safe::get_frame_content_size(batch).ok().flatten();
    let length = length.ok_or("a batch does not state its length")? as usize;
    Ok(codec::decode(&DECOMPRESSOR.with_borrow_mut(|it| it.decompress(batch, length))?)?)
}

/// After an error of the link, a node receives only its own messages, and its results are invalid.
#[derive(Clone, Default)]
pub(crate) struct Exchange {
    pub node: NodeId,
    layout: Arc<Layout>,
    link: Option<Arc<Mutex<dyn Link>>>,
    error: Arc<OnceLock<String>>,
    /// They encode and decode the batches.
    workers: Workers,
}

impl Exchange {
    /// Returns one for each channel. They share their error.
    pub fn from_links(
        node: NodeId,
        layout: Layout,
        links: [impl Link + 'static; 2],
        workers: Workers,
    ) -> [Self; 2] {
        let shared = Self { node, layout: layout.into(), workers, ..Self::default() };
        links.map(|link| Self { link: Some(Arc::new(Mutex::new(link))), ..shared.clone() })
    }

    pub fn is_coordinator(&self) -> bool {
        self.node == NodeId::COORDINATOR
    }

    pub fn has_peers(&self) -> bool {
        self.link.is_some()
    }

    pub fn get_error(&self) -> Option<&str> {
        self.error.get().map(String::as_str)
    }

    pub fn find_node(&self, shard: ShardId) -> NodeId {
        self.layout.shard_nodes.get(usize::from(shard.0)).copied().unwrap_or(NodeId::COORDINATOR)
    }

    fn list_members(&self, scope: Scope) -> BTreeSet<NodeId> {
        let Layout { nodes, lane_nodes, shard_nodes } = &*self.layout;
        let shard_nodes = shard_nodes.iter().copied().filter(|&node| node != NodeId::COORDINATOR);
        match scope {
            Scope::All => nodes.clone(),
            Scope::Lanes => lane_nodes.clone(),
            Scope::Shards => shard_nodes.collect(),
            Scope::LanesAndShards => shard_nodes.chain(lane_nodes.iter().copied()).collect(),
        }
    }

    pub fn is_member(&self, scope: Scope) -> bool {
        self.is_coordinator() || self.list_members(scope).contains(&self.node)
    }

    /// Yields the coordinator first.
    pub fn list_nodes(&self, scope: Scope) -> impl Iterator<Item = NodeId> + use<> {
        [NodeId::COORDINATOR].into_iter().chain(self.list_members(scope))
    }

    /// Returns this node's messages to itself, and then those of each other node in order. A node
    /// outside `scope` sends nothing.
    pub fn send_to_nodes<M: Serialize + DeserializeOwned + Send>(
        &self,
        scope: Scope,
        messages: impl IntoIterator<Item = (NodeId, M)>,
    ) -> Vec<M> {
        let (messages, mut groups) = (messages.into_iter(), BTreeMap::<_, Vec<_>>::new());
        let mut received = Vec::with_capacity(messages.size_hint().0);
        for (node, message) in messages {
            match node == self.node {
                true => received.push(message),
                false => groups.entry(node).or_default().push(message),
            }
        }
        let Some(link) =
            self.link.as_ref().filter(|_| self.error.get().is_none() && self.is_member(scope))
        else {
            return received;
        };
        let transfer_groups = || -> Result<(), LinkError> {
            let mut groups = Vec::from_iter(groups);
            let batches = self.workers.map_items(&mut groups, |(node, group)| {
                Ok((*node, encode_batch(&std::mem::take(group))?))
            });
            let batches = batches.into_iter().collect::<Result<_, LinkError>>()?;
            let mut link = link.lock().expect("a stage uses its link on one thread");
            let mut batches = link.exchange_batches(&self.list_members(scope), batches)?;
            for group in self.workers.map_items(&mut batches, |batch| decode_batch(batch)) {
                received.append(&mut group?);
            }
            Ok(())
        };
        if let Err(error) = transfer_groups() {
            self.error.get_or_init(|| error.to_string());
        }
        received
    }

    /// Returns the `messages` of all nodes of `scope`.
    pub fn broadcast_messages<M: Clone + Serialize + DeserializeOwned + Send>(
        &self,
        scope: Scope,
        messages: &[M],
    ) -> Vec<M> {
        let address_copies = |node| messages.iter().map(move |message| (node, message.clone()));
        self.send_to_nodes(scope, self.list_nodes(scope).flat_map(address_copies))
    }

    /// Returns the messages for this node's shards, or `None` if no node has sent any message.
    pub fn send_to_shards<M: Serialize + DeserializeOwned + Send>(
        &self,
        messages: impl IntoIterator<Item = (ShardId, M)>,
    ) -> Option<Vec<(ShardId, M)>> {
        let messages = Vec::from_iter(messages);
        let has_messages = !messages.is_empty();
        if !self.has_peers() {
            return has_messages.then_some(messages);
        }
        let markers = self.list_nodes(Scope::Shards).filter(|_| has_messages);
        let messages =
            messages.into_iter().map(|message| (self.find_node(message.0), Some(message)));
        let received =
            self.send_to_nodes(Scope::Shards, messages.chain(markers.map(|node| (node, None))));
        (!received.is_empty()).then(|| received.into_iter().flatten().collect())
    }
}
