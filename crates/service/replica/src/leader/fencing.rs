//! Adds, lists and fences client nodes. `docs/spec/credentials.md` has the promise.
//!
//! A fence marks every session of its node, so it takes effect wherever an eviction does.

use std::ops::ControlFlow;

use flushline_consensus::ProposalPriority;
use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    ClientNode, ClientNodeId, ConnectionId, EntryLabel, MAX_PAGE_NODES, Name, NodeRequest, codec,
};

use super::Leader;
use crate::context::ReplicaContext;
use crate::gate::Message;
use crate::leader::executed_records::scan_prefix;
use crate::leader::requests::list_owners;
use crate::leader::scheduler::tasks::Task;
use crate::leader::state::client_nodes::{build_node_key, read_node};
use crate::leader::wait::{Stop, TaskResult, Wait};

impl Leader {
    pub fn handle_node_request(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        request: NodeRequest,
    ) {
        self.scheduler.spawn_task(Task::Nodes(connection, request));
        self.run_spawned_tasks(context);
    }

    pub(super) fn run_node_request(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        request: &NodeRequest,
    ) -> TaskResult {
        let nodes = match request {
            NodeRequest::List { start_number } => list_nodes(context, *start_number)?,
            NodeRequest::Add(names) => self.add_nodes(context, names)?,
            NodeRequest::Fence(id) => {
                self.fence_node(context, *id)?;
                context.send_when_all_saved(Message::AdminDone(connection));
                return Ok(());
            }
        };
        let (round, entry) = (context.node.request_read_round(), context.node.executed_position());
        let message = Message::Nodes(connection, nodes);
        context.gate.send_when_confirmed_and_saved(round, entry.into(), message);
        Ok(())
    }

    fn add_nodes(
        &mut self,
        context: &mut ReplicaContext,
        names: &[(ClientNodeId, Name)],
    ) -> TaskResult<Vec<ClientNode>> {
        let mut nodes = Vec::new();
        for (id, name) in names {
            nodes.push(match read_node(context, *id)? {
                Some(node) if node.name.is_some() => node,
                stored => {
                    let is_fenced = stored.is_some_and(|node| node.is_fenced);
                    let node = ClientNode { id: *id, name: Some(name.clone()), is_fenced };
                    self.append_node(context, &node, &EntryLabel::Internal)?;
                    node
                }
            });
        }
        Ok(nodes)
    }

    fn fence_node(&mut self, context: &mut ReplicaContext, id: ClientNodeId) -> TaskResult {
        let node =
            read_node(context, id)?.unwrap_or(ClientNode { id, name: None, is_fenced: false });
        if !node.is_fenced {
            let node = ClientNode { is_fenced: true, ..node };
            self.append_node(context, &node, &EntryLabel::NodeFenced(id))?;
            tracing::info!(node = id.number(), "fenced a client node");
            self.end_sessions(context, id);
        }
        // The deciding shard does not check the fence, so such a transaction can still commit.
        let is_in_doubt = self.transactions.prepared.values().any(|prepared| {
            let request = &prepared.proposal.request;
            id.has_client(request.id.client)
                && request.call.operation.origin_shard() == context.config.shard
        });
        if is_in_doubt { Err(Stop::Wait(Wait::Tick)) } else { Ok(()) }
    }

    fn append_node(
        &mut self,
        context: &mut ReplicaContext,
        node: &ClientNode,
        label: &EntryLabel,
    ) -> TaskResult {
        // A full shard must accept a fence too.
        let mut draft = self.state.draft_entry_with(context, &[], ProposalPriority::High)?;
        draft.put(&build_node_key(node.id.number()), node);
        self.state.append_entry(context, label, draft);
        Ok(())
    }

    fn end_sessions(&mut self, context: &mut ReplicaContext, id: ClientNodeId) {
        if !Mutant::CachedSessionEscapesFence.is_active() {
            self.state.sessions.mark_fenced(id);
        }
        self.state.watches.remove_clients(|client| id.has_client(client));
        self.state.leases.recall_sessions(|client| id.has_client(client));
        self.scheduler.start_reclaiming();
        // A parked read of a striped directory would be answered without a look at its session.
        for (_, task) in self.scheduler.iter_parked_requests_mut() {
            let has_fenced_owner = list_owners(&task.request).iter().any(|it| id.has_client(*it));
            if has_fenced_owner || id.has_client(task.request.id.client) {
                task.deadline = context.now;
            }
        }
        self.unwind_abandoned(context, |_| false);
    }
}

fn list_nodes(context: &mut ReplicaContext, start_number: u32) -> TaskResult<Vec<ClientNode>> {
    let (prefix, mut nodes) = (Key::new(Table::ClientNode), Vec::new());
    scan_prefix(context.node.store_mut(), &prefix, &build_node_key(start_number), |_, value| {
        nodes.push(codec::decode(value)?);
        Ok(if nodes.len() < MAX_PAGE_NODES {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        })
    })?;
    Ok(nodes)
}
