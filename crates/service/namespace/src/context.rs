//! Typed access to a [`View`] during one execution.

use flushline_faults::Mutant;
use flushline_protocol::{
    ACCESS_ACL_XATTR, Attributes, Child, Effect, Errno, FileKind, FileTime, Inode, InodeId,
    LockMode, Name, Object, PackedEntries, Permissions, codec,
};

use crate::permissions::{Caller, EXECUTE, require};
use crate::projects::may_have_project;
use crate::stripes::{WholeInode, record_change};
use crate::value::{self, MalformedRecord};

/// A ctime that is further ahead of a call shows that one of the two clocks was wrong.
const MAX_CLOCK_SKEW_NS: i64 = 300_000_000_000;

/// The state on which a call executes.
pub trait View {
    /// Why a value cannot be had now. The caller runs the call again later, from the start.
    type Interrupt: From<MalformedRecord>;

    /// Records that the call needs `object` locked in `mode`.
    fn lock_object(&mut self, object: Object, mode: LockMode);

    /// Like [`Self::lock_object`], and returns the object's stored value.
    fn read_object(
        &mut self,
        object: Object,
        mode: LockMode,
    ) -> Result<Option<&[u8]>, Self::Interrupt>;

    /// Like [`Self::read_object`] of an [`Object::Entry`], which would share `name`.
    fn read_entry(
        &mut self,
        parent: InodeId,
        name: &Name,
        mode: LockMode,
    ) -> Result<Option<&[u8]>, Self::Interrupt> {
        self.read_object(Object::Entry(parent, name.clone()), mode)
    }

    /// Returns up to `limit` entries with names greater than `after`, and whether they are the last.
    fn list_entries(
        &mut self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<(PackedEntries, bool), Self::Interrupt>;
}

/// Why an execution ended early.
pub enum Stop<I> {
    Failed(Errno),
    Interrupted(I),
}

impl<I> From<Errno> for Stop<I> {
    fn from(errno: Errno) -> Self {
        Self::Failed(errno)
    }
}

impl<I: From<MalformedRecord>> From<MalformedRecord> for Stop<I> {
    fn from(error: MalformedRecord) -> Self {
        Self::Interrupted(error.into())
    }
}

pub type StepResult<T, V> = Result<T, Stop<<V as View>::Interrupt>>;

pub struct Context<'a, V> {
    pub view: &'a mut V,
    pub caller: Caller<'a>,
    pub time: FileTime,
    pub effects: Vec<Effect>,
    /// False if no stripe that the call has read has a project.
    pub may_have_project: bool,
}

impl<V: View> Context<'_, V> {
    #[inline(always)]
    pub fn read_object(&mut self, object: Object, mode: LockMode) -> StepResult<Option<&[u8]>, V> {
        self.view.read_object(object, mode).map_err(Stop::Interrupted)
    }

    /// Reads the record of an inode or of a hidden stripe.
    pub fn read_stored_inode(
        &mut self,
        id: InodeId,
        mode: LockMode,
    ) -> StepResult<Option<Inode>, V> {
        let value = self.read_object(Object::Inode(id), mode)?;
        Ok(value.map(|value| value::decode_inode(id, value)).transpose()?)
    }

    /// Reads an inode. Of a directory, the parts in [`Object::Contents`] must not be used. Its `xattrs` may
    /// be a [stub](crate::overflow), so only [`Self::visit_xattrs`] can read them.
    pub fn read_inode(&mut self, id: InodeId, mode: LockMode) -> StepResult<Inode, V> {
        require(id.stripe_index() == 0, Errno::ENOENT)?;
        Ok(self.read_stored_inode(id, mode)?.ok_or(Errno::ENOENT)?)
    }

    /// Like [`Self::read_inode`], without the parts that need an allocation.
    #[inline(always)]
    pub fn read_attributes(&mut self, id: InodeId) -> StepResult<Attributes, V> {
        require(id.stripe_index() == 0, Errno::ENOENT)?;
        let value = self.read_object(Object::Inode(id), LockMode::Shared)?;
        Ok(value::decode_attributes(id, value.ok_or(Errno::ENOENT)?)?)
    }

    /// Like [`Self::read_whole_inode`], for a getattr.
    pub fn read_whole_attributes(&mut self, id: InodeId) -> StepResult<Attributes, V> {
        if id.is_striped() {
            return Ok(self.read_whole_inode(id, LockMode::Shared)?.inode.attributes);
        }
        let attributes = self.read_attributes(id)?;
        if attributes.kind == FileKind::Directory {
            self.view.lock_object(Object::Contents(id), LockMode::Shared);
        }
        Ok(attributes)
    }

    /// Reads an inode with all its attributes.
    pub fn read_whole_inode(&mut self, id: InodeId, mode: LockMode) -> StepResult<WholeInode, V> {
        let inode = self.read_inode(id, mode)?;
        if inode.attributes.kind == FileKind::Directory {
            self.view.lock_object(Object::Contents(id), LockMode::Shared);
            if id.is_striped() && inode.attributes.link_count > 0 {
                return self.read_stripes(inode, mode);
            }
        }
        Ok(inode.into())
    }

    /// Share-locks a live directory on which the caller has the permission `bits`.
    pub fn read_directory(&mut self, id: InodeId, bits: u16) -> StepResult<Permissions, V> {
        require(id.stripe_index() == 0, Errno::ENOENT)?;
        self.read_stripe(id, bits)
    }

    /// Like [`Self::read_directory`], for any one stripe.
    #[inline(always)]
    pub fn read_stripe(&mut self, stripe: InodeId, bits: u16) -> StepResult<Permissions, V> {
        let value = self.read_object(Object::Inode(stripe), LockMode::Shared)?;
        let value = value.ok_or(Errno::ENOENT)?;
        let (permissions, link_count) = value::decode_permissions(stripe, value)?;
        self.may_have_project |= may_have_project(value);
        check_directory(permissions, link_count)?;
        self.check_access(&permissions, bits)?;
        Ok(permissions)
    }

    /// Fails unless the caller has the permission `bits` on a locked `inode` or stripe.
    #[inline(always)]
    pub fn check_access(&mut self, inode: &Permissions, bits: u16) -> StepResult<(), V> {
        let caller = self.caller;
        if caller.needs_acl(inode) {
            let access_acl = self.find_system_xattr(inode.id, ACCESS_ACL_XATTR)?;
            return Ok(caller.check_access(inode, access_acl, bits)?);
        }
        Ok(caller.check_access(inode, None, bits)?)
    }

    /// Returns a `system.` attribute of a locked inode or stripe.
    #[cold]
    pub fn find_system_xattr(&mut self, id: InodeId, name: &[u8]) -> StepResult<Option<&[u8]>, V> {
        let value = self.read_object(Object::Inode(id), LockMode::Shared)?;
        Ok(value::find_inline_xattr(id, value.ok_or(Errno::ENOENT)?, name)?)
    }

    /// Like [`Self::read_directory`] for a search, on the stripe of `name` or else on stripe 0.
    #[inline(always)]
    pub fn read_searchable_stripe(
        &mut self,
        directory: InodeId,
        name: Option<&Name>,
    ) -> StepResult<Permissions, V> {
        require(directory.stripe_index() == 0, Errno::ENOENT)?;
        self.read_stripe(name.map_or(directory, |name| directory.find_stripe(name)), EXECUTE)
    }

    /// Returns the stripe for `name` of the searchable directory `parent`, and its entry `name`.
    #[inline]
    pub fn search_directory(
        &mut self,
        parent: InodeId,
        name: &Name,
        mode: LockMode,
    ) -> StepResult<(Permissions, Option<Child>), V> {
        let stripe = self.read_searchable_stripe(parent, Some(name))?;
        let value = self.view.read_entry(stripe.id, name, mode).map_err(Stop::Interrupted)?;
        Ok((stripe, value.map(|value| value::decode_child(stripe.id, value)).transpose()?))
    }

    /// Share-locks and returns the parent pointer of `directory`.
    pub fn read_parent(&mut self, directory: InodeId) -> StepResult<InodeId, V> {
        let value = self.read_object(Object::Parent(directory), LockMode::Shared)?;
        Ok(codec::decode(value.ok_or(Errno::ENOENT)?).map_err(MalformedRecord::from)?)
    }

    /// Adds `inode`, which has all its extended attributes.
    #[inline]
    pub fn create_inode(&mut self, mut inode: Inode) {
        if !inode.xattrs.is_empty() {
            self.move_large_xattrs(&mut inode);
        }
        self.effects.push(Effect::CreateInode(inode));
    }

    /// Writes back an exclusively locked inode, or deletes it if nothing refers to it.
    pub fn write_inode(&mut self, mut inode: Inode) -> Attributes {
        let attributes = inode.attributes;
        let is_referenced = attributes.link_count > 0 || inode.open_count > 0;
        if !inode.xattrs.is_empty() {
            match is_referenced {
                true => self.move_large_xattrs(&mut inode),
                false => self.remove_xattrs(&mut inode),
            }
        }
        self.effects.push(if is_referenced {
            Effect::UpdateInode(inode)
        } else {
            Effect::DeleteInode(attributes.id)
        });
        attributes
    }

    /// Like [`Self::write_whole_inode`], after advancing the inode's ctime.
    pub fn touch_inode(&mut self, mut whole: WholeInode) -> Attributes {
        let attributes = &mut whole.inode.attributes;
        attributes.ctime = compute_change_time(attributes.ctime, self.time);
        self.write_whole_inode(whole)
    }

    /// Changes an exclusively locked entry from `old` to `new`, and updates its directory.
    pub fn write_entry(
        &mut self,
        parent: InodeId,
        name: &Name,
        old: Option<Child>,
        new: Option<Child>,
    ) {
        let parent = parent.find_stripe(name);
        let count_links = |child: Option<Child>| {
            i8::from(child.is_some_and(|child| child.kind == FileKind::Directory))
        };
        self.view.lock_object(Object::Contents(parent), LockMode::Update);
        let mut size_change = i8::from(new.is_some()) - i8::from(old.is_some());
        let mut link_change = count_links(new) - count_links(old);
        // A rename within one stripe updates it once.
        if let Some(&Effect::UpdateContents {
            directory,
            size_change: size,
            link_change: links,
            ..
        }) = self.effects.last()
            && directory == parent
        {
            size_change += size;
            link_change += links;
            self.effects.pop();
        }
        self.effects.push(Effect::SetEntry { parent, name: name.clone(), child: new });
        let time = self.time;
        self.effects.push(Effect::UpdateContents {
            directory: parent,
            time,
            size_change,
            link_change,
        });
    }

    pub fn write_parent(&mut self, directory: InodeId, parent: Option<InodeId>) {
        self.view.lock_object(Object::Parent(directory), LockMode::Exclusive);
        self.effects.push(Effect::SetParent { directory, parent });
    }
}

#[inline]
pub fn check_directory(directory: Permissions, link_count: u32) -> Result<(), Errno> {
    require(directory.kind == FileKind::Directory, Errno::ENOTDIR)?;
    require(link_count > 0, Errno::ENOENT)
}

/// Applies an [`Effect::UpdateContents`] to the attributes of its directory.
pub fn update_contents(
    directory: &mut Attributes,
    time: FileTime,
    size_change: i8,
    link_change: i8,
) {
    directory.size = directory.size.saturating_add_signed(size_change.into());
    directory.link_count = directory.link_count.saturating_add_signed(link_change.into());
    record_change(directory, time);
    directory.mtime = directory.ctime;
}

/// Returns the ctime after a change at `call_time`. It always differs from `ctime`, and is earlier
/// only if the two differ by more than [`MAX_CLOCK_SKEW_NS`].
pub fn compute_change_time(ctime: FileTime, call_time: FileTime) -> FileTime {
    let max_skew_ns =
        if Mutant::ChangeTimeOnlyGrows.is_active() { i64::MAX } else { MAX_CLOCK_SKEW_NS };
    let is_behind = (ctime.0.saturating_sub(max_skew_ns)..=ctime.0).contains(&call_time.0);
    if is_behind { FileTime(ctime.0.saturating_add(1)) } else { call_time }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_clock_error_freezes_the_change_time() {
        const SECOND: i64 = 1_000_000_000;
        let (now, year) = (1_800_000_000 * SECOND, 365 * 86_400 * SECOND);
        for (ctime, call_time, expected) in [
            (now - 1, now, now),
            (now, now, now + 1),
            (now, now - 300 * SECOND, now + 1),
            (now + 301 * SECOND, now, now),
            (now + year, now, now),
            (now, now - year, now - year),
            (i64::MAX, now, now),
            (i64::MIN, i64::MIN, i64::MIN + 1),
        ] {
            assert_eq!(compute_change_time(FileTime(ctime), FileTime(call_time)).0, expected);
        }
    }
}
