//! Routes the steps of a fault to the agents.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::Context;
use flushline_agent::AgentError;
use flushline_campaign::{Action, ActionResult, Trigger};
use flushline_disk::{CrashSummary, Strategy};
use flushline_protocol::{NetworkRule, ReplicaId, Timestamp};
use flushline_random::derive_seed;
use flushline_transport::read_clock;

use super::Testbed;
use crate::message::{
    ApplyAction, CrashTarget, CutPower, GetNetworkRules, ManageMembers, OTHER_WRITES_TIMEOUT,
    WithholdCompletions,
};

/// Another fault may hit a new shard before it is opened.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct ActionOutcome {
    pub result: ActionResult,
    /// When the action took effect, on the controller's clock. For a power loss, the cut.
    pub time: Timestamp,
    /// Later than `time` if a power loss has cut several machines.
    pub last_time: Timestamp,
    /// One for each disk that lost power.
    pub crashes: Vec<CrashSummary>,
}

impl Testbed {
    /// Until the file is dropped, excludes other processes that read and then replace the network
    /// rules. One would otherwise discard the change of the other.
    pub fn lock_network_rules(&self) -> std::io::Result<File> {
        let file = File::create(self.directory.path().join("network-rules.lock"))?;
        file.lock()?;
        Ok(file)
    }

    pub fn fetch_network_rules(&self) -> Result<Vec<NetworkRule>, AgentError> {
        Ok(self.call_all(GetNetworkRules {})?.swap_remove(0))
    }

    /// Applies any action other than those on clients, which are load requests.
    pub fn apply_action(&self, action: &Action) -> Result<ActionOutcome, AgentError> {
        let request = ApplyAction { action: action.clone() };
        let (result, time) = match (action, action.replicas()) {
            (&Action::PowerOff { trigger, strategy, seed, .. }, replicas) => {
                return self.power_off(replicas, trigger, strategy, seed);
            }
            (&Action::AddShards { first, count }, _) => {
                let time = read_clock();
                self.grow_cluster(first.0 + count, GROWTH_TIMEOUT)?;
                (ActionResult::Applied, time)
            }
            (&Action::LoseMachine { member, rebuild_delay_s }, _) => {
                let time = read_clock();
                self.lose_machine(self.find_agent(member)?, rebuild_delay_s)?;
                (ActionResult::Applied, time)
            }
            (_, &[replica]) => {
                let agent = self.find_agent(replica)?;
                let (result, time) = self.call_agent(agent, request)?;
                (result, self.get_clock(agent).to_local_time(time))
            }
            _ => {
                let time = read_clock();
                let replies = self.call_all(request)?;
                (ActionResult::merge(replies.into_iter().map(|(result, _)| result)), time)
            }
        };
        Ok(ActionOutcome { result, time, last_time: time, crashes: Vec::new() })
    }

    /// The lost agent keeps running, because it has the history of its servers.
    fn lose_machine(&self, agent: usize, rebuild_delay_s: NonZeroU32) -> Result<(), AgentError> {
        let others = self.change_state(|state| {
            state.settings.rebuild_delay_s = rebuild_delay_s;
            state.settings.version += 1;
            Ok(Vec::from_iter(state.list_server_machines().filter(|&other| other != agent)))
        })?;
        self.call_many(others.into_iter().map(|other| (other, ManageMembers {}))).map(drop)
    }

    fn power_off(
        &self,
        replicas: &[ReplicaId],
        trigger: Trigger,
        strategy: Option<Strategy>,
        seed: u64,
    ) -> Result<ActionOutcome, AgentError> {
        let agents = replicas.iter().map(|&replica| self.find_agent(replica));
        let agents = agents.collect::<Result<Vec<_>, _>>()?;
        let mut outcome = ActionOutcome {
            result: ActionResult::Skipped,
            time: Timestamp(u64::MAX),
            last_time: Timestamp(0),
            crashes: Vec::new(),
        };
        if self.withhold_completions(&agents, replicas, trigger)? == ActionResult::Applied {
            let first_crash_id = self.allocate_crash_ids(replicas.len() as u64)?;
            let targets = replicas.iter().zip(0..).map(|(&replica, index)| CrashTarget {
                replica,
                crash_id: first_crash_id + index,
                seed: derive_seed(seed, index),
            });
            let groups = group_by_agent(&agents, targets);
            let calls = groups
                .iter()
                .map(|(&agent, targets)| (agent, CutPower { targets: targets.clone(), strategy }));
            let replies = self.call_many(calls)?;
            for (&agent, (time, crashes)) in groups.keys().zip(replies) {
                let time = self.get_clock(agent).to_local_time(time);
                outcome.time = outcome.time.min(time);
                outcome.last_time = outcome.last_time.max(time);
                outcome.crashes.extend(crashes);
            }
        }
        outcome.time = outcome.time.min(read_clock());
        outcome.last_time = outcome.last_time.max(outcome.time);
        if !outcome.crashes.is_empty() {
            outcome.result = ActionResult::Applied;
        }
        Ok(outcome)
    }

    /// Waits for `trigger` on the first replica's agent, and then involves the other agents.
    fn withhold_completions(
        &self,
        agents: &[usize],
        replicas: &[ReplicaId],
        trigger: Trigger,
    ) -> Result<ActionResult, AgentError> {
        let mut groups = group_by_agent(agents, replicas.iter().copied());
        let Some((agent, replicas)) = agents.first().and_then(|agent| groups.remove_entry(agent))
        else {
            return Ok(ActionResult::Skipped);
        };
        let result = self.call_agent(agent, WithholdCompletions { replicas, trigger })?;
        if result == ActionResult::Applied {
            let timeout = OTHER_WRITES_TIMEOUT;
            let trigger = match trigger {
                Trigger::Now => Trigger::Now,
                _ => Trigger::PendingWrites { count: 1, timeout, is_required: false },
            };
            self.call_many(
                groups
                    .into_iter()
                    .map(|(agent, replicas)| (agent, WithholdCompletions { replicas, trigger })),
            )?;
        }
        Ok(result)
    }

    /// Returns the first of `count` unused ids.
    fn allocate_crash_ids(&self, count: u64) -> Result<u64, AgentError> {
        let allocate = || {
            let path = self.directory.path().join("crash-count");
            let mut file =
                File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            // Several `flushline fault` commands may run at once.
            file.lock()?;
            let text = std::io::read_to_string(&mut file)?;
            let used_count: u64 = if text.is_empty() { 0 } else { text.trim().parse()? };
            file.write_all_at((used_count + count).to_string().as_bytes(), 0)?;
            anyhow::Ok(used_count + 1)
        };
        allocate().context("cannot update the crash-count file").map_err(AgentError::from_failure)
    }
}

fn group_by_agent<T>(agents: &[usize], items: impl Iterator<Item = T>) -> BTreeMap<usize, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    agents.iter().zip(items).for_each(|(&agent, item)| groups.entry(agent).or_default().push(item));
    groups
}
