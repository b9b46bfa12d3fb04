//! The leader's side of leases. Holder `n` is client `n`.

use std::time::Duration;

use flushline_protocol::LeaseObject::{Contents, Entry, Existence, Inode, Parent};
use flushline_protocol::*;

use crate::fixture::Cluster;
use crate::{assert_succeeded, build_create, build_lookup, build_name};

const ROOT: InodeId = InodeId::ROOT;
const FILE: InodeId = InodeId(100);
const WRITER: u64 = 99;
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// Every ctime of the tests is old at this time.
const READ_TIME: FileTime = FileTime(1 << 50);
const ACQUIRE: LeaseAction = LeaseAction::Acquire { with_listing: true, with_existence: true };
const STATFS: Operation = Operation::Statfs { shard: ShardId(0) };

type Answers = Vec<Result<Outcome, Refusal>>;

struct Fixture {
    cluster: Cluster,
    last_sequence: u64,
    time: FileTime,
}

fn list_objects(grant: &LeaseGrant) -> Vec<LeaseObject> {
    let objects = grant.records.decode_records().flat_map(|record| match record.unwrap() {
        LeaseRecord::Inode { id, with_contents, with_existence, .. } => vec![
            Some(Inode(id)),
            with_contents.then_some(Contents(id)),
            with_existence.then_some(Existence(id)),
        ],
        LeaseRecord::Parent { directory, .. } => vec![Some(Parent(directory))],
        LeaseRecord::Entry { directory, name, .. } => vec![Some(Entry(directory, name))],
        LeaseRecord::Name { .. } | LeaseRecord::Page { .. } => Vec::new(),
    });
    objects.flatten().collect()
}

fn build_unlink() -> Operation {
    Operation::Unlink { parent: ROOT, name: build_name("file") }
}

fn build_chmod(inode: InodeId) -> Operation {
    Operation::Setattr {
        inode,
        changes: AttributeChanges { mode: Some(0o700), ..Default::default() },
    }
}

impl Fixture {
    /// The root has the entry `file`.
    fn start(shard_count: u16) -> Self {
        let cluster = Cluster::start(shard_count);
        let mut fixture = Self { cluster, last_sequence: 0, time: READ_TIME };
        assert_succeeded(&fixture.call(build_create(ROOT, "file", FILE.0)));
        fixture
    }

    fn build_request(&mut self, client: u64, operation: Operation) -> Request {
        self.last_sequence += 1;
        self.cluster.build_recent_request(client, self.last_sequence, operation)
    }

    fn call(&mut self, operation: Operation) -> Answers {
        let request = self.build_request(WRITER, operation);
        self.cluster.call(request)
    }

    fn call_leased(
        &mut self,
        holder: u64,
        stamp: LeaseStamp,
        action: LeaseAction,
        operation: Operation,
    ) -> Answers {
        let mut request = self.build_request(holder, operation);
        request.call.time = self.time;
        let (holder, sent_at) = (HolderId(holder), Timestamp(self.last_sequence));
        request.mode = ReplyMode::Leased(Box::new(LeaseRequest {
            holder,
            acknowledged: stamp,
            sent_at,
            action,
        }));
        self.cluster.call(request)
    }

    /// Removes all recorded messages, and returns the grant among them.
    fn take_grant(&mut self) -> Option<LeaseGrant> {
        self.cluster.client_messages.drain(..).find_map(|message| match message {
            ServerMessage::LeaseGrant(grant) => Some(*grant),
            _ => None,
        })
    }

    fn acquire(&mut self, holder: u64, operation: Operation) -> LeaseGrant {
        self.cluster.client_messages.clear();
        self.call_leased(holder, LeaseStamp::default(), ACQUIRE, operation);
        self.take_grant().expect("the read gets a grant")
    }

    fn acquire_root(&mut self, holder: u64) -> LeaseGrant {
        self.acquire(holder, build_lookup(ROOT, "missing"))
    }

    fn find_recall(&self, holder: u64) -> Option<LeaseRecall> {
        self.cluster.client_messages.iter().rev().find_map(|message| match message {
            ServerMessage::LeaseRecall(recall) if recall.holder.0 == holder => {
                Some((**recall).clone())
            }
            _ => None,
        })
    }

    /// Returns the number of replies that the acknowledgement releases.
    fn acknowledge(&mut self, holder: u64) -> usize {
        let stamp = self.find_recall(holder).expect("the holder has a recall").stamp;
        self.call_leased(holder, stamp, LeaseAction::Acknowledge, STATFS).len() - 1
    }

    fn has_file(&mut self) -> bool {
        matches!(self.call(Operation::Getattr { inode: FILE })[..], [Ok(Outcome::Succeeded(_))])
    }

    fn restart_shard(&mut self) {
        self.cluster.restore_disk(0, self.cluster.copy_disk(0));
        self.wait_until_serving();
    }

    fn wait_until_serving(&mut self) {
        while !self.cluster.get_status(0).is_serving {
            self.cluster.run_for(MILLISECOND);
        }
    }

    /// Asserts that a change, which has just been sent, waits for one lease that has just been granted.
    #[track_caller]
    fn assert_waits_for_expiry(&mut self) {
        assert_eq!(self.cluster.run_for(LEASE_DURATION + 100 * MILLISECOND), []);
        assert_succeeded(&self.cluster.run_for(130 * MILLISECOND));
    }
}

#[test]
fn a_missing_name_leases_its_small_directory_completely() {
    let mut fixture = Fixture::start(1);
    let grants = [1, 2].map(|holder| fixture.acquire_root(holder));
    let expected =
        [Inode(ROOT), Contents(ROOT), Existence(ROOT), Parent(ROOT), Inode(FILE), Existence(FILE)];
    assert_eq!(list_objects(&grants[0]), expected);
    assert_eq!(grants[0].records, grants[1].records);
    let is_whole_page = |record| matches!(record, Ok(LeaseRecord::Page { entries, is_last: true, .. }) if entries.len() == 1);
    assert!(grants[0].records.decode_records().any(is_whole_page));
    // A further lookup gets only its own name.
    assert!(!fixture.acquire_root(1).records.decode_records().any(is_whole_page));
}

#[test]
fn a_grant_waits_for_its_records_but_its_reply_does_not() {
    let mut fixture = Fixture::start(1);
    fixture.cluster.stall_flushes(0);
    assert_succeeded(&fixture.call_leased(
        1,
        LeaseStamp::default(),
        ACQUIRE,
        build_lookup(ROOT, "file"),
    ));
    assert_eq!(fixture.take_grant(), None);
    fixture.cluster.resume_flushes(0);
    fixture.cluster.run_for(10 * MILLISECOND);
    assert!(fixture.take_grant().is_some());
    // With the records saved, it precedes the reply.
    fixture.call_leased(1, LeaseStamp::default(), ACQUIRE, build_lookup(ROOT, "file"));
    let messages = &fixture.cluster.client_messages[..];
    assert!(
        matches!(messages, [ServerMessage::LeaseGrant(_), ServerMessage::Reply(_)]),
        "{messages:?}"
    );
}

#[test]
fn a_change_waits_for_every_holder_and_then_its_objects_get_no_lease() {
    let mut fixture = Fixture::start(1);
    let stamps = [1, 2].map(|holder| fixture.acquire_root(holder).stamp);
    assert_eq!(fixture.call(build_create(ROOT, "new", 101)), []);
    let expected =
        LeaseCounts { holder_count: 2, object_count: 5, waiter_count: 1, recall_count: 2 };
    assert_eq!(fixture.cluster.get_status(0).leases, expected);
    let recall = fixture.find_recall(1).unwrap();
    assert_eq!((recall.previous, &recall.objects[..]), (stamps[0], &[Contents(ROOT)][..]));
    // An earlier stamp acknowledges nothing, and renews nothing.
    assert_eq!(fixture.call_leased(2, stamps[1], LeaseAction::Renew, STATFS).len(), 1);
    assert_eq!(fixture.acknowledge(1), 0);
    assert_eq!(fixture.acknowledge(2), 1);
    assert_eq!(fixture.take_grant(), None);
    assert_eq!(
        list_objects(&fixture.acquire_root(3)),
        [Inode(ROOT), Existence(ROOT), Parent(ROOT)]
    );
    assert_succeeded(&fixture.call(build_create(ROOT, "next", 102)));
    fixture.cluster.run_for(3 * SECOND);
    assert!(list_objects(&fixture.acquire_root(4)).contains(&Contents(ROOT)));
}

#[test]
fn a_silent_holder_delays_one_change_for_one_lease_even_if_the_clock_jumps() {
    let mut fixture = Fixture::start(1);
    fixture.acquire_root(1);
    assert_eq!(fixture.call(build_create(ROOT, "new", 101)), []);
    for _ in 0..10 {
        fixture.cluster.inject_fault(0, ServerFault::JumpClock(SECOND));
        fixture.cluster.step_shard(0);
    }
    fixture.assert_waits_for_expiry();
    assert_succeeded(&fixture.call(build_chmod(FILE)));
    assert_eq!(fixture.find_recall(1).unwrap().objects, [Contents(ROOT), Inode(FILE)]);
}

#[test]
fn opens_and_failed_changes_recall_nothing() {
    let mut fixture = Fixture::start(1);
    fixture.acquire_root(1);
    assert_succeeded(&fixture.call(Operation::Open { inode: FILE, access: 4 }));
    assert_eq!(fixture.call(build_create(ROOT, "file", 101)), [Ok(Outcome::Failed(Errno::EEXIST))]);
    assert_eq!(fixture.find_recall(1), None);
}

#[test]
fn a_busy_directory_leases_only_the_names_of_its_subdirectories() {
    let mut fixture = Fixture::start(1);
    let (name, id) = (build_name("directory"), InodeId(101));
    assert_succeeded(&fixture.call(Operation::Mkdir {
        parent: ROOT,
        name: name.clone(),
        id,
        mode: 0o755,
    }));
    fixture.time = FileTime(2);
    let objects = list_objects(&fixture.acquire(1, build_lookup(ROOT, "directory")));
    assert!(
        objects.contains(&Entry(ROOT, name)) && !objects.contains(&Contents(ROOT)),
        "{objects:?}"
    );
    assert!(!list_objects(&fixture.acquire(1, build_lookup(ROOT, "file"))).contains(&Inode(FILE)));
    assert_succeeded(&fixture.call(build_unlink()));
}

#[test]
fn a_returned_or_evicted_holder_loses_its_leases() {
    let mut fixture = Fixture::start(1);
    let stamps = [1, 2].map(|holder| fixture.acquire_root(holder).stamp);
    fixture.call_leased(1, stamps[0], LeaseAction::Return, STATFS);
    assert_eq!(
        fixture.cluster.call_admin(0, AdminRequest::EvictClient(ClientId(2))),
        Some(AdminReply::Done)
    );
    let recall = fixture.find_recall(2).unwrap();
    assert_eq!(recall.previous, recall.stamp);
    fixture.call_leased(2, recall.stamp, ACQUIRE, build_lookup(ROOT, "file"));
    assert_eq!(fixture.take_grant(), None);
    assert_succeeded(&fixture.call(build_unlink()));
    assert!(!fixture.has_file());
}

#[test]
fn a_new_leader_delays_only_marked_objects_and_only_until_the_holders_have_answered() {
    for is_alive in [true, false] {
        let mut fixture = Fixture::start(1);
        assert_succeeded(&fixture.call(build_create(ROOT, "distant", 5000)));
        let stamp = fixture.acquire(1, Operation::Getattr { inode: FILE }).stamp;
        fixture.restart_shard();
        assert_succeeded(&fixture.call(build_chmod(InodeId(5000))));
        assert_eq!(fixture.call(build_chmod(FILE)), []);
        if is_alive {
            assert_eq!(fixture.call_leased(1, stamp, LeaseAction::Renew, STATFS).len(), 1);
            assert_eq!(fixture.find_recall(1).unwrap().stamp.number, 0);
            assert_eq!(fixture.acknowledge(1), 1);
        } else {
            fixture.assert_waits_for_expiry();
        }
    }
}

#[test]
fn a_new_era_delays_every_change_for_one_lease() {
    let mut fixture = Fixture::start(1);
    let copy = fixture.cluster.copy_disk(0);
    fixture.restart_shard();
    fixture.acquire_root(1);
    fixture.cluster.restore_disk(0, copy);
    fixture.wait_until_serving();
    assert_eq!(fixture.cluster.get_status(0).log.term.era(), Era(1));
    assert_eq!(fixture.call(build_chmod(FILE)), []);
    fixture.assert_waits_for_expiry();
    fixture.cluster.run_for(SECOND);
    fixture.restart_shard();
    assert_succeeded(&fixture.call(build_chmod(FILE)));
}

#[test]
fn an_idle_holder_costs_a_failover_nothing() {
    let mut fixture = Fixture::start(1);
    fixture.acquire_root(1);
    fixture.cluster.run_for(3 * SECOND);
    fixture.restart_shard();
    assert_succeeded(&fixture.call(build_chmod(FILE)));
}

#[test]
fn a_holder_that_has_returned_its_leases_costs_a_failover_nothing() {
    let mut fixture = Fixture::start(1);
    let stamp = fixture.acquire_root(1).stamp;
    fixture.call_leased(1, stamp, LeaseAction::Return, STATFS);
    fixture.restart_shard();
    assert_succeeded(&fixture.call(build_unlink()));
    assert!(!fixture.has_file());
}

#[test]
fn a_pin_keeps_an_unlinked_file_until_its_holder_answers_or_is_silent_for_a_minute() {
    for (has_failover, is_alive) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::start(1);
        let stamp = fixture.acquire(1, Operation::Getattr { inode: FILE }).stamp;
        fixture.cluster.run_for(3 * SECOND);
        if has_failover {
            fixture.restart_shard();
        }
        assert_succeeded(&fixture.call(build_unlink()));
        fixture.cluster.run_for(56 * SECOND);
        assert!(fixture.has_file());
        if is_alive {
            fixture.call_leased(1, stamp, LeaseAction::Renew, STATFS);
            fixture.acknowledge(1);
        }
        fixture.cluster.run_for(if is_alive { SECOND } else { 6 * SECOND });
        assert!(!fixture.has_file());
        assert_eq!(fixture.cluster.count_records(0).handle_count, 0);
    }
}

#[test]
fn a_transaction_recalls_on_all_its_shards_at_once_and_pins() {
    // With the file's shard as the first participant, and as the deciding one.
    for (file_shard, name_shard) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::start(2);
        let directories = [0, 1].map(|shard| InodeId::new(ShardId(shard), 200));
        for (id, name) in directories.into_iter().zip(["0", "1"]) {
            let name = build_name(name);
            assert_succeeded(&fixture.call(Operation::Mkdir {
                parent: ROOT,
                name,
                id,
                mode: 0o755,
            }));
        }
        let (source, parent, name) =
            (directories[file_shard], directories[name_shard], build_name("a"));
        let file = InodeId::new(source.shard(), 201);
        assert_succeeded(&fixture.call(build_create(source, "a", 201)));
        let (new_parent, new_name) = (parent, name.clone());
        assert_succeeded(&fixture.call(Operation::Rename {
            parent: source,
            name: name.clone(),
            new_parent,
            new_name,
            no_replace: false,
        }));
        fixture.acquire(1, Operation::Getattr { inode: file });
        fixture.acquire(2, Operation::Getattr { inode: parent });
        assert_eq!(fixture.call(Operation::Unlink { parent, name }), []);
        assert!(fixture.find_recall(1).is_some() && fixture.find_recall(2).is_some());
        assert_eq!(fixture.cluster.run_for(LEASE_DURATION), []);
        assert_succeeded(&fixture.cluster.run_for(SECOND / 2));
        assert_succeeded(&fixture.call(Operation::Getattr { inode: file }));
    }
}

#[test]
fn a_prepared_object_gets_no_lease() {
    let mut fixture = Fixture::start(2);
    fixture.cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
    let (name, id) = (build_name("directory"), InodeId::new(ShardId(1), 200));
    assert_eq!(fixture.call(Operation::Mkdir { parent: ROOT, name, id, mode: 0o755 }), []);
    assert_eq!(fixture.cluster.get_status(0).in_doubt_count, 1);
    assert!(!list_objects(&fixture.acquire_root(1)).contains(&Contents(ROOT)));
}

#[test]
fn a_sole_holder_keeps_its_lease_across_its_own_change() {
    let mut fixture = Fixture::start(1);
    let stamp = fixture.acquire_root(1).stamp;
    let (new_file, change) =
        (InodeId(101), LeaseAction::Change { suspended: vec![Contents(ROOT)] });
    assert_succeeded(&fixture.call_leased(
        1,
        stamp,
        change.clone(),
        build_create(ROOT, "new", 101),
    ));
    let messages = &fixture.cluster.client_messages[..];
    assert!(
        matches!(messages, [ServerMessage::LeaseGrant(_), ServerMessage::Reply(_)]),
        "{messages:?}"
    );
    let grant = fixture.take_grant().unwrap();
    assert_eq!(grant.stamp, stamp);
    assert_eq!(
        list_objects(&grant),
        [Inode(ROOT), Contents(ROOT), Inode(new_file), Existence(new_file)]
    );
    let child = Some(Child { id: new_file, kind: FileKind::File });
    let name = LeaseRecord::Name { directory: ROOT, name: build_name("new"), child };
    assert!(grant.records.decode_records().any(|record| record.unwrap() == name));

    // Another holder is recalled, and so is whatever the writer has not suspended.
    fixture.time = FileTime(2 * READ_TIME.0);
    fixture.acquire_root(2);
    assert_eq!(fixture.call_leased(1, stamp, change, build_unlink()), []);
    assert_eq!(fixture.find_recall(1).unwrap().objects, [Inode(FILE), Existence(FILE)]);
    assert_eq!([1, 2].map(|holder| fixture.acknowledge(holder)), [0, 1]);
    assert!(!list_objects(&fixture.take_grant().unwrap()).contains(&Contents(ROOT)));
}

#[test]
fn an_own_change_that_has_waited_renews_its_holder_only_from_its_arrival() {
    let mut fixture = Fixture::start(1);
    fixture.acquire(1, Operation::Getattr { inode: ROOT });
    let change = LeaseAction::Change { suspended: vec![Contents(ROOT)] };
    assert_eq!(
        fixture.call_leased(2, LeaseStamp::default(), change, build_create(ROOT, "new", 101)),
        []
    );
    assert_succeeded(&fixture.cluster.run_for(LEADER_LEASE_DURATION + 30 * MILLISECOND));
    assert!(list_objects(&fixture.take_grant().unwrap()).contains(&Inode(InodeId(101))));
    assert_succeeded(&fixture.call(build_chmod(InodeId(101))));
}

#[test]
fn only_consecutive_own_changes_lease_a_busy_directory() {
    let mut fixture = Fixture::start(1);
    fixture.time = FileTime(2);
    for (number, is_own, expected) in
        [(101, true, false), (102, false, false), (103, true, false), (104, true, true)]
    {
        let create = build_create(ROOT, &number.to_string(), number);
        let change = LeaseAction::Change { suspended: vec![Contents(ROOT)] };
        assert_succeeded(&match is_own {
            true => fixture.call_leased(1, LeaseStamp::default(), change, create),
            false => fixture.call(create),
        });
        let objects = fixture.take_grant().map_or(Vec::new(), |grant| list_objects(&grant));
        assert_eq!(objects.contains(&Contents(ROOT)), expected, "create {number}");
    }
}

#[test]
fn a_frozen_leader_sends_neither_grants_nor_recalls() {
    let mut fixture = Fixture::start(1);
    fixture.acquire_root(1);
    assert_eq!(fixture.call(build_unlink()), []);
    fixture.cluster.inject_fault(0, ServerFault::Freeze);
    fixture.cluster.client_messages.clear();
    fixture.call_leased(2, LeaseStamp::default(), ACQUIRE, build_lookup(ROOT, "file"));
    fixture.cluster.run_for(SECOND);
    assert_eq!(fixture.cluster.client_messages, []);
}
