//! Adds the witnesses with which a run starts. Like any cluster, its shards are created without them.

use flushline_protocol::{AdminRequest, MembershipChange, ReplicaId};

use crate::Driver;

/// Asks each serving leader for the next of `witnesses` that its shard lacks. Returns whether all of them
/// vote. Call it until they do, and let the driver run in between.
pub fn admit_witnesses(driver: &mut impl Driver, witnesses: &[ReplicaId]) -> bool {
    let mut missing_count = witnesses.len();
    for witness in witnesses {
        let members = driver.list_members(witness.shard).into_iter();
        let mut statuses =
            members.filter_map(|replica| Some((replica, driver.get_status(replica)?)));
        let Some((leader, status)) = statuses.find(|(_, status)| status.is_serving) else {
            continue;
        };
        let membership = status.log.membership;
        missing_count -= usize::from(membership.witnesses.contains(&witness.index));
        if membership.next_witness_index() == Some(witness.index) {
            let change = MembershipChange::AddWitness(witness.index);
            driver.call_admin(leader, AdminRequest::ChangeMembership(change));
        }
    }
    missing_count == 0
}
