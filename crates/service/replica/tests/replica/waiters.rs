use std::time::Duration;

use flushline_protocol::*;
use flushline_replica::{Input, MAX_WAITERS, WAITER_TIMEOUT};

use crate::fixture::{Cluster, build_request};

const STEP: Duration = Duration::from_millis(50);

fn park_fsyncs(client_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.inject_fault(0, ServerFault::Freeze);
    for client in 0..client_count as u64 {
        cluster.send_request(build_request(client, 2, Operation::Fsync { shard: ShardId(0) }));
    }
    assert_eq!(cluster.run_for(STEP), []);
    assert_eq!(cluster.get_status(0).parked_fsync_count, client_count as u64);
    cluster
}

#[test]
fn frozen_waiters_leave_with_their_connection_and_the_rest_succeed_at_the_thaw() {
    let mut cluster = park_fsyncs(20_000);
    for connection in 0..5000 {
        cluster.send_input(0, Input::ConnectionClosed(ConnectionId(connection)));
    }
    assert_eq!(cluster.run_for(STEP), []);
    assert_eq!(cluster.get_status(0).waiter_count, 15_000);
    cluster.inject_fault(0, ServerFault::Thaw);
    assert_eq!(cluster.run_for(STEP), vec![Ok(Outcome::Succeeded(Success::Done)); 15_000]);
    assert_eq!(cluster.get_status(0).waiter_count, 0);
}

#[test]
fn frozen_waiters_are_bounded_in_number_and_time() {
    let mut cluster = park_fsyncs(MAX_WAITERS.get());
    let excess = build_request(1, 3, Operation::Fsync { shard: ShardId(0) });
    assert_eq!(cluster.call(excess), [Err(Refusal::Overloaded)]);
    assert_eq!(
        cluster.run_for(2 * WAITER_TIMEOUT),
        vec![Err(Refusal::Interrupted); MAX_WAITERS.get()]
    );
    assert_eq!(cluster.get_status(0).waiter_count, 0);
}

#[test]
fn retransmissions_during_a_flush_stall_take_no_further_waiters() {
    let mut cluster = Cluster::start(1);
    cluster.stall_flushes(0);
    let create = build_request(1, 1, crate::build_create(InodeId::ROOT, "file", 11));
    let fsync = build_request(1, 2, Operation::Fsync { shard: ShardId(0) });
    for _ in 0..3 {
        assert_eq!(cluster.call(create.clone()), []);
        assert_eq!(
            cluster.call(Request {
                after: Some(Sequence(1)),
                acknowledged_below: Sequence(1),
                selective_acknowledgement: None,
                ..fsync.clone()
            }),
            []
        );
        assert_eq!(cluster.get_status(0).waiter_count, 2);
    }
    cluster.resume_flushes(0);
    assert!(matches!(
        cluster.run_for(STEP)[..],
        [Ok(Outcome::Succeeded(_)), Ok(Outcome::Succeeded(_))]
    ));
}
