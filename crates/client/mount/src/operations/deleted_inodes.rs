//! Inodes that the service has deleted while the kernel refers to them.
//!
//! That happens to a working directory, an open directory or FIFO, an `O_PATH` descriptor, and any
//! inode between its lookup and its use. Other clients may have changed it since this mount last saw
//! it, so its last state comes from the leader that deleted it. If that has forgotten it, calls on the
//! inode fail with `ESTALE`.

use std::time::Duration;

use flushline_client::{Attributes, Errno, Error, InodeId, Operation, Success};
use flushline_namespace::{get_import_count, merge_attributes};
use flushline_protocol::{DeletedInode, OperationKind};
use fuser::INodeNo;
use futures_util::future::try_join_all;

use crate::convert::to_inode;
use crate::state::MountState;

/// The kernel forgets an unused inode right after its removal, which saves the read.
const PREFETCH_DELAY: Duration = Duration::from_millis(10);

impl MountState {
    /// Calls `update` with the mount's copy of the deleted `node`. Fails with `ENOENT` if it gets none.
    pub async fn update_deleted_inode<T>(
        &self,
        node: INodeNo,
        update: impl FnOnce(&mut DeletedInode) -> T,
    ) -> Result<T, Error> {
        if self.update_node(node, |node| node.deleted.is_none())? {
            let deleted = self.fetch_deleted_inode(to_inode(node)).await?;
            self.update_node(node, |node| _ = node.deleted.get_or_insert(deleted))?;
        }
        let value = self.update_node(node, |node| node.deleted.as_deref_mut().map(update))?;
        Ok(value.ok_or(Errno::ENOENT)?)
    }

    pub async fn fetch_last_parent(&self, node: INodeNo) -> Result<InodeId, Error> {
        Ok(self.update_deleted_inode(node, |deleted| deleted.parent).await?.ok_or(Errno::ENOENT)?)
    }

    /// Copies `node`, which this mount may have deleted, before the leader forgets it.
    pub fn prefetch_deleted_inode(&self, node: INodeNo) {
        let state = self.clone();
        self.get_runtime().spawn(async move {
            tokio::time::sleep(PREFETCH_DELAY).await;
            // It fails if the inode still has links or handles.
            _ = state.update_deleted_inode(node, |_| {}).await;
        });
    }

    async fn fetch_deleted_inode(&self, id: InodeId) -> Result<Box<DeletedInode>, Error> {
        let client = &self.get_unsquashed_client();
        let mut stripes = try_join_all(id.iter_stripes().map(|inode| async move {
            match client.execute(Operation::GetDeleted { inode }).await.map(|reply| reply.success) {
                Ok(Success::Deleted(deleted)) => Ok(deleted),
                Ok(_) => Err(Error::UnexpectedReply(OperationKind::GetDeleted)),
                Err(Error::Errno(Errno::EEXIST)) => Err(Errno::ENOENT.into()),
                Err(error) => Err(error),
            }
        }))
        .await?;
        if id.is_striped() {
            let attributes = Vec::from_iter(stripes.iter().map(|stripe| stripe.inode.attributes));
            let import_counts = stripes.iter().map(|stripe| get_import_count(&stripe.inode));
            let import_count = import_counts.fold(0, i64::wrapping_add);
            stripes[0].inode.attributes =
                Attributes { link_count: 0, ..merge_attributes(&attributes, import_count) };
        }
        Ok(stripes.swap_remove(0))
    }
}
