//! Maps the kernel's numeric directory offsets to the service's paging by name.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use flushline_client::{Client, DirectoryEntry, Error, InodeId, Listing};
use fuser::{FileType, INodeNo, ReplyDirectory};

use crate::convert::to_file_type;

/// The offsets below belong to `.` and `..`.
const FIRST_ENTRY_OFFSET: u64 = 2;

/// An open directory. An offset counts the entries that this stream has passed, and one page is
/// kept, so a sequential reader sees each unchanged name once even while it removes entries.
pub(crate) struct DirectoryStream {
    directory: InodeId,
    listing: Listing,
    page: Vec<DirectoryEntry>,
    /// The offset of `page[0]`.
    page_offset: u64,
}

impl DirectoryStream {
    pub(crate) fn new(client: &Client, directory: InodeId) -> Self {
        let listing = client.list_directory(directory);
        Self { directory, listing, page: Vec::new(), page_offset: FIRST_ENTRY_OFFSET }
    }

    /// Adds entries from `offset` to `reply`. They come from one page, because the kernel may
    /// continue from any of them.
    pub(crate) async fn read_entries(
        &mut self,
        client: &Client,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<(), Error> {
        if offset < self.page_offset {
            *self = Self::new(client, self.directory);
        }
        if offset < FIRST_ENTRY_OFFSET {
            let parent = client.lookup_parent(self.directory).await?;
            for (next_offset, name, inode) in [(1, ".", self.directory), (2, "..", parent)] {
                if offset < next_offset
                    && reply.add(INodeNo(inode.0), next_offset, FileType::Directory, name)
                {
                    return Ok(());
                }
            }
        }
        let offset = offset.max(FIRST_ENTRY_OFFSET);
        while offset >= self.page_offset + self.page.len() as u64 {
            let Some(page) = self.listing.read_page().await? else { return Ok(()) };
            self.page_offset += std::mem::replace(&mut self.page, page).len() as u64;
        }
        let entries = &self.page[(offset - self.page_offset) as usize..];
        for (DirectoryEntry { name, child }, next_offset) in entries.iter().zip(offset + 1..) {
            let name = OsStr::from_bytes(name.as_bytes());
            if reply.add(INodeNo(child.id.0), next_offset, to_file_type(child.kind), name) {
                break;
            }
        }
        Ok(())
    }
}
