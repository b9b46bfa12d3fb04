//! Collects the frames of clients into batches of requests, on whichever thread reads them.

use std::collections::VecDeque;

use flushline_protocol::codec::{self, DecodeError};
use flushline_protocol::{ClientMessage, ConnectionId, InputDelay, PeerMessage, RequestBatch};
use flushline_transport::{CloseReason, Endpoint};

pub(crate) enum ClientInput {
    Requests(ConnectionId, RequestBatch, InputDelay),
    /// Any message other than a request.
    Message(ConnectionId, Box<ClientMessage>, InputDelay),
    /// From a connection to another shard that an I/O thread reads.
    Peer(ConnectionId, Box<PeerMessage>, InputDelay),
    Closed(ConnectionId, CloseReason),
}

impl ClientInput {
    /// The close of a connection counts as one.
    pub fn count_frames(&self) -> usize {
        if let Self::Requests(_, requests, _) = self { requests.request_count() } else { 1 }
    }
}

#[derive(Default)]
pub(crate) struct InputQueue {
    inputs: VecDeque<ClientInput>,
    frame_count: usize,
}

impl InputQueue {
    pub fn frame_count(&self) -> usize {
        self.frame_count
    }

    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }

    /// The core decodes and validates requests. Any other `payload` is decoded here.
    pub fn push_frame(
        &mut self,
        connection: ConnectionId,
        payload: &[u8],
    ) -> Result<(), DecodeError> {
        match self.inputs.back_mut() {
            _ if !RequestBatch::is_request(payload) => {
                let message = codec::decode(payload)?;
                self.inputs.push_back(ClientInput::Message(
                    connection,
                    message,
                    InputDelay::default(),
                ));
            }
            Some(ClientInput::Requests(last_connection, requests, _))
                if *last_connection == connection && !requests.is_full() =>
            {
                requests.push_payload(payload)
            }
            _ => {
                let mut requests = RequestBatch::default();
                requests.push_payload(payload);
                self.inputs.push_back(ClientInput::Requests(
                    connection,
                    requests,
                    InputDelay::default(),
                ));
            }
        }
        self.frame_count += 1;
        Ok(())
    }

    pub fn push_peer_frame(
        &mut self,
        connection: ConnectionId,
        payload: &[u8],
    ) -> Result<(), DecodeError> {
        let message = codec::decode(payload)?;
        self.inputs.push_back(ClientInput::Peer(connection, message, InputDelay::default()));
        self.frame_count += 1;
        Ok(())
    }

    /// Saves the core thread that work.
    pub fn decode_requests(&mut self) {
        for input in &mut self.inputs {
            if let ClientInput::Requests(_, requests, _) = input {
                requests.decode_ahead();
            }
        }
    }

    /// Adds what only `endpoint` knows about the last frame, which it has just returned.
    pub fn annotate_last_frame(&mut self, endpoint: &Endpoint) {
        match self.inputs.back_mut() {
            Some(ClientInput::Requests(_, _, delay) | ClientInput::Peer(_, _, delay)) => {
                *delay = endpoint.get_frame_delay()
            }
            Some(ClientInput::Message(connection, message, delay)) => {
                *delay = endpoint.get_frame_delay();
                if let ClientMessage::ReportLink(link) = &mut **message {
                    link.client = endpoint.get_remote_address(*connection);
                }
            }
            Some(ClientInput::Closed(..)) | None => {}
        }
    }

    pub fn push_close(&mut self, connection: ConnectionId, reason: CloseReason) {
        self.inputs.push_back(ClientInput::Closed(connection, reason));
        self.frame_count += 1;
    }

    pub fn pop_input(&mut self) -> Option<ClientInput> {
        self.inputs.pop_front().inspect(|input| self.frame_count -= input.count_frames())
    }
}

pub(crate) fn reject_message(
    endpoint: &mut Endpoint,
    connection: ConnectionId,
    error: impl std::fmt::Display,
) {
    endpoint.reject(connection, format!("invalid message: {error}"));
}
