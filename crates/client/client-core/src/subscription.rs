//! Gap detection for one watched directory, or for one of its stripes.

use flushline_protocol::{Credentials, LogPosition, Notice};

pub(crate) struct Subscription {
    pub(crate) caller: Credentials,
    /// Whether a watch request is unresolved.
    pub(crate) is_renewing: bool,
    /// Whether any watch request has succeeded.
    pub(crate) is_established: bool,
    /// The latest subscription on the server that a reply or a notice has named.
    since: Option<LogPosition>,
    last_notice_number: u64,
    /// The server's notice count in the previous reply. The count in the latest one proves no
    /// loss, because those notices may still wait for a flush.
    announced_count: u64,
    pub(crate) has_unreported_gap: bool,
}

#[derive(PartialEq, Eq)]
pub(crate) enum NoticeOrder {
    Duplicate,
    Next,
    AfterGap,
}

impl Subscription {
    pub(crate) fn new(caller: Credentials) -> Self {
        Self {
            caller,
            is_renewing: false,
            is_established: false,
            since: None,
            last_notice_number: 0,
            announced_count: 0,
            has_unreported_gap: false,
        }
    }

    /// The leader or the connection changed, which ends the subscription on the server.
    pub(crate) fn handle_interruption(&mut self) {
        self.has_unreported_gap |= self.since.take().is_some();
        self.last_notice_number = 0;
        self.announced_count = 0;
    }

    /// Handles the reply to a watch request, and returns whether to report a gap.
    pub(crate) fn handle_renewal(&mut self, since: LogPosition, notice_count: u64) -> bool {
        if Some(since) < self.since {
            // Nothing reported the changes between the two subscriptions.
            return true;
        }
        if self.since.replace(since).is_some_and(|previous| previous != since) {
            self.has_unreported_gap = true;
            self.last_notice_number = notice_count;
        } else if self.last_notice_number < self.announced_count {
            self.has_unreported_gap = true;
            self.last_notice_number = self.announced_count;
        }
        self.announced_count = notice_count;
        std::mem::take(&mut self.has_unreported_gap)
    }

    /// The first notices of a new subscription can overtake its reply, which reports the gap again.
    pub(crate) fn handle_notice(&mut self, &Notice { since, number, .. }: &Notice) -> NoticeOrder {
        if Some(since) < self.since {
            return NoticeOrder::Duplicate;
        }
        let is_replaced = self.since.replace(since).is_some_and(|previous| previous != since);
        if is_replaced {
            (self.last_notice_number, self.announced_count) = (0, 0);
        }
        let is_interrupted = self.has_unreported_gap || is_replaced;
        let order = match number.saturating_sub(self.last_notice_number) {
            0 => return NoticeOrder::Duplicate,
            1 if number == 1 && is_interrupted => NoticeOrder::AfterGap,
            1 => NoticeOrder::Next,
            _ => NoticeOrder::AfterGap,
        };
        self.last_notice_number = number;
        order
    }
}
