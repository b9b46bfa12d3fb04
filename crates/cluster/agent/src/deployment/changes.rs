//! Orders the changes that operators make to the cluster state, by driving a [`Proposer`].

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, UNIX_EPOCH};

use flushline_control::register::{
    ParticipantId, Proposer, ProposerStep, QuorumRule, RegisterRequest, RegisterValue,
};
use flushline_transport::read_running_clock;

use super::Deployment;
use crate::message::{BRIEF_TIMEOUT, CallRegister, MergeState, ReadRegister};
use crate::{AgentError, ClusterState, MachineStatus};

/// Limits the wait for a quorum. An agent whose filesystem hangs still sends heartbeats.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits the time for which other commands may preempt this one.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY_MS: u64 = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The machines that answer, each with the id of its acceptor if that is blank.
type Acceptors = BTreeMap<usize, Option<ParticipantId>>;

impl Deployment {
    /// Applies an operator's change, which a majority of the active server machines has stored when this
    /// returns. `change` runs again on a later state whenever another command was faster.
    pub fn commit_change<T>(
        &self,
        change: impl FnMut(&mut ClusterState) -> Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        self.decide_change(self.survey_acceptors()?, QuorumRule::Full, change)
    }

    /// Like [`Self::commit_change`], for a `change` that gives up `machine`. If that machine does not
    /// answer, the half of the machines that includes the first one suffices.
    pub fn commit_departure(
        &self,
        machine: usize,
        change: impl FnMut(&mut ClusterState) -> Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        let acceptors = self.survey_acceptors()?;
        let is_silent = !acceptors.contains_key(&machine);
        let rule = if is_silent { QuorumRule::FirstHalf } else { QuorumRule::Full };
        self.decide_change(acceptors, rule, change)
    }

    /// Drains `lost_machines` by a decision of the other active machines alone. It is the only change that
    /// needs no majority, and it abandons whatever only the lost machines know.
    pub fn force_drain(&self, lost_machines: &BTreeSet<usize>) -> Result<(), AgentError> {
        let acceptors = self.survey_acceptors()?;
        let state = self.get_state();
        if let Some(&machine) = lost_machines.iter().find(|lost| acceptors.contains_key(lost)) {
            let address = state.machines[machine].agent.address;
            let message =
                format!("{address} answers, so it is not lost; use `cluster drain-machine`");
            return Err(AgentError::InvalidRequest(message));
        }
        let mut voters = &state.get_quorum().voters - lost_machines;
        if voters.is_empty() {
            // Only draining machines remain, and they become active again.
            voters = acceptors.keys().copied().collect();
        }
        self.decide_change(acceptors, QuorumRule::Forced(voters.clone()), |state| {
            for machine in Vec::from_iter(state.list_server_machines()) {
                if lost_machines.contains(&machine) {
                    state.set_machine_status(machine, MachineStatus::Draining);
                } else if voters.contains(&machine) {
                    state.set_machine_status(machine, MachineStatus::Active);
                }
            }
            Ok(())
        })
    }

    /// Makes an empty decision if a quorum answers, and either an acceptor is blank or `is_required`. That
    /// gives the former its vote, and completes or cancels the change of a command that has failed.
    pub fn settle_register(&self, is_required: bool) -> Result<(), AgentError> {
        let acceptors = self.survey_acceptors()?;
        let is_blank = |machine| acceptors.get(&machine).map(Option::is_some);
        if QuorumRule::Full.is_satisfied(&self.get_state().get_quorum(), is_blank)
            && (is_required || acceptors.values().any(Option::is_some))
        {
            self.decide_change(acceptors, QuorumRule::Full, |_| Ok(()))?;
        }
        Ok(())
    }

    /// Sends the merged state of this directory and of the agents to those that answer.
    pub fn publish_state(&self) -> Result<(), AgentError> {
        self.survey_acceptors()?;
        self.call_briefly(MergeState { state: (*self.get_state()).clone() });
        Ok(())
    }

    /// Merges the states of all server machines, because rebuilds place members without the register.
    fn survey_acceptors(&self) -> Result<Acceptors, AgentError> {
        let (agents, mut replies) = (self.list_agents(), self.call_briefly(ReadRegister {}));
        replies.values().flatten().try_for_each(|(state, _)| self.merge_state(state))?;
        // The machines that run may have missed changes that the idle ones have stored.
        let is_down = |reply: &Result<_, _>| matches!(reply, Err(AgentError::NotRunning));
        if replies.values().any(is_down) {
            self.merge_stored_states()?;
        }
        if !self.list_agents().iter().all(|agent| agents.contains(agent)) {
            return self.survey_acceptors();
        }
        let state = self.get_state();
        replies.retain(|&machine, _| state.machines[machine].is_server());
        if replies.values().all(Result::is_err) {
            let mut errors = replies.into_values().filter(|reply| !is_down(reply));
            return Err(errors.find_map(Result::err).unwrap_or(AgentError::NotRunning));
        }
        Ok(replies
            .into_iter()
            .filter_map(|(machine, reply)| Some((machine, reply.ok()?.1)))
            .collect())
    }

    fn decide_change<T>(
        &self,
        acceptors: Acceptors,
        rule: QuorumRule,
        mut change: impl FnMut(&mut ClusterState) -> Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        let draw_random_bits = || RandomState::new().hash_one(());
        let (id, blank_ids) =
            (ParticipantId::new(draw_random_bits()), acceptors.values().flatten().copied());
        let mut proposer =
            Proposer::new(id, rule, (*self.get_state()).clone(), blank_ids.collect());
        if self.get_state().machines.len() > 1 {
            // As for eras, the clock orders two restores of one copy.
            let time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            proposer.set_restore_generation(time_s.clamp(1, i32::MAX as u64) as u32);
        }
        let deadline = read_running_clock() + CONTENTION_TIMEOUT;
        let (mut request, mut output, mut max_delay_ms) = (proposer.start_round(), None, 10);
        loop {
            let step = self.exchange_request(&mut proposer, request, &acceptors);
            self.merge_state(proposer.base())?;
            request = match step? {
                ProposerStep::Send(request) => request,
                ProposerStep::ComputeValue => {
                    let mut state = proposer.base().clone();
                    output = Some(change(&mut state)?);
                    proposer.propose_value(state)
                }
                ProposerStep::Retry if read_running_clock() < deadline => {
                    std::thread::sleep(Duration::from_millis(draw_random_bits() % max_delay_ms));
                    max_delay_ms = MAX_RETRY_DELAY_MS.min(2 * max_delay_ms);
                    proposer.start_round()
                }
                ProposerStep::Retry | ProposerStep::Unknown => {
                    return Err(build_failure(
                        &proposer,
                        "other commands keep changing the cluster",
                    ));
                }
                ProposerStep::Finished => {
                    self.cache_state();
                    return Ok(output.expect("a value was proposed"));
                }
            };
        }
    }

    /// Sends `request` to the server machines, and returns the step that their replies cause. The last
    /// request of a change also waits briefly for the remaining `acceptors`.
    fn exchange_request(
        &self,
        proposer: &mut Proposer<ClusterState>,
        request: RegisterRequest<ClusterState>,
        acceptors: &Acceptors,
    ) -> Result<ProposerStep<ClusterState>, AgentError> {
        let (state, mut agents) = (self.get_state(), self.list_agents());
        agents.retain(|&agent| state.machines[agent].is_server());
        let request = CallRegister { request: Box::new(request) };
        let calls = self.start_calls(agents.iter().map(|&agent| (agent, request.clone())));
        let mut pending = BTreeMap::from_iter(agents.iter().copied().zip(calls));
        let (deadline, mut results) = (read_running_clock() + QUORUM_TIMEOUT, BTreeMap::new());
        while !pending.is_empty() && (agents.len() == 1 || read_running_clock() < deadline) {
            let poll_deadline = read_running_clock() + POLL_INTERVAL;
            for agent in Vec::from_iter(pending.keys().copied()) {
                let Some(result) = pending[&agent].wait_until(poll_deadline) else { continue };
                pending.remove(&agent);
                match result.map(|reply| proposer.handle_reply(agent, reply)) {
                    Ok(Some(ProposerStep::Finished)) => {
                        let deadline = read_running_clock() + BRIEF_TIMEOUT;
                        pending.retain(|agent, _| acceptors.contains_key(agent));
                        pending.values().for_each(|call| _ = call.wait_until(deadline));
                        return Ok(ProposerStep::Finished);
                    }
                    Ok(Some(step)) => return Ok(step),
                    result => _ = results.insert(agent, result.map(drop)),
                }
            }
        }
        Err(build_failure(proposer, &describe_minority(&state, &results, acceptors)))
    }
}

fn build_failure(proposer: &Proposer<ClusterState>, reason: &str) -> AgentError {
    AgentError::Failed(match proposer.has_proposed() {
        true => format!("{reason}; the change may still take effect, so repeat the command"),
        false => reason.into(),
    })
}

/// `results` lacks the machines that have not replied.
fn describe_minority(
    state: &ClusterState,
    results: &BTreeMap<usize, Result<(), AgentError>>,
    acceptors: &Acceptors,
) -> String {
    let voters = state.get_quorum().voters;
    let mut results = voters.iter().filter_map(|voter| Some((voter, results.get(voter)?)));
    let answering = Vec::from_iter(results.clone().filter(|(_, result)| result.is_ok()));
    let blank_count =
        answering.iter().filter(|(voter, _)| matches!(acceptors.get(voter), Some(Some(_)))).count();
    let mut text =
        format!("only {} of {} active server machines answer", answering.len(), voters.len());
    if blank_count > 0 {
        text += &format!(", of which {blank_count} have lost their state");
    }
    text += ", and a change needs a majority; ";
    text + &match results.find(|(_, result)| matches!(result, Err(AgentError::Failed(_)))) {
        Some((&voter, Err(error))) => format!("{}: {error}", state.machines[voter].agent.address),
        _ => "repair the network, or give up lost machines with `cluster force-drain`".into(),
    }
}
