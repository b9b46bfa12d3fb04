//! Orders the changes that operators make to the cluster state.
//!
//! A command locks the state on the server machines that answer. These must include a majority of the
//! active ones, so that it reads the change of each earlier command that succeeded. Copies of the
//! state merge by version, and a command that failed may have left its change on a minority. A command
//! therefore stores three states on a majority in turn: the one that it read, its change, and its
//! change with higher versions. The last prevails over every change that it did not read. Until the
//! last, a new machine counts as removed, so nothing runs under an index that a majority has not reserved.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering;
use std::time::Duration;

use flushline_transport::read_running_clock;

use super::Deployment;
use crate::message::{
    BRIEF_TIMEOUT, CommitChange, LockState, MergeState, ReadStoredState, UnlockState,
};
use crate::{AgentError, ClusterState, MachineStatus, Request, state_files};

/// Limits the wait for a majority. An agent whose filesystem hangs grants the lock, but stores nothing.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits the wait for other commands, and exceeds the time for which a silent one keeps its lock.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY_MS: u64 = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

type Replies<T> = BTreeMap<usize, Result<T, AgentError>>;

/// Whether each state of a change must be in the files of a majority before the next is sent. Otherwise
/// a restart can leave the last on a minority, where it ties with a later change.
#[derive(Clone, Copy, PartialEq)]
enum Durability {
    Optional,
    Required,
}

impl Deployment {
    /// Applies an operator's change, which has taken effect when this returns. It needs a majority of
    /// the active server machines.
    pub fn commit_change<T>(
        &self,
        change: impl FnOnce(&mut ClusterState) -> Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        self.order_change(Durability::Optional, |_| true, change)
    }

    /// Like [`Self::commit_change`], but fails unless a majority also has the change in its files. A
    /// change of the machines may have to relieve full filesystems, so its command carries it out first,
    /// and ends with [`Self::require_durable_changes`].
    pub fn commit_durable_change<T>(
        &self,
        change: impl FnOnce(&mut ClusterState) -> Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        self.order_change(Durability::Required, |_| true, change)
    }

    /// Whether a majority answers, and no majority has the current settings in its files.
    pub fn lacks_durable_settings(&self) -> bool {
        let (state, mut replies) = (self.get_state(), self.call_briefly(ReadStoredState {}));
        let has_quorum = has_majority(&state, &list_successes(&replies));
        replies.retain(
            |_, reply| matches!(reply, Ok(Some(stored)) if stored.settings == state.settings),
        );
        has_quorum && !has_majority(&state, &list_successes(&replies))
    }

    /// Fails if the changes of this handle are still not in the files of a majority, because agents
    /// hold them only in memory.
    pub fn require_durable_changes(&self) -> Result<(), AgentError> {
        let is_volatile = || self.has_volatile_change.load(Ordering::Relaxed);
        // The moves of the command may have freed space. A failure leaves the flag set.
        if is_volatile() && (self.publish_state().is_err() || is_volatile()) {
            let message = "the change has taken effect, but too few machines could write it to a \
                           file, so it may last only until the agents restart; free space on them \
                           until `cluster configure` succeeds";
            return Err(AgentError::Failed(message.into()));
        }
        Ok(())
    }

    /// Like [`Self::commit_change`], for a `change` that gives up `machine`. If that machine does not
    /// answer, any other suffices: this is how the remaining ones become a majority.
    pub fn commit_departure(
        &self,
        machine: usize,
        change: impl FnOnce(&mut ClusterState) -> Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        self.order_change(Durability::Optional, |holders| holders.contains(&machine), change)
    }

    /// Like [`Self::commit_change`], for a `change` that ends the drain of `machine`. If that machine
    /// answers, it needs no majority, because it may be required to form one.
    pub fn commit_return(
        &self,
        machine: usize,
        change: impl FnOnce(&mut ClusterState) -> Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        self.order_change(Durability::Optional, |holders| !holders.contains(&machine), change)
    }

    /// Sends the merged state of this directory and of the agents to those that answer.
    pub fn publish_state(&self) -> Result<(), AgentError> {
        self.order_change(Durability::Optional, |_| false, |_| Ok(()))
    }

    /// `needs_majority` receives the machines that have granted the lock.
    fn order_change<T>(
        &self,
        durability: Durability,
        needs_majority: impl Fn(&BTreeSet<usize>) -> bool,
        change: impl FnOnce(&mut ClusterState) -> Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        let commit = || {
            let holders = self.lock_state(&needs_majority)?;
            let base = self.get_state();
            let mut changed = (*base).clone();
            let output = change(&mut changed)?;
            let mut confirmed = changed.clone();
            confirmed.raise_changed_versions(&base);
            let is_sufficient = |machines: &BTreeSet<usize>| match needs_majority(&holders) {
                true => has_majority(&base, machines),
                false => !machines.is_empty(),
            };
            for machine in &mut changed.machines[base.machines.len()..] {
                machine.status = MachineStatus::Removed;
            }
            let mut states = vec![(*base).clone(), changed, confirmed.clone()];
            states.dedup();
            let mut is_volatile = false;
            for state in states {
                let is_complete = |replies: &Replies<bool>, _| {
                    has_majority(&base, &list_durable_copies(replies))
                        || durability == Durability::Optional
                            && state != confirmed
                            && has_majority(&base, &list_successes(replies))
                };
                let replies =
                    self.poll_agents(&holders, CommitChange { state: state.clone() }, is_complete);
                if !is_sufficient(&list_successes(&replies)) {
                    let reason = replies.into_values().find_map(Result::err);
                    return Err(AgentError::Failed(format!(
                        "too few machines have stored the change ({}); it may still take effect, \
                         so repeat the command",
                        reason.map_or("timeout".into(), |error| error.to_string())
                    )));
                }
                let is_durable = has_majority(&base, &list_durable_copies(&replies));
                let is_refused = durability == Durability::Required && !is_durable;
                is_volatile = !is_durable && replies.values().any(|reply| *reply == Ok(false));
                // A majority would rule out `add-machine` on full filesystems, which it is to relieve.
                if (state == confirmed || is_refused)
                    && !replies.values().any(|reply| *reply == Ok(true))
                {
                    state_files::store_state(&state, &self.directory).map_err(|error| {
                        AgentError::Failed(format!(
                            "the change lasts only until the agents restart, because no file has it: {error}"
                        ))
                    })?;
                }
                if is_refused {
                    let message = "too few machines could write the change to a file, so it may not \
                                   take effect or last; free space on them, and repeat the command";
                    return Err(AgentError::Failed(message.into()));
                }
            }
            self.has_volatile_change.store(is_volatile, Ordering::Relaxed);
            self.merge_state(&confirmed)?;
            self.unlock_state();
            self.call_briefly(MergeState { state: confirmed });
            self.cache_state();
            Ok(output)
        };
        commit().inspect_err(|_| self.unlock_state())
    }

    /// Fails unless a majority still holds the lock of the current change, which has read `base`.
    pub(super) fn renew_state_lock(&self, base: &ClusterState) -> Result<(), AgentError> {
        let is_renewed = |replies: &Replies<bool>| has_majority(base, &list_successes(replies));
        let (machines, request) =
            (self.list_contacted_servers(), CommitChange { state: base.clone() });
        let replies = self.poll_agents(&machines, request, |replies, _| is_renewed(replies));
        let message =
            "the command has lost its lock on the cluster state, and changed nothing; repeat it";
        is_renewed(&replies).then_some(()).ok_or(AgentError::Failed(message.into()))
    }

    /// Merges the states of the machines that grant the lock, and returns those machines.
    fn lock_state(
        &self,
        needs_majority: impl Fn(&BTreeSet<usize>) -> bool,
    ) -> Result<BTreeSet<usize>, AgentError> {
        let (start_time, mut change_time) = (read_running_clock(), read_running_clock());
        loop {
            let (state, machines) = (self.get_state(), self.list_contacted_servers());
            let replies = self.poll_agents(&machines, LockState {}, |replies, elapsed_time| {
                elapsed_time >= BRIEF_TIMEOUT && has_majority(&state, &list_successes(replies))
            });
            let is_down = |reply: &Result<_, _>| matches!(reply, Err(AgentError::NotRunning));
            if replies.len() == machines.len() && replies.values().all(is_down) {
                return Err(AgentError::NotRunning);
            }
            let holders = list_successes(&replies);
            let is_contended = replies.values().any(|reply| matches!(reply, Ok(None)));
            for other in replies.values().flatten().flatten() {
                self.merge_state(other)?;
            }
            // The machines that run may have missed changes that the idle ones have stored.
            if replies.values().any(is_down) {
                self.merge_stored_states()?;
            }
            // Another command has added machines, which this one has not asked yet.
            let is_contended = is_contended || !self.list_contacted_servers().is_subset(&machines);
            let has_quorum = has_majority(&self.get_state(), &holders)
                || !holders.is_empty() && !needs_majority(&holders);
            if has_quorum && !is_contended {
                return Ok(holders);
            }
            self.unlock_state();
            let elapsed_time = read_running_clock() - start_time;
            if is_contended && elapsed_time >= CONTENTION_TIMEOUT {
                return Err(AgentError::Failed("another command is changing the cluster".into()));
            }
            // A machine that another command has just added is about to answer.
            if is_contended {
                change_time = read_running_clock();
            } else if read_running_clock() - change_time >= MAJORITY_TIMEOUT {
                let error =
                    replies.into_values().filter(|reply| !is_down(reply)).find_map(Result::err);
                return Err(error
                    .filter(|_| holders.is_empty())
                    .unwrap_or_else(|| build_minority_error(&self.get_state(), &holders)));
            }
            let delay_ms = RandomState::new().hash_one(()) % MAX_RETRY_DELAY_MS;
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
    }

    /// Does not block. An agent that misses the request unlocks when the connection closes.
    fn unlock_state(&self) {
        let machines = self.list_contacted_servers().into_iter();
        self.start_calls(machines.map(|machine| (machine, UnlockState {})));
    }

    fn list_contacted_servers(&self) -> BTreeSet<usize> {
        let state = self.get_state();
        self.list_agents().into_iter().filter(|&agent| state.machines[agent].is_server()).collect()
    }

    /// Returns once all `agents` have answered, after [`MAJORITY_TIMEOUT`], or once `is_complete`
    /// accepts the replies and the elapsed time. A sole agent has no timeout.
    fn poll_agents<R: Request>(
        &self,
        agents: &BTreeSet<usize>,
        request: R,
        is_complete: impl Fn(&Replies<R::Reply>, Duration) -> bool,
    ) -> Replies<R::Reply> {
        let (start_time, mut replies) = (read_running_clock(), Replies::new());
        let calls = self.start_calls(agents.iter().map(|&agent| (agent, request.clone())));
        let mut pending = Vec::from_iter(agents.iter().zip(calls));
        loop {
            let deadline = read_running_clock() + POLL_INTERVAL;
            pending.retain(|(agent, call)| {
                call.wait_until(deadline).map(|reply| replies.insert(**agent, reply)).is_none()
            });
            let elapsed_time = read_running_clock() - start_time;
            if pending.is_empty()
                || is_complete(&replies, elapsed_time)
                || agents.len() > 1 && elapsed_time >= MAJORITY_TIMEOUT
            {
                return replies;
            }
        }
    }
}

fn list_successes<T>(replies: &Replies<T>) -> BTreeSet<usize> {
    replies.iter().filter(|(_, reply)| reply.is_ok()).map(|(&agent, _)| agent).collect()
}

fn list_durable_copies(replies: &Replies<bool>) -> BTreeSet<usize> {
    replies.iter().filter(|(_, reply)| **reply == Ok(true)).map(|(&agent, _)| agent).collect()
}

fn list_voters(state: &ClusterState) -> BTreeSet<usize> {
    let is_active = |&machine: &usize| state.machines[machine].status == MachineStatus::Active;
    state.list_server_machines().filter(is_active).collect()
}

fn has_majority(state: &ClusterState, machines: &BTreeSet<usize>) -> bool {
    let voters = list_voters(state);
    2 * voters.intersection(machines).count() > voters.len()
}

fn build_minority_error(state: &ClusterState, holders: &BTreeSet<usize>) -> AgentError {
    let voters = list_voters(state);
    AgentError::Failed(format!(
        "only {} of {} active server machines answer, and a change needs a majority; repair the \
         network, end drains with `cluster add-machine`, or give up lost machines with \
         `cluster remove-machine`",
        voters.intersection(holders).count(),
        voters.len()
    ))
}
