//! Measures how long a frozen replica takes to unwind its parked fsyncs.
//!
//! `cargo run --release -p flushline-replica --example unwind_waiters`

#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../tests/replica/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use flushline_protocol::{ConnectionId, Operation, ServerFault, ShardId};
use flushline_replica::Input;

#[expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]
fn main() {
    for waiter_count in [2_000, 20_000, 60_000] {
        let [thaw_ns, disconnect_ns] = [true, false].map(|is_thaw| {
            let mut cluster = fixture::Cluster::start(1);
            cluster.inject_fault(0, ServerFault::Freeze);
            for client in 0..waiter_count {
                cluster.send_request(fixture::build_request(
                    client,
                    2,
                    Operation::Fsync { shard: ShardId(0) },
                ));
            }
            let started = Instant::now();
            if is_thaw {
                cluster.inject_fault(0, ServerFault::Thaw);
            } else {
                for connection in (0..waiter_count).map(ConnectionId) {
                    cluster.send_input(0, Input::ConnectionClosed(connection));
                }
            }
            cluster.run_for(Duration::from_millis(50));
            assert_eq!(cluster.get_status(0).waiter_count, 0);
            started.elapsed().as_nanos() as u64 / waiter_count
        });
        println!(
            "{waiter_count} waiters: {thaw_ns} ns each by thaw, {disconnect_ns} ns each by disconnect"
        );
    }
}
