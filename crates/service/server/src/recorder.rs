//! Derives the history, the counters and the log from the inputs and outputs of the replica.

use flushline_device::IoCommand;
use flushline_history::{Event, Sent, ServerEvent, StreamError, StreamWriter};
use flushline_protocol::{
    ClientMessage, ConsensusClaim, PeerMessage, Refusal, ServerCounters, ServerMessage, Timestamp,
};
use flushline_replica::{Input, Output};
use flushline_transport::read_clock;

pub(crate) struct Recorder {
    pub stream: Option<StreamWriter>,
    pub counters: ServerCounters,
}

impl Recorder {
    pub fn advance_watermark(&mut self, now: Timestamp) {
        if let Some(stream) = &mut self.stream {
            stream.advance_watermark(now);
        }
    }

    /// Must precede the delivery of `input`.
    pub fn record_input(&mut self, input: &Input) -> Result<(), StreamError> {
        match input {
            Input::Client { message: ClientMessage::Request(request), .. } => {
                let is_mutation = request.call.operation.is_mutation();
                self.counters.mutation_request_count += u64::from(is_mutation);
                self.counters.read_request_count += u64::from(!is_mutation);
            }
            Input::Peer { from, message: PeerMessage::Consensus(message) } => {
                if let ConsensusClaim::Acknowledgement { term, lsn } = message.to_claim() {
                    let from = from.index;
                    self.record_event(ServerEvent::AcknowledgementReceived { from, term, lsn })?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Must precede any action on `output`.
    pub fn record_output(&mut self, output: &Output) -> Result<(), StreamError> {
        let counters = &mut self.counters;
        match output {
            Output::Client { message, .. } => {
                counters.reply_count += u64::from(matches!(message, ServerMessage::Reply(_)));
                if let ServerMessage::Refusal { reason, .. } = message {
                    counters.refusal_count += 1;
                    counters.overload_count += u64::from(*reason == Refusal::Overloaded);
                }
                self.record_event(ServerEvent::Sent(Sent::from_server_message(message)))?;
            }
            Output::Peer { to, message } => {
                counters.sent_peer_message_count += 1;
                self.record_event(ServerEvent::Sent(Sent::from_peer_message(*to, message)))?;
            }
            Output::Disk(request) => match &request.command {
                IoCommand::Read { length, .. } => counters.disk_read_bytes += u64::from(*length),
                IoCommand::Write { data, .. } => counters.disk_written_bytes += data.len() as u64,
                IoCommand::Flush => counters.flush_count += 1,
            },
            Output::Admin { .. } | Output::Event(_) | Output::Fatal(_) => {}
        }
        Ok(())
    }

    pub fn record_event(&mut self, event: ServerEvent) -> Result<(), StreamError> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        stream.append(read_clock(), &Event::Server(event))
    }
}
