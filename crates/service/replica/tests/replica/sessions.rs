use std::time::Duration;

use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_lookup, build_name};

const ROOT: InodeId = InodeId::ROOT;

fn build_unlink(name: &str) -> Operation {
    Operation::Unlink { parent: ROOT, name: build_name(name) }
}

#[track_caller]
fn assert_expired(answers: &[Result<Outcome, Refusal>]) {
    assert!(matches!(answers, [Err(Refusal::Expired(_))]), "a late copy got {answers:?}");
}

#[test]
fn a_delayed_copy_of_a_failed_create_never_executes() {
    let mut cluster = Cluster::start(1);
    assert_succeeded(&cluster.call(build_request(1, 1, build_create(ROOT, "f", 10))));
    let failed = build_request(2, 1, build_create(ROOT, "f", 11));
    assert_eq!(cluster.call(failed.clone()), [Ok(Outcome::Failed(Errno::EEXIST))]);
    assert_succeeded(&cluster.call(build_request(1, 2, build_unlink("f"))));

    assert_eq!(cluster.call(failed.clone()), [Ok(Outcome::Failed(Errno::EEXIST))]);
    let lookup =
        Request { acknowledged_below: Sequence(2), ..build_request(2, 2, build_lookup(ROOT, "f")) };
    assert_eq!(cluster.call(lookup), [Ok(Outcome::Failed(Errno::ENOENT))]);
    assert_eq!(cluster.call(failed), [Err(Refusal::Acknowledged)]);
}

/// LOSS-4. The record of mutation 1 and the right of mutation 2 to execute outlast a full window.
#[test]
fn a_selective_acknowledgement_frees_slots_and_survives_a_restart() {
    let mut cluster = Cluster::start(1);
    let build_mutation = |sequence: u64| {
        build_request(1, sequence, build_create(ROOT, &sequence.to_string(), 10 + sequence))
    };
    assert_succeeded(&cluster.call(build_mutation(1)));
    let last = MAX_UNACKNOWLEDGED_MUTATIONS.get() as u64 + 10;
    for sequence in 3..=last {
        let (below, exceptions) = (Sequence(sequence), vec![Sequence(1), Sequence(2)]);
        let selective_acknowledgement =
            Some(Box::new(SelectiveAcknowledgement { below, exceptions }));
        assert_succeeded(
            &cluster.call(Request { selective_acknowledgement, ..build_mutation(sequence) }),
        );
    }
    // The third record is that of the grant.
    assert_eq!(cluster.count_records(0).reply_count, 3);
    for is_restarted in [true, false] {
        if is_restarted {
            cluster.restart_shard(0);
        }
        for sequence in [3, last - 1] {
            assert_eq!(cluster.call(build_mutation(sequence)), [Err(Refusal::Acknowledged)]);
        }
        // A second execution would fail with `EEXIST`.
        for sequence in [1, 2, last] {
            assert_succeeded(&cluster.call(build_mutation(sequence)));
        }
    }
}

#[test]
fn only_independent_mutations_are_answered_while_flushes_stall() {
    let mut cluster = Cluster::start(1);
    let mode = ReplyMode::Provisional { term: cluster.get_status(0).log.term };
    let build_async = |client, sequence, operation| Request {
        mode: mode.clone(),
        ..build_request(client, sequence, operation)
    };
    cluster.stall_flushes(0);
    for request in [
        build_async(1, 1, build_create(ROOT, "f", 10)),
        build_async(2, 1, build_create(ROOT, "g", 11)),
        build_async(2, 2, build_unlink("g")),
    ] {
        assert!(matches!(cluster.call(request)[..], [Ok(Outcome::Provisional(_))]));
    }
    assert_eq!(cluster.call(build_async(2, 3, build_unlink("f"))), []);
    assert_eq!(cluster.call(build_async(3, 1, build_lookup(ROOT, "g"))), []);
    assert_eq!(
        cluster.call(build_async(3, 2, build_lookup(ROOT, "h"))),
        [Ok(Outcome::Failed(Errno::ENOENT))]
    );
    cluster.resume_flushes(0);
    assert_eq!(cluster.run_for(Duration::from_millis(10)).len(), 5);
}

#[test]
fn lookup_waits_for_the_unsaved_mode_of_its_directory_but_not_for_the_times() {
    let times = AttributeChanges { mtime: Some(TimeChange::Now), ..Default::default() };
    for (first_changes, expected_count) in
        [(times, 1), (AttributeChanges { mode: Some(0o700), ..times }, 0)]
    {
        let mut cluster = Cluster::start(1);
        let mode = ReplyMode::Provisional { term: cluster.get_status(0).log.term };
        cluster.stall_flushes(0);
        for request in [
            build_request(1, 1, Operation::Setattr { inode: ROOT, changes: first_changes }),
            build_request(1, 2, Operation::Setattr { inode: ROOT, changes: times }),
            build_request(2, 1, Operation::Getattr { inode: ROOT }),
            Request { mode, ..build_request(3, 1, build_create(ROOT, "f", 10)) },
        ] {
            assert_eq!(cluster.call(request), []);
        }
        let replies = cluster.call(build_request(2, 2, build_lookup(ROOT, "g")));
        assert_eq!(replies.len(), expected_count, "{first_changes:?}");
    }
}

#[test]
fn a_replay_that_would_remove_another_file_is_lost_and_stops_its_successor() {
    let mut cluster = Cluster::start(1);
    assert_succeeded(&cluster.call(build_request(2, 1, build_create(ROOT, "f", 11))));
    let mode = ReplyMode::Replay { expected: Box::new(Success::Removed(InodeId(10))) };
    let successor =
        Request { after: Some(Sequence(1)), ..build_request(1, 2, build_create(ROOT, "g", 12)) };
    assert_eq!(cluster.call(successor.clone()), [Err(Refusal::PredecessorMissing)]);
    assert_eq!(
        cluster.call(Request { mode, ..build_request(1, 1, build_unlink("f")) }),
        [Ok(Outcome::Lost)]
    );
    assert_eq!(cluster.call(successor.clone()), [Err(Refusal::PredecessorMissing)]);
    let cancellation = Request { mode: ReplyMode::Cancel, after: None, ..successor.clone() };
    assert_eq!(cluster.call(cancellation), [Ok(Outcome::Lost)]);
    assert_eq!(cluster.call(successor), [Ok(Outcome::Lost)]);
    assert_succeeded(&cluster.call(build_request(2, 2, build_lookup(ROOT, "f"))));
}

#[test]
fn an_unlinked_file_lives_until_its_silent_client_is_evicted() {
    let mut cluster = Cluster::start(1);
    let inode = InodeId(10);
    assert_succeeded(&cluster.call(build_request(1, 1, build_create(ROOT, "f", 10))));
    assert_succeeded(&cluster.call(build_request(1, 2, Operation::Open { inode, access: 4 })));
    assert_succeeded(&cluster.call(build_request(2, 1, build_unlink("f"))));
    for sequence in 3..7 {
        cluster.run_for(SESSION_TIMEOUT / 2);
        assert_succeeded(&cluster.call(build_request(1, sequence, Operation::Getattr { inode })));
    }
    cluster.run_for(4 * SESSION_TIMEOUT);
    assert_eq!(
        cluster.call(build_request(2, 2, Operation::Getattr { inode })),
        [Ok(Outcome::Failed(Errno::ENOENT))]
    );
    assert_eq!(
        cluster.call(build_request(1, 7, Operation::Getattr { inode })),
        [Err(Refusal::Evicted)]
    );
}

#[test]
fn a_read_does_not_observe_the_unsaved_loss_of_its_predecessor() {
    let mut cluster = Cluster::start(1);
    cluster.stall_flushes(0);
    let mode = ReplyMode::Replay { expected: Box::new(Success::Removed(InodeId(10))) };
    assert_eq!(cluster.call(Request { mode, ..build_request(1, 1, build_unlink("f")) }), []);
    let lookup =
        Request { after: Some(Sequence(1)), ..build_request(1, 2, build_lookup(ROOT, "f")) };
    assert_eq!(cluster.call(lookup), [Err(Refusal::PredecessorMissing)]);
    cluster.resume_flushes(0);
    assert_eq!(cluster.run_for(Duration::from_millis(10)), [Ok(Outcome::Lost)]);
}

#[test]
fn a_pause_of_the_leader_does_not_count_toward_the_session_timeout() {
    let (mut cluster, inode) = (Cluster::start(1), InodeId(10));
    assert_succeeded(&cluster.call(build_request(1, 1, build_create(ROOT, "f", 10))));
    assert_succeeded(&cluster.call(build_request(1, 2, Operation::Open { inode, access: 4 })));
    cluster.pause_for(10 * SESSION_TIMEOUT);
    cluster.run_for(SESSION_TIMEOUT / 2);
    assert_succeeded(&cluster.call(build_request(1, 3, Operation::Getattr { inode })));
}

#[test]
fn idle_sessions_are_released_and_late_copies_are_refused() {
    let mut cluster = Cluster::start(1);
    let create = build_request(1, 1, build_create(ROOT, "f", 10));
    assert_succeeded(&cluster.call(create.clone()));
    let unlink = build_request(2, 1, build_unlink("f"));
    for client in 2..1000 {
        cluster.send_request(build_request(client, 1, build_unlink("f")));
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.count_records(0).reply_count, 1000);
    for _ in 0..3 {
        cluster.run_for(SESSION_RELEASE_TIMEOUT / 2);
        assert_succeeded(&cluster.call(unlink.clone()));
    }
    assert_eq!((cluster.count_records(0).reply_count, cluster.get_status(0).session_count), (1, 1));
    assert_expired(&cluster.call(create.clone()));

    let mut later =
        Request { sent_after: None, ..build_request(1, 2, build_create(ROOT, "g", 11)) };
    let frontier = cluster.get_status(0).log.frontier.lsn;
    assert_eq!(cluster.call(later.clone()), [Err(Refusal::PositionRequired(frontier))]);
    later.sent_after = Some(frontier);
    assert_succeeded(&cluster.call(later));
    assert_expired(&cluster.call(create.clone()));

    cluster.restart_shard(0);
    assert_expired(&cluster.call(create));
    // This session was never released, so it accepts a request of any age.
    assert_succeeded(&cluster.call(build_request(2, 2, build_unlink("g"))));
}

#[test]
fn only_the_oldest_evictions_for_a_timeout_are_forgotten() {
    let (mut cluster, inode) = (Cluster::start(1), InodeId(10));
    let build_open = |client| build_request(client, 2, Operation::Open { inode, access: 4 });
    assert_succeeded(&cluster.call(build_request(1, 1, build_create(ROOT, "f", 10))));
    for clients in [1..=2, 3..=RETAINED_EVICTIONS + 2] {
        for client in clients {
            let sent_after = Some(cluster.get_status(0).log.frontier.lsn);
            assert_succeeded(&cluster.call(Request { sent_after, ..build_open(client) }));
        }
        cluster.run_for(2 * SESSION_TIMEOUT);
        let reply = cluster.call_admin(0, AdminRequest::EvictClient(ClientId(2)));
        assert_eq!(reply, Some(AdminReply::Done));
    }
    cluster.run_for(3 * SESSION_RELEASE_TIMEOUT);
    let mut is_evicted = |client| {
        cluster.call(build_request(client, 3, Operation::Getattr { inode }))
            == [Err(Refusal::Evicted)]
    };
    assert_eq!([1, 2, 3].map(&mut is_evicted), [false, true, true]);
    assert_expired(&cluster.call(build_open(1)));
}

/// LOSS-4: the rename waits for a fetch, or is prepared and waits for the decision.
#[test]
fn a_cancellation_stops_a_transaction_that_waits_for_another_shard() {
    use TransactionMessage::{Fetch, Vote, Wound};
    let outages: [fn(&TransactionMessage) -> bool; 2] = [
        |message| matches!(message, Fetch { .. }),
        |message| matches!(message, Vote(_) | Wound(_)),
    ];
    for (is_dropped, is_prepared) in outages.into_iter().zip([false, true]) {
        let (mut cluster, id) = (Cluster::start(2), InodeId::new(ShardId(1), 10));
        let mkdir = Operation::Mkdir { parent: ROOT, name: build_name("d"), id, mode: 0o755 };
        assert_succeeded(&cluster.call(build_request(1, 1, mkdir)));
        assert_succeeded(&cluster.call(build_request(1, 2, build_create(ROOT, "f", 10))));
        let (name, new_name) = (build_name("f"), build_name("g"));
        let rename =
            Operation::Rename { parent: ROOT, name, new_parent: id, new_name, no_replace: false };
        let rename = build_request(2, 1, rename);
        cluster.run_for(Duration::from_secs(5));
        cluster.is_dropped = is_dropped;
        assert_eq!(cluster.call(rename.clone()), []);
        assert_eq!(cluster.get_status(0).in_doubt_count, u64::from(is_prepared));

        let mut answers = cluster.call(Request { mode: ReplyMode::Cancel, ..rename });
        assert_eq!(answers.is_empty(), is_prepared);
        cluster.is_dropped = |_| false;
        answers.extend(cluster.run_for(Duration::from_secs(5)));
        assert_eq!(answers, [Ok(Outcome::Lost)]);
        assert_succeeded(&cluster.call(build_request(1, 3, build_lookup(ROOT, "f"))));
        let status = cluster.get_status(0);
        assert_eq!((status.lock_count, status.in_doubt_count, status.waiter_count), (0, 0, 0));
    }
}

/// SECURITY-4.
#[test]
fn an_evicted_client_gets_no_notice_and_no_result_of_a_read_on_its_behalf() {
    let mut cluster = Cluster::start(1);
    let mode = ReplyMode::OnBehalfOf([ClientId(1)].into());
    let build_watch = |client| build_request(client, 1, Operation::Watch { directory: ROOT });
    let owned_watch = Request { mode, ..build_watch(2) };
    for watch in [build_watch(1), owned_watch.clone(), build_watch(3)] {
        assert_succeeded(&cluster.call(watch));
    }
    let reply = cluster.call_admin(0, AdminRequest::EvictClient(ClientId(1)));
    assert_eq!(reply, Some(AdminReply::Done));
    assert_eq!(cluster.call(owned_watch), [Err(Refusal::OwnerEvicted(ClientId(1)))]);
    assert_succeeded(&cluster.call(build_request(4, 1, build_create(ROOT, "f", 10))));
    let subscribers = cluster.client_messages.iter().filter_map(|message| match message {
        ServerMessage::Notices(batch) => Some(batch.client),
        _ => None,
    });
    assert_eq!(Vec::from_iter(subscribers), [ClientId(3)]);
}

/// SECURITY-7.
#[test]
fn pages_of_evictions_have_exactly_the_clients_that_an_operator_evicted() {
    let (mut cluster, inode) = (Cluster::start(1), InodeId(10));
    assert_succeeded(&cluster.call(build_request(1, 1, build_create(ROOT, "f", 10))));
    assert_succeeded(&cluster.call(build_request(1, 2, Operation::Open { inode, access: 4 })));
    cluster.run_for(SESSION_TIMEOUT + Duration::from_secs(2));
    (2..600).for_each(|client| cluster.send_request(build_request(client, 1, build_unlink("g"))));
    cluster.run_for(Duration::from_secs(1));
    let expected = [7, 500, u64::MAX].map(ClientId);
    for client in expected {
        assert_eq!(
            cluster.call_admin(0, AdminRequest::EvictClient(client)),
            Some(AdminReply::Done)
        );
    }
    let (mut clients, mut next_start) = (Vec::new(), Some(ClientId(0)));
    while let Some(start) = next_start {
        let reply = cluster.call_admin(0, AdminRequest::ListEvictions { start });
        let Some(AdminReply::Evictions(page)) = reply else { panic!("{reply:?}") };
        clients.extend(page.clients);
        next_start = page.next_start;
    }
    assert_eq!(clients, expected);
}
