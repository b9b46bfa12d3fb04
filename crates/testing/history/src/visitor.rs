//! Decodes the frequent events without building an [`Event`], whose copies would cost as much as its fields.

use std::time::Duration;

use flushline_protocol::{
    Call, ClientEvent, Completion, Durability, RequestId, ServerEvent, codec,
};
use serde::Deserialize;

use crate::Event;

// The indexes of the variants, which never change.
const CLIENT: u8 = 0;
const SERVER: u8 = 1;
const INVOKED: u8 = 0;
const COMPLETED: u8 = 2;
const CACHED_READ: u8 = 21;

/// Removes one value from the start of `input`.
#[inline(always)]
pub fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *input) = codec::decode_prefix(input).ok()?;
    Some(value)
}

/// Appends the encoding of an [`Event`] with a [`ClientEvent::CachedRead`], without its allocations.
#[inline]
pub fn encode_cached_read(
    id: RequestId,
    call: &Call,
    completion: &Completion,
    output: &mut Vec<u8>,
) {
    codec::encode_into(&(CLIENT, CACHED_READ, id, call, completion), output);
}

/// Each event is passed to exactly one method.
pub trait EventVisitor {
    /// For [`ClientEvent::Invoked`].
    fn visit_invocation(
        &mut self,
        id: RequestId,
        call: Call,
        durability: Durability,
        schedule_delay: Duration,
    );

    /// For [`ClientEvent::Completed`].
    fn visit_completion(&mut self, id: RequestId, completion: Completion);

    /// For [`ClientEvent::CachedRead`].
    fn visit_cached_read(&mut self, id: RequestId, call: Call, completion: Completion);

    fn visit_server_event(&mut self, event: ServerEvent);

    fn visit_other_event(&mut self, event: Event);

    /// Removes one event from the start of `input`. Returns `None` if that is malformed.
    #[inline]
    fn decode_event(&mut self, input: &mut &[u8]) -> Option<()> {
        match **input {
            [CLIENT, INVOKED, ..] => {
                *input = &input[2..];
                let (id, call) = (take_value(input)?, take_value(input)?);
                self.visit_invocation(id, call, take_value(input)?, take_value(input)?)
            }
            [CLIENT, COMPLETED, ..] => {
                *input = &input[2..];
                self.visit_completion(take_value(input)?, take_value(input)?)
            }
            [CLIENT, CACHED_READ, ..] => {
                *input = &input[2..];
                self.visit_cached_read(take_value(input)?, take_value(input)?, take_value(input)?)
            }
            [SERVER, ..] => {
                *input = &input[1..];
                self.visit_server_event(take_value(input)?)
            }
            _ => self.visit_event(take_value(input)?),
        }
        Some(())
    }

    #[inline]
    fn visit_event(&mut self, event: Event) {
        match event {
            Event::Client(ClientEvent::Invoked { id, call, durability, schedule_delay }) => {
                self.visit_invocation(id, call, durability, schedule_delay)
            }
            Event::Client(ClientEvent::Completed { id, completion }) => {
                self.visit_completion(id, completion)
            }
            Event::Client(ClientEvent::CachedRead { id, call, completion }) => {
                self.visit_cached_read(id, *call, *completion)
            }
            Event::Server(event) => self.visit_server_event(event),
            event => self.visit_other_event(event),
        }
    }
}
