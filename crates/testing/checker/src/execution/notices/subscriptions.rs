//! What each subscriber has been told, as its application sees it.
//!
//! An application lists the directory after its watch returns and after every gap. From then on it
//! relies on receiving each later change once and in order.

use flushline_protocol::{ClientId, InodeId, LogPosition, Lsn, Notice, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum WatchTransition {
    /// For a hidden stripe: a watch of its directory has succeeded.
    Start,
    Gap,
    End,
}

/// What the application knows of a directory.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Coverage {
    /// It needs no notice of a mutation that was invoked before this time.
    pub listed: Timestamp,
    /// The subscription, number and LSN of the last notice since then.
    pub last_notice: Option<(LogPosition, u64, Lsn)>,
}

#[derive(Default)]
struct Subscription {
    /// Absent until a watch has succeeded.
    coverage: Option<Coverage>,
    /// The latest renewal that did not overlap its predecessor: when it completed, and the LSN that
    /// was saved before its invocation.
    renewal: Option<(Timestamp, Lsn)>,
    /// That LSN of the renewal before. The client has by now detected any loss up to here.
    due: Lsn,
}

#[derive(Default)]
struct Watcher {
    /// `None` once the watch ends.
    subscription: Option<Subscription>,
    /// The invocation of its latest successful watch.
    last_renewal: Timestamp,
}

/// Has an item for every directory that a client ever watched.
#[derive(Default)]
pub(crate) struct Subscriptions(FxHashMap<InodeId, FxHashMap<ClientId, Watcher>>);

impl Subscriptions {
    /// Returns what the application knows, and the LSN up to which that must be complete.
    pub(super) fn start_watch(
        &mut self,
        client: ClientId,
        directory: InodeId,
    ) -> Option<(Coverage, Lsn)> {
        let slot = self.0.entry(directory).or_default().entry(client).or_default();
        let subscription = slot.subscription.get_or_insert_default();
        Some((subscription.coverage?, subscription.due))
    }

    /// `bound` was saved before `invoked`. It is absent if the watch failed.
    pub(super) fn complete_watch(
        &mut self,
        client: ClientId,
        directory: InodeId,
        (invoked, completed): (Timestamp, Timestamp),
        bound: Option<Lsn>,
    ) {
        let Some(Watcher { subscription: slot, last_renewal }) =
            self.find_watcher(client, directory)
        else {
            return;
        };
        let (Some(subscription), Some(bound)) = (slot.as_mut(), bound) else {
            slot.take_if(|subscription| subscription.coverage.is_none());
            return;
        };
        *last_renewal = invoked;
        if directory.stripe_index() == 0 {
            subscription.coverage.get_or_insert(Coverage { listed: completed, last_notice: None });
        }
        if subscription.renewal.is_none_or(|(previous, _)| previous < invoked) {
            subscription.due =
                subscription.renewal.replace((completed, bound)).unwrap_or_default().1;
        }
    }

    pub fn update_watch(
        &mut self,
        time: Timestamp,
        client: ClientId,
        directory: InodeId,
        transition: WatchTransition,
    ) {
        match (self.find_slot(client, directory), transition) {
            (Some(slot), WatchTransition::End) => *slot = None,
            (Some(Some(subscription)), WatchTransition::Start) => {
                subscription.coverage.get_or_insert(Coverage { listed: time, last_notice: None });
            }
            (Some(Some(Subscription { coverage: Some(coverage), .. })), WatchTransition::Gap) => {
                *coverage = Coverage { listed: time, last_notice: None };
            }
            _ => {}
        }
    }

    /// Returns the coverage before `notice`.
    pub(super) fn add_notice(&mut self, notice: &Notice) -> Option<Coverage> {
        let coverage =
            self.find_slot(notice.client, notice.directory)?.as_mut()?.coverage.as_mut()?;
        let last_notice = Some((notice.since, notice.number, notice.position.lsn));
        Some(std::mem::replace(coverage, Coverage { last_notice, ..*coverage }))
    }

    /// Counts the subscriptions, ended or not, that were last renewed before `time`.
    pub fn count_renewed_before(&self, time: Timestamp) -> u64 {
        self.0
            .values()
            .flat_map(FxHashMap::values)
            .filter(|watcher| watcher.last_renewal < time)
            .count() as u64
    }

    pub(super) fn was_watched(&self, directory: InodeId) -> bool {
        self.0.contains_key(&directory)
    }

    pub(super) fn has_watched(&self, client: ClientId, directory: InodeId) -> bool {
        self.0.get(&directory).is_some_and(|clients| clients.contains_key(&client))
    }

    fn find_slot(
        &mut self,
        client: ClientId,
        directory: InodeId,
    ) -> Option<&mut Option<Subscription>> {
        Some(&mut self.find_watcher(client, directory)?.subscription)
    }

    fn find_watcher(&mut self, client: ClientId, directory: InodeId) -> Option<&mut Watcher> {
        self.0.get_mut(&directory)?.get_mut(&client)
    }
}
