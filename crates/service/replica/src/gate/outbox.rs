//! The output stream, and the freeze that cuts it.
//!
//! Disk requests and messages share one ordered stream, so a freeze cuts both at the same point.

use std::collections::BTreeMap;

use flushline_faults::CrashPoint;
use flushline_protocol::{EncodeOutcome, OutputQueue, Proposal, ServerEvent, ShardId};

use super::reply_buffer::{Reply, ReplyBuffer};
use crate::Output;
use crate::credit_grant::GrantState;

/// Which transactions a crash point belongs to, as far as the armed fault distinguishes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CrashScope {
    participant: Option<ShardId>,
}

#[derive(Default)]
pub struct Outbox {
    ready: OutputQueue<Output>,
    /// Present while frozen: the outputs that follow the cut. A thaw releases them.
    withheld: Option<Vec<Output>>,
    armed_crash_points: Vec<CrashPoint>,
    armed_scope: CrashScope,
    crash_point_counts: BTreeMap<CrashPoint, u64>,
}

impl Outbox {
    pub(super) fn push(&mut self, output: Output) {
        match &mut self.withheld {
            Some(withheld) => withheld.push(output),
            None => self.ready.push_back(output),
        }
    }

    /// Consecutive replies to one connection share a buffer.
    pub(super) fn push_reply(&mut self, reply: Reply<impl EncodeOutcome>, grants: GrantState) {
        let last_output = match &mut self.withheld {
            Some(withheld) => withheld.last_mut(),
            None => self.ready.back_mut(),
        };
        match last_output {
            Some(Output::Replies(buffer)) if buffer.connection() == reply.to.connection => {
                buffer.push_reply(reply, grants)
            }
            _ => {
                let mut buffer = ReplyBuffer::new(reply.to.connection);
                buffer.push_reply(reply, grants);
                self.push(Output::Replies(buffer));
            }
        }
    }

    pub(super) fn iter_withheld_replies(&self) -> impl Iterator<Item = &ReplyBuffer> {
        self.withheld.iter().flatten().filter_map(|output| match output {
            Output::Replies(buffer) => Some(buffer),
            _ => None,
        })
    }

    /// For refusals and replies to the operator, which a freeze does not stop.
    pub(super) fn push_even_if_frozen(&mut self, output: Output) {
        self.ready.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.ready.pop_front()
    }

    pub fn is_frozen(&self) -> bool {
        self.withheld.is_some()
    }

    pub fn freeze(&mut self, crash_point: Option<CrashPoint>) {
        if !self.is_frozen() {
            self.push(Output::Event(ServerEvent::Frozen { crash_point }));
            self.armed_crash_points.clear();
            self.withheld = Some(Vec::new());
        }
    }

    pub fn thaw(&mut self) {
        if let Some(withheld) = self.withheld.take() {
            self.push(Output::Event(ServerEvent::Thawed));
            self.ready.extend(withheld);
        }
    }

    /// With `participant`, only transactions that involve that shard cause the freeze.
    pub fn arm_crash_points(
        &mut self,
        crash_points: Vec<CrashPoint>,
        participant: Option<ShardId>,
    ) {
        self.armed_scope = CrashScope { participant };
        self.armed_crash_points = crash_points;
    }

    pub(super) fn has_armed_crash_point(&self) -> bool {
        !self.armed_crash_points.is_empty()
    }

    pub fn get_crash_scope(&self, proposal: &Proposal) -> CrashScope {
        let is_involved =
            |shard: &ShardId| proposal.locks.iter().any(|lock| lock.object.shard() == *shard);
        CrashScope { participant: self.armed_scope.participant.filter(is_involved) }
    }

    pub fn reach_crash_point(&mut self, crash_point: CrashPoint, scope: CrashScope) {
        *self.crash_point_counts.entry(crash_point).or_default() += 1;
        if self.armed_crash_points.contains(&crash_point) && scope == self.armed_scope {
            self.freeze(Some(crash_point));
        }
    }

    pub fn count_crash_points(&self) -> Vec<(CrashPoint, u64)> {
        self.crash_point_counts.clone().into_iter().collect()
    }
}
