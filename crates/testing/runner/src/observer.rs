//! Records the servers' history from outside, for a run whose machines really lose power.
//!
//! One thread per replica polls the labels of the entries that it has applied, and writes them as
//! that replica's stream on the controller. A saved entry stays in the retained log of a quorum, so
//! a label that was not read before a power loss is read after it. A restarted replica is read from
//! the start of its log again, which lets the checker compare what it recovered with what was saved.
//! Events are timestamped later than they happened, so no rule may take their times for lower bounds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{bail, ensure};
use flushline_agent::Deployment;
use flushline_campaign::{Campaign, Observation};
use flushline_history::{EntryLabel, Event, RunDirectory, ServerEvent, Source, StreamWriter};
use flushline_protocol::{AdminReply, AdminRequest, Errno, LabelPage, Lsn, ReplicaId, Role, Term};
use flushline_transport::{BlockingConnection, read_clock};

use crate::run::join_thread;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A replica that takes longer to answer is unreachable. An outage is recorded up to this late.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// Pollers wait while the queue is full.
const MAX_QUEUED_OBSERVATIONS: usize = 1 << 14;

pub struct Observer<'scope> {
    observations: Receiver<Observation>,
    threads: Vec<ScopedJoinHandle<'scope, anyhow::Result<()>>>,
    is_stopping: Arc<AtomicBool>,
}

impl<'scope> Observer<'scope> {
    pub fn start<'run>(
        scope: &'scope Scope<'scope, 'run>,
        campaign: &Campaign,
        deployment: &'run Deployment,
        directory: &'run RunDirectory,
    ) -> Self {
        let (sender, observations) = mpsc::sync_channel(MAX_QUEUED_OBSERVATIONS);
        let is_stopping = Arc::new(AtomicBool::new(false));
        let outage_timeout = Duration::from_secs_f64(campaign.schedule.recovery_timeout_s);
        let start_poller = |replica| {
            let (sender, is_stopping) = (sender.clone(), is_stopping.clone());
            scope.spawn(move || {
                let poller = Poller {
                    replica,
                    connection: deployment.create_server_connection(replica)?,
                    stream: StreamWriter::open(directory, Source::Server(replica))?,
                    sender,
                    process_id: None,
                    leader_term: None,
                    cursor: Lsn(0),
                };
                poller.run(&is_stopping, outage_timeout)
            })
        };
        let threads = campaign.cluster.list_replicas().map(start_poller).collect();
        Self { observations, threads, is_stopping }
    }

    /// Fails if a replica has been unreachable for too long.
    pub fn take_observations(&mut self) -> anyhow::Result<Vec<Observation>> {
        self.threads.extract_if(.., |thread| thread.is_finished()).try_for_each(join_thread)?;
        Ok(self.observations.try_iter().collect())
    }

    /// Reads the remaining labels of every replica that answers.
    pub fn stop(self) -> anyhow::Result<()> {
        self.is_stopping.store(true, Ordering::Relaxed);
        drop(self.observations);
        self.threads.into_iter().try_for_each(join_thread)
    }
}

struct Poller {
    replica: ReplicaId,
    connection: BlockingConnection,
    stream: StreamWriter,
    sender: SyncSender<Observation>,
    process_id: Option<u64>,
    leader_term: Option<Term>,
    /// The last entry that was read from the current process.
    cursor: Lsn,
}

impl Poller {
    fn run(mut self, is_stopping: &AtomicBool, outage_timeout: Duration) -> anyhow::Result<()> {
        let (replica, mut answer_time) = (self.replica, read_clock());
        loop {
            let is_last_poll = is_stopping.load(Ordering::Relaxed);
            let request = AdminRequest::ReadLabels { after: self.cursor };
            match self.connection.call(&request, POLL_TIMEOUT) {
                Ok(AdminReply::Labels(page)) => {
                    answer_time = read_clock();
                    if self.record_page(*page)? {
                        continue;
                    }
                }
                Ok(reply) => bail!("expected labels from {replica}, received {reply:?}"),
                Err(error) => {
                    ensure!(
                        read_clock() - answer_time < outage_timeout,
                        "{replica} did not return within schedule.recovery_timeout_s: {error}"
                    );
                    self.send_observation(Observation::Unreachable { replica });
                }
            }
            if is_last_poll {
                return Ok(self.stream.finish()?);
            }
            self.stream.advance_watermark(read_clock());
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns whether the replica has more labels to read.
    fn record_page(&mut self, page: LabelPage) -> anyhow::Result<bool> {
        let (LabelPage { process_id, status, labels }, replica) = (page, self.replica);
        let now = read_clock();
        let previous_id = self.process_id.replace(process_id);
        if previous_id != Some(process_id) {
            if previous_id.is_some() {
                self.send_observation(Observation::Restarted { replica });
            }
            (self.cursor, self.leader_term) = (Lsn(0), None);
            self.stream.append(now, &Event::Server(ServerEvent::Started))?;
            return Ok(true);
        }
        // The leader of a shard that was rolled back does not serve, but its term may be the evidence.
        let leader_term = (status.log.role == Role::Leader).then_some(status.log.term);
        if std::mem::replace(&mut self.leader_term, leader_term) != leader_term {
            let event = leader_term
                .map_or(ServerEvent::StoppedLeading, |term| ServerEvent::StartedLeading { term });
            self.stream.append(now, &Event::Server(event))?;
        }
        for &(position, ref label) in &labels {
            let (entry, error) = EntryLabel::decode_with_error(label);
            let claim = error.map(|errno| match errno {
                Errno::EDQUOT => ServerEvent::OverQuota { position },
                _ => ServerEvent::OutOfSpace { position },
            });
            for event in claim.into_iter().chain([ServerEvent::Applied { position, entry }]) {
                self.stream.append(now, &Event::Server(event))?;
            }
            self.cursor = position.lsn;
        }
        let has_more = !labels.is_empty() && self.cursor < status.log.frontier.lsn;
        self.send_observation(Observation::Status { replica, status: Box::new(status) });
        Ok(has_more)
    }

    fn send_observation(&self, observation: Observation) {
        // The receiver is gone during the last polls.
        _ = self.sender.send(observation);
    }
}
