//! Maps the kernel's numeric directory offsets to the service's paging by name.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use flushline_client::{Client, DirectoryEntry, Errno, Error, InodeId};
use flushline_protocol::MAX_PAGE_ENTRIES;
use fuser::{FileType, INodeNo, ReplyDirectory};

use crate::convert::to_file_type;
use crate::name_log::NameLog;

/// Offset 0 is the start, and 1 and 2 follow `.` and `..`.
const FIRST_NAME_OFFSET: u64 = 3;

/// An open directory. An offset stands for the name after which the listing continues, so it keeps
/// its meaning whatever is created or removed.
pub(crate) struct DirectoryStream {
    directory: InodeId,
    parent: InodeId,
    names: NameLog,
    page: Vec<DirectoryEntry>,
    /// The offset after each entry of `page`, in ascending order.
    offsets: Vec<u64>,
    is_last_page: bool,
}

impl DirectoryStream {
    pub fn new(directory: InodeId) -> Self {
        Self {
            directory,
            parent: directory,
            names: NameLog::new(FIRST_NAME_OFFSET),
            page: Vec::new(),
            offsets: Vec::new(),
            is_last_page: false,
        }
    }

    /// Fetches the entries after `offset`, unless the current page has them.
    pub async fn seek_to_offset(&mut self, client: &Client, offset: u64) -> Result<(), Error> {
        let index = self.find_next_index(offset);
        if index.is_some_and(|index| index < self.page.len() || self.is_last_page) {
            return Ok(());
        }
        if offset == 0 {
            // POSIX lets `rewinddir` invalidate offsets. This bounds the log of a polling reader.
            self.offsets.clear();
            self.names.discard_if_large();
        }
        let after = if offset < FIRST_NAME_OFFSET {
            self.parent = client.lookup_parent(self.directory).await?;
            None
        } else {
            Some(self.names.read_name(offset).map_err(report_log_error)?.ok_or(Errno::EINVAL)?)
        };
        let page = client.readdir(self.directory, after.clone(), MAX_PAGE_ENTRIES).await?;
        let previous = after.as_ref().map(|name| (offset, name));
        let names = page.entries.iter().map(|entry| &entry.name);
        self.offsets = self.names.insert_names(previous, names).map_err(report_log_error)?;
        (self.page, self.is_last_page) = (page.entries, page.is_last);
        Ok(())
    }

    /// Adds the entries after `offset`, which was just passed to `seek_to_offset`, to `reply`.
    pub fn fill_reply(&self, offset: u64, reply: &mut ReplyDirectory) {
        for (next_offset, name, inode) in [(1, ".", self.directory), (2, "..", self.parent)] {
            if offset < next_offset
                && reply.add(INodeNo(inode.0), next_offset, FileType::Directory, name)
            {
                return;
            }
        }
        let entries = self.page.iter().zip(&self.offsets);
        for (entry, next_offset) in entries.skip(self.find_next_index(offset).unwrap_or(0)) {
            let (name, child) = (OsStr::from_bytes(entry.name.as_bytes()), entry.child);
            if reply.add(INodeNo(child.id.0), *next_offset, to_file_type(child.kind), name) {
                return;
            }
        }
    }

    fn find_next_index(&self, offset: u64) -> Option<usize> {
        self.offsets.binary_search(&offset).ok().map(|index| index + 1)
    }
}

fn report_log_error(error: io::Error) -> Errno {
    tracing::warn!(%error, "cannot keep the names of a large open directory in a temporary file");
    Errno::ENOSPC
}
