//! Adds, lists and fences client nodes on the leaders of all shards.
//!
//! Invariant: a credential is issued only once every shard has saved its node. So any open shard can resolve a
//! name for a fence, whichever others are down.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, ClientNode, ClientNodeId, MAX_PAGE_NODES, Name, NodeAccess,
    NodeRequest, ReplicaId, ShardId,
};
use flushline_transport::read_running_clock;

use super::Deployment;
use crate::AgentError;
use crate::message::BRIEF_TIMEOUT;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Its leader orders concurrent choices of one number.
const NUMBERING_SHARD: ShardId = ShardId(0);

type Shards = BTreeSet<ShardId>;

/// What the shards that have answered store about one credential.
pub struct NodeReport {
    pub id: ClientNodeId,
    pub name: Option<Name>,
    pub fenced_shard_count: usize,
}

pub struct NodeList {
    /// In the order of their numbers.
    pub nodes: Vec<NodeReport>,
    pub shard_count: usize,
    pub silent_shards: Shards,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequiredReplies {
    All,
    AtLeastOne,
}

pub struct NodeRegistry<'a> {
    deployment: &'a Deployment,
    /// Limits each request.
    timeout: Duration,
    /// Asked alone, so that a silent follower delays only the first request.
    leaders: BTreeMap<ShardId, ReplicaId>,
}

fn to_shards(numbers: Range<u16>) -> Shards {
    numbers.map(ShardId).collect()
}

pub fn format_shards(shards: &Shards) -> String {
    let numbers = Vec::from_iter(shards.iter().map(ShardId::to_string)).join(", ");
    format!("shard{} {numbers}", if shards.len() == 1 { "" } else { "s" })
}

fn into_nodes(reply: AdminReply) -> Result<Vec<ClientNode>, AgentError> {
    match reply {
        AdminReply::Nodes(nodes) => Ok(nodes),
        _ => Err(AgentError::Failed("a request for nodes got a reply of another kind".into())),
    }
}

impl<'a> NodeRegistry<'a> {
    pub fn new(deployment: &'a Deployment, timeout: Duration) -> Self {
        Self { deployment, timeout, leaders: BTreeMap::new() }
    }

    /// Does not wait for the shards that have no leader, unless none has one.
    pub fn list_nodes(&mut self) -> Result<NodeList, AgentError> {
        self.read_nodes(self.list_open_shards(), RequiredReplies::AtLeastOne)
    }

    /// Returns the credential of `name`, which is new unless it has one that is not fenced.
    pub fn add_node(
        &mut self,
        name: &Name,
        access: NodeAccess,
        may_readmit: bool,
    ) -> Result<ClientNodeId, AgentError> {
        let reject = |message| Err(AgentError::InvalidRequest(message));
        let id = loop {
            let nodes = self.read_nodes(self.list_open_shards(), RequiredReplies::All)?.nodes;
            match nodes.iter().rfind(|node| node.name.as_ref() == Some(name)) {
                Some(node) if node.fenced_shard_count > 0 && may_readmit => {
                    self.fence_everywhere(node.id)?
                }
                Some(node) if node.fenced_shard_count > 0 => {
                    return reject(format!(
                        "client {name} is fenced; pass --readmit to give it a new credential"
                    ));
                }
                Some(node) if node.id.access() != access => {
                    return reject(format!(
                        "client {name} exists with other restrictions ({}); to change them, fence it and pass --readmit",
                        node.id.access()
                    ));
                }
                Some(node) => break node.id,
                None => {}
            }
            let number = nodes.last().map_or(0, |node| node.id.number()) + 1;
            let Some(id) = ClientNodeId::new(number, access) else {
                let limit = ClientNodeId::MAX_NUMBER;
                return reject(format!("the cluster has issued all of its {limit} credentials"));
            };
            if self.store_node(&[NUMBERING_SHARD].into(), id, name)? {
                break id;
            }
        };
        self.run_on_all_shards(|registry, shards| {
            match registry.store_node(shards, id, name)? {
                true => Ok(()),
                false => Err(AgentError::Failed(format!(
                    "a shard has fenced {id} meanwhile, or has it under another name than {name}"
                ))),
            }
        })?;
        Ok(id)
    }

    /// Returns once every shard has confirmed the fence of every credential of `name`.
    pub fn fence_node(&mut self, name: &Name) -> Result<(), AgentError> {
        let NodeList { mut nodes, shard_count, .. } = self.list_nodes()?;
        nodes.retain(|node| node.name.as_ref() == Some(name));
        let Some(latest) = nodes.pop() else {
            return Err(AgentError::InvalidRequest(format!(
                "no client is named {name}; `flushline cluster clients` lists the names"
            )));
        };
        nodes.retain(|node| node.fenced_shard_count < shard_count);
        [latest].iter().chain(&nodes).try_for_each(|node| self.fence_everywhere(node.id))
    }

    /// Gives `added_shards` the nodes and fences of the earlier shards.
    pub(super) fn copy_nodes(&mut self, added_shards: Range<u16>) -> Result<(), AgentError> {
        if added_shards.is_empty() {
            return Ok(());
        }
        let sources = to_shards(0..added_shards.start);
        let nodes = self.read_nodes(sources, RequiredReplies::AtLeastOne)?.nodes;
        let fenced = nodes.iter().filter(|node| node.fenced_shard_count > 0);
        let additions = nodes.chunks(MAX_PAGE_NODES).map(|page| {
            NodeRequest::Add(page.iter().filter_map(|it| Some((it.id, it.name.clone()?))).collect())
        });
        let mut requests = fenced.map(|node| NodeRequest::Fence(node.id)).chain(additions);
        let targets = to_shards(added_shards);
        requests.try_for_each(|it| self.call_leaders(&targets, it, RequiredReplies::All).map(drop))
    }

    fn list_open_shards(&self) -> Shards {
        to_shards(0..self.deployment.get_state().topology.open_shard_count())
    }

    fn fence_everywhere(&mut self, id: ClientNodeId) -> Result<(), AgentError> {
        let result = self.run_on_all_shards(|registry, shards| {
            registry.call_leaders(shards, NodeRequest::Fence(id), RequiredReplies::All).map(drop)
        });
        result.map_err(|error| {
            AgentError::Failed(format!(
                "the fence is incomplete, and a shard that lacks it serves the client; repeat the command: {error}"
            ))
        })
    }

    /// Returns false if a shard has another node under the number of `id`, or has fenced it.
    fn store_node(
        &mut self,
        shards: &Shards,
        id: ClientNodeId,
        name: &Name,
    ) -> Result<bool, AgentError> {
        let request = NodeRequest::Add(vec![(id, name.clone())]);
        let replies = self.call_leaders(shards, request, RequiredReplies::All)?;
        let node = ClientNode { id, name: Some(name.clone()), is_fenced: false };
        let expected = AdminReply::Nodes(vec![node]);
        Ok(replies.values().all(|reply| *reply == expected))
    }

    /// Includes the shards of a concurrent `add-shards`, which may have copied the nodes before `change`.
    fn run_on_all_shards(
        &mut self,
        mut change: impl FnMut(&mut Self, &Shards) -> Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        let mut numbers = 0..self.deployment.get_state().topology.shard_count();
        while !numbers.is_empty() {
            change(self, &to_shards(numbers.clone()))?;
            numbers = numbers.end..self.deployment.refresh_state()?.topology.shard_count();
        }
        Ok(())
    }

    fn read_nodes(
        &mut self,
        shards: Shards,
        required: RequiredReplies,
    ) -> Result<NodeList, AgentError> {
        let mut nodes = BTreeMap::<u32, NodeReport>::new();
        let (mut sources, mut next_start) = (shards.clone(), Some(0));
        while let Some(start_number) = next_start {
            let replies =
                self.call_leaders(&sources, NodeRequest::List { start_number }, required)?;
            sources = replies.keys().copied().collect();
            let pages = replies.into_values().map(into_nodes).collect::<Result<Vec<_>, _>>()?;
            let full_pages = pages.iter().filter_map(|page| page.get(MAX_PAGE_NODES - 1));
            next_start = full_pages.map(|last| last.id.number() + 1).min();
            for ClientNode { id, name, is_fenced } in pages.into_iter().flatten() {
                if next_start.is_none_or(|end| id.number() < end) {
                    let unnamed = NodeReport { id, name: None, fenced_shard_count: 0 };
                    let report = nodes.entry(id.number()).or_insert(unnamed);
                    report.name = report.name.take().or(name);
                    report.fenced_shard_count += usize::from(is_fenced);
                }
            }
        }
        let (shard_count, silent_shards) = (shards.len(), &shards - &sources);
        Ok(NodeList { nodes: nodes.into_values().collect(), shard_count, silent_shards })
    }

    /// Sends `request` to all `shards` at once, and repeats it for those without an answer.
    fn call_leaders(
        &mut self,
        shards: &Shards,
        request: NodeRequest,
        required: RequiredReplies,
    ) -> Result<BTreeMap<ShardId, AdminReply>, AgentError> {
        let (request, start_time) = (AdminRequest::Nodes(request), read_running_clock());
        let (mut pending, mut replies) = (shards.clone(), BTreeMap::new());
        let mut refresh_time = start_time + REFRESH_INTERVAL;
        loop {
            let (state, mut servers) = (self.deployment.get_state(), Vec::new());
            for &shard in &pending {
                let members = state.topology.list_members(shard);
                let leader = self.leaders.remove(&shard);
                match members.clone().find(|member| Some(*member) == leader) {
                    Some(leader) => servers.push(leader),
                    None => servers.extend(members),
                }
            }
            for (server, reply) in self.deployment.call_servers(servers, &request, BRIEF_TIMEOUT)? {
                if !matches!(reply, AdminReply::Refused(_)) {
                    pending.remove(&server.shard);
                    self.leaders.insert(server.shard, server);
                    replies.insert(server.shard, reply);
                }
            }
            let now = read_running_clock();
            if pending.is_empty() || required == RequiredReplies::AtLeastOne && !replies.is_empty()
            {
                return Ok(replies);
            } else if now - start_time >= self.timeout {
                return Err(AgentError::Failed(format!(
                    "{} did not confirm the request within {:?}; see `flushline cluster status`",
                    format_shards(&pending),
                    self.timeout
                )));
            } else if now >= refresh_time {
                // A rebuild may have changed the members.
                _ = self.deployment.refresh_state();
                refresh_time = read_running_clock() + REFRESH_INTERVAL;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
