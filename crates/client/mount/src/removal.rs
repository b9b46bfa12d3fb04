//! Removes names without misleading the kernel about the inode that lost its link.
//!
//! The kernel applies a successful removal to the inode that it looked up, and a directory then stays
//! dead for as long as it is in memory. Another client may have moved that directory since the lookup,
//! so the service removes its name only if the name still refers to it.

use flushline_client::{Child, Client, Errno, Error, FileKind, InodeId, Operation, Success};
use flushline_protocol::OperationKind;

use crate::convert::{to_inode, to_node};
use crate::kernel_attributes::UnlinkGuard;
use crate::nodes::Location;
use crate::state::{MountState, ignore_missing};
use crate::threads::ThreadId;

impl MountState {
    /// Returns false if the kernel must resolve the path again.
    pub async fn unlink_entry(
        &self,
        client: &Client,
        thread: ThreadId,
        location: Location,
    ) -> Result<bool, Error> {
        let expected = self.find_kernel_child(thread, &location);
        let _guard = self.begin_unlink_of_child(thread, &location, expected).await?;
        let removed = client.unlink(to_inode(location.parent), location.name).await?.value;
        let node = to_node(expected.map_or(removed, |child| child.id));
        if expected.is_none() {
            self.remove_extra_link(thread, node, true).await;
        }
        drop(self.begin_unlink(thread, node));
        self.prefetch_deleted_inode(node);
        Ok(true)
    }

    /// Returns false if the kernel must resolve the path again.
    pub async fn remove_directory(
        &self,
        client: &Client,
        thread: ThreadId,
        location: Location,
    ) -> Result<bool, Error> {
        let (parent, name) = (to_inode(location.parent), location.name.clone());
        if let Some(Child { id: expected, .. }) = self.find_kernel_child(thread, &location) {
            let rmdir = Operation::RmdirExpected { parent, name: name.clone(), expected };
            if ignore_missing(client.execute(rmdir).await)?.is_some() {
                self.prefetch_deleted_inode(to_node(expected));
                return Ok(true);
            }
            // Its move left the name absent at some instant of this call, unless the lookup was cached.
            if self.is_live_directory(expected).await? {
                return if self.is_caching() { Ok(false) } else { Err(Errno::ENOENT.into()) };
            }
        }
        client.rmdir(parent, name).await?;
        Ok(true)
    }

    /// Returns the moved inode, or `None` if the kernel must resolve the paths again.
    pub async fn move_entry(
        &self,
        client: &Client,
        thread: ThreadId,
        from: &Location,
        to: &Location,
        no_replace: bool,
    ) -> Result<Option<InodeId>, Error> {
        let (parent, name) = (to_inode(from.parent), from.name.clone());
        let (new_parent, new_name) = (to_inode(to.parent), to.name.clone());
        let target = self.find_kernel_child(thread, to).filter(|_| !no_replace);
        if target.is_none() && !no_replace {
            self.check_root_replacement(client, thread, to).await?;
        }
        let _guard = match no_replace {
            true => None,
            false => self.begin_unlink_of_child(thread, to, target).await?,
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
            if self.is_live_directory(expected).await? {
                self.get_root_client().lookup(parent, name).await?;
                return Ok(None);
            }
        }
        let rename = Operation::Rename { parent, name, new_parent, new_name, no_replace };
        self.finish_move(thread, client.execute(rename).await?.success, target).await
    }

    /// `child` is what [`Self::find_kernel_child`] has found at `location`.
    async fn begin_unlink_of_child(
        &self,
        thread: ThreadId,
        location: &Location,
        child: Option<Child>,
    ) -> Result<Option<UnlinkGuard>, Error> {
        let to_file_node =
            |child: Child| (child.kind != FileKind::Directory).then(|| to_node(child.id));
        if let Some(node) = child.and_then(to_file_node) {
            return Ok(Some(self.begin_locked_unlink(thread, node).await));
        } else if child.is_some() || !(self.is_caching() || thread == ThreadId::UNKNOWN) {
            return Ok(None);
        }
        // The kernel's dentry is unknown, and differs from the entry only after another client's change.
        let client = self.get_root_client();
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

    /// Returns the inode that the kernel has locked at `location` for the request of `thread`. Of a
    /// cached or anonymous lookup, the mount knows only a directory.
    fn find_kernel_child(&self, thread: ThreadId, location: &Location) -> Option<Child> {
        let tables = &mut *self.lock_tables();
        let lookup = tables.last_lookups.remove(&thread).filter(|lookup| lookup.0 == *location);
        let find_directory = || {
            let id = to_inode(tables.nodes.find_directory(location)?);
            Some(Child { id, kind: FileKind::Directory })
        };
        let child = lookup.map_or_else(find_directory, |lookup| lookup.1)?;
        // The request proves that the kernel has moved the dentry here.
        if tables.nodes.get_location(to_node(child.id)) == Some(location) {
            tables.nodes.get_node(to_node(child.id))?.is_location_uncertain = false;
        }
        Some(child)
    }

    pub async fn is_live_directory(&self, id: InodeId) -> Result<bool, Error> {
        Ok(ignore_missing(self.get_root_client().lookup_parent(id).await)?.is_some())
    }
}
