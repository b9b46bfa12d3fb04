//! Admin requests, which go to the servers directly.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, MonitorRequest, ReplicaId, ReplicaStatus, codec,
};
use flushline_transport::{
    BlockingConnection, Connector, Endpoint, Event, Identity, read_running_clock,
};

use super::Deployment;
use crate::AgentError;

const ADMIN_TIMEOUT: Duration = Duration::from_secs(10);

impl Deployment {
    /// Returns what opens an admin connection to `replica`.
    pub fn locate_server(&self, replica: ReplicaId) -> Result<(SocketAddr, Connector), AgentError> {
        let topology = &self.get_state().topology;
        let address = topology.get_address(replica).ok_or_else(|| self.reject_replica(replica))?;
        Ok((address, self.connector.with_destination(topology, replica)))
    }

    pub fn create_server_connection(
        &self,
        replica: ReplicaId,
    ) -> Result<BlockingConnection, AgentError> {
        let (address, connector) = self.locate_server(replica)?;
        BlockingConnection::new(address, &connector).map_err(AgentError::from_failure)
    }

    pub fn call_server(
        &self,
        replica: ReplicaId,
        request: AdminRequest,
    ) -> Result<AdminReply, AgentError> {
        let reply = self.call_servers([replica], &request, ADMIN_TIMEOUT)?.remove(&replica);
        reply.ok_or_else(|| AgentError::Failed(format!("server {replica} did not answer")))
    }

    /// Returns the statuses, with lock waits and in-doubt transactions, that arrive in `timeout`.
    pub fn fetch_detailed_statuses(
        &self,
        replicas: impl IntoIterator<Item = ReplicaId>,
        timeout: Duration,
    ) -> Result<BTreeMap<ReplicaId, ReplicaStatus>, AgentError> {
        let request = AdminRequest::GetStatus { with_details: true };
        let replies = self.call_servers(replicas, &request, timeout)?;
        let extract_status = |(replica, reply)| match reply {
            AdminReply::Status(status) => Some((replica, *status)),
            _ => None,
        };
        Ok(replies.into_iter().filter_map(extract_status).collect())
    }

    /// Sends `request` to all `replicas` at once, and returns the replies that arrive in `timeout`.
    pub fn call_servers(
        &self,
        replicas: impl IntoIterator<Item = ReplicaId>,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Result<BTreeMap<ReplicaId, AdminReply>, AgentError> {
        let deadline = read_running_clock() + timeout;
        let mut endpoint = Endpoint::new().map_err(AgentError::from_failure)?;
        let (mut pending, mut replies) = (HashMap::new(), BTreeMap::new());
        for replica in replicas {
            let (address, connector) = self.locate_server(replica)?;
            let connection = endpoint.connect(address, &connector);
            match (self.identity, request) {
                (Identity::Monitor, AdminRequest::GetCounters) => {
                    endpoint.send(connection, &MonitorRequest::GetCounters)
                }
                (Identity::Monitor, AdminRequest::GetStatus { .. }) => {
                    endpoint.send(connection, &MonitorRequest::GetStatus)
                }
                _ => endpoint.send(connection, request),
            }
            pending.insert(connection, replica);
        }
        while !pending.is_empty() && read_running_clock() < deadline {
            match endpoint.next_event() {
                None => endpoint
                    .wait(Some(deadline - read_running_clock()))
                    .map_err(AgentError::from_failure)?,
                Some(Event::Frame { connection, payload, .. }) => {
                    replies.extend(pending.remove(&connection).zip(codec::decode(payload).ok()));
                }
                Some(Event::Closed { connection, .. }) => _ = pending.remove(&connection),
                Some(Event::Accepted { .. }) => unreachable!("the endpoint has no listener"),
            }
        }
        Ok(replies)
    }
}
