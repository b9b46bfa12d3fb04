//! File locks under stalled flushes, restarts and timeouts.

use std::time::Duration;

use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create};

const FILE: InodeId = InodeId::new(ShardId(0), 100);
/// Each client opens the file with its first request.
const HANDLE: Sequence = Sequence(1);
const DONE: Result<Outcome, Refusal> = Ok(Outcome::Succeeded(Success::Done));
const NO_CONFLICT: Result<Outcome, Refusal> = Ok(Outcome::Succeeded(Success::LockConflict(None)));

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(1);
    assert_succeeded(&cluster.call(build_request(9, 1, build_create(InodeId::ROOT, "file", 100))));
    for client in [1, 2] {
        assert_succeeded(&cluster.call(build_request(
            client,
            1,
            Operation::Open { inode: FILE, access: 0 },
        )));
    }
    cluster
}

fn build_lock(first: u64, last: u64) -> FileLock {
    FileLock {
        range: LockRange { family: LockFamily::Record, first, last },
        is_exclusive: true,
        pid: 7,
    }
}

fn build_lock_call(first: u64, last: u64) -> Operation {
    Operation::LockFile { inode: FILE, handle: HANDLE, lock: build_lock(first, last) }
}

fn build_unlock_call(first: u64, last: u64) -> Operation {
    Operation::UnlockFile { inode: FILE, handle: HANDLE, range: build_lock(first, last).range }
}

fn build_wait_call() -> Operation {
    Operation::TestLock { inode: FILE, handle: HANDLE, lock: build_lock(5, 5), waits: true }
}

#[test]
fn waiter_learns_of_a_release_only_once_that_is_saved() {
    let mut cluster = start_cluster();
    assert_eq!(cluster.call(build_request(1, 2, build_lock_call(0, 9))), [DONE]);
    assert_eq!(cluster.call(build_request(2, 2, build_wait_call())), []);
    cluster.stall_flushes(0);
    let mode = ReplyMode::Provisional { term: cluster.get_status(0).log.frontier.term };
    assert_eq!(cluster.call(Request { mode, ..build_request(1, 3, build_unlock_call(5, 5)) }), []);
    cluster.resume_flushes(0);
    let answers = cluster.run_for(Duration::from_millis(10));
    assert!(
        answers.len() == 2 && answers.contains(&DONE) && answers.contains(&NO_CONFLICT),
        "{answers:?}"
    );
}

#[test]
fn lock_survives_a_restart_until_its_silent_holder_is_evicted() {
    let mut cluster = start_cluster();
    assert_eq!(cluster.call(build_request(1, 2, build_lock_call(0, 9))), [DONE]);
    cluster.restart_shard(0);
    cluster.send_request(build_request(2, 2, build_wait_call()));
    let held = HeldFileLock { client: ClientId(1), handle: HANDLE, lock: build_lock(0, 9) };
    let answers = cluster.run_for(2 * MAX_LOCK_WAIT);
    assert_eq!(answers, [Ok(Outcome::Succeeded(Success::LockConflict(Some(held))))]);

    cluster.run_for(SESSION_TIMEOUT / 2);
    assert_eq!(
        cluster.call(build_request(2, 3, build_lock_call(9, 10))),
        [Ok(Outcome::Failed(Errno::EAGAIN))]
    );
    cluster.run_for(SESSION_TIMEOUT / 2);
    assert_eq!(cluster.call(build_request(2, 4, build_lock_call(9, 10))), [DONE]);
    assert_eq!(cluster.call(build_request(1, 3, build_unlock_call(0, 9))), [Err(Refusal::Evicted)]);
}

#[test]
fn invalid_calls_and_too_many_locks_fail() {
    let mut cluster = start_cluster();
    let mut sequence = 1;
    let mut call = |client, operation| {
        sequence += 1;
        let acknowledged_below = Sequence(sequence);
        cluster
            .call(Request { acknowledged_below, ..build_request(client, sequence, operation) })
            .remove(0)
    };
    for index in 0..MAX_LOCKS_PER_BUCKET as u64 {
        assert_eq!(call(1, build_lock_call(4 * index, 4 * index + 2)), DONE);
    }
    for (client, operation, expected) in [
        (1, build_lock_call(2, 1), Errno::EINVAL),
        (1, build_unlock_call(0, u64::MAX), Errno::EINVAL),
        (3, build_lock_call(3, 3), Errno::EBADF),
        (1, build_lock_call(1 << 40, 1 << 40), Errno::ENOLCK),
        (1, build_unlock_call(1, 1), Errno::ENOLCK),
    ] {
        assert_eq!(call(client, operation), Ok(Outcome::Failed(expected)));
    }
    assert_eq!(call(2, build_lock_call(3, 3)), DONE);
    assert_eq!(call(1, build_lock_call(7, 7)), DONE);
}

/// Client 1 has a lock, and the cluster has a data directory.
fn start_cluster_with_data_directory() -> Cluster {
    let mut cluster = start_cluster();
    let consumer = Name::new(format!("{DATA_DIRECTORY_PREFIX}1")).unwrap();
    cluster.call_admin(0, AdminRequest::AddConsumers(vec![consumer])).unwrap();
    assert_eq!(cluster.call(build_request(1, 2, build_lock_call(0, 9))), [DONE]);
    cluster
}

/// LOSS-73
#[test]
fn evicted_client_keeps_its_lock_for_the_revocation_delay_of_one_leader() {
    let mut cluster = start_cluster_with_data_directory();
    let (second, conflict) = (Duration::from_secs(1), Ok(Outcome::Failed(Errno::EAGAIN)));
    cluster.call_admin(0, AdminRequest::EvictClient(ClientId(1))).unwrap();
    cluster.run_for(REVOCATION_DELAY - 2 * second);
    assert_eq!(
        cluster.call(build_request(2, 2, build_lock_call(0, 9))),
        std::slice::from_ref(&conflict)
    );
    cluster.restart_shard(0);
    cluster.run_for(second);
    cluster.inject_fault(0, ServerFault::JumpClock(10 * REVOCATION_DELAY));
    // Refused requests do not extend the delay.
    for sequence in 3..12 {
        cluster.run_for(second);
        let unlock = build_request(1, sequence, build_unlock_call(0, 9));
        assert_eq!(cluster.call(unlock), [Err(Refusal::Evicted)]);
    }
    assert_eq!(cluster.call(build_request(2, 3, build_lock_call(0, 9))), [conflict]);
    cluster.run_for(3 * second);
    assert_eq!(cluster.call(build_request(2, 4, build_lock_call(0, 9))), [DONE]);
}

/// LOSS-75
#[test]
fn new_era_delays_locks_until_one_leader_has_served_for_the_revocation_delay() {
    let mut cluster = start_cluster_with_data_directory();
    cluster.call_admin(0, AdminRequest::StartEra { after: Era(0) });
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.get_status(0).log.term.era(), Era(1));
    cluster.restart_shard(0);
    let request = build_request(2, 2, build_lock_call(20, 29));
    for _ in 0..MAX_UNCONFIRMED_DURATION.as_secs() {
        cluster.send_request(request.clone());
        assert!(cluster.run_for(Duration::from_secs(1)).iter().all(Result::is_err));
    }
    cluster.send_request(request);
    assert!(cluster.run_for(Duration::from_secs(3)).contains(&DONE));
    cluster.restart_shard(0);
    assert_eq!(cluster.call(build_request(2, 3, build_lock_call(30, 39))), [DONE]);
}
