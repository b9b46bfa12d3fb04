use std::num::NonZeroU16;
use std::time::Duration;

use flushline_faults::LimitName;
use flushline_protocol::*;
use flushline_replica::Input;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_name};

/// Returns a directory with three stripes: `c` and `e` belong to stripe 0, `a` and `d` to 1, and `b` to 2.
fn start_cluster() -> (Cluster, InodeId) {
    let (mut cluster, id) = (Cluster::start(3), InodeId(4096).to_striped(3).unwrap());
    let mkdir = Operation::Mkdir { parent: InodeId::ROOT, name: build_name("s"), id, mode: 0o755 };
    assert_succeeded(&cluster.call(build_request(1, 1, mkdir)));
    (cluster, id)
}

fn build_create(parent: InodeId, name: &str, number: u64) -> Request {
    let (name, kind) = (build_name(name), FileKind::File);
    let id = InodeId::new(parent.find_stripe(&name).shard(), number);
    build_request(1, number, Operation::Create { parent, name, id, kind, mode: 0o644, device: 0 })
}

fn build_rename(parent: InodeId, sequence: u64, names: [&str; 2]) -> Request {
    let [name, new_name] = names.map(build_name);
    let rename =
        Operation::Rename { parent, name, new_parent: parent, new_name, no_replace: false };
    build_request(3, sequence, rename)
}

fn build_readdir(directory: InodeId, limit: u32) -> Request {
    build_request(2, 1, Operation::Readdir { directory, after: None, limit })
}

#[track_caller]
fn get_success(answers: &[Result<Outcome, Refusal>]) -> &Success {
    let [Ok(Outcome::StripedRead(read))] = answers else { panic!("expected a read: {answers:?}") };
    &read.success
}

#[track_caller]
fn list_names(answers: &[Result<Outcome, Refusal>]) -> Vec<String> {
    let Success::Page { entries, .. } = get_success(answers) else { panic!("expected a page") };
    entries.iter().map(|entry| entry.name.to_string()).collect()
}

fn get_step_of_last_stripe(message: &TransactionMessage) -> Option<&StripeStep> {
    let TransactionMessage::StripeRequest(request) = message else { return None };
    (request.stripe.stripe_index() == 2).then_some(&request.step)
}

fn is_request_to_stripe<const INDEX: u16>(message: &TransactionMessage) -> bool {
    matches!(message, TransactionMessage::StripeRequest(it) if it.stripe.stripe_index() == INDEX)
}

#[test]
fn a_lock_that_expired_and_was_taken_again_gives_no_snapshot() {
    let (mut cluster, directory) = start_cluster();
    cluster.is_dropped =
        |message| matches!(get_step_of_last_stripe(message), Some(StripeStep::Read { .. }));
    cluster.send_request(build_readdir(directory, 10));
    assert_eq!(cluster.run_for(Duration::from_millis(150)), []);
    // Stripe 1 has reported that it is empty, so this snapshot must not contain the later `b`.
    assert_succeeded(&cluster.call(build_create(directory, "a", 10)));
    assert_succeeded(&cluster.call(build_create(directory, "b", 11)));
    let lock_request = cluster.transaction_messages.iter().find(|envelope| {
        matches!(&envelope.message, PeerMessage::Transaction(message)
            if matches!(get_step_of_last_stripe(message), Some(StripeStep::Lock { .. })))
    });
    cluster.deliver(lock_request.unwrap().clone());
    cluster.is_dropped = |_| false;
    assert_eq!(list_names(&cluster.run_for(Duration::from_secs(1))), ["a", "b"]);
}

#[test]
fn a_silent_stripe_blocks_the_others_only_once() {
    let (mut cluster, directory) = start_cluster();
    cluster.is_dropped = |message| get_step_of_last_stripe(message).is_some();
    assert_eq!(cluster.call(build_readdir(directory, 10)), []);
    assert_eq!(cluster.call(build_create(directory, "a", 10)), []);
    assert_succeeded(&cluster.run_for(Duration::from_millis(40)));
    for sequence in 2..200 {
        let getattr = build_request(2, sequence, Operation::Getattr { inode: directory });
        assert_eq!(cluster.call(getattr), []);
        assert_eq!([0, 1].map(|shard| cluster.get_status(shard).lock_count), [0, 0]);
    }
    cluster.is_dropped = |_| false;
    let message_count = cluster.transaction_messages.len();
    assert_eq!(cluster.run_for(Duration::from_secs(2)).len(), 199);
    // One probe, one lock and one read of each hidden stripe answer all of them.
    assert_eq!(cluster.transaction_messages.len() - message_count, 2 + 2 * 4);
}

#[test]
fn a_page_is_full_although_one_stripe_has_all_its_names() {
    let (mut cluster, directory) = start_cluster();
    let names = (1000..).map(|number: u32| number.to_string());
    let names = names.filter(|name| directory.find_stripe(&build_name(name)).stripe_index() == 1);
    let names = Vec::from_iter(names.take(101));
    for (number, name) in (10..).zip(&names) {
        assert_succeeded(&cluster.call(build_create(directory, name, number)));
    }
    assert_eq!(list_names(&cluster.call(build_readdir(directory, 100))), names[..100]);
}

#[test]
fn a_change_with_an_earlier_time_on_another_stripe_advances_the_times() {
    let (mut cluster, directory) = start_cluster();
    let times = [("a", 500), ("b", 400), ("c", 300)].map(|(name, time)| {
        let mut create = build_create(directory, name, time);
        create.call.time = FileTime(time as i64);
        assert_succeeded(&cluster.call(create));
        let answers = cluster.call(build_request(2, 1, Operation::Getattr { inode: directory }));
        let Success::Attributes(attributes) = get_success(&answers) else { panic!("{answers:?}") };
        (attributes.ctime.0, attributes.mtime.0)
    });
    assert_eq!(times, [(501, 501), (502, 502), (503, 503)]);
}

#[test]
fn a_read_outlasts_a_long_transaction_on_stripe_0() {
    let (mut cluster, parent) = start_cluster();
    assert_succeeded(&cluster.call(build_create(parent, "c", 10)));
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
    assert_eq!(cluster.call(build_rename(parent, 1, ["c", "b"])), []);
    cluster.send_request(build_readdir(parent, 10));
    assert_eq!(cluster.run_for(Duration::from_secs(7)), []);
    cluster.is_dropped = |_| false;
    assert_eq!(list_names(&cluster.run_for(Duration::from_millis(1100))[1..]), ["b"]);
}

#[test]
fn a_read_that_waits_for_a_rename_stops_new_renames_but_not_creates() {
    let (mut cluster, parent) = start_cluster();
    for (number, name) in [(10, "a"), (11, "c")] {
        assert_succeeded(&cluster.call(build_create(parent, name, number)));
    }
    cluster.stall_flushes(2);
    cluster.send_request(build_rename(parent, 1, ["a", "b"]));
    cluster.run_for(Duration::from_millis(1));
    assert_eq!(cluster.call(build_readdir(parent, 10)), []);
    cluster.send_request(build_rename(parent, 2, ["c", "d"]));
    assert_succeeded(&cluster.call(build_create(parent, "e", 12)));
    cluster.resume_flushes(2);
    let mut answers = cluster.run_for(Duration::from_millis(10));
    assert_eq!(answers.len(), 3);
    answers.retain(|answer| !matches!(answer, Ok(Outcome::Succeeded(Success::Renamed { .. }))));
    assert_eq!(list_names(&answers), ["b", "c", "e"]);
}

/// Returns the names of the directory. Each is the cursor of one pending listing.
fn start_listings_during_outage() -> (Cluster, Vec<String>) {
    let (mut cluster, directory) = start_cluster();
    let names = Vec::from_iter((100..400).map(|number: u32| number.to_string()));
    for (number, name) in (10..).zip(&names) {
        assert_succeeded(&cluster.call(build_create(directory, name, number)));
    }
    cluster.is_dropped = is_request_to_stripe::<2>;
    for (sequence, name) in (1..).zip(&names) {
        let readdir = Operation::Readdir { directory, after: Some(build_name(name)), limit: 4 };
        cluster.send_request(build_request(2, sequence, readdir));
    }
    assert_eq!(cluster.run_for(Duration::from_secs(1)), []);
    (cluster, names)
}

/// Returns the batch size of each read of the last stripe.
fn list_query_counts(cluster: &Cluster) -> Vec<usize> {
    let counts = cluster.transaction_messages.iter().filter_map(|envelope| {
        let PeerMessage::Transaction(message) = &envelope.message else { return None };
        let StripeStep::Read { queries, .. } = get_step_of_last_stripe(message)? else {
            return None;
        };
        Some(queries.len())
    });
    counts.collect()
}

#[test]
fn one_snapshot_answers_all_listings_that_an_outage_has_delayed() {
    let (mut cluster, names) = start_listings_during_outage();
    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_secs(2));
    assert_eq!(answers.len(), names.len());
    for (index, answer) in answers.chunks(1).enumerate() {
        assert_eq!(list_names(answer), names[index + 1..names.len().min(index + 5)]);
    }
    assert_eq!(list_query_counts(&cluster), [300]);
}

#[test]
fn a_shrunk_result_limit_does_not_throttle_delayed_listings() {
    LimitName::shrink_during(&[(LimitName::BatchResultItems, NonZeroU16::MIN)].into(), || {
        let (mut cluster, names) = start_listings_during_outage();
        cluster.is_dropped = |_| false;
        assert_eq!(cluster.run_for(Duration::from_secs(2)).len(), names.len());
        assert_eq!(list_query_counts(&cluster), [300]);
    });
}

#[test]
fn a_large_batch_that_times_out_is_split() {
    let (mut cluster, names) = start_listings_during_outage();
    cluster.is_dropped = |message| {
        matches!(get_step_of_last_stripe(message),
            Some(StripeStep::Read { queries, .. }) if queries.len() == 300)
    };
    assert_eq!(cluster.run_for(Duration::from_secs(6)).len(), names.len());
}

#[test]
fn outages_of_alternating_stripes_do_not_lengthen_the_lock_timeout() {
    let (mut cluster, directory) = start_cluster();
    cluster.is_dropped = is_request_to_stripe::<2>;
    assert_eq!(cluster.call(build_readdir(directory, 10)), []);
    for is_dropped in [is_request_to_stripe::<2>, is_request_to_stripe::<1>].repeat(3) {
        cluster.is_dropped = is_dropped;
        let mut locked_ms = 0;
        for _ in 0..120 {
            assert_eq!(cluster.run_for(Duration::from_millis(10)), []);
            locked_ms += 10 * u32::from(cluster.get_status(0).lock_count > 0);
        }
        assert!((40..=60).contains(&locked_ms), "stripe 0 was locked for {locked_ms} ms");
    }
}

#[test]
fn failovers_of_one_stripe_do_not_lengthen_the_lock_timeout() {
    let (mut cluster, directory) = start_cluster();
    cluster.is_dropped = is_request_to_stripe::<2>;
    assert_eq!(cluster.call(build_readdir(directory, 10)), []);
    cluster.run_for(Duration::from_secs(1));
    for _ in 0..3 {
        cluster.is_dropped = is_request_to_stripe::<2>;
        cluster.restart_shard(2);
        cluster.is_dropped =
            |message| matches!(get_step_of_last_stripe(message), Some(StripeStep::Lock { .. }));
        while cluster.get_status(0).lock_count == 0 {
            assert_eq!(cluster.run_for(Duration::from_millis(1)), []);
        }
        cluster.is_dropped = is_request_to_stripe::<2>;
        cluster.run_for(Duration::from_millis(60));
        assert_eq!(cluster.get_status(0).lock_count, 0);
    }
}

#[test]
fn only_a_delayed_read_returns_its_credit_at_once() {
    let (mut cluster, directory) = start_cluster();
    get_success(&cluster.call(build_readdir(directory, 10)));
    let answers = cluster.call(Request { age_ms: 1000, ..build_readdir(directory, 10) });
    assert_eq!(answers[0], Err(Refusal::Parked));
    get_success(&answers[1..]);
}

fn build_chmod(inode: InodeId, client: u64, age_ms: u64) -> Request {
    let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
    Request { age_ms, ..build_request(client, 1, Operation::Setattr { inode, changes }) }
}

#[test]
fn a_change_of_all_stripes_takes_no_lock_during_overlapping_failovers() {
    let (mut cluster, directory) = start_cluster();
    cluster.inject_fault(1, ServerFault::Freeze);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.call(build_chmod(directory, 4, 0)), []);
    for (failing, recovering) in [(2, 1), (1, 2)].repeat(5) {
        cluster.inject_fault(failing, ServerFault::Freeze);
        cluster.run_for(Duration::from_millis(100));
        cluster.restart_shard(recovering);
        assert_eq!(cluster.get_status(0).in_doubt_count, 0);
    }
    cluster.restore_disk(1, cluster.copy_disk(1));
    assert_succeeded(&cluster.run_for(Duration::from_secs(1)));
}

/// Returns how many of five delayed chmods end before a read that arrives during the first one.
fn count_chmods_before_read(time_since_last_read: Duration) -> usize {
    let (mut cluster, directory) = start_cluster();
    get_success(&cluster.call(build_readdir(directory, 10)));
    cluster.run_for(time_since_last_read);
    cluster.stall_flushes(2);
    (4..9).for_each(|client| cluster.send_request(build_chmod(directory, client, 1000)));
    assert_eq!(cluster.run_for(Duration::from_millis(10)), []);
    assert_eq!(cluster.call(build_readdir(directory, 10)), []);
    cluster.resume_flushes(2);
    let answers = cluster.run_for(Duration::from_millis(100));
    assert_eq!(answers.len(), 6);
    answers.iter().take_while(|answer| matches!(answer, Ok(Outcome::Succeeded(_)))).count()
}

#[test]
fn delayed_changes_of_all_stripes_go_ahead_of_a_read_only_shortly_after_another_read() {
    assert_eq!(count_chmods_before_read(Duration::ZERO), 5);
    assert_eq!(count_chmods_before_read(Duration::from_secs(1)), 1);
}

#[test]
fn only_the_first_of_concurrent_mkdirs_of_one_name_visits_all_stripes() {
    let mut cluster = Cluster::start(3);
    cluster.stall_flushes(2);
    for client in 1..=3 {
        let (name, id) = (build_name("s"), InodeId(client * 4096).to_striped(3).unwrap());
        let mkdir = Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 };
        assert_eq!(cluster.call(build_request(client, 1, mkdir)), []);
    }
    cluster.resume_flushes(2);
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
    let mut answers = cluster.run_for(Duration::from_millis(10));
    assert_eq!(answers.len(), 3);
    answers.retain(|answer| *answer != Ok(Outcome::Failed(Errno::EEXIST)));
    assert_succeeded(&answers);
}

/// HANG-55
#[test]
fn readers_that_give_up_do_not_lengthen_the_lock_timeout() {
    let (mut cluster, directory) = start_cluster();
    cluster.inject_fault(2, ServerFault::Freeze);
    for index in 0..6 {
        let reader = build_request(100 + index, 1, Operation::Getattr { inode: directory });
        assert_eq!(cluster.call(reader), []);
        let (name, number) = (build_name("a"), 10 + index);
        cluster.send_request(match index % 2 {
            0 => build_create(directory, "a", number),
            _ => build_request(1, number, Operation::Unlink { parent: directory, name }),
        });
        assert_succeeded(&cluster.run_for(Duration::from_millis(60)));
        cluster.send_input(0, Input::ConnectionClosed(ConnectionId(100 + index)));
        cluster.run_for(Duration::from_secs(4));
    }
    cluster.inject_fault(2, ServerFault::Thaw);
    cluster.send_request(build_readdir(directory, 10));
    assert!(list_names(&cluster.run_for(Duration::from_secs(2))).is_empty());
}

/// HANG-53. A rename out of stripe 1 is in doubt, and its deciding shard is down.
#[test]
fn retried_chmod_waits_without_locks_for_a_rename_in_doubt() {
    let (mut cluster, directory) = (Cluster::start(4), InodeId(4096).to_striped(3).unwrap());
    let new_parent = InodeId::new(ShardId(3), 10);
    for (sequence, name, id) in [(1, "s", directory), (2, "t", new_parent)] {
        let (parent, name) = (InodeId::ROOT, build_name(name));
        let mkdir = Operation::Mkdir { parent, name, id, mode: 0o755 };
        assert_succeeded(&cluster.call(build_request(1, sequence, mkdir)));
    }
    assert_succeeded(&cluster.call(build_create(directory, "a", 10)));
    assert_succeeded(&cluster.call(build_create(directory, "c", 11)));
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
    let (name, new_name) = (build_name("a"), build_name("a"));
    // The lookups make the shard of the target decide, instead of the stripe.
    for sequence in 1..20 {
        let lookup = crate::build_lookup(new_parent, "a");
        cluster.call(build_request(4, sequence, lookup));
    }
    let rename =
        Operation::Rename { parent: directory, name, new_parent, new_name, no_replace: false };
    assert_eq!(cluster.call(build_request(3, 1, rename)), []);
    assert_eq!(cluster.get_status(1).in_doubt_count, 1);
    cluster.inject_fault(3, ServerFault::Freeze);
    cluster.is_dropped = |_| false;

    cluster.send_request(build_chmod(directory, 5, 0));
    for sequence in 1..1000 {
        let answers = cluster.call(build_request(6, sequence, crate::build_lookup(directory, "c")));
        if sequence > 100 {
            assert_succeeded(&answers);
        }
    }
    cluster.inject_fault(3, ServerFault::Thaw);
    let answers = cluster.run_for(Duration::from_secs(5));
    assert_eq!(answers.len(), 2);
    answers.chunks(1).for_each(assert_succeeded);
}

/// HANG-27. The renames out of stripe 1 and the time changes of a backlog alternate by age.
#[test]
fn delayed_time_changes_do_not_run_in_turn_with_renames() {
    const PAIR_COUNT: u64 = 20;
    let (mut cluster, directory) = start_cluster();
    let iter_names = |stripe| {
        let names = (1000..).map(|number: u32| number.to_string());
        names.filter(move |name| directory.find_stripe(&build_name(name)).stripe_index() == stripe)
    };
    for (number, name) in (10..10 + PAIR_COUNT).zip(iter_names(1)) {
        assert_succeeded(&cluster.call(build_create(directory, &name, number)));
    }
    // The first rename keeps its locks until all other calls are queued and delayed.
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
    for (index, (source, target)) in (0..PAIR_COUNT).zip(iter_names(1).zip(iter_names(2))) {
        let changes = AttributeChanges { mtime: Some(TimeChange::Now), ..Default::default() };
        let touch = build_request(100 + index, 1, Operation::Setattr { inode: directory, changes });
        let rename = build_rename(directory, 1 + index, [&source, &target]);
        for (request, age_ms) in [(rename, 240 - 10 * index), (touch, 235 - 10 * index)] {
            cluster.send_request(Request { age_ms, ..request });
            cluster.run_for(Duration::from_millis(1));
        }
    }
    cluster.run_for(Duration::from_millis(250));
    cluster.transaction_messages.clear();
    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_secs(5));
    assert_eq!(answers.len() as u64, 2 * PAIR_COUNT);
    answers.chunks(1).for_each(assert_succeeded);
    let mut kinds = Vec::from_iter(cluster.transaction_messages.iter().filter_map(|envelope| {
        let PeerMessage::Transaction(message) = &envelope.message else { return None };
        let TransactionMessage::Vote(proposal) = &**message else { return None };
        (envelope.from.shard == ShardId(1)).then(|| proposal.request.call.operation.kind())
    }));
    kinds.dedup();
    assert!(kinds.len() <= 6, "{} runs of one kind", kinds.len());
}
