//! Maps the kernel's numeric directory offsets to the service's paging by name.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use flushline_client::{
    Attributes, Child, Client, DirectoryEntry, Errno, Error, FileKind, InodeId, Name,
};
use flushline_protocol::MAX_PAGE_ENTRIES;
use fuser::{FileHandle, INodeNo, ReplyDirectory, ReplyDirectoryPlus};
use futures_util::future::{OptionFuture, join, try_join_all};
use tokio::sync::{OwnedMutexGuard, Semaphore};

use crate::callers::threads::ThreadId;
use crate::convert::{GENERATION, to_file_attr, to_file_type, to_location, to_node};
use crate::operations::name_log::NameLog;
use crate::state::{MountState, ignore_missing};

/// The size of an entry of a readdirplus reply, without its name and the padding to 8 bytes.
const ENTRY_HEADER_BYTES: usize = 152;
/// The size of the shortest entry of a readdir reply.
const MIN_NAME_ENTRY_BYTES: usize = 32;
/// Offset 0 is the start, and 1 and 2 follow `.` and `..`.
const FIRST_NAME_OFFSET: u64 = 3;

/// An open directory. An offset stands for the name after which the listing continues, so it keeps
/// its meaning whatever is created or removed.
pub(crate) struct DirectoryStream {
    directory: InodeId,
    parent: InodeId,
    names: NameLog,
    /// The entries for the current request. No later request uses them, because they may be stale.
    page: Vec<DirectoryEntry>,
    /// The offset after each entry of `page`.
    offsets: Vec<u64>,
}

impl DirectoryStream {
    pub fn new(directory: InodeId, file_permits: Arc<Semaphore>) -> Self {
        Self {
            directory,
            parent: directory,
            names: NameLog::new(FIRST_NAME_OFFSET, file_permits),
            page: Vec::new(),
            offsets: Vec::new(),
        }
    }

    /// Fetches up to `entry_count` entries after `offset`.
    async fn seek_to_offset(
        &mut self,
        client: &Client,
        offset: u64,
        entry_count: usize,
    ) -> Result<(), Error> {
        if offset == 0 {
            // POSIX lets `rewinddir` invalidate offsets. This bounds the log of a polling reader.
            self.names.discard_if_large();
        }
        let after = if offset < FIRST_NAME_OFFSET {
            None
        } else {
            Some(self.names.read_name(offset).map_err(report_log_error)?.ok_or(Errno::EINVAL)?)
        };
        let limit = entry_count.clamp(1, MAX_PAGE_ENTRIES as usize) as u32;
        let parent =
            OptionFuture::from(after.is_none().then(|| client.lookup_parent(self.directory)));
        let (parent, page) =
            join(parent, client.readdir(self.directory, after.clone(), limit)).await;
        self.parent = parent.transpose()?.unwrap_or(self.parent);
        let page = page?;
        let previous = after.as_ref().map(|name| (offset, name));
        let names = page.entries.iter().map(|entry| &entry.name);
        self.offsets = self.names.insert_names(previous, names).map_err(report_log_error)?;
        self.page = page.entries;
        Ok(())
    }

    /// Adds the entries after `offset`, which was just passed to `seek_to_offset`, to `reply`.
    pub fn fill_reply(&self, offset: u64, reply: &mut ReplyDirectory) {
        for (next_offset, name, child) in self.iterate_entries(offset) {
            if reply.add(to_node(child.id), next_offset, to_file_type(child.kind), name) {
                return;
            }
        }
    }

    /// Yields each entry after `offset`, with the offset that follows it.
    fn iterate_entries(&self, offset: u64) -> impl Iterator<Item = (u64, &OsStr, Child)> {
        let dots = [(1, ".", self.directory), (2, "..", self.parent)].map(|(offset, name, id)| {
            (offset, OsStr::new(name), Child { id, kind: FileKind::Directory })
        });
        let entries = self.page.iter().zip(&self.offsets);
        dots.into_iter().filter(move |dot| offset < dot.0).chain(entries.map(|(entry, offset)| {
            (*offset, OsStr::from_bytes(entry.name.as_bytes()), entry.child)
        }))
    }
}

pub(crate) struct ListedEntry {
    next_offset: u64,
    name: OsString,
    child: Child,
    attributes: Option<Attributes>,
}

impl MountState {
    /// Fetches at least the entries after `offset` that fit in `capacity` bytes.
    pub async fn list_names(
        &self,
        handle: FileHandle,
        offset: u64,
        capacity: usize,
    ) -> Result<OwnedMutexGuard<DirectoryStream>, Error> {
        self.seek_directory(handle, offset, capacity / MIN_NAME_ENTRY_BYTES).await
    }

    async fn seek_directory(
        &self,
        handle: FileHandle,
        offset: u64,
        entry_count: usize,
    ) -> Result<OwnedMutexGuard<DirectoryStream>, Error> {
        let mut stream = self.get_directory(handle)?.lock_owned().await;
        stream.seek_to_offset(&self.get_root_client(), offset, entry_count).await?;
        Ok(stream)
    }

    /// Returns the entries after `offset` that fit in `capacity` bytes. The names
    /// are looked up in parallel. Only files on the shard of their entry get attributes, so a
    /// listing waits for no other shard.
    pub async fn list_with_attributes(
        &self,
        handle: FileHandle,
        offset: u64,
        mut capacity: usize,
    ) -> Result<Vec<ListedEntry>, Error> {
        let stream = self.seek_directory(handle, offset, capacity / ENTRY_HEADER_BYTES).await?;
        let (client, directory) = (&self.get_root_client(), stream.directory);
        let entries = Vec::from_iter(stream.iterate_entries(offset).map_while(
            |(next_offset, name, child)| {
                capacity =
                    capacity.checked_sub((ENTRY_HEADER_BYTES + name.len()).next_multiple_of(8))?;
                Some(ListedEntry { next_offset, name: name.to_owned(), child, attributes: None })
            },
        ));
        try_join_all(entries.into_iter().map(|mut entry| async move {
            if entry.child.kind != FileKind::Directory {
                let lookup = client.lookup_entry(directory, Name::new(entry.name.as_bytes())?);
                entry.attributes = ignore_missing(lookup.await)?.and_then(|found| found.1);
            }
            Ok(entry)
        }))
        .await
    }

    /// The kernel counts each entry with attributes as a lookup in `parent`, valid for `timeout`.
    pub fn fill_reply_with_attributes(
        &self,
        parent: INodeNo,
        entries: Vec<ListedEntry>,
        timeout: Duration,
        reply: &mut ReplyDirectoryPlus,
    ) {
        for ListedEntry { next_offset, name, child, attributes } in entries {
            // The kernel would subtract the removed link a second time.
            let attributes = attributes
                .filter(|found| !self.is_unlink_pending(ThreadId::UNKNOWN, to_node(found.id)));
            let is_full = match attributes.zip(to_location(parent, &name).ok()) {
                Some((attributes, location)) => {
                    self.add_entry(location, attributes);
                    reply.add(next_offset, name, &timeout, &to_file_attr(&attributes), GENERATION)
                }
                None => {
                    let (node, kind) = (to_node(child.id), to_file_type(child.kind));
                    reply.add_without_attr(node, next_offset, kind, name)
                }
            };
            assert!(!is_full, "the entries were chosen to fit in the reply");
        }
    }
}

fn report_log_error(error: io::Error) -> Errno {
    tracing::warn!(%error, "cannot keep the names of a large open directory in a temporary file");
    Errno::ENOSPC
}
