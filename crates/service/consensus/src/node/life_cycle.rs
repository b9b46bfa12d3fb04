//! The transitions between recovery, formatting, the restart rule and membership.

use std::ops::ControlFlow;

use flushline_faults::Mutant;
use flushline_store::{Store, StoreError, StoreOutput};

use super::{Node, State};
use crate::integrity::VerificationQuery;
use crate::member::Member;
use crate::restart::RestartQuery;
use crate::{NodeError, NodeOutput};

impl Node {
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
        while !matches!(self.state, State::Removed | State::Failed)
            && let Some(output) = self.store_mut().poll_output()
        {
            match output {
                StoreOutput::Io(request) => {
                    let (now, read_count) =
                        (self.context.clock.driver_time(), self.store().count_pending_reads());
                    self.context.health.record_disk_request(now, &request, read_count);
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
        self.state = State::Restarting(RestartQuery::new(&mut self.context));
    }

    fn handle_store_error(&mut self, error: StoreError) {
        // The successor of a sole replica starts on a blank disk too.
        let has_peers = self.context.config.replica_count > 1 || self.context.config.index.0 > 0;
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

    fn start_rebuild(&mut self, error: &StoreError) {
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
