//! Short texts for the values that appear in violations.

use flushline_history::{Completion, EntryLabel, PageDigest};
use flushline_protocol::{
    Attributes, Child, InodeId, Name, NamespaceRecord, Operation, OperationResult, Permissions,
    RecordKey, Success, Traversal,
};

/// `i2.17` is inode number 17 of shard 2.
pub(crate) fn describe_inode(id: InodeId) -> String {
    format!("i{}.{}", id.shard(), id.number())
}

pub(crate) fn describe_entry(parent: InodeId, name: &Name) -> String {
    format!("{}/{name}", describe_inode(parent))
}

pub(crate) fn describe_child(child: Option<Child>) -> String {
    child.map_or("nothing".into(), |child| format!("{} {}", child.kind, describe_inode(child.id)))
}

pub(crate) fn describe_operation(operation: &Operation) -> String {
    use Operation::*;
    let arguments = match operation {
        Lookup { parent, name }
        | Traverse { parent, name, .. }
        | Unlink { parent, name }
        | UnlinkExpected { parent, name, .. }
        | RmdirExpected { parent, name, .. }
        | Rmdir { parent, name } => describe_entry(*parent, name),
        Create { parent, name, id, .. }
        | Mkdir { parent, name, id, .. }
        | CreateWithXattrs { parent, name, id, .. }
        | MkdirWithUmask { parent, name, id, .. }
        | Symlink { parent, name, id, .. }
        | Link { parent, name, inode: id } => {
            format!("{} = {}", describe_entry(*parent, name), describe_inode(*id))
        }
        Rename { parent, name, new_parent, new_name, .. }
        | ReplaceExpected { parent, name, new_parent, new_name, .. } => {
            format!(
                "{} to {}",
                describe_entry(*parent, name),
                describe_entry(*new_parent, new_name)
            )
        }
        Getxattr { inode, name } | Setxattr { inode, name, .. } | Removexattr { inode, name } => {
            format!("{} {}", describe_inode(*inode), name.escape_ascii())
        }
        LookupParent { directory: inode }
        | TraverseParent { directory: inode, .. }
        | Readdir { directory: inode, .. }
        | Watch { directory: inode }
        | Unwatch { directory: inode }
        | Getattr { inode }
        | GetPermissions { inode }
        | GetAcls { inode }
        | GetDeleted { inode }
        | Readlink { inode }
        | Listxattr { inode }
        | Setattr { inode, .. }
        | Ftruncate { inode, .. }
        | ReportSize { inode, .. }
        | RemoveCapability { inode, .. }
        | Open { inode, .. }
        | Close { inode, .. } => describe_inode(*inode),
        Import { shard, entries } => format!("of {} entries on s{shard}", entries.len()),
        LockFile { inode, handle, lock } | TestLock { inode, handle, lock, .. } => {
            format!("{} handle={handle} {lock:?}", describe_inode(*inode))
        }
        UnlockFile { inode, handle, range } => {
            format!("{} handle={handle} {range:?}", describe_inode(*inode))
        }
        RegisterConsumer { shard, consumer, .. }
        | UnregisterConsumer { shard, consumer }
        | AcknowledgeChangelog { shard, consumer, .. }
        | ReadChangelog { shard, consumer, .. } => format!("{consumer} on s{shard}"),
        SetQuota { quota, limits } => format!("{quota} {limits:?}"),
        ListQuotas { first, limit } => format!("first={first} limit={limit}"),
        GetQuotaUsage { shard, quotas } => format!("{quotas:?} on s{shard}"),
        GetChangelogStatus { shard } => format!("s{shard}"),
        Statfs { shard } | Fsync { shard } | GrantIds { shard, .. } => format!("s{shard}"),
    };
    format!("{} {arguments}", operation.kind())
}

fn describe_attributes(attributes: &Attributes) -> String {
    let Attributes { id, kind, mode, uid, gid, link_count, size, device, atime, mtime, ctime } =
        *attributes;
    format!(
        "{kind} {} mode={mode:o} owner={uid}:{gid} links={link_count} size={size} device={device} \
         atime={} mtime={} ctime={}",
        describe_inode(id),
        atime.0,
        mtime.0,
        ctime.0
    )
}

fn describe_page(page: PageDigest) -> String {
    let PageDigest { entry_count, is_last, digest } = page;
    format!("{entry_count} entries is_last={is_last} digest={digest:016x}")
}

pub(crate) fn describe_result(result: &OperationResult) -> String {
    match result {
        Err(errno) => errno.to_string(),
        Ok(Success::Attributes(attributes)) => describe_attributes(attributes),
        Ok(Success::Found { child, attributes: None }) => describe_child(Some(*child)),
        Ok(Success::Found { child, attributes: Some(attributes) }) if child.id == attributes.id => {
            describe_attributes(attributes)
        }
        Ok(Success::Page { entries, is_last }) => describe_page(PageDigest::new(entries, *is_last)),
        Ok(Success::Removed(id)) => format!("removed {}", describe_inode(*id)),
        Ok(Success::Renamed { moved, replaced: None }) => {
            format!("moved {}", describe_inode(*moved))
        }
        Ok(Success::Renamed { moved, replaced: Some(replaced) }) => {
            format!("moved {} over {}", describe_inode(*moved), describe_inode(*replaced))
        }
        Ok(Success::Granted { first, count }) => {
            format!("{count} ids from {}", describe_inode(*first))
        }
        Ok(Success::Traversed(traversal)) => {
            let Traversal { permissions, child, attributes, is_unchanged } = **traversal;
            let Permissions { mode, uid, gid, .. } = permissions;
            let child = attributes.as_ref().map_or(describe_child(child), describe_attributes);
            format!("{child} directory={mode:o},{uid}:{gid} is_unchanged={is_unchanged}")
        }
        Ok(success) => format!("{success:?}"),
    }
}

pub(crate) fn describe_completion(completion: &Completion) -> String {
    match completion {
        Completion::Finished { result, .. } => describe_result(result),
        Completion::Listed { page, .. } => describe_page(*page),
        Completion::Lost => "lost".into(),
        Completion::RefusedByShard => "refused by its shard".into(),
        Completion::Refused => "refused".into(),
        Completion::NotSent => "not sent".into(),
        Completion::TimedOut | Completion::Evicted => "outcome unknown".into(),
    }
}

/// Drops the `key=value` words of `text` that `other` has too.
pub(crate) fn remove_equal_fields(text: &str, other: &str) -> String {
    let is_shared = |word: &str| word.contains('=') && other.split(' ').any(|other| other == word);
    text.split(' ').filter(|word| !is_shared(word)).collect::<Vec<_>>().join(" ")
}

pub(crate) fn describe_label(label: &EntryLabel) -> String {
    let describe_outcome = |is_executed| if is_executed { "commit" } else { "abort" };
    match label {
        EntryLabel::BackupCut => "the cut of a backup".into(),
        EntryLabel::NodeFenced(node) => format!("the fence of {node}"),
        EntryLabel::ConsumerAdded(name) => format!("the registration of the consumer {name:?}"),
        EntryLabel::InodePinned(inode) => format!("the pin of {}", describe_inode(*inode)),
        EntryLabel::Internal => "an internal entry".into(),
        EntryLabel::Executed(id) => format!("the execution of {id}"),
        EntryLabel::Lost(id) => format!("the loss of {id}"),
        EntryLabel::Prepared { transaction, request } => {
            format!("the prepare of {transaction} for {request}")
        }
        EntryLabel::Decided { transaction, request, is_executed, .. } => {
            format!(
                "the decision to {} {transaction} for {request}",
                describe_outcome(*is_executed)
            )
        }
        EntryLabel::Resolved { transaction, is_executed } => {
            format!("the local {} of {transaction}", describe_outcome(*is_executed))
        }
        EntryLabel::Evicted(client) => format!("the eviction of c{client}"),
        EntryLabel::IdsSkipped(count) => format!("a skip of {count} inode ids"),
        EntryLabel::Released(client) => format!("the release of c{client}"),
        EntryLabel::HandleReclaimed { inode, client, handle } => {
            format!("the reclaim of handle c{client}#{handle} on {}", describe_inode(*inode))
        }
    }
}

pub(crate) fn describe_key(key: &RecordKey) -> String {
    match key {
        RecordKey::Entry(parent, name) => format!("entry {}", describe_entry(*parent, name)),
        RecordKey::Inode(id) => format!("inode {}", describe_inode(*id)),
        RecordKey::Parent(id) => format!("the parent pointer of {}", describe_inode(*id)),
    }
}

pub(crate) fn describe_record(record: Option<&NamespaceRecord>) -> String {
    match record {
        None => describe_child(None),
        Some(NamespaceRecord::Entry { entry, .. }) => describe_child(Some(entry.child)),
        Some(NamespaceRecord::Inode(inode)) => format!(
            "{} open_count={} target={} xattrs={}",
            describe_attributes(&inode.attributes),
            inode.open_count,
            inode.symlink_target.escape_ascii(),
            format!("{:?}", inode.xattrs).replace(' ', "")
        ),
        Some(NamespaceRecord::Parent { parent, .. }) => describe_inode(*parent),
    }
}
