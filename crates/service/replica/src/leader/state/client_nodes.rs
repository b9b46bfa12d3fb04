//! The stored records of client nodes.

use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{ClientId, ClientNode, ClientNodeId};

use crate::context::ReplicaContext;
use crate::leader::executed_records::read_record;
use crate::leader::wait::TaskResult;

pub fn build_node_key(number: u32) -> Key {
    Key::from_parts(Table::ClientNode, number.into(), &[])
}

pub fn read_node(context: &mut ReplicaContext, id: ClientNodeId) -> TaskResult<Option<ClientNode>> {
    read_record(context.node.store_mut(), &build_node_key(id.number()))
}

/// Reads nothing for a client of the shared token.
pub fn read_fence(context: &mut ReplicaContext, client: ClientId) -> TaskResult<bool> {
    match client.node() {
        Some(id) if !Mutant::NewSessionEscapesFence.is_active() => {
            Ok(read_node(context, id)?.is_some_and(|node| node.is_fenced))
        }
        _ => Ok(false),
    }
}
