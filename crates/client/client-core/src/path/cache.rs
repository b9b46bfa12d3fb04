//! The directories and symlinks that a client has seen.

use bytes::Bytes;
use flushline_protocol::{Child, FileKind, InodeId, LogPosition, Name, Operation, Success};

use super::walk::Edge;
use crate::{RecentMap, Response};

const MIN_RETAINED_EDGES: usize = 1 << 16;
const MIN_RETAINED_SYMLINKS: usize = 1 << 12;

#[derive(Clone, Copy)]
pub(super) struct CachedEdge {
    pub child: Child,
    /// That of a saved reply about the edge, or the default.
    pub position: LogPosition,
}

/// An unsaved position cannot show that an entry held before a later call began.
pub(super) fn get_saved_position(response: &Response) -> LogPosition {
    if response.is_saved { response.position } else { LogPosition::default() }
}

/// Predicts the steps of a path. No result comes from it, so an outdated entry costs only time, and
/// all sessions and callers of one cluster can share it.
#[derive(Default)]
pub struct PathCache {
    edges: RecentMap<Edge, CachedEdge, MIN_RETAINED_EDGES>,
    symlink_targets: RecentMap<InodeId, Bytes, MIN_RETAINED_SYMLINKS>,
}

impl PathCache {
    /// Whether [`Self::apply_mutation`] can learn anything from `operation`.
    pub fn is_affected_by(operation: &Operation) -> bool {
        matches!(
            operation,
            Operation::Mkdir { .. }
                | Operation::MkdirWithUmask { .. }
                | Operation::Rmdir { .. }
                | Operation::Rename { .. }
        )
    }

    /// Learns from a successful mutation of this client.
    pub fn apply_mutation(&mut self, operation: Operation, response: &Response) {
        let to_edge = |directory, name: Name| Edge { directory, name: Some(name) };
        match (operation, &response.success) {
            (
                Operation::Mkdir { parent, name, .. }
                | Operation::MkdirWithUmask { parent, name, .. },
                Success::Attributes(directory),
            ) => {
                let child = Child { id: directory.id, kind: directory.kind };
                self.update_edge(to_edge(parent, name), Some(child), get_saved_position(response));
            }
            (Operation::Rmdir { parent, name }, _) => _ = self.edges.remove(&to_edge(parent, name)),
            (
                Operation::Rename { parent, name, new_parent, new_name, .. },
                Success::Renamed { moved, .. },
            ) => {
                let source = self.edges.remove(&to_edge(parent, name));
                let child = source.map(|edge| edge.child).filter(|child| child.id == *moved);
                // The position of the reply may be on another shard than the new entry.
                self.update_edge(to_edge(new_parent, new_name), child, LogPosition::default());
            }
            _ => {}
        }
    }

    pub(super) fn find_edge(&mut self, edge: &Edge) -> Option<CachedEdge> {
        self.edges.get(edge)
    }

    pub(super) fn update_edge(&mut self, edge: Edge, child: Option<Child>, position: LogPosition) {
        match child.filter(|child| matches!(child.kind, FileKind::Directory | FileKind::Symlink)) {
            Some(child) => _ = self.edges.insert(edge, CachedEdge { child, position }),
            None => _ = self.edges.remove(&edge),
        }
    }

    pub(super) fn find_symlink_target(&mut self, symlink: InodeId) -> Option<Bytes> {
        self.symlink_targets.get(&symlink)
    }

    pub(super) fn insert_symlink_target(&mut self, symlink: InodeId, target: Bytes) {
        self.symlink_targets.insert(symlink, target);
    }
}
