//! Claims about a disk, recovery and crash states.

use flushline_history::{DiskEvent, EntryLabel, LogMark, Sent, ServerEvent};
use flushline_protocol::{ConsensusClaim, LogPosition, Lsn, ReplicaIndex, Term};

use crate::builder::{FOLLOWER, History, LEADER, to_position};
use crate::namespace::*;

super::define_scenarios! {
    WrongDiskRead: read_write_that_power_loss_lost,
    UnflushedClaim: acknowledge_write_after_flush_submission,
    UnflushedClaim: acknowledge_after_failed_flush,
    UnflushedClaim: acknowledge_dropped_write,
    ForeignDiskUsed: write_to_foreign_disk,
    UnflushedClaim: acknowledge_overwritten_suffix,
    UnflushedClaim: acknowledge_divergent_suffix,
    UnflushedClaim: send_unflushed_vote,
    UnflushedClaim: report_unflushed_position,
    WrongRecovery: recover_less_than_flushed,
    WrongRecovery: format_intact_disk,
    WrongRecovery: recover_unwritten_entry,
    WrongRecovery: recover_beyond_rewritten_frame,
    UnreachableState: restore_replaced_version,
    UnreachableState: leave_wrong_content,
    UnreachableState: change_sector_between_crashes,
    InvalidTrace: complete_flush_twice,
}

fn write_frame(
    history: &mut History,
    (incarnation, frame_number): (u64, u64),
    term: u64,
    last: LogPosition,
) {
    let (term, vote) = (Term(term), Some(ReplicaIndex(0)));
    history.write_sector(
        FOLLOWER,
        0,
        Some(LogMark { incarnation, frame_number, term, vote, last }),
    );
}

fn send_claim(history: &mut History, claim: ConsensusClaim, is_flushed: bool) {
    if is_flushed {
        history.flush_disk(FOLLOWER);
    }
    history.send_message(FOLLOWER, Sent::Consensus { to: ReplicaIndex(0), claim });
}

fn acknowledge_write_after_flush_submission(history: &mut History, is_faulty: bool) {
    history.execute_mutation(build_unlink(A, "f"));
    let early_id = history.submit_flush(FOLLOWER);
    history.write_log(FOLLOWER);
    let id = if is_faulty { early_id } else { history.submit_flush(FOLLOWER) };
    history.record_disk(FOLLOWER, DiskEvent::Completed { id, is_success: true });
    history.acknowledge_log(FOLLOWER);
}

fn acknowledge_after_failed_flush(history: &mut History, is_faulty: bool) {
    history.execute_mutation(build_unlink(A, "f"));
    history.write_log(FOLLOWER);
    let id = history.submit_flush(FOLLOWER);
    history.record_disk(FOLLOWER, DiskEvent::Completed { id, is_success: !is_faulty });
    history.acknowledge_log(FOLLOWER);
}

fn write_to_foreign_disk(history: &mut History, is_faulty: bool) {
    history.record_disk(FOLLOWER, DiskEvent::Replaced);
    history.record_disk(FOLLOWER, DiskEvent::Foreign);
    if !is_faulty {
        history.record_disk(FOLLOWER, DiskEvent::Replaced);
    }
    history.write_sector(FOLLOWER, 0, None);
}

/// Only a repetition of the write lets a later flush cover it.
fn acknowledge_dropped_write(history: &mut History, is_faulty: bool) {
    write_frame(history, (1, 1), 1, to_position(1, 2));
    let id = history.submit_flush(FOLLOWER);
    history.record_disk(FOLLOWER, DiskEvent::FlushFailedDroppingWrites { id });
    if !is_faulty {
        write_frame(history, (1, 1), 1, to_position(1, 2));
    }
    send_claim(history, ConsensusClaim::Acknowledgement { term: Term(1), lsn: Lsn(2) }, true);
}

fn acknowledge_overwritten_suffix(history: &mut History, is_faulty: bool) {
    write_frame(history, (1, 1), 1, to_position(1, 9));
    history.flush_disk(FOLLOWER);
    write_frame(history, (1, 2), 2, to_position(2, 5));
    send_claim(history, ConsensusClaim::Acknowledgement { term: Term(2), lsn: Lsn(5) }, !is_faulty);
}

fn send_unflushed_vote(history: &mut History, is_faulty: bool) {
    write_frame(history, (1, 1), 2, to_position(1, 1));
    send_claim(history, ConsensusClaim::Vote { term: Term(2) }, !is_faulty);
}

fn report_unflushed_position(history: &mut History, is_faulty: bool) {
    let position = to_position(1, 2);
    write_frame(history, (1, 1), 1, position);
    write_frame(history, (2, 0), 1, position);
    send_claim(history, ConsensusClaim::FlushedState { term: Term(1), position }, !is_faulty);
}

fn recover_less_than_flushed(history: &mut History, is_faulty: bool) {
    if !is_faulty {
        history.record_disk(FOLLOWER, DiskEvent::Corrupted { sector: 0 });
    }
    write_frame(history, (2, 0), 1, to_position(0, 0));
}

/// An announcement excuses one format.
fn format_intact_disk(history: &mut History, is_faulty: bool) {
    history.record_server(FOLLOWER, ServerEvent::FormattingForSpace);
    for incarnation in 2..=2 + u64::from(is_faulty) {
        write_frame(history, (incarnation, 0), 1, to_position(0, 0));
        write_frame(history, (incarnation, 1), 1, to_position(1, 1));
        history.flush_disk(FOLLOWER);
    }
}

fn recover_unwritten_entry(history: &mut History, is_faulty: bool) {
    write_frame(history, (1, 1), 1, to_position(1, 2));
    write_frame(history, (2, 0), 1, to_position(1, 2 + u64::from(is_faulty)));
}

fn recover_beyond_rewritten_frame(history: &mut History, is_faulty: bool) {
    write_frame(history, (1, 1), 1, to_position(1, 2));
    write_frame(history, (1, 2), 1, to_position(1, 3));
    let last_write = history.write_sector(FOLLOWER, 0, None);
    history.cut_power(FOLLOWER, last_write, last_write);
    write_frame(history, (1, 1), 1, to_position(1, 2));
    history.flush_disk(FOLLOWER);
    write_frame(history, (2, 0), 1, to_position(1, 3 + u64::from(is_faulty)));
}

fn restore_replaced_version(history: &mut History, is_faulty: bool) {
    let first = history.write_sector(FOLLOWER, 0, None);
    history.write_sector(FOLLOWER, 0, None);
    if is_faulty {
        history.flush_disk(FOLLOWER);
    }
    history.cut_power(FOLLOWER, first, first);
}

fn leave_wrong_content(history: &mut History, is_faulty: bool) {
    let id = history.write_sector(FOLLOWER, 0, None);
    history.cut_power(FOLLOWER, id, id + u64::from(is_faulty));
}

fn change_sector_between_crashes(history: &mut History, is_faulty: bool) {
    let id = history.write_sector(FOLLOWER, 0, None);
    history.cut_power(FOLLOWER, id, id);
    history.write_sector(FOLLOWER, 0, None);
    history.cut_power(FOLLOWER, 0, id + u64::from(is_faulty));
}

fn complete_flush_twice(history: &mut History, is_faulty: bool) {
    let id = history.submit_flush(FOLLOWER);
    for _ in 0..=u8::from(is_faulty) {
        history.record_disk(FOLLOWER, DiskEvent::Completed { id, is_success: true });
    }
}

fn read_write_that_power_loss_lost(history: &mut History, is_faulty: bool) {
    let kept = history.write_sector(FOLLOWER, 0, None);
    let lost = history.write_sector(FOLLOWER, 0, None);
    history.cut_power(FOLLOWER, kept, kept);
    let checksums = vec![if is_faulty { lost } else { kept } as u32, 7];
    history.record_disk(FOLLOWER, DiskEvent::ReadCompleted { sector: 0, checksums });
}

#[test]
fn wrong_recovery_names_the_crash_of_its_own_replica() {
    let mut history = History::new();
    for replica in [FOLLOWER, LEADER] {
        let id = history.write_sector(replica, 0, None);
        history.cut_power(replica, id, id);
    }
    recover_less_than_flushed(&mut history, true);
    assert_eq!(history.check_history().violations[0].crash.as_ref().unwrap().replica, FOLLOWER);
}

fn acknowledge_divergent_suffix(history: &mut History, is_faulty: bool) {
    write_frame(history, (1, 1), 2, to_position(1, 2));
    let lsn = Lsn(1 + u64::from(is_faulty));
    send_claim(history, ConsensusClaim::Acknowledgement { term: Term(2), lsn }, true);
    let (position, entry) = (to_position(2, 2), EntryLabel::Internal);
    history.record_server(LEADER, ServerEvent::Applied { position, entry });
}
