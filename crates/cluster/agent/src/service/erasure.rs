//! Erases and deletes disks that hold data. Only the shard itself can permit that.
//!
//! The health check of a command is outdated when its request arrives. The cluster map does not
//! suffice either: it keeps a removal that a restore from older disks has undone.
//! Nor does the word of any leader: one of an abandoned history lacks entries of
//! the disk. So the disk's own log is compared with the leader's.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use flushline_protocol::{
    AdminReply, AdminRequest, Era, LogPosition, Membership, MembershipChange, ReplicaId,
    ReplicaIndex, Role, ShardId,
};
use flushline_transport::{BlockingConnection, read_running_clock};

use super::{Caller, Machine, MachineContext, ManagedServer, fetch_status, run_in_parallel};
use crate::{RestartMode, ServerState};

/// Limits the time for which a server stays stopped without the permission to erase its disk.
const SECOND_EXCLUSION_TIMEOUT: Duration = Duration::from_secs(5);
/// That limit grows by this multiple of the first exclusion's commit latency, because an inclusion may
/// have to commit before the second exclusion.
const COMMIT_LATENCY_FACTOR: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

impl Caller {
    /// Returns once the command has sent a confirmation during this call. An open connection does not
    /// prove that it runs, because a partition delays the close.
    fn wait_for_confirmation(&self) -> anyhow::Result<()> {
        // The first may have been in flight. The second follows the reply to the first.
        let expected_count = self.confirmation_count.load(Ordering::SeqCst) + 2;
        let deadline = read_running_clock() + CONFIRMATION_TIMEOUT;
        while self.confirmation_count.load(Ordering::SeqCst) < expected_count {
            ensure!(self.is_connected.load(Ordering::SeqCst), "the command has disconnected");
            ensure!(
                read_running_clock() < deadline,
                "the command has sent no confirmation within {CONFIRMATION_TIMEOUT:?}"
            );
            std::thread::sleep(RETRY_INTERVAL);
        }
        Ok(())
    }
}

struct ServingLeader {
    replica: ReplicaId,
    membership: Membership,
    frontier: LogPosition,
    unchecked_witnesses: Vec<ReplicaIndex>,
    /// The members that answered as its followers.
    followers: BTreeSet<ReplicaIndex>,
    connection: BlockingConnection,
}

impl MachineContext {
    fn find_serving_leader(&self, shard: ShardId) -> anyhow::Result<Option<ServingLeader>> {
        let topology = &self.get_state().topology;
        let answers = run_in_parallel(topology.list_members(shard), |replica| {
            let address = topology.get_address(replica).expect("a member has an address");
            let connector = self.connector.read().with_destination(topology, replica);
            let mut connection = BlockingConnection::new(address, &connector)?;
            let status = fetch_status(&mut connection).filter(|status| !status.is_frozen);
            Ok(status.map(|status| (status, replica, connection)))
        })?;
        let (leaders, others): (Vec<_>, Vec<_>) =
            answers.into_iter().flatten().partition(|(status, ..)| status.is_serving);
        let followers = others.iter().filter(|(status, ..)| status.log.role == Role::Follower);
        let newest = leaders.into_iter().max_by_key(|(status, ..)| status.log.term);
        Ok(newest.map(|(status, replica, connection)| ServingLeader {
            replica,
            frontier: status.log.frontier,
            unchecked_witnesses: status.log.unchecked_witnesses,
            membership: status.log.membership,
            followers: followers.map(|(_, replica, _)| replica.index).collect(),
            connection,
        }))
    }

    /// Returns the position that a leader's frontier must have reached before the disk of the stopped
    /// `member` is given up. If that disk cannot be read, the era of the cluster map stands in for its own.
    fn find_required_frontier(&self, member: ReplicaId) -> LogPosition {
        self.read_log_end(member).map(Option::unwrap_or_default).unwrap_or_else(|_| {
            let era = self.get_state().topology.get_era(member.shard);
            LogPosition { term: era.first_term(), ..LogPosition::default() }
        })
    }
}

impl ManagedServer {
    /// Restarts the server on a blank disk, if its shard permits that within `timeout`, and `caller`
    /// confirms its request afterwards.
    ///
    /// The permission is an exclusion that is proposed after the process has ended. Its commit proves
    /// that a quorum of other members has every saved entry. The shard excludes no other member on
    /// request until it has included this one again, and for that this one must acknowledge the
    /// exclusion. So the permission is valid, however late it is used, until a process starts here.
    pub(super) fn replace_disk(&self, caller: &Caller, timeout: Duration) -> anyhow::Result<()> {
        let describe_refusal = || format!("{} keeps its disk", self.replica);
        let deadline = read_running_clock() + timeout;
        loop {
            // This exclusion permits nothing. It keeps concurrent requests from stopping a quorum.
            let commit_latency = self
                .request_exclusion(caller, Era(0), deadline - read_running_clock(), timeout)
                .with_context(describe_refusal)?;
            let epoch = {
                let mut slot = self.slot.lock();
                slot.kill_process()?;
                slot.epoch
            };
            let stop_timeout = SECOND_EXCLUSION_TIMEOUT + COMMIT_LATENCY_FACTOR * commit_latency;
            let disk_era = self.context.find_required_frontier(self.replica).term.era();
            let permission = self.request_exclusion(caller, disk_era, stop_timeout, stop_timeout);
            let permission = permission.and_then(|_| caller.wait_for_confirmation());
            let mut slot = self.slot.lock();
            ensure!(
                slot.epoch == epoch,
                "{}: another request has restarted it",
                describe_refusal()
            );
            let mode =
                if permission.is_ok() { RestartMode::EraseDisk } else { RestartMode::KeepDisk };
            self.start_process(&mut slot, mode)
                .inspect_err(|_| slot.set_state(ServerState::Exited))?;
            if permission.is_ok() || read_running_clock() >= deadline {
                return permission.with_context(describe_refusal);
            }
        }
    }

    /// Returns once a leader of `min_era` or later has committed an exclusion that it proposed during this
    /// call, with the latency of that commit. Refused requests are repeated for `timeout`. Fails once
    /// `caller` has disconnected.
    fn request_exclusion(
        &self,
        caller: &Caller,
        min_era: Era,
        timeout: Duration,
        commit_timeout: Duration,
    ) -> anyhow::Result<Duration> {
        let deadline = read_running_clock() + timeout;
        let attempt_exclusion = || {
            caller.wait_for_confirmation()?;
            let leader = self.context.find_serving_leader(self.replica.shard)?;
            let mut leader = leader.context("its shard has no serving leader")?;
            let (index, era) = (self.replica.index, leader.frontier.term.era());
            ensure!(era >= min_era, "it is of era {min_era}, and its shard's leader of era {era}");
            // The leader notices a failure later, and an exclusion beside one stops the shard.
            let mut absent = leader.membership.voters.difference(&leader.followers);
            if let Some(voter) = absent.find(|voter| ![index, leader.replica.index].contains(voter))
            {
                bail!("replica {voter} does not follow the leader");
            }
            if leader.replica == self.replica {
                let successor = leader.membership.voters.iter().find(|&&voter| voter != index);
                let to = *successor.context("it is the only voter of its shard")?;
                let request = AdminRequest::TransferLeadership { to };
                leader.connection.call::<AdminReply>(&request, timeout)?;
                bail!("it leads its shard");
            }
            let request = AdminRequest::ChangeMembership(MembershipChange::Exclude(index));
            let start_time = read_running_clock();
            match leader.connection.call(&request, commit_timeout)? {
                AdminReply::Done => Ok(read_running_clock() - start_time),
                AdminReply::Refused(reason) => bail!("{reason}"),
                reply => bail!("{} answered {reply:?}", leader.replica),
            }
        };
        let is_connected = || caller.is_connected.load(Ordering::SeqCst);
        while is_connected() {
            match attempt_exclusion() {
                Err(_) if read_running_clock() < deadline => std::thread::sleep(RETRY_INTERVAL),
                result if is_connected() => return result,
                _ => {}
            }
        }
        bail!("the command has disconnected")
    }
}

impl Machine {
    /// The members of a displaced machine run until their shards serve, because restarted peers wait for them.
    pub(super) fn is_needed_after_displacement(&self) -> anyhow::Result<bool> {
        if self.context.is_displaced.load(std::sync::atomic::Ordering::Relaxed) {
            for (replica, _) in self.list_placed_replicas() {
                if self.context.find_serving_leader(replica.shard)?.is_none() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Deletes the disks of this machine's removed members, as far as the serving leaders of their
    /// shards confirm the removals and have passed the ends of their logs. Returns whether a disk awaits that.
    pub(super) fn delete_removed_disks(&self) -> anyhow::Result<bool> {
        let state = self.context.get_state();
        let placed = state.machines[self.context.machine_index].replicas.iter().copied();
        let removed = placed
            .filter(|&replica| state.topology.is_removed(replica))
            .filter(|&replica| self.context.is_disk_deletable(replica));
        let confirmations = run_in_parallel(removed, |replica| {
            let leader = self.context.find_serving_leader(replica.shard)?;
            let Some(mut leader) =
                leader.filter(|leader| leader.membership.is_removed(replica.index))
            else {
                return Ok(false);
            };
            {
                let _guard = self.change_lock.lock();
                self.close_unplaced_servers()?;
            }
            if leader.unchecked_witnesses.contains(&replica.index) {
                // A disk that cannot be read shows no rollback either.
                let record = self.context.read_witness_record(replica).ok().flatten();
                let frontier = record.map(|record| record.frontier).unwrap_or_default();
                let request = AdminRequest::ReportWitness { witness: replica.index, frontier };
                leader.connection.call::<AdminReply>(&request, CONFIRMATION_TIMEOUT)?;
                return Ok(false);
            }
            let is_obsolete = leader.frontier >= self.context.find_required_frontier(replica);
            let _guard = self.change_lock.lock();
            // A later era may have reinstated the member meanwhile.
            if is_obsolete && self.context.get_state().topology.is_removed(replica) {
                self.delete_removed_disk(replica)?;
            }
            Ok(is_obsolete)
        })?;
        Ok(confirmations.contains(&false))
    }
}
