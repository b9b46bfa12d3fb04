//! The results that POSIX allows for a call that overlaps changes of a small tree.
//!
//! Each field of each inode is a register, whose writes do not overlap. A directory moves only
//! between parents of one depth, so the registers are independent. Each step of a call may read any
//! value that its register could have had during the call.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub type NodeIndex = usize;

/// The possible parents of each directory. Directory `i` also holds the file `i + DIRECTORY_COUNT`.
const PARENTS: [&[NodeIndex]; 13] = [
    &[0],
    &[0],
    &[0],
    &[1, 2],
    &[2, 1],
    &[3, 4],
    &[4, 3],
    &[5],
    &[5],
    &[7, 8],
    &[8, 7],
    &[9, 10],
    &[10, 9],
];
pub const DIRECTORY_COUNT: usize = PARENTS.len();
pub const NODE_COUNT: usize = 2 * DIRECTORY_COUNT;
/// The root of the confined callers. No directory moves into or out of it.
pub const CHROOT: NodeIndex = 5;
pub const USERS: [usize; 2] = [1000, 1001];
/// The group of every inode, and a supplementary group of the second user.
pub const GROUP: u32 = 2000;
pub const READ: usize = 4;
pub const WRITE: usize = 2;
pub const EXECUTE: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Parent,
    Mode,
    Owner,
    Size,
}

impl Field {
    pub const ALL: [Self; 4] = [Self::Parent, Self::Mode, Self::Owner, Self::Size];

    /// Returns the values that this field of `node` can have, the initial one first.
    pub fn list_values(self, node: NodeIndex) -> Vec<usize> {
        match (self, node < DIRECTORY_COUNT) {
            (Self::Parent, true) => PARENTS[node].to_vec(),
            (Self::Parent, false) => vec![node - DIRECTORY_COUNT],
            (Self::Mode, true) => vec![0o777, 0o700, 0o751],
            (Self::Mode, false) => vec![0o664, 0o600, 0o406],
            (Self::Owner, _) => vec![0, USERS[0], USERS[1]],
            (Self::Size, true) => vec![0],
            (Self::Size, false) => (0..100).collect(),
        }
    }
}

pub fn is_below(node: NodeIndex, root: NodeIndex) -> bool {
    node == root || (node != 0 && is_below(Field::Parent.list_values(node)[0], root))
}

#[derive(Clone, Copy, Debug)]
pub enum Component {
    Parent,
    Child(NodeIndex),
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Stat(Field),
    Open(usize),
    Access(usize),
    Chdir,
    /// Returns the size of a file that is already open.
    SeekToEnd,
    SetXattr,
}

#[derive(Debug)]
pub struct Call {
    pub uid: usize,
    pub root: NodeIndex,
    pub start: NodeIndex,
    pub path: Vec<Component>,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Done,
    Reached(NodeIndex),
    Value(NodeIndex, usize),
    UnknownInode(u64),
    Failed(i32),
}

impl From<rustix::io::Errno> for Outcome {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Failed(errno.raw_os_error())
    }
}

#[derive(Debug)]
pub struct Write {
    pub value: usize,
    pub interval: Range<u64>,
}

/// The writes of each register, in order.
pub struct History(pub BTreeMap<(NodeIndex, Field), Vec<Write>>);

impl History {
    pub fn has_move_during(&self, interval: &Range<u64>) -> bool {
        (0..DIRECTORY_COUNT)
            .flat_map(|node| &self.0[&(node, Field::Parent)])
            .any(|write| write.interval.start < interval.end && interval.start < write.interval.end)
    }

    pub fn list_allowed_outcomes(&self, call: &Call, interval: &Range<u64>) -> BTreeSet<Outcome> {
        let mut walk = Walk { history: self, call, interval, outcomes: BTreeSet::new() };
        let mut nodes = BTreeSet::from([call.start]);
        for component in &call.path {
            nodes = nodes.into_iter().flat_map(|node| walk.take_step(node, *component)).collect();
        }
        nodes.into_iter().for_each(|node| walk.apply_action(node));
        walk.outcomes
    }
}

struct Walk<'a> {
    history: &'a History,
    call: &'a Call,
    interval: &'a Range<u64>,
    outcomes: BTreeSet<Outcome>,
}

impl Walk<'_> {
    fn read_values(&self, node: NodeIndex, field: Field) -> Vec<usize> {
        let writes = &self.history.0[&(node, field)];
        let completed_count =
            writes.partition_point(|write| write.interval.end < self.interval.start);
        let started_count =
            writes.partition_point(|write| write.interval.start < self.interval.end);
        writes[completed_count - 1..started_count].iter().map(|write| write.value).collect()
    }

    /// Adds `EACCES` if the check can fail, and returns whether it can succeed.
    fn check_access(&mut self, node: NodeIndex, bits: usize) -> bool {
        let (uid, mut can_succeed) = (self.call.uid, false);
        for owner in self.read_values(node, Field::Owner) {
            let shift = if uid == owner { 6 } else { 3 * usize::from(uid == USERS[1]) };
            for mode in self.read_values(node, Field::Mode) {
                if uid == 0 || (mode >> shift) & bits == bits {
                    can_succeed = true;
                } else {
                    self.outcomes.insert(rustix::io::Errno::ACCESS.into());
                }
            }
        }
        can_succeed
    }

    fn take_step(&mut self, directory: NodeIndex, component: Component) -> Vec<NodeIndex> {
        if !self.check_access(directory, EXECUTE) {
            return Vec::new();
        }
        match component {
            Component::Parent if directory == self.call.root => vec![directory],
            Component::Parent => self.read_values(directory, Field::Parent),
            Component::Child(child) => {
                let parents = self.read_values(child, Field::Parent);
                if parents.iter().any(|parent| *parent != directory) {
                    self.outcomes.insert(rustix::io::Errno::NOENT.into());
                }
                Vec::from_iter(parents.contains(&directory).then_some(child))
            }
        }
    }

    fn apply_action(&mut self, node: NodeIndex) {
        let read_field = |field| {
            Vec::from_iter(
                self.read_values(node, field).iter().map(|value| Outcome::Value(node, *value)),
            )
        };
        let (bits, outcomes) = match self.call.action {
            Action::Stat(field) => (0, read_field(field)),
            Action::SeekToEnd => (0, read_field(Field::Size)),
            Action::Open(bits) => (bits, vec![Outcome::Reached(node)]),
            Action::Chdir => (EXECUTE, vec![Outcome::Reached(node)]),
            Action::Access(bits) => (bits, vec![Outcome::Done]),
            Action::SetXattr => (WRITE, vec![Outcome::Done]),
        };
        if self.check_access(node, bits) {
            self.outcomes.extend(outcomes);
        }
    }
}
