//! Request/reply calls for tools that have no event loop.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use flushline_protocol::ConnectionId;
use flushline_protocol::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{CloseReason, Connector, Endpoint, Event, read_running_clock};

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("no reply from {address} within {timeout:?}")]
    TimedOut { address: SocketAddr, timeout: Duration },
    #[error("connection to {address}: {reason}")]
    Closed { address: SocketAddr, reason: CloseReason },
    #[error("invalid reply from {address}: {error}")]
    InvalidReply { address: SocketAddr, error: DecodeError },
}

/// Connects on first use, and again after any error, so a late reply never answers a later request.
pub struct BlockingConnection {
    endpoint: Endpoint,
    address: SocketAddr,
    connector: Connector,
    connection: Option<ConnectionId>,
}

impl BlockingConnection {
    pub fn new(address: SocketAddr, connector: &Connector) -> io::Result<Self> {
        let connector = connector.clone();
        Ok(Self { endpoint: Endpoint::new()?, address, connector, connection: None })
    }

    pub fn call<Reply: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        timeout: Duration,
    ) -> Result<Reply, CallError> {
        self.send_request(request);
        self.receive_reply(timeout)
    }

    /// The first half of [`Self::call`], for requests to many established connections at once.
    pub fn send_request(&mut self, request: &impl Serialize) {
        let connect = || self.endpoint.connect(self.address, &self.connector);
        let connection = *self.connection.get_or_insert_with(connect);
        self.endpoint.send(connection, request);
        self.endpoint.flush();
    }

    pub fn receive_reply<Reply: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> Result<Reply, CallError> {
        let result = self.wait_for_reply(timeout);
        if let Some(connection) = self.connection.take_if(|_| result.is_err()) {
            self.endpoint.close(connection);
        }
        result
    }

    fn wait_for_reply<Reply: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> Result<Reply, CallError> {
        let address = self.address;
        let deadline = read_running_clock() + timeout;
        loop {
            let remaining = deadline - read_running_clock();
            let result = self.endpoint.wait(Some(remaining));
            result.map_err(|error| CallError::Closed { address, reason: error.into() })?;
            match self.endpoint.next_event() {
                Some(Event::Frame { payload, .. }) => {
                    return codec::decode(payload)
                        .map_err(|error| CallError::InvalidReply { address, error });
                }
                Some(Event::Closed { reason, .. }) => {
                    return Err(CallError::Closed { address, reason });
                }
                _ if remaining.is_zero() => return Err(CallError::TimedOut { address, timeout }),
                _ => {}
            }
        }
    }
}
