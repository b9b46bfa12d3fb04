//! The leader's side of the fence of a client node.

use std::time::Duration;

use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_lookup, build_name};

const ROOT: InodeId = InodeId::ROOT;
const FILE: InodeId = InodeId(100);
const GETATTR: Operation = Operation::Getattr { inode: ROOT };

fn build_node(number: u32) -> ClientNodeId {
    ClientNodeId::new(number, NodeAccess::default()).unwrap()
}

fn build_client(node_number: u32, session_number: u64) -> u64 {
    ClientId(session_number).with_node(Some(build_node(node_number))).0
}

fn fence_node(cluster: &mut Cluster, number: u32) -> Option<AdminReply> {
    cluster.call_admin(0, AdminRequest::Nodes(NodeRequest::Fence(build_node(number))))
}

fn start_cluster(shard_count: u16) -> Cluster {
    let mut cluster = Cluster::start(shard_count);
    assert_succeeded(&cluster.call(build_request(9, 1, build_create(ROOT, "f", FILE.0))));
    cluster
}

#[test]
fn fence_rejects_old_and_new_sessions_of_its_node_only_and_survives_a_restart() {
    let mut cluster = start_cluster(1);
    assert_succeeded(&cluster.call(build_request(build_client(1, 1), 1, GETATTR)));
    assert_eq!(fence_node(&mut cluster, 1), Some(AdminReply::Done));
    for _ in 0..2 {
        for client in [build_client(1, 1), build_client(1, 2)] {
            for operation in [GETATTR, build_create(ROOT, "g", 101)] {
                assert_eq!(
                    cluster.call(build_request(client, 2, operation)),
                    [Err(Refusal::Fenced)]
                );
            }
            let mode = ReplyMode::OnBehalfOf([ClientId(client)].into());
            let answers = cluster.call(Request { mode, ..build_request(5, 1, GETATTR) });
            assert_eq!(answers, [Err(Refusal::OwnerEvicted(ClientId(client)))]);
        }
        for client in [1, build_client(2, 1)] {
            assert_succeeded(&cluster.call(build_request(client, 1, GETATTR)));
        }
        cluster.restart_shard(0);
    }
}

#[test]
fn fence_is_confirmed_only_once_it_is_saved() {
    let mut cluster = start_cluster(1);
    cluster.stall_flushes(0);
    assert_eq!([(); 2].map(|()| fence_node(&mut cluster, 1)), [None, None]);
    cluster.resume_flushes(0);
    assert_eq!(fence_node(&mut cluster, 1), Some(AdminReply::Done));
}

#[test]
fn fence_ends_watches_waits_and_leases_and_frees_locks() {
    let (mut cluster, handle) = (start_cluster(1), Sequence(1));
    let range = LockRange { family: LockFamily::Record, first: 0, last: 9 };
    let lock = FileLock { range, is_exclusive: true, pid: 7 };
    let [holder, waiter] = [1, 2].map(|session_number| build_client(1, session_number));
    for client in [holder, waiter, 3] {
        let open = Operation::Open { inode: FILE, access: 0 };
        assert_succeeded(&cluster.call(build_request(client, 1, open)));
        assert_succeeded(&cluster.call(build_request(
            client,
            2,
            Operation::Watch { directory: ROOT },
        )));
    }
    let lock_call = Operation::LockFile { inode: FILE, handle, lock };
    assert_succeeded(&cluster.call(build_request(holder, 3, lock_call.clone())));
    let wait_call = Operation::TestLock { inode: FILE, handle, lock, waits: true };
    assert_eq!(cluster.call(build_request(waiter, 3, wait_call)), []);

    cluster.client_messages.clear();
    assert_eq!(fence_node(&mut cluster, 1), Some(AdminReply::Done));
    let mode = ReplyMode::Leased(Box::new(LeaseRequest {
        holder: HolderId(holder),
        acknowledged: LeaseStamp::default(),
        sent_at: Timestamp(0),
        action: LeaseAction::Acquire { with_listing: true, with_existence: true },
    }));
    cluster.call(Request { mode, ..build_request(holder, 4, build_lookup(ROOT, "f")) });
    let refusals = cluster.client_messages.drain(..).map(|message| match message {
        ServerMessage::Refusal { id, reason, .. } => (id.client.0, reason),
        _ => panic!("expected a refusal: {message:?}"),
    });
    assert_eq!(
        Vec::from_iter(refusals),
        [(waiter, Refusal::Interrupted), (holder, Refusal::Fenced)]
    );
    assert_eq!(cluster.get_status(0).leases.holder_count, 0);

    assert_succeeded(&cluster.call(build_request(3, 3, lock_call)));
    assert_succeeded(&cluster.call(build_request(3, 4, build_create(ROOT, "g", 101))));
    let subscribers = cluster.client_messages.iter().filter_map(|message| match message {
        ServerMessage::Notices(batch) => Some(batch.client),
        _ => None,
    });
    assert_eq!(Vec::from_iter(subscribers), [ClientId(3)]);
}

#[test]
fn fence_waits_for_a_prepared_transaction_and_stops_an_unprepared_one() {
    use TransactionMessage::{Fetch, Vote, Wound};
    let outages: [fn(&TransactionMessage) -> bool; 2] = [
        |message| matches!(message, Fetch { .. }),
        |message| matches!(message, Vote(_) | Wound(_)),
    ];
    for (is_dropped, is_prepared) in outages.into_iter().zip([false, true]) {
        let (mut cluster, id) = (start_cluster(2), InodeId::new(ShardId(1), 10));
        let mkdir = Operation::Mkdir { parent: ROOT, name: build_name("d"), id, mode: 0o755 };
        assert_succeeded(&cluster.call(build_request(9, 2, mkdir)));
        let (name, new_name) = (build_name("f"), build_name("g"));
        let rename =
            Operation::Rename { parent: ROOT, name, new_parent: id, new_name, no_replace: false };
        cluster.run_for(Duration::from_secs(5));
        cluster.is_dropped = is_dropped;
        assert_eq!(cluster.call(build_request(build_client(1, 1), 1, rename)), []);
        assert_eq!(fence_node(&mut cluster, 1).is_none(), is_prepared);

        cluster.is_dropped = |_| false;
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(fence_node(&mut cluster, 1), Some(AdminReply::Done));
        let answers = cluster.call(build_request(9, 3, build_lookup(id, "g")));
        assert_eq!(answers != [Ok(Outcome::Failed(Errno::ENOENT))], is_prepared, "{answers:?}");
        let status = cluster.get_status(0);
        assert_eq!((status.lock_count, status.in_doubt_count, status.waiter_count), (0, 0, 0));
    }
}

#[test]
fn addition_keeps_an_earlier_name_and_an_earlier_fence() {
    let mut cluster = start_cluster(1);
    assert_eq!(fence_node(&mut cluster, 1), Some(AdminReply::Done));
    let build_record = |number| ClientNode {
        id: build_node(number),
        name: Some(build_name("first")),
        is_fenced: number == 1,
    };
    let expected = Some(AdminReply::Nodes([1, 2].map(build_record).into()));
    for name in ["first", "second"] {
        let names = [1, 2].map(|number| (build_node(number), build_name(name))).into();
        assert_eq!(cluster.call_admin(0, AdminRequest::Nodes(NodeRequest::Add(names))), expected);
    }
    let request = AdminRequest::Nodes(NodeRequest::List { start_number: 0 });
    assert_eq!(cluster.call_admin(0, request), expected);
}

#[test]
fn squashed_node_gets_a_deleted_inode_without_its_extended_attributes() {
    let mut cluster = start_cluster(1);
    let (name, value, mode) = ("trusted.a".into(), "b".into(), XattrMode::Create);
    assert_succeeded(&cluster.call(build_request(
        9,
        2,
        Operation::Setxattr { inode: FILE, name, value, mode },
    )));
    assert_succeeded(&cluster.call(build_request(
        9,
        3,
        Operation::Unlink { parent: ROOT, name: build_name("f") },
    )));
    let count_xattrs = |has_root_squash| {
        let node = ClientNodeId::new(1, NodeAccess { has_root_squash, is_read_only: false });
        let request =
            build_request(ClientId(1).with_node(node).0, 1, Operation::GetDeleted { inode: FILE });
        match &cluster.call(request)[..] {
            [Ok(Outcome::Succeeded(Success::Deleted(deleted)))] => deleted.inode.xattrs.len(),
            answers => panic!("expected a deleted inode: {answers:?}"),
        }
    };
    assert_eq!([false, true].map(count_xattrs), [1, 0]);
}

#[test]
fn squashed_node_resizes_only_files_that_its_caller_owns_or_may_write() {
    let mut cluster = start_cluster(1);
    let node = ClientNodeId::new(1, NodeAccess { has_root_squash: true, is_read_only: false });
    let size_change = AttributeChanges { size: Some(5), ..Default::default() };
    let report = SizeReport { size: 5, block_count: 1, mtime: FileTime(1), truncation_count: 0 };
    let operations = [
        Operation::Ftruncate { inode: FILE, size: 5 },
        Operation::ReportSize { inode: FILE, report },
        Operation::RemoveCapability {
            inode: FILE,
            changes: size_change,
            is_open: true,
            is_chown: false,
        },
    ];
    let mut sequences = 2..;
    for (uid, mode, is_permitted) in [(0, 0o644, false), (0, 0o666, true), (7, 0o444, true)] {
        let changes = AttributeChanges { uid: Some(uid), mode: Some(mode), ..Default::default() };
        let setattr = Operation::Setattr { inode: FILE, changes };
        assert_succeeded(&cluster.call(build_request(9, sequences.next().unwrap(), setattr)));
        for operation in operations.clone() {
            let client = ClientId(1).with_node(node).0;
            let mut request = build_request(client, sequences.next().unwrap(), operation);
            request.call.caller = Credentials { uid: 7, gid: 7, groups: Vec::new() };
            match is_permitted {
                true => assert_succeeded(&cluster.call(request)),
                false => assert_eq!(cluster.call(request), [Ok(Outcome::Failed(Errno::EACCES))]),
            }
        }
    }
}
