//! Inputs that arrive while a replica is frozen, or is elected and not yet serving.

use flushline_protocol::{
    ClientId, ClientMessage, ConnectionId, Operation, Refusal, Request, RequestId, Timestamp,
};
use rustc_hash::FxHashMap;

use crate::gate::{Gate, Requester};
use crate::{Input, MAX_WAITERS, WAITER_TIMEOUT};

#[derive(Default)]
pub struct DeferredInputs {
    /// Each with its deadline.
    inputs: Vec<(Timestamp, Input)>,
    request_indexes: FxHashMap<RequestId, usize>,
}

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
    /// commands in flight bound their number. A duplicate of a request replaces the earlier copy.
    pub fn push(&mut self, now: Timestamp, input: Input, gate: &mut Gate) {
        let id = input.as_request().map(|request| request.id);
        if let Some(&index) = id.and_then(|id| self.request_indexes.get(&id)) {
            self.inputs[index] = (now + WAITER_TIMEOUT, input);
        } else if self.inputs.len() < MAX_WAITERS.get() || matches!(input, Input::Disk(_)) {
            self.request_indexes.extend(id.map(|id| (id, self.inputs.len())));
            self.inputs.push((now + WAITER_TIMEOUT, input));
        } else if let Some((requester, _)) = get_request(&input) {
            gate.send_refusal(requester, Refusal::Overloaded);
        }
    }

    pub fn take_inputs(&mut self) -> impl Iterator<Item = Input> + use<> {
        std::mem::take(self).inputs.into_iter().map(|(_, input)| input)
    }

    /// Unwinds the messages whose connection has closed or whose time has run out.
    pub fn unwind_abandoned(
        &mut self,
        now: Timestamp,
        is_closed: impl Fn(ConnectionId) -> bool,
        gate: &mut Gate,
    ) {
        self.inputs.retain(|(deadline, input)| match input {
            Input::Client { connection, .. } if is_closed(*connection) => false,
            Input::Client { .. } | Input::Peer { .. } if now >= *deadline => {
                if let Some((requester, _)) = get_request(input) {
                    gate.send_refusal(requester, Refusal::Interrupted);
                }
                false
            }
            _ => true,
        });
        let inputs = self.inputs.iter().enumerate();
        self.request_indexes = inputs
            .filter_map(|(index, (_, input))| Some((input.as_request()?.id, index)))
            .collect();
    }

    pub fn count_requests(&self) -> usize {
        self.request_indexes.len()
    }

    pub fn iter_fsync_clients(&self) -> impl Iterator<Item = ClientId> {
        self.inputs.iter().filter_map(|(_, input)| Some(get_fsync_requester(input)?.id.client))
    }
}
