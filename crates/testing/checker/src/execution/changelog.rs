//! Derives each shard's changelog from the model's effects, and compares the pages that consumers read with it.
//! `docs/spec/changelog.md` specifies both.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use flushline_protocol::{
    Attributes, Change, ChangelogEntry, ChangelogPage, ChangelogPosition, Child, FileTime, Inode,
    InodeId, InodeState, Lsn, Name, Operation, OperationKind, RequestId, ShardId, Success,
};

use super::results::Mismatch;
use super::transactions::guess::get_result;
use super::transactions::votes::Vote;
use crate::Rule;
use crate::audit::Entry;
use crate::model::{CompactInode, Effect, OverlayChanges, ShardState, StateView};
use crate::request::Request;

/// For a consumer that is further behind, only the later entries are compared.
const MAX_ENTRY_COUNT: usize = 1 << 19;

type Xattrs = Vec<(Bytes, Bytes)>;

/// What a changelog entry says about one object.
#[derive(Debug, PartialEq)]
enum Fact {
    Entry(Option<Child>),
    State(Attributes, Bytes),
    Deleted,
    /// Without the link count and the ctime, which the deletion may or may not have changed.
    Freed(Attributes),
}

/// An inode, or a name in a directory.
type FactKey = (InodeId, Option<Name>);

/// A changelog entry in a form that does not depend on the order or the repetition of its changes.
#[derive(Debug, Default, PartialEq)]
struct Summary {
    call: Option<RequestId>,
    predecessors: Vec<(ShardId, Lsn)>,
    facts: BTreeMap<FactKey, Fact>,
}

struct ExpectedEntry {
    position: ChangelogPosition,
    summary: Summary,
    /// Of each inode with a state, and whether the entry must list them.
    xattrs: Vec<(InodeId, Xattrs, bool)>,
}

/// The part of a transaction that is on other shards.
#[derive(Default)]
pub(super) struct ForeignPart<'a> {
    /// The prepares of a decision, or the decision of a resolution.
    pub predecessors: Vec<(ShardId, Lsn)>,
    /// Only a decision has these.
    pub effects: &'a [Effect],
    pub votes: &'a [Vote],
    pub is_resolution: bool,
}

#[derive(Default)]
pub(crate) struct ChangelogAudit {
    /// For each consumer, the LSNs at which its registration or an acknowledgement set its position. `None`
    /// ends its registration.
    positions: BTreeMap<Name, VecDeque<(Lsn, Option<ChangelogPosition>)>>,
    /// In the order of their positions.
    entries: VecDeque<ExpectedEntry>,
    /// No entry up to here is known.
    discarded_position: ChangelogPosition,
}

fn build_freed_fact(attributes: Attributes) -> Fact {
    Fact::Freed(Attributes { link_count: 0, ctime: FileTime(0), ..attributes })
}

fn summarize_entry(entry: &ChangelogEntry) -> Summary {
    let to_fact = |change: &Change| match change {
        Change::Entry { parent, name, child } => {
            ((*parent, Some(name.clone())), Fact::Entry(*child))
        }
        Change::Created(state) | Change::Updated(state) | Change::Contents(state) => {
            ((state.id, None), Fact::State(state.attributes, state.symlink_target.clone()))
        }
        Change::Deleted(id) => ((*id, None), Fact::Deleted),
        Change::Freed(state) => ((state.id, None), build_freed_fact(state.attributes)),
    };
    let mut predecessors =
        Vec::from_iter(entry.predecessors.iter().map(|&(shard, position)| (shard, position.lsn)));
    predecessors.sort_unstable();
    Summary {
        call: entry.call.map(|call| call.id),
        predecessors,
        facts: entry.changes.iter().map(to_fact).collect(),
    }
}

impl ExpectedEntry {
    fn add_inode(&mut self, fact: Fact, inode: Inode, previous: Option<CompactInode>) {
        let id = inode.attributes.id;
        let previous_xattrs =
            previous.map(|previous| previous.to_inode().xattrs).unwrap_or_default();
        self.summary.facts.insert((id, None), fact);
        let is_required = previous_xattrs != inode.xattrs;
        self.xattrs.push((id, inode.xattrs.into_iter().collect(), is_required));
    }

    fn add_state(&mut self, inode: Inode, previous: Option<CompactInode>) {
        self.add_inode(
            Fact::State(inode.attributes, inode.symlink_target.clone()),
            inode,
            previous,
        );
    }

    fn compare_entry(&self, actual: &ChangelogEntry) -> Result<(), String> {
        let summary = summarize_entry(actual);
        if summary != self.summary {
            return Err(format!("is {summary:?}, but the model gives {:?}", self.summary));
        }
        for (id, expected, is_required) in &self.xattrs {
            let listed = actual.changes.iter().rev().find_map(|change| match change {
                Change::Created(state)
                | Change::Updated(state)
                | Change::Contents(state)
                | Change::Freed(state) => {
                    let InodeState { attributes, xattrs, .. } = state;
                    xattrs.as_ref().filter(|_| attributes.id == *id)
                }
                Change::Entry { .. } | Change::Deleted(_) => None,
            });
            if listed.map_or(*is_required, |listed| listed != expected) {
                return Err(format!(
                    "gives inode {id} the xattrs {listed:?}, but the model gives {expected:?}"
                ));
            }
        }
        Ok(())
    }
}

impl ChangelogAudit {
    #[inline]
    pub fn has_consumers(&self) -> bool {
        !self.positions.is_empty()
    }

    /// Call it for each mutation that succeeded on this shard alone.
    #[inline]
    pub fn add_consumer_call(&mut self, entry: &Entry, operation: &Operation) {
        use Operation::{AcknowledgeChangelog, RegisterConsumer, UnregisterConsumer};
        let (RegisterConsumer { consumer, .. }
        | UnregisterConsumer { consumer, .. }
        | AcknowledgeChangelog { consumer, .. }) = operation
        else {
            return;
        };
        let positions = self.positions.entry(consumer.clone()).or_default();
        let current = positions.back().and_then(|(_, position)| *position);
        let next = match *operation {
            RegisterConsumer { .. } => current.or(Some(entry.position.into())),
            AcknowledgeChangelog { position, .. } => current.map(|current| current.max(position)),
            _ => None,
        };
        positions.push_back((entry.position.lsn, next));
    }

    /// `entry` is about to apply `effects` of `request` to `state`. Call it while [`Self::has_consumers`].
    pub(super) fn add_entry(
        &mut self,
        entry: &Entry,
        request: &Request,
        (effects, state): (&[Effect], &ShardState),
        foreign: ForeignPart,
    ) {
        let ForeignPart { mut predecessors, is_resolution, .. } = foreign;
        predecessors.sort_unstable();
        let has_call = !is_resolution
            && !matches!(entry.label, flushline_history::EntryLabel::HandleReclaimed { .. });
        let summary =
            Summary { call: has_call.then_some(request.id), predecessors, facts: BTreeMap::new() };
        let mut expected =
            ExpectedEntry { position: entry.position.into(), summary, xattrs: Vec::new() };
        let is_handle_call =
            matches!(request.call.operation.kind(), OperationKind::Open | OperationKind::Close);
        let mut changes = OverlayChanges::new(effects.len());
        effects.iter().for_each(|effect| changes.apply_effect(state, entry.position.lsn, effect));
        let next_state = changes.view_all(state);
        for effect in effects.iter().chain(foreign.effects) {
            let is_own = effect.shard() == state.shard;
            match *effect {
                Effect::SetEntry { parent, ref name, child } if !is_resolution => {
                    expected
                        .summary
                        .facts
                        .insert((parent.to_directory(), Some(name.clone())), Fact::Entry(child));
                }
                Effect::SetInode { id, inode: Some(ref inode) }
                    if !is_resolution && !is_handle_call =>
                {
                    let vote =
                        foreign.votes.iter().find(|vote| vote.shard == id.shard() && !is_own);
                    let previous = vote.map_or_else(
                        || state.get_compact_inode(id),
                        |vote| vote.to_excerpt().get_inode(id),
                    );
                    expected.add_state(inode.to_inode(), previous);
                }
                Effect::SetInode { id, inode: None } if id.stripe_index() == 0 => {
                    match state.get_compact_inode(id).filter(|_| is_own) {
                        Some(inode) => expected.add_inode(
                            build_freed_fact(*inode.get_attributes()),
                            inode.to_inode(),
                            None,
                        ),
                        None => _ = expected.summary.facts.insert((id, None), Fact::Deleted),
                    }
                }
                Effect::UpdateContents { directory, .. } if is_own => {
                    if let Some(inode) = next_state.get_inode(directory) {
                        expected.add_state(inode.to_inode(), Some(inode));
                    }
                }
                _ => {}
            }
        }
        if !expected.summary.facts.is_empty() || !expected.summary.predecessors.is_empty() {
            self.entries.push_back(expected);
        }
    }

    /// No further read precedes `lsn`.
    pub fn discard_through(&mut self, lsn: Lsn) {
        self.positions.retain(|_, positions| {
            positions
                .drain(..positions.partition_point(|change| change.0 <= lsn).saturating_sub(1));
            positions.iter().any(|(_, position)| position.is_some())
        });
        let needed = self.positions.values().flatten().filter_map(|(_, position)| *position).min();
        while self.entries.len() > MAX_ENTRY_COUNT
            || self
                .entries
                .front()
                .is_some_and(|entry| needed.is_none_or(|needed| entry.position <= needed))
        {
            self.discarded_position = self.entries.pop_front().expect("it is not empty").position;
        }
    }

    /// Checks the page that `request` has read on the state at `lsn`, if it is such a read.
    pub(super) fn check_reply(&self, request: &Request, lsn: Lsn) -> Result<(), Mismatch> {
        let (
            Operation::ReadChangelog { consumer, after, .. },
            Some(Ok(Success::ChangelogPage(page))),
        ) = (&request.call.operation, get_result(request))
        else {
            return Ok(());
        };
        let report = |rule, predicate| Mismatch::new(rule, request, predicate);
        if page.through > lsn.max(page.after.lsn) {
            let predicate = format!(
                "returned the changes through LSN {}, but only {lsn} was known to be saved",
                page.through
            );
            return Err(report(Rule::UnsavedChangelog, predicate));
        }
        // A restored shard has consumers whose registration is not in the history.
        let mut changes = self.positions.get(consumer).into_iter().flatten().rev();
        let Some(&(_, Some(acknowledged))) = changes.find(|change| change.0 <= lsn) else {
            return Ok(());
        };
        let start = acknowledged.max(*after);
        if page.after < start || (page.after > start && !page.has_gap) {
            let predicate = format!(
                "started after {:?} without a gap, but its consumer is at {start:?}",
                page.after
            );
            return Err(report(Rule::WrongChangelog, predicate));
        }
        self.compare_page(page).map_err(|predicate| report(Rule::WrongChangelog, predicate))
    }

    fn compare_page(&self, page: &ChangelogPage) -> Result<(), String> {
        let to_position = |lsn| ChangelogPosition { lsn, ..page.after };
        let start = page.after.max(self.discarded_position);
        let first_index = self.entries.partition_point(|entry| entry.position <= start);
        let mut expected_entries = self
            .entries
            .range(first_index..)
            .take_while(|entry| entry.position <= to_position(page.through))
            .peekable();
        let entries =
            page.decode_entries().map_err(|error| format!("returned a malformed page: {error}"))?;
        for (lsn, entry) in entries {
            let position = to_position(lsn);
            if page.after < position && position <= start {
                continue;
            }
            match expected_entries.next_if(|expected| expected.position == position) {
                Some(expected) => expected
                    .compare_entry(&entry)
                    .map_err(|text| format!("returned an entry at LSN {lsn} that {text}"))?,
                None if expected_entries
                    .peek()
                    .is_some_and(|expected| expected.position < position) =>
                {
                    break;
                }
                None => {
                    return Err(format!(
                        "returned {entry:?} at LSN {lsn}, where the model has no further change"
                    ));
                }
            }
        }
        expected_entries.next().map_or(Ok(()), |missing| {
            Err(format!("omitted the entry at LSN {}: {:?}", missing.position.lsn, missing.summary))
        })
    }
}
