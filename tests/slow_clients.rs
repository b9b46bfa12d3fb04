//! Clients that stop reading, against a real server.

mod common;

use common::{TIMEOUT, TestCluster};
use flushline_protocol::*;
use flushline_transport::{ClusterDirectory, Endpoint, Identity};
use serde_json::json;

#[test]
fn subscriber_that_never_reads_is_disconnected_and_blocks_nobody() {
    let cluster = TestCluster::start("--shards 1 --replicas 1 --disk simulated");
    let mut client = cluster.start_batch_client();
    let mut file_numbers = 0..;
    let mut create_file = || {
        let path = format!("/{:0250}", file_numbers.next().unwrap());
        let reply = client.call(json!({"op": "create", "path": path}));
        assert_eq!(reply["ok"], true, "{reply}");
    };
    (0..200).for_each(|_| create_file());

    let directory = ClusterDirectory::new(cluster.path());
    let address = directory.load_topology().unwrap().get_address(Default::default()).unwrap();
    let mut endpoint = Endpoint::new().unwrap();
    let connection =
        endpoint.connect(address, &directory.load_connector(Identity::Client).unwrap());
    endpoint.wait(Some(TIMEOUT)).unwrap();
    let mut sequences = (1..).map(Sequence);
    let mut send_request = |operation| {
        let id = RequestId { client: ClientId(1), sequence: sequences.next().unwrap() };
        let call = Call { caller: Credentials::default(), time: FileTime(1), operation };
        let request = Request {
            id,
            job: Default::default(),
            acknowledged_below: id.sequence,
            selective_acknowledgement: None,
            after: None,
            mode: ReplyMode::Sync,
            sent_after: Some(Default::default()),
            age_ms: 0,
            call,
        };
        endpoint.send(connection, &ClientMessage::Request(request));
        endpoint.flush();
    };
    let count_connections =
        || cluster.get_replica_status(0, 0)["counters"]["open_connection_count"].as_u64().unwrap();
    let readdir = Operation::Readdir { directory: InodeId::ROOT, after: None, limit: 200 };

    // 20 MB of replies fill the socket's buffers. Each create then adds a notice behind them.
    send_request(Operation::Watch { directory: InodeId::ROOT });
    (0..400).for_each(|_| send_request(readdir.clone()));
    (0..200).for_each(|_| create_file());
    assert_eq!(cluster.get_replica_status(0, 0)["waiter_count"], 0);

    let connection_count = count_connections();
    common::wait_until("the server closes the connection", || {
        (0..100).for_each(|_| send_request(readdir.clone()));
        create_file();
        count_connections() < connection_count
    });
    create_file();
}
