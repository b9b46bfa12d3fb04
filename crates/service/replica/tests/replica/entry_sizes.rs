//! CRASH-1: no entry may exceed the size limit, whatever a client sends.

use std::time::Duration;

use flushline_protocol::*;

use crate::build_name;
use crate::fixture::{Cluster, build_request};

/// The deletes of this many reply slots exceed a log entry.
const REQUEST_COUNT: u64 = 15_000;

/// Client 1 acknowledges nothing. Its transactions all start before the first has a reply record.
fn exceed_window() -> (Cluster, Request) {
    let mut cluster = Cluster::start(2);
    let build_mkdir = |sequence: u64| {
        let (name, id) =
            (build_name(&sequence.to_string()), InodeId::new(ShardId(1), 9 + sequence));
        build_request(
            1,
            sequence,
            Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 },
        )
    };
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
    for sequence in 1..=REQUEST_COUNT {
        cluster.send_request(build_mkdir(sequence));
        if sequence % 500 == 0 {
            cluster.run_for(Duration::from_millis(1));
        }
    }
    cluster.is_dropped = |_| false;
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.count_records(0).reply_count, 1 + REQUEST_COUNT);
    (cluster, build_mkdir(2))
}

#[test]
fn client_that_exceeded_its_window_is_evicted() {
    let (mut cluster, request) = exceed_window();
    let reply = cluster.call_admin(0, AdminRequest::EvictClient(ClientId(1)));
    assert_eq!(reply, Some(AdminReply::Done));
    assert_eq!(cluster.count_records(0).reply_count, 1);
    assert_eq!(cluster.call(request), [Err(Refusal::Evicted)]);
}

#[test]
fn silent_client_that_exceeded_its_window_loses_its_records() {
    let (mut cluster, request) = exceed_window();
    cluster.run_for(2 * SESSION_RELEASE_TIMEOUT);
    assert_eq!(cluster.count_records(0).reply_count, 0);
    assert_eq!(cluster.call(request), [Err(Refusal::Evicted)]);
}
