//! Opens files that other clients may create or delete at the same time.
//!
//! An open follows a lookup or a create, and the inode can be deleted in between. The open then
//! counts as having preceded the deletion. No other client can reach such a file, so it lives on
//! in this mount alone.

use flushline_client::{AttributeChanges, Client, Errno, Error, FileKind, OpenFile};
use fuser::{FileHandle, INodeNo, OpenFlags};

use crate::convert::to_saved_attributes;
use crate::nodes::Location;
use crate::state::{Entry, Handle, MountState, ignore_missing};
use crate::threads::ThreadId;

impl MountState {
    /// Returns `None` if the kernel must resolve the path again. It has checked the access mode.
    pub async fn open_file(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<Option<FileHandle>, Error> {
        let file = ignore_missing(self.get_root_client().open(self.get_inode(node), 0).await)?;
        // A replacement is preferable, because the deleted file's extended attributes are gone.
        if file.is_none() && self.begin_retry(thread) {
            return Ok(None);
        }
        Ok(Some(self.finish_open(thread, file.map(|file| file.value))))
    }

    /// Creates at most one file. Returns `None` if it created none, and the kernel must resolve
    /// the path again.
    pub async fn create_file(
        &self,
        client: &Client,
        thread: ThreadId,
        location: Location,
        mode: u16,
        flags: OpenFlags,
    ) -> Result<Option<(Entry, FileHandle)>, Error> {
        let (parent, name) = (self.get_inode(location.parent), location.name.clone());
        loop {
            match self.change_entry(&location, client.create(parent, name.clone(), mode)).await {
                Ok(created) => {
                    // A creator may open a file of any mode.
                    let file = ignore_missing(client.open(created.value.id, 0).await)?;
                    let (entry, file) =
                        (self.add_entry(location, created.value), file.map(|file| file.value));
                    if file.is_none() {
                        self.update_node(entry.node, |node| node.local_xattrs = Some([].into()))?;
                    }
                    self.expect_getattr(thread, entry.attributes);
                    return Ok(Some((entry, self.finish_open(thread, file))));
                }
                Err(Error::Errno(Errno::EEXIST)) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            if self.begin_retry(thread) {
                return Ok(None);
            }
            // The kernel takes the file for a new one, so it neither checks access nor truncates.
            let existing = ignore_missing(client.lookup_attributes(parent, name.clone()).await)?;
            let Some(mut attributes) = existing else { continue };
            if attributes.kind != FileKind::File {
                return Ok(None);
            }
            let file = ignore_missing(client.open(attributes.id, to_access_mask(flags)).await)?;
            let Some(file) = file else { continue };
            if flags.0 & libc::O_TRUNC != 0 {
                let changes = AttributeChanges { size: Some(0), ..AttributeChanges::default() };
                attributes =
                    to_saved_attributes(client.setattr(attributes.id, changes).await?).value;
            }
            let handle = self.finish_open(thread, Some(file.value));
            return Ok(Some((self.add_entry(location, attributes), handle)));
        }
    }

    /// Returns false if `thread` may have used up the kernel's single retry after `ESTALE`.
    fn begin_retry(&self, thread: ThreadId) -> bool {
        self.lock_tables().retried_opens.insert(thread, ()).is_none()
    }

    fn finish_open(&self, thread: ThreadId, file: Option<OpenFile>) -> FileHandle {
        self.lock_tables().retried_opens.remove(&thread);
        self.insert_handle(Handle::File(file))
    }
}

fn to_access_mask(flags: OpenFlags) -> u8 {
    let is_read = flags.0 & libc::O_ACCMODE != libc::O_WRONLY;
    let is_write = flags.0 & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY;
    u8::from(is_read) * libc::R_OK as u8 + u8::from(is_write) * libc::W_OK as u8
}
