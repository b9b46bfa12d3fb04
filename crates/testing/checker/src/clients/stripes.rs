//! Passes the reads and watches of a striped directory to the shards of its hidden stripes.

use flushline_history::Completion;
use flushline_protocol::{InodeId, Operation, ShardId};

use super::dispatcher::Dispatcher;
use crate::execution::WatchTransition;
use crate::request::Request;
use crate::shard::ShardInput;

/// Returns the directory of which `operation` needs every stripe, or else the default.
pub(super) fn find_striped_directory(operation: &Operation) -> InodeId {
    match *operation {
        Operation::Getattr { inode }
        | Operation::Readdir { directory: inode, .. }
        | Operation::Watch { directory: inode }
        | Operation::Unwatch { directory: inode }
        | Operation::Mkdir { id: inode, .. }
        | Operation::MkdirWithUmask { id: inode, .. }
        | Operation::Setattr { inode, .. }
        | Operation::Setxattr { inode, .. }
        | Operation::Removexattr { inode, .. }
            if inode.is_striped() =>
        {
            inode
        }
        _ => InodeId::default(),
    }
}

pub(super) fn iterate_hidden_stripes(
    operation: &Operation,
) -> impl Iterator<Item = InodeId> + use<> {
    find_striped_directory(operation).iter_stripes().skip(1)
}

impl Dispatcher {
    /// The read `request` has completed, and its directory is striped.
    pub(super) fn complete_on_stripes(&mut self, origin: ShardId, mut request: Request) {
        let directory = find_striped_directory(&request.call.operation);
        let positions = self.stripe_positions.remove(&request.id);
        let positions = positions.filter(|all| all.len() == usize::from(directory.stripe_count()));
        request.is_snapshot = positions.is_some();
        self.get_outbox(origin).reads.add_read(request.clone());
        let Some((time, completion)) = request.completion.take() else { return };
        for stripe in iterate_hidden_stripes(&request.call.operation) {
            match (&request.call.operation, &completion) {
                (Operation::Getattr { .. } | Operation::Readdir { .. }, _) => {
                    let mut part = completion.clone();
                    match (&mut part, &positions) {
                        (
                            Completion::Finished { position, .. }
                            | Completion::Listed { position, .. },
                            Some(positions),
                        ) => *position = positions[usize::from(stripe.stripe_index())],
                        _ => part = Completion::NotSent,
                    }
                    let mut read = request.clone();
                    read.completion = Some((time, part));
                    self.get_outbox(stripe.shard()).reads.add_read(read);
                }
                (Operation::Watch { .. }, Completion::Finished { result: Ok(_), .. }) => {
                    let input =
                        ShardInput::Watch(request.id.client, stripe, WatchTransition::Start);
                    self.route_input(time, stripe.shard(), input);
                }
                _ => return,
            }
        }
    }
}
