//! Child processes that cannot outlive their parent.
//!
//! A child sets its own parent-death signal and then announces that it is ready. Setting the signal
//! between `fork` and `exec` would rule out `posix_spawn`, and a fork of the agent would copy the
//! page tables of all its simulated disks. Nothing stops a child before its announcement.

use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use anyhow::{Context, bail};
use flushline_faults::{ExitCause, ProcessExit};
use flushline_transport::read_running_clock;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};

const PANIC_EXIT_CODE: i32 = 101;
/// The code for `inconclusive`, with which a server exits only if it cannot record its history.
const RECORDING_FAILURE_EXIT_CODE: i32 = 3;
/// The signals that a process causes by its own instructions.
const CRASH_SIGNALS: [Signal; 7] =
    [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL, Signal::FPE, Signal::TRAP, Signal::SYS];
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes the kernel kill this process, even while it is stopped, when `parent_pid` ends.
pub fn exit_with_parent(parent_pid: u32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != parent_pid {
        return Err(io::Error::other(format!("the parent process {parent_pid} has exited")));
    }
    Ok(())
}

/// Returns the log at `path` and its length.
fn open_log(path: &Path) -> io::Result<(Stdio, usize)> {
    fs::create_dir_all(path.parent().expect("a log path has a directory"))?;
    let log = File::options().create(true).append(true).open(path)?;
    let length = log.metadata()?.len() as usize;
    Ok((log.into(), length))
}

/// Prints the one line for which the parent waits.
pub fn announce_ready(line: impl Display) {
    // Without a parent that waits, the stream may be a full log.
    _ = writeln!(io::stdout(), "{line}");
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStatistics {
    /// User and system time.
    pub cpu_time: Duration,
    pub rss_bytes: u64,
    pub max_rss_bytes: u64,
    /// The largest sampled count.
    pub max_thread_count: u64,
    pub descriptor_count: u64,
}

impl ProcessStatistics {
    /// A process that has exited and is not yet reaped has only a CPU time.
    pub fn read(pid: u32) -> io::Result<Self> {
        let read_files = || {
            let process = procfs::process::Process::new(pid as i32)?;
            let (stat, status) = (process.stat()?, process.status()?);
            procfs::ProcResult::Ok(Self {
                cpu_time: Duration::from_secs(stat.utime + stat.stime)
                    / procfs::ticks_per_second() as u32,
                rss_bytes: status.vmrss.unwrap_or(0) << 10,
                max_rss_bytes: status.vmhwm.unwrap_or(0) << 10,
                max_thread_count: status.threads,
                descriptor_count: process.fd_count().unwrap_or(0) as u64,
            })
        };
        read_files().map_err(io::Error::other)
    }
}

/// The path by which this process was started, with its symbolic links unresolved, because an
/// upgrade may retarget one. It is read when the agent starts, while it still names the running file.
pub(crate) static EXECUTABLE: LazyLock<PathBuf> = LazyLock::new(|| {
    let resolved_path = std::env::current_exe().expect("/proc is mounted");
    let path = std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    let is_usable = |path: &PathBuf| {
        !path.starts_with("/proc")
            && !path.starts_with("/dev/fd")
            && path.canonicalize().is_ok_and(|target| target == resolved_path)
    };
    path.ok().filter(is_usable).unwrap_or(resolved_path)
});

/// Whether the file at [`EXECUTABLE`] is the one that this process runs.
pub(crate) fn is_executable_current() -> io::Result<bool> {
    let get_file_id = |path: &Path| path.metadata().map(|file| (file.dev(), file.ino()));
    Ok(get_file_id(&EXECUTABLE)? == get_file_id("/proc/self/exe".as_ref())?)
}

/// Returns a command that runs the file which is now at the path of the agent's executable.
pub fn build_command(subcommand: &str) -> Command {
    let mut command = Command::new(&*EXECUTABLE);
    command.arg(subcommand);
    command
}

/// A process of this executable. Dropping the handle does not end it.
pub(crate) struct ChildProcess {
    child: Child,
    log_path: PathBuf,
    /// Where the output of this process starts in its log.
    log_offset: usize,
}

impl ChildProcess {
    /// Returns the process once it is ready, and the line that it announced.
    pub fn spawn(mut command: Command, log_path: &Path) -> anyhow::Result<(Self, String)> {
        let (log, log_offset) = open_log(log_path).unwrap_or_else(|error| {
            tracing::warn!(path = %log_path.display(), %error, "a process starts without its log");
            (Stdio::null(), 0)
        });
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        let mut child = spawn_from_permanent_thread(command).context("cannot start a process")?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let mut process = Self { child, log_path: log_path.to_owned(), log_offset };
        let Some(Ok(line)) = output.lines().next() else {
            let status = process.wait()?;
            bail!("a process failed to start: {}", process.describe_exit(status));
        };
        Ok((process, line))
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        Ok(process::kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Returns once every thread has stopped, or the process has exited.
    pub fn wait_until_stopped(&self) -> io::Result<()> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let pid = Pid::from_child(&self.child);
        rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(pid), options))?;
        Ok(())
    }

    pub fn wait(&mut self) -> io::Result<ExitStatus> {
        self.child.wait()
    }

    /// Reaps a process that is about to exit, and kills it if it has not within `EXIT_TIMEOUT`.
    pub fn wait_or_kill(&mut self) {
        let deadline = read_running_clock() + EXIT_TIMEOUT;
        while let Ok(None) = self.child.try_wait() {
            if read_running_clock() >= deadline && self.child.kill().is_err() {
                return;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Reaps the process if it has ended, and returns the reason.
    pub fn poll_exit(&mut self) -> Option<ProcessExit> {
        let status = self.child.try_wait().expect("only this handle reaps the process")?;
        Some(self.describe_exit(status))
    }

    pub fn describe_exit(&self, status: ExitStatus) -> ProcessExit {
        let log = fs::read(&self.log_path).unwrap_or_default();
        // A log that was rotated may be shorter than `log_offset`.
        let log = String::from_utf8_lossy(log.get(self.log_offset..).unwrap_or(&log));
        let is_cause = |line: &str| line.starts_with("error: ") || line.contains("panicked at");
        let lines = log.lines().skip_while(|line| !is_cause(line)).take(2);
        let excerpt: String = lines.flat_map(|line| [line, " "]).collect();
        let message = format!("{excerpt}({status}; see {})", self.log_path.display());
        ProcessExit { cause: classify_exit(status), message }
    }
}

/// Detects the exit of a process that need not be a child.
pub(crate) struct ExitWatch(OwnedFd);

impl ExitWatch {
    pub fn open(pid: u32) -> Option<Self> {
        process::pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok().map(Self)
    }

    pub fn wait(self) -> anyhow::Result<()> {
        let timeout = EXIT_TIMEOUT.try_into()?;
        let mut descriptors = [PollFd::new(&self.0, PollFlags::IN)];
        let ready_count = rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&timeout)))?;
        anyhow::ensure!(ready_count == 1, "a process did not exit within {EXIT_TIMEOUT:?}");
        Ok(())
    }
}

pub(crate) fn classify_exit(status: ExitStatus) -> ExitCause {
    let is_crash = CRASH_SIGNALS.iter().any(|signal| status.signal() == Some(signal.as_raw()));
    match status.code() {
        Some(PANIC_EXIT_CODE) => ExitCause::Panic,
        Some(RECORDING_FAILURE_EXIT_CODE) => ExitCause::RecordingFailed,
        Some(_) => ExitCause::Error,
        None if is_crash => ExitCause::Panic,
        None => ExitCause::Killed,
    }
}

/// The kernel sends the parent-death signal when the spawning thread ends, not its process.
fn spawn_from_permanent_thread(command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, Sender<io::Result<Child>>);
    static REQUESTS: LazyLock<Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, result_sender) in receiver {
                result_sender.send(command.spawn()).expect("the caller waits for the result");
            }
        });
        sender
    });
    let (sender, receiver) = mpsc::channel();
    REQUESTS.send((command, sender)).expect("the spawning thread never ends");
    receiver.recv().expect("the spawning thread never ends")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// VERDICT-6, VERDICT-9.
    #[test]
    fn only_a_servers_own_failures_are_errors_or_panics() {
        let classify_signal = |signal: Signal| classify_exit(ExitStatus::from_raw(signal.as_raw()));
        for signal in [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT] {
            assert_eq!(classify_signal(signal), ExitCause::Killed, "{signal:?}");
        }
        for signal in [Signal::ABORT, Signal::SEGV, Signal::FPE] {
            assert_eq!(classify_signal(signal), ExitCause::Panic, "{signal:?}");
        }
        assert_eq!(
            [0, 3, 4, 101].map(|code| classify_exit(ExitStatus::from_raw(code << 8))),
            [ExitCause::Error, ExitCause::RecordingFailed, ExitCause::Error, ExitCause::Panic]
        );
    }
}
