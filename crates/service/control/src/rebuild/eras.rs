//! Keeps the leaders of other histories from changing the map, whose era an operator has confirmed.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{Era, ReplicaId, ShardId, Timestamp};

use crate::LocalStatuses;
use crate::control_core::Context;

/// A leader of an abandoned history loses its quorum once its server has the later map. One that still
/// serves after this time has the map's own members, which have restarted on other disks since.
const OTHER_ERA_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct EraFilter {
    /// Since when each shard has had a serving leader of another era than this one of the map.
    start_times: BTreeMap<(ShardId, Era), Timestamp>,
}

impl EraFilter {
    /// Returns the serving leaders whose memberships the map must follow.
    pub fn select_leaders(&mut self, context: &Context, statuses: &LocalStatuses) -> LocalStatuses {
        let (mut leaders, previous_times) =
            (statuses.clone(), std::mem::take(&mut self.start_times));
        leaders.retain(|_, status| status.is_serving);
        leaders.retain(|&ReplicaId { shard, .. }, status| {
            let (era, map_era) =
                (status.log.frontier.term.era(), context.state.topology.get_era(shard));
            if era == map_era || map_era == Era(0) {
                return true;
            }
            let start_time = *previous_times.get(&(shard, map_era)).unwrap_or(&context.now);
            self.start_times.insert((shard, map_era), start_time);
            context.now - start_time >= OTHER_ERA_DELAY
        });
        leaders
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::ReplicaStatus;

    use super::*;
    use crate::rebuild::plan::tests::{SHARD, create_state};
    use crate::{ClusterState, ControlConfig};

    /// LOSS-88
    #[test]
    fn leader_of_another_era_counts_only_after_a_delay() {
        let (mut filter, mut state) = (EraFilter::default(), create_state("abcd"));
        let mut is_selected = |state: &mut ClusterState, time_s, era| {
            let mut status = ReplicaStatus { is_serving: true, ..ReplicaStatus::default() };
            status.log.frontier.term = Era(era).first_term();
            let config = ControlConfig {
                machine_index: 0,
                core_count: 1,
                log_bytes: 0,
                balances_leaders: false,
                publishes_removals: true,
                places_witnesses: true,
            };
            let now = Timestamp(0) + Duration::from_secs(time_s);
            let context = Context { now, config, state, calls: Vec::new() };
            let statuses = LocalStatuses::from([(ReplicaId::default(), status.into())]);
            !filter.select_leaders(&context, &statuses).is_empty()
        };
        assert!(is_selected(&mut state, 0, 7) && state.topology.get_era(SHARD) == Era(0));
        state.confirm_era(SHARD, Era(7));
        for other_era in [6, 8] {
            assert!(is_selected(&mut state, 0, 7));
            let results = [1, 30, 31].map(|time_s| is_selected(&mut state, time_s, other_era));
            assert_eq!(results, [false, false, true]);
        }
    }
}
