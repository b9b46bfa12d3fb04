//! Elections, read rounds, and quorums across membership changes.

use flushline_history::{EntryLabel, Sent, ServerEvent};
use flushline_protocol::{
    Configuration, ConsensusClaim, Fingerprint, Lsn, Membership, ReadRound, Received, ReplicaId,
    ReplicaIndex, Stamp, Term,
};

use crate::builder::{FOLLOWER, History, LEADER, to_position, to_replica};
use crate::namespace::*;

super::define_scenarios! {
    EarlyReply: count_excluded_member,
    EarlyReply: ignore_old_half_of_joint_quorum,
    EarlyReply: count_replaced_member,
    WrongMembership: skip_joint_configuration,
    WrongMembership: leave_unsaved_joint_configuration,
    WrongMembership: shrink_below_replica_count,
    WrongMembership: reuse_removed_index,
    WrongMembership: exclude_voter,
    WrongMembership: keep_overwritten_configuration,
    WrongElection: vote_for_shorter_log,
    WrongElection: vote_twice,
    WrongElection: lead_without_quorum,
    WrongElection: vote_before_all_answers,
    WrongElection: vote_in_reported_term,
    WrongElection: count_answers_for_earlier_process,
    EarlyApply: apply_beyond_reported_frontier,
    EarlyApply: count_acknowledgement_from_before_restart,
    EarlyApply: count_quorum_for_earlier_term,
    WrongElection: keep_nonce_after_restart,
    WrongMembership: promote_silent_learner,
    WrongMembership: promote_learner_after_restart_of_another_member,
    EarlyErasure: erase_disk_before_verifications,
    UnconfirmedRead: answer_read_in_earlier_round,
    UnconfirmedRead: read_stripe_in_unsent_round,
    WrongElection: acknowledge_earlier_term,
}

/// Has no disk stream, so its own flushes are trusted.
pub(super) const DISKLESS: ReplicaId = to_replica(S0, 2);

fn build_membership(epoch: u64, voters: &[u8]) -> Membership {
    let voters = voters.iter().copied().map(ReplicaIndex).collect();
    Membership { epoch, voters, index_count: 4, ..Default::default() }
}

/// The member with the highest index acknowledges the first entry before.
pub(super) fn append_configuration(
    history: &mut History,
    membership: Membership,
    next: Option<Membership>,
) {
    let (from, term) =
        (ReplicaIndex(next.as_ref().map_or(3, |next| next.index_count as u8 - 1)), Term(1));
    history.record_server(LEADER, ServerEvent::AcknowledgementReceived { from, term, lsn: Lsn(1) });
    let position = history.append_entry(S0, EntryLabel::Internal);
    let configuration = Configuration { position, membership, next };
    history.record_server(LEADER, ServerEvent::ConfigurationAdopted(configuration.into()));
}

fn change_membership(history: &mut History, next: Membership) {
    append_configuration(history, Membership::new(3), Some(next.clone()));
    history.commit_log(S0);
    append_configuration(history, next, None);
    history.commit_log(S0);
}

/// Replies to a mutation that the leader and `followers` have flushed.
fn reply_after_flushes(history: &mut History, followers: &[u8]) {
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.write_log(LEADER);
    history.flush_disk(LEADER);
    for &index in followers {
        history.acknowledge_log(to_replica(S0, index));
    }
    history.apply_log(S0);
    history.send_reply(id, position, REMOVED);
}

fn count_excluded_member(history: &mut History, is_faulty: bool) {
    if is_faulty {
        let excluded = [ReplicaIndex(2)].into();
        change_membership(history, Membership { excluded, ..build_membership(1, &[0, 1]) });
    }
    reply_after_flushes(history, &[2]);
}

fn ignore_old_half_of_joint_quorum(history: &mut History, is_faulty: bool) {
    append_configuration(history, Membership::new(3), Some(build_membership(1, &[0, 1, 3])));
    reply_after_flushes(history, if is_faulty { &[3] } else { &[2, 3] });
}

fn count_replaced_member(history: &mut History, is_faulty: bool) {
    change_membership(history, build_membership(1, &[0, 1, 3]));
    reply_after_flushes(history, &[3 - u8::from(is_faulty)]);
}

fn skip_joint_configuration(history: &mut History, is_faulty: bool) {
    let next = build_membership(1, &[0, 1, 3]);
    if is_faulty {
        append_configuration(history, next, None)
    } else {
        change_membership(history, next)
    }
}

fn leave_unsaved_joint_configuration(history: &mut History, is_faulty: bool) {
    let next = build_membership(1, &[0, 2, 3]);
    append_configuration(history, Membership::new(3), Some(next.clone()));
    history.commit_log(S0);
    if !is_faulty {
        history.acknowledge_log(DISKLESS);
    }
    append_configuration(history, next, None);
}

fn shrink_below_replica_count(history: &mut History, is_faulty: bool) {
    change_membership(history, build_membership(1, if is_faulty { &[0, 1] } else { &[0, 1, 3] }));
}

fn reuse_removed_index(history: &mut History, is_faulty: bool) {
    let current = build_membership(1, &[0, 1, 3]);
    change_membership(history, current.clone());
    let next = build_membership(2, &[0, 1, if is_faulty { 2 } else { 4 }]);
    append_configuration(history, current, Some(Membership { index_count: 5, ..next }));
}

pub(super) fn grant_vote(history: &mut History, voter: ReplicaId, to: ReplicaIndex, term: Term) {
    history.send_message(voter, Sent::Consensus { to, claim: ConsensusClaim::Vote { term } });
}

fn vote_for_shorter_log(history: &mut History, is_faulty: bool) {
    history.commit_entry(S0, EntryLabel::Internal);
    let (from, term, last) = (LEADER.index, Term(2), to_position(1, 2 - u64::from(is_faulty)));
    history.receive_input(FOLLOWER, Received::VoteRequest { from, term, last });
    history.write_log_in_term(FOLLOWER, term);
    history.flush_disk(FOLLOWER);
    grant_vote(history, FOLLOWER, from, term);
}

fn vote_twice(history: &mut History, is_faulty: bool) {
    for index in [0, is_faulty.into()] {
        grant_vote(history, DISKLESS, ReplicaIndex(index), Term(2));
    }
}

fn lead_without_quorum(history: &mut History, is_faulty: bool) {
    let (to, term) = (FOLLOWER.index, Term(2 + u64::from(is_faulty)));
    history
        .receive_input(DISKLESS, Received::Vote { from: to, nonce: Fingerprint(1), term: Term(2) });
    history.send_message(DISKLESS, build_append(term, ReadRound(0), Lsn(0)));
}

fn apply_beyond_reported_frontier(history: &mut History, is_faulty: bool) {
    history.receive_input(FOLLOWER, Received::Frontier(Lsn(2 - u64::from(is_faulty))));
    history.commit_entry(S0, EntryLabel::Internal);
}

fn answer_read_in_earlier_round(history: &mut History, is_faulty: bool) {
    let (to, term) = (FOLLOWER.index, Term(1));
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.send_message(LEADER, build_append(term, ReadRound(1), Lsn(0)));
    history.receive_input(LEADER, Received::Read(id));
    history.send_message(LEADER, build_append(term, ReadRound(2), Lsn(0)));
    let read_round = ReadRound(2 - u64::from(is_faulty));
    history.receive_input(
        LEADER,
        Received::Acknowledgement {
            from: to,
            nonce: Fingerprint(1),
            term,
            lsn: Lsn(1),
            read_round,
        },
    );
    history.send_reply(id, to_position(1, 1), build_found(A));
}

/// Each of `peers` reports term 2, for the nonce 1.
fn restart_replica(history: &mut History, peers: std::ops::Range<u8>, query_nonce: Fingerprint) {
    history.record_server(DISKLESS, ServerEvent::Started);
    let nonce = Fingerprint(1);
    history.send_message(DISKLESS, Sent::RestartQuery { nonce: query_nonce });
    for from in peers.map(ReplicaIndex) {
        let (term, position, configuration) = (Term(2), to_position(1, 1), to_position(0, 0));
        history.receive_input(
            DISKLESS,
            Received::RestartResponse { from, nonce, term, position, configuration },
        );
    }
}

fn vote_before_all_answers(history: &mut History, is_faulty: bool) {
    restart_replica(history, u8::from(is_faulty)..2, Fingerprint(1));
    grant_vote(history, DISKLESS, LEADER.index, Term(3));
}

fn count_answers_for_earlier_process(history: &mut History, is_faulty: bool) {
    restart_replica(history, 0..2, Fingerprint(1 + u32::from(is_faulty)));
    grant_vote(history, DISKLESS, LEADER.index, Term(3));
}

fn vote_in_reported_term(history: &mut History, is_faulty: bool) {
    restart_replica(history, 0..2, Fingerprint(1));
    grant_vote(history, DISKLESS, LEADER.index, Term(3 - u64::from(is_faulty)));
}

fn exclude_voter(history: &mut History, is_faulty: bool) {
    let next = build_membership(1, if is_faulty { &[0, 1, 2] } else { &[0, 1] });
    let next = Membership { excluded: [ReplicaIndex(2)].into(), ..next };
    append_configuration(history, Membership::new(3), Some(next));
}

fn keep_overwritten_configuration(history: &mut History, is_faulty: bool) {
    append_configuration(history, Membership::new(3), Some(build_membership(1, &[0, 1, 3])));
    if !is_faulty {
        history
            .record_server(LEADER, ServerEvent::ConfigurationAdopted(Configuration::new(3).into()));
    }
    let (position, entry) = (to_position(2, 2), EntryLabel::Internal);
    history.record_server(LEADER, ServerEvent::Applied { position, entry });
}

/// Names the follower's process and the sender's nonce by their numbers.
pub(super) fn build_stamp(process: u32, nonce: Option<u32>) -> Stamp {
    Stamp { to: FOLLOWER.index, process: Some(Fingerprint(process)), nonce: nonce.map(Fingerprint) }
}

pub(super) fn build_append(term: Term, read_round: ReadRound, frontier: Lsn) -> Sent {
    Sent::Append { stamp: build_stamp(1, Some(1)), term, read_round, frontier }
}

/// Elects the diskless replica for term 2, with a log that ends at LSN 5.
fn elect_diskless_replica(history: &mut History) {
    let (term, last) = (Term(2), to_position(1, 5));
    history
        .send_message(DISKLESS, Sent::VoteRequest { stamp: build_stamp(1, Some(1)), term, last });
    history.receive_input(
        DISKLESS,
        Received::Vote { from: FOLLOWER.index, nonce: Fingerprint(1), term },
    );
    history.send_message(DISKLESS, build_append(term, ReadRound(0), Lsn(0)));
}

fn announce_acknowledged_lsn(history: &mut History, lsn: Lsn) {
    let (from, nonce, term, read_round) = (FOLLOWER.index, Fingerprint(1), Term(2), ReadRound(0));
    history
        .receive_input(DISKLESS, Received::Acknowledgement { from, nonce, term, lsn, read_round });
    let stamp = build_stamp(2, Some(2));
    history.send_message(DISKLESS, Sent::Append { stamp, term, read_round, frontier: lsn });
}

fn count_acknowledgement_from_before_restart(history: &mut History, is_faulty: bool) {
    elect_diskless_replica(history);
    let (stamp, position) = (build_stamp(1 + u32::from(is_faulty), None), to_position(2, 6));
    history.send_message(DISKLESS, Sent::RestartResponse { stamp, term: Term(2), position });
    announce_acknowledged_lsn(history, Lsn(6));
}

fn count_quorum_for_earlier_term(history: &mut History, is_faulty: bool) {
    elect_diskless_replica(history);
    announce_acknowledged_lsn(history, Lsn(6 - u64::from(is_faulty)));
}

fn keep_nonce_after_restart(history: &mut History, is_faulty: bool) {
    elect_diskless_replica(history);
    let (stamp, last) = (build_stamp(2, Some(2 - u32::from(is_faulty))), to_position(2, 6));
    history.send_message(DISKLESS, Sent::VoteRequest { stamp, term: Term(3), last });
}

fn promote_silent_learner(history: &mut History, is_faulty: bool) {
    let next =
        Membership { index_count: 4 + u16::from(is_faulty), ..build_membership(1, &[0, 1, 3]) };
    append_configuration(history, Membership::new(3), Some(next));
}

/// The learner's only acknowledgement has a nonce that the restart has retired.
fn promote_learner_after_restart_of_another_member(history: &mut History, is_faulty: bool) {
    elect_diskless_replica(history);
    let (term, position) = (Term(2), to_position(2, 6));
    let stamp = build_stamp(2, None);
    history.send_message(DISKLESS, Sent::RestartResponse { stamp, term, position });
    let (from, nonce, read_round) = (ReplicaIndex(3), Fingerprint(1), ReadRound(0));
    let lsn = if is_faulty { Lsn(0) } else { position.lsn };
    history
        .receive_input(DISKLESS, Received::Acknowledgement { from, nonce, term, lsn, read_round });
    let (membership, next) = (Membership::new(3), Some(build_membership(1, &[0, 2, 3])));
    let configuration = Configuration { position: to_position(2, 7), membership, next };
    history.record_server(DISKLESS, ServerEvent::ConfigurationAdopted(configuration.into()));
}

fn erase_disk_before_verifications(history: &mut History, is_faulty: bool) {
    for from in (u8::from(is_faulty)..2).map(ReplicaIndex) {
        history.receive_input(DISKLESS, Received::Verification { from });
    }
    history.record_server(DISKLESS, ServerEvent::FormattingForSpace);
}

fn read_stripe_in_unsent_round(history: &mut History, is_faulty: bool) {
    let (stripe, snapshot, position) = (A, Default::default(), to_position(1, 1));
    let (from, nonce, term) = (FOLLOWER.index, Fingerprint(1), position.term);
    history.receive_input(LEADER, Received::StripeRead { stripe, snapshot });
    history.send_message(LEADER, build_append(term, ReadRound(1), Lsn(0)));
    let (lsn, read_round) = (position.lsn, ReadRound(1 + u64::from(is_faulty)));
    history.receive_input(LEADER, Received::Acknowledgement { from, nonce, term, lsn, read_round });
    history.send_message(LEADER, Sent::StripeContents { stripe, snapshot, position });
}

fn acknowledge_earlier_term(history: &mut History, is_faulty: bool) {
    for term in [2, 2 - u64::from(is_faulty)].map(Term) {
        let claim = ConsensusClaim::Acknowledgement { term, lsn: Lsn(1) };
        history.send_message(DISKLESS, Sent::Consensus { to: LEADER.index, claim });
    }
}
