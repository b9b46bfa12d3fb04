//! The client machine, whose workloads run throughout the test, and what they have acknowledged.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::os::fd::AsRawFd;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::Context;
use flushline_crash_test::{InvalidTest, open_terminal, quote_path};

use crate::config::ClientConfig;
use crate::machine::{Job, Machine, build_script};
use crate::registers::{LineEffect, RegisterHistory};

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
}

/// What the service must acknowledge anew after each fault.
#[derive(Clone, Copy, PartialEq, Eq, strum::Display)]
pub enum Activity {
    #[strum(to_string = "client.workload acknowledged nothing")]
    Keys,
    #[strum(to_string = "client.registers acknowledged no write or cas")]
    RegisterWrites,
    #[strum(to_string = "client.registers acknowledged no read or cas")]
    RegisterReads,
    #[strum(to_string = "client.registers acknowledged nothing")]
    Registers,
}

/// The counts of one activity.
#[derive(Clone, Copy)]
pub struct Progress {
    pub activity: Activity,
    /// Only registers have invocations.
    invocation_count: u64,
    acknowledgement_count: u64,
    last_acknowledgement_time: Option<Instant>,
}

pub struct Stall {
    pub activity: Activity,
    /// False if the workload has stopped asking for it, while it still has other results.
    pub is_attempted: bool,
}

pub struct Client {
    pub machine: Machine,
    workloads: Vec<Workload>,
    /// In the order of their acknowledgement.
    pub keys: Vec<Vec<u8>>,
    pub registers: RegisterHistory,
    output_bytes: usize,
    /// Of each activity that a workload has begun.
    progress: Vec<Progress>,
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
            progress: Vec::new(),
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
            self.workloads.push(Workload { kind, job, lines, _terminal: terminal });
            let activity =
                if kind == WorkloadKind::Keys { Activity::Keys } else { Activity::Registers };
            self.get_progress(activity);
        }
        Ok(())
    }

    fn get_progress(&mut self, activity: Activity) -> &mut Progress {
        let index =
            self.progress.iter().position(|it| it.activity == activity).unwrap_or_else(|| {
                let (invocation_count, acknowledgement_count, last_acknowledgement_time) =
                    (0, 0, None);
                self.progress.push(Progress {
                    activity,
                    invocation_count,
                    acknowledgement_count,
                    last_acknowledgement_time,
                });
                self.progress.len() - 1
            });
        &mut self.progress[index]
    }

    fn add_acknowledgement(&mut self, activity: Activity, time: Instant) {
        let progress = self.get_progress(activity);
        progress.acknowledgement_count += 1;
        let previous_time = progress.last_acknowledgement_time.replace(time).unwrap_or(time);
        self.longest_stall = self.longest_stall.max(time - previous_time);
    }

    fn add_register_line(&mut self, time: Instant, line: &[u8]) -> Result<(), String> {
        let LineEffect { reads, writes, is_success } = self.registers.add_line(line)?;
        let activities = [
            (Activity::Registers, reads || writes),
            (Activity::RegisterWrites, writes),
            (Activity::RegisterReads, reads),
        ];
        for (activity, _) in activities.into_iter().filter(|(_, is_included)| *is_included) {
            match is_success {
                true => self.add_acknowledgement(activity, time),
                false => self.get_progress(activity).invocation_count += 1,
            }
        }
        Ok(())
    }

    /// Takes the lines that the workloads have printed. Fails if one of them has exited.
    pub fn collect_output(&mut self) -> anyhow::Result<()> {
        for index in 0..self.workloads.len() {
            let Workload { kind, job, .. } = self.workloads[index];
            let reject_output = |message: String| InvalidTest(format!("{kind}: {message}"));
            while let Ok((time, line)) = self.workloads[index].lines.try_recv() {
                self.output_bytes += line.len();
                if !line.ends_with(b"\n") || self.output_bytes > MAX_OUTPUT_BYTES {
                    let message = format!(
                        "expected lines of at most {MAX_LINE_BYTES} bytes, and {MAX_OUTPUT_BYTES} bytes in all"
                    );
                    return Err(reject_output(message).into());
                }
                if kind == WorkloadKind::Registers {
                    self.add_register_line(time, &line).map_err(reject_output)?;
                } else if let Some(key) = split_keys(&line).next() {
                    self.keys.push(key.into());
                    self.add_acknowledgement(Activity::Keys, time);
                }
            }
            if let Some(code) = self.machine.poll_job(job, Duration::ZERO)? {
                let log = self.machine.read_log_tail();
                let message = format!(
                    "it exited with code {code}, but must retry until it is signalled; {log}"
                );
                return Err(reject_output(message).into());
            }
        }
        Ok(())
    }

    pub fn list_progress(&self) -> Vec<Progress> {
        self.progress.clone()
    }

    /// Returns an activity without an acknowledgement since `earlier`, preferring one that was attempted.
    pub fn find_stall(&self, earlier: &[Progress]) -> Option<Stall> {
        let stalls = self.progress.iter().enumerate().filter_map(|(index, progress)| {
            let get_counts = |it: &Progress| (it.invocation_count, it.acknowledgement_count);
            let (invocation_count, count) = earlier.get(index).map(get_counts).unwrap_or_default();
            if progress.acknowledgement_count > count {
                return None;
            }
            let mut open_calls = self.registers.iter_open_calls();
            let is_attempted = progress.invocation_count > invocation_count
                || match progress.activity {
                    Activity::RegisterWrites => open_calls.any(|call| call.writes),
                    Activity::RegisterReads => open_calls.any(|call| call.reads),
                    Activity::Keys | Activity::Registers => true,
                };
            Some(Stall { activity: progress.activity, is_attempted })
        });
        stalls.min_by_key(|stall| !stall.is_attempted)
    }

    /// Returns the longest time between two acknowledgements of one activity since the previous call.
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
