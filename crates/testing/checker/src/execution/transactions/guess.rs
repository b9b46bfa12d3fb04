//! Guesses the records of other shards from the result that the client received.
//!
//! A file that is renamed again and again would otherwise cost the lookahead one pass per rename. A
//! guess only saves passes: votes replace it, and re-execution never sees it.

use flushline_history::Completion;
use flushline_protocol::{
    Attributes, Child, FileKind, InodeId, Operation, OperationResult, RequestId, ShardId, Success,
};

use crate::model::{CompactInode, EntryKey, SETGID, StateView};
use crate::request::Request;

/// A state of `shard` in which `request` probably has its real effects on the other shards.
pub(crate) struct Guess<'a> {
    pub shard: ShardId,
    pub request: &'a Request,
}

/// Returns the result that the client has received, if it has.
pub(crate) fn get_result(request: &Request) -> Option<&OperationResult> {
    let (_, Completion::Finished { result, .. }) = request.completion.as_ref()? else {
        return None;
    };
    Some(result)
}

impl StateView for Guess<'_> {
    fn get_shard(&self) -> ShardId {
        self.shard
    }

    fn get_inode(&self, id: InodeId) -> Option<CompactInode> {
        let call = &self.request.call;
        let kind = match call.operation {
            Operation::Mkdir { id: new, .. } | Operation::MkdirWithUmask { id: new, .. }
                if new == id.to_directory() =>
            {
                return None;
            }
            Operation::Link { inode, .. } if inode == id => FileKind::File,
            _ => FileKind::Directory,
        };
        // A new directory inherits the group and the setgid bit of its parent.
        let (mode, gid) = match get_result(self.request) {
            Some(Ok(Success::Attributes(new))) => (new.mode & SETGID, new.gid),
            _ => (0, call.caller.gid),
        };
        Some(CompactInode::Plain(Attributes {
            id,
            kind,
            mode: mode | 0o777,
            uid: call.caller.uid,
            gid,
            link_count: 2,
            size: 0,
            device: 0,
            atime: call.time,
            mtime: call.time,
            ctime: call.time,
        }))
    }

    fn get_entry(&self, EntryKey { parent, name, .. }: EntryKey) -> Option<Child> {
        let (id, kind) =
            match (&self.request.call.operation, get_result(self.request)?.as_ref().ok()?) {
                (
                    Operation::Rmdir { .. } | Operation::RmdirExpected { .. },
                    &Success::Removed(id),
                ) => (id, FileKind::Directory),
                (_, &Success::Removed(id)) => (id, FileKind::File),
                (
                    Operation::Rename { parent: source, name: source_name, .. }
                    | Operation::ReplaceExpected { parent: source, name: source_name, .. },
                    &Success::Renamed { moved, replaced },
                ) => {
                    let is_source = (source.find_stripe(name), source_name) == (parent, name);
                    (if is_source { moved } else { replaced? }, FileKind::File)
                }
                _ => return None,
            };
        Some(Child { id, kind })
    }

    fn get_parent(&self, _: InodeId) -> Option<InodeId> {
        Some(InodeId::ROOT)
    }

    fn get_next_number(&self) -> u64 {
        u64::MAX
    }

    fn has_handle(&self, _: InodeId, _: RequestId) -> bool {
        true
    }
}
