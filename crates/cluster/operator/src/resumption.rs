//! Resumes the shards that no safe rule can restart.

use std::cmp::Reverse;
use std::fmt;

use flushline_agent::{AgentError, RestartMode};
use flushline_protocol::{LogPosition, ReplicaId, Role, ShardId};

use crate::Operator;
use crate::status::{Statuses, fetch_statuses, find_latest_membership, find_leader};

/// A shard without a serving leader. Its text says what resuming it risks.
pub struct StoppedShard {
    shard: ShardId,
    quorum_size: usize,
    /// The members that can vote once forced, the most advanced first.
    present: Vec<PresentMember>,
    absent: Vec<ReplicaId>,
}

struct PresentMember {
    replica: ReplicaId,
    position: LogPosition,
    is_waiting: bool,
}

impl StoppedShard {
    pub fn can_resume(&self) -> bool {
        self.present.len() >= self.quorum_size && self.count_copies() > 0
    }

    fn count_copies(&self) -> usize {
        self.present.iter().filter(|member| member.position != LogPosition::default()).count()
    }
}

impl fmt::Display for StoppedShard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let present = self.present.iter().map(|PresentMember { replica, position, .. }| {
            if *position == LogPosition::default() {
                format!("{replica} has no data")
            } else {
                format!("{replica} has flushed {position}")
            }
        });
        let members =
            present.chain(self.absent.iter().map(|replica| format!("{replica} is absent")));
        write!(formatter, "shard {}: {}. ", self.shard, Vec::from_iter(members).join(", "))?;
        if !self.can_resume() {
            let quorum_size = self.quorum_size;
            return write!(
                formatter,
                "It cannot resume until {quorum_size} members run and one has data."
            );
        }
        let position = self.present[0].position;
        if self.count_copies() >= self.quorum_size {
            write!(
                formatter,
                "Operations saved after {position} exist only if one of these disks is an old copy, and are then lost."
            )
        } else {
            write!(formatter, "Operations saved after {position} may exist, and are lost.")
        }
    }
}

impl Operator<'_> {
    pub fn list_stopped_shards(&self) -> Result<Vec<StoppedShard>, AgentError> {
        let topology = &self.deployment.get_state().topology;
        let statuses = fetch_statuses(self.deployment, topology.list_replicas().map(|(id, _)| id))?;
        let is_stopped = |&shard: &ShardId| find_leader(&statuses, shard).is_none();
        let shards = topology.config().list_shards().filter(is_stopped);
        Ok(shards.map(|shard| self.describe_shard(shard, &statuses)).collect())
    }

    /// Forces no more than a quorum. The vote of the most advanced member is then needed, so the new
    /// leader has everything that any present member has.
    pub fn resume_shard(&self, stopped: &StoppedShard) -> Result<ReplicaId, AgentError> {
        for member in
            stopped.present[..stopped.quorum_size].iter().filter(|member| member.is_waiting)
        {
            self.deployment.restart_server(member.replica, RestartMode::OverrideRestartRule)?;
        }
        self.wait_until(stopped.shard, "a serving leader", |statuses| {
            find_leader(statuses, stopped.shard).filter(|leader| statuses[leader].is_serving)
        })
    }

    fn describe_shard(&self, shard: ShardId, statuses: &Statuses) -> StoppedShard {
        let membership = find_latest_membership(statuses, self.list_replicas(shard));
        let (mut present, mut absent) = (Vec::new(), Vec::new());
        for replica in self.list_replicas(shard) {
            match statuses.get(&replica).map(|status| &status.log) {
                _ if membership
                    .is_some_and(|membership| membership.learners.contains_key(&replica.index)) => {
                }
                Some(log)
                    if !matches!(log.role, Role::Recovering | Role::Foreign | Role::Removed) =>
                {
                    let is_waiting = matches!(log.role, Role::Restarting | Role::Learner);
                    present.push(PresentMember {
                        replica,
                        position: log.flushed_position,
                        is_waiting,
                    });
                }
                _ => absent.push(replica),
            }
        }
        present.sort_by_key(|member| (Reverse(member.position), member.is_waiting));
        let quorum_size = usize::from(self.deployment.config().cluster.replicas) / 2 + 1;
        StoppedShard { shard, quorum_size, present, absent }
    }
}
