//! CRASH-1: no prepare may exceed the size of a log entry, however the state changes after its prediction.

use std::time::Duration;

use bytes::Bytes;
use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_name};

const DIRECTORIES: [InodeId; 3] =
    [InodeId::ROOT, InodeId::new(ShardId(1), 10), InodeId::new(ShardId(2), 10)];
/// This many inodes with an attribute of `VALUE_BYTES` exceed a log entry.
const FILE_COUNT: u64 = 30;
const VALUE_BYTES: usize = 16_000;

/// Executes each operation as the only request of a new client.
struct Driver {
    cluster: Cluster,
    client_count: u64,
}

impl Driver {
    fn start() -> Self {
        let mut driver = Self { cluster: Cluster::start(3), client_count: 0 };
        for id in DIRECTORIES.into_iter().skip(1) {
            let name = build_name(&id.to_string());
            driver.execute(Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 });
        }
        driver
    }

    fn call(&mut self, operation: Operation) -> Vec<Result<Outcome, Refusal>> {
        self.client_count += 1;
        self.cluster.call(build_request(self.client_count, 1, operation))
    }

    #[track_caller]
    fn execute(&mut self, operation: Operation) {
        assert_succeeded(&self.call(operation));
    }

    fn create_file(&mut self, parent: InodeId, number: u64) -> InodeId {
        self.execute(build_create(parent, &number.to_string(), number));
        InodeId::new(parent.shard(), number)
    }

    fn assert_idle(&mut self) {
        for status in (0..3).map(|shard| self.cluster.get_status(shard)) {
            assert_eq!((status.lock_count, status.in_doubt_count, status.waiter_count), (0, 0, 0));
        }
    }
}

fn build_setxattr(inode: InodeId, value_bytes: usize) -> Operation {
    let (name, value) = (Bytes::from_static(b"user.a"), Bytes::from(vec![0; value_bytes]));
    Operation::Setxattr { inode, name, value, mode: XattrMode::Create }
}

/// An import on `origin` links files of `file_shard`, which grow after its prediction, and one of shard 2.
fn check_import_of_growing_files(origin: usize, file_shard: usize) {
    let mut driver = Driver::start();
    let numbers = 100..100 + FILE_COUNT;
    let files = Vec::from_iter(numbers.map(|it| driver.create_file(DIRECTORIES[file_shard], it)));
    let last_file = driver.create_file(DIRECTORIES[2], 100);
    let parent = DIRECTORIES[origin];
    let entries = files.iter().chain([&last_file]).map(|&id| {
        let name = build_name(&format!("link-{id}"));
        ImportedEntry { parent, name, inode: ImportedInode::Link(id) }
    });
    driver.cluster.is_dropped =
        |message| matches!(message, TransactionMessage::Begin(..) | TransactionMessage::Vote(_));
    let import = Operation::Import { shard: parent.shard(), entries: entries.collect() };
    assert_eq!(driver.call(import), []);
    files.iter().for_each(|&id| driver.execute(build_setxattr(id, VALUE_BYTES)));
    driver.cluster.is_dropped = |_| false;
    let answers = driver.cluster.run_for(Duration::from_secs(3));
    assert_eq!(answers, [Ok(Outcome::Failed(Errno::E2BIG))]);
    driver.assert_idle();
}

#[test]
fn middle_participant_aborts_a_vote_that_has_outgrown_its_prediction() {
    check_import_of_growing_files(0, 1);
    crate::run_with_inline_xattrs(|| check_import_of_growing_files(0, 1));
}

#[test]
fn first_participant_aborts_a_vote_that_has_outgrown_its_prediction() {
    check_import_of_growing_files(1, 0);
    crate::run_with_inline_xattrs(|| check_import_of_growing_files(1, 0));
}

#[test]
fn waiting_rename_locks_only_the_current_target() {
    let mut driver = Driver::start();
    let [root, middle, last] = DIRECTORIES;
    let rename = |parent, name: &str, new_parent| Operation::Rename {
        parent,
        name: build_name(name),
        new_parent,
        new_name: build_name("target"),
        no_replace: false,
    };
    driver.create_file(root, 100);
    let target = driver.create_file(last, 100);
    driver.execute(Operation::Link { parent: middle, name: build_name("target"), inode: target });
    driver.cluster.run_for(Duration::from_secs(3));
    driver.cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(vote) if vote.prepares[0].shard == ShardId(0));
    assert_eq!(driver.call(rename(root, "100", middle)), []);
    driver.execute(Operation::Unlink { parent: middle, name: build_name("target") });
    assert_eq!(driver.cluster.run_for(Duration::from_secs(3)), []);
    // The repeated vote is old, so shard 1 waits for a message of shard 2 before it prepares.
    driver.cluster.is_dropped = |message| matches!(message, TransactionMessage::Pong);
    assert_eq!(driver.cluster.run_for(Duration::from_millis(1100)), []);
    for number in 100..100 + FILE_COUNT {
        let file = driver.create_file(middle, number);
        driver.execute(build_setxattr(file, VALUE_BYTES));
        driver.execute(rename(middle, &number.to_string(), middle));
    }
    driver.cluster.transaction_messages.clear();
    driver.cluster.is_dropped = |_| false;
    assert_succeeded(&driver.cluster.run_for(Duration::from_secs(3)));
    for envelope in &driver.cluster.transaction_messages {
        if let PeerMessage::Transaction(message) = &envelope.message
            && let TransactionMessage::Vote(vote) = &**message
        {
            assert!(vote.locks.len() < FILE_COUNT as usize, "{:?}", vote.locks);
        }
    }
    driver.assert_idle();
}

#[test]
fn call_that_fits_in_a_frame_but_in_no_prepare_fails() {
    let mut driver = Driver::start();
    let (name, id) = (build_name("striped"), InodeId(4096).to_striped(3).unwrap());
    driver.execute(Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 });
    let answers = driver.call(build_setxattr(id, (256 << 10) - 100));
    assert_eq!(answers, [Ok(Outcome::Failed(Errno::E2BIG))]);
    driver.assert_idle();
}
