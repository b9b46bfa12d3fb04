//! The driver for real server processes. All clients run on the interpreter's thread, and continue
//! while another thread waits for an action.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{anyhow, bail};
use flushline_agent::AgentError;
use flushline_campaign::{Action, ActionId, ActionResult, Campaign, Observation, RunResults};
use flushline_client_core::{Config, ConnectionGroup, Output, Route};
use flushline_faults::Mutant;
use flushline_history::{Event as HistoryEvent, HarnessEvent, RunDirectory, Source, StreamWriter};
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, ReplicaStatus, Timestamp};
use flushline_runner::check_finished_history;
use flushline_testbed::{ActionOutcome, Testbed};
use flushline_transport::read_clock;
use flushline_workload::Context;

use super::{Core, Driver, Event};

const STATUS_INTERVAL: Duration = Duration::from_millis(20);
const CLIENT_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct ProcessDriver<'a> {
    campaign: &'a Campaign,
    directory: &'a RunDirectory,
    deployment: Arc<Testbed>,
    observations: Receiver<Observation>,
    statuses: BTreeMap<ReplicaId, ReplicaStatus>,
    cluster: flushline_client::Cluster,
    clients: Vec<flushline_client::Driver<Context, Core>>,
    client_stream: StreamWriter,
    harness_stream: StreamWriter,
    running_action: Option<RunningAction>,
    events: VecDeque<Event>,
    results: RunResults,
}

struct RunningAction {
    fault_id: u32,
    action: Action,
    thread: JoinHandle<Result<ActionOutcome, AgentError>>,
}

impl<'a> ProcessDriver<'a> {
    /// Starts the cluster in `directory`, which must exist.
    pub fn start(
        campaign: &'a Campaign,
        mutant: Option<Mutant>,
        directory: &'a RunDirectory,
    ) -> anyhow::Result<Self> {
        std::fs::write(directory.campaign_path(), campaign.to_toml())?;
        let deployment = Testbed::create(directory, campaign, mutant, None)?;
        deployment.start_servers()?;
        for shard in campaign.cluster.list_shards() {
            deployment.set_poll_interval(shard, STATUS_INTERVAL);
        }
        Ok(Self {
            campaign,
            directory,
            observations: deployment.subscribe()?,
            deployment: Arc::new(deployment),
            statuses: BTreeMap::new(),
            cluster: flushline_client::Cluster::load(directory.path())?,
            clients: Vec::new(),
            client_stream: StreamWriter::open(directory, Source::Clients(0))?,
            harness_stream: StreamWriter::open(directory, Source::Harness)?,
            running_action: None,
            events: VecDeque::new(),
            results: RunResults::default(),
        })
    }

    fn poll_clients(&mut self) -> anyhow::Result<()> {
        for (core_index, client) in self.clients.iter_mut().enumerate() {
            let mut results = Vec::new();
            client.poll(Some(Duration::ZERO), |_, time, output| match output {
                Output::Record(event) => {
                    results.push(self.client_stream.append(time, &HistoryEvent::Client(event)));
                }
                output => self.events.push_back(Event::Client { core_index, output }),
            })?;
            results.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    fn poll_agent(&mut self) -> anyhow::Result<()> {
        // Every status that predates an action is queued by the time that the action returns.
        let finished = self.running_action.take_if(|action| action.thread.is_finished());
        loop {
            match self.observations.try_recv() {
                Ok(Observation::Status { replica, status }) => {
                    _ = self.statuses.insert(replica, *status)
                }
                Ok(observation) => {
                    if let Observation::Exited { replica, .. } = &observation {
                        self.statuses.remove(replica);
                    }
                    self.events.push_back(Event::Observation(observation));
                }
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => bail!("the connection to the agent closed"),
            }
        }
        finished.map_or(Ok(()), |action| self.finish_action(action))
    }

    fn finish_action(&mut self, running: RunningAction) -> anyhow::Result<()> {
        let RunningAction { fault_id, action, thread } = running;
        let ActionOutcome { result, time, crashes } =
            thread.join().map_err(|_| anyhow!("the thread of {action:?} panicked"))??;
        for event in action.to_events(fault_id).filter(|_| result == ActionResult::Applied) {
            self.harness_stream.append(time, &HistoryEvent::Harness(event))?;
        }
        self.statuses.retain(|replica, _| !action.replicas().contains(replica));
        self.results.crashes.extend(crashes);
        let id = ActionId(fault_id.into());
        self.events.push_back(Event::Observation(Observation::ActionFinished { id, result }));
        Ok(())
    }
}

impl Driver for ProcessDriver<'_> {
    fn now(&self) -> Timestamp {
        read_clock()
    }

    fn add_core(&mut self, config: Config) -> anyhow::Result<usize> {
        self.clients.push(flushline_client::Driver::with_host(config, self.cluster.clone())?);
        Ok(self.clients.len() - 1)
    }

    fn call_core<R>(
        &mut self,
        index: usize,
        function: impl FnOnce(Timestamp, &mut Core) -> R,
    ) -> R {
        function(read_clock(), self.clients[index].core_mut())
    }

    fn close_connections(&mut self, core_index: usize) {
        let (client, group) = (&mut self.clients[core_index], ConnectionGroup::default());
        client.close_group(group);
        for replica in self.campaign.cluster.list_replicas() {
            client.core_mut().handle_disconnect(read_clock(), Route { group, replica });
        }
    }

    fn start_action(&mut self, fault_id: u32, action: Action) {
        let (deployment, copy) = (self.deployment.clone(), action.clone());
        let thread = std::thread::spawn(move || deployment.apply_action(&copy));
        self.running_action = Some(RunningAction { fault_id, action, thread });
    }

    fn poll_event(&mut self, deadline: Timestamp) -> anyhow::Result<Option<Event>> {
        while self.events.is_empty() {
            self.poll_clients()?;
            self.poll_agent()?;
            let remaining_time = deadline - read_clock();
            if remaining_time.is_zero() || !self.events.is_empty() {
                break;
            }
            std::thread::sleep(remaining_time.min(CLIENT_POLL_INTERVAL));
        }
        Ok(self.events.pop_front())
    }

    fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        self.statuses.get(&replica).cloned()
    }

    fn discard_statuses(&mut self) {
        self.statuses.clear();
    }

    fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply> {
        self.deployment.call_server(replica, request).ok()
    }

    fn record_event(&mut self, event: HarnessEvent) -> anyhow::Result<()> {
        Ok(self.harness_stream.append(read_clock(), &HistoryEvent::Harness(event))?)
    }

    fn record_final_state(&mut self) -> anyhow::Result<()> {
        for replica in self.campaign.cluster.list_replicas() {
            let request = AdminRequest::GetStatus { with_details: true };
            if let AdminReply::Status(status) = self.deployment.call_server(replica, request)? {
                self.record_event(HarnessEvent::FinalStatus { replica, status })?;
            }
        }
        Ok(self.deployment.scan_replicas()?)
    }

    fn finish(self) -> anyhow::Result<RunResults> {
        self.deployment.stop()?;
        self.client_stream.finish()?;
        self.harness_stream.finish()?;
        let check = check_finished_history(self.campaign, self.directory)?;
        Ok(RunResults { check, ..self.results })
    }
}
