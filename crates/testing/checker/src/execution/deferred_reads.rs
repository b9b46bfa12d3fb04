//! The results that slow reads may return, kept so that the model need not wait for their positions.
//!
//! A deferred call is evaluated again after each mutation that changes what it observed. Equal calls
//! share their results, so many waiters on one directory cost as much as one.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use flushline_history::Completion;
use flushline_protocol::{
    Call, Credentials, InodeId, Lsn, MAX_GROUP_COUNT, Name, Operation, RequestId, Success,
    Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::page_changes::list_earlier_entries;
use super::page_index::PageIndex;
use super::results::{Mismatch, compare_replies, evaluate_request};
use super::searched_directories::{SearchedDirectories, find_searched_directory};
use super::shard_model::{Execution, ShardModel};
use crate::Rule;
use crate::model::{Effect, Footprint, Object, ShardState, is_stripe};
use crate::request::Request;

/// A mutation that changed what a deferred call observes.
#[derive(Clone, Copy, Default)]
pub(super) struct Writer {
    pub lsn: Lsn,
    id: RequestId,
    prepare: Option<Lsn>,
    provisional: Option<Timestamp>,
}

impl Writer {
    /// Checks that `request` may return the state at `lsn`, which precedes this mutation.
    fn check_earlier_read(&self, request: &Request, lsn: Lsn) -> Result<(), Mismatch> {
        let Self { id, prepare, provisional, .. } = *self;
        if prepare.is_some_and(|prepare| prepare <= lsn) {
            let predicate = format!("conflicts with the transaction of {id}, which was in doubt");
            return Err(Mismatch::new(Rule::InDoubtConflict, request, predicate));
        }
        if id.client == request.id.client && provisional.is_some_and(|time| time < request.invoked)
        {
            let predicate = format!("does not observe its client's earlier provisional {id}");
            return Err(Mismatch::new(Rule::ClientOrder, request, predicate));
        }
        Ok(())
    }
}

struct Version {
    writer: Writer,
    expected: Completion,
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
    directories: SearchedDirectories,
    pages: PageIndex,
    /// The calls that observe each other object. `None` stands for the whole shard, which statfs observes.
    observers: FxHashMap<Option<Object>, FxHashSet<RequestId>>,
}

fn to_key(request: &Request) -> (Credentials, Operation) {
    let Call { caller, operation, .. } = &request.call;
    // A getattr of a directory has a version for each of its mutations, and all valid callers share them.
    let is_shared =
        matches!(operation, Operation::Getattr { .. }) && caller.groups.len() <= MAX_GROUP_COUNT;
    (if is_shared { Credentials::default() } else { caller.clone() }, operation.clone())
}

impl DeferredCall {
    fn get_footprint(&self) -> &Footprint {
        &self.versions.back().expect("a call is evaluated when it is deferred").footprint
    }

    fn find_directory(&self) -> Option<InodeId> {
        find_searched_directory(&self.request.call.operation, self.get_footprint())
    }

    /// Returns the key and the cursor for the [`PageIndex`], which has no page of a stripe.
    fn find_page(&self) -> Option<((InodeId, u32), Option<Name>)> {
        let Operation::Readdir { after, limit, .. } = &self.request.call.operation else {
            return None;
        };
        let directory = self.find_directory().filter(|_| self.get_footprint().page.is_some())?;
        (!is_stripe(directory)).then(|| ((directory, *limit), after.clone()))
    }

    /// Omits what `find_directory` and `find_page` cover.
    fn list_observed(&self) -> impl Iterator<Item = Option<Object>> {
        let Footprint { reads, page, .. } = self.get_footprint();
        let start =
            if page.is_some() { reads.len() } else { self.find_directory().is_some().into() };
        let reads = &reads[start..];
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
            self.add_version(id, Writer::default(), model);
        }
        if let Some(directory) = self.calls[&id].find_directory() {
            self.directories.add_reader(directory, (bound, request.id), id);
        }
    }

    /// No mutation may lie between the two bounds.
    pub fn lower_bound(&mut self, request: &Request, old_bound: Lsn, new_bound: Lsn) {
        let id = self.ids[&to_key(request)];
        let call = self.calls.get_mut(&id).expect("the call has a reader");
        call.readers.remove(&(old_bound, request.id));
        call.readers.insert((new_bound, request.id));
        if let Some(directory) = call.find_directory().filter(|_| new_bound != old_bound) {
            self.directories.add_reader(directory, (new_bound, request.id), id);
            self.directories.remove_reader(directory, (old_bound, request.id));
        }
    }

    pub fn remove_reader(&mut self, request: &Request, bound: Lsn) {
        let key = to_key(request);
        let id = self.ids[&key];
        let call = self.calls.get_mut(&id).expect("the call has a reader");
        call.readers.remove(&(bound, request.id));
        if let Some(directory) = call.find_directory() {
            self.directories.remove_reader(directory, (bound, request.id));
        }
        if let Some(&(lowest, _)) = call.readers.first() {
            call.versions
                .drain(..call.versions.partition_point(|version| version.writer.lsn <= lowest) - 1);
        } else {
            self.remove_observer(id);
            self.calls.remove(&id);
            self.ids.remove(&key);
        }
    }

    /// Returns the calls whose results the mutation with `footprint` may change. `state` must not
    /// include it yet.
    pub fn list_affected_calls(
        &self,
        footprint: &Footprint,
        state: &ShardState,
    ) -> FxHashSet<RequestId> {
        let mut ids = FxHashSet::default();
        if self.calls.is_empty() {
            return ids;
        }
        let objects = footprint.list_writes().map(Some).chain([None]);
        ids.extend(objects.filter_map(|object| self.observers.get(&object)).flatten());
        for effect in &footprint.effects {
            ids.extend(self.directories.list_affected_calls(effect, state));
            if let Effect::SetEntry { parent, name, .. } = effect {
                ids.extend(self.pages.list_calls(*parent, name, |id| {
                    let page = &self.calls[id].get_footprint().page;
                    page.as_ref().is_some_and(|page| page.is_changed_by(effect))
                }));
            }
        }
        ids
    }

    /// Call it before `state` includes the mutation with `footprint`, and then [`Self::update_calls`].
    pub fn record_old_entries(&mut self, footprint: &Footprint, state: &ShardState) {
        self.directories.record_old_entries(footprint, state);
    }

    /// `model` includes `execution`, which its client's reads after `provisional` must observe.
    pub fn update_calls(
        &mut self,
        ids: FxHashSet<RequestId>,
        execution: &Execution,
        provisional: Option<Timestamp>,
        model: &ShardModel,
    ) {
        let Execution { entry, prepare, request, writes } = execution;
        let writer =
            Writer { lsn: entry.position.lsn, id: request.id, prepare: *prepare, provisional };
        self.directories.add_writer(writes, writer);
        for id in ids {
            self.add_version(id, writer, model);
        }
    }

    fn add_version(&mut self, id: RequestId, writer: Writer, model: &ShardModel) {
        let call = self.calls.get_mut(&id).expect("the call is deferred");
        let mut footprint = Footprint::default();
        // No reply is right for a read that needs another shard.
        let expected = evaluate_request(model, &[], &call.request, false, &mut footprint)
            .unwrap_or(Completion::Lost);
        let previous = call.versions.back().map(|version| &version.footprint.reads);
        let (is_first, has_same_objects) = (previous.is_none(), previous == Some(&footprint.reads));
        let version = Version { writer, expected, footprint };
        if has_same_objects {
            return call.versions.push_back(version);
        }
        if !is_first {
            self.remove_observer(id);
        }
        let call = self.calls.get_mut(&id).expect("the call is deferred");
        call.versions.push_back(version);
        if let Some((key, after)) = call.find_page() {
            self.pages.insert_call(key, after, id);
        }
        for object in call.list_observed() {
            self.observers.entry(object).or_default().insert(id);
        }
    }

    fn remove_observer(&mut self, id: RequestId) {
        if let Some((key, after)) = self.calls[&id].find_page() {
            self.pages.remove_call(key, after, id);
        }
        for object in self.calls[&id].list_observed() {
            if self.observers.get_mut(&object).is_some_and(|ids| ids.remove(&id) && ids.is_empty())
            {
                self.observers.remove(&object);
            }
        }
    }

    /// Returns the page of `stripe` at `lsn`, if the listing `request` may precede its later changes.
    fn check_stripe_page(
        &self,
        request: &Request,
        stripe: InodeId,
        lsn: Lsn,
        state: &ShardState,
    ) -> Result<Completion, Mismatch> {
        let Operation::Readdir { ref after, limit, .. } = request.call.operation else {
            unreachable!("only a readdir has a page")
        };
        let (after, limit) = (after.as_ref(), limit as usize);
        let later = self.directories.list_later_changes(stripe, lsn);
        let (writers, changes): (Vec<_>, Vec<_>) =
            later.filter(|(_, (name, _))| Some(name) > after).unzip();
        let mut entries = list_earlier_entries(
            |count| state.list_entries(stripe, after, count),
            &changes,
            limit + 1,
        );
        for (writer, (name, _)) in writers.into_iter().zip(changes) {
            if entries.get(limit).is_none_or(|next| *name <= next.name) {
                Writer::check_earlier_read(writer, request, lsn)?;
            }
        }
        let is_last = entries.len() <= limit;
        entries.truncate(limit);
        let result = Ok(Success::Page { entries: entries.into(), is_last });
        Ok(Completion::Finished { position: Default::default(), result })
    }

    /// Checks a reader that returned the state at `lsn`, and returns its outcome and what it observed.
    pub fn check_reader(
        &self,
        request: &Request,
        lsn: Lsn,
        state: &ShardState,
    ) -> Result<(Cow<'_, Completion>, &Footprint), Mismatch> {
        let call = &self.calls[&self.ids[&to_key(request)]];
        let versions = &call.versions;
        let next_index = versions.partition_point(|version| version.writer.lsn <= lsn);
        let Version { expected, footprint, .. } = &versions[next_index - 1];
        let stripe = call.find_directory().filter(|id| is_stripe(*id) && footprint.page.is_some());
        let expected = match stripe {
            Some(stripe) => Cow::Owned(self.check_stripe_page(request, stripe, lsn, state)?),
            None => Cow::Borrowed(expected),
        };
        compare_replies(request, &expected)?;
        let mut end = Lsn(u64::MAX);
        // A statfs waits for no mutation.
        for later in versions.range(next_index..).take_while(|_| !footprint.reads.is_empty()) {
            later.writer.check_earlier_read(request, lsn)?;
            // The next writer changed what this version observes, which `request` may not have.
            if (&later.footprint.reads, &later.footprint.page)
                != (&footprint.reads, &footprint.page)
            {
                end = later.writer.lsn;
                break;
            }
        }
        if let Some(directory) = call.find_directory() {
            let writers = self.directories.list_later_writers(directory, lsn);
            for writer in writers.take_while(|writer| writer.lsn < end) {
                writer.check_earlier_read(request, lsn)?;
            }
        }
        Ok((expected, footprint))
    }
}
