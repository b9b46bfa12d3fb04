//! The operations and faults of one run, from which a reproducer is built.

use flushline_campaign::{Action, BackupStep};
use flushline_client_core::{AUTOMATIC_ID, is_placeholder, select_shard};
use flushline_history::{ClientEvent, Event, ServerEvent, Source};
use flushline_protocol::{ClientId, Durability, Operation, ReplicaId, RequestId, Timestamp};

#[derive(Clone, Debug)]
pub enum RunInput {
    Operation {
        id: RequestId,
        operation: Operation,
        durability: Durability,
    },
    Fsync(ClientId),
    ClientDeath(ClientId),
    /// One that was applied. `ArmCrashPoints` and `PowerOn` list only the crash point that fired.
    Action(Action),
    Backup {
        killed_at: Option<BackupStep>,
    },
    /// Gives the targets of later faults their roles.
    NewLeader(ReplicaId),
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
                let mut operation = call.operation.clone();
                if let Some(inode) = operation.new_id_mut().filter(|inode| **inode == AUTOMATIC_ID)
                {
                    *inode = select_shard(call.operation.origin_shard());
                }
                RunInput::Operation { id, operation, durability }
            }
            Event::Client(ClientEvent::CachedRead { id, ref call, .. }) => RunInput::Operation {
                id,
                operation: call.operation.clone(),
                durability: Durability::Sync,
            },
            Event::Client(ClientEvent::FsyncInvoked { id, .. }) => RunInput::Fsync(id.client),
            Event::Client(ClientEvent::IdAssigned { id, inode }) => {
                let placeholder = self.0.iter_mut().rev().find_map(|(_, input)| match input {
                    RunInput::Operation { id: other, operation, .. } if *other == id => {
                        operation.iter_new_ids_mut().find(|inode| is_placeholder(**inode))
                    }
                    _ => None,
                });
                return *placeholder.expect("the call was recorded") = inode;
            }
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
            Event::Server(ServerEvent::StartedLeading { .. }) => {
                let Source::Server(replica) = source else { return };
                RunInput::NewLeader(replica)
            }
            _ => return,
        };
        self.0.push((time, input));
    }
}
