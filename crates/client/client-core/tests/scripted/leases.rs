//! The lease cache, against a leader that sends grants and recalls in any order.

use flushline_client_core::{CachedClose, ConnectionGroup, LeasePolicy};
use flushline_namespace::value::encode_inode;
use flushline_protocol::{
    AttributeChanges, Attributes, Call, Child, Credentials, DirectoryEntry, Errno, FileKind,
    FileTime, InodeId, LeaseAction, LeaseGrant, LeaseObject, LeaseRecall, LeaseRecord,
    LeaseRequest, LeaseStamp, LogPosition, Name, Operation, OperationResult, Outcome, Refusal,
    ReplyMode, Request, Sequence, ServerMessage, ShardId, Success, Term,
};

use crate::fixture::{CLIENT, Fixture, build_mutation, build_name, build_read};

const SHARD: ShardId = ShardId(0);
const DIRECTORY: InodeId = InodeId::new(SHARD, 1);
const FILE: InodeId = InodeId::new(SHARD, 7);
const OPEN: Operation = Operation::Open { inode: FILE, access: 4 };
const HANDLE_REQUEST: Operation = Operation::Open { inode: FILE, access: 0 };

fn build_stamp(number: u64) -> LeaseStamp {
    LeaseStamp { term: Term(1), number }
}

fn build_attributes(id: InodeId, size: u64) -> Attributes {
    let kind = if id == DIRECTORY { FileKind::Directory } else { FileKind::File };
    let ([uid, gid, device], [atime, mtime, ctime]) = ([0; 3], [FileTime(0); 3]);
    Attributes { id, kind, mode: 0o700, uid, gid, link_count: 1, size, device, atime, mtime, ctime }
}

fn build_inode_record(id: InodeId, size: u64) -> LeaseRecord {
    let mut value = Vec::new();
    encode_inode(&build_attributes(id, size).into(), &mut value);
    let (with_contents, with_existence) = (id == DIRECTORY, id == FILE);
    LeaseRecord::Inode { id, value: value.into(), with_contents, with_existence }
}

fn build_page(after: Option<&str>, names: &[&str], is_last: bool) -> LeaseRecord {
    let child = Child { id: FILE, kind: FileKind::File };
    let entries = names.iter().map(|name| DirectoryEntry { name: Name::new(name).unwrap(), child });
    let after = after.map(|name| Name::new(name).unwrap());
    LeaseRecord::Page {
        directory: DIRECTORY,
        after,
        entries: Vec::from_iter(entries).into(),
        is_last,
    }
}

/// `DIRECTORY` has one name, which refers to `FILE`.
fn build_listing() -> Vec<LeaseRecord> {
    vec![
        build_inode_record(DIRECTORY, 1),
        build_page(None, &["name"], true),
        build_inode_record(FILE, 0),
    ]
}

fn build_lookup(name: &str) -> Operation {
    Operation::Lookup { parent: DIRECTORY, name: Name::new(name).unwrap() }
}

fn get_lease_request(request: &Request) -> &LeaseRequest {
    let ReplyMode::Leased(lease) = &request.mode else { panic!("{request:?} names no holder") };
    lease
}

impl Fixture {
    fn with_policy(policy: LeasePolicy) -> Self {
        Self::with_config(|config| config.lease_policy = policy)
    }

    /// Returns a fixture that has got `records` with stamp 1 at time 0, and the read that has brought them.
    fn with_leases(records: Vec<LeaseRecord>) -> (Self, Request) {
        let mut fixture = Self::with_policy(LeasePolicy::Always);
        let read = fixture.execute_read();
        fixture.send_grant(&read, 1, records);
        (fixture, read)
    }

    /// Replies without a grant.
    fn execute_read(&mut self) -> Request {
        self.submit_sync(build_read(0));
        let [read] = self.take_requests();
        self.send_success(&read);
        self.take_observed();
        read
    }

    fn send_grant(&mut self, request: &Request, number: u64, records: Vec<LeaseRecord>) {
        let &LeaseRequest { holder, sent_at, .. } = get_lease_request(request);
        let (stamp, position) = (build_stamp(number), LogPosition::default());
        let records = records.into_iter().collect();
        let grant = LeaseGrant { holder, request: request.id, stamp, sent_at, position, records };
        self.send_message(SHARD, ServerMessage::LeaseGrant(Box::new(grant)));
    }

    fn send_recall(&mut self, request: &Request, numbers: [u64; 2], object: LeaseObject) {
        let (holder, [previous, stamp]) =
            (get_lease_request(request).holder, numbers.map(build_stamp));
        let recall = LeaseRecall { holder, previous, stamp, objects: vec![object] };
        self.send_message(SHARD, ServerMessage::LeaseRecall(Box::new(recall)));
    }

    fn read_cache(&mut self, operation: Operation) -> Option<OperationResult> {
        let call = Call { caller: Credentials::default(), time: FileTime(0), operation };
        let hit = self.core.read_cache(self.now, CLIENT, &call);
        self.advance_ms(0);
        hit.map(|hit| hit.result)
    }

    fn read_cached_size(&mut self, inode: InodeId) -> Option<u64> {
        match self.read_cache(Operation::Getattr { inode })? {
            Ok(Success::Attributes(attributes)) => Some(attributes.size),
            result => panic!("the getattr gave {result:?}"),
        }
    }

    fn open_cached_file(&mut self) -> Sequence {
        let Some(Ok(Success::Opened { handle })) = self.read_cache(OPEN) else {
            panic!("the open missed")
        };
        handle
    }

    /// Answers the one pending request, and returns what it said about leases.
    fn take_report(&mut self) -> (LeaseAction, LeaseStamp) {
        let [report] = self.take_requests();
        assert_eq!(report.call.operation, Operation::Statfs { shard: SHARD });
        self.send_success(&report);
        let lease = get_lease_request(&report);
        (lease.action.clone(), lease.acknowledged)
    }
}

#[test]
fn listing_answers_lookups_and_checks_permissions() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    let (child, attributes) =
        (Child { id: FILE, kind: FileKind::File }, Some(build_attributes(FILE, 0)));
    assert_eq!(
        fixture.read_cache(build_lookup("name")),
        Some(Ok(Success::Found { child, attributes }))
    );
    assert_eq!(fixture.read_cache(build_lookup("other")), Some(Err(Errno::ENOENT)));
    assert_eq!(fixture.read_cache(Operation::LookupParent { directory: DIRECTORY }), None);
    let caller = Credentials { uid: 1, ..Credentials::default() };
    let call = Call { caller, time: FileTime(0), operation: build_lookup("name") };
    assert_eq!(
        fixture.core.read_cache(fixture.now, CLIENT, &call).unwrap().result,
        Err(Errno::EACCES)
    );
    fixture.take_requests::<0>();
}

#[test]
fn names_beyond_the_listed_range_miss() {
    let pages = [build_page(None, &["b", "d"], false), build_page(Some("f"), &["h"], true)];
    let (mut fixture, read) =
        Fixture::with_leases([&[build_inode_record(DIRECTORY, 4)], &pages[..]].concat());
    let build_readdir = |limit| Operation::Readdir { directory: DIRECTORY, after: None, limit };
    let list_hits = |fixture: &mut Fixture| {
        let reads = [build_lookup("c"), build_lookup("e"), build_readdir(1), build_readdir(2)];
        reads.map(|read| fixture.read_cache(read).is_some())
    };
    assert_eq!(list_hits(&mut fixture), [true, false, true, false]);
    let page = build_page(Some("d"), &["f", "h"], true);
    fixture.send_grant(&read, 1, vec![build_inode_record(DIRECTORY, 4), page]);
    assert_eq!(list_hits(&mut fixture), [true; 4]);
    let Some(Ok(Success::Page { entries, is_last })) = fixture.read_cache(build_readdir(4)) else {
        panic!("the readdir missed")
    };
    assert_eq!((entries.len(), is_last), (4, true));
}

#[test]
fn lease_counts_from_its_request_and_a_hit_renews_it() {
    let mut fixture = Fixture::with_policy(LeasePolicy::Always);
    let read = fixture.execute_read();
    fixture.advance_ms(1999);
    fixture.send_grant(&read, 1, build_listing());
    assert_eq!([(); 2].map(|()| fixture.read_cached_size(FILE)), [Some(0); 2]);
    let [renewal] = fixture.take_requests();
    assert_eq!(get_lease_request(&renewal).action, LeaseAction::Renew);
    fixture.advance_ms(1);
    assert_eq!(fixture.read_cached_size(FILE), None);
    fixture.send_grant(&renewal, 1, Vec::new());
    assert_eq!(fixture.read_cached_size(FILE), Some(0));
    fixture.core.set_suspended_duration(std::time::Duration::from_secs(2));
    assert_eq!(fixture.read_cached_size(FILE), None);
}

#[test]
fn recall_ends_its_objects_and_the_grants_that_it_overtakes() {
    let (mut fixture, read) = Fixture::with_leases(build_listing());
    fixture.send_recall(&read, [1, 2], LeaseObject::Contents(DIRECTORY));
    assert_eq!(fixture.take_report(), (LeaseAction::Acknowledge, build_stamp(2)));
    fixture.send_grant(&read, 1, build_listing());
    assert_eq!([DIRECTORY, FILE].map(|id| fixture.read_cached_size(id)), [None, Some(0)]);
    assert!(fixture.read_cache(Operation::GetPermissions { inode: DIRECTORY }).is_some());

    // The holder has missed stamp 3.
    fixture.send_recall(&read, [3, 4], LeaseObject::Contents(DIRECTORY));
    assert_eq!(fixture.take_report().1, build_stamp(4));
    assert_eq!(fixture.read_cached_size(FILE), None);
}

#[test]
fn later_stamp_or_term_ends_all_leases() {
    let (mut fixture, read) = Fixture::with_leases(build_listing());
    fixture.send_grant(&read, 5, vec![build_inode_record(FILE, 3)]);
    assert_eq!([DIRECTORY, FILE].map(|id| fixture.read_cached_size(id)), [None, Some(3)]);
    fixture.fail_over(0);
    assert_eq!(fixture.take_report().1, LeaseStamp { term: Term(2), number: 0 });
    fixture.send_grant(&read, 5, build_listing());
    assert_eq!(fixture.read_cached_size(FILE), None);
}

#[test]
fn idle_holder_acknowledges_a_term_unless_the_removal_of_its_record_is_saved() {
    for (idle_ms, expected_count) in [(4999, 1), (5000, 0)] {
        let mut fixture = Fixture::with_policy(LeasePolicy::OnRepeat);
        let [_, read] = [(); 2].map(|()| fixture.execute_read());
        fixture.send_grant(&read, 1, Vec::new());
        fixture.advance_ms(idle_ms);
        fixture.submit_sync(build_mutation(0));
        let [unlink] = fixture.take_requests();
        fixture.send_success(&unlink);
        fixture.fail_over(0);
        assert_eq!(fixture.take_all_requests().len(), expected_count);
    }
}

#[test]
fn session_misses_while_it_has_a_provisional_mutation_and_after_its_eviction() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    let cache = fixture.core.share_cache(ConnectionGroup::default()).unwrap();
    let call = Call { caller: Credentials::default(), time: FileTime(0), operation: build_read(0) };
    let list_hits = |fixture: &mut Fixture| {
        let shared_hit = cache.execute_call(fixture.now, CLIENT, &call, || {});
        [fixture.read_cache(build_read(0)).is_some(), shared_hit.is_some()]
    };
    let mutation = fixture.execute_provisional(1);
    assert_eq!(list_hits(&mut fixture), [false; 2]);
    fixture.send_success(&mutation);
    assert_eq!(list_hits(&mut fixture), [true; 2]);
    fixture.submit_sync(build_read(1));
    let [read] = fixture.take_requests();
    fixture.send_refusal(&read, Refusal::Evicted);
    assert_eq!(list_hits(&mut fixture), [false; 2]);
}

#[test]
fn library_asks_on_the_second_read_within_a_lease() {
    let mut fixture = Fixture::with_policy(LeasePolicy::OnRepeat);
    let modes = [0, 5000, 1000].map(|delay_ms| {
        fixture.advance_ms(delay_ms);
        matches!(fixture.execute_read().mode, ReplyMode::Leased(_))
    });
    assert_eq!(modes, [false, false, true]);
    fixture.submit_sync(build_mutation(0));
    assert_eq!(fixture.take_requests::<1>()[0].mode, ReplyMode::Sync);
}

fn build_unlink_records() -> Vec<LeaseRecord> {
    let name = LeaseRecord::Name { directory: DIRECTORY, name: build_name(), child: None };
    vec![build_inode_record(DIRECTORY, 0), name]
}

#[test]
fn own_change_keeps_a_directory_only_with_its_grant() {
    for has_grant in [true, false] {
        let (mut fixture, read) = Fixture::with_leases(build_listing());
        fixture.submit_sync(build_mutation(0));
        let [unlink] = fixture.take_requests();
        if has_grant {
            fixture.send_grant(&unlink, 1, build_unlink_records());
        }
        fixture.send_grant(&read, 1, build_listing());
        assert_eq!([DIRECTORY, FILE].map(|id| fixture.read_cached_size(id)), [None; 2]);
        fixture.send_success(&unlink);
        fixture.send_grant(&read, 1, build_listing());
        assert_eq!(
            [DIRECTORY, FILE].map(|id| fixture.read_cached_size(id)),
            [has_grant.then_some(0), None]
        );
        for name in ["name", "other"] {
            assert_eq!(
                fixture.read_cache(build_lookup(name)),
                has_grant.then_some(Err(Errno::ENOENT))
            );
        }
    }
}

#[test]
fn own_chmod_replaces_a_directory_whose_contents_its_grant_omits() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    let changes = AttributeChanges { mode: Some(0o555), ..AttributeChanges::default() };
    fixture.submit_sync(Operation::Setattr { inode: DIRECTORY, changes });
    let [chmod] = fixture.take_requests();
    let (attributes, mut value) =
        (Attributes { mode: 0o555, ..build_attributes(DIRECTORY, 1) }, Vec::new());
    encode_inode(&attributes.into(), &mut value);
    let record = LeaseRecord::Inode {
        id: DIRECTORY,
        value: value.into(),
        with_contents: false,
        with_existence: false,
    };
    fixture.send_grant(&chmod, 1, vec![record]);
    fixture.send_success(&chmod);
    let result = fixture.read_cache(Operation::GetPermissions { inode: DIRECTORY });
    assert_eq!(result, Some(Ok(Success::Permissions(attributes.into()))));
    assert_eq!(fixture.read_cached_size(DIRECTORY), None);
}

#[test]
fn overlapping_own_changes_end_the_lease() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    (0..2).for_each(|_| _ = fixture.submit_sync(build_mutation(0)));
    for unlink in fixture.take_requests::<2>() {
        fixture.send_grant(&unlink, 1, build_unlink_records());
        fixture.send_success(&unlink);
        assert_eq!(fixture.read_cached_size(DIRECTORY), None);
    }
}

#[test]
fn own_change_of_unknown_outcome_stays_suspended() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    fixture.submit_sync(build_mutation(0));
    let [unlink] = fixture.take_requests();
    fixture.send_refusal(&unlink, Refusal::Expired(LogPosition::default()));
    fixture.advance_ms(1);
    let read = fixture.execute_read();
    fixture.send_grant(&read, 1, build_listing());
    assert_eq!(fixture.read_cached_size(DIRECTORY), None);
}

#[test]
fn short_open_sends_nothing_and_long_opens_share_a_handle() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    let close_file = |fixture: &mut Fixture, handle| {
        assert_eq!(
            fixture.read_cache(Operation::Close { inode: FILE, handle }),
            Some(Ok(Success::Done))
        );
    };
    let handle = fixture.open_cached_file();
    close_file(&mut fixture, handle);
    fixture.advance_ms(500);
    let handles = [(); 2].map(|()| fixture.open_cached_file());
    fixture.advance_ms(999);
    fixture.take_requests::<0>();
    fixture.advance_ms(1);
    let [open] = fixture.take_requests();
    let handle = open.id.sequence;
    fixture.send_reply(&open, Outcome::Succeeded(Success::Opened { handle }));
    close_file(&mut fixture, handles[0]);
    fixture.take_requests::<0>();
    close_file(&mut fixture, handles[1]);
    assert_eq!(
        fixture.take_requests::<1>()[0].call.operation,
        Operation::Close { inode: FILE, handle }
    );
}

#[test]
fn recall_of_an_open_file_is_acknowledged_after_its_handle_is_saved() {
    let (mut fixture, read) = Fixture::with_leases(build_listing());
    fixture.open_cached_file();
    fixture.send_recall(&read, [1, 2], LeaseObject::Existence(FILE));
    let [open] = fixture.take_requests();
    assert_eq!(get_lease_request(&open).acknowledged, build_stamp(1));
    assert_eq!(fixture.read_cache(OPEN), None);
    fixture.send_reply(&open, Outcome::Succeeded(Success::Opened { handle: open.id.sequence }));
    assert_eq!(fixture.take_report(), (LeaseAction::Acknowledge, build_stamp(2)));
}

#[test]
fn return_ends_all_leases_and_is_repeated_for_a_late_grant() {
    let (mut fixture, read) = Fixture::with_leases(build_listing());
    let cache = fixture.core.share_cache(ConnectionGroup::default()).unwrap();
    fixture.core.return_leases(fixture.now, ConnectionGroup::default());
    fixture.advance_ms(0);
    assert!(cache.has_leases());
    assert_eq!(fixture.take_report().0, LeaseAction::Return);
    fixture.send_grant(&read, 2, build_listing());
    assert_eq!(fixture.take_report().0, LeaseAction::Return);
    assert!(!cache.has_leases());
    assert_eq!(fixture.read_cached_size(FILE), None);
    assert_eq!(fixture.execute_read().mode, ReplyMode::Sync);
}

/// HANG-102 and LOSS-81.
#[test]
fn handle_request_follows_no_provisional_mutation() {
    for shard in [0, 1] {
        let (mut fixture, read) = Fixture::with_leases(build_listing());
        fixture.open_cached_file();
        fixture.execute_provisional(shard);
        fixture.send_recall(&read, [1, 2], LeaseObject::Existence(FILE));
        let [open] = fixture.take_requests();
        assert_eq!((open.call.operation, open.after), (HANDLE_REQUEST, None));
    }
}

/// LOSS-81.
#[test]
fn only_the_eviction_by_its_own_shard_ends_a_cached_open() {
    for shard in [0, 1] {
        let (mut fixture, read) = Fixture::with_leases(build_listing());
        fixture.open_cached_file();
        fixture.submit_sync(build_read(shard));
        let [refused] = fixture.take_requests();
        fixture.send_refusal(&refused, Refusal::Evicted);
        fixture.send_recall(&read, [1, 2], LeaseObject::Existence(FILE));
        let [request] = fixture.take_requests();
        assert_eq!(request.call.operation == HANDLE_REQUEST, shard == 1);
    }
}

/// LOSS-81.
#[test]
fn holder_reports_until_its_handle_is_saved_and_keeps_a_late_one() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    let cached_handle = fixture.open_cached_file();
    let (mut open, mut report_count) = (None, 0);
    for _ in 0..950 {
        fixture.advance_ms(100);
        for request in fixture.take_all_requests() {
            if request.call.operation == HANDLE_REQUEST {
                open = Some(request);
            } else {
                assert_eq!(get_lease_request(&request).action, LeaseAction::Acknowledge);
                fixture.send_success(&request);
                report_count += 1;
            }
        }
    }
    let open = open.unwrap();
    assert_eq!((report_count, &open.mode), (9, &ReplyMode::Cancel));
    let handle = open.id.sequence;
    fixture.send_reply(&open, Outcome::Succeeded(Success::Opened { handle }));
    fixture.advance_ms(2000);
    fixture.take_requests::<0>();
    fixture.read_cache(Operation::Close { inode: FILE, handle: cached_handle });
    let [close] = fixture.take_requests();
    assert_eq!(close.call.operation, Operation::Close { inode: FILE, handle });
}

/// OTHER-80.
#[test]
fn close_during_the_handle_request_ends_with_the_close_of_that_handle() {
    let (mut fixture, _) = Fixture::with_leases(build_listing());
    let cache = fixture.core.share_cache(ConnectionGroup::default()).unwrap();
    fixture.open_cached_file();
    fixture.advance_ms(1000);
    let [open] = fixture.take_requests();
    assert_eq!(cache.close_file(CLIENT, FILE, || {}), CachedClose::Pending);
    let scope = fixture.core.start_scope(fixture.now, CLIENT);
    assert_eq!(fixture.core.poll_close(CLIENT, FILE, &scope), None);
    fixture.send_reply(&open, Outcome::Succeeded(Success::Opened { handle: open.id.sequence }));
    let [close] = fixture.take_requests();
    assert_eq!(fixture.core.poll_close(CLIENT, FILE, &scope), None);
    fixture.send_success(&close);
    assert_eq!(fixture.core.poll_close(CLIENT, FILE, &scope), Some(Ok(())));
}
