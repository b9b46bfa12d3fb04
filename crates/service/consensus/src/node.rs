//! The public interface of a member.

mod life_cycle;
mod senders;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use flushline_device::IoCompletion;
use flushline_faults::Mutant;
use flushline_protocol::{
    Configuration, ConsensusMessage, CpuPressure, Era, IntegrityMessage, Invalidation, LogPosition,
    LogStatus, Lsn, MembershipChange, Nonce, ProcessList, ReadRound, ReplicaIndex, Role, Term,
    Timestamp,
};
use flushline_store::{CacheMiss, Store, StoreError, WriteBatchBuilder};

use crate::context::Context;
use crate::health::{HandoverReason, Health};
use crate::integrity::{Integrity, ScrubNumber, VerificationQuery};
use crate::leader::{Leader, ProposalPriority, send_record_request};
use crate::member::Member;
use crate::operations::find_last_operation;
use crate::payload::{encode_invalidation, split_payload};
use crate::position::{ExecutedPosition, SavedPosition};
use crate::restart::{RestartQuery, SpaceQuery};
use crate::restore_evidence::RestoreEvidence;
use crate::validation::{is_valid_state, is_well_formed};
use crate::witness::Witness;
use crate::{MembershipError, NodeConfig, NodeOutput, TransferError};

/// A witness has no timers, so it need not keep its clock running.
const IDLE_WITNESS_INTERVAL: Duration = Duration::from_secs(1);

/// One replica of a replicated store, or one of its witnesses.
///
/// Call order: any inputs, `advance`, then `poll_output` until `None`; and `advance` again at
/// `next_deadline`. Entries are applied only inside `advance`. Any input can end `is_serving`
/// before `StoppedServing` is polled.
pub struct Node {
    context: Context,
    state: State,
    /// The nonce of each peer's last restart query.
    query_nonces: BTreeMap<ReplicaIndex, Nonce>,
    /// While another process of this member supersedes this one: when this one tries again.
    renewal_time: Option<Timestamp>,
    space_query: SpaceQuery,
    /// Runs while this replica intends to erase its disk.
    verification_query: VerificationQuery,
    integrity: Integrity,
}

enum State {
    /// The store is recovering or formatting.
    Opening,
    /// The disk is unusable, and is formatted once enough peers have verified theirs.
    Damaged(RestartQuery),
    Restarting(RestartQuery),
    Joined(Box<Member>),
    /// The disk is not this replica's. It only answers restart queries, as a member without data.
    Foreign,
    /// The store is never opened.
    Witness(Box<Witness>),
    Removed,
    Failed,
}

impl Node {
    /// Starts the recovery of the store.
    ///
    /// The first disks of a shard must be bulk-loaded with the same records, at least one. A replica
    /// without data copies it from a peer and never leads, so a shard that has lost all its disks
    /// does not start afresh.
    pub fn new(config: NodeConfig, now: Timestamp) -> Self {
        let mut context = Context::new(config, now);
        Self {
            state: match config.is_witness {
                true => State::Witness(Box::new(Witness::new(&mut context))),
                false => State::Opening,
            },
            context,
            query_nonces: BTreeMap::new(),
            renewal_time: None,
            space_query: SpaceQuery::default(),
            verification_query: VerificationQuery::default(),
            integrity: Integrity::default(),
        }
    }

    /// Ignores a malformed message, and one from a removed member or a superseded process.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        from: ReplicaIndex,
        message: ConsensusMessage,
        processes: &ProcessList,
    ) {
        self.context.clock.advance_to(now);
        if !is_well_formed(&message) || !self.admit_sender(from, &message, processes) {
            return;
        }
        self.context.restore_evidence.observe_message(from, &message);
        match (&mut self.state, message) {
            (State::Witness(witness), message) => {
                witness.handle_message(&mut self.context, from, message)
            }
            (_, ConsensusMessage::RestartQuery { nonce }) => self.answer_restart_query(from, nonce),
            (_, ConsensusMessage::HealthReport(report)) => {
                self.context.health.handle_report(&mut self.context.clock, from, *report)
            }
            (_, ConsensusMessage::Integrity(message, era)) => {
                self.handle_integrity_message(from, *message, era)
            }
            (
                State::Damaged(query) | State::Restarting(query),
                ConsensusMessage::RestartResponse(response),
            ) => {
                if !query.is_from_other_history(&self.context, &response) {
                    query.handle_response(self.context.now(), from, response);
                }
                self.advance_restart();
            }
            (State::Joined(member), message) => {
                if let ConsensusMessage::RestartResponse(response) = &message
                    && self.space_query.handle_response(&self.context, from, response.clone())
                    && member.leader.is_none()
                {
                    return self.format_for_space();
                }
                // The query can expire between two chunks, so each message of the leader evaluates it.
                let is_forced = self.context.is_resuming()
                    && self.context.raft.leader() == Some(from)
                    && self.verification_query.is_verified(from);
                if is_forced && self.space_query.allows_forced_format(&self.context, from) {
                    return self.format_for_space();
                }
                match member.handle_message(&mut self.context, from, message) {
                    Ok(()) => {}
                    // The snapshot may fit once the outdated tree is gone.
                    Err(_) if self.context.has_data => {
                        let context = &mut self.context;
                        let verified_count = self.verification_query.poll_verified_count(context);
                        let is_forced =
                            context.is_resuming() && self.verification_query.is_verified(from);
                        if is_forced || verified_count >= context.membership().quorum_size() {
                            self.space_query.start_if_due(context)
                        }
                    }
                    // The leader repeats its chunk, and the disk may have space by then.
                    Err(_) => {}
                }
            }
            _ => {}
        }
    }

    fn handle_integrity_message(
        &mut self,
        from: ReplicaIndex,
        message: IntegrityMessage,
        era: Era,
    ) {
        if let IntegrityMessage::VerificationResponse(nonce) = message {
            self.verification_query.handle_response(&self.context, from, nonce);
        } else if self.has_data() {
            self.integrity.handle_message(&mut self.context, from, message, era);
        }
    }

    pub fn handle_io(&mut self, now: Timestamp, completion: IoCompletion) {
        self.context.clock.advance_to(now);
        if self.context.config.is_witness {
            if let State::Witness(witness) = &mut self.state
                && let Err(error) = witness.handle_io(&mut self.context, completion)
            {
                self.report_fatal_error(StoreError::Io(error).into());
            }
            return;
        }
        let is_probe = self
            .context
            .health
            .disk
            .record_completion(self.context.clock.driver_time(), completion.id);
        if !is_probe {
            self.store_mut().handle_completion(completion);
        }
        self.drain_store();
    }

    /// Hints that the process of `peer` has exited. A wrong hint costs one pre-vote.
    pub fn handle_peer_reset(&mut self, now: Timestamp, peer: ReplicaIndex) {
        self.context.clock.advance_to(now);
        if let State::Joined(member) = &mut self.state {
            member.handle_peer_reset(&self.context, peer);
        }
    }

    /// While `is_batching`, a leader saves CPU time at the cost of latency: the followers that its
    /// quorum does not need get their entries up to one heartbeat interval later.
    pub fn set_batching(&mut self, is_batching: bool) {
        self.context.is_batching = is_batching;
    }

    /// Runs the timers and applies committed entries. Everything proposed since the last call
    /// becomes one log write and, up to 64 KiB, one append per follower.
    pub fn advance(&mut self, now: Timestamp) {
        self.context.clock.advance_to(now);
        if let State::Witness(witness) = &mut self.state {
            witness.advance(&mut self.context);
            return self.renew_process_if_due();
        }
        self.drain_store();
        self.advance_restart();
        if let State::Joined(member) = &mut self.state
            && let Err(error) = member.advance(&mut self.context)
        {
            self.report_fatal_error(error);
        }
        if matches!(self.state, State::Joined(_)) {
            Health::send_due_reports(&mut self.context);
        }
        self.advance_integrity();
        self.store_mut().advance();
        self.drain_store();
    }

    fn advance_integrity(&mut self) {
        self.integrity.retry_deferred_writes(&mut self.context);
        if self.has_data() {
            let is_serving = self.is_serving();
            self.integrity.advance(&mut self.context, is_serving);
        }
        if let Some(leader) = self.state.as_serving_leader()
            && self.integrity.poll_transfer(&self.context)
            && !Mutant::LeaderIgnoresReadStall.is_active()
        {
            leader.transfer_to_best_peer(&mut self.context);
        }
        // The commit of those entries may need a snapshot, which waits for the repair.
        if let Some(leader) = self.state.as_leader_mut().filter(|leader| leader.is_starting())
            && self.integrity.is_repair_awaiting_entries(&self.context)
        {
            leader.transfer_to_best_peer(&mut self.context);
        }
    }

    /// Whether [`Store::is_low_on_space`] holds for any replica that this one hears from.
    pub fn is_low_on_space(&self) -> bool {
        self.store().is_low_on_space()
            || self.context.peer_fullness.max_used_reserve_percent().is_some()
    }

    /// The highest [`Store::used_reserve_percent`] of the replicas that this one hears from.
    pub fn used_reserve_percent(&self) -> u64 {
        let peer_percent = self.context.peer_fullness.max_used_reserve_percent();
        self.store().used_reserve_percent().max(peer_percent.unwrap_or(0))
    }

    /// See [`Store::report_malformed_record`]. A sole replica cannot repair the record.
    pub fn report_malformed_record(&mut self) -> Result<(), CacheMiss> {
        let has_peers = !self.context.list_peers().is_empty();
        if has_peers { self.store_mut().report_malformed_record() } else { Ok(()) }
    }

    /// Starts to verify everything stored, at the disk's speed. The scrub requires `has_data`.
    pub fn request_scrub(&mut self) -> ScrubNumber {
        self.integrity.scrubs.request_scrub()
    }

    /// Damage that the scrub found may still await its repair.
    pub fn has_finished_scrub(&self, scrub: ScrubNumber) -> bool {
        self.integrity.scrubs.has_finished(scrub)
    }

    /// At or before the last `now` if `advance` has work to do.
    pub fn next_deadline(&self) -> Timestamp {
        let deadline = match &self.state {
            State::Foreign | State::Removed | State::Failed => None,
            State::Witness(witness) => match witness.next_deadline().or(self.renewal_time) {
                None => return self.context.clock.driver_time() + IDLE_WITNESS_INTERVAL,
                deadline => deadline,
            },
            _ if self.store().has_pending_work() => Some(self.context.now()),
            _ if self.has_data() && self.integrity.has_pending_work(&self.context) => {
                Some(self.context.now())
            }
            State::Opening => None,
            State::Damaged(query) | State::Restarting(query) => Some(query.next_deadline()),
            State::Joined(member) => member.next_deadline(&self.context),
        };
        let deadline = self.context.clock.to_driver_deadline(deadline);
        match self.state {
            State::Joined(_) => deadline.min(self.context.health.report_deadline()),
            _ => deadline,
        }
    }

    pub fn poll_output(&mut self) -> Option<NodeOutput> {
        if self.context.outputs.is_empty() {
            // The caller's own reads may have queued disk requests.
            self.drain_store();
        }
        self.context.outputs.pop_front()
    }

    pub fn is_serving(&self) -> bool {
        self.state.as_leader().is_some_and(Leader::is_serving)
    }

    /// Whether the node is serving and new work should be admitted. `propose` works regardless, so
    /// that work which was already admitted can finish.
    pub fn has_capacity(&self) -> bool {
        self.has_capacity_for(ProposalPriority::Normal)
    }

    /// Like [`Self::has_capacity`], for work of `priority`.
    pub fn has_capacity_for(&self, priority: ProposalPriority) -> bool {
        self.state.as_leader().is_some_and(|leader| leader.has_capacity(&self.context, priority))
    }

    /// The position that the next proposal will get. Requires `is_serving`.
    pub fn next_position(&self) -> LogPosition {
        assert!(self.state.as_leader().is_some(), "the node is not serving");
        self.context.raft.next_position()
    }

    /// The last entry of the log, including queued proposals. Requires `is_serving`.
    pub fn executed_position(&self) -> ExecutedPosition {
        let LogPosition { term, lsn } = self.next_position();
        ExecutedPosition(LogPosition { term, lsn: Lsn(lsn.0 - 1) })
    }

    /// Requires `is_serving`, and at most [`crate::MAX_PROPOSAL_BYTES`] in `label` and `batch`.
    /// [`Store::get_executed`] shows the writes at once.
    pub fn propose(&mut self, label: &[u8], batch: &WriteBatchBuilder) -> ExecutedPosition {
        let leader = self.state.as_serving_leader().expect("the node is not serving");
        ExecutedPosition(leader.propose_mutation(&mut self.context, label, batch))
    }

    /// Returns a round that starts after this call. Its confirmation proves that no later term had
    /// a leader at the time of the call. Requires `is_serving`.
    pub fn request_read_round(&mut self) -> ReadRound {
        assert!(self.is_serving(), "the node is not serving");
        self.context.read_rounds.request_round()
    }

    pub fn confirmed_read_round(&self) -> ReadRound {
        self.context.read_rounds.confirmed()
    }

    /// Stops serving and asks `to` to campaign. If it does not, this node campaigns for a new term.
    pub fn transfer_leadership(
        &mut self,
        now: Timestamp,
        to: ReplicaIndex,
    ) -> Result<(), TransferError> {
        self.context.clock.advance_to(now);
        let leader = self.state.as_serving_leader().ok_or(TransferError::NotServing)?;
        if to == self.context.config.index {
            return Ok(());
        }
        leader.start_transfer(&mut self.context, to)
    }

    /// Hands over, because this leader's messages reach no client or no other shard. The caller
    /// repeats the call while that holds.
    pub fn report_unreachable(&mut self, now: Timestamp) {
        self.context.clock.advance_to(now);
        if let Some(leader) = self.state.as_serving_leader()
            && !Mutant::UnreachableLeaderStays.is_active()
        {
            leader.hand_over(&mut self.context, HandoverReason::Unreachable);
        }
    }

    /// Stops serving and campaigns in a new era, so that no disk with another history can return.
    pub fn start_era(&mut self, now: Timestamp) {
        self.context.clock.advance_to(now);
        if let State::Joined(member) = &mut self.state {
            member.campaign_in_new_era(&mut self.context);
        }
    }

    /// Returns the position of the entry, or `None` if this replica cannot append it.
    pub fn propose_invalidation(&mut self, invalidation: &Invalidation) -> Option<LogPosition> {
        let payload = encode_invalidation(invalidation).filter(|_| self.has_capacity())?;
        Some(self.context.raft.propose_entry([&payload, &[]], &WriteBatchBuilder::default()))
    }

    /// Postpones the handover of a slow leader, because requests arrive faster than it executes them.
    pub fn report_saturation(&mut self) {
        self.context.health.record_saturation(self.context.clock.driver_time());
    }

    /// A leader that waits for a core hands over to a peer that has an idle one. Call it a few times a second.
    pub fn report_cpu_pressure(&mut self, pressure: CpuPressure) {
        self.context.health.cpu = Some(pressure);
    }

    /// On success, `MembershipChanged` or `StoppedServing` follows.
    pub fn change_membership(&mut self, change: MembershipChange) -> Result<(), MembershipError> {
        let leader = self.state.as_serving_leader().ok_or(MembershipError::NotServing)?;
        leader.change_membership(&mut self.context, change)
    }

    /// Whether `get` and `scan` may be called on the store. True while serving.
    pub fn is_store_open(&self) -> bool {
        matches!(self.state, State::Restarting(_) | State::Joined(_))
    }

    /// Whether the store is open and holds a state of the shard. A formatted store holds none
    /// until a snapshot is installed.
    pub fn has_data(&self) -> bool {
        self.is_store_open() && self.context.has_data
    }

    /// Whether the shard is known not to run on an older copy of its disks, or has begun an era since.
    pub fn is_history_current(&self) -> bool {
        self.context.restore_evidence.is_history_current
    }

    /// Returns LSNs that a witness knows to be saved and that this leader lacks, which shows a rollback of
    /// the replicas. A new era abandons them.
    pub fn find_lost_entries(&self) -> Option<RangeInclusive<Lsn>> {
        self.state.as_leader().and_then(|_| RestoreEvidence::find_lost_entries(&self.context))
    }

    /// The shard lacks saved entries of its era. Until a later one, its disks count as older copies.
    pub fn report_rollback(&mut self) {
        RestoreEvidence::leave_current_history(&mut self.context);
    }

    /// The last one in the log.
    pub fn configuration(&self) -> &Configuration {
        self.context.configuration()
    }

    /// Returns the frontier that `witness` has named, or `None` if it has not answered this process.
    pub fn get_witnessed_frontier(&self, witness: ReplicaIndex) -> Option<LogPosition> {
        self.context.restore_evidence.get_witnessed_frontier(witness)
    }

    /// Takes the `frontier` on the disk of a stopped `witness` as its answer. Returns whether it is valid.
    pub fn report_witnessed_frontier(
        &mut self,
        witness: ReplicaIndex,
        frontier: LogPosition,
    ) -> bool {
        let is_valid = is_valid_state(frontier.term, frontier);
        if is_valid {
            self.context.restore_evidence.record_frontier(witness, frontier);
        }
        is_valid
    }

    /// Asks `witness`, which need not be a member, for its frontier. Requires `is_serving`.
    pub fn query_witness(&mut self, witness: ReplicaIndex) {
        send_record_request(&mut self.context, witness, Lsn(0));
    }

    /// This leader sends its frontier only to `witnesses`. Any other may have one that shows a rollback.
    pub fn set_checked_witnesses(&mut self, witnesses: Vec<ReplicaIndex>) {
        self.context.restore_evidence.checked_witnesses = (self.term(), witnesses);
    }

    pub fn store(&self) -> &Store {
        self.context.raft.store()
    }

    /// For reads and merge steps only.
    pub fn store_mut(&mut self) -> &mut Store {
        self.context.raft.store_mut()
    }

    pub fn term(&self) -> Term {
        self.context.raft.term()
    }

    /// The leader of `term`, if known.
    pub fn leader(&self) -> Option<ReplicaIndex> {
        self.context.raft.leader()
    }

    /// The position of the last applied entry, or 0:0 while the store is not open.
    pub fn frontier(&self) -> SavedPosition {
        let applied = self.is_store_open().then(|| self.store().applied_position());
        SavedPosition(applied.unwrap_or_default())
    }

    /// Returns the labels of the applied entries after `after` that the log still retains.
    pub fn iter_applied_labels(&self, after: Lsn) -> impl Iterator<Item = (LogPosition, Bytes)> {
        let (entries, frontier) =
            (self.store().log().iter_entries_after(after), self.frontier().lsn);
        entries.take_while(move |entry| entry.position.lsn <= frontier).map_while(|entry| {
            Some((entry.position, entry.payload.slice_ref(split_payload(&entry.payload)?.0)))
        })
    }

    /// The log has no entry after the result that clients can observe.
    pub fn find_last_operation(&self) -> LogPosition {
        let last = self.has_data().then(|| self.context.raft.last_position().lsn);
        last.map(|last| find_last_operation(&self.context, last)).unwrap_or_default()
    }

    pub fn get_status(&self) -> LogStatus {
        let (role, awaited_replicas) = match &self.state {
            State::Witness(witness) => return witness.get_status(),
            State::Opening | State::Failed => (Role::Recovering, Vec::new()),
            State::Removed => (Role::Removed, Vec::new()),
            State::Foreign => (Role::Foreign, Vec::new()),
            State::Damaged(query) => (Role::Learner, query.list_awaited_voters()),
            State::Restarting(query) => (Role::Restarting, query.list_awaited_voters()),
            State::Joined(member) => {
                (member.get_role(&self.context), member.list_awaited_peers(&self.context))
            }
        };
        let store = self.is_store_open().then(|| self.store());
        LogStatus {
            role,
            term: self.term(),
            leader: self.leader(),
            // The leader's state already reflects its queued proposals, so it is not idle with any.
            appended: match self.state.as_leader() {
                Some(_) => self.executed_position().lsn,
                None => self.context.raft.last_position().lsn,
            },
            flushed: *self.context.raft.flushed_lsn(),
            frontier: *self.frontier(),
            awaited_replicas,
            capacity_bytes: self.context.config.store.capacity_bytes,
            has_wrapped_log: store.is_some_and(Store::has_wrapped_log),
            installed_chunk_count: match &self.state {
                State::Joined(member) => member.count_installed_chunks(),
                _ => 0,
            },
            used_bytes: store.map_or(0, Store::used_bytes),
            archived_bytes: store.map_or(0, Store::get_archived_bytes),
            compaction_backlog_bytes: store.map_or(0, Store::compaction_backlog_bytes),
            integrity: self.integrity.get_status(&self.context),
            flushed_position: store.map(|store| store.flushed_state().last).unwrap_or_default(),
            membership: self.context.raft.configurations().applied().membership.clone(),
            is_unfit_to_lead: !self.context.health.is_fit(self.context.clock.driver_time()),
            is_disk_open: self.is_store_open(),
            has_data: self.has_data(),
            latest_configuration: Box::new(self.context.configuration().clone()),
            is_disk_current: self.context.restore_evidence.is_disk_current,
            last_operation_position: LogPosition::default(),
            unchecked_witnesses: Vec::new(),
            followers: self
                .state
                .as_leader()
                .map(|leader| leader.list_followers(&self.context))
                .unwrap_or_default(),
        }
    }
}

impl State {
    fn as_leader(&self) -> Option<&Leader> {
        if let Self::Joined(member) = self { member.leader.as_ref() } else { None }
    }

    fn as_leader_mut(&mut self) -> Option<&mut Leader> {
        if let Self::Joined(member) = self { member.leader.as_mut() } else { None }
    }

    fn as_serving_leader(&mut self) -> Option<&mut Leader> {
        self.as_leader_mut().filter(|leader| leader.is_serving())
    }
}
