//! `namespace`: a file that a client has opened from its cache exists until the client closes it.
//! `liveness`: a pin, which keeps such a file for a client that does not answer, ends.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{InodeId, RequestId, SESSION_TIMEOUT, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::results::Mismatch;
use super::sessions::{MAX_SILENT_HANDLE_AGE, SessionAudit};
use super::verdicts::Verdicts;
use crate::audit::Entry;
use crate::describe::describe_inode;
use crate::model::Effect;
use crate::partition::END_OF_TIME;
use crate::{Actor, Rule, Step};

/// A client may have been silent for this long when it opens a file: one lease, and the skew of clocks.
const MAX_SILENCE_BEFORE_OPEN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct CachedOpen {
    id: RequestId,
    opened: Timestamp,
    /// [`END_OF_TIME`] while it is open.
    closed: Timestamp,
}

#[derive(Default)]
pub(crate) struct OpenFileAudit {
    clock_uncertainty: Duration,
    /// At least those that were open when an entry was saved which has yet to be judged.
    opens: FxHashMap<InodeId, SmallVec<[CachedOpen; 1]>>,
    has_closed_opens: bool,
    /// The entries that delete an inode of `opens`, until every earlier close is known.
    deletions: Vec<(InodeId, Entry)>,
    /// When each pin was saved.
    pub(super) pins: BTreeMap<InodeId, Timestamp>,
    last_forced_start: Option<Timestamp>,
}

impl OpenFileAudit {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, ..Self::default() }
    }

    pub fn add_open(&mut self, opened: Timestamp, id: RequestId, inode: InodeId) {
        self.opens.entry(inode).or_default().push(CachedOpen { id, opened, closed: END_OF_TIME });
    }

    pub fn add_close(&mut self, time: Timestamp, id: RequestId, inode: InodeId) {
        let mut opens = self.opens.get_mut(&inode).into_iter().flatten();
        opens.rfind(|open| open.id == id).into_iter().for_each(|open| open.closed = time);
        self.has_closed_opens = true;
    }

    /// The new era may lack the records of the holders.
    pub fn add_forced_start(&mut self, time: Timestamp) {
        self.last_forced_start = Some(time);
    }

    /// `entry` applies `effects`.
    #[inline]
    pub(super) fn add_effects(&mut self, entry: &Entry, effects: &[Effect]) {
        for effect in effects.iter().take_while(|_| !self.opens.is_empty()) {
            if let &Effect::SetInode { id, inode: None } = effect
                && self.opens.contains_key(&id)
            {
                self.deletions.push((id, entry.clone()));
            }
        }
    }

    /// Every open and close before `now` is known, and every entry before `executed_until` has executed.
    pub(super) fn check_deletions(
        &mut self,
        [now, executed_until]: [Timestamp; 2],
        sessions: &SessionAudit,
        verdicts: &mut Verdicts,
    ) {
        let uncertainty = self.clock_uncertainty;
        let is_due = |(_, entry): &mut (_, Entry)| entry.time + uncertainty < now;
        for (inode, entry) in Vec::from_iter(self.deletions.extract_if(.., is_due)) {
            let latest = entry.time + uncertainty;
            let mut opens = self.opens.get(&inode).into_iter().flatten();
            let broken = opens.find(|open| {
                open.opened <= latest
                    && open.closed > latest
                    && !self.may_have_ended(open, &entry, sessions)
            });
            verdicts.report_mismatch(broken.map(|open| explain_deletion(inode, open, &entry)));
        }
        if self.has_closed_opens {
            let end =
                self.deletions.iter().map(|it| it.1.time).fold(executed_until.min(now), Ord::min);
            self.opens.retain(|_, opens| {
                opens.retain(|open| open.closed > end);
                !opens.is_empty()
            });
            self.has_closed_opens = self.opens.values().flatten().any(|it| it.closed < END_OF_TIME);
        }
    }

    /// Whether the shard may have given up the client of `open` by the time of `entry`.
    fn may_have_ended(&self, open: &CachedOpen, entry: &Entry, sessions: &SessionAudit) -> bool {
        let latest = entry.time + self.clock_uncertainty;
        let is_recent = |time: Timestamp| time + MAX_SILENCE_BEFORE_OPEN >= open.opened;
        let jumps =
            sessions.clock_jumps.iter().filter(|jump| is_recent(jump.0) && jump.0 <= latest);
        let silence =
            jumps.map(|jump| jump.2).fold(entry.time - open.opened, Duration::saturating_add);
        silence >= SESSION_TIMEOUT - MAX_SILENCE_BEFORE_OPEN
            || sessions.find_eviction_time(open.id.client).is_some_and(|time| time <= latest)
            || self.last_forced_start.is_some_and(is_recent)
    }

    /// Returns the inode and the time of a pin that a shard without faults since `start` must end by `end`.
    pub(super) fn find_abandoned_pin(
        &self,
        start: Timestamp,
        end: Timestamp,
    ) -> Option<(InodeId, Timestamp)> {
        let mut pins = self.pins.iter().map(|(&inode, &time)| (inode, time));
        pins.find(|&(_, time)| time.max(start) + MAX_SILENT_HANDLE_AGE < end)
    }
}

fn explain_deletion(inode: InodeId, open: &CachedOpen, entry: &Entry) -> Mismatch {
    let (name, CachedOpen { id, opened, .. }) = (describe_inode(inode), *open);
    let message = format!(
        "s{} deleted {name} at {}, although {id} had opened it under a lease and not closed it",
        entry.replica.shard, entry.position
    );
    let step =
        Step::new(opened, Actor::Client(id.client), format!("{id} opens {name} from its cache"));
    Mismatch { rule: Rule::OpenFileDeleted, message, evidence: vec![step, entry.to_step()] }
}
