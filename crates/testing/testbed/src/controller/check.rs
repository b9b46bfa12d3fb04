//! Coordinates the checker's nodes on the agents.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flushline_checker::{Channel, CheckReport, Config, Node, NodeId, Progress};
use flushline_history::Source;
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use parking_lot::Mutex;

use super::Testbed;
use super::hub::{Failures, Hub};
use crate::message::StartCheck;
use crate::parcel::{FETCH_ERROR, to_agent};

/// For up to 200 agents.
const MIN_WINDOW: Duration = Duration::from_millis(400);
/// Bounds the batches that a node holds at a time.
const MAX_WINDOW: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// It doubles with each failure, because a restart repeats the whole check.
const INITIAL_RESTART_DELAY: Duration = Duration::from_secs(1);
/// Of those that start after the run has stopped. Each omits the nodes that failed in an earlier one.
const MAX_FINAL_ATTEMPT_COUNT: u32 = 4;

pub const INTERRUPTED_CHECK_GAP: &str = "the check was interrupted; `flushline check` completes it";

/// What a check on the agents must know besides their streams.
pub struct AgentCheck {
    pub config: Config,
    pub load_process_count: u32,
    /// With fewer records, the history is incomplete.
    pub min_record_count: u64,
    /// Set once the processes have stopped and the controller's own streams are finished.
    pub has_stopped: Arc<AtomicBool>,
    /// Setting it ends the check at its next window after the stop, with a gap.
    pub is_interrupted: Arc<AtomicBool>,
}

impl Testbed {
    /// Checks the history from its start, where it is stored, and replaces any earlier check. While
    /// the run lasts, another thread must call [`Self::compare_clocks`].
    ///
    /// If a node fails, all nodes restart. The history of one that fails after the run is a gap. Once a node
    /// could not fetch a batch from another, the controller forwards all batches.
    pub fn check_on_agents(
        self: &Arc<Self>,
        check: &AgentCheck,
        mut report_progress: impl FnMut(Progress),
    ) -> CheckReport {
        let has_stopped = || check.has_stopped.load(Ordering::SeqCst);
        let (mut lost_nodes, mut delay) = (Failures::new(), INITIAL_RESTART_DELAY);
        let (mut final_attempt_count, mut forwards_all_batches) = (0, false);
        loop {
            let (is_final, failures) = (has_stopped(), Arc::<Mutex<Failures>>::default());
            let result = self
                .start_nodes(check, &lost_nodes, forwards_all_batches, Arc::clone(&failures))
                .and_then(|node| self.check_windows(node, check, &mut report_progress));
            let error = match result {
                Ok(report) => return report,
                Err(error) => error,
            };
            let mut failures = failures.lock().clone();
            let has_fetch_failed =
                failures.extract_if(.., |_, error| error.contains(FETCH_ERROR)).count() > 0;
            forwards_all_batches |= has_fetch_failed;
            final_attempt_count += u32::from(is_final && !has_fetch_failed);
            if final_attempt_count == MAX_FINAL_ATTEMPT_COUNT {
                let gaps = vec![format!("the agents cannot check their histories: {error:#}")];
                return CheckReport { gaps, ..CheckReport::default() };
            }
            tracing::warn!("restarting the check: {error:#}");
            if is_final {
                lost_nodes.extend(failures);
            }
            let restart_time = read_clock() + delay;
            while read_clock() < restart_time && !has_stopped() {
                std::thread::sleep(POLL_INTERVAL);
            }
            delay *= 2;
        }
    }

    fn check_windows(
        &self,
        mut node: Node,
        check: &AgentCheck,
        mut report_progress: impl FnMut(Progress),
    ) -> anyhow::Result<CheckReport> {
        let (mut end, mut sample_counts) = (self.clocks.lock().start, BTreeMap::new());
        loop {
            end = self.wait_for_window(end, &check.has_stopped);
            let get_clock_suffix = |node| {
                let map = &self.clocks.lock().estimates[to_agent(node)].map;
                map.to_suffix(sample_counts.insert(node, map.samples.len()).unwrap_or(0))
            };
            let has_more_records = node.check_window(end, get_clock_suffix)?;
            tracing::debug!(lag = ?(read_clock() - end), "window");
            report_progress(node.get_progress());
            let is_abandoned = has_more_records
                && [&check.has_stopped, &check.is_interrupted]
                    .iter()
                    .all(|flag| flag.load(Ordering::SeqCst));
            if is_abandoned {
                node.mark_incomplete(INTERRUPTED_CHECK_GAP.to_owned());
            }
            if is_abandoned || !has_more_records {
                return Ok(node.finish()?);
            }
        }
    }

    /// Returns the end of the window that begins at `start`.
    fn wait_for_window(&self, start: Timestamp, has_stopped: &AtomicBool) -> Timestamp {
        while !has_stopped.load(Ordering::SeqCst) {
            let end = self.clocks.lock().final_until;
            if end - start >= self.scale_poll_interval(MIN_WINDOW) {
                return end.min(start + MAX_WINDOW);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        start + MAX_WINDOW
    }

    /// Returns the coordinator.
    fn start_nodes(
        self: &Arc<Self>,
        check: &AgentCheck,
        lost_nodes: &Failures,
        forwards_all_batches: bool,
        failures: Arc<Mutex<Failures>>,
    ) -> anyhow::Result<Node> {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for index in 0..check.load_process_count {
            sources.entry(self.find_load_agent(index)?).or_default().push(Source::Clients(index));
        }
        for id in self.list_all_members().into_iter().filter(|_| self.config.has_server_streams()) {
            if let Some(agent) = self.get_state().find_host(id) {
                sources.entry(agent).or_default().extend([Source::Server(id), Source::Disk(id)]);
            }
        }
        let layout = self.build_layout(check.config.shard_count, lost_nodes);
        let attempt = self.check_count.fetch_add(1, Ordering::Relaxed);
        let start_node = |&node: &NodeId| {
            let request = StartCheck {
                attempt,
                config: check.config.clone(),
                node,
                layout: layout.clone(),
                sources: sources.remove(&to_agent(node)).unwrap_or_default(),
                has_stopped: check.has_stopped.load(Ordering::SeqCst),
                forwards_all_batches,
            };
            (node, self.start_call(to_agent(node), request))
        };
        let mut replies = layout.nodes.iter().map(start_node).collect();
        let hubs = Channel::ALL.map(|channel| Hub {
            testbed: self.clone(),
            attempt,
            channel,
            replies: std::mem::take(&mut replies),
            failures: failures.clone(),
        });
        let has_stopped = check.has_stopped.clone();
        let mut node = Node::new(
            check.config.clone(),
            Arc::new(self.config.build_dataset(self.config().cluster.shards)),
            (NodeId::COORDINATOR, layout, hubs),
            rayon::current_num_threads(),
            self.directory.clone(),
            move || has_stopped.load(Ordering::SeqCst),
        );
        node.expect_records(check.min_record_count);
        for error in lost_nodes.values() {
            node.mark_incomplete(format!("the history of an agent is unavailable: {error}"));
        }
        Ok(node)
    }
}
