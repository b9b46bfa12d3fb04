use std::time::Duration;

use flushline_consensus::NodeConfig;
use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, Image, IoCompletion};
use flushline_protocol::*;
use flushline_replica::{Input, Output, Replica, ReplicaConfig};
use flushline_store::StoreConfig;

const NOW: Timestamp = Timestamp(0);

/// Runs `replica` until it has no output, and returns its admin replies.
fn collect_admin_replies(replica: &mut Replica, disk: &mut DiskModel) -> Vec<AdminReply> {
    let mut replies = Vec::new();
    loop {
        replica.advance(NOW);
        match replica.poll_output() {
            Some(Output::Disk(request)) => {
                let result = disk.execute_command(request.command);
                replica.handle_input(NOW, Input::Disk(IoCompletion { id: request.id, result }));
            }
            Some(Output::Admin { reply, .. }) => replies.push(reply),
            Some(_) => {}
            None => return replies,
        }
    }
}

#[test]
fn replica_that_awaits_a_snapshot_refuses_scans() {
    let store = StoreConfig::tiny(16 << 20, 512);
    let mut disk = DiskModel::new(Image::new(store.capacity_bytes), AtomicUnit::Bytes512);
    let node = NodeConfig::new(ReplicaIndex(0), 3, 1, store);
    let config = ReplicaConfig {
        shard: ShardId(0),
        shard_count: 1,
        relay_delay: Duration::ZERO,
        is_test: true,
        node,
    };
    let mut replica = Replica::new(config, NOW);
    collect_admin_replies(&mut replica, &mut disk);
    assert_eq!(replica.get_status(false).log.role, Role::Restarting);
    for request in
        [AdminRequest::Scan { after: None, limit: 1 }, AdminRequest::DigestInternalRecords]
    {
        replica.handle_input(NOW, Input::Admin { connection: ConnectionId(1), request });
        let replies = collect_admin_replies(&mut replica, &mut disk);
        assert!(matches!(replies[..], [AdminReply::Refused(_)]), "{replies:?}");
    }
}
