//! Following a shard to members that did not exist when the core started.

use flushline_protocol::{MemberRecord, Outcome, ReplicaId, ReplicaIndex, ServerMessage, ShardId};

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
        let record =
            MemberRecord { is_removed: index < 3, version: 0, address: ([1; 4], 1).into() };
        (ReplicaId { shard, index: ReplicaIndex(index) }, record)
    });
    fixture.send_message(ShardId(0), ServerMessage::Members(records.collect()));
    fixture.advance_ms(100);
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Succeeded(REMOVED));
    assert_eq!(fixture.take_observed(), [Observed::Saved(sequence)]);
}
