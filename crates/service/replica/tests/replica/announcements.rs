use std::time::Duration;

use flushline_protocol::*;
use flushline_replica::Input;
use flushline_store::StoreConfig;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_name};

#[test]
fn probe_is_answered_at_once_and_again_at_the_election() {
    let mut cluster =
        Cluster::create_unelected(1, StoreConfig::new(256 << 20, 512), Duration::ZERO);
    let message = ClientMessage::FindLeader;
    cluster.send_input(0, Input::Client { connection: ConnectionId(1), message });
    cluster.run_for(Duration::from_secs(2));
    assert!(matches!(
        cluster.client_messages[..],
        [
            ServerMessage::Leader(LeaderHint { leader: None, .. }),
            ServerMessage::InitialCredits(1024),
            ServerMessage::Leader(LeaderHint { leader: Some(_), .. })
        ]
    ));
}

#[test]
fn relay_delay_postpones_probes_and_retransmissions_between_shards() {
    let store = StoreConfig::new(256 << 20, 512);
    let mut cluster = Cluster::start_with_delay(2, store, Duration::from_millis(300));
    cluster.is_dropped = |_| true;
    (cluster.probe_count, cluster.transaction_messages) = (0, Vec::new());
    let (name, id) = (build_name("remote"), InodeId::new(ShardId(1), 10));
    let mkdir = Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 };
    cluster.send_request(build_request(1, 1, mkdir));
    let counts = [320, 100, 120].map(|milliseconds| {
        cluster.run_for(Duration::from_millis(milliseconds));
        (cluster.probe_count, cluster.transaction_messages.len())
    });
    assert_eq!(counts, [(0, 1), (1, 1), (1, 2)]);
}

#[test]
fn a_restarted_leader_gets_the_unanswered_messages_before_the_next_probe() {
    let mut cluster = Cluster::start(2);
    cluster.is_dropped = |_| true;
    let (name, id) = (build_name("remote"), InodeId::new(ShardId(1), 10));
    let mkdir = Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 };
    cluster.send_request(build_request(1, 1, mkdir));
    cluster.run_for(Duration::from_secs(2));
    let probe_count = cluster.probe_count;
    while cluster.probe_count == probe_count {
        cluster.run_for(Duration::from_millis(1));
    }
    cluster.is_dropped = |_| false;
    cluster.restore_disk(1, cluster.copy_disk(1));
    let mut answers = Vec::new();
    while !cluster.get_status(1).is_serving {
        answers.extend(cluster.run_for(Duration::from_millis(1)));
    }
    answers.extend(cluster.run_for(Duration::from_millis(10)));
    assert_succeeded(&answers);
}
