//! Text and JSON forms of results. Names are arbitrary bytes, and both forms preserve them.

use std::fmt::Write;

use flushline_client::{
    Attributes, Error, FileKind, HeldFileLock, Operation, UnsavedOperation, Usage, WatchEvent,
};
pub use flushline_protocol::parse_mode;
use serde_json::{Value, json};

/// Escapes backslashes, control characters and invalid UTF-8, so that a name is one line.
pub fn escape_bytes(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character == '\\' || character.is_control() {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        write!(text, "{}", chunk.invalid().escape_ascii())
            .expect("writing to a string cannot fail");
    }
    text
}

/// Returns the columns of `ls -l`.
pub fn format_attributes(attributes: &Attributes) -> String {
    let Attributes { id, kind, uid, gid, link_count, size, .. } = attributes;
    let (mode, acl_mark) = (attributes.unix_mode(), if attributes.has_acl() { '+' } else { ' ' });
    let kind = match kind {
        FileKind::File => '-',
        FileKind::Directory => 'd',
        FileKind::Symlink => 'l',
        FileKind::Fifo => 'p',
        FileKind::Socket => 's',
        FileKind::CharacterDevice => 'c',
        FileKind::BlockDevice => 'b',
    };
    format!("{kind}{mode:04o}{acl_mark}{link_count:3} {uid:5} {gid:5} {size:12} s{:<3}", id.shard())
}

/// Returns a string, or an array of byte values if `bytes` is not UTF-8.
pub fn encode_bytes(bytes: &[u8]) -> Value {
    str::from_utf8(bytes).map_or_else(|_| bytes.into(), Value::from)
}

pub fn encode_attributes(attributes: &Attributes) -> Value {
    let mut value = json!({
        "id": attributes.id,
        "shard": attributes.id.shard(),
        "kind": attributes.kind,
        "mode": format!("{:04o}", attributes.unix_mode()),
        "uid": attributes.uid,
        "gid": attributes.gid,
        "link_count": attributes.link_count,
        "size": attributes.size,
        "device": attributes.device_number(),
        "atime_ns": attributes.atime,
        "mtime_ns": attributes.mtime,
        "ctime_ns": attributes.ctime,
    });
    if attributes.kind == FileKind::Directory {
        value["stripes"] = attributes.id.stripe_count().into();
    }
    if attributes.block_count() > 0 {
        value["block_count"] = attributes.block_count().into();
    }
    if attributes.has_acl() {
        value["has_acl"] = true.into();
    }
    value
}

pub fn encode_file_lock(HeldFileLock { client, lock, .. }: HeldFileLock) -> Value {
    json!({
        "client": client,
        "pid": lock.pid,
        "shared": !lock.is_exclusive,
        "first": lock.range.first,
        "last": lock.range.last,
    })
}

pub fn encode_usage(usage: &Usage) -> Value {
    json!({
        "inode_count": usage.inode_count,
        "capacity_bytes": usage.capacity_bytes,
        "used_bytes": usage.used_bytes,
    })
}

pub fn encode_watch_event(event: &WatchEvent) -> Value {
    match event {
        WatchEvent::Changed(notice) => {
            let name = encode_bytes(notice.name.as_bytes());
            match notice.child {
                Some(child) => {
                    json!({"event": "set", "name": name, "id": child.id, "kind": child.kind})
                }
                None => json!({"event": "removed", "name": name}),
            }
        }
        WatchEvent::Gap => json!({"event": "gap"}),
        &WatchEvent::Ended(failure) => {
            json!({"event": "ended", "error": Error::from(failure).to_posix().0})
        }
    }
}

pub fn encode_error(error: &Error) -> Value {
    let mut fields = json!({"error": error.to_posix().0});
    if !matches!(error, Error::Errno(_)) {
        fields["message"] = error.to_string().into();
    }
    if let Error::Unsaved(operations) = error {
        fields["unsaved"] = operations.iter().map(encode_unsaved_operation).collect();
    }
    fields
}

fn encode_unsaved_operation(unsaved: &UnsavedOperation) -> Value {
    use flushline_client::Failure::{Evicted, TimedOut};
    let outcome = if matches!(unsaved.failure, TimedOut | Evicted) { "unknown" } else { "lost" };
    let mut fields = json!({"op": unsaved.operation.kind(), "outcome": outcome});
    match &unsaved.operation {
        Operation::Create { parent, name, .. }
        | Operation::Mkdir { parent, name, .. }
        | Operation::CreateWithXattrs { parent, name, .. }
        | Operation::MkdirWithUmask { parent, name, .. }
        | Operation::Symlink { parent, name, .. }
        | Operation::Link { parent, name, .. }
        | Operation::Unlink { parent, name }
        | Operation::Rmdir { parent, name }
        | Operation::UnlinkExpected { parent, name, .. }
        | Operation::RmdirExpected { parent, name, .. }
        | Operation::ReplaceExpected { parent, name, .. }
        | Operation::Rename { parent, name, .. } => {
            fields["parent"] = json!(parent);
            fields["name"] = encode_bytes(name.as_bytes());
        }
        Operation::Setattr { inode, .. }
        | Operation::Ftruncate { inode, .. }
        | Operation::ReportSize { inode, .. }
        | Operation::RemoveCapability { inode, .. }
        | Operation::Setxattr { inode, .. }
        | Operation::Removexattr { inode, .. }
        | Operation::Open { inode, .. }
        | Operation::Close { inode, .. } => fields["id"] = json!(inode),
        _ => {}
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arbitrary_bytes_are_preserved() {
        assert_eq!(escape_bytes(b"a\n\\\xff\xc3\xa9"), r"a\n\\\xffé");
        assert_eq!(encode_bytes(b"a\xff"), json!([97, 255]));
        assert_eq!(encode_bytes("é\n".as_bytes()), json!("é\n"));
    }
}
