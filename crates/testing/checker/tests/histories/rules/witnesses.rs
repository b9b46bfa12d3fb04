//! Commits, elections and restarts in a shard with position witnesses.

use flushline_history::{EntryLabel, Sent, ServerEvent};
use flushline_protocol::{
    Configuration, ConsensusClaim, Fingerprint, LogPosition, Lsn, Membership, ReadRound, Received,
    ReplicaId, ReplicaIndex, Term,
};

use super::consensus::{DISKLESS, append_configuration, build_append, build_stamp, grant_vote};
use crate::builder::{FOLLOWER, History, LEADER, to_position, to_replica};
use crate::namespace::*;

super::define_scenarios! {
    EarlyReply: reply_without_third_voter,
    EarlyReply: count_witnesses_as_copies,
    EarlyReply: count_excluded_witness,
    UnflushedClaim: request_record_before_quorum,
    UnflushedClaim: confirm_unflushed_record,
    WrongRecovery: lower_confirmed_record,
    WrongElection: lead_without_third_vote,
    WrongElection: vote_without_replica_and_witness,
    WrongElection: vote_below_recorded_position,
    WrongMembership: promote_silent_witness,
    WrongMembership: reuse_witness_index,
}

const WITNESS: ReplicaId = to_replica(S0, 255);
const NONCE: Fingerprint = Fingerprint(1);

fn build_membership(epoch: u64, witnesses: &[u8]) -> Membership {
    let witnesses = witnesses.iter().copied().map(ReplicaIndex).collect();
    Membership { epoch, witnesses, witness_index_count: 2, ..Membership::new(3) }
}

fn receive_record(history: &mut History, replica: ReplicaId, from: u8, position: LogPosition) {
    let (from, term) = (ReplicaIndex(from), position.term);
    history
        .receive_input(replica, Received::PositionRecorded { from, nonce: NONCE, term, position });
}

/// All three replicas flush both entries of the change.
fn change_membership(
    history: &mut History,
    current: Membership,
    next: Membership,
) -> Configuration {
    for (membership, next) in [(current, Some(next.clone())), (next.clone(), None)] {
        append_configuration(history, membership, next);
        history.acknowledge_log(DISKLESS);
        history.commit_log(S0);
    }
    Configuration { position: history.get_last_position(S0), membership: next, next: None }
}

/// Both witnesses answer the leader first.
fn add_witnesses(history: &mut History, next: Membership) -> Configuration {
    for witness in [255, 254] {
        receive_record(history, LEADER, witness, to_position(1, 1));
    }
    change_membership(history, Membership::new(3), next)
}

/// Replies to a mutation that the leader and `followers` have flushed, and `witnesses` have recorded.
fn reply_after_records(history: &mut History, followers: &[u8], witnesses: &[u8]) {
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.write_log(LEADER);
    history.flush_disk(LEADER);
    followers.iter().for_each(|&index| history.acknowledge_log(to_replica(S0, index)));
    witnesses.iter().for_each(|&witness| receive_record(history, LEADER, witness, position));
    history.send_reply(id, position, REMOVED);
    history.acknowledge_log(DISKLESS);
    history.commit_log(S0);
}

fn reply_without_third_voter(history: &mut History, is_faulty: bool) {
    add_witnesses(history, build_membership(1, &[255, 254]));
    reply_after_records(history, &[2], if is_faulty { &[] } else { &[254] });
}

fn count_witnesses_as_copies(history: &mut History, is_faulty: bool) {
    add_witnesses(history, build_membership(1, &[255, 254]));
    reply_after_records(history, if is_faulty { &[] } else { &[2] }, &[255, 254]);
}

fn count_excluded_witness(history: &mut History, is_faulty: bool) {
    let excluded_witnesses = [ReplicaIndex(254)].into();
    add_witnesses(history, Membership { excluded_witnesses, ..build_membership(1, &[255]) });
    reply_after_records(history, &[2], &[255 - u8::from(is_faulty)]);
}

fn request_record_before_quorum(history: &mut History, is_faulty: bool) {
    add_witnesses(history, build_membership(1, &[255, 254]));
    let position = history.append_entry(S0, EntryLabel::Internal);
    history.write_log(LEADER);
    history.flush_disk(LEADER);
    if !is_faulty {
        history.acknowledge_log(DISKLESS);
    }
    let stamp = build_stamp(1, Some(1));
    history.send_message(LEADER, Sent::RecordRequest { stamp, term: Term(1), position });
}

fn confirm_record(history: &mut History, position: LogPosition) {
    let claim = ConsensusClaim::FlushedState { term: Term(1), position };
    history.send_message(WITNESS, Sent::Consensus { to: LEADER.index, claim });
}

fn confirm_unflushed_record(history: &mut History, is_faulty: bool) {
    let position = history.commit_entry(S0, EntryLabel::Internal);
    history.write_log(WITNESS);
    if !is_faulty {
        history.flush_disk(WITNESS);
    }
    confirm_record(history, position);
}

fn lower_confirmed_record(history: &mut History, is_faulty: bool) {
    confirm_unflushed_record(history, false);
    confirm_record(history, to_position(1, 2 - u64::from(is_faulty)));
}

/// Each of `peers` reports term 1, and the witnesses report `recorded`.
fn restart_replica(history: &mut History, replica: ReplicaId, peers: &[u8], recorded: LogPosition) {
    let adopted = add_witnesses(history, build_membership(1, &[255, 254]));
    let configuration = adopted.position;
    history.record_server(replica, ServerEvent::Started);
    history.record_server(replica, ServerEvent::ConfigurationAdopted(adopted.into()));
    history.send_message(replica, Sent::RestartQuery { nonce: NONCE });
    for from in peers.iter().copied().map(ReplicaIndex) {
        let (nonce, term) = (NONCE, Term(1));
        let position = if from.0 < 3 { configuration } else { recorded };
        history.receive_input(
            replica,
            Received::RestartResponse { from, nonce, term, position, configuration },
        );
    }
}

fn vote_for_log(history: &mut History, last: LogPosition) {
    let (from, term) = (LEADER.index, Term(2));
    history.receive_input(FOLLOWER, Received::VoteRequest { from, term, last });
    history.write_log_in_term(FOLLOWER, term);
    history.flush_disk(FOLLOWER);
    grant_vote(history, FOLLOWER, from, term);
}

fn lead_without_third_vote(history: &mut History, is_faulty: bool) {
    restart_replica(history, DISKLESS, &[0, 1], LogPosition::default());
    let (stamp, term, last) = (build_stamp(1, Some(1)), Term(2), history.get_last_position(S0));
    history.send_message(DISKLESS, Sent::VoteRequest { stamp, term, last });
    history.receive_input(DISKLESS, Received::Vote { from: FOLLOWER.index, nonce: NONCE, term });
    let (from, recorded_term) = (WITNESS.index, Term(2 - u64::from(is_faulty)));
    history.receive_input(
        DISKLESS,
        Received::PositionRecorded { from, nonce: NONCE, term: recorded_term, position: last },
    );
    history.send_message(DISKLESS, build_append(term, ReadRound(0), Lsn(0)));
}

fn vote_without_replica_and_witness(history: &mut History, is_faulty: bool) {
    restart_replica(
        history,
        FOLLOWER,
        &[2, 255, 254][..3 - usize::from(is_faulty)],
        to_position(1, 1),
    );
    vote_for_log(history, to_position(1, 3));
}

fn vote_below_recorded_position(history: &mut History, is_faulty: bool) {
    restart_replica(history, FOLLOWER, &[2, 255, 254], to_position(1, 9));
    vote_for_log(history, to_position(1, 9 - u64::from(is_faulty)));
}

fn promote_silent_witness(history: &mut History, is_faulty: bool) {
    receive_record(history, LEADER, 255, to_position(1, 1));
    let next = build_membership(1, &[255 - u8::from(is_faulty)]);
    append_configuration(history, Membership::new(3), Some(next));
}

fn reuse_witness_index(history: &mut History, is_faulty: bool) {
    let current = add_witnesses(history, build_membership(1, &[255])).membership;
    let excluded_witnesses = [ReplicaIndex(253 + u8::from(is_faulty))].into();
    let next =
        Membership { excluded_witnesses, witness_index_count: 3, ..build_membership(2, &[255]) };
    append_configuration(history, current, Some(next));
}
