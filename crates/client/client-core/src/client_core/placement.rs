//! Runs the core's [`DirectoryPlacer`]. A mkdir with an automatic id waits for its answers as it waits for
//! an id grant, and its queries are requests of the same session.

use std::collections::{BTreeMap, BTreeSet};

use flushline_protocol::{Errno, InodeId, Name, Operation, RequestId, Success, Timestamp};

use super::ClientCore;
use crate::shared::{Shared, SharedEvent, Timer};
use crate::{DirectoryPlacer, Failure, PlacementQuery};

#[derive(Default)]
pub(crate) struct Placements {
    placer: DirectoryPlacer,
    /// Whether any mkdir had an automatic id. Until then the placer learns nothing.
    is_used: bool,
    waiters: BTreeMap<PlacementQuery, BTreeSet<RequestId>>,
    /// The time of the timer of each query that has neither a result nor expired.
    deadlines: BTreeMap<PlacementQuery, Timestamp>,
}

impl<T> Shared<T> {
    /// Returns the placeholder for the mkdir `id`, or `None` if that has to wait.
    pub(crate) fn place_directory(
        &mut self,
        id: RequestId,
        start_time: Timestamp,
        (parent, name): (InodeId, &Name),
        stripe_count: u16,
    ) -> Option<InodeId> {
        let Placements { placer, is_used, waiters, .. } = &mut self.placements;
        *is_used = true;
        let shard_count = self.config.shard_count;
        let result = placer.place_directory(start_time, parent, name, stripe_count, shard_count);
        self.events
            .extend(std::iter::from_fn(|| placer.poll_query()).map(SharedEvent::QueryNeeded));
        result.map_err(|query| waiters.entry(query).or_default().insert(id)).ok()
    }

    pub(crate) fn record_new_directory(&mut self, parent: InodeId, directory: InodeId) {
        if self.placements.is_used {
            self.placements.placer.record_empty_directory(self.now, directory);
            self.placements.placer.record_parent(directory, parent);
        }
    }

    /// After a shard has filled up, the next placement waits for its new answer.
    pub(crate) fn record_failure(&mut self, operation: &Operation, failure: Failure) {
        if let (
            Operation::Mkdir { id, .. } | Operation::MkdirWithUmask { id, .. },
            Failure::Errno(Errno::ENOSPC),
        ) = (operation, failure)
        {
            self.placements.placer.discard_answers(*id);
        }
    }
}

impl<T> ClientCore<T> {
    pub(super) fn send_placement_query(&mut self, query: PlacementQuery) {
        let deadline = self.shared.now + DirectoryPlacer::get_query_timeout(&self.shared.config);
        self.shared.placements.deadlines.insert(query, deadline);
        self.shared.timers.insert((deadline, Timer::Placement(query)));
        self.submit_shared_call(query.to_operation());
    }

    /// `success` is `None` if the query has failed.
    pub(super) fn handle_placement_answer(
        &mut self,
        query: PlacementQuery,
        success: Option<&Success>,
    ) {
        if let Some(deadline) = self.shared.placements.deadlines.remove(&query) {
            self.shared.timers.remove(&(deadline, Timer::Placement(query)));
        }
        self.shared.placements.placer.handle_answer(self.shared.now, query, success);
        self.resume_placements(query);
    }

    /// The query stays pending, and its answer ends the shard's exclusion.
    pub(super) fn handle_placement_timer(&mut self, query: PlacementQuery) {
        self.shared.placements.deadlines.remove(&query);
        self.shared.placements.placer.expire_query(self.shared.now, query);
        self.resume_placements(query);
    }

    fn resume_placements(&mut self, query: PlacementQuery) {
        for id in self.shared.placements.waiters.remove(&query).unwrap_or_default() {
            if let Some(session) = self.sessions.get_mut(id.client) {
                session.start_operation(&mut self.shared, id.sequence);
            }
        }
    }
}
