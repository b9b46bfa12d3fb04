//! Passes messages between the network, the relay layer and the replica.

use flushline_protocol::{
    AdminReply, ClientMessage, ConnectionId, InputDelay, PeerMessage, Received, Refusal,
    RelayPayload, ReplicaId, ReplyClass, ServerMessage, Timestamp,
};
use flushline_relay::{RelayAction, ServerRelay};

use super::ServerCore;
use super::delivery::PeerDelivery;
use crate::{Input, Output, ReplyBuffer};

impl ServerCore {
    pub(super) fn receive_client_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        message: ClientMessage,
        delay: InputDelay,
    ) {
        match message {
            ClientMessage::Relay(envelope) => {
                self.relay.handle_client_envelope(now, connection, envelope)
            }
            ClientMessage::ReportLink(link) => self.relay.handle_client_report(now, link),
            message => return self.admit_client_message(now, connection, message, delay),
        }
        self.run_relay_actions(now, delay);
    }

    pub(super) fn receive_peer_message(
        &mut self,
        now: Timestamp,
        from: ReplicaId,
        message: PeerMessage,
        delay: InputDelay,
    ) {
        let PeerMessage::Relay(envelope) = message else {
            return self.admit_peer_message(now, from, message);
        };
        self.relay.handle_envelope(now, from, envelope);
        self.run_relay_actions(now, delay);
    }

    /// `delay` is that of the envelope that caused the actions.
    pub(super) fn run_relay_actions(&mut self, now: Timestamp, delay: InputDelay) {
        while let Some(action) = self.relay.poll_action() {
            match action {
                RelayAction::SendToClient(connection, message) => {
                    self.recorder.push_relay_output(Output::Client { connection, message })
                }
                RelayAction::SendToPeer(to, message) => {
                    self.recorder.push_relay_output(Output::Peer { to, message })
                }
                RelayAction::DeliverFromClient(connection, message) => {
                    self.admit_client_message(now, connection, message, delay)
                }
                RelayAction::DeliverFromPeer(from, message) => {
                    self.admit_peer_message(now, from, message)
                }
                RelayAction::DeliverClose(connection) => {
                    self.deliver_input(now, Input::ConnectionClosed(connection))
                }
            }
        }
    }

    /// Queues an output of the replica, in an envelope if it needs a relay.
    pub(super) fn route_output(&mut self, now: Timestamp, output: Output) {
        self.recorder.record_output(&output);
        match output {
            Output::Replies(replies) => self.route_replies(now, replies),
            Output::Client { connection, ref message } => {
                if let ServerMessage::Refusal { id, reason, .. } = *message
                    && reason != Refusal::Parked
                {
                    self.held_requests.handle_final_answer(id);
                }
                if ServerRelay::is_relayed(connection) {
                    self.relay_to_client(connection, RelayPayload::encode_message(message));
                } else {
                    self.recorder.push_output(output);
                }
            }
            Output::Peer { to, message } => {
                match message {
                    PeerMessage::Transaction(_) => self.delivery.count_sent_message(now, to),
                    // Either of them means that one side is missing an answer.
                    PeerMessage::FindLeader | PeerMessage::Leader(_)
                        if self.replica.is_serving() =>
                    {
                        self.send_receipt(now, to, false);
                    }
                    _ => {}
                }
                let (to, message) = self.relay.route_peer_message(now, to, message);
                self.recorder.push_output(Output::Peer { to, message });
            }
            Output::Admin { connection, reply: AdminReply::Status(mut status) } => {
                (status.bad_links, status.load_cost) =
                    (self.relay.list_bad_links(), self.load_cost);
                self.recorder
                    .push_output(Output::Admin { connection, reply: AdminReply::Status(status) });
            }
            output => self.recorder.push_output(output),
        }
    }

    fn route_replies(&mut self, now: Timestamp, replies: ReplyBuffer) {
        let (reply_count, size_bytes) = (replies.summaries().len(), replies.size_bytes());
        self.load_cost +=
            self.admission.charge_replies(replies.connection(), reply_count, size_bytes);
        let counters = &mut self.recorder.counters;
        for reply in
            replies.summaries().iter().filter(|it| it.outcome.class != ReplyClass::Provisional)
        {
            let histogram = match reply.is_mutation {
                true => &mut counters.mutation_latency,
                false => &mut counters.read_latency,
            };
            histogram.record_latency(now - reply.arrival_time);
            self.held_requests.handle_final_answer(reply.id);
            self.delivery.handle_final_reply(now, reply.id);
        }
        if !ServerRelay::is_relayed(replies.connection()) {
            return self.recorder.push_output(Output::Replies(replies));
        }
        for payload in replies.encode_messages() {
            self.relay_to_client(replies.connection(), RelayPayload::Message(payload.into()));
        }
    }

    fn relay_to_client(&mut self, connection: ConnectionId, payload: RelayPayload) {
        if let Some((to, message)) = self.relay.wrap_client_payload(connection, payload) {
            self.recorder.push_output(Output::Peer { to, message });
        }
    }

    fn send_receipt(&mut self, now: Timestamp, to: ReplicaId, is_answer: bool) {
        let received_count = self.delivery.get_received_count(to);
        self.send_probe(now, to, PeerMessage::Receipt { received_count, is_answer });
    }

    fn send_probe(&mut self, now: Timestamp, to: ReplicaId, message: PeerMessage) {
        let (to, message) = self.relay.route_peer_message(now, to, message);
        self.recorder.push_relay_output(Output::Peer { to, message });
    }

    fn admit_peer_message(&mut self, now: Timestamp, from: ReplicaId, message: PeerMessage) {
        match message {
            PeerMessage::Receipt { received_count, is_answer } => {
                return match self.delivery.handle_receipt(now, from, received_count, is_answer) {
                    PeerDelivery::Normal => {}
                    PeerDelivery::Doubtful => self.send_probe(now, from, PeerMessage::QueryReceipt),
                    PeerDelivery::Lost => self.report_unreachable(now),
                };
            }
            PeerMessage::QueryReceipt => return self.send_receipt(now, from, true),
            PeerMessage::Transaction(_) => self.delivery.count_received_message(from),
            _ => {}
        }
        self.relay.observe_peer_message(now, from, &message);
        self.recorder.record_input(|| Received::from_peer_message(from, &message));
        match message {
            PeerMessage::Transaction(message) => self.queue_shard_message(now, (from, message)),
            message => self.deliver_input(now, Input::Peer { from, message }),
        }
    }
}
