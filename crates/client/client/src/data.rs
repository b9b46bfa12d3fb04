//! The calls of data servers and their clients, which `docs/spec/data.md` specifies.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_client_core::AUTOMATIC_ID;
use flushline_protocol::{
    Attributes, DATA_DIRECTORY_PREFIX, Errno, FileKind, InodeId, LAYOUT_XATTR, Name, Operation,
    ReportedSize, SizeReport, Success,
};

use crate::operations::execute_typed;
use crate::{Client, Error, Mutation, Result};

/// Files whose data is elsewhere.
impl Client {
    /// Creates a regular file that has `xattrs` from the start, such as its
    /// [layout](crate::LAYOUT_XATTR).
    pub async fn create_with_xattrs(
        &self,
        parent: InodeId,
        name: Name,
        mode: u16,
        xattrs: BTreeMap<Bytes, Bytes>,
    ) -> Result<Mutation<Attributes>> {
        self.execute_for_attributes(build_create(parent, name, AUTOMATIC_ID, mode, xattrs)).await
    }

    /// Whether a data directory has the contents of `inode`. Only a mount with it should then truncate the file.
    pub async fn has_data_directory_layout(&self, inode: InodeId) -> Result<bool> {
        match self.getxattr(inode, LAYOUT_XATTR).await {
            Err(Error::Errno(Errno::ENODATA | Errno::ENOENT)) => Ok(false),
            layout => Ok(layout?.starts_with(DATA_DIRECTORY_PREFIX.as_bytes())),
        }
    }

    /// Raises the size and the block count of `inode`. If the result is not applied, measure the data
    /// again, and report that with the truncation count of the result. The caller must own the file, or may write it.
    pub async fn report_size(&self, inode: InodeId, report: SizeReport) -> Result<ReportedSize> {
        let (client, uid) = (self.with_mutation_scope(), self.get_stated_caller().uid);
        if uid != 0 && client.get_permissions(inode).await?.uid != uid {
            client.check_write_permission(inode).await?;
        }
        let operation = Operation::ReportSize { inode, report };
        Ok(execute_typed!(client, operation, Success::SizeReported(reported) => *reported).value)
    }
}

/// Returns the create of a regular file.
pub(crate) fn build_create(
    parent: InodeId,
    name: Name,
    id: InodeId,
    mode: u16,
    xattrs: BTreeMap<Bytes, Bytes>,
) -> Operation {
    let (kind, device) = (FileKind::File, 0);
    match xattrs.is_empty() {
        true => Operation::Create { parent, name, id, kind, mode, device },
        false => {
            Operation::CreateWithXattrs { parent, name, id, kind, mode, device, umask: 0, xattrs }
        }
    }
}
