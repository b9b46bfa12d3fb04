//! Subscriptions, which a session must renew.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Call, Credentials, InodeId, Notice, Operation, Sequence, ShardId, Success, Timestamp,
};

use super::{Session, Stage};
use crate::shared::Shared;
use crate::subscription::{NoticeOrder, Subscription};
use crate::{Failure, Output, Response, WatchEvent};

/// Renewal is how an idle subscriber detects a silent failover or the loss of the last notices.
const WATCH_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The first renewal also subscribes to the stripes that have refused a watch.
const FIRST_RENEWAL_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Subscriptions {
    /// One for each stripe of a watched directory.
    by_stripe: BTreeMap<InodeId, Subscription>,
    next_renewal: Timestamp,
}

impl Subscriptions {
    pub(super) fn has_subscription(&self) -> bool {
        !self.by_stripe.is_empty()
    }

    fn start_renewal(&mut self, stripe: InodeId, caller: &Credentials) {
        let entry = self.by_stripe.entry(stripe);
        entry.or_insert_with(|| Subscription::new(caller.clone())).is_renewing = true;
    }

    fn remove_subscriptions(&mut self, directory: InodeId) {
        for stripe in directory.iter_stripes() {
            self.by_stripe.remove(&stripe);
        }
    }

    fn is_established(&self, stripe: InodeId) -> bool {
        self.by_stripe.get(&stripe).is_some_and(|subscription| subscription.is_established)
    }

    fn is_subscribing(&self, stripe: InodeId) -> bool {
        self.by_stripe
            .get(&stripe)
            .is_some_and(|subscription| subscription.is_renewing && !subscription.is_established)
    }

    /// Returns the directory that the application watches through `stripe`.
    fn find_watched_directory(&self, stripe: InodeId) -> InodeId {
        let directory = stripe.to_directory();
        if self.by_stripe.contains_key(&directory) { directory } else { stripe }
    }
}

impl<T> Session<T> {
    /// Notices can precede the reply to a watch, so a subscription starts at submission.
    #[inline]
    pub(super) fn update_subscriptions_at_submission(
        &mut self,
        shared: &mut Shared<T>,
        call: &Call,
    ) {
        match call.operation {
            Operation::Watch { directory } => {
                if !self.subscriptions.has_subscription() {
                    self.subscriptions.next_renewal = shared.now + FIRST_RENEWAL_DELAY;
                    self.schedule_timer(shared, self.subscriptions.next_renewal);
                }
                self.subscriptions.start_renewal(directory, &call.caller);
            }
            Operation::Unwatch { directory } => self.subscriptions.remove_subscriptions(directory),
            _ => {}
        }
    }

    pub(crate) fn handle_notice(&mut self, shared: &mut Shared<T>, notice: Notice) {
        let (stripe, subscriptions) = (notice.directory, &mut self.subscriptions);
        let directory = subscriptions.find_watched_directory(stripe);
        let Some(subscription) = subscriptions.by_stripe.get_mut(&stripe) else { return };
        match subscription.handle_notice(&notice) {
            NoticeOrder::Duplicate => return,
            NoticeOrder::AfterGap => self.report_gap(shared, stripe),
            NoticeOrder::Next => {}
        }
        self.emit_watch_event(
            shared,
            directory,
            WatchEvent::Changed(Notice { directory, ..notice }),
        );
    }

    /// Repeats the application's watch or unwatch `sequence` on each hidden stripe of `directory`. A
    /// watch goes to stripe 0 last, so it returns only when every stripe has answered.
    pub(super) fn extend_to_stripes(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        directory: InodeId,
    ) {
        let pending = self.operations.get_mut(sequence).expect("the operation is pending");
        let (caller, hidden_stripes) =
            (pending.call.caller.clone(), directory.iter_stripes().skip(1));
        if pending.call.operation == (Operation::Watch { directory }) {
            pending.stage = Stage::AwaitingOtherShards { stripe_count: 0 };
            // A submission can fail at once, which must not release the watch early.
            hidden_stripes
                .clone()
                .for_each(|stripe| self.subscriptions.start_renewal(stripe, &caller));
            for directory in hidden_stripes {
                self.submit_internal(shared, caller.clone(), Operation::Watch { directory });
            }
        } else {
            pending.stage = Stage::Ready;
            self.send_request(shared, sequence);
            for directory in hidden_stripes {
                self.submit_internal(shared, caller.clone(), Operation::Unwatch { directory });
            }
        }
    }

    fn release_striped_watches(&mut self, shared: &mut Shared<T>, directory: InodeId) {
        if directory.iter_stripes().skip(1).any(|stripe| self.subscriptions.is_subscribing(stripe))
        {
            return;
        }
        for sequence in self.operations.find_sequences(|pending| {
            matches!(pending.stage, Stage::AwaitingOtherShards { .. })
                && pending.call.operation == Operation::Watch { directory }
        }) {
            self.release_operation(shared, sequence);
        }
    }

    /// Handles the final `result` of any operation.
    #[inline]
    pub(super) fn update_subscriptions(
        &mut self,
        shared: &mut Shared<T>,
        operation: &Operation,
        result: &Result<Response, Failure>,
    ) {
        if let Operation::Watch { directory } = *operation {
            let success = result.as_ref().map(|response| &response.success);
            self.handle_watch_result(shared, directory, success);
            if directory.stripe_index() > 0 {
                self.release_striped_watches(shared, directory.to_directory());
            }
        }
    }

    pub(super) fn renew_subscriptions(&mut self, shared: &mut Shared<T>) {
        if !shared.is_renewing || self.subscriptions.by_stripe.is_empty() {
            return;
        }
        if self.subscriptions.next_renewal <= shared.now {
            self.subscriptions.next_renewal = shared.now + WATCH_RENEWAL_INTERVAL;
            for directory in Vec::from_iter(self.subscriptions.by_stripe.keys().copied()) {
                self.renew_subscription(shared, directory);
            }
        }
        self.schedule_timer(shared, self.subscriptions.next_renewal);
    }

    pub(super) fn restart_subscriptions(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        let mut directories = Vec::new();
        for (directory, subscription) in &mut self.subscriptions.by_stripe {
            if directory.shard() == shard {
                subscription.handle_interruption();
                directories.push(*directory);
            }
        }
        for directory in directories {
            self.renew_subscription(shared, directory);
        }
    }

    pub(super) fn end_subscriptions(&mut self, shared: &mut Shared<T>) {
        for directory in std::mem::take(&mut self.subscriptions).by_stripe.into_keys() {
            self.emit_watch_event(shared, directory, WatchEvent::Ended(Failure::Evicted));
        }
    }

    fn renew_subscription(&mut self, shared: &mut Shared<T>, directory: InodeId) {
        let subscription = &self.subscriptions.by_stripe[&directory];
        if shared.is_renewing && !subscription.is_renewing {
            let caller = subscription.caller.clone();
            self.submit_internal(shared, caller, Operation::Watch { directory });
        }
    }

    fn handle_watch_result(
        &mut self,
        shared: &mut Shared<T>,
        stripe: InodeId,
        result: Result<&Success, &Failure>,
    ) {
        let is_only_subscription = self.subscriptions.by_stripe.len() == 1;
        let directory = self.subscriptions.find_watched_directory(stripe);
        let is_established = self.subscriptions.is_established(directory);
        let Some(subscription) = self.subscriptions.by_stripe.get_mut(&stripe) else { return };
        subscription.is_renewing = false;
        match result {
            Ok(&Success::Watching { since, notice_count }) => {
                subscription.is_established = true;
                if subscription.handle_renewal(since, notice_count) {
                    self.report_gap(shared, stripe);
                }
                if is_only_subscription {
                    self.subscriptions.next_renewal = shared.now + WATCH_RENEWAL_INTERVAL;
                }
            }
            // The application gets this failure as the result of its watch.
            Err(_) if !is_established && stripe == directory => {
                if !self.transfer_subscriptions(directory) {
                    self.subscriptions.remove_subscriptions(directory);
                }
            }
            // Stripe 0 decides that result. If it is a success, a renewal tries this stripe again.
            Err(_) if !is_established => subscription.has_unreported_gap = true,
            Ok(_) | Err(Failure::TimedOut | Failure::Unavailable | Failure::QueueFull) => {}
            Err(&failure) => {
                if !self.transfer_subscriptions(directory) {
                    self.subscriptions.remove_subscriptions(directory);
                    self.emit_watch_event(shared, directory, WatchEvent::Ended(failure));
                }
            }
        }
    }

    /// Transfers the subscriptions of `directory` to a pending watch of the application, and returns
    /// whether there is one. That watch can still succeed, so another's failure must not remove them.
    fn transfer_subscriptions(&mut self, directory: InodeId) -> bool {
        let watches = self.operations.find_sequences(|pending| {
            !pending.state.is_internal() && pending.call.operation == Operation::Watch { directory }
        });
        let Some(watch) = watches.first().and_then(|&sequence| self.operations.get(sequence))
        else {
            return false;
        };
        for stripe in directory.iter_stripes() {
            if let Some(subscription) = self.subscriptions.by_stripe.get_mut(&stripe) {
                subscription.caller = watch.call.caller.clone();
                subscription.is_renewing |= stripe == directory;
            }
        }
        true
    }

    fn report_gap(&self, shared: &mut Shared<T>, stripe: InodeId) {
        let directory = self.subscriptions.find_watched_directory(stripe);
        let mutant =
            if stripe == directory { Mutant::HiddenWatchGap } else { Mutant::HiddenStripeGap };
        if !mutant.is_active() {
            self.emit_watch_event(shared, directory, WatchEvent::Gap);
        }
    }

    fn emit_watch_event(&self, shared: &mut Shared<T>, directory: InodeId, event: WatchEvent) {
        shared.outputs.push_back(Output::Watch { client: self.client, directory, event });
    }
}
