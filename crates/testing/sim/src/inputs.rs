//! The operations and faults of one run, from which a reproducer is built.

use flushline_campaign::Action;
use flushline_history::{ClientEvent, Event, ServerEvent, Source};
use flushline_protocol::{ClientId, Durability, Operation, Timestamp};

#[derive(Clone, Debug)]
pub enum RunInput {
    Operation {
        client: ClientId,
        operation: Operation,
        durability: Durability,
    },
    Fsync(ClientId),
    ClientDeath(ClientId),
    /// One that was applied. `ArmCrashPoints` and `PowerOn` list only the crash point that fired.
    Action(Action),
}

/// In time order.
#[derive(Clone, Debug, Default)]
pub struct InputTrace(pub Vec<(Timestamp, RunInput)>);

impl InputTrace {
    pub(crate) fn add_action(&mut self, time: Timestamp, action: &Action) {
        let mut action = action.clone();
        if let Action::ArmCrashPoints { crash_points, .. } | Action::PowerOn { crash_points, .. } =
            &mut action
        {
            crash_points.clear();
        }
        self.0.push((time, RunInput::Action(action)));
    }

    pub(crate) fn add_event(&mut self, time: Timestamp, source: Source, event: &Event) {
        let input = match *event {
            Event::Client(ClientEvent::Invoked { id, ref call, durability, .. }) => {
                RunInput::Operation {
                    client: id.client,
                    operation: call.operation.clone(),
                    durability,
                }
            }
            Event::Client(ClientEvent::FsyncInvoked { id, .. }) => RunInput::Fsync(id.client),
            Event::Client(ClientEvent::Died(client)) => RunInput::ClientDeath(client),
            Event::Server(ServerEvent::Frozen { crash_point: Some(point) }) => {
                let armed_points = self.0.iter_mut().rev().find_map(|(_, input)| match input {
                    RunInput::Action(
                        Action::ArmCrashPoints { replica, crash_points, .. }
                        | Action::PowerOn { replica, crash_points, .. },
                    ) if source == Source::Server(*replica) => Some(crash_points),
                    _ => None,
                });
                return armed_points.expect("an action armed the crash point").push(point);
            }
            _ => return,
        };
        self.0.push((time, input));
    }
}
