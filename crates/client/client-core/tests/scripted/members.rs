//! Members and shards that did not exist when the core started.

use flushline_client_core::Failure;
use flushline_protocol::{
    ClusterConfig, ClusterMap, MemberRecord, Operation, Outcome, Refusal, ReplicaId, ReplicaIndex,
    ServerMessage, ShardId,
};

use crate::fixture::*;

#[test]
fn shard_whose_members_were_all_replaced_is_found_through_another_shard() {
    let (mut fixture, shard) = (Fixture::new(), ShardId(1));
    fixture.hints[1] = None;
    let sequence = fixture.submit_sync(build_mutation(1));
    fixture.advance_ms(1500);
    let [] = fixture.take_requests();
    let queries = fixture.member_queries.iter().map(|&(replica, shard)| (replica.shard, shard));
    assert!(queries.eq([(ShardId(0), shard)]));

    fixture.hints[1] = build_hint(7, 4);
    let records = (0..6).map(|index| {
        let record = MemberRecord {
            era: Default::default(),
            is_removed: index < 3,
            version: 0,
            address: ([1; 4], 1).into(),
            kind: Default::default(),
        };
        (ReplicaId { shard, index: ReplicaIndex(index) }, record)
    });
    fixture.send_message(ShardId(0), ServerMessage::Members(records.collect()));
    fixture.advance_ms(100);
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Succeeded(REMOVED));
    assert_eq!(fixture.take_observed(), [Observed::Saved(sequence)]);
}

/// Returns the map of a cluster that has grown from one shard to `shard_count`.
pub fn build_map_answer(query_number: u64, shard_count: u16) -> ServerMessage {
    let mut map = ClusterMap::without_addresses(ClusterConfig { shards: 1, replicas: 3 });
    map.add_shards(shard_count, |_| ([1; 4], 1).into());
    map.open_shards(shard_count);
    ServerMessage::ClusterMap { query_number, map: map.into() }
}

#[test]
fn only_a_map_requested_after_the_submission_proves_that_a_shard_is_missing() {
    let mut fixture = Fixture::with_config(|config| config.shard_count = 1);
    let [early, late] = [1, 1].map(|shard| fixture.submit_sync(build_read(shard)));
    fixture.send_message(ShardId(0), build_map_answer(1, 1));
    assert_eq!(fixture.take_observed(), [Observed::Failed(early, Failure::NoSuchShard)]);

    fixture.advance_ms(100);
    fixture.send_message(ShardId(0), build_map_answer(2, 2));
    let [request] = fixture.take_requests();
    fixture.send_success(&request);
    assert_eq!(fixture.take_observed(), [Observed::Saved(late)]);
}

#[test]
fn refusal_of_a_server_with_a_stale_map_is_retried() {
    let mut fixture = Fixture::new();
    let sequence = fixture.submit_sync(build_mutation(0));
    let [request] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::UnknownShard(ShardId(1)));
    fixture.advance_ms(100);
    let [request] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::UnknownShard(ShardId(2)));
    assert_eq!(fixture.take_observed(), [Observed::Failed(sequence, Failure::NoSuchShard)]);
}

/// WRONG-11: that failure tells `Client::statfs` that it has asked every shard.
#[test]
fn each_statfs_of_an_unknown_shard_fails_only_after_a_new_map() {
    let mut fixture = Fixture::new();
    for query_number in 1..=3 {
        let sequence = fixture.submit_sync(Operation::Statfs { shard: ShardId(2) });
        fixture.send_message(ShardId(0), build_map_answer(query_number - 1, 2));
        assert_eq!(fixture.take_observed(), []);
        fixture.send_message(ShardId(0), build_map_answer(query_number, 2));
        assert_eq!(fixture.take_observed(), [Observed::Failed(sequence, Failure::NoSuchShard)]);
    }
}
