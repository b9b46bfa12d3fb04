//! The lease part of a request: its acknowledgement and its grant.
//!
//! The grant for a read is independent of the reply, and never delays it. Whatever prevents a grant
//! costs the holder only a cache miss.

use flushline_faults::Mutant;
use flushline_lease::{CachedListing, ListingKey, WaitKey, Writer};
use flushline_protocol::{
    Effect, FileKind, InodeId, LeaseAction, LeaseGrant, LeaseObject, LeaseRecords, LeaseRequest,
    LogPosition, Lsn, MAX_PAGE_ENTRIES, Name, Operation, ReplyMode,
};
use flushline_store::ReadToken;

use super::LeaseManager;
use super::grant_builder::{GrantBuilder, GrantParts, InodeOptions};
use crate::attempt::Attempt;
use crate::gate::{Dependency, Message};
use crate::leader::scheduler::tasks::Task;
use crate::leader::wait::{Stop, TaskResult, Wait};

/// A grant that has run this often without finding its blocks in the cache is abandoned.
const MAX_GRANT_RUNS: u8 = 32;

/// A mutation with more effects, such as an import, keeps no lease.
const MAX_OWN_CHANGE_EFFECTS: usize = 16;

/// A listing that a grant includes.
enum Listing {
    Cached(ListingKey, CachedListing),
    /// With the fields `inodes` and `directory_size` of its [`CachedListing`].
    Built(ListingKey, GrantParts, Vec<InodeId>, u64),
}

impl Listing {
    fn has_inode(&self, id: InodeId) -> bool {
        match self {
            Self::Cached(_, cached) => cached.inodes.binary_search(&id).is_ok(),
            Self::Built(_, _, ids, _) => ids.binary_search(&id).is_ok(),
        }
    }
}

/// The flags of [`LeaseAction::Acquire`].
#[derive(Clone, Copy)]
struct ReadOptions {
    with_listing: bool,
    with_existence: bool,
}

impl GrantBuilder<'_> {
    /// Adds what `operation` observes, other than the objects of the listing that it returns.
    fn add_read(
        &mut self,
        operation: &Operation,
        read: ReadOptions,
    ) -> TaskResult<Option<Listing>> {
        let ReadOptions { with_listing, with_existence } = read;
        let options = InodeOptions { with_existence, with_parent: true, is_own_change: false };
        match *operation {
            Operation::Lookup { parent, ref name }
            | Operation::Traverse { parent, ref name, .. } => {
                self.add_lookup(parent.find_stripe(name), name, read)
            }
            Operation::Readdir { directory, ref after, limit } => {
                let limit =
                    if with_listing { MAX_PAGE_ENTRIES } else { limit.clamp(1, MAX_PAGE_ENTRIES) };
                let key = ListingKey { directory, after: after.clone(), limit, with_existence };
                Ok(self.add_listing(key, u64::MAX)?.ok())
            }
            Operation::LookupParent { directory: inode }
            | Operation::TraverseParent { directory: inode, .. }
            | Operation::Getattr { inode }
            | Operation::GetPermissions { inode }
            | Operation::GetAcls { inode }
            | Operation::Readlink { inode }
            | Operation::Getxattr { inode, .. }
            | Operation::Listxattr { inode } => self.add_inode(inode, options).map(|_| None),
            _ => Ok(None),
        }
    }

    fn add_lookup(
        &mut self,
        directory: InodeId,
        name: &Name,
        read: ReadOptions,
    ) -> TaskResult<Option<Listing>> {
        let ReadOptions { with_listing, with_existence } = read;
        let key = ListingKey { directory, after: None, limit: MAX_PAGE_ENTRIES, with_existence };
        // Otherwise each lookup of a file that gets no lease would repeat the listing.
        let listing = match with_listing && !self.table.has_recent_listing(self.holder, &key) {
            true => self.add_listing(key, MAX_PAGE_ENTRIES.into())?,
            false => {
                let options = InodeOptions { with_parent: true, ..InodeOptions::default() };
                Err(self.add_inode(directory, options)?.is_some_and(|it| it.with_contents))
            }
        };
        let child = match listing {
            Ok(_) => self.read_child(directory, name)?.0,
            Err(has_contents) => self.add_name(directory, name, has_contents)?,
        };
        let listing = listing.ok();
        if let Some(child) =
            child.filter(|it| !listing.as_ref().is_some_and(|all| all.has_inode(it.id)))
        {
            let options = InodeOptions { with_existence, with_parent: true, is_own_change: false };
            self.add_inode(child.id, options)?;
        }
        Ok(listing)
    }

    /// Must be the first addition. If the directory's contents get no lease, or it has more than
    /// `max_size` entries, it adds only the directory, and the error says whether with its contents.
    fn add_listing(&mut self, key: ListingKey, max_size: u64) -> TaskResult<Result<Listing, bool>> {
        if let Some(cached) = self.table.find_cached_listing(&key)
            && cached.directory_size <= max_size
            && !self.table.is_full()
        {
            return Ok(Ok(Listing::Cached(key, cached.clone())));
        }
        let options = InodeOptions {
            with_existence: key.with_existence,
            with_parent: true,
            is_own_change: false,
        };
        let directory = self.add_inode(key.directory, options)?.filter(|it| it.with_contents);
        let Some(directory) = directory.filter(|it| it.size <= max_size && !self.table.is_full())
        else {
            return Ok(Err(directory.is_some()));
        };
        let mut ids = self.add_page(&key)?;
        ids.sort_unstable();
        Ok(Ok(Listing::Built(key, std::mem::take(&mut self.parts), ids, directory.size)))
    }

    /// Adds the new values of what a mutation of the holder has written or had suspended.
    fn add_own_change(&mut self, effects: &[Effect], suspended: &[LeaseObject]) -> TaskResult {
        let mut ids = Vec::from_iter(suspended.iter().map(LeaseObject::inode));
        ids.extend(effects.iter().filter_map(|effect| match effect {
            Effect::CreateInode(inode) | Effect::UpdateInode(inode) => Some(inode.attributes.id),
            Effect::SetEntry { parent, .. } => Some(*parent),
            _ => None,
        }));
        ids.sort_unstable();
        ids.dedup();
        for id in ids {
            let new_kind = effects.iter().find_map(|effect| match effect {
                Effect::CreateInode(inode) if inode.attributes.id == id => {
                    Some(inode.attributes.kind)
                }
                _ => None,
            });
            let options = InodeOptions {
                with_existence: new_kind == Some(FileKind::File)
                    || suspended.contains(&LeaseObject::Existence(id)),
                with_parent: new_kind.is_some() || suspended.contains(&LeaseObject::Parent(id)),
                is_own_change: true,
            };
            let Some(leased) = self.add_inode(id, options)? else { continue };
            if leased.with_contents && new_kind.is_some() {
                self.add_empty_page(id);
            }
            let written = effects.iter().filter_map(|effect| match effect {
                Effect::SetEntry { parent, name, .. } if *parent == id && leased.with_contents => {
                    Some(name)
                }
                _ => None,
            });
            let entries = suspended.iter().filter_map(|object| match object {
                LeaseObject::Entry(directory, name)
                    if *directory == id && !leased.with_contents =>
                {
                    Some(name)
                }
                _ => None,
            });
            for name in written.chain(entries) {
                self.add_name(id, name, leased.with_contents)?;
            }
        }
        Ok(())
    }
}

impl LeaseManager<'_> {
    /// Call it once for each copy of a request in [`ReplyMode::Leased`], before that executes.
    pub fn handle_request(&mut self, attempt: &Attempt) {
        if self.run_request(attempt, &mut 0).is_err() && !self.scheduler.is_congested() {
            let (attempt, arrival_time) = (Box::new(attempt.clone()), self.context.now);
            self.scheduler.spawn_task(Task::Lease { attempt, arrival_time, run_count: 1 });
        }
    }

    pub fn run_request(&mut self, attempt: &Attempt, run_count: &mut u8) -> TaskResult {
        let ReplyMode::Leased(request) = &attempt.request.mode else { return Ok(()) };
        // The holder's record may be among those that are not loaded yet.
        if !self.state.leases.is_loaded() {
            return Err(Stop::Wait(Wait::Lease(WaitKey::EARLIER_TERMS)));
        }
        // A fenced node must not keep its holder, and thereby its pins, alive.
        let client = attempt.request.id.client;
        if client.node().is_some() && self.state.load_session(self.context, client)?.is_fenced {
            return Ok(());
        }
        self.state.leases.handle_request(attempt.connection, client, request);
        if request.action == LeaseAction::Return {
            // Otherwise a failover before the next cleanup would wait for the holder.
            _ = self.append_record_changes(
                self.state.leases.find_obsolete_record(request.holder).as_slice(),
            );
        }
        *run_count += 1;
        match self.grant_for_read(attempt, request) {
            Err(Stop::Wait(Wait::Block(token)))
                if token != ReadToken::REPAIR && *run_count < MAX_GRANT_RUNS =>
            {
                Err(Stop::Wait(Wait::Block(token)))
            }
            _ => Ok(()),
        }
    }

    fn create_builder(&mut self, attempt: &Attempt, request: &LeaseRequest) -> GrantBuilder<'_> {
        GrantBuilder {
            shard: self.context.config.shard,
            store: self.context.node.store_mut(),
            table: &self.state.leases,
            locks: &self.scheduler.locks,
            holder: request.holder,
            time: attempt.request.call.time,
            parts: GrantParts::default(),
        }
    }

    fn grant_for_read(&mut self, attempt: &Attempt, request: &LeaseRequest) -> TaskResult {
        let operation = &attempt.request.call.operation;
        if !matches!(request.action, LeaseAction::Renew | LeaseAction::Acquire { .. })
            || operation.is_mutation()
            || matches!(operation, Operation::Fsync { .. } | Operation::Unwatch { .. })
            || !self.state.leases.is_renewable(request)
            || !self.context.node.is_serving()
            || self.state.rollback_detector.find_rollback().is_some()
            || self.state.load_session(self.context, attempt.request.id.client)?.is_evicted
        {
            return Ok(());
        }
        // While flushes stall, the gate would accumulate the records of grants.
        let is_stalled = self.state.cleanup_lsns[0] > self.context.node.frontier().lsn;
        let mut builder = self.create_builder(attempt, request);
        let listing = match request.action {
            LeaseAction::Acquire { with_listing, with_existence } if !is_stalled => {
                builder.add_read(operation, ReadOptions { with_listing, with_existence })?
            }
            _ => None,
        };
        let parts = builder.parts;
        let grant = self.register_grant(attempt, request, parts, listing)?;
        let dependency =
            Dependency::Entry(grant.position.lsn).drop_if_active(Mutant::EarlyLeaseGrant);
        let message = Message::LeaseGrant(attempt.connection, grant);
        if Mutant::UnconfirmedLeaseGrant.is_active() {
            self.context.gate.send_when_saved(dependency, message);
        } else {
            let round = self.context.node.request_read_round();
            self.context.gate.send_when_confirmed_and_saved(round, dependency, message);
        }
        Ok(())
    }

    /// Call it after appending the single-shard mutation `attempt`. Returns what its reply must wait
    /// for, in order to follow the grant.
    pub fn grant_for_change(&mut self, attempt: &Attempt, effects: &[Effect]) -> Dependency {
        let mode = &attempt.request.mode;
        let (ReplyMode::Leased(request), Some(Writer { holder, suspended })) =
            (mode, Writer::from_mode(mode))
        else {
            return Dependency::None;
        };
        let may_grant =
            self.state.leases.is_renewable(request) && effects.len() <= MAX_OWN_CHANGE_EFFECTS;
        let mut builder = self.create_builder(attempt, request);
        let is_built = may_grant && builder.add_own_change(effects, suspended).is_ok();
        let mut parts = builder.parts;
        suspended.iter().for_each(|object| self.state.leases.remove_lease(holder, object));
        // The saved entry proves the leadership, as a read round would.
        parts.lsn = self.context.node.executed_position().lsn;
        match is_built.then(|| self.register_grant(attempt, request, parts, None)) {
            Some(Ok(grant)) => {
                let dependency = Dependency::Entry(grant.position.lsn);
                let message = Message::LeaseGrant(attempt.connection, grant);
                self.context
                    .gate
                    .send_when_saved(dependency.drop_if_active(Mutant::EarlyLeaseGrant), message);
                dependency
            }
            _ => Dependency::None,
        }
    }

    /// Logs the records that the grant needs, and enters its leases into the table.
    fn register_grant(
        &mut self,
        attempt: &Attempt,
        request: &LeaseRequest,
        parts: GrantParts,
        listing: Option<Listing>,
    ) -> TaskResult<Box<LeaseGrant>> {
        let holder = request.holder;
        let listed_objects = match &listing {
            Some(Listing::Built(_, listed, ..)) => &listed.objects[..],
            _ => &[],
        };
        let changes = self
            .state
            .leases
            .list_missing_records(holder, parts.objects.iter().chain(listed_objects));
        if !changes.is_empty() && self.context.node.is_low_on_space() {
            return Err(Stop::Wait(Wait::LogSpace));
        }
        self.append_record_changes(&changes)?;

        let leases = &mut self.state.leases;
        let find_lsn = |leases: &flushline_lease::LeaseTable, parts: &GrantParts| {
            match Mutant::GrantIgnoresMarker.is_active() {
                true => parts.lsn,
                false => parts.lsn.max(leases.find_marker_lsn(&parts.objects)),
            }
        };
        let listing = listing.map(|listing| match listing {
            Listing::Cached(key, cached) => {
                leases.join_listing(holder, &key);
                cached
            }
            Listing::Built(key, listed, ids, directory_size) => {
                let lsn = find_lsn(leases, &listed);
                let records = LeaseRecords(listed.bytes.into());
                let cached = CachedListing { records, inodes: ids.into(), directory_size, lsn };
                leases.add_listing(
                    holder,
                    &key,
                    listed.objects,
                    (!listed.is_private).then(|| cached.clone()),
                );
                cached
            }
        });
        let mut lsn = find_lsn(leases, &parts).max(listing.as_ref().map_or(Lsn(0), |it| it.lsn));
        leases.add_leases(holder, parts.objects);
        let (stamp, record_lsn) = leases.renew_holder(holder);
        if !Mutant::GrantIgnoresMarker.is_active() {
            lsn = lsn.max(record_lsn);
        }
        let records = match listing {
            Some(listing) if parts.bytes.is_empty() => listing.records,
            Some(listing) => LeaseRecords([&listing.records.0, &parts.bytes[..]].concat().into()),
            None => LeaseRecords(parts.bytes.into()),
        };
        let frontier = *self.context.node.frontier();
        let position = LogPosition { lsn: lsn.max(frontier.lsn), ..frontier };
        let (id, sent_at) = (attempt.request.id, request.sent_at);
        Ok(Box::new(LeaseGrant { holder, request: id, stamp, sent_at, position, records }))
    }
}
