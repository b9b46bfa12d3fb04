//! Lists the permanent evictions, which an added shard must repeat.

use std::ops::ControlFlow;

use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_protocol::{ClientId, ConnectionId, EvictionPage};

use super::eviction::Evictor;
use crate::gate::Message;
use crate::leader::executed_records::scan_prefix;
use crate::leader::wait::TaskResult;

/// The most sessions, evicted or not, that one page covers.
const MAX_PAGE_SESSIONS: usize = 256;

impl Evictor<'_> {
    pub fn list_evictions(&mut self, connection: ConnectionId, start: ClientId) -> TaskResult {
        let prefix = Key::new(Table::Session);
        let mut page = EvictionPage { clients: Vec::new(), next_start: Some(start) };
        for _ in 0..MAX_PAGE_SESSIONS {
            let Some(start) = page.next_start.take() else { break };
            let cursor = prefix.clone().with_integer(start.0);
            scan_prefix(self.context.node.store_mut(), &prefix, &cursor, |key, value| {
                let client = ClientId(decode_integer(key, 0)?);
                // Only the record of a permanent eviction is empty, and it is a session's first.
                page.clients.extend(value.is_empty().then_some(client));
                page.next_start = client.0.checked_add(1).map(ClientId);
                Ok(ControlFlow::Break(()))
            })?;
        }
        let (round, entry) =
            (self.context.node.request_read_round(), self.context.node.executed_position());
        let message = Message::Evictions(connection, page);
        self.context.gate.send_when_confirmed_and_saved(round, entry.into(), message);
        Ok(())
    }
}
