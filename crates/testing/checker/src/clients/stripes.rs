//! Passes the reads and watches of a striped directory to the shards of its hidden stripes.

use flushline_history::Completion;
use flushline_protocol::{OperationKind, Timestamp};

use super::input::Invocation;
use super::lane::Lane;
use crate::execution::WatchTransition;
use crate::request::Request;
use crate::shard::ShardInput;

impl Lane {
    pub fn invoke_on_stripes(&mut self, invocation: &Invocation, request: &Request) {
        for stripe in invocation.iter_hidden_stripes() {
            let input = match invocation.kind {
                OperationKind::Getattr | OperationKind::Readdir => {
                    ShardInput::Invoked(request.clone().into())
                }
                OperationKind::Unwatch => {
                    ShardInput::Watch(request.id.client, stripe, WatchTransition::End)
                }
                _ => return,
            };
            self.route_input(request.invoked, stripe.shard(), input);
        }
    }

    /// Call it before the origin shard gets `completion`.
    pub fn complete_on_stripes(
        &mut self,
        time: Timestamp,
        invocation: &Invocation,
        completion: &Completion,
    ) {
        let Invocation { id, kind, striped_directory, .. } = *invocation;
        if !striped_directory.is_striped() {
            return;
        }
        let positions = self.stripe_positions.remove(&id);
        let positions =
            positions.filter(|all| all.len() == usize::from(striped_directory.stripe_count()));
        for stripe in striped_directory.iter_stripes().filter(|_| positions.is_some()) {
            self.route_input(time, stripe.shard(), ShardInput::SnapshotTaken(id));
        }
        for stripe in invocation.iter_hidden_stripes() {
            let input = match (kind, completion) {
                (OperationKind::Getattr | OperationKind::Readdir, _) => {
                    let mut part = completion.clone();
                    match (&mut part, &positions) {
                        (
                            Completion::Finished { position, .. }
                            | Completion::Listed { position, .. },
                            Some(positions),
                        ) => *position = positions[usize::from(stripe.stripe_index())],
                        _ => part = Completion::NotSent,
                    }
                    ShardInput::Completed(id, part.into())
                }
                (OperationKind::Watch, Completion::Finished { result: Ok(_), .. }) => {
                    ShardInput::Watch(id.client, stripe, WatchTransition::Start)
                }
                _ => return,
            };
            self.route_input(time, stripe.shard(), input);
        }
    }
}
