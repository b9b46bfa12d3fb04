//! The inodes that the kernel refers to, by FUSE node id. Its inode cache limits their number.
//!
//! A node id is normally the inode id. The exception is a directory that appears under a second
//! parent because another client moved it. Given the same node id, the kernel would have to move
//! its dentry during the lookup, and fails with `ESTALE` if one of the locks for that is taken. The
//! directory therefore gets another node, with an alias id.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_client::{Attributes, FileKind, InodeId, Name};
use fuser::INodeNo;
use rustc_hash::FxHashMap;

/// A name in a directory node: a dentry of the kernel.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Location {
    pub parent: INodeNo,
    pub name: Name,
}

pub(crate) struct Node {
    lookup_count: u64,
    /// Where the kernel has a directory. `None` for other kinds, which may have many dentries.
    location: Option<Location>,
    pub last_attributes: Attributes,
    pub symlink_target: Option<Bytes>,
    /// Present if the service deleted the file between this mount's create and open.
    pub local_xattrs: Option<BTreeMap<Bytes, Bytes>>,
}

#[derive(Default)]
pub(crate) struct NodeTable {
    nodes: FxHashMap<INodeNo, Node>,
    /// The node that a lookup returns, by parent node and directory.
    directories: FxHashMap<(INodeNo, InodeId), INodeNo>,
    /// The directory that the kernel was last shown at each location.
    dentries: FxHashMap<Location, INodeNo>,
    alias_count: u64,
}

impl NodeTable {
    pub fn get_inode(&self, id: INodeNo) -> InodeId {
        self.nodes.get(&id).map_or(InodeId(id.0), |node| node.last_attributes.id)
    }

    pub fn get_node(&mut self, id: INodeNo) -> Option<&mut Node> {
        self.nodes.get_mut(&id)
    }

    /// Returns `None` unless `id` is a directory other than the root.
    pub fn get_location(&self, id: INodeNo) -> Option<&Location> {
        self.nodes.get(&id)?.location.as_ref()
    }

    /// Returns the node for a reply that shows the kernel `attributes` at `location`.
    pub fn add_lookup(&mut self, location: Location, attributes: Attributes) -> INodeNo {
        let mut id = INodeNo(attributes.id.0);
        let is_directory = attributes.kind == FileKind::Directory;
        if is_directory {
            id = self.select_directory_node(location.parent, attributes.id);
            self.detach_directory(id);
            self.attach_directory(id, attributes.id, &location);
        } else {
            self.dentries.remove(&location);
        }
        let node = self.nodes.entry(id).or_insert(Node {
            lookup_count: 0,
            location: None,
            last_attributes: attributes,
            symlink_target: None,
            local_xattrs: None,
        });
        node.lookup_count += 1;
        node.location = is_directory.then_some(location);
        node.last_attributes = attributes;
        id
    }

    /// Counts a lookup of `id` if it is an existing node of `inode`, and returns whether it is.
    pub fn repeat_lookup(&mut self, id: INodeNo, inode: InodeId) -> bool {
        let node = self.get_node(id).filter(|node| node.last_attributes.id == inode);
        node.map(|node| node.lookup_count += 1).is_some()
    }

    pub fn remove_lookups(&mut self, id: INodeNo, lookup_count: u64) {
        match self.nodes.get_mut(&id) {
            Some(node) if node.lookup_count > lookup_count => node.lookup_count -= lookup_count,
            _ => {
                self.detach_directory(id);
                self.nodes.remove(&id);
            }
        }
    }

    pub fn find_directory(&self, location: &Location) -> Option<InodeId> {
        self.dentries.get(location).map(|id| self.get_inode(*id))
    }

    /// Records a rename by this mount. The kernel moves the dentry that it has at `from`, even if
    /// the service has meanwhile moved another inode of that name.
    pub fn rename_directory(&mut self, from: &Location, to: Location) {
        if let Some(&id) = self.dentries.get(from) {
            self.move_directory(id, to);
        }
    }

    /// Whether a lookup in a node of `parent` leads to the directory `id`.
    pub fn is_child_of(&self, id: INodeNo, parent: InodeId) -> bool {
        self.get_directory_key(id).is_some_and(|(node, _)| self.get_inode(node) == parent)
    }

    /// Records that the kernel moved the dentry of the directory `id`.
    pub fn move_directory(&mut self, id: INodeNo, location: Location) {
        self.detach_directory(id);
        if let Some(node) = self.nodes.get_mut(&id) {
            node.location = Some(location.clone());
            self.attach_directory(id, self.get_inode(id), &location);
        }
    }

    fn select_directory_node(&mut self, parent: INodeNo, inode: InodeId) -> INodeNo {
        if let Some(&id) = self.directories.get(&(parent, inode)) {
            return id;
        }
        if !self.nodes.contains_key(&INodeNo(inode.0)) {
            return INodeNo(inode.0);
        }
        // Alias ids are the last of the 2^52 inode ids of the last possible shard.
        self.alias_count += 1;
        INodeNo(u64::MAX - self.alias_count)
    }

    fn attach_directory(&mut self, id: INodeNo, inode: InodeId, location: &Location) {
        self.directories.insert((location.parent, inode), id);
        self.dentries.insert(location.clone(), id);
    }

    fn detach_directory(&mut self, id: INodeNo) {
        if let Some(key) = self.get_directory_key(id) {
            self.directories.remove(&key);
        }
        if let Some(location) = self.get_location(id).cloned()
            && self.dentries.get(&location) == Some(&id)
        {
            self.dentries.remove(&location);
        }
    }

    /// Returns `None` if another node of the same directory has replaced `id` at its location.
    fn get_directory_key(&self, id: INodeNo) -> Option<(INodeNo, InodeId)> {
        let key = (self.get_location(id)?.parent, self.get_inode(id));
        (self.directories.get(&key) == Some(&id)).then_some(key)
    }
}
