//! Publishes the eras of this machine's leaders, and keeps those of abandoned eras from changing the map.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{Era, ReplicaId, ShardId, Timestamp};

use crate::LocalStatuses;
use crate::control_core::Context;

/// A leader of an abandoned history loses its quorum once its server has the later map. One that still
/// serves after this time has the map's own members, whose disks were rolled back to its era.
const EARLIER_ERA_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct EraFilter {
    /// Since when each shard has had a serving leader of an earlier era than this one of the map.
    start_times: BTreeMap<(ShardId, Era), Timestamp>,
}

impl EraFilter {
    /// Returns the serving leaders whose memberships the map must follow.
    pub fn select_leaders(
        &mut self,
        context: &mut Context,
        statuses: &LocalStatuses,
    ) -> LocalStatuses {
        let (mut leaders, previous_times) =
            (statuses.clone(), std::mem::take(&mut self.start_times));
        leaders.retain(|_, status| status.is_serving);
        leaders.retain(|&ReplicaId { shard, .. }, status| {
            let (state, membership) = (&mut *context.state, &status.log.membership);
            let (era, map_era) = (status.log.frontier.term.era(), state.topology.get_era(shard));
            if era < map_era {
                let start_time = *previous_times.get(&(shard, map_era)).unwrap_or(&context.now);
                self.start_times.insert((shard, map_era), start_time);
                return context.now - start_time >= EARLIER_ERA_DELAY;
            }
            // The era would drop a replica that only other copies of the state have.
            let mut copies = membership.voters.union(&membership.excluded);
            if era > map_era
                && context.config.publishes_removals
                && copies.all(|&index| state.find_host(ReplicaId { shard, index }).is_some())
            {
                state.confirm_era(shard, era);
            }
            true
        });
        leaders
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Membership, ReplicaStatus};

    use super::*;
    use crate::rebuild::plan::tests::{SHARD, create_state};
    use crate::{ClusterState, ControlConfig};

    /// LOSS-88
    #[test]
    fn leader_confirms_a_later_era_and_counts_in_an_earlier_one_only_after_a_delay() {
        let (mut filter, mut state) = (EraFilter::default(), create_state("abcd"));
        let mut is_selected = |state: &mut ClusterState, time_s, era, replica_count| {
            let mut status = ReplicaStatus { is_serving: true, ..ReplicaStatus::default() };
            status.log.frontier.term = Era(era).first_term();
            status.log.membership = Membership::new(replica_count);
            let config = ControlConfig {
                machine_index: 0,
                core_count: 1,
                log_bytes: 0,
                balances_leaders: false,
                publishes_removals: true,
                places_witnesses: true,
            };
            let now = Timestamp(0) + Duration::from_secs(time_s);
            let mut context = Context { now, config, state, calls: Vec::new() };
            let statuses = LocalStatuses::from([(ReplicaId::default(), status.into())]);
            !filter.select_leaders(&mut context, &statuses).is_empty()
        };
        // The fourth replica has no host.
        assert!(is_selected(&mut state, 0, 7, 4) && state.topology.get_era(SHARD) == Era(0));
        assert!(is_selected(&mut state, 0, 7, 3) && state.topology.get_era(SHARD) == Era(7));
        let results = [1, 30, 31].map(|time_s| is_selected(&mut state, time_s, 6, 3));
        assert_eq!(results, [false, false, true]);
    }
}
