//! The client machine, whose workloads run throughout the test, and what they have acknowledged.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::os::fd::AsRawFd;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::Context;
use flushline_crash_test::{InvalidTest, open_terminal};

use crate::config::ClientConfig;
use crate::machine::{Job, Machine, build_script, quote_path};
use crate::registers::RegisterHistory;

/// Longer lines are rejected.
const MAX_LINE_BYTES: u64 = 64 << 10;
/// Limits the output of the workloads, which stays in memory.
const MAX_OUTPUT_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq, strum::Display)]
enum WorkloadKind {
    #[strum(to_string = "client.workload")]
    Keys,
    #[strum(to_string = "client.registers")]
    Registers,
}

struct Workload {
    kind: WorkloadKind,
    job: Job,
    lines: Receiver<(Instant, Vec<u8>)>,
    /// The thread that reads the lines ends once this and the workload's copies are closed.
    _terminal: File,
    acknowledgement_count: u64,
}

pub struct Client {
    pub machine: Machine,
    workloads: Vec<Workload>,
    /// In the order of their acknowledgement.
    pub keys: Vec<Vec<u8>>,
    pub registers: RegisterHistory,
    output_bytes: usize,
    last_acknowledgement_time: Instant,
    longest_stall: Duration,
}

impl Client {
    pub fn new(machine: Machine) -> Self {
        Self {
            machine,
            workloads: Vec::new(),
            keys: Vec::new(),
            registers: RegisterHistory::default(),
            output_bytes: 0,
            last_acknowledgement_time: Instant::now(),
            longest_stall: Duration::ZERO,
        }
    }

    pub fn start_workloads(&mut self, config: &ClientConfig) -> anyhow::Result<()> {
        let commands =
            [(WorkloadKind::Keys, &config.workload), (WorkloadKind::Registers, &config.registers)];
        for (kind, command) in commands {
            let Some(command) = command else { continue };
            let (master, terminal) = open_terminal().context("cannot open a pseudo-terminal")?;
            let path =
                quote_path(&fs::read_link(format!("/proc/self/fd/{}", terminal.as_raw_fd()))?)?;
            let lines = spawn_line_reader(master)?;
            let job =
                self.machine.start_job(&format!("{} >{path}", build_script(command, None)?))?;
            self.workloads.push(Workload {
                kind,
                job,
                lines,
                _terminal: terminal,
                acknowledgement_count: 0,
            });
        }
        Ok(())
    }

    /// Takes the lines that the workloads have printed. Fails if one of them has exited.
    pub fn collect_output(&mut self) -> anyhow::Result<()> {
        for workload in &mut self.workloads {
            let kind = workload.kind;
            let reject_output = |message: String| InvalidTest(format!("{kind}: {message}"));
            for (time, line) in workload.lines.try_iter() {
                self.output_bytes += line.len();
                if !line.ends_with(b"\n") || self.output_bytes > MAX_OUTPUT_BYTES {
                    let message = format!(
                        "expected lines of at most {MAX_LINE_BYTES} bytes, and {MAX_OUTPUT_BYTES} bytes in all"
                    );
                    return Err(reject_output(message).into());
                }
                let is_acknowledgement = match kind {
                    WorkloadKind::Keys => {
                        split_keys(&line).next().map(|key| self.keys.push(key.into())).is_some()
                    }
                    WorkloadKind::Registers => {
                        self.registers.add_line(&line).map_err(reject_output)?
                    }
                };
                if is_acknowledgement {
                    workload.acknowledgement_count += 1;
                    self.longest_stall =
                        self.longest_stall.max(time - self.last_acknowledgement_time);
                    self.last_acknowledgement_time = self.last_acknowledgement_time.max(time);
                }
            }
            if let Some(code) = self.machine.poll_job(workload.job, Duration::ZERO)? {
                let log = self.machine.read_log_tail();
                let message = format!(
                    "it exited with code {code}, but must retry until it is signalled; {log}"
                );
                return Err(reject_output(message).into());
            }
        }
        Ok(())
    }

    pub fn list_acknowledgement_counts(&self) -> Vec<u64> {
        self.workloads.iter().map(|workload| workload.acknowledgement_count).collect()
    }

    /// Returns the name of a workload that has not advanced since `earlier_counts`.
    pub fn find_stalled_workload(&self, earlier_counts: &[u64]) -> Option<String> {
        let mut workloads = self.workloads.iter().zip(earlier_counts);
        let stalled = workloads.find(|(workload, count)| workload.acknowledgement_count == **count);
        stalled.map(|(workload, _)| workload.kind.to_string())
    }

    /// Returns the longest time between two acknowledgements since the previous call.
    pub fn take_longest_stall(&mut self) -> Duration {
        std::mem::take(&mut self.longest_stall)
    }
}

/// Yields the lines of `text` that are not empty, without their line endings.
pub fn split_keys(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = text.split(|byte| *byte == b'\n');
    lines.map(|line| line.strip_suffix(b"\r").unwrap_or(line)).filter(|line| !line.is_empty())
}

/// Returns those of `expected_keys` that the output of `client.read` lacks, each once.
pub fn list_missing_keys(expected_keys: &[Vec<u8>], output: &[u8]) -> Vec<Vec<u8>> {
    let mut known_keys = HashSet::<&[u8]>::from_iter(split_keys(output));
    expected_keys.iter().filter(|key| known_keys.insert(key)).cloned().collect()
}

fn spawn_line_reader(terminal: File) -> anyhow::Result<Receiver<(Instant, Vec<u8>)>> {
    rustix::io::ioctl_fionbio(&terminal, false)?;
    let (mut reader, (sender, receiver)) = (BufReader::new(terminal), mpsc::channel());
    std::thread::Builder::new().name("workload".into()).spawn(move || {
        let mut line = Vec::new();
        while (&mut reader)
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)
            .is_ok_and(|length| length > 0)
            && sender.send((Instant::now(), std::mem::take(&mut line))).is_ok()
        {}
    })?;
    Ok(receiver)
}
