//! The changelog under stalled flushes, an absent consumer, a full disk and a new era.

use std::time::Duration;

use flushline_protocol::*;
use flushline_store::StoreConfig;

use crate::fixture::Cluster;
use crate::{build_create, build_name};

const SHARD: ShardId = ShardId(0);

struct Fixture {
    cluster: Cluster,
    sequence: u64,
}

impl Fixture {
    /// Returns one shard with the consumers `absent` and `prompt`.
    fn start(capacity_bytes: u64) -> Self {
        let store = StoreConfig::tiny(capacity_bytes, 512);
        let mut fixture = Self { cluster: Cluster::start_with_store(1, store), sequence: 0 };
        for consumer in ["absent", "prompt"].map(build_name) {
            fixture
                .call(Operation::RegisterConsumer { shard: SHARD, consumer, has_gap: false })
                .unwrap();
        }
        fixture
    }

    fn build_request(&mut self, operation: Operation) -> Request {
        self.sequence += 1;
        let request = self.cluster.build_recent_request(1, self.sequence, operation);
        Request { acknowledged_below: Sequence(self.sequence), ..request }
    }

    fn call(&mut self, operation: Operation) -> OperationResult {
        let request = self.build_request(operation);
        let mut answers = self.cluster.call(request);
        for _ in 0..1000 {
            match answers.pop() {
                Some(Ok(Outcome::Succeeded(success))) => return Ok(success),
                Some(Ok(Outcome::Failed(errno))) => return Err(errno),
                None => answers = self.cluster.run_for(Duration::from_millis(10)),
                answer => panic!("expected a result: {answer:?}"),
            }
        }
        panic!("request {} got no answer", self.sequence)
    }

    fn read_page(&mut self, consumer: &str) -> ChangelogPage {
        let (consumer, after) = (build_name(consumer), ChangelogPosition::default());
        match self.call(Operation::ReadChangelog {
            shard: SHARD,
            consumer,
            after,
            max_bytes: u32::MAX,
        }) {
            Ok(Success::ChangelogPage(page)) => *page,
            result => panic!("expected a page: {result:?}"),
        }
    }

    /// Reads and acknowledges everything for the consumer `prompt`, and returns the number of entries.
    fn consume_entries(&mut self) -> usize {
        let page = self.read_page("prompt");
        assert!(!page.has_gap);
        let position = ChangelogPosition { lsn: page.through, ..page.after };
        self.acknowledge_position("prompt", position).unwrap();
        let entry_count = page.decode_entries().unwrap().len();
        entry_count + if page.through < page.frontier { self.consume_entries() } else { 0 }
    }

    fn acknowledge_position(
        &mut self,
        consumer: &str,
        position: ChangelogPosition,
    ) -> OperationResult {
        let (consumer, cursor) = (build_name(consumer), ChangelogCursor::default());
        self.call(Operation::AcknowledgeChangelog { shard: SHARD, consumer, position, cursor })
    }

    fn get_status(&mut self) -> ChangelogStatus {
        match self.call(Operation::GetChangelogStatus { shard: SHARD }) {
            Ok(Success::ChangelogStatus(status)) => *status,
            result => panic!("expected a status: {result:?}"),
        }
    }
}

fn build_symlink(number: u64) -> Operation {
    let (name, target) =
        (build_name(&format!("link-{number}")), vec![b'x'; MAX_SYMLINK_BYTES].into());
    Operation::Symlink { parent: InodeId::ROOT, name, id: InodeId::new(SHARD, number), target }
}

fn build_unlink(number: u64) -> Operation {
    Operation::Unlink { parent: InodeId::ROOT, name: build_name(&format!("link-{number}")) }
}

#[test]
fn page_has_only_saved_entries_and_waits_for_no_flush() {
    let mut fixture = Fixture::start(32 << 20);
    fixture.call(build_create(InodeId::ROOT, "saved", 100)).unwrap();
    fixture.cluster.stall_flushes(0);
    let request =
        fixture.cluster.build_recent_request(2, 1, build_create(InodeId::ROOT, "unsaved", 101));
    let mode = ReplyMode::Provisional { term: fixture.cluster.get_status(0).log.frontier.term };
    let answers = fixture.cluster.call(Request { mode, ..request });
    assert!(matches!(answers[..], [Ok(Outcome::Provisional(_))]), "{answers:?}");

    let page = fixture.read_page("prompt");
    assert_eq!(page.decode_entries().unwrap().len(), 1);
    let unsaved_position = ChangelogPosition { lsn: Lsn(page.through.0 + 1000), ..page.after };
    fixture.cluster.resume_flushes(0);
    fixture.cluster.run_for(Duration::from_millis(10));
    assert_eq!(fixture.acknowledge_position("prompt", unsaved_position), Err(Errno::EINVAL));
    assert_eq!(fixture.consume_entries(), 2);
}

#[test]
fn absent_consumer_gets_a_gap_at_the_limit_and_costs_the_other_nothing() {
    let mut fixture = Fixture::start(32 << 20);
    let max_bytes = fixture.get_status().max_bytes;
    assert_eq!(max_bytes, 2 << 20);
    // These records are larger than the disk.
    for number in 100..4200 {
        fixture.call(build_symlink(number)).unwrap();
        fixture.call(build_unlink(number)).unwrap();
        assert_eq!(fixture.consume_entries(), 2);
        let retained_bytes = fixture.get_status().retained_bytes;
        assert!(retained_bytes <= max_bytes + max_bytes / 8, "{retained_bytes}");
        if number == 300 {
            assert!(!fixture.read_page("absent").has_gap);
            fixture.cluster.restart_shard(0);
        }
    }
    let page = fixture.read_page("absent");
    assert!(page.has_gap && !page.entries.is_empty());
    fixture.acknowledge_position("absent", page.after).unwrap();
    assert!(!fixture.read_page("absent").has_gap);
    fixture
        .call(Operation::UnregisterConsumer { shard: SHARD, consumer: build_name("absent") })
        .unwrap();
    fixture.cluster.run_for(Duration::from_secs(1));
    assert_eq!(fixture.get_status().retained_bytes, 0);
}

#[test]
fn full_shard_can_be_emptied_and_reports_every_free_to_a_prompt_consumer() {
    let mut fixture = Fixture::start(16 << 20);
    let mut next_number = 100;
    while fixture.call(build_symlink(next_number)).is_ok() {
        assert_eq!(fixture.consume_entries(), 1);
        next_number += 1;
    }
    for number in 100..next_number {
        fixture.call(build_unlink(number)).unwrap();
        assert_eq!(fixture.consume_entries(), 1);
    }
    fixture.cluster.run_for(Duration::from_secs(20));
    fixture.call(build_symlink(next_number)).unwrap();
    assert!(fixture.read_page("absent").has_gap);
}

#[test]
fn pinned_inode_is_freed_only_at_the_end_of_its_pin() {
    let mut fixture = Fixture::start(32 << 20);
    let inode = InodeId(100);
    fixture.call(build_create(InodeId::ROOT, "file", inode.0)).unwrap();
    let mut request = fixture.cluster.build_recent_request(2, 1, Operation::Getattr { inode });
    // Only an inode with an old ctime is leased.
    request.call.time = FileTime(1 << 50);
    request.mode = ReplyMode::Leased(Box::new(LeaseRequest {
        holder: HolderId(2),
        acknowledged: LeaseStamp::default(),
        sent_at: Timestamp(1),
        action: LeaseAction::Acquire { with_listing: false, with_existence: true },
    }));
    fixture.cluster.call(request);
    fixture.call(Operation::Unlink { parent: InodeId::ROOT, name: build_name("file") }).unwrap();

    for (duration_s, expected) in [(50, &[][..]), (20, &[inode])] {
        fixture.cluster.run_for(Duration::from_secs(duration_s));
        let entries = fixture.read_page("prompt").decode_entries().unwrap();
        let changes = entries.iter().flat_map(|(_, entry)| &entry.changes);
        let freed_ids = changes.filter_map(|change| match change {
            Change::Freed(state) => Some(state.id),
            _ => None,
        });
        assert_eq!(Vec::from_iter(freed_ids), expected);
    }
}

#[test]
fn new_era_gives_a_gap_and_drops_the_earlier_entries() {
    let mut fixture = Fixture::start(32 << 20);
    fixture.call(build_create(InodeId::ROOT, "earlier", 100)).unwrap();
    fixture.cluster.call_admin(0, AdminRequest::StartEra { after: Era(0) });
    fixture.cluster.run_for(Duration::from_secs(5));
    assert_eq!(fixture.get_status().retained_bytes, 0);
    fixture.call(build_create(InodeId::ROOT, "later", 101)).unwrap();
    let page = fixture.read_page("prompt");
    assert!(page.has_gap && page.after.era > Era(0), "{page:?}");
    assert_eq!(page.decode_entries().unwrap().len(), 1);
}

#[test]
fn only_root_may_use_it_and_the_consumers_are_limited() {
    let mut fixture = Fixture::start(32 << 20);
    let build_registration = |index: usize| {
        let consumer = build_name(&index.to_string());
        Operation::RegisterConsumer { shard: SHARD, consumer, has_gap: false }
    };
    let read = Operation::ReadChangelog {
        shard: SHARD,
        consumer: build_name("prompt"),
        after: Default::default(),
        max_bytes: 1,
    };
    for operation in [build_registration(0), read, Operation::GetChangelogStatus { shard: SHARD }] {
        let mut request = fixture.build_request(operation);
        request.call.caller.uid = 1;
        assert_eq!(fixture.cluster.call(request), [Ok(Outcome::Failed(Errno::EPERM))]);
    }
    for index in 2..MAX_CONSUMER_COUNT {
        fixture.call(build_registration(index)).unwrap();
    }
    assert_eq!(fixture.call(build_registration(0)), Err(Errno::ENOSPC));
    assert_eq!(fixture.call(build_registration(2)), Ok(Success::Done));
}
