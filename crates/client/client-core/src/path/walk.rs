//! The walk of `docs/spec/semantics.md`, one component at a time.

use bytes::Bytes;
use flushline_protocol::{
    Attributes, Child, Errno, FileKind, InodeId, LogPosition, MAX_SYMLINK_COUNT, Name, Operation,
    PathCall, PathTarget,
};

use super::MissingComponent;

/// An entry of `directory`, or without a name its `..`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Edge {
    pub directory: InodeId,
    pub name: Option<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum WalkStep {
    Traverse(Edge),
    Readlink(InodeId),
    Getattr(InodeId),
}

impl WalkStep {
    pub fn to_operation(&self, since: LogPosition) -> Operation {
        match self.clone() {
            Self::Traverse(Edge { directory, name: Some(name) }) => {
                Operation::Traverse { parent: directory, name, since }
            }
            Self::Traverse(Edge { directory, name: None }) => {
                Operation::TraverseParent { directory, since }
            }
            Self::Readlink(inode) => Operation::Readlink { inode },
            Self::Getattr(inode) => Operation::Getattr { inode },
        }
    }
}

/// The cost of a clone does not depend on the length of the path.
#[derive(Clone)]
pub(super) struct Walk {
    follows_final_symlink: bool,
    needs_attributes: bool,
    current: Child,
    /// The directory in which `current` was found.
    directory: InodeId,
    attributes: Option<Attributes>,
    /// What remains of the call's path. An empty value is one empty component.
    path: Option<Bytes>,
    /// What remains of each symlink that is being followed, the innermost last.
    symlink_targets: Vec<Bytes>,
    symlink_count: u32,
    /// The call's path from the latest component on, unless that came from a symlink.
    path_suffix: Option<Bytes>,
}

impl Walk {
    pub fn new(call: &PathCall) -> Self {
        let id = if call.path.starts_with(b"/") { InodeId::ROOT } else { call.start };
        Self {
            follows_final_symlink: call.follows_final_symlink,
            needs_attributes: call.needs_attributes,
            current: Child { id, kind: FileKind::Directory },
            directory: id,
            attributes: None,
            path: Some(call.path.clone()),
            symlink_targets: Vec::new(),
            symlink_count: 0,
            path_suffix: None,
        }
    }

    /// Returns `None` at the end of the walk. The result of each step must be applied before the next
    /// is taken.
    pub fn take_step(&mut self) -> Result<Option<WalkStep>, Errno> {
        let is_final = self.path.is_none() && self.symlink_targets.is_empty();
        if self.current.kind == FileKind::Symlink && (!is_final || self.follows_final_symlink) {
            self.symlink_count += 1;
            let is_loop = self.symlink_count > MAX_SYMLINK_COUNT;
            return if is_loop {
                Err(Errno::ELOOP)
            } else {
                Ok(Some(WalkStep::Readlink(self.current.id)))
            };
        }
        while let Some(component) = self.take_component() {
            let name = match &component[..] {
                _ if self.current.kind != FileKind::Directory => return Err(Errno::ENOTDIR),
                b"" | b"." => continue,
                b".." => None,
                name => Some(Name::new(name)?),
            };
            return Ok(Some(WalkStep::Traverse(Edge { directory: self.current.id, name })));
        }
        let lacks_attributes = self.needs_attributes && self.attributes.is_none();
        Ok(lacks_attributes.then_some(WalkStep::Getattr(self.current.id)))
    }

    pub fn enter_child(&mut self, child: Child, attributes: Option<Attributes>) {
        (self.directory, self.current, self.attributes) = (self.current.id, child, attributes);
    }

    pub fn follow_symlink(&mut self, target: Bytes) {
        let id = if target.starts_with(b"/") { InodeId::ROOT } else { self.directory };
        self.enter_child(Child { id, kind: FileKind::Directory }, None);
        self.symlink_targets.push(target);
    }

    pub fn set_attributes(&mut self, attributes: Attributes) {
        self.attributes = Some(attributes);
    }

    pub fn get_target(&self) -> PathTarget {
        let attributes = self.attributes.filter(|_| self.needs_attributes);
        PathTarget { child: self.current, attributes }
    }

    /// Describes the latest step, which found no entry.
    pub fn get_missing_component(&self) -> Option<MissingComponent> {
        Some(MissingComponent {
            directory: self.current.id,
            path_suffix: self.path_suffix.clone()?,
        })
    }

    fn take_component(&mut self) -> Option<Bytes> {
        if let Some(target) = self.symlink_targets.pop() {
            let (component, remainder) = split_component(target);
            self.symlink_targets.extend(remainder);
            self.path_suffix = None;
            return Some(component);
        }
        let (component, remainder) = split_component(self.path.clone()?);
        self.path_suffix = std::mem::replace(&mut self.path, remainder);
        Some(component)
    }
}

fn split_component(path: Bytes) -> (Bytes, Option<Bytes>) {
    match path.iter().position(|&byte| byte == b'/') {
        Some(index) => (path.slice(..index), Some(path.slice(index + 1..))),
        None => (path, None),
    }
}
