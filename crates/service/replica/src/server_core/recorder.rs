//! The output queue of a server. It derives the history and the counters from the messages
//! themselves, so the replica cannot send anything unrecorded.

use std::collections::VecDeque;

use flushline_device::IoCommand;
use flushline_protocol::{
    ConsensusClaim, PeerMessage, Refusal, ReplicaId, Sent, ServerCounters, ServerEvent,
    ServerMessage,
};

use crate::Output;

#[derive(Default)]
pub struct Recorder {
    pub counters: ServerCounters,
    emits_events: bool,
    outputs: VecDeque<Output>,
}

impl Recorder {
    pub fn new(emits_events: bool) -> Self {
        let mut recorder = Self { emits_events, ..Self::default() };
        recorder.record_event(|| ServerEvent::Started);
        recorder
    }

    /// Must precede the delivery of `message` to the replica.
    pub fn record_peer_message(&mut self, from: ReplicaId, message: &PeerMessage) {
        if let PeerMessage::Consensus(message) = message
            && let ConsensusClaim::Acknowledgement { term, lsn } = message.to_claim()
        {
            let from = from.index;
            self.record_event(|| ServerEvent::AcknowledgementReceived { from, term, lsn });
        }
    }

    pub fn push_output(&mut self, output: Output) {
        let counters = &mut self.counters;
        match &output {
            Output::Client { message, .. } => {
                counters.reply_count += u64::from(matches!(message, ServerMessage::Reply(_)));
                if let ServerMessage::Refusal { reason, .. } = message {
                    counters.refusal_count += 1;
                    counters.overload_count += u64::from(*reason == Refusal::Overloaded);
                }
                self.record_event(|| ServerEvent::Sent(Sent::from_server_message(message)));
            }
            Output::Peer { to, message } => {
                counters.sent_peer_message_count += 1;
                self.record_event(|| ServerEvent::Sent(Sent::from_peer_message(*to, message)));
            }
            Output::Disk(request) => match &request.command {
                IoCommand::Read { length, .. } => counters.disk_read_bytes += u64::from(*length),
                IoCommand::Write { data, .. } => counters.disk_written_bytes += data.len() as u64,
                IoCommand::Flush => counters.flush_count += 1,
            },
            Output::Admin { .. } | Output::Event(_) | Output::Fatal(_) => {}
        }
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn record_event(&mut self, build_event: impl FnOnce() -> ServerEvent) {
        if self.emits_events {
            self.outputs.push_back(Output::Event(build_event()));
        }
    }
}
