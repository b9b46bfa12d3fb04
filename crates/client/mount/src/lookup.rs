//! Lookups, and the renames that the kernel would otherwise decide from two of them.
//!
//! The kernel looks up the source of a rename and then its target. If they are one inode it reports
//! success without a request, and it finds `EEXIST`, `EISDIR` and `ENOTDIR` in the same way. Another
//! client can change both names between the lookups. The mount then hides the target, so that the
//! kernel sends the rename and the service decides it atomically.
//!
//! A path walk checks each directory's permissions before it looks up a name there. Without
//! caching, a lookup of another name with no getattr before it is therefore that of a rename target.

use flushline_client::{Attributes, Child, Client, Errno, Error, FileKind, InodeId};
use fuser::INodeNo;

use crate::convert::{to_inode, to_node};
use crate::kernel_attributes::ReplyKind;
use crate::nodes::Location;
use crate::rechecks::Recheck;
use crate::state::{MountState, Tables, ignore_missing};
use crate::threads::ThreadId;

/// The first successful lookup in a thread's latest sequence of lookups.
#[derive(Clone)]
pub(crate) struct RenameSource {
    location: Location,
    inode: InodeId,
    has_sequence_ended: bool,
    /// The inodes whose permissions the kernel checks before it sends the rename, the next one last.
    expected_getattrs: Vec<INodeNo>,
}

/// A rename into a removed directory, which the kernel is expected to repeat.
#[derive(Clone, Copy)]
pub(crate) struct RepeatedRename {
    /// `None` once the repeated call has checked its permissions, which precedes the check of `new_parent`.
    unchecked_parent: Option<INodeNo>,
    new_parent: INodeNo,
}

impl Tables {
    /// Returns whether the getattr is expected as the check of a directory that `thread` is moving.
    pub fn record_getattr(&mut self, thread: ThreadId, node: INodeNo) -> bool {
        if let Some(node) = self.nodes.get_node(node) {
            node.getattr_count = node.getattr_count.wrapping_add(1);
        }
        self.last_getattrs.remove(&thread);
        self.directory_snapshots.remove(&thread);
        let Some(mut source) = self.rename_sources.remove(&thread) else { return false };
        let is_expected = source.expected_getattrs.pop() == Some(node);
        source.expected_getattrs.retain(|_| is_expected);
        let is_source = to_node(source.inode) == node;
        self.rename_sources.insert(thread, RenameSource { has_sequence_ended: true, ..source });
        is_expected && is_source
    }
}

impl MountState {
    /// Returns `None` if the kernel must resolve the path again.
    pub async fn lookup_entry(
        &self,
        recheck: &Recheck,
        thread: ThreadId,
        location: Location,
    ) -> Result<Option<Attributes>, Error> {
        if let Some(result) = self.lookup_alias(thread, &location).await {
            return result.map(Some);
        }
        let result = self.resolve_entry(recheck, thread, location.clone()).await;
        let tables = &mut *self.lock_tables();
        if matches!(result, Err(Error::Errno(Errno::ENOENT))) {
            tables.nodes.record_absence(&location);
        }
        // That failure ends a repeated rename before it reaches its new parent.
        if result.is_err() {
            tables.removed_rename_parents.remove(&thread);
        }
        if self.can_follow_walks(thread) {
            let attributes = result.as_ref().ok().copied().flatten();
            let child = attributes.map(|Attributes { id, kind, .. }| Child { id, kind });
            tables.last_lookups.insert(thread, (location, child));
        }
        result
    }

    async fn resolve_entry(
        &self,
        recheck: &Recheck,
        thread: ThreadId,
        location: Location,
    ) -> Result<Option<Attributes>, Error> {
        if let Some(attributes) = self.repeat_last_lookup(thread, &location) {
            return Ok(Some(attributes));
        }
        // With caching, a repeated call may send no getattr.
        if self.is_caching() {
            self.run_deferred_checks(thread).await;
        }
        let source = self.find_rename_source(thread, &location);
        if let Some(source) = &source
            && self.is_move_into_removed_descendant(source, location.parent).await?
        {
            let (unchecked_parent, new_parent) = (Some(source.location.parent), location.parent);
            let rename = RepeatedRename { unchecked_parent, new_parent };
            self.lock_tables().removed_rename_parents.insert(thread, rename);
            return Ok(None);
        }
        if let Some(source) = &source
            && let Some((node, parent)) = self.find_stale_ancestor(source, &location).await?
        {
            self.lock_tables().relocate_before_retry(thread, node, parent);
            return Ok(None);
        }
        let mut may_wait = source.is_none() && self.get_purpose(thread).is_none();
        // A symlink's target is read now, because the link may be replaced before the readlink.
        let (attributes, symlink_target) = loop {
            let entry = &location;
            let lookup = |client| async move { self.lookup_attributes(&client, entry).await };
            let Some(attributes) = self.read_with_recheck(recheck, lookup).await? else {
                return Ok(None);
            };
            if self.is_moved_source_of_failing_rename(thread, &location, to_node(attributes.id))
                || self.was_absent_since_snapshot(thread, &location, attributes.id).await?
            {
                return Err(Errno::ENOENT.into());
            }
            if may_wait
                && self.wait_for_move_locks(thread, to_node(attributes.id), location.parent).await
            {
                // The name may have changed meanwhile.
                may_wait = false;
                continue;
            }
            if !self.lacks_symlink_target(&attributes) {
                break (attributes, None);
            }
            if let Some(target) =
                ignore_missing(self.get_root_client().readlink(attributes.id).await)?
            {
                // The copy does not keep the receive buffer alive.
                break (attributes, Some(target.to_vec().into()));
            }
        };
        let (node, parent) = (to_node(attributes.id), location.parent);
        let has_moved = self.lock_tables().nodes.get_parent(node).is_some_and(|old| old != parent);
        // A rename holds the locks that the kernel would need to move the dentry of its target.
        if let Some(source) = &source
            && (source.inode == attributes.id || has_moved || !self.is_current(source).await?)
        {
            return Err(Errno::ENOENT.into());
        }
        if has_moved && self.is_caching() {
            self.expire_attributes(parent);
        }
        self.record_attributes(attributes);
        let reply = self.prepare_reply(thread, attributes, ReplyKind::Lookup).await;

        let tables = &mut *self.lock_tables();
        if attributes.kind == FileKind::Directory {
            tables.check_location_later(thread, node, parent);
        }
        // The kernel would fail with `ELOOP`, which it does not retry.
        if has_moved && tables.nodes.is_ancestor_of(node, parent) {
            tables.relocate_before_retry(thread, node, parent);
            return Ok(None);
        }
        if source.is_none() && self.can_follow_walks(thread) {
            let (location, inode) = (location.clone(), attributes.id);
            let source = RenameSource {
                location,
                inode,
                has_sequence_ended: false,
                expected_getattrs: Vec::new(),
            };
            tables.rename_sources.insert(thread, source);
        }
        let node = tables.nodes.add_lookup(location, attributes);
        node.kernel_attributes.add_reader(thread);
        node.symlink_target = symlink_target.or(node.symlink_target.take());
        Ok(Some(reply))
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
        self.lock_tables().skipped_relocations.remove(&thread);
        let result = self.move_entry(client, thread, &from, &to, no_replace).await;
        if from.parent != to.parent {
            self.lock_tables().yield_rename_lock(thread);
        }
        let Some(moved_inode) = result? else { return Ok(false) };
        // The kernel moves the dentry that it looked up, even if the name has since been replaced.
        let tables = &mut *self.lock_tables();
        let source = tables.rename_sources.remove(&thread).filter(|source| source.location == from);
        let inode = source.map_or(moved_inode, |source| source.inode);
        tables.nodes.set_location(to_node(inode), to);
        Ok(true)
    }

    /// Returns the source of the rename, if `location` is the target of one.
    fn find_rename_source(&self, thread: ThreadId, location: &Location) -> Option<RenameSource> {
        let sources = &mut self.lock_tables().rename_sources;
        // The kernel repeats a lookup whose result differs from its dentry.
        let mut source = sources
            .get(&thread)
            .filter(|source| !source.has_sequence_ended && source.location != *location)?;
        if source.location.parent != location.parent {
            source.expected_getattrs =
                vec![to_node(source.inode), location.parent, source.location.parent];
            sources.insert(thread, source.clone());
        }
        Some(source)
    }

    /// The kernel would refuse such a rename with `EINVAL`, because it does not know of the removal. The
    /// permission check of `new_parent` in the repeated call gives `ENOENT` instead.
    async fn is_move_into_removed_descendant(
        &self,
        source: &RenameSource,
        new_parent: INodeNo,
    ) -> Result<bool, Error> {
        let is_descendant =
            self.lock_tables().nodes.is_ancestor_of(to_node(source.inode), new_parent);
        Ok(is_descendant && !self.is_live_directory(to_inode(new_parent)).await?)
    }

    /// Whether the getattr of `node` belongs to the repetition of a rename into that removed directory.
    pub fn is_removed_rename_parent(&self, thread: ThreadId, node: INodeNo) -> bool {
        let renames = &mut self.lock_tables().removed_rename_parents;
        let Some(mut rename) = renames.remove(&thread) else { return false };
        if rename.unchecked_parent.is_none() && rename.new_parent == node {
            return true;
        }
        rename.unchecked_parent.take_if(|parent| *parent == node);
        renames.insert(thread, rename);
        false
    }

    /// Whether `node` at `location` is the source of a rename into a removed directory, and has its dentry
    /// in another parent. `ENOENT` then drops no dentry, whereas a move would use up the kernel's retry.
    ///
    /// Only the source of a rename is looked up directly after the permission check of another directory.
    fn is_moved_source_of_failing_rename(
        &self,
        thread: ThreadId,
        location: &Location,
        node: INodeNo,
    ) -> bool {
        let tables = &mut *self.lock_tables();
        tables.nodes.get_parent(node).is_some_and(|parent| parent != location.parent)
            && tables.last_getattrs.get(&thread).is_some_and(
                |Attributes { id, link_count, .. }| {
                    link_count == 0 && to_node(id) != location.parent
                },
            )
    }

    /// The kernel refuses a rename if, by its dentries, one operand is an ancestor of the other.
    /// Returns a directory between them that another client has moved, and its new parent.
    async fn find_stale_ancestor(
        &self,
        source: &RenameSource,
        target: &Location,
    ) -> Result<Option<(INodeNo, INodeNo)>, Error> {
        let directories: Vec<_> = {
            let nodes = &self.lock_tables().nodes;
            let target_pair = nodes.find_directory(target).zip(Some(source.location.parent));
            [(to_node(source.inode), target.parent)]
                .into_iter()
                .chain(target_pair)
                .filter(|&(operand, descendant)| nodes.is_ancestor_of(operand, descendant))
                .flat_map(|(operand, descendant)| {
                    nodes.list_ancestors(descendant).take_while(move |node| *node != operand)
                })
                .collect()
        };
        for node in directories {
            if let Some(parent) = ignore_missing(self.fetch_parent(node).await)?.map(to_node)
                && self.lock_tables().nodes.get_parent(node) != Some(parent)
            {
                return Ok(Some((node, parent)));
            }
        }
        Ok(None)
    }

    /// Returns the last parent of a removed directory.
    async fn fetch_parent(&self, node: INodeNo) -> Result<InodeId, Error> {
        match ignore_missing(self.get_root_client().lookup_parent(to_inode(node)).await)? {
            Some(parent) => Ok(parent),
            None => self.fetch_last_parent(node).await,
        }
    }

    async fn is_current(&self, source: &RenameSource) -> Result<bool, Error> {
        let Location { parent, name } = source.location.clone();
        let child = self.get_root_client().lookup(to_inode(parent), name).await;
        Ok(ignore_missing(child)?.is_some_and(|child| child.id == source.inode))
    }

    fn lacks_symlink_target(&self, attributes: &Attributes) -> bool {
        attributes.kind == FileKind::Symlink
            && self.get_symlink_target(to_node(attributes.id)).is_none()
    }
}
