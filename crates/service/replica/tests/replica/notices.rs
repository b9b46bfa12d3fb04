//! Which changes a new subscription receives.

use std::time::Duration;

use flushline_protocol::{ClientId, InodeId, Operation, ServerMessage};

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_name};

/// VERDICT-20: no test detected a notice of the change at a subscription's own position.
#[test]
fn watch_gets_no_notice_of_an_earlier_change_in_its_iteration() {
    let (mut cluster, directory) = (Cluster::start(1), InodeId::ROOT);
    assert_succeeded(&cluster.call(build_request(1, 1, Operation::Watch { directory })));
    // This loads the session of client 2, so that its next create does not wait for a read.
    assert_succeeded(&cluster.call(build_request(2, 1, build_create(directory, "first", 10))));
    cluster.send_request(build_request(2, 2, build_create(directory, "earlier", 11)));
    cluster.send_request(build_request(3, 1, Operation::Watch { directory }));
    cluster.run_for(Duration::from_millis(10));
    assert_succeeded(&cluster.call(build_request(2, 3, build_create(directory, "later", 12))));
    let changes = cluster.client_messages.iter().flat_map(|message| match message {
        ServerMessage::Notices(batch) if batch.client == ClientId(3) => &batch.changes[..],
        _ => &[],
    });
    assert_eq!(Vec::from_iter(changes.map(|change| change.name.clone())), [build_name("later")]);
}
