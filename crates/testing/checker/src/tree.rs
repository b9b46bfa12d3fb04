//! `namespace`: recounts links and walks parent pointers in the final state.
//!
//! The scans show that the servers equal the model. This shows that both form a tree, even if they
//! share a misreading of the specification. It starts from a valid initial namespace, and so
//! examines only what changed.

use std::num::Wrapping;

use flushline_protocol::{Child, FileKind, InodeId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::describe::describe_inode;
use crate::exchange::{Exchange, Scope};
use crate::model::{ShardState, count_contents, count_names};
use crate::rule::Findings;
use crate::workers::Workers;
use crate::{Actor, Rule, Step};

/// A fact or a question for the shard of an inode.
#[derive(Serialize, Deserialize)]
enum Message {
    /// The inode has one name more or fewer.
    NameChanged(i64),
    /// The directory has an entry in this stripe.
    ListedIn(InodeId),
    /// This subdirectory awaits `Connected`.
    ChildWaits(InodeId),
    /// The directory is below the root.
    Connected,
}

struct ShardCheck<'a> {
    state: &'a ShardState,
    end: Timestamp,
    inbox: Vec<(InodeId, Message)>,
    outbox: Vec<(InodeId, Message)>,
    name_changes: FxHashMap<InodeId, i64>,
    connected: FxHashSet<InodeId>,
    /// The directories that have asked their parents, with the subdirectories that wait for them.
    waiting: FxHashMap<InodeId, Vec<InodeId>>,
    /// Each has the predicate of its message.
    defects: Vec<(InodeId, Rule, String)>,
}

/// `states` are those of this node, in the order of their shards.
pub(crate) fn check_tree(
    states: &[&ShardState],
    end: Timestamp,
    exchange: &Exchange,
    workers: &Workers,
) -> Findings {
    let start_check = |&state| {
        let (inbox, outbox, name_changes, waiting, defects) = Default::default();
        let connected = FxHashSet::from_iter([InodeId::ROOT]);
        ShardCheck { state, end, inbox, outbox, name_changes, connected, waiting, defects }
    };
    let mut checks: Vec<_> = states.iter().map(start_check).collect();
    let balances = Vec::from_iter(states.iter().map(|state| Some(state.digest?.balance)));
    let balances = exchange.broadcast_messages(Scope::Shards, &balances).into_iter();
    let needs_recount = balances.sum::<Option<Wrapping<u64>>>() != Some(Wrapping(0));
    workers.map_items(&mut checks, |check| {
        check.ask_written_parents();
        if needs_recount {
            check.check_directories();
        }
    });
    while let Some(received) = exchange.send_to_shards(
        checks
            .iter_mut()
            .flat_map(|check| check.outbox.drain(..))
            .map(|message| (message.0.shard(), message)),
    ) {
        for (shard, message) in received {
            checks[states.partition_point(|state| state.shard < shard)].inbox.push(message);
        }
        workers.map_items(&mut checks, ShardCheck::handle_inbox);
    }
    workers.map_items(&mut checks, |check| {
        if needs_recount {
            check.check_name_counts();
        }
        for directory in std::mem::take(&mut check.waiting).into_keys() {
            check.report_inode(Rule::TreeShape, directory, "is not below the root".into());
        }
    });
    let mut findings = Findings::default();
    checks.into_iter().for_each(|check| findings.merge_findings(check.build_findings()));
    findings
}

impl ShardCheck<'_> {
    fn ask_written_parents(&mut self) {
        let state = self.state;
        for directory in
            state.iterate_written_parents().filter(|&id| state.get_parent(id).is_some())
        {
            self.ask_parent(directory);
        }
    }

    fn check_directories(&mut self) {
        let (state, mut contents) = (self.state, FxHashMap::default());
        for (directory, name, child) in state.iterate_written_entries() {
            let initial_child = state.initial.get_entry(directory, &name);
            // The tombstone of a cold entry, which the next spill would remove.
            if initial_child.is_none() && child.is_none() {
                continue;
            }
            let count_initial =
                || state.initial.get_inode(directory).as_ref().map_or((0, 0), count_contents);
            let expected = contents.entry(directory).or_insert_with(count_initial);
            for (child, change) in [(initial_child, -1), (child, 1)] {
                let Some(Child { id, kind }) = child else { continue };
                let is_directory = kind == FileKind::Directory;
                *expected = (expected.0 + change, expected.1 + change * i64::from(is_directory));
                self.send_message(id, Message::NameChanged(change));
                if is_directory && change > 0 {
                    self.send_message(id, Message::ListedIn(directory));
                }
            }
        }
        for (directory, expected) in contents {
            let actual = state.get_inode(directory).as_ref().map_or((0, 0), count_contents);
            if actual != expected {
                let text =
                    format!("has {expected:?} entries and subdirectories, but counts {actual:?}");
                self.report_inode(Rule::LinkCount, directory, text);
            }
        }
    }

    fn send_message(&mut self, id: InodeId, message: Message) {
        if id.shard() == self.state.shard {
            self.handle_message(id, message);
        } else {
            self.outbox.push((id, message));
        }
    }

    fn handle_inbox(&mut self) {
        std::mem::take(&mut self.inbox)
            .into_iter()
            .for_each(|(id, it)| self.handle_message(id, it));
    }

    fn handle_message(&mut self, id: InodeId, message: Message) {
        match message {
            Message::NameChanged(change) => *self.name_changes.entry(id).or_default() += change,
            Message::ListedIn(stripe) => {
                if self.state.get_parent(id) != Some(stripe.to_directory()) {
                    let text = format!("is in {}, which is not its parent", describe_inode(stripe));
                    self.report_inode(Rule::TreeShape, id, text);
                }
            }
            Message::ChildWaits(child) if self.connected.contains(&id) => {
                self.outbox.push((child, Message::Connected))
            }
            Message::ChildWaits(child) => self.ask_parent(id).push(child),
            Message::Connected => {
                self.connected.insert(id);
                let children = self.waiting.remove(&id).into_iter().flatten();
                self.outbox.extend(children.map(|child| (child, Message::Connected)));
            }
        }
    }

    /// Asks only once. Returns the subdirectories that wait for `directory`.
    fn ask_parent(&mut self, directory: InodeId) -> &mut Vec<InodeId> {
        self.waiting.entry(directory).or_insert_with(|| {
            let parent = self.state.get_parent(directory);
            self.outbox.extend(parent.map(|parent| (parent, Message::ChildWaits(directory))));
            Vec::new()
        })
    }

    fn check_name_counts(&mut self) {
        let state = self.state;
        let mut changes = std::mem::take(&mut self.name_changes);
        state.iterate_written_inodes().for_each(|id| _ = changes.entry(id).or_default());
        for (id, change) in changes {
            let expected = state.initial.get_inode(id).as_ref().map_or(0, count_names) + change;
            let actual = state.get_inode(id).as_ref().map_or(0, count_names);
            if actual != expected {
                let text = format!("has {expected} names, but its link count implies {actual}");
                self.report_inode(Rule::LinkCount, id, text);
            }
        }
    }

    fn report_inode(&mut self, rule: Rule, id: InodeId, predicate: String) {
        self.defects.push((id, rule, predicate));
    }

    fn build_findings(mut self) -> Findings {
        // The first violation must not depend on which records are cold.
        self.defects.sort_unstable();
        let mut findings = Findings::default();
        for (id, rule, predicate) in self.defects {
            findings.report_violation(rule, self.end, id.shard(), || {
                let text = format!("{} {predicate}", describe_inode(id));
                let message = format!("in the final namespace, {text}");
                (message, vec![Step::new(self.end, Actor::Shard(id.shard()), text)])
            });
        }
        findings
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flushline_dataset::{Dataset, NamespaceConfig};
    use flushline_protocol::{DirectoryEntry, Name, ShardId};

    use super::*;
    use crate::model::Effect;
    use crate::spill::{SpillConfig, SpillContext};

    fn build_state() -> ShardState {
        let dataset = Dataset::new(&NamespaceConfig::with_files(10), 1, 0);
        ShardState::new(ShardId(0), Arc::new(dataset), SpillContext::new(SpillConfig::new(None)))
    }

    /// No history can make the model damage its own state, so these tests apply effects directly.
    /// `build_effects` receives a subdirectory of the root.
    fn list_messages(build_effects: fn(DirectoryEntry) -> Vec<Effect>) -> Vec<String> {
        let mut state = build_state();
        state.digest = Some(Default::default());
        let entry = state.list_entries(InodeId::ROOT, None, 1).remove(0);
        build_effects(entry).into_iter().for_each(|effect| state.apply_effect(effect));
        let hot = check_tree(&[&state], Timestamp(0), &Exchange::default(), &Workers::default())
            .take_violations();
        state.spill_records();
        state.digest = None;
        let cold = check_tree(&[&state], Timestamp(0), &Exchange::default(), &Workers::default())
            .take_violations();
        assert_eq!(cold, hot);
        hot.into_iter().map(|violation| violation.message).collect()
    }

    /// Adds or removes the subdirectory `entry`, with the matching update of `parent`.
    fn change_entry(parent: InodeId, entry: &DirectoryEntry, change: i32) -> Vec<Effect> {
        let (name, child) = (entry.name.clone(), (change > 0).then_some(entry.child));
        let (time, size_change) = (Default::default(), change.into());
        vec![
            Effect::SetEntry { parent, name, child },
            Effect::UpdateContents {
                directory: parent,
                time,
                size_change,
                link_change: change,
                keeps_mtime: false,
            },
        ]
    }

    #[track_caller]
    fn assert_reported(expected: &str, build_effects: fn(DirectoryEntry) -> Vec<Effect>) {
        let messages = list_messages(build_effects);
        assert!(messages.len() == 1 && messages[0].contains(expected), "{messages:?}");
    }

    #[test]
    fn directory_without_a_name_is_reported() {
        assert_reported("has 0 names", |entry| change_entry(InodeId::ROOT, &entry, -1));
    }

    #[test]
    fn wrong_parent_pointer_is_reported() {
        assert_reported("which is not its parent", |entry| {
            let mut entries = build_state().list_entries(entry.child.id, None, 99).into_iter();
            let old = entries.find(|entry| entry.child.kind == FileKind::Directory).unwrap();
            let moved = DirectoryEntry { name: Name::new("moved").unwrap(), ..old };
            [change_entry(entry.child.id, &old, -1), change_entry(InodeId::ROOT, &moved, 1)]
                .concat()
        });
    }

    #[test]
    fn uncounted_removal_is_reported() {
        assert_reported("entries and subdirectories", |entry| {
            vec![Effect::SetEntry { parent: InodeId::ROOT, name: entry.name, child: None }]
        });
    }

    #[test]
    fn violations_do_not_depend_on_the_order_of_hot_records() {
        let messages = list_messages(|entry| {
            // A detached chain of parent pointers, and entries in directories that do not exist.
            let build_effects = |number| {
                let (id, name) = (InodeId(number), entry.name.clone());
                let child = Some(Child { id, kind: FileKind::File });
                [
                    Effect::SetParent { directory: id, parent: Some(InodeId(number + 1)) },
                    Effect::SetEntry { parent: id, name, child },
                ]
            };
            (5000..5040).flat_map(build_effects).collect()
        });
        let first = describe_inode(InodeId(5000));
        assert_eq!(messages.len(), 2);
        assert!(messages.iter().all(|message| message.contains(&first)), "{messages:?}");
    }

    #[test]
    fn tombstone_of_a_cold_entry_does_not_change_the_violations() {
        let [expected, actual] = [false, true].map(|is_spilled| {
            let mut state = build_state();
            let (parent, name) = (InodeId::ROOT, Name::new("temporary").unwrap());
            let child = Some(Child { id: InodeId(5000), kind: FileKind::File });
            state.apply_effect(Effect::SetEntry { parent, name: name.clone(), child });
            if is_spilled {
                state.spill_records();
            }
            state.apply_effect(Effect::SetEntry { parent, name, child: None });
            let (directory, time) = (parent, Default::default());
            state.apply_effect(Effect::UpdateContents {
                directory,
                time,
                size_change: 1,
                link_change: 0,
                keeps_mtime: false,
            });
            check_tree(&[&state], Timestamp(0), &Exchange::default(), &Workers::default())
                .take_violations()
        });
        assert_eq!(actual, expected);
    }

    #[test]
    fn cycle_is_reported() {
        assert_reported("is not below the root", |entry| {
            let directory = entry.child.id;
            let pointer = vec![Effect::SetParent { directory, parent: Some(directory) }];
            [change_entry(InodeId::ROOT, &entry, -1), change_entry(directory, &entry, 1), pointer]
                .concat()
        });
    }
}
