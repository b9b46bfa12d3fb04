//! Inputs that arrive while a replica is frozen, or is elected and not yet serving.

use flushline_protocol::{
    ClientId, ClientMessage, ConnectionId, Operation, Refusal, Request, Timestamp,
};

use crate::gate::{Gate, Requester};
use crate::{Input, MAX_WAITERS, WAITER_TIMEOUT};

#[derive(Default)]
pub struct DeferredInputs(Vec<(Timestamp, Input)>);

fn get_request(input: &Input) -> Option<(Requester, &Request)> {
    let Input::Client { connection, message: ClientMessage::Request(request) } = input else {
        return None;
    };
    Some((Requester { connection: *connection, id: request.id }, request))
}

pub fn get_fsync_requester(input: &Input) -> Option<Requester> {
    let (requester, request) = get_request(input)?;
    matches!(request.call.operation, Operation::Fsync { .. }).then_some(requester)
}

impl DeferredInputs {
    /// When full, refuses requests and drops other messages. Disk completions are always kept; the
    /// commands in flight bound their number.
    pub fn push(&mut self, now: Timestamp, input: Input, gate: &mut Gate) {
        if self.0.len() < MAX_WAITERS || matches!(input, Input::Disk(_)) {
            self.0.push((now + WAITER_TIMEOUT, input));
        } else if let Some((requester, _)) = get_request(&input) {
            gate.send_refusal(requester, Refusal::Overloaded);
        }
    }

    pub fn take_inputs(&mut self) -> impl Iterator<Item = Input> + use<> {
        std::mem::take(&mut self.0).into_iter().map(|(_, input)| input)
    }

    /// Unwinds the messages whose connection has closed or whose time has run out.
    pub fn unwind_abandoned(
        &mut self,
        now: Timestamp,
        is_closed: impl Fn(ConnectionId) -> bool,
        gate: &mut Gate,
    ) {
        self.0.retain(|(deadline, input)| match input {
            Input::Client { connection, .. } if is_closed(*connection) => false,
            Input::Client { .. } | Input::Peer { .. } if now >= *deadline => {
                if let Some((requester, _)) = get_request(input) {
                    gate.send_refusal(requester, Refusal::Interrupted);
                }
                false
            }
            _ => true,
        });
    }

    pub fn count_requests(&self) -> usize {
        self.0.iter().filter_map(|(_, input)| get_request(input)).count()
    }

    pub fn iter_fsync_clients(&self) -> impl Iterator<Item = ClientId> {
        self.0.iter().filter_map(|(_, input)| Some(get_fsync_requester(input)?.id.client))
    }
}
