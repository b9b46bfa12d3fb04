use std::collections::BTreeMap;
use std::fmt;

use flushline_protocol::{FileKind, InodeId, Name, ReplicaId, ShardId};

use crate::verification::{VerificationError, Verifications, VerifiedReplica};

use super::ClusterError;

/// A report lists at most this many problems.
pub const MAX_PROBLEMS: usize = 100;

#[derive(Debug, Default)]
pub struct Report {
    pub directory_count: u64,
    /// Inodes of every other kind.
    pub file_count: u64,
    pub entry_count: u64,
    /// The inode records of each shard, with hidden stripes.
    pub inode_counts: Vec<u64>,
    pub problems: Vec<Problem>,
    /// Why the namespace could not be scanned.
    pub scan_error: Option<ClusterError>,
    /// Whether more problems exist.
    pub is_truncated: bool,
    pub replicas: Verifications,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Problem {
    pub inode: InodeId,
    pub defect: Defect,
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "inode {} (shard {}) {}", self.inode, self.inode.shard(), self.defect)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Defect {
    #[error("does not exist, but the entry {name:?} of directory {parent} refers to it")]
    DanglingEntry { parent: InodeId, name: Name, kind: FileKind },
    #[error("is an orphan: no entry refers to this {0}")]
    Orphan(FileKind),
    #[error("is the root, but is not a linked directory")]
    MissingRoot,
    #[error("is a {stored}, but an entry calls it a {referenced}")]
    Kind { stored: FileKind, referenced: FileKind },
    #[error("has link count {stored}; expected {expected}")]
    LinkCount { stored: u64, expected: u64 },
    #[error("has size {stored}; expected {expected}")]
    Size { stored: u64, expected: u64 },
    #[error("is a directory with {0} names")]
    DirectoryHardLink(u64),
    #[error("is not a linked directory, but has {0} entries")]
    StrayEntries(u64),
    #[error("has parent pointer {}; expected {}", format_pointer(*stored), format_pointer(*expected))]
    ParentPointer { stored: Option<InodeId>, expected: Option<InodeId> },
    #[error("is its own ancestor, so it is unreachable from the root")]
    Cycle,
    #[error("has a record on shard {0}, which is not its home shard")]
    WrongShard(ShardId),
    #[error("is a stripe of directory {directory}, but does not exist")]
    MissingStripe { directory: InodeId },
    #[error("is a stripe of {directory}, which is not a linked directory")]
    StrayStripe { directory: InodeId },
    #[error(
        "is a stripe of directory {directory}, but differs from it in kind, mode, owner, ACLs or project"
    )]
    DifferingStripe { directory: InodeId },
    #[error("is a hidden stripe, but an entry refers to it")]
    ReferencedStripe,
    #[error("has the entry {0:?}, which belongs to another stripe")]
    WrongStripe(Name),
}

fn format_pointer(parent: Option<InodeId>) -> String {
    parent.map_or("none".to_owned(), |parent| parent.to_string())
}

impl Report {
    /// Whether no damage was found, or all of it is repaired.
    pub fn is_clean(&self) -> bool {
        self.problems.is_empty()
            && !self.has_unrepaired_replica()
            && self.list_differing_replicas().is_empty()
    }

    pub fn is_conclusive(&self) -> bool {
        self.scan_error.is_none() && self.is_every_replica_verified()
    }

    fn is_every_replica_verified(&self) -> bool {
        self.replicas.values().all(Result::is_ok)
    }

    pub(super) fn truncate_problems(&mut self, max_count: usize) {
        self.is_truncated |= self.problems.len() > max_count;
        self.problems.truncate(max_count);
    }

    /// The namespace is then not checked, because its scan could wait for the repair.
    pub(super) fn has_unrepaired_replica(&self) -> bool {
        self.replicas.values().any(|result| matches!(result, Err(VerificationError::Damaged(_))))
    }

    /// Returns pairs of replicas of one shard that have different records at the same position.
    fn list_differing_replicas(&self) -> Vec<(ReplicaId, ReplicaId)> {
        let mut first_by_position = BTreeMap::new();
        let pairs = self.replicas.iter().filter_map(|(&replica, result)| {
            let state = result.as_ref().ok()?.state;
            let (first, digest) = *first_by_position
                .entry((replica.shard, state.applied))
                .or_insert((replica, state.digest));
            (digest != state.digest).then_some((first, replica))
        });
        pairs.collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (replica, result) in &self.replicas {
            match result {
                Ok(VerifiedReplica { repaired_count: 0, .. }) => {}
                Ok(VerifiedReplica { repaired_count, .. }) => writeln!(
                    formatter,
                    "{replica} has repaired {repaired_count} key ranges or structures"
                )?,
                Err(error) => writeln!(formatter, "{replica} {error}")?,
            }
        }
        for (first, second) in self.list_differing_replicas() {
            writeln!(
                formatter,
                "{first} and {second} have different records at the same position"
            )?;
        }
        if self.has_unrepaired_replica() {
            writeln!(formatter, "`flushline cluster discard-damage --shard N` names what is lost")?;
            return writeln!(formatter, "damaged: the namespace was not checked");
        }
        for problem in &self.problems {
            writeln!(formatter, "{problem}")?;
        }
        if self.is_truncated {
            writeln!(formatter, "only the first {MAX_PROBLEMS} problems are listed")?;
        }
        let Self { directory_count, file_count, entry_count, .. } = self;
        let verdict = match (self.is_clean(), self.is_conclusive()) {
            (false, _) => "damaged",
            (true, false) => "inconclusive",
            (true, true) => "clean",
        };
        if let Some(error) = &self.scan_error {
            return writeln!(formatter, "{verdict}: {error}");
        }
        writeln!(
            formatter,
            "{verdict}: {directory_count} directories, {file_count} files, {entry_count} entries"
        )
    }
}
