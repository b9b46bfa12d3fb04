//! The transitions between recovery, formatting, the restart rule and membership.

use std::ops::ControlFlow;

use flushline_faults::Mutant;
use flushline_protocol::{ForcedStart, Timestamp};
use flushline_store::{Store, StoreError, StoreOutput};

use super::{Node, State};
use crate::context::ErasedState;
use crate::integrity::VerificationQuery;
use crate::member::Member;
use crate::restart::RestartQuery;
use crate::restore_evidence::RestoreEvidence;
use crate::validation::is_valid_forced_start;
use crate::{NodeError, NodeOutput};

impl Node {
    /// Joins again as after a start with [`crate::NodeConfig::override_restart_rule`], but keeps the
    /// store open, since its disk might not open again. Returns false if `start` is invalid or this
    /// replica can never join. A repeated or outdated request has no effect.
    pub fn force_start(&mut self, now: Timestamp, start: &ForcedStart) -> bool {
        self.context.clock.advance_to(now);
        if !is_valid_forced_start(start)
            || matches!(
                self.state,
                State::Foreign | State::Witness(_) | State::Removed | State::Failed
            )
        {
            return false;
        }
        if self.context.forced_start.as_ref().is_some_and(|previous| previous.era >= start.era)
            || self.frontier().term.era() >= start.era
        {
            return true;
        }
        tracing::warn!(%start.era, %start.min_position, "an operator overrides the restart rule");
        self.context.forced_start = Some(start.clone());
        self.context.config.override_restart_rule = true;
        self.repeat_restart_rule();
        if start.stale_copies.contains(&self.context.config.index)
            && matches!(self.state, State::Restarting(_))
            && !self.context.restore_evidence.is_disk_current
        {
            self.start_rebuild("the disk is a copy that lacks operations of a current one");
        } else if let State::Damaged(query) | State::Restarting(query) = &mut self.state {
            *query = RestartQuery::new(&mut self.context);
        }
        true
    }

    /// Ends the roles of a replica that has joined, until it has satisfied the restart rule again.
    pub(super) fn repeat_restart_rule(&mut self) {
        if let State::Joined(member) = &mut self.state {
            member.leave_roles(&mut self.context);
            self.space_query.cancel();
            self.state = State::Restarting(RestartQuery::new(&mut self.context));
        }
    }

    pub(super) fn advance_restart(&mut self) {
        self.renew_process_if_due();
        let context = &mut self.context;
        self.state = match std::mem::replace(&mut self.state, State::Opening) {
            State::Restarting(query)
                if self.renewal_time.is_none()
                    && (query.is_complete(context) || Mutant::OldDiskVotes.is_active()) =>
            {
                let member = Member::new(context, query);
                // The operator accepted the risk of this start, not that of a later disk failure.
                context.config.override_restart_rule = false;
                State::Joined(Box::new(member))
            }
            State::Damaged(query) => {
                let verified_count = self.verification_query.poll_verified_count(context);
                if query.allows_format(context, verified_count) {
                    return self.format_store();
                }
                State::Damaged(query)
            }
            state => state,
        };
        if let State::Damaged(query) | State::Restarting(query) = &mut self.state {
            query.send_due_queries(context);
        }
    }

    pub(super) fn drain_store(&mut self) {
        while !matches!(self.state, State::Witness(_) | State::Removed | State::Failed)
            && let Some(output) = self.store_mut().poll_output()
        {
            match output {
                StoreOutput::Io(request) => {
                    let (now, read_count) =
                        (self.context.clock.driver_time(), self.store().count_pending_reads());
                    self.context.health.disk.is_leader = self.state.as_leader_mut().is_some();
                    self.context.health.disk.record_request(now, &request, read_count);
                    self.context.outputs.push_back(NodeOutput::Disk(request))
                }
                StoreOutput::CrashPoint(point) => self.context.report_crash_point(point),
                StoreOutput::Opened => self.handle_store_opened(),
                StoreOutput::Flushed(_) if self.is_store_open() => self.context.handle_flush(),
                StoreOutput::Flushed(_) => {}
                StoreOutput::ReadReady(token) => {
                    if let Some(leader) = self.state.as_leader_mut() {
                        leader.handle_block_loaded(token);
                    }
                    self.context.outputs.push_back(NodeOutput::BlockLoaded(token));
                }
                StoreOutput::Failed(error) => self.handle_store_error(error),
            }
        }
    }

    fn handle_store_opened(&mut self) {
        self.context.raft.attach_store(&self.context.config);
        self.context.report_configuration();
        self.context.has_data =
            self.context.raft.last_position().lsn.0 > 0 || has_records(self.store_mut());
        RestoreEvidence::handle_store_opened(&mut self.context);
        self.state = State::Restarting(RestartQuery::new(&mut self.context));
    }

    fn handle_store_error(&mut self, error: StoreError) {
        // The successor of a sole replica starts on a blank disk too.
        let config = &self.context.config;
        let has_peers = (config.replica_count > 1 || config.index.0 > 0) && !config.is_sole_member;
        match error {
            StoreError::Unformatted if has_peers => self.format_store(),
            StoreError::Corrupt { .. } if has_peers => self.start_rebuild(&error),
            _ if has_peers && error.forbids_format() => {
                tracing::error!(%error, "leaving the disk untouched; restart on a blank or own disk");
                self.state = State::Foreign;
            }
            _ => self.report_fatal_error(error.into()),
        }
    }

    pub(super) fn format_store(&mut self) {
        let nonce = self.context.random.next_u64();
        self.store_mut().format(nonce);
        self.verification_query = VerificationQuery::default();
        self.state = State::Opening;
    }

    /// Erases an intact disk, because a snapshot does not fit beside its tree.
    pub(super) fn format_for_space(&mut self) {
        let is_voter = matches!(&self.state, State::Joined(member) if !member.has_lost_data());
        let (term, last) = (self.context.raft.term(), self.context.raft.last_position());
        self.context.erased_state = is_voter.then_some(ErasedState { term, last });
        // The members that the operator has abandoned will not answer the next query either.
        self.context.config.override_restart_rule = self.context.is_resuming();
        self.leave_shard();
        self.context.outputs.push_back(NodeOutput::FormattingForSpace);
        self.format_store();
    }

    fn start_rebuild(&mut self, error: impl std::fmt::Display) {
        tracing::warn!(%error, "the disk will be formatted once a quorum of peers have verified theirs");
        self.leave_shard();
        self.state = State::Damaged(RestartQuery::new(&mut self.context));
    }

    pub(super) fn report_fatal_error(&mut self, error: NodeError) {
        self.leave_shard();
        self.state = State::Failed;
        self.context.outputs.push_back(NodeOutput::Fatal(error));
    }

    pub(super) fn leave_shard(&mut self) {
        if let State::Joined(member) = &mut self.state {
            member.stop_leading(&mut self.context);
        }
        self.space_query.cancel();
        self.context.detach_store();
        self.context.renew_process_id();
    }
}

/// A cache miss implies that a table exists.
fn has_records(store: &mut Store) -> bool {
    let mut is_found = false;
    let result = store.scan(&[], None, |_, _| {
        is_found = true;
        ControlFlow::Break(())
    });
    is_found || result.is_err()
}
