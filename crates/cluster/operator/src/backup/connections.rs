//! Admin connections to many replicas on one thread, so that a cut reaches all leaders together.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use flushline_agent::Deployment;
use flushline_protocol::{AdminReply, AdminRequest, ConnectionId, ReplicaId, codec};
use flushline_transport::{CloseReason, Endpoint, Event};

pub struct AdminConnections<'a> {
    deployment: &'a Deployment,
    endpoint: Endpoint,
    connections: HashMap<ReplicaId, ConnectionId>,
    replicas: HashMap<ConnectionId, ReplicaId>,
    /// Explains a timeout better than the coordinator can, for example by a wrong token.
    pub last_rejection: Option<String>,
}

impl<'a> AdminConnections<'a> {
    pub fn new(deployment: &'a Deployment) -> io::Result<Self> {
        Ok(Self {
            deployment,
            endpoint: Endpoint::new()?,
            connections: HashMap::new(),
            replicas: HashMap::new(),
            last_rejection: None,
        })
    }

    /// Drops a request to a removed member, which then times out.
    pub fn send_request(&mut self, to: ReplicaId, request: &AdminRequest) {
        let Ok((address, connector)) = self.deployment.locate_server(to) else { return };
        let connect = || self.endpoint.connect(address, &connector);
        let connection = *self.connections.entry(to).or_insert_with(connect);
        self.replicas.insert(connection, to);
        self.endpoint.send(connection, request);
    }

    pub fn close_connection(&mut self, replica: ReplicaId) {
        if let Some(connection) = self.connections.remove(&replica) {
            self.replicas.remove(&connection);
            self.endpoint.close(connection);
        }
    }

    /// Waits at most `timeout`. `handle_reply` gets `None` for a connection that has closed.
    pub fn receive_replies(
        &mut self,
        timeout: Duration,
        mut handle_reply: impl FnMut(ReplicaId, Option<AdminReply>),
    ) -> io::Result<()> {
        self.endpoint.wait(Some(timeout))?;
        while let Some(event) = self.endpoint.next_event() {
            let (connection, reply) = match event {
                Event::Frame { connection, payload, .. } => {
                    (connection, codec::decode(payload).ok())
                }
                Event::Closed { connection, reason, .. } => {
                    if let CloseReason::Rejected(_) = reason {
                        self.last_rejection = Some(format!("a server connection: {reason}"));
                    }
                    (connection, None)
                }
                Event::Accepted { .. } => unreachable!("the endpoint has no listener"),
            };
            let Some(&replica) = self.replicas.get(&connection) else { continue };
            if reply.is_none() {
                self.close_connection(replica);
            }
            handle_reply(replica, reply);
        }
        Ok(())
    }
}
