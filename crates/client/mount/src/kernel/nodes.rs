//! The inodes that the kernel refers to. Its inode cache limits their number.
//!
//! A FUSE node id is the inode id, so the kernel has one dentry for each directory.

use std::sync::{Arc, Weak};
use std::time::Instant;

use bytes::Bytes;
use flushline_client::{Attributes, FileKind, Name};
use flushline_protocol::DeletedInode;
use fuser::INodeNo;
use rustc_hash::{FxHashMap, FxHashSet};

use super::acl_checks::ChangeCounts;
use super::attribute_copy::AttributeCopy;
use crate::callers::threads::ThreadId;
use crate::convert::to_node;
use crate::data::DataFile;

/// A name in a directory node: a dentry of the kernel.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Location {
    pub parent: INodeNo,
    pub name: Name,
}

/// The latest setattr or link of an inode, whose reply the kernel applies even if it is outdated. Its caller
/// holds the inode's lock, so the kernel has applied all earlier ones.
#[derive(Clone)]
pub(crate) struct ForcedReply {
    pub thread: ThreadId,
    /// Has no strong reference once the reply is sent.
    pub reply_token: Weak<()>,
    /// The content and the time of the reply, if it is a success.
    pub success: Option<(Attributes, Instant)>,
}

pub(crate) struct Node {
    lookup_count: u64,
    /// Where the kernel was last shown a directory. `None` for the root and for other kinds.
    location: Option<Location>,
    /// Whether the kernel may have refused to move the directory's dentry to `location`.
    pub(super) is_location_uncertain: bool,
    /// What the kernel was last told. They may be older than a call.
    pub last_attributes: Attributes,
    pub attribute_copy: AttributeCopy,
    /// Held while the mount refreshes the kernel's copy.
    pub refresh_lock: Arc<tokio::sync::Mutex<()>>,
    pub forced_reply: Option<ForcedReply>,
    /// Each path walk through a directory increments this.
    pub getattr_count: u32,
    /// The descriptors that are open for writing.
    pub writer_count: u32,
    pub symlink_target: Option<Bytes>,
    /// Present once the service has deleted the inode. Later changes apply to this copy.
    pub deleted: Option<Box<DeletedInode>>,
    /// The thread that has created the file, until the permission check of that `open`.
    pub creator: Option<ThreadId>,
    /// The thread whose next setattr must also remove the file's capability. It holds the inode's lock.
    pub capability_remover: Option<ThreadId>,
    /// Those of `last_attributes`.
    pub(super) changes: ChangeCounts,
    /// Present once a mount with a data directory has used the contents.
    pub data: Option<Arc<DataFile>>,
}

impl Node {
    fn new(attributes: Attributes) -> Self {
        Self {
            lookup_count: 0,
            location: None,
            is_location_uncertain: false,
            last_attributes: attributes,
            attribute_copy: AttributeCopy::default(),
            refresh_lock: Arc::default(),
            forced_reply: None,
            getattr_count: 0,
            writer_count: 0,
            symlink_target: None,
            deleted: None,
            creator: None,
            capability_remover: None,
            changes: ChangeCounts::default(),
            data: None,
        }
    }

    fn record_attributes(&mut self, attributes: Attributes) {
        self.attribute_copy.record_change(&self.last_attributes, &attributes);
        self.changes.record_change(self.last_attributes.into(), attributes.into());
        self.last_attributes = attributes;
    }
}

#[derive(Default)]
pub(crate) struct NodeTable {
    nodes: FxHashMap<INodeNo, Node>,
    /// The directory that the kernel was last shown at each location.
    directories: FxHashMap<Location, INodeNo>,
}

impl NodeTable {
    pub fn get_node(&mut self, id: INodeNo) -> Option<&mut Node> {
        self.nodes.get_mut(&id)
    }

    /// Returns `None` unless `id` is a directory other than the root.
    pub fn get_location(&self, id: INodeNo) -> Option<&Location> {
        self.nodes.get(&id)?.location.as_ref()
    }

    pub fn get_parent(&self, id: INodeNo) -> Option<INodeNo> {
        Some(self.get_location(id)?.parent)
    }

    /// Whether the kernel was last shown the directory `id` outside `parent`.
    pub fn has_other_parent(&self, id: INodeNo, parent: INodeNo) -> bool {
        self.get_parent(id).is_some_and(|last_parent| last_parent != parent)
    }

    /// Whether the kernel is known to resolve `..` of the directory `id` to `parent`.
    pub fn is_child_of(&self, id: INodeNo, parent: INodeNo) -> bool {
        self.get_parent(id) == Some(parent) && !self.nodes[&id].is_location_uncertain
    }

    /// Whether the kernel may have a dentry of the directory `id` outside `parent`.
    pub fn may_need_move(&self, id: INodeNo, parent: INodeNo) -> bool {
        self.get_location(id).is_some() && !self.is_child_of(id, parent)
    }

    pub fn is_ancestor_of(&self, id: INodeNo, descendant: INodeNo) -> bool {
        self.list_ancestors(descendant).any(|node| node == id)
    }

    /// Starts with `id` itself.
    pub fn list_ancestors(&self, id: INodeNo) -> impl Iterator<Item = INodeNo> {
        // Locations from different times can form a cycle.
        let mut visited = FxHashSet::default();
        std::iter::successors(Some(id), |node| self.get_parent(*node))
            .take_while(move |node| visited.insert(*node))
    }

    pub fn find_directory(&self, location: &Location) -> Option<INodeNo> {
        self.directories.get(location).copied()
    }

    pub fn record_attributes(&mut self, attributes: Attributes) {
        let id = to_node(attributes.id);
        if let Some(node) = self.nodes.get_mut(&id) {
            node.record_attributes(attributes);
        } else if id == INodeNo::ROOT {
            // The kernel refers to the root without a lookup.
            self.nodes.insert(id, Node::new(attributes));
        }
    }

    /// Records the result of a mutation of `thread`. If no other thread has read the inode, the kernel has applied
    /// every reply that lacks the change, so it needs no refresh.
    pub fn record_own_change(&mut self, thread: ThreadId, attributes: Attributes) {
        self.record_attributes(attributes);
        if let Some(node) = self.get_node(to_node(attributes.id)) {
            node.attribute_copy.add_reader(thread);
        }
    }

    /// Counts a reply that shows the kernel `attributes` at `location`.
    pub fn add_lookup(&mut self, location: Location, attributes: Attributes) -> &mut Node {
        let id = to_node(attributes.id);
        let has_moved = self.has_other_parent(id, location.parent);
        self.nodes.entry(id).or_insert_with(|| Node::new(attributes));
        self.set_location(id, location);
        let node = self.get_node(id).expect("the node was inserted");
        node.lookup_count += 1;
        node.is_location_uncertain |= has_moved;
        node.record_attributes(attributes);
        node
    }

    /// Counts a reply that shows the kernel the non-directory `id` under an alias.
    pub fn add_alias_lookup(&mut self, id: INodeNo) -> Option<()> {
        self.get_node(id).map(|node| node.lookup_count += 1)
    }

    pub fn remove_lookups(&mut self, id: INodeNo, lookup_count: u64) {
        match self.nodes.get_mut(&id) {
            Some(node) if node.lookup_count > lookup_count => node.lookup_count -= lookup_count,
            _ => {
                self.clear_location(id);
                self.nodes.remove(&id);
            }
        }
    }

    /// Records that `location` refers to `id`, which may be of any kind.
    pub fn set_location(&mut self, id: INodeNo, location: Location) {
        self.clear_location(id);
        match self.nodes.get_mut(&id) {
            Some(node) if node.last_attributes.kind == FileKind::Directory => {
                node.location = Some(location.clone());
                self.directories.insert(location, id)
            }
            _ => self.directories.remove(&location),
        };
    }

    /// Records that the kernel was shown no entry at `location`.
    pub fn record_absence(&mut self, location: &Location) {
        self.directories.remove(location);
    }

    fn clear_location(&mut self, id: INodeNo) {
        if let Some(location) = self.get_node(id).and_then(|node| node.location.take())
            && self.find_directory(&location) == Some(id)
        {
            self.directories.remove(&location);
        }
    }
}
