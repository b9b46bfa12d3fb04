//! The output queue of a server. It derives the history and the counters from the messages
//! themselves, so the replica cannot send anything unrecorded.

use flushline_device::IoCommand;
use flushline_faults::Mutant;
use flushline_namespace::value::decode_child;
use flushline_protocol::{
    Fact, Object, OutputQueue, PeerMessage, Received, RecordKey, Refusal, Sent, ServerCounters,
    ServerEvent, ServerMessage, TransactionMessage, codec,
};

use crate::Output;

/// Of the reads that arrive between two outputs.
const TYPICAL_READ_COUNT: usize = 16;

#[derive(Default)]
pub struct Recorder {
    pub counters: ServerCounters,
    emits_events: bool,
    outputs: OutputQueue<Output>,
    /// As of the end of `outputs`.
    is_frozen: bool,
    is_relaying_recorded: bool,
}

impl Recorder {
    pub fn new(config: &crate::ReplicaConfig) -> Self {
        let mut recorder = Self { emits_events: config.is_test, ..Self::default() };
        recorder.record_event(|| ServerEvent::Started);
        if config.node.override_restart_rule {
            recorder.record_event(|| ServerEvent::Received(Received::ForcedStart));
        }
        recorder
    }

    /// Must precede the delivery of the input to the replica.
    #[inline]
    pub fn record_input(&mut self, summarize: impl FnOnce() -> Option<Received>) {
        match (self.emits_events.then(summarize).flatten(), self.outputs.back_mut()) {
            (Some(Received::Read(id)), Some(Output::Event(ServerEvent::ReadsReceived(ids)))) => {
                ids.push(id)
            }
            (Some(Received::Read(id)), _) => {
                let mut ids = Vec::with_capacity(TYPICAL_READ_COUNT);
                ids.push(id);
                self.record_event(|| ServerEvent::ReadsReceived(ids));
            }
            (Some(received), _) => self.record_event(|| ServerEvent::Received(received)),
            (None, _) => {}
        }
    }

    /// Must precede [`Self::push_output`] for every output of the replica.
    pub fn record_output(&mut self, output: &Output) {
        let counters = &mut self.counters;
        match output {
            Output::Replies(replies) => {
                counters.reply_count += replies.summaries().len() as u64;
                let summaries =
                    replies.summaries().iter().map(|it| (it.id, it.position, it.outcome.class));
                self.record_event(|| ServerEvent::RepliesSent(summaries.collect()));
            }
            Output::Client { message, .. } => {
                if let ServerMessage::Refusal { reason, .. } = message
                    && *reason != Refusal::Parked
                {
                    counters.refusal_count += 1;
                    counters.overload_count += u64::from(*reason == Refusal::Overloaded);
                }
                self.record_event(|| ServerEvent::Sent(Sent::from_server_message(message)));
            }
            Output::Peer { to, message } => {
                counters.sent_peer_message_count += 1;
                self.record_event(|| ServerEvent::Sent(Sent::from_peer_message(*to, message)));
                if self.emits_events {
                    self.outputs.extend(describe_facts(message).map(Output::Event));
                }
            }
            Output::Disk(request) => match &request.command {
                IoCommand::Read { length, .. } | IoCommand::DirectRead { length, .. } => {
                    counters.disk_read_bytes += u64::from(*length)
                }
                IoCommand::Write { data, .. } => counters.disk_written_bytes += data.len() as u64,
                IoCommand::Flush => counters.flush_count += 1,
                IoCommand::Reserve { .. } | IoCommand::Release { .. } => {}
            },
            Output::Event(ServerEvent::Frozen { .. }) => {
                (self.is_frozen, self.is_relaying_recorded) = (true, false);
            }
            Output::Event(ServerEvent::Thawed) => self.is_frozen = false,
            Output::Admin { .. }
            | Output::Event(_)
            | Output::InvalidRequest { .. }
            | Output::Fatal(_)
            | Output::Merge(_)
            | Output::RecordStart(_) => {}
        }
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    /// Queues a ping or a forwarded message, unless it would follow a freeze. One event stands for
    /// each run of them.
    pub fn push_relay_output(&mut self, output: Output) {
        if self.is_frozen && !Mutant::FrozenRelayForwards.is_active() {
            return;
        }
        if !self.is_relaying_recorded {
            self.record_event(|| ServerEvent::Sent(Sent::Advisory));
            self.is_relaying_recorded = true;
        }
        self.counters.relay_message_count += 1;
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn record_event(&mut self, build_event: impl FnOnce() -> ServerEvent) {
        self.is_relaying_recorded = false;
        if self.emits_events {
            self.outputs.push_back(Output::Event(build_event()));
        }
    }
}

/// Returns the unlocked values of the sender's own shard that `message` carries.
fn describe_facts(message: &PeerMessage) -> Option<ServerEvent> {
    let PeerMessage::Transaction(message) = message else { return None };
    let (facts, &position, shard) = match &**message {
        TransactionMessage::Fetched { facts, position, .. } => {
            (facts, position, facts.first()?.object.shard())
        }
        TransactionMessage::Begin(proposal, position) => {
            (&proposal.facts, position, proposal.request.call.operation.origin_shard())
        }
        _ => return None,
    };
    let describe_fact = |Fact { object, value }: &Fact| {
        let value = value.as_deref();
        Some(match *object {
            Object::Entry(parent, ref name) => (
                RecordKey::Entry(parent, name.clone()),
                value.and_then(|value| Some(decode_child(parent, value).ok()?.id)),
            ),
            Object::Inode(id) => (RecordKey::Inode(id), value.map(|_| id)),
            Object::Parent(id) => {
                (RecordKey::Parent(id), value.and_then(|value| codec::decode(value).ok()))
            }
            _ => return None,
        })
    };
    let own_facts = facts.iter().filter(|fact| fact.object.shard() == shard);
    Some(ServerEvent::FactsSent { position, facts: own_facts.filter_map(describe_fact).collect() })
}
