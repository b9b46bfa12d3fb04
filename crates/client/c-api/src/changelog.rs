//! Consumers of the changelog.

use std::ffi::{CString, c_int};

use flushline_client::{ChangelogReader, ChangelogRecord, InodeId, Name};

use crate::arguments::{Array, CAttributes, Output, Text, Xattr};
use crate::calls::{Handle, require_pointer, run_call};
use crate::names::to_c_string;
use crate::session::ClientArgument;

struct OpenChangelog {
    reader: ChangelogReader,
    last_change: ChangeStorage,
}

/// Owns what a [`Change`] points to.
#[derive(Default)]
struct ChangeStorage {
    record: Option<ChangelogRecord>,
    texts: Vec<CString>,
    xattrs: Vec<Xattr>,
}

#[repr(C)]
struct Change {
    operation: Text,
    id: u64,
    parent: u64,
    name: Text,
    new_parent: u64,
    new_name: Text,
    replaced: u64,
    inode: CAttributes,
    xattrs: Array<Xattr>,
    xattr_count: usize,
}

impl ChangeStorage {
    fn store_record(&mut self, record: ChangelogRecord) -> Change {
        self.texts.clear();
        self.xattrs.clear();
        let record = self.record.insert(record);
        let mut store_text = |text: &[u8]| {
            self.texts.push(to_c_string(text));
            Text::new(self.texts.last().map(CString::as_c_str))
        };
        let [(parent, name), (new_parent, new_name)] =
            [&record.entry, &record.new_entry].map(|entry: &Option<(InodeId, Name)>| match entry {
                Some((parent, name)) => (parent.0, store_text(name.as_bytes())),
                None => (0, Text::new(None)),
            });
        let xattrs = record.inode.as_ref().and_then(|inode| inode.xattrs.as_ref());
        self.xattrs.extend(xattrs.into_iter().flatten().map(|(name, value)| Xattr {
            name: store_text(name),
            value: Array(value.as_ptr()),
            value_size: value.len(),
        }));
        Change {
            operation: store_text(format!("{:?}", record.kind).to_lowercase().as_bytes()),
            id: record.id.0,
            parent,
            name,
            new_parent,
            new_name,
            replaced: record.replaced.map_or(0, |id| id.0),
            inode: record.inode.as_ref().map(|inode| inode.attributes.into()).unwrap_or_default(),
            xattrs: Array(if xattrs.is_some() { self.xattrs.as_ptr() } else { std::ptr::null() }),
            xattr_count: self.xattrs.len(),
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn flushline_register_consumer(client: ClientArgument, consumer: Text) -> c_int {
    run_call(async {
        Ok(Handle::get_value(client)?.register_consumer(&consumer.to_name()?).await.map(|()| 0)?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_unregister_consumer(client: ClientArgument, consumer: Text) -> c_int {
    run_call(async {
        Ok(Handle::get_value(client)?
            .unregister_consumer(&consumer.to_name()?)
            .await
            .map(|()| 0)?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_open_changelog(
    client: ClientArgument,
    consumer: Text,
    result: Output<Box<Handle<OpenChangelog>>>,
) -> c_int {
    run_call(async {
        let reader = Handle::get_value(client)?.open_changelog(consumer.to_name()?).await?;
        let last_change = ChangeStorage::default();
        require_pointer(result)?.write(Handle::new(OpenChangelog { reader, last_change }));
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_read_change(
    changelog: Option<&mut Handle<OpenChangelog>>,
    change: Output<Change>,
) -> c_int {
    run_call(async {
        let (changelog, change) = (Handle::get_value_mut(changelog)?, require_pointer(change)?);
        let Some(record) = changelog.reader.read_record().await? else { return Ok(0) };
        change.write(changelog.last_change.store_record(record));
        Ok(1)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_acknowledge_changes(
    changelog: Option<&mut Handle<OpenChangelog>>,
) -> c_int {
    run_call(async {
        Ok(Handle::get_value_mut(changelog)?.reader.acknowledge().await.map(|()| 0)?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_close_changelog(changelog: Option<Box<Handle<OpenChangelog>>>) {
    _ = Handle::take_value(changelog);
}
