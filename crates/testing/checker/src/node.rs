//! Drives one node of a check that is divided among machines.
//!
//! The coordinator chooses the end of each window. A window costs about twenty exchanges however long
//! it is, so a check that has fallen behind catches up with longer ones. The shards execute one window
//! while the next is decoded and routed.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flushline_history::{
    ClockMap, InitialNamespace, RunDirectory, Source, StreamError, StreamReader,
};
use flushline_protocol::{ReplicaId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::exchange::{Exchange, Layout, Link, NodeId, Scope};
use crate::partition::END_OF_TIME;
use crate::workers::Workers;
use crate::{CheckReport, Checker, Config, Progress, SpillConfig};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Stream(#[from] StreamError),
    #[error("{0}")]
    Link(String),
}

/// What the coordinator asks the other nodes to do next. No command ends the history.
#[derive(Serialize, Deserialize)]
enum Command {
    /// With what the node lacks of its clock map.
    ProcessWindow(Timestamp, ClockMap),
    RepeatDifferingScans,
}

pub struct Node {
    checker: Checker,
    exchange: Exchange,
    directory: RunDirectory,
    known_paths: BTreeSet<PathBuf>,
    /// They are added when all other streams have ended, since they need the final state.
    scans: Vec<ReplicaId>,
    have_writers_stopped: Box<dyn Fn() -> bool + Send>,
}

impl Node {
    /// Follows the streams of `directory` until `have_writers_stopped`. `links` has one item for each
    /// [`Channel`](crate::Channel). It starts at least one thread for each of its two stages.
    pub fn new(
        config: Config,
        initial: Arc<dyn InitialNamespace>,
        (id, layout, links): (NodeId, Layout, [impl Link + 'static; 2]),
        thread_count: usize,
        directory: RunDirectory,
        have_writers_stopped: impl Fn() -> bool + Send + 'static,
    ) -> Self {
        let workers = Workers::new(thread_count.max(2));
        let exchanges = Exchange::from_links(id, layout, links, workers.clone());
        let (exchange, spill) = (exchanges[0].clone(), SpillConfig::new(Some(&directory)));
        Self {
            checker: Checker::for_node(config, initial, spill, exchanges, workers),
            exchange,
            directory,
            known_paths: BTreeSet::new(),
            scans: Vec::new(),
            have_writers_stopped: Box::new(have_writers_stopped),
        }
    }

    /// Makes it an error if one of `sources` has no stream when the writers have stopped.
    pub fn require_streams(&mut self, sources: Vec<Source>) {
        self.known_paths.extend(sources.iter().map(|&source| self.directory.stream_path(source)));
        self.checker.add_streams(&self.directory, sources);
    }

    /// For the coordinator: see [`Checker::expect_records`].
    pub fn expect_records(&mut self, record_count: u64) {
        self.checker.expect_records(record_count);
    }

    /// For the coordinator: see [`Checker::mark_incomplete`].
    pub fn mark_incomplete(&mut self, reason: String) {
        self.checker.mark_incomplete(reason);
    }

    /// For the coordinator: checks the records before `end` on all nodes, and returns whether more
    /// follow. `end` must have passed on every machine. `get_clock_suffix` returns what a node lacks
    /// of its [`ClockMap`], which must be final up to `end`.
    pub fn check_window(
        &mut self,
        end: Timestamp,
        mut get_clock_suffix: impl FnMut(NodeId) -> ClockMap,
    ) -> Result<bool, NodeError> {
        self.send_commands(|node| Command::ProcessWindow(end, get_clock_suffix(node)));
        if self.process_window(end)? {
            return Ok(true);
        }
        self.send_commands(|_| Command::RepeatDifferingScans);
        Ok(self.checker.repeat_differing_scans(&self.directory))
    }

    fn send_commands(&self, mut build_command: impl FnMut(NodeId) -> Command) {
        let nodes = self.exchange.list_nodes(Scope::All).skip(1);
        self.exchange.send_to_nodes(Scope::All, nodes.map(|node| (node, build_command(node))));
    }

    /// For the coordinator, after the last window.
    pub fn finish(self) -> Result<CheckReport, NodeError> {
        self.exchange.send_to_nodes::<Command>(Scope::All, []);
        let report = self.checker.finish();
        check_link(&self.exchange).map(|()| report)
    }

    /// For any other node: takes part in every window, and in the final checks.
    pub fn serve_coordinator(mut self) -> Result<(), NodeError> {
        while let Some(command) = self.exchange.send_to_nodes(Scope::All, []).pop() {
            match command {
                Command::ProcessWindow(end, clock) => {
                    self.checker.clock.append_suffix(clock);
                    self.process_window(end)?
                }
                Command::RepeatDifferingScans => {
                    self.checker.repeat_differing_scans(&self.directory)
                }
            };
        }
        check_link(&self.exchange)?;
        self.checker.finish();
        check_link(&self.exchange)
    }

    pub fn get_progress(&self) -> Progress {
        self.checker.get_progress()
    }

    fn process_window(&mut self, end: Timestamp) -> Result<bool, NodeError> {
        check_link(&self.exchange)?;
        let has_more_records = loop {
            let has_stopped = (self.have_writers_stopped)();
            self.follow_new_streams()?;
            if has_stopped {
                self.checker.stop_following();
            }
            let next_time = self.checker.read_records(end)?;
            let has_ended = has_stopped && next_time == END_OF_TIME;
            if has_ended && !self.scans.is_empty() {
                for replica in self.scans.drain(..) {
                    self.checker.digest_scan(&self.directory, replica);
                }
            } else if next_time >= end {
                break !has_ended;
            } else {
                std::thread::sleep(POLL_INTERVAL);
            }
        };
        let has_more_records = self.checker.process_window(has_more_records);
        check_link(&self.exchange).map(|()| has_more_records)
    }

    fn follow_new_streams(&mut self) -> Result<(), StreamError> {
        let directory = self.directory.history_directory();
        let paths = directory.exists().then(|| self.directory.list_stream_paths()).transpose();
        let paths = paths.map_err(|error| StreamError { path: directory, kind: error.into() })?;
        for path in paths.into_iter().flatten().filter(|path| self.known_paths.insert(path.clone()))
        {
            match StreamReader::open(&path)?.source() {
                Source::Scan(replica) => self.scans.push(replica),
                source => self.checker.add_streams(&self.directory, [source]),
            }
        }
        Ok(())
    }
}

fn check_link(exchange: &Exchange) -> Result<(), NodeError> {
    exchange.get_error().map_or(Ok(()), |error| Err(NodeError::Link(error.to_owned())))
}
