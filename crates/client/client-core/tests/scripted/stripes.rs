//! Operations on all stripes of a directory.

use flushline_client_core::WatchEvent::Gap;
use flushline_protocol::{Errno, InodeId, LogPosition, Operation, Outcome, ShardId, Success};

use crate::fixture::*;
use crate::members::build_map_answer;

fn build_striped_directory() -> InodeId {
    InodeId(4096).to_striped(2).unwrap()
}

fn build_watching() -> Outcome {
    Outcome::Succeeded(Success::Watching { since: LogPosition::default(), notice_count: 0 })
}

#[test]
fn read_of_all_stripes_follows_a_provisional_mutation_on_a_hidden_one() {
    let mut fixture = Fixture::new();
    let mutation = fixture.execute_provisional(1);
    let sequence = fixture.submit_sync(Operation::Getattr { inode: build_striped_directory() });
    let [] = fixture.take_requests();
    fixture.send_success(&mutation);
    let [read] = fixture.take_requests();
    assert_eq!(read.id.sequence, sequence);
}

#[test]
fn stripe_that_refused_a_successful_watch_is_subscribed_later_with_a_gap() {
    let (mut fixture, directory) = (Fixture::new(), build_striped_directory());
    let sequence = fixture.submit_sync(Operation::Watch { directory });
    let [hidden] = fixture.take_requests();
    assert_eq!(hidden.call.operation, Operation::Watch { directory: directory.get_stripe(1) });
    // A chmod takes effect between the two requests.
    fixture.send_reply(&hidden, Outcome::Failed(Errno::EACCES));
    let [first] = fixture.take_requests();
    fixture.send_reply(&first, build_watching());
    assert_eq!(fixture.take_observed(), [Observed::Saved(sequence)]);

    fixture.advance_ms(300);
    for renewal in fixture.take_requests::<2>() {
        fixture.send_reply(&renewal, build_watching());
    }
    assert_eq!(fixture.take_observed(), [Observed::Watch(Gap)]);
}

#[test]
fn read_of_all_stripes_goes_ahead_of_older_requests_only_after_a_failover() {
    let mut fixture = Fixture::new();
    fixture.initial_credit_count = Some(4);
    fixture.advance_ms(1);
    (0..10).for_each(|_| _ = fixture.submit_sync(build_read(0)));
    let sequence = fixture.submit_sync(Operation::Getattr { inode: build_striped_directory() });
    assert!(fixture.take_requests::<4>().iter().all(|request| request.id.sequence < sequence));
    fixture.fail_over(0);
    assert_eq!(fixture.take_all_requests()[0].id.sequence, sequence);
}

/// HANG-33.
#[test]
fn read_of_all_stripes_ignores_a_provisional_mutation_on_a_shard_without_a_stripe() {
    let mut fixture = Fixture::new();
    fixture.send_message(ShardId(0), build_map_answer(0, 3));
    fixture.execute_provisional(0);
    let inode = InodeId::new(ShardId(1), 4096).to_striped(2).unwrap();
    let sequence = fixture.submit_sync(Operation::Getattr { inode });
    assert_eq!(fixture.take_requests().map(|request| request.id.sequence), [sequence]);
}
