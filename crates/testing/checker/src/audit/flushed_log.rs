//! Derives the flushed term, vote and log of a replica from its disk alone.

use std::collections::VecDeque;

use flushline_history::LogMark;
use flushline_protocol::{ConsensusClaim, LogPosition, ReplicaId, ReplicaIndex, Term, Timestamp};

use crate::crash::{Trace, WriteIndex};
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// How many flushes an explanation shows.
const RECENT_FLUSH_COUNT: usize = 2;

#[derive(Clone, Copy)]
struct Frame {
    submitted: Timestamp,
    write_index: WriteIndex,
    mark: LogMark,
}

struct Flush {
    id: u64,
    submitted: Timestamp,
    /// With whether it succeeded.
    completed: Option<(Timestamp, bool)>,
}

#[derive(Default)]
pub(super) struct FlushedLog {
    replica: ReplicaId,
    /// The last frame that is durable together with all earlier frames of its incarnation.
    durable: Option<Frame>,
    /// The later frames of the current incarnation.
    pending: VecDeque<Frame>,
    /// Frames after `durable` whose process or power ended. Recovery may find any of them.
    abandoned: Vec<Frame>,
    /// The highest durable position of this incarnation; a new leader may truncate the log.
    highest_position: LogPosition,
    recent_flushes: VecDeque<Flush>,
    /// The highest term and position that a witness has confirmed, in any process on this disk.
    confirmed_record: (Term, LogPosition),
    /// After a labelled fault, recovery may find anything, however much later.
    pub is_damaged: bool,
    /// Takes effect at the next incarnation, because the last messages that relied on the old log
    /// may have the same timestamp and follow in the merged history.
    pub is_discarded: bool,
}

fn describe_mark(mark: &LogMark) -> String {
    let vote = mark.vote.map_or("no vote".into(), |index| format!("vote for r{index}"));
    format!("log to {}, term {}, {vote}", mark.last, mark.term)
}

impl FlushedLog {
    pub fn new(replica: ReplicaId) -> Self {
        Self { replica, ..Self::default() }
    }

    pub fn submit_frame(
        &mut self,
        time: Timestamp,
        write_index: WriteIndex,
        mark: LogMark,
        trace: &Trace,
        findings: &mut Findings,
    ) {
        if self.is_discarded && mark.frame_number == 0 {
            *self = Self { is_damaged: self.is_damaged, ..Self::new(self.replica) };
        }
        // A store that is out of space submits the bytes of a failed write again.
        if let Some(frame) = self.find_pending(&mark)
            && trace.is_lost(frame.write_index)
        {
            frame.write_index = write_index;
            return;
        }
        let is_same_incarnation = |frame: &Frame| frame.mark.incarnation == mark.incarnation;
        let previous = self.pending.back().copied().or(self.durable).filter(is_same_incarnation);
        if mark.frame_number == 0 && !self.durable.as_ref().is_some_and(is_same_incarnation) {
            self.abandon_pending_frames();
            self.highest_position = LogPosition::default();
            self.check_recovery(time, &mark, findings);
        } else if previous.is_none_or(|frame| frame.mark.frame_number + 1 != mark.frame_number)
            || self.pending.is_empty() && self.abandoned.iter().any(|frame| frame.mark == mark)
        {
            // Recovery writes old frames again, which adds nothing to the log. That holds even for
            // the frame after `durable`, because the abandoned frames after it may have survived too.
            return;
        }
        self.pending.push_back(Frame { submitted: time, write_index, mark });
    }

    fn find_pending(&mut self, mark: &LogMark) -> Option<&mut Frame> {
        let offset = mark.frame_number.checked_sub(self.pending.front()?.mark.frame_number)?;
        self.pending.get_mut(usize::try_from(offset).ok()?).filter(|frame| frame.mark == *mark)
    }

    /// The first frame of an incarnation holds what recovery found. Saved frames must survive,
    /// submitted ones may, and nothing else may appear.
    fn check_recovery(&self, time: Timestamp, recovered: &LogMark, findings: &mut Findings) {
        let Some(durable) = self.durable.filter(|_| !self.is_damaged) else { return };
        let to_state = |mark: &LogMark| (mark.term, mark.vote, mark.last);
        let mut candidates = self.abandoned.iter().chain([&durable]);
        if candidates.any(|frame| to_state(&frame.mark) == to_state(recovered)) {
            return;
        }
        findings.report_violation(Rule::WrongRecovery, time, self.replica.shard, || {
            let (recovered, durable) = (describe_mark(recovered), describe_mark(&durable.mark));
            let mut evidence = self.explain_flushes();
            let actor = Actor::Server(self.replica);
            evidence.push(Step::new(time, actor, format!("restarts with {recovered}")));
            let message = format!(
                "{actor} recovered ({recovered}), which is neither what it had flushed ({durable}) \
                 nor what it wrote after that, and no fault damaged its disk"
            );
            (message, evidence)
        });
    }

    pub fn submit_flush(&mut self, time: Timestamp, id: u64) {
        if self.recent_flushes.len() == RECENT_FLUSH_COUNT {
            self.recent_flushes.pop_front();
        }
        self.recent_flushes.push_back(Flush { id, submitted: time, completed: None });
    }

    pub fn complete_command(&mut self, time: Timestamp, id: u64, is_success: bool, trace: &Trace) {
        if let Some(flush) = self.recent_flushes.iter_mut().find(|flush| flush.id == id) {
            flush.completed = Some((time, is_success));
        }
        while let Some(frame) =
            self.pending.pop_front_if(|frame| trace.is_durable(frame.write_index))
        {
            self.durable = Some(frame);
            self.highest_position = self.highest_position.max(frame.mark.last);
            self.abandoned.clear();
        }
    }

    pub fn abandon_pending_frames(&mut self) {
        self.abandoned.extend(self.pending.drain(..));
    }

    pub fn get_position(&self) -> LogPosition {
        self.durable.map(|frame| frame.mark.last).unwrap_or_default()
    }

    /// Returns the end of the flushed log, if the disk is in `term` and has no entry of that term.
    pub fn get_earlier_position(&self, term: Term) -> Option<LogPosition> {
        let mark = self.durable?.mark;
        (mark.term == term && mark.last.term < term).then_some(mark.last)
    }

    /// Returns the highest position of this incarnation, flushed or not.
    pub fn get_highest_position(&self) -> LogPosition {
        self.pending.iter().map(|frame| frame.mark.last).fold(self.highest_position, Ord::max)
    }

    /// A claim for a term that the disk has left behind is equivalent to a delayed message.
    pub fn supports_claim(&self, to: ReplicaIndex, claim: ConsensusClaim) -> bool {
        let (flushed_term, vote) =
            self.durable.map_or((Term(0), None), |frame| (frame.mark.term, frame.mark.vote));
        match claim {
            ConsensusClaim::Acknowledgement { term, lsn } => {
                let flushed = self.get_position();
                // The flushed log may be long enough only because it ends in overwritten entries.
                let is_overwritten = self.pending.front().is_some_and(|frame| {
                    let LogMark { term: frame_term, last, .. } = frame.mark;
                    frame_term <= term && last.term > flushed.term && last.lsn <= lsn
                });
                flushed_term > term || (flushed.lsn >= lsn && !is_overwritten)
            }
            ConsensusClaim::Vote { term } => {
                flushed_term > term || (flushed_term == term && vote == Some(to))
            }
            ConsensusClaim::Leadership { term } => {
                self.supports_claim(self.replica.index, ConsensusClaim::Vote { term })
            }
            ConsensusClaim::FlushedState { term, position } => {
                flushed_term >= term && position <= self.highest_position.max(self.get_position())
            }
            ConsensusClaim::Nothing => true,
        }
    }

    /// Returns why a witness may not report `term` and `position`, if it may not. Unlike a log, its record
    /// is never truncated. `is_confirmation` tells the answer to a leader or a candidate from that to a
    /// restarted replica.
    pub fn report_record(
        &mut self,
        (term, position): (Term, LogPosition),
        is_confirmation: bool,
    ) -> Option<String> {
        if self.is_damaged || self.is_discarded {
            return None;
        }
        let (confirmed_term, confirmed_position) = self.confirmed_record;
        if term < confirmed_term || position < confirmed_position {
            return Some(format!(
                "although it has confirmed term {confirmed_term} and position {confirmed_position}, \
                 and no fault damaged its disk"
            ));
        }
        if is_confirmation {
            self.confirmed_record = (term, position);
        }
        None
    }

    /// Shows the last durable frame, the last volatile one and the flushes around them.
    pub fn explain_flushes(&self) -> Vec<Step> {
        let (server, disk) = (Actor::Server(self.replica), Actor::Disk(self.replica));
        let volatile = self.pending.back().or(self.abandoned.last());
        let mut steps = Vec::new();
        for (frame, state) in [(self.durable.as_ref(), "flushed"), (volatile, "not flushed")] {
            steps.extend(frame.map(|frame| {
                let text = format!("write: {} ({state})", describe_mark(&frame.mark));
                Step::new(frame.submitted, server, text).with_peer(disk)
            }));
        }
        for &Flush { id, submitted, completed } in &self.recent_flushes {
            steps.push(Step::new(submitted, server, format!("flush {id}")).with_peer(disk));
            steps.extend(completed.map(|(time, is_success)| {
                let outcome = if is_success { "completed" } else { "failed" };
                Step::new(time, disk, format!("flush {id} {outcome}")).with_peer(server)
            }));
        }
        steps
    }
}
