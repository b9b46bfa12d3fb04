//! Passes the history to the checker and, if there is a run directory, writes it there.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{Campaign, RunResults};
use flushline_checker::{Checker, Rule, SpillConfig, Violation};
use flushline_dataset::Dataset;
use flushline_disk::{Crash, CrashWriter};
use flushline_history::{Event, Record, RunDirectory, Source, StreamWriter};
use flushline_protocol::{ReplicaId, Timestamp, codec};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{InputTrace, SimulationError};

pub struct Recorder {
    checker: Checker,
    /// Dropped at the first write error, which goes to `results.errors`.
    files: Option<RunFiles>,
    /// Present only for [`crate::record_inputs`].
    pub inputs: Option<InputTrace>,
    pub results: RunResults,
    /// Those that the history does not show.
    pub violations: Vec<Violation>,
    trace_digest: u64,
    encoding_buffer: Vec<u8>,
}

struct RunFiles {
    directory: RunDirectory,
    streams: BTreeMap<Source, StreamWriter>,
    crash_writers: BTreeMap<ReplicaId, CrashWriter>,
}

impl Recorder {
    pub fn new(
        campaign: &Campaign,
        dataset: Arc<Dataset>,
        directory: Option<RunDirectory>,
    ) -> Self {
        let config = campaign.build_checker_config(Duration::ZERO);
        let open_files = |directory| RunFiles {
            directory,
            streams: BTreeMap::new(),
            crash_writers: BTreeMap::new(),
        };
        Self {
            checker: Checker::new(config, dataset, SpillConfig::new(directory.as_ref())),
            files: directory.map(open_files),
            inputs: None,
            results: RunResults::default(),
            violations: Vec::new(),
            trace_digest: 0,
            encoding_buffer: Vec::new(),
        }
    }

    pub fn record_event(&mut self, time: Timestamp, source: Source, event: Event) {
        tracing::debug!("{:.6} {source:?} {event:?}", to_seconds(time));
        if let Some(inputs) = &mut self.inputs {
            inputs.add_event(time, source, &event);
        }
        self.write_files(|files| {
            let stream = match files.streams.entry(source) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(StreamWriter::open(&files.directory, source)?),
            };
            Ok(stream.append(time, &event)?)
        });
        self.checker.push_record(source, Record { time, event });
    }

    /// Adds a message or a disk command to the trace digest.
    pub fn trace_value(&mut self, time: Timestamp, value: &(impl Serialize + Debug)) {
        tracing::trace!("{:.6} {value:?}", to_seconds(time));
        self.encoding_buffer.clear();
        codec::encode_into(value, &mut self.encoding_buffer);
        self.trace_digest = xxh3_64_with_seed(&self.encoding_buffer, self.trace_digest ^ time.0);
    }

    /// Keeps the first violation of `rule`, and counts the others.
    pub fn report_violation(&mut self, rule: Rule, time: Timestamp, message: String) {
        match self.violations.iter_mut().find(|violation| violation.rule == rule) {
            Some(first) => first.occurrence_count += 1,
            None => self.violations.push(Violation::new(rule, time, message)),
        }
    }

    pub fn next_crash_id(&self) -> u64 {
        self.results.crashes.len() as u64 + 1
    }

    pub fn record_crash(&mut self, replica: ReplicaId, crash: Crash) {
        self.write_files(|files| {
            let open_writer = || CrashWriter::new(files.directory.crash_directory());
            files.crash_writers.entry(replica).or_insert_with(open_writer).write_crash(&crash)?;
            Ok(())
        });
        self.results.crashes.push(crash.summary);
    }

    pub fn finish(mut self) -> RunResults {
        self.write_files(|files| {
            Ok(std::mem::take(&mut files.streams)
                .into_values()
                .try_for_each(StreamWriter::finish)?)
        });
        let trace_digest = Some(format!("{:016x}", self.trace_digest));
        let mut check = self.checker.finish();
        let harness_rules = self.violations.iter().map(|violation| violation.rule).collect();
        check.violations.append(&mut self.violations);
        RunResults { check, trace_digest, harness_rules, ..self.results }
    }

    fn write_files(&mut self, write: impl FnOnce(&mut RunFiles) -> Result<(), SimulationError>) {
        if let Some(Err(error)) = self.files.as_mut().map(write) {
            self.results.errors.push(error.to_string());
            self.files = None;
        }
    }
}

fn to_seconds(time: Timestamp) -> f64 {
    time.0 as f64 / 1e9
}
