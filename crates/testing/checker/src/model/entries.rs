//! The operations that add, remove or move directory entries.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_protocol::Errno::*;
use flushline_protocol::{
    Attributes, Child, FileKind, Inode, InodeId, MAX_DIRECTORY_DEPTH, MAX_LINK_COUNT,
    MAX_SYMLINK_BYTES, Name, PROJECT_XATTR, Success,
};

use super::Effect;
use super::acls::{check_xattr_size, inherit_permissions};
use super::data::start_truncation_count;
use super::evaluation::{Checked, EXECUTE, Evaluation, SETGID, STICKY, WRITE, require_condition};
use super::projects::{get_project, set_project};

fn is_directory(child: Child) -> bool {
    child.kind == FileKind::Directory
}

pub(super) fn check_symlink_target(target: &[u8]) -> Checked<()> {
    require_condition(!target.is_empty(), ENOENT)?;
    require_condition(target.len() <= MAX_SYMLINK_BYTES, ENAMETOOLONG)?;
    require_condition(!target.contains(&0), EINVAL)
}

pub(super) fn add_link(attributes: &mut Attributes) -> Checked<()> {
    require_condition(attributes.kind != FileKind::Directory, EPERM)?;
    require_condition(attributes.link_count > 0, ENOENT)?;
    require_condition(attributes.link_count < MAX_LINK_COUNT, EMLINK)?;
    attributes.link_count += 1;
    Ok(())
}

impl Evaluation<'_> {
    pub fn create(
        &mut self,
        (parent, name): (InodeId, &Name),
        child: Child,
        mode_and_umask: (u16, u16),
        device: u32,
        xattrs: BTreeMap<Bytes, Bytes>,
    ) -> Checked {
        require_condition(!matches!(child.kind, FileKind::Directory | FileKind::Symlink), EINVAL)?;
        require_condition(child.id.shard() == parent.find_stripe(name).shard(), EINVAL)?;
        let mut inode = self.add_child(parent, name, child, mode_and_umask)?;
        inode.xattrs.extend(xattrs.into_iter().filter(|(name, _)| name != PROJECT_XATTR));
        check_xattr_size(&inode)?;
        set_project(&mut inode, self.find_project(parent.find_stripe(name))?);
        start_truncation_count(&mut inode);
        if matches!(child.kind, FileKind::CharacterDevice | FileKind::BlockDevice) {
            inode.attributes.device = device;
        }
        self.return_inode(inode)
    }

    pub fn symlink(
        &mut self,
        parent: InodeId,
        name: &Name,
        id: InodeId,
        target: &Bytes,
    ) -> Checked {
        check_symlink_target(target)?;
        require_condition(id.shard() == parent.find_stripe(name).shard(), EINVAL)?;
        let mut inode =
            self.add_child(parent, name, Child { id, kind: FileKind::Symlink }, (0o777, 0))?;
        inode.attributes.size = target.len() as u64;
        inode.symlink_target = target.clone();
        set_project(&mut inode, self.find_project(parent.find_stripe(name))?);
        self.return_inode(inode)
    }

    pub fn mkdir(
        &mut self,
        parent: InodeId,
        name: &Name,
        id: InodeId,
        mode_and_umask: (u16, u16),
    ) -> Checked {
        let mut inode =
            self.add_child(parent, name, Child { id, kind: FileKind::Directory }, mode_and_umask)?;
        check_xattr_size(&inode)?;
        set_project(&mut inode, self.find_project(parent.find_stripe(name))?);
        self.footprint.effects.push(Effect::SetParent { directory: id, parent: Some(parent) });
        self.return_inode(inode)
    }

    pub fn link(&mut self, parent: InodeId, name: &Name, id: InodeId) -> Checked {
        self.check_absent(parent, name)?;
        let mut inode = self.read_inode(id)?;
        let child = Child { id, kind: inode.attributes.kind };
        add_link(&mut inode.attributes)?;
        self.check_project(parent.find_stripe(name), get_project(&inode))?;
        self.replace_entry(parent, name, None, Some(child));
        self.touch_inode(inode)
    }

    pub fn unlink(&mut self, parent: InodeId, name: &Name) -> Checked {
        let child = self.find_removable(parent, name)?;
        require_condition(!is_directory(child), EISDIR)?;
        self.remove_child(parent, name, child)
    }

    pub fn rmdir(&mut self, parent: InodeId, name: &Name) -> Checked {
        let child = self.find_removable(parent, name)?;
        require_condition(is_directory(child), ENOTDIR)?;
        self.remove_child(parent, name, child)
    }

    pub fn rename(
        &mut self,
        (parent, name): (InodeId, &Name),
        (new_parent, new_name): (InodeId, &Name),
        no_replace: bool,
    ) -> Checked {
        let directory = self.search_directory(parent, name)?;
        let new_directory = self.search_directory(new_parent, new_name)?;
        let source = self.read_entry(parent, name)?.ok_or(ENOENT)?;
        let target = self.read_entry(new_parent, new_name)?;
        require_condition(!(no_replace && target.is_some()), EEXIST)?;
        if target == Some(source) {
            return Ok(Success::Renamed { moved: source.id, replaced: None });
        }
        self.check_assignment(directory.id)?;
        self.check_project(new_directory.id, self.find_project(directory.id)?)?;
        let is_directory_move = is_directory(source) && parent != new_parent;
        if is_directory_move {
            self.check_ancestors(source.id, parent, new_parent)?;
        }
        self.check_removable(&directory, source)?;
        self.check_access(&new_directory, WRITE | EXECUTE)?;
        if let Some(target) = target {
            self.check_removable(&new_directory, target)?;
            require_condition(is_directory(target) || !is_directory(source), ENOTDIR)?;
            require_condition(is_directory(source) || !is_directory(target), EISDIR)?;
        }
        if is_directory_move {
            self.get_state(source.id.shard())?;
            if !self.is_root() {
                let moved = self.read_inode(source.id)?;
                self.check_access(&moved.attributes, WRITE)?;
            }
            let effect = Effect::SetParent { directory: source.id, parent: Some(new_parent) };
            self.footprint.effects.push(effect);
        }
        if let Some(target) = target {
            self.release_child(target)?;
        }
        self.replace_entry(parent, name, Some(source), None);
        self.replace_entry(new_parent, new_name, target, Some(source));
        Ok(Success::Renamed { moved: source.id, replaced: target.map(|target| target.id) })
    }

    fn check_ancestors(
        &mut self,
        source: InodeId,
        parent: InodeId,
        new_parent: InodeId,
    ) -> Checked<()> {
        let (mut ancestor, mut step_count) = (new_parent, 0);
        while ancestor != parent && ancestor != InodeId::ROOT {
            require_condition(ancestor != source, EINVAL)?;
            require_condition(step_count < MAX_DIRECTORY_DEPTH, ELOOP)?;
            ancestor = self.read_parent(ancestor)?;
            step_count += 1;
        }
        Ok(())
    }

    /// Returns the attributes of `parent`.
    fn check_absent(&mut self, parent: InodeId, name: &Name) -> Checked<Attributes> {
        let directory = self.search_directory(parent, name)?;
        require_condition(self.read_entry(parent, name)?.is_none(), EEXIST)?;
        self.check_access(&directory, WRITE | EXECUTE)?;
        Ok(directory)
    }

    fn find_removable(&mut self, parent: InodeId, name: &Name) -> Checked<Child> {
        let directory = self.search_directory(parent, name)?;
        let child = self.read_entry(parent, name)?.ok_or(ENOENT)?;
        self.check_removable(&directory, child)?;
        Ok(child)
    }

    fn check_removable(&mut self, directory: &Attributes, child: Child) -> Checked<()> {
        self.check_access(directory, WRITE | EXECUTE)?;
        if directory.mode & STICKY == 0 || self.is_root() || self.caller.uid == directory.uid {
            return Ok(());
        }
        require_condition(self.caller.uid == self.read_inode(child.id)?.attributes.uid, EPERM)
    }

    pub fn check_fresh(&self, child: Child) -> Checked<()> {
        require_condition(is_directory(child) || !child.id.is_striped(), EINVAL)?;
        let granted_numbers = 1..self.get_state(child.id.shard())?.get_next_number();
        require_condition(granted_numbers.contains(&child.id.to_granted().number()), EINVAL)?;
        child.id.iter_stripes().try_for_each(|stripe| {
            require_condition(self.get_state(stripe.shard())?.get_inode(stripe).is_none(), EINVAL)
        })
    }

    /// Adds the entry, and returns the new inode for the caller to complete and write.
    fn add_child(
        &mut self,
        parent: InodeId,
        name: &Name,
        child: Child,
        (mode, umask): (u16, u16),
    ) -> Checked<Inode> {
        let directory = self.check_absent(parent, name)?;
        self.check_fresh(child)?;
        self.replace_entry(parent, name, None, Some(child));
        let gid = if directory.mode & SETGID == 0 { self.caller.gid } else { directory.gid };
        let mut mode = mode & 0o7777;
        if is_directory(child) {
            mode |= directory.mode & SETGID;
        } else if !self.is_root_or_member(gid) {
            mode &= !SETGID;
        }
        let mut inode = Inode::from(Attributes {
            id: child.id,
            kind: child.kind,
            mode,
            uid: self.caller.uid,
            gid,
            link_count: 1 + u32::from(is_directory(child)),
            size: 0,
            device: 0,
            atime: self.time,
            mtime: self.time,
            ctime: self.time,
        });
        if child.kind != FileKind::Symlink {
            inherit_permissions(self.find_acl_inode(&directory).as_ref(), &mut inode, umask);
        }
        Ok(inode)
    }

    fn remove_child(&mut self, parent: InodeId, name: &Name, child: Child) -> Checked {
        self.release_child(child)?;
        self.replace_entry(parent, name, Some(child), None);
        Ok(Success::Removed(child.id))
    }

    fn release_child(&mut self, child: Child) -> Checked<()> {
        let mut inode = self.read_inode(child.id)?;
        if is_directory(child) {
            require_condition(!self.has_entries(child.id)?, ENOTEMPTY)?;
            self.merge_stripes(&mut inode.attributes)?;
            inode.attributes.link_count = 0;
            self.footprint.effects.push(Effect::SetParent { directory: child.id, parent: None });
        } else {
            inode.attributes.link_count = inode.attributes.link_count.saturating_sub(1);
        }
        self.touch_inode(inode).map(drop)
    }

    fn replace_entry(
        &mut self,
        parent: InodeId,
        name: &Name,
        previous: Option<Child>,
        child: Option<Child>,
    ) {
        let parent = parent.find_stripe(name);
        let count_links = |child: Option<Child>| i32::from(child.is_some_and(is_directory));
        let added_size = i64::from(child.is_some()) - i64::from(previous.is_some());
        let added_links = count_links(child) - count_links(previous);
        let effects = &mut self.footprint.effects;
        // A rename within a directory updates its times once.
        match effects.last_mut() {
            Some(Effect::UpdateContents { directory, size_change, link_change, .. })
                if *directory == parent =>
            {
                *size_change += added_size;
                *link_change += added_links;
            }
            _ => effects.push(Effect::UpdateContents {
                directory: parent,
                time: super::CallTime(self.time, self.version),
                size_change: added_size,
                link_change: added_links,
                keeps_mtime: false,
            }),
        }
        effects.insert(effects.len() - 1, Effect::SetEntry { parent, name: name.clone(), child });
    }
}
