//! Recognizes the calls that involve all stripes of a directory.

use flushline_protocol::{InodeId, Lock, LockMode, Object, Operation, Request};

/// A call on all stripes counts as delayed from this age on. It is then probably part of the backlog of
/// an outage.
pub const DELAYED_AGE_MS: u64 = 250;

/// Whether `locks` are those of a transaction that creates, changes or removes a striped directory.
pub fn changes_all_stripes(locks: &[Lock]) -> bool {
    locks.iter().any(|lock| {
        matches!(
            (&lock.object, lock.mode),
            (Object::Inode(id), LockMode::Exclusive) | (Object::Contents(id), LockMode::Shared)
                if id.stripe_index() > 0
        )
    })
}

/// Returns the striped directory of which `request` sets only the times. Such calls share their locks on
/// the hidden stripes, so they run concurrently if stripe 0 decides them.
pub fn find_time_change(request: &Request) -> Option<InodeId> {
    let Operation::Setattr { inode, ref changes } = request.call.operation else { return None };
    (inode.is_striped() && changes.sets_only_times()).then_some(inode)
}

/// The locks of a read of all attributes and entries of `directory`, or of one stripe.
pub fn list_directory_locks(directory: InodeId) -> [Lock; 2] {
    [Object::Inode(directory), Object::Contents(directory)]
        .map(|object| Lock { object, mode: LockMode::Shared })
}
