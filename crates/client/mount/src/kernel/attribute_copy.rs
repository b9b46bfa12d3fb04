//! Tracks whether the kernel's copy of an inode's permissions, size and link count can be wrong.
//!
//! The kernel checks permissions and computes `SEEK_END` from that copy, not from a reply. It discards a
//! reply if it has applied another one since the request began, even an older one. So the reply to a slow
//! thread can hide a change from a call that began after the change.
//!
//! The kernel also decrements its link count after an unlink, and refuses a `link` at 0. It must not
//! apply a reply before that whose count already lacks the removed link.

use std::sync::Weak;
use std::time::{Duration, Instant};

use flushline_client::{Attributes, FileKind};

use crate::callers::threads::ThreadId;

/// The kernel does not report that it has applied the reply to an unlink. This covers the time for
/// which the caller may wait for a core.
const UNLINK_APPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// An unlink or a replacing rename that the kernel may not have counted yet. It holds the inode's lock
/// until then, so there is at most one.
#[derive(Clone)]
pub(crate) struct PendingUnlink {
    pub thread: ThreadId,
    /// Has no strong reference once the reply is sent.
    pub reply_token: Weak<()>,
    pub reply_time: Option<Instant>,
}

/// The threads that have requested an inode's attributes. The replies to one thread cannot race.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Readers {
    #[default]
    None,
    One(ThreadId),
    Several,
}

/// How the attributes in a reply reach the kernel without spoiling its link count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AttributeReply {
    Unchanged,
    /// The caller does not see the reply, so it can still count the link that is being removed.
    WithExtraLink,
    /// The kernel must be told to discard the reply. The caller still gets it.
    Discarded,
}

#[derive(Default)]
pub(crate) struct AttributeCopy {
    readers: Readers,
    /// Whether replies have differed since the last refresh began.
    pub needs_refresh: bool,
    /// Whether the kernel learns of a change only from a reply, which it must therefore not discard.
    relies_on_reply: bool,
    pub pending_unlink: Option<PendingUnlink>,
    /// Whether the kernel may count a link that it had already subtracted.
    pub has_extra_link: bool,
}

impl AttributeCopy {
    pub fn add_reader(&mut self, thread: ThreadId) {
        let is_only_reader = [Readers::None, Readers::One(thread)].contains(&self.readers);
        if is_only_reader && thread != ThreadId::UNKNOWN {
            self.readers = Readers::One(thread);
            self.relies_on_reply |= std::mem::take(&mut self.needs_refresh);
        } else {
            self.readers = Readers::Several;
        }
    }

    /// Must precede the refresh after which a request of `thread` makes the kernel discard pending replies.
    pub fn prepare_expiry(&mut self, thread: ThreadId) {
        self.add_reader(thread);
        if self.readers == Readers::Several {
            self.needs_refresh |= std::mem::take(&mut self.relies_on_reply);
        }
    }

    /// Whether the kernel may decrement the link count after it has applied a reply to `thread`.
    pub fn has_pending_unlink(&mut self, now: Instant, thread: ThreadId) -> bool {
        self.pending_unlink.take_if(|unlink| {
            (unlink.thread == thread && thread != ThreadId::UNKNOWN)
                || unlink.reply_time.is_some_and(|time| now - time > UNLINK_APPLY_TIMEOUT)
        });
        self.pending_unlink.is_some()
    }

    /// Decides a reply that races with an unlink, and whose link count is not 0. `is_visible` says that its
    /// caller gets the attributes, and `is_refreshed` that the kernel's copy is at least as new.
    pub fn decide_racing_reply(&mut self, is_visible: bool, is_refreshed: bool) -> AttributeReply {
        self.has_extra_link |= !is_visible;
        match is_visible {
            false => AttributeReply::WithExtraLink,
            // A permission check would miss the change if the kernel discarded the reply.
            true if self.needs_refresh && !is_refreshed => AttributeReply::Unchanged,
            true => AttributeReply::Discarded,
        }
    }

    pub(super) fn record_change(&mut self, old: &Attributes, new: &Attributes) {
        self.needs_refresh |= has_relevant_change(old, new);
        self.relies_on_reply |= new.kind != FileKind::Directory && old.link_count != new.link_count;
    }
}

/// Whether `new` differs from `old` in a field that the kernel uses from its copy.
pub(crate) fn has_relevant_change(old: &Attributes, new: &Attributes) -> bool {
    (old.mode, old.uid, old.gid) != (new.mode, new.uid, new.gid)
        || (new.kind == FileKind::File && old.size != new.size)
}
