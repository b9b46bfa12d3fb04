//! Operations that read, add or remove one name.

use bytes::Bytes;
use flushline_protocol::LockMode::{Exclusive, Shared, Update};
use flushline_protocol::{
    ACL_FLAG, Attributes, Child, Errno, FileKind, Inode, InodeId, MAX_LINK_COUNT, MAX_PAGE_ENTRIES,
    MAX_SYMLINK_BYTES, Name, Object, Permissions, Success,
};

use crate::context::{Context, StepResult, Stop, View};
use crate::permissions::{
    EXECUTE, MODE_MASK, PERMISSION_MASK, READ, SETGID, STICKY, WRITE_AND_SEARCH, require,
};
use crate::projects::{get_project, set_project};
use crate::value;

impl<V: View> Context<'_, V> {
    pub fn execute_lookup(&mut self, parent: InodeId, name: &Name) -> StepResult<Success, V> {
        let child = self.search_directory(parent, name, Shared)?.1.ok_or(Errno::ENOENT)?;
        let is_local_file = child.kind != FileKind::Directory
            && child.id.shard() == parent.find_stripe(name).shard();
        let attributes = if is_local_file { Some(self.read_attributes(child.id)?) } else { None };
        Ok(Success::Found { child, attributes })
    }

    pub fn execute_lookup_parent(&mut self, directory: InodeId) -> StepResult<Success, V> {
        self.read_directory(directory, EXECUTE)?;
        let child = Child { id: self.read_parent(directory)?, kind: FileKind::Directory };
        Ok(Success::Found { child, attributes: None })
    }

    pub fn execute_readdir(
        &mut self,
        directory: InodeId,
        after: Option<&Name>,
        limit: u32,
    ) -> StepResult<Success, V> {
        require((1..=MAX_PAGE_ENTRIES).contains(&limit), Errno::EINVAL)?;
        self.read_directory(directory, READ)?;
        self.view.lock_object(Object::Contents(directory), Shared);
        if directory.is_striped() {
            // No view has another shard's stripe, so this interrupts. Only a snapshot can answer.
            self.read_whole_inode(directory, Shared)?;
        }
        let (entries, is_last) =
            self.view.list_entries(directory, after, limit as usize).map_err(Stop::Interrupted)?;
        Ok(Success::Page { entries, is_last })
    }

    /// Returns a new inode as the caller would own it, before its directory has any influence.
    pub fn build_inode(&self, id: InodeId, kind: FileKind, mode: u16) -> Inode {
        Inode::from(Attributes {
            id,
            kind,
            mode: mode & MODE_MASK,
            uid: self.caller.0.uid,
            gid: self.caller.0.gid,
            link_count: if kind == FileKind::Directory { 2 } else { 1 },
            size: 0,
            device: 0,
            atime: self.time,
            mtime: self.time,
            ctime: self.time,
        })
    }

    pub fn execute_create(
        &mut self,
        parent: InodeId,
        name: &Name,
        mut inode: Inode,
        device: u32,
        umask: u16,
    ) -> StepResult<Success, V> {
        match inode.attributes.kind {
            FileKind::Directory | FileKind::Symlink => return Err(Errno::EINVAL.into()),
            FileKind::CharacterDevice | FileKind::BlockDevice => inode.attributes.device = device,
            FileKind::File | FileKind::Fifo | FileKind::Socket => {}
        }
        self.insert_inode(parent, name, inode, umask)
    }

    pub fn execute_symlink(
        &mut self,
        parent: InodeId,
        name: &Name,
        id: InodeId,
        target: &Bytes,
    ) -> StepResult<Success, V> {
        check_target(target)?;
        let mut inode = self.build_inode(id, FileKind::Symlink, 0o777);
        inode.attributes.size = target.len() as u64;
        inode.symlink_target = target.clone();
        self.insert_inode(parent, name, inode, 0)
    }

    pub fn insert_inode(
        &mut self,
        parent: InodeId,
        name: &Name,
        mut inode: Inode,
        umask: u16,
    ) -> StepResult<Success, V> {
        let child = Child { id: inode.attributes.id, kind: inode.attributes.kind };
        let is_directory = child.kind == FileKind::Directory;
        let is_local = child.id.shard() == parent.find_stripe(name).shard();
        require(is_directory || is_local, Errno::EINVAL)?;
        let directory = self.check_absent(parent, name)?;
        self.check_fresh(child)?;

        if directory.mode & ACL_FLAG == 0 || !self.inherit_acl(directory.id, &mut inode)? {
            inode.attributes.mode &= !(umask & PERMISSION_MASK);
        }
        set_project(&mut inode, self.find_project(directory.id)?);
        let attributes = &mut inode.attributes;
        if directory.mode & SETGID != 0 {
            attributes.gid = directory.gid;
        }
        if is_directory {
            attributes.mode |= directory.mode & SETGID;
            self.write_parent(child.id, Some(parent));
            self.create_stripes(&inode);
        } else if !self.caller.is_member_or_root(attributes.gid) {
            attributes.mode &= !SETGID;
        }
        let success = Success::Attributes(inode.attributes);
        self.create_inode(inode);
        self.write_entry(parent, name, None, Some(child));
        Ok(success)
    }

    pub fn execute_link(
        &mut self,
        parent: InodeId,
        name: &Name,
        id: InodeId,
    ) -> StepResult<Success, V> {
        let directory = self.check_absent(parent, name)?;
        let mut inode = self.read_inode(id, Exclusive)?;
        let child = add_link(&mut inode)?;
        self.check_project(directory.id, get_project(&inode))?;
        self.write_entry(parent, name, None, Some(child));
        Ok(Success::Attributes(self.touch_inode(inode.into())))
    }

    /// Executes rmdir if `expects_directory`, and otherwise unlink.
    pub fn execute_remove(
        &mut self,
        parent: InodeId,
        name: &Name,
        expects_directory: bool,
    ) -> StepResult<Success, V> {
        let (directory, child) = self.search_directory(parent, name, Exclusive)?;
        let child = child.ok_or(Errno::ENOENT)?;
        self.check_removable(&directory, child)?;
        check_kind(child, expects_directory)?;
        self.release_link(child)?;
        self.write_entry(parent, name, Some(child), None);
        Ok(Success::Removed(child.id))
    }

    /// Fails with `ENOENT` unless `name` refers to `expected`.
    pub fn check_child(
        &mut self,
        parent: InodeId,
        name: &Name,
        expected: InodeId,
    ) -> StepResult<(), V> {
        let child = self.search_directory(parent, name, Exclusive)?.1;
        Ok(require(child.is_some_and(|child| child.id == expected), Errno::ENOENT)?)
    }

    fn check_absent(&mut self, parent: InodeId, name: &Name) -> StepResult<Permissions, V> {
        let (directory, child) = self.search_directory(parent, name, Exclusive)?;
        require(child.is_none(), Errno::EEXIST)?;
        self.check_access(&directory, WRITE_AND_SEARCH)?;
        Ok(directory)
    }

    pub fn check_fresh(&mut self, Child { id, kind }: Child) -> StepResult<(), V> {
        require(kind == FileKind::Directory || !id.is_striped(), Errno::EINVAL)?;
        // The counter only grows, so this check commutes with later grants.
        let next_number = self.read_object(Object::NextNumber(id.shard()), Update)?;
        let granted_numbers = 1..value::decode_counter(next_number)?;
        require(granted_numbers.contains(&id.to_granted().number()), Errno::EINVAL)?;
        for stripe in id.iter_stripes() {
            require(self.read_object(Object::Inode(stripe), Exclusive)?.is_none(), Errno::EINVAL)?;
        }
        Ok(())
    }

    pub fn check_removable(&mut self, directory: &Permissions, child: Child) -> StepResult<(), V> {
        self.check_access(directory, WRITE_AND_SEARCH)?;
        if directory.mode & STICKY != 0 && !self.caller.is_owner_or_root(directory) {
            let attributes = self.read_attributes(child.id)?;
            require(self.caller.is_owner_or_root(&attributes), Errno::EPERM)?;
        }
        Ok(())
    }

    /// Accounts for the removal of an entry that refers to `child`.
    pub fn release_link(&mut self, child: Child) -> StepResult<(), V> {
        let mut whole = match self.read_whole_inode(child.id, Exclusive) {
            // Its shard was restored from an older copy. The entry must stay removable.
            Err(Stop::Failed(Errno::ENOENT)) => return Ok(()),
            result => result?,
        };
        require(child.kind != FileKind::Directory || whole.is_empty_directory(), Errno::ENOTEMPTY)?;
        let attributes = &mut whole.inode.attributes;
        if child.kind == FileKind::Directory {
            attributes.link_count = 0;
            self.write_parent(child.id, None);
        } else {
            // A prediction can pair an entry with a later value of its inode.
            attributes.link_count = attributes.link_count.saturating_sub(1);
        }
        self.touch_inode(whole);
        Ok(())
    }
}

pub fn check_kind(child: Child, expects_directory: bool) -> Result<(), Errno> {
    let errno = if expects_directory { Errno::ENOTDIR } else { Errno::EISDIR };
    require((child.kind == FileKind::Directory) == expects_directory, errno)
}

pub fn check_target(target: &[u8]) -> Result<(), Errno> {
    require(!target.is_empty(), Errno::ENOENT)?;
    require(target.len() <= MAX_SYMLINK_BYTES, Errno::ENAMETOOLONG)?;
    require(!target.contains(&0), Errno::EINVAL)
}

pub fn add_link(inode: &mut Inode) -> Result<Child, Errno> {
    let Attributes { id, kind, link_count, .. } = inode.attributes;
    require(kind != FileKind::Directory, Errno::EPERM)?;
    require(link_count > 0, Errno::ENOENT)?;
    require(link_count < MAX_LINK_COUNT, Errno::EMLINK)?;
    inode.attributes.link_count += 1;
    Ok(Child { id, kind })
}
