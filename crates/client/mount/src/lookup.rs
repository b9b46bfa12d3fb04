//! Lookups, and the renames that the kernel would otherwise decide from two of them.
//!
//! The kernel looks up the source of a rename and then its target. If they are one inode it reports
//! success without a request, and it finds `EEXIST`, `EISDIR` and `ENOTDIR` in the same way. Another
//! client can change both names between the lookups. The mount then hides the target, so that the
//! kernel sends the rename and the service decides it atomically.
//!
//! A path walk checks each directory's permissions before it looks up a name there. Without
//! caching, a lookup of another name with no getattr before it is therefore that of a rename target.

use flushline_client::{Attributes, Client, Errno, Error, FileKind, InodeId};
use fuser::INodeNo;

use crate::nodes::Location;
use crate::state::{Entry, MountState, ignore_missing};
use crate::threads::ThreadId;

/// The first successful lookup of a thread since its last getattr.
#[derive(Clone)]
pub(crate) struct RenameSource {
    location: Location,
    inode: InodeId,
}

impl MountState {
    pub async fn lookup_entry(&self, thread: ThreadId, location: Location) -> Result<Entry, Error> {
        let source = self.find_rename_source(thread, &location);
        let client = self.get_root_client();
        // A symlink's target is read now, because the link may be replaced before the readlink.
        let (attributes, symlink_target) = loop {
            let attributes = self.lookup_attributes(thread, &location).await?;
            if !self.lacks_symlink_target(&attributes) {
                break (attributes, None);
            }
            if let Some(target) = ignore_missing(client.readlink(attributes.id).await)? {
                // The copy does not keep the receive buffer alive.
                break (attributes, Some(target.to_vec().into()));
            }
        };
        if let Some(source) = &source
            && (source.inode == attributes.id || !self.is_current(source).await?)
        {
            return Err(Errno::ENOENT.into());
        }

        let tables = &mut *self.lock_tables();
        if source.is_none() && thread != ThreadId::UNKNOWN && !self.is_caching() {
            let source = RenameSource { location: location.clone(), inode: attributes.id };
            tables.rename_sources.insert(thread, source);
        }
        let node = tables
            .claim_relocated_node(thread, &location, attributes.id)
            .unwrap_or_else(|| tables.nodes.add_lookup(location, attributes));
        if let (Some(node), Some(target)) = (tables.nodes.get_node(node), symlink_target) {
            node.symlink_target = Some(target);
        }
        Ok(Entry { node, attributes })
    }

    pub async fn rename_entry(
        &self,
        client: &Client,
        from: Location,
        to: Location,
        no_replace: bool,
    ) -> Result<(), Error> {
        let [parent, new_parent] = [from.parent, to.parent].map(|node| self.get_inode(node));
        let rename =
            client.rename(parent, from.name.clone(), new_parent, to.name.clone(), no_replace);
        self.change_entry(&from, self.change_entry(&to, rename)).await?;
        self.lock_tables().nodes.rename_directory(&from, to);
        Ok(())
    }

    /// Returns the source of the rename, if `location` is the target of one.
    fn find_rename_source(&self, thread: ThreadId, location: &Location) -> Option<RenameSource> {
        let sources = &mut self.lock_tables().rename_sources;
        // The kernel repeats a lookup whose result differs from its dentry.
        let source = sources.remove(&thread).filter(|source| source.location != *location)?;
        sources.insert(thread, source.clone());
        Some(source)
    }

    async fn is_current(&self, source: &RenameSource) -> Result<bool, Error> {
        let Location { parent, name } = source.location.clone();
        let child = self.get_root_client().lookup(self.get_inode(parent), name).await;
        Ok(ignore_missing(child)?.is_some_and(|child| child.id == source.inode))
    }

    fn lacks_symlink_target(&self, attributes: &Attributes) -> bool {
        attributes.kind == FileKind::Symlink
            && self.get_symlink_target(INodeNo(attributes.id.0)).is_none()
    }
}
