//! Maps the kernel's numeric directory offsets to the service's paging by name.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use flushline_client::{
    Child, Client, Credentials, DirectoryEntry, Errno, Error, FileKind, InodeId,
};
use flushline_protocol::MAX_PAGE_ENTRIES;
use fuser::{FileHandle, ReplyDirectory};
use futures_util::future::{OptionFuture, join};
use tokio::sync::OwnedMutexGuard;

use crate::convert::{to_file_type, to_node};
use crate::operations::name_log::{LogBudget, NameLog};
use crate::state::MountState;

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
    pub fn new(directory: InodeId, budget: Arc<LogBudget>) -> Self {
        Self {
            directory,
            parent: directory,
            names: NameLog::new(FIRST_NAME_OFFSET, budget),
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
        // Under root squash, `client` is the caller, who may lack the permission to search.
        let root_client = client.with_caller(Credentials::default());
        let parent =
            OptionFuture::from(after.is_none().then(|| root_client.lookup_parent(self.directory)));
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

impl MountState {
    /// Fetches at least the entries after `offset` that fit in `capacity` bytes.
    pub async fn list_names(
        &self,
        handle: FileHandle,
        offset: u64,
        capacity: usize,
    ) -> Result<OwnedMutexGuard<DirectoryStream>, Error> {
        let mut stream = self.get_directory(handle)?.lock_owned().await;
        let entry_count = capacity / MIN_NAME_ENTRY_BYTES;
        stream.seek_to_offset(&self.get_root_client(), offset, entry_count).await?;
        Ok(stream)
    }
}

fn report_log_error(error: io::Error) -> Errno {
    tracing::warn!(%error, "cannot keep the names of a large open directory in a temporary file");
    Errno::ENOSPC
}
