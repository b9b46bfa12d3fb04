//! Server state that a session must renew: subscriptions and open handles.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Call, Credentials, InodeId, Notice, Operation, SESSION_TIMEOUT, Sequence, ShardId, Success,
    Timestamp,
};

use super::Session;
use crate::shared::Shared;
use crate::subscription::{NoticeOrder, Subscription};
use crate::{Failure, Output, Response, WatchEvent};

/// Renewal is how an idle subscriber detects a silent failover or the loss of the last notices.
const WATCH_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(SESSION_TIMEOUT.as_secs() / 6);

#[derive(Default)]
pub(super) struct Leases {
    subscriptions: BTreeMap<InodeId, Subscription>,
    next_renewal: Timestamp,
    handles: BTreeSet<(InodeId, Sequence)>,
    next_keepalive: Timestamp,
}

impl Leases {
    /// Notices can precede the reply to a watch, so a subscription starts at submission.
    pub(super) fn handle_submission(&mut self, call: &Call) {
        match call.operation {
            Operation::Watch { directory } => {
                let entry = self.subscriptions.entry(directory);
                entry.or_insert_with(|| Subscription::new(call.caller.clone())).is_renewing = true;
            }
            Operation::Unwatch { directory } => {
                self.subscriptions.remove(&directory);
            }
            _ => {}
        }
    }
}

impl<T> Session<T> {
    pub(crate) fn handle_notice(&mut self, shared: &mut Shared<T>, notice: Notice) {
        let directory = notice.directory;
        let Some(subscription) = self.leases.subscriptions.get_mut(&directory) else { return };
        match subscription.handle_notice(&notice) {
            NoticeOrder::Duplicate => return,
            NoticeOrder::AfterGap => self.emit_watch_event(shared, directory, WatchEvent::Gap),
            NoticeOrder::Next => {}
        }
        self.emit_watch_event(shared, directory, WatchEvent::Changed(notice));
    }

    /// Handles the final `result` of any operation.
    pub(super) fn update_leases(
        &mut self,
        shared: &mut Shared<T>,
        operation: &Operation,
        result: &Result<Response, Failure>,
    ) {
        let success = result.as_ref().map(|response| &response.success);
        match (operation, success) {
            (&Operation::Watch { directory }, _) => {
                self.handle_watch_result(shared, directory, success);
            }
            (&Operation::Open { inode, .. }, Ok(&Success::Opened { handle })) => {
                if self.leases.handles.is_empty() {
                    self.leases.next_keepalive = shared.now + KEEPALIVE_INTERVAL;
                    self.schedule_timer(shared, self.leases.next_keepalive);
                }
                self.leases.handles.insert((inode, handle));
            }
            // If the close did not execute, the lack of keepalives lets the shard reclaim the handle.
            (&Operation::Close { inode, handle }, _) => {
                self.leases.handles.remove(&(inode, handle));
            }
            _ => {}
        }
    }

    pub(super) fn renew_leases(&mut self, shared: &mut Shared<T>) {
        if !shared.renews_leases {
            return;
        }
        if !self.leases.subscriptions.is_empty() {
            if self.leases.next_renewal <= shared.now {
                self.leases.next_renewal = shared.now + WATCH_RENEWAL_INTERVAL;
                for directory in Vec::from_iter(self.leases.subscriptions.keys().copied()) {
                    self.renew_subscription(shared, directory);
                }
            }
            self.schedule_timer(shared, self.leases.next_renewal);
        }
        if !self.leases.handles.is_empty() {
            if self.leases.next_keepalive <= shared.now {
                self.leases.next_keepalive = shared.now + KEEPALIVE_INTERVAL;
                let shards = self.leases.handles.iter().map(|(inode, _)| inode.shard());
                for shard in BTreeSet::from_iter(shards) {
                    self.submit_internal(
                        shared,
                        Credentials::default(),
                        Operation::Statfs { shard },
                    );
                }
            }
            self.schedule_timer(shared, self.leases.next_keepalive);
        }
    }

    pub(super) fn restart_subscriptions(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        let mut directories = Vec::new();
        for (directory, subscription) in &mut self.leases.subscriptions {
            if directory.shard() == shard {
                subscription.handle_interruption();
                directories.push(*directory);
            }
        }
        for directory in directories {
            self.renew_subscription(shared, directory);
        }
    }

    pub(super) fn end_leases(&mut self, shared: &mut Shared<T>) {
        for directory in std::mem::take(&mut self.leases).subscriptions.into_keys() {
            self.emit_watch_event(shared, directory, WatchEvent::Ended(Failure::Evicted));
        }
    }

    fn renew_subscription(&mut self, shared: &mut Shared<T>, directory: InodeId) {
        let subscription = &self.leases.subscriptions[&directory];
        if shared.renews_leases && !subscription.is_renewing {
            let caller = subscription.caller.clone();
            self.submit_internal(shared, caller, Operation::Watch { directory });
        }
    }

    fn handle_watch_result(
        &mut self,
        shared: &mut Shared<T>,
        directory: InodeId,
        result: Result<&Success, &Failure>,
    ) {
        let is_only_subscription = self.leases.subscriptions.len() == 1;
        let Some(subscription) = self.leases.subscriptions.get_mut(&directory) else { return };
        subscription.is_renewing = false;
        match result {
            Ok(&Success::Watching { since, notice_count }) => {
                subscription.is_established = true;
                if subscription.handle_renewal(since, notice_count) {
                    self.emit_watch_event(shared, directory, WatchEvent::Gap);
                }
                if is_only_subscription {
                    self.leases.next_renewal = shared.now + WATCH_RENEWAL_INTERVAL;
                }
            }
            // The application gets this failure as the result of its watch.
            Err(_) if !subscription.is_established => {
                self.leases.subscriptions.remove(&directory);
            }
            Ok(_) | Err(Failure::TimedOut | Failure::Unavailable | Failure::QueueFull) => {}
            Err(&failure) => {
                self.leases.subscriptions.remove(&directory);
                self.emit_watch_event(shared, directory, WatchEvent::Ended(failure));
            }
        }
    }

    fn emit_watch_event(&self, shared: &mut Shared<T>, directory: InodeId, event: WatchEvent) {
        if event == WatchEvent::Gap && Mutant::HiddenWatchGap.is_active() {
            return;
        }
        shared.outputs.push_back(Output::Watch { client: self.client, directory, event });
    }
}
