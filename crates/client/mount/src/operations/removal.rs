//! Removes names without misleading the kernel about the inode that lost its link.
//!
//! The kernel applies a successful removal to the inode that it looked up, and a directory then stays
//! dead for as long as it is in memory. Another client may have moved that directory since the lookup,
//! so the service removes its name only if the name still refers to it.

use std::time::Instant;

use flushline_client::{
    Child, Client, Credentials, Errno, Error, FileKind, InodeId, Operation, Success,
};
use flushline_protocol::OperationKind;

use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};
use crate::data::DataUser;
use crate::internal::refresh::UnlinkGuard;
use crate::kernel::Location;
use crate::state::{MountState, ignore_missing};

impl MountState {
    pub async fn unlink_entry(
        &self,
        client: &Client,
        thread: ThreadId,
        location: Location,
    ) -> Result<(), Error> {
        let expected = self.lock_tables().kernel.take_locked_child(thread, &location);
        let _guard = self.begin_unlink_of_child(client, thread, &location, expected).await?;
        let data_user = self.open_removed_child(expected).await;
        let removed = client.unlink(to_inode(location.parent), location.name).await?.value;
        data_user.into_iter().for_each(DataUser::record_removal);
        let node = to_node(expected.map_or(removed, |child| child.id));
        if expected.is_none() {
            self.remove_extra_link(thread, node, true).await;
        }
        drop(self.begin_unlink(thread, node));
        self.prefetch_deleted_inode(node);
        Ok(())
    }

    pub async fn remove_directory(
        &self,
        client: &Client,
        thread: ThreadId,
        location: Location,
    ) -> Result<(), Error> {
        let (parent, name) = (to_inode(location.parent), location.name.clone());
        let child = self.lock_tables().kernel.take_locked_child(thread, &location);
        if let Some(Child { id: expected, .. }) = child {
            let rmdir = Operation::RmdirExpected { parent, name: name.clone(), expected };
            if ignore_missing(client.execute(rmdir).await)?.is_some() {
                self.prefetch_deleted_inode(to_node(expected));
                return Ok(());
            }
            // Its move left the name absent at some instant of this call.
            if self.is_live_directory(client, expected).await? {
                return Err(Errno::ENOENT.into());
            }
        }
        client.rmdir(parent, name).await?;
        Ok(())
    }

    /// Returns false if the kernel must resolve the paths again.
    pub async fn rename_entry(
        &self,
        client: &Client,
        thread: ThreadId,
        from: Location,
        to: Location,
        no_replace: bool,
    ) -> Result<bool, Error> {
        self.lock_tables().kernel.begin_rename(thread);
        let result = self.move_entry(client, thread, &from, &to, no_replace).await;
        let tables = &mut *self.lock_tables();
        if from.parent != to.parent {
            tables.last_rename_time = Some(Instant::now());
        }
        tables.kernel.finish_rename(thread, &from, to, result.as_ref().ok().copied().flatten());
        Ok(result?.is_some())
    }

    /// Returns the moved inode, or `None` if the kernel must resolve the paths again.
    async fn move_entry(
        &self,
        client: &Client,
        thread: ThreadId,
        from: &Location,
        to: &Location,
        no_replace: bool,
    ) -> Result<Option<InodeId>, Error> {
        let (parent, name) = (to_inode(from.parent), from.name.clone());
        let (new_parent, new_name) = (to_inode(to.parent), to.name.clone());
        let target =
            self.lock_tables().kernel.take_locked_child(thread, to).filter(|_| !no_replace);
        if target.is_none() && !no_replace {
            self.check_root_replacement(client, thread, to).await?;
        }
        let _guard = match no_replace {
            true => None,
            false => self.begin_unlink_of_child(client, thread, to, target).await?,
        };
        if let Some(Child { id: expected, kind: FileKind::Directory }) = target {
            let replace = Operation::ReplaceExpected {
                parent,
                name: name.clone(),
                new_parent,
                new_name: new_name.clone(),
                expected,
            };
            if let Some(response) = ignore_missing(client.execute(replace).await)? {
                return self.finish_move(thread, response.success, target).await;
            }
            if self.is_live_directory(client, expected).await? {
                self.switch_to_root(client).lookup(parent, name).await?;
                return Ok(None);
            }
        }
        let rename = Operation::Rename { parent, name, new_parent, new_name, no_replace };
        let data_user = self.open_removed_child(target).await;
        let response = client.execute(rename).await?;
        data_user.into_iter().for_each(DataUser::record_removal);
        self.finish_move(thread, response.success, target).await
    }

    async fn open_removed_child(&self, child: Option<Child>) -> Option<DataUser> {
        self.open_before_removal(to_node(child?.id)).await
    }

    /// `child` is what the kernel has locked at `location`, if that is known.
    async fn begin_unlink_of_child(
        &self,
        client: &Client,
        thread: ThreadId,
        location: &Location,
        child: Option<Child>,
    ) -> Result<Option<UnlinkGuard>, Error> {
        let to_file_node =
            |child: Child| (child.kind != FileKind::Directory).then(|| to_node(child.id));
        if let Some(node) = child.and_then(to_file_node) {
            return Ok(Some(self.begin_locked_unlink(thread, node).await));
        } else if child.is_some() || thread != ThreadId::UNKNOWN {
            return Ok(None);
        }
        // The kernel's dentry is unknown, and differs from the entry only after another client's change.
        let client = self.switch_to_root(client);
        let entry =
            ignore_missing(client.lookup(to_inode(location.parent), location.name.clone()).await)?;
        Ok(entry.and_then(to_file_node).map(|node| self.begin_unlink(thread, node)))
    }

    async fn finish_move(
        &self,
        thread: ThreadId,
        success: Success,
        target: Option<Child>,
    ) -> Result<Option<InodeId>, Error> {
        let Success::Renamed { moved, replaced } = success else {
            return Err(Error::UnexpectedReply(OperationKind::Rename));
        };
        if let Some(replaced) = replaced {
            if target.is_none() {
                self.remove_extra_link(thread, to_node(replaced), true).await;
            }
            self.prefetch_deleted_inode(to_node(replaced));
        }
        Ok(Some(moved))
    }

    pub async fn is_live_directory(&self, client: &Client, id: InodeId) -> Result<bool, Error> {
        let parent = client.with_caller(Credentials::default()).lookup_parent(id).await;
        Ok(ignore_missing(parent)?.is_some())
    }
}
