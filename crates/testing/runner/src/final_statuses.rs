//! Samples the statuses that end a history.

use std::collections::{BTreeMap, BTreeSet};

use flushline_protocol::{ReplicaId, ReplicaStatus};

/// A healthy shard can hand over at any time, also after it was found idle. A later sample gives it time to finish,
/// and shows a leaked waiter or a missing leader like the first.
#[derive(Default)]
pub(crate) struct FinalStatuses(pub BTreeMap<ReplicaId, ReplicaStatus>);

impl FinalStatuses {
    /// Returns those of `replicas` whose shard has no sample yet, no serving leader, or a waiter.
    pub fn list_unsettled(&self, replicas: &[ReplicaId]) -> Vec<ReplicaId> {
        let collect_shards = |is_selected: fn(&ReplicaStatus) -> bool| {
            let selected = self.0.iter().filter(|(_, status)| is_selected(status));
            BTreeSet::from_iter(selected.map(|(replica, _)| replica.shard))
        };
        let settled_shards = &collect_shards(|status| status.is_serving)
            - &collect_shards(|status| status.waiter_count > 0);
        replicas.iter().copied().filter(|it| !settled_shards.contains(&it.shard)).collect()
    }
}

/// VERDICT-59
#[test]
fn shard_is_sampled_again_until_its_handover_has_ended() {
    use flushline_protocol::ClusterConfig;

    let replicas = Vec::from_iter(ClusterConfig { shards: 2, replicas: 2 }.list_replicas());
    let mut statuses = FinalStatuses::default();
    assert_eq!(statuses.list_unsettled(&replicas), replicas);
    for (is_serving, waiter_count, expected_count) in [(false, 0, 2), (true, 1, 2), (true, 0, 0)] {
        let samples = [(true, 0), (false, 0), (false, 0), (is_serving, waiter_count)];
        statuses.0.extend(replicas.iter().copied().zip(samples.map(
            |(is_serving, waiter_count)| ReplicaStatus {
                is_serving,
                waiter_count,
                ..ReplicaStatus::default()
            },
        )));
        assert_eq!(statuses.list_unsettled(&replicas), replicas[4 - expected_count..]);
    }
}
