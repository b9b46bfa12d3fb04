//! Records the inputs of a server's processes, and executes them again.
//!
//! A [`ServerCore`] is a function of its configuration, its start time and its inputs, which include
//! the data of disk reads. So a re-execution needs no disk, peer or clock. The recording also has a
//! running digest of all outputs, which shows whether the re-execution is exact.

use std::io;
use std::path::Path;

use flushline_faults::{Mutant, MutantsUnavailable};
use flushline_history::{
    RunDirectory, Source, StreamError, StreamReader, StreamWriter, expand_event,
};
use flushline_protocol::{ClusterMap, ReplicaId, ReplicaStatus, Timestamp, codec};
use flushline_relay::RelayConfig;
use flushline_replica::{Output, ReplicaConfig, ServerCore, ServerInput};
use flushline_sim::catch_panic;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A line is cut here, because a disk command can hold megabytes.
const MAX_TRACE_CHARACTERS: usize = 2000;

/// `I` is a [`ServerInput`], or a reference to one.
#[derive(Serialize, Deserialize)]
enum InputRecord<I> {
    Start(Box<ProcessStart>),
    Input(I),
    /// Covers every output of the process so far.
    Digest(u64),
}

#[derive(Serialize, Deserialize)]
struct ProcessStart {
    mutant: Option<Mutant>,
    config: ReplicaConfig,
    map: ClusterMap,
}

#[derive(Default)]
struct OutputDigest {
    value: u64,
    buffer: Vec<u8>,
}

impl OutputDigest {
    fn add_output(&mut self, output: &Output) {
        self.buffer.clear();
        codec::encode_into(output, &mut self.buffer);
        self.value = xxh3_64_with_seed(&self.buffer, self.value);
    }
}

/// Appends one process to the recording of its replica. A kill loses no recorded input.
pub struct InputRecorder {
    stream: StreamWriter,
    mutant: Option<Mutant>,
    digest: OutputDigest,
    recorded_digest: u64,
}

impl InputRecorder {
    pub fn open(
        directory: &RunDirectory,
        replica: ReplicaId,
        mutant: Option<Mutant>,
    ) -> Result<Self, StreamError> {
        let stream =
            StreamWriter::open_file(&directory.input_path(replica), Source::Server(replica))?;
        Ok(Self { stream, mutant, digest: OutputDigest::default(), recorded_digest: 0 })
    }

    pub fn record_start(
        &mut self,
        time: Timestamp,
        config: ReplicaConfig,
        map: &ClusterMap,
    ) -> Result<(), StreamError> {
        let start = ProcessStart { mutant: self.mutant, config, map: map.clone() };
        self.append_record(time, InputRecord::Start(start.into()))
    }

    /// Call it once the outputs of all earlier inputs are recorded, and before the core gets `input`.
    pub fn record_input(
        &mut self,
        time: Timestamp,
        input: &ServerInput,
    ) -> Result<(), StreamError> {
        if std::mem::replace(&mut self.recorded_digest, self.digest.value) != self.digest.value {
            self.append_record(time, InputRecord::Digest(self.digest.value))?;
        }
        self.append_record(time, InputRecord::Input(input))
    }

    pub fn record_output(&mut self, output: &Output) {
        self.digest.add_output(output);
    }

    fn append_record(
        &mut self,
        time: Timestamp,
        record: InputRecord<&ServerInput>,
    ) -> Result<(), StreamError> {
        self.stream.append_encoded(time, |block| codec::encode_into(&record, block))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReexecutionError {
    #[error("{0}; a recording can be read only by a build of the source that wrote it")]
    Stream(#[from] StreamError),
    #[error("the recording does not begin with the start of a process")]
    MissingStart,
    #[error("the outputs of input {0} differ from the recorded ones")]
    Diverged(u64),
    #[error(
        "input {input_number} causes a panic that the recorded process did not have: {message}"
    )]
    UnexpectedPanic { input_number: u64, message: String },
    #[error(transparent)]
    Mutant(#[from] MutantsUnavailable),
    #[error(transparent)]
    Trace(#[from] io::Error),
}

/// Executes the processes of one replica in turn. Their inputs are numbered together, from 1.
#[derive(Default)]
pub struct Reexecution<'a> {
    /// Stop after the input with this number.
    pub last_input: Option<u64>,
    /// Gets a line for each input and output.
    pub trace: Option<&'a mut dyn io::Write>,
}

#[derive(Default)]
pub struct ReexecutionSummary {
    pub process_count: u64,
    pub input_count: u64,
    pub output_count: u64,
    /// The input number and the message of each panic that ended a process.
    pub panics: Vec<(u64, String)>,
    /// After the last input, unless that caused a panic.
    pub status: Option<ReplicaStatus>,
}

impl Reexecution<'_> {
    pub fn run(&mut self, path: &Path) -> Result<ReexecutionSummary, ReexecutionError> {
        let mutant = match StreamReader::open(path)?.read_event::<InputRecord<ServerInput>>()? {
            Some((_, InputRecord::Start(start), _)) => start.mutant,
            _ => return Err(ReexecutionError::MissingStart),
        };
        match mutant {
            Some(mutant) => mutant.activate_during(|| self.execute_records(path))?,
            None => self.execute_records(path),
        }
    }

    fn execute_records(&mut self, path: &Path) -> Result<ReexecutionSummary, ReexecutionError> {
        let (mut reader, mut summary) = (StreamReader::open(path)?, ReexecutionSummary::default());
        let mut process: Option<(ServerCore, OutputDigest)> = None;
        while let Some((time, record, _)) = reader.read_event::<InputRecord<ServerInput>>()? {
            let is_finished = self.last_input == Some(summary.input_count);
            match (record, &mut process) {
                (InputRecord::Digest(expected), Some((_, digest))) => {
                    if expected != digest.value {
                        return Err(ReexecutionError::Diverged(summary.input_count));
                    }
                }
                _ if is_finished => break,
                (InputRecord::Start(start), _) => {
                    summary.process_count += 1;
                    self.write_trace(format_args!("process {}", summary.process_count))?;
                    let core = ServerCore::new(
                        start.config,
                        start.map.into(),
                        RelayConfig::default(),
                        time,
                    );
                    process = Some((core, OutputDigest::default()));
                }
                (InputRecord::Input(input), Some((core, _))) => {
                    summary.input_count += 1;
                    let (number, seconds) = (summary.input_count, time.0 as f64 / 1e9);
                    self.write_trace(format_args!("input {number} at {seconds:.6}: {input:?}"))?;
                    if let Err(message) = catch_panic(|| core.handle_input(time, input)) {
                        summary.panics.push((number, message));
                        process = None;
                    }
                }
                (_, None) => {
                    let (input_number, message) =
                        summary.panics.pop().expect("only a panic ends a process");
                    return Err(ReexecutionError::UnexpectedPanic { input_number, message });
                }
            }
            while let Some((core, digest)) = &mut process
                && let Some(output) = core.poll_output()
            {
                summary.output_count += 1;
                digest.add_output(&output);
                self.trace_output(summary.input_count, output)?;
            }
        }
        summary.status = process.map(|(core, _)| core.get_status(true));
        Ok(summary)
    }

    /// Each element of a batch of events gets a line, because a line has a limited length.
    fn trace_output(&mut self, input_number: u64, output: Output) -> io::Result<()> {
        let mut outputs = Vec::new();
        match output {
            Output::Event(event) => expand_event(event, |event| outputs.push(Output::Event(event))),
            output => outputs.push(output),
        }
        let write_line =
            |output| self.write_trace(format_args!("output of {input_number}: {output:?}"));
        outputs.into_iter().try_for_each(write_line)
    }

    fn write_trace(&mut self, line: std::fmt::Arguments<'_>) -> io::Result<()> {
        self.trace
            .as_mut()
            .map_or(Ok(()), |trace| writeln!(trace, "{:.MAX_TRACE_CHARACTERS$}", line.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flushline_consensus::NodeConfig;
    use flushline_protocol::{AdminRequest, ClusterConfig, ConnectionId};
    use flushline_replica::Input;
    use flushline_store::StoreConfig;

    use super::*;

    #[test]
    fn the_first_input_with_other_outputs_is_reported() {
        let (guard, replica, time) =
            (tempfile::tempdir().unwrap(), ReplicaId::default(), Timestamp(1));
        let directory = RunDirectory::new(guard.path());
        let node = NodeConfig::new(replica.index, 1, 7, StoreConfig::tiny(8 << 20, 512));
        let config = ReplicaConfig {
            shard: replica.shard,
            shard_count: 1,
            relay_delay: Duration::ZERO,
            is_test: true,
            node,
        };
        let map = ClusterMap::without_addresses(ClusterConfig { shards: 1, replicas: 1 });
        let mut recorder = InputRecorder::open(&directory, replica, None).unwrap();
        recorder.record_start(time, config, &map).unwrap();
        let mut core = ServerCore::new(config, map.into(), RelayConfig::default(), time);
        let build_input = |id| {
            Input::Admin { connection: ConnectionId(id), request: AdminRequest::GetCounters }.into()
        };
        for (recorded_id, actual_id) in [(1, 1), (2, 2), (3, 9), (4, 4)] {
            std::iter::from_fn(|| core.poll_output())
                .for_each(|output| recorder.record_output(&output));
            recorder.record_input(time, &build_input(recorded_id)).unwrap();
            core.handle_input(time, build_input(actual_id));
        }
        let run_until = |last_input| {
            Reexecution { last_input, trace: None }.run(&directory.input_path(replica))
        };
        assert_eq!(run_until(Some(2)).unwrap().input_count, 2);
        assert!(matches!(run_until(None), Err(ReexecutionError::Diverged(3))));
    }
}
