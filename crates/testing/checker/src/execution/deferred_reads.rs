//! The results that slow reads may return, kept so that the model need not wait for their positions.
//!
//! A deferred call is evaluated again after each mutation that changes what it observed. Equal calls
//! share their results, so many waiters on one directory cost as much as one.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use flushline_history::Completion;
use flushline_protocol::{Credentials, Lsn, Operation, RequestId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use super::page_changes::{PageChange, undo_page_changes};
use super::results::{Mismatch, compare_replies, evaluate_request};
use super::shard_model::{Execution, ShardModel};
use crate::Rule;
use crate::model::{Footprint, Object};
use crate::request::Request;

/// The mutation with which a version starts.
#[derive(Clone, Copy, Default)]
struct Writer {
    id: RequestId,
    prepare: Option<Lsn>,
    provisional: Option<Timestamp>,
}

enum Expected {
    Whole(Box<Completion>),
    /// The page of a stripe, which differs from that of the next version by this change.
    Preceding(PageChange),
}

struct Version {
    lsn: Lsn,
    writer: Writer,
    expected: Expected,
    footprint: Footprint,
}

struct DeferredCall {
    request: Request,
    /// The pending reads, each with the lowest LSN that it may return.
    readers: BTreeSet<(Lsn, RequestId)>,
    versions: VecDeque<Version>,
}

/// A call is named by the id of its first reader.
#[derive(Default)]
pub(super) struct DeferredReads {
    ids: FxHashMap<Box<(Credentials, Operation)>, RequestId>,
    calls: FxHashMap<RequestId, Box<DeferredCall>>,
    /// The calls that observe each object. `None` stands for the whole shard, which statfs observes.
    observers: FxHashMap<Option<Object>, FxHashSet<RequestId>>,
}

fn to_key(request: &Request) -> (Credentials, Operation) {
    (request.call.caller.clone(), request.call.operation.clone())
}

impl DeferredCall {
    fn get_footprint(&self) -> &Footprint {
        &self.versions.back().expect("a call is evaluated when it is deferred").footprint
    }

    fn build_expected(&self, index: usize) -> Cow<'_, Completion> {
        let mut changes = Vec::new();
        for version in self.versions.range(index..) {
            match &version.expected {
                Expected::Preceding(change) => changes.push(change),
                Expected::Whole(whole) if changes.is_empty() => return Cow::Borrowed(whole),
                Expected::Whole(whole) => return Cow::Owned(undo_page_changes(whole, &changes)),
            }
        }
        unreachable!("the last version is whole")
    }

    fn list_observed(&self) -> impl Iterator<Item = Option<Object>> {
        let reads = &self.get_footprint().reads;
        let is_statfs = matches!(self.request.call.operation, Operation::Statfs { .. });
        reads.iter().copied().map(Some).chain(is_statfs.then_some(None))
    }
}

impl DeferredReads {
    /// The model must not be beyond `bound`.
    pub fn add_reader(&mut self, request: &Request, bound: Lsn, model: &ShardModel) {
        let id = *self.ids.entry(to_key(request).into()).or_insert(request.id);
        let call = self.calls.entry(id).or_insert_with(|| {
            Box::new(DeferredCall {
                request: request.clone(),
                readers: BTreeSet::new(),
                versions: VecDeque::with_capacity(1),
            })
        });
        call.readers.insert((bound, request.id));
        if id == request.id {
            self.add_version(id, Lsn(0), Writer::default(), model);
        }
    }

    /// No mutation may lie between the two bounds.
    pub fn lower_bound(&mut self, request: &Request, old_bound: Lsn, new_bound: Lsn) {
        let call = self.calls.get_mut(&self.ids[&to_key(request)]).expect("the call has a reader");
        call.readers.remove(&(old_bound, request.id));
        call.readers.insert((new_bound, request.id));
    }

    pub fn remove_reader(&mut self, request: &Request, bound: Lsn) {
        let key = to_key(request);
        let id = self.ids[&key];
        let call = self.calls.get_mut(&id).expect("the call has a reader");
        call.readers.remove(&(bound, request.id));
        if let Some(&(lowest, _)) = call.readers.first() {
            call.versions
                .drain(..call.versions.partition_point(|version| version.lsn <= lowest) - 1);
        } else {
            self.remove_observer(id);
            self.calls.remove(&id);
            self.ids.remove(&key);
        }
    }

    /// Returns the calls whose results the mutation with `footprint` may change.
    pub fn list_affected_calls(&self, footprint: &Footprint) -> FxHashSet<RequestId> {
        let objects = footprint.list_writes().map(Some).chain([None]);
        let observers = objects.take_while(|_| !self.calls.is_empty()).filter_map(|object| {
            Some(self.observers.get(&object)?.iter().map(move |&id| (object, id)))
        });
        let is_affected = |(object, id): &(Option<Object>, RequestId)| match (
            object,
            &self.calls[id].get_footprint().page,
        ) {
            (Some(Object::Contents(_)), Some(page)) => {
                footprint.effects.iter().any(|effect| page.is_changed_by(effect))
            }
            _ => true,
        };
        observers.flatten().filter(is_affected).map(|(_, id)| id).collect()
    }

    /// `model` includes `execution`, which its client's reads after `provisional` must observe.
    pub fn update_calls(
        &mut self,
        ids: FxHashSet<RequestId>,
        execution: &Execution,
        provisional: Option<Timestamp>,
        model: &ShardModel,
    ) {
        let Execution { entry, prepare, request, .. } = execution;
        for id in ids {
            let writer = Writer { id: request.id, prepare: *prepare, provisional };
            self.add_version(id, entry.position.lsn, writer, model);
        }
    }

    fn add_version(&mut self, id: RequestId, lsn: Lsn, writer: Writer, model: &ShardModel) {
        let call = self.calls.get_mut(&id).expect("the call is deferred");
        let mut footprint = Footprint::default();
        // No reply is right for a read that needs another shard.
        let expected = evaluate_request(model, &[], &call.request, false, &mut footprint)
            .unwrap_or(Completion::Lost);
        if let Some(previous) = call.versions.back_mut()
            && let Expected::Whole(whole) = &previous.expected
            && let Some(change) = PageChange::compare_pages(whole, &expected)
        {
            previous.expected = Expected::Preceding(change);
        }
        let expected = Expected::Whole(expected.into());
        let previous = call.versions.back().map(|version| &version.footprint.reads);
        let (is_first, has_same_objects) = (previous.is_none(), previous == Some(&footprint.reads));
        let version = Version { lsn, writer, expected, footprint };
        if has_same_objects {
            return call.versions.push_back(version);
        }
        if !is_first {
            self.remove_observer(id);
        }
        let call = self.calls.get_mut(&id).expect("the call is deferred");
        call.versions.push_back(version);
        for object in call.list_observed() {
            self.observers.entry(object).or_default().insert(id);
        }
    }

    fn remove_observer(&mut self, id: RequestId) {
        for object in self.calls[&id].list_observed() {
            if self.observers.get_mut(&object).is_some_and(|ids| ids.remove(&id) && ids.is_empty())
            {
                self.observers.remove(&object);
            }
        }
    }

    /// Checks a reader that returned the state at `lsn`, and returns its outcome and what it observed.
    pub fn check_reader(
        &self,
        request: &Request,
        lsn: Lsn,
    ) -> Result<(Cow<'_, Completion>, &Footprint), Mismatch> {
        let call = &self.calls[&self.ids[&to_key(request)]];
        let versions = &call.versions;
        let next_index = versions.partition_point(|version| version.lsn <= lsn);
        let (expected, footprint) =
            (call.build_expected(next_index - 1), &versions[next_index - 1].footprint);
        compare_replies(request, &expected)?;
        // A statfs waits for no mutation.
        for later in versions.range(next_index..).take_while(|_| !footprint.reads.is_empty()) {
            let Writer { id, prepare, provisional } = later.writer;
            if prepare.is_some_and(|prepare| prepare <= lsn) {
                let predicate =
                    format!("conflicts with the transaction of {id}, which was in doubt");
                return Err(Mismatch::new(Rule::InDoubtConflict, request, predicate));
            }
            if id.client == request.id.client
                && provisional.is_some_and(|time| time < request.invoked)
            {
                let predicate = format!("does not observe its client's earlier provisional {id}");
                return Err(Mismatch::new(Rule::ClientOrder, request, predicate));
            }
            // The next writer changed what this version observes, which `request` may not have.
            if (&later.footprint.reads, &later.footprint.page)
                != (&footprint.reads, &footprint.page)
            {
                break;
            }
        }
        Ok((expected, footprint))
    }
}
