use std::time::Duration;

use flushline_protocol::{ClientMessage, ConnectionId, LeaderHint, ServerMessage};
use flushline_replica::Input;
use flushline_store::StoreConfig;

use crate::fixture::Cluster;

#[test]
fn probe_is_answered_at_once_and_again_at_the_election() {
    let mut cluster = Cluster::create_unelected(1, StoreConfig::new(256 << 20, 512));
    let message = ClientMessage::FindLeader;
    cluster.send_input(0, Input::Client { connection: ConnectionId(1), message });
    cluster.run_for(Duration::from_secs(2));
    assert!(matches!(
        cluster.client_messages[..],
        [
            ServerMessage::Leader(LeaderHint { leader: None, .. }),
            ServerMessage::Leader(LeaderHint { leader: Some(_), .. })
        ]
    ));
}
