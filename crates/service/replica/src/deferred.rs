//! Inputs that arrive while a replica is frozen, or is elected and not yet serving.

use flushline_protocol::{ClientId, ConnectionId, Operation, Refusal, RequestId, Timestamp};
use rustc_hash::FxHashMap;

use crate::attempt::{Attempt, Requester};
use crate::gate::Gate;
use crate::{Input, MAX_WAITERS, WAITER_TIMEOUT};

#[derive(Default)]
pub struct DeferredInputs {
    /// Each with its deadline.
    inputs: Vec<(Timestamp, Input)>,
    request_indexes: FxHashMap<RequestId, usize>,
}

fn as_attempt(input: &Input) -> Option<&Attempt> {
    if let Input::Request(attempt) = input { Some(attempt) } else { None }
}

pub fn as_fsync(input: &Input) -> Option<&Attempt> {
    as_attempt(input).filter(|it| matches!(it.request.call.operation, Operation::Fsync { .. }))
}

impl DeferredInputs {
    /// When full, refuses requests and drops other messages. Disk completions are always kept; the
    /// commands in flight bound their number. A duplicate of a request replaces the earlier copy.
    pub fn push(&mut self, now: Timestamp, mut input: Input, gate: &mut Gate) {
        let id = as_attempt(&input).map(|attempt| attempt.request.id);
        if let Some(&index) = id.and_then(|id| self.request_indexes.get(&id)) {
            if let (Input::Request(first), Input::Request(copy)) =
                (&self.inputs[index].1, &mut input)
            {
                copy.arrival_time = first.arrival_time;
            }
            self.inputs[index] = (now + WAITER_TIMEOUT, input);
        } else if self.inputs.len() < MAX_WAITERS.get() || matches!(input, Input::Disk(_)) {
            self.request_indexes.extend(id.map(|id| (id, self.inputs.len())));
            self.inputs.push((now + WAITER_TIMEOUT, input));
        } else if let Some(attempt) = as_attempt(&input) {
            gate.send_refusal(attempt.requester(), Refusal::Overloaded);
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
            Input::Client { connection, .. } | Input::Request(Attempt { connection, .. })
                if is_closed(*connection) =>
            {
                false
            }
            Input::Client { .. } | Input::Request(_) | Input::Peer { .. } if now >= *deadline => {
                if let Some(attempt) = as_attempt(input) {
                    gate.send_refusal(attempt.requester(), Refusal::Interrupted);
                }
                false
            }
            _ => true,
        });
        let inputs = self.inputs.iter().enumerate();
        self.request_indexes = inputs
            .filter_map(|(index, (_, input))| Some((as_attempt(input)?.request.id, index)))
            .collect();
    }

    pub fn count_requests(&self) -> usize {
        self.request_indexes.len()
    }

    pub fn iter_requesters(&self) -> impl Iterator<Item = Requester> {
        self.inputs.iter().filter_map(|(_, input)| Some(as_attempt(input)?.requester()))
    }

    pub fn iter_fsync_clients(&self) -> impl Iterator<Item = ClientId> {
        self.inputs.iter().filter_map(|(_, input)| Some(as_fsync(input)?.request.id.client))
    }
}
