//! `namespace`: recounts links and walks parent pointers in the final state.
//!
//! The scans show that the servers equal the model. This shows that both form a tree, even if they
//! share a misreading of the specification. It starts from a valid initial namespace, and so
//! examines only what changed.

use flushline_protocol::{Child, FileKind, Inode, InodeId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::describe::describe_inode;
use crate::model::ShardState;
use crate::rule::Findings;
use crate::workers::Workers;
use crate::{Actor, Rule, Step};

struct ShardCheck<'a> {
    state: &'a ShardState,
    states: &'a [&'a ShardState],
    end: Timestamp,
    /// Each is one name more or fewer for an inode of this shard.
    name_changes: Vec<(InodeId, i64)>,
    findings: Findings,
}

/// `states` is indexed by shard.
pub(crate) fn check_tree(states: &[&ShardState], end: Timestamp, workers: &Workers) -> Findings {
    let start_check = |&state| ShardCheck {
        state,
        states,
        end,
        name_changes: Vec::new(),
        findings: Findings::default(),
    };
    let mut checks: Vec<_> = states.iter().map(start_check).collect();
    let name_changes = workers.map_items(&mut checks, ShardCheck::check_directories);
    for change in name_changes.into_iter().flatten() {
        checks[usize::from(change.0.shard().0)].name_changes.push(change);
    }
    workers.map_items(&mut checks, |check| {
        check.check_name_counts();
        check.check_ancestors();
    });
    let mut findings = Findings::default();
    checks.into_iter().for_each(|check| findings.merge_findings(check.findings));
    findings
}

/// Returns the entries and the subdirectories that the attributes of a directory claim.
fn count_contents(inode: Option<Inode>) -> (i64, i64) {
    inode.map_or((0, 0), |Inode { attributes, .. }| {
        let subdirectory_count =
            if attributes.link_count == 0 { 0 } else { i64::from(attributes.link_count) - 2 };
        (attributes.size as i64, subdirectory_count)
    })
}

/// Returns how many entries refer to an inode, according to its link count.
fn count_names(inode: Option<Inode>) -> i64 {
    inode.map_or(0, |Inode { attributes, .. }| match attributes.kind {
        FileKind::Directory => i64::from(attributes.link_count > 0),
        _ => i64::from(attributes.link_count),
    })
}

impl ShardCheck<'_> {
    /// Returns the name changes that this shard's entries imply, for inodes of any shard.
    fn check_directories(&mut self) -> Vec<(InodeId, i64)> {
        let (state, mut name_changes) = (self.state, Vec::new());
        for (&directory, entries) in &state.entries {
            let mut expected = count_contents(state.initial.get_inode(directory));
            for (name, &child) in entries {
                let initial = state.initial.get_entry(directory, name);
                for (child, change) in [(initial, -1), (child, 1)] {
                    let Some(Child { id, kind }) = child else { continue };
                    let is_directory = kind == FileKind::Directory;
                    expected = (expected.0 + change, expected.1 + change * i64::from(is_directory));
                    name_changes.push((id, change));
                    if is_directory && change > 0 && self.get_parent(id) != Some(directory) {
                        let text =
                            format!("is in {}, which is not its parent", describe_inode(directory));
                        self.report_inode(Rule::TreeShape, id, text);
                    }
                }
            }
            let actual = count_contents(state.get_inode(directory));
            if actual != expected {
                let text =
                    format!("has {expected:?} entries and subdirectories, but counts {actual:?}");
                self.report_inode(Rule::LinkCount, directory, text);
            }
        }
        name_changes
    }

    fn check_name_counts(&mut self) {
        let state = self.state;
        let mut changes: FxHashMap<_, _> = state.inodes.keys().map(|&id| (id, 0)).collect();
        for &(id, change) in &self.name_changes {
            *changes.entry(id).or_default() += change;
        }
        for (id, change) in changes {
            let expected = count_names(state.initial.get_inode(id)) + change;
            let actual = count_names(state.get_inode(id));
            if actual != expected {
                let text = format!("has {expected} names, but its link count implies {actual}");
                self.report_inode(Rule::LinkCount, id, text);
            }
        }
    }

    fn check_ancestors(&mut self) {
        let mut connected = FxHashSet::from_iter([InodeId::ROOT]);
        let mut path = FxHashSet::default();
        for (&directory, _) in self.state.parents.iter().filter(|(_, parent)| parent.is_some()) {
            let mut ancestors = std::iter::successors(Some(directory), |&id| self.get_parent(id));
            let last = ancestors.find(|id| connected.contains(id) || !path.insert(*id));
            if last.is_none_or(|id| !connected.contains(&id)) {
                self.report_inode(Rule::TreeShape, directory, "is not below the root".into());
            }
            connected.extend(path.drain());
        }
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        self.states[usize::from(directory.shard().0)].get_parent(directory)
    }

    fn report_inode(&mut self, rule: Rule, id: InodeId, predicate: String) {
        self.findings.report_violation(rule, self.end, id.shard(), || {
            let text = format!("{} {predicate}", describe_inode(id));
            let message = format!("in the final namespace, {text}");
            (message, vec![Step::new(self.end, Actor::Shard(id.shard()), text)])
        });
    }
}
