//! The namespaces of one boot of a node or of the client, and the commands that run in them.
//!
//! Process 1 is a shell that reads commands from a socket, starts each as a background job, and never
//! waits for a disk. The tester itself never opens a file of a node: if it were killed during that call,
//! its exit would wait for its own FUSE threads.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use flushline_crash_test::{build_isolated_shell, quote_path, read_file_tail};

use crate::network::{Port, Switch, build_interface_command};

const MAX_LOG_TAIL_BYTES: u64 = 4 << 10;
const MAX_LOG_TAIL_LINES: usize = 8;
/// `kill -1` must never run outside a PID namespace of its own.
const FIRST_LINE: &str = "[ $$ = 1 ] || exit; exec 3>&0";

/// A command that has been started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Job(u64);

pub struct Machine {
    child: Child,
    socket: BufReader<UnixStream>,
    partial_line: String,
    exit_codes: HashMap<Job, i32>,
    job_count: u64,
    log_path: PathBuf,
    _port: Port,
}

impl Machine {
    /// The machine ends with the calling thread. Its commands append their output to `log_path`.
    /// Without `uptime_s`, it has the clocks of this process.
    pub fn start(
        switch: &Arc<Switch>,
        index: usize,
        variables: &[(&str, String)],
        log_path: &Path,
        uptime_s: Option<u32>,
    ) -> anyhow::Result<Self> {
        let mut command = build_isolated_shell(uptime_s)?;
        let port = switch.connect_machine(index).context("cannot create a TUN interface")?;
        let log = File::options().create(true).append(true).open(log_path)?;
        let (socket, child_socket) = UnixStream::pair()?;
        command.arg("-s").envs(variables.iter().cloned()).process_group(0);
        command.stdin(OwnedFd::from(child_socket)).stdout(log.try_clone()?).stderr(log);
        let mut machine = Self {
            child: command.spawn().context("cannot run setpriv")?,
            socket: BufReader::new(socket),
            partial_line: String::new(),
            exit_codes: HashMap::new(),
            job_count: 0,
            log_path: log_path.into(),
            _port: port,
        };
        drop(command);
        let interface_command = build_interface_command(index);
        machine.send_line(&format!("{FIRST_LINE}; {interface_command} || exit"))?;
        Ok(machine)
    }

    /// Returns the id of the parent of process 1, which shares its mount namespace once a job has run.
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the procfs that has the machine's processes.
    pub fn get_proc_path(&self) -> PathBuf {
        format!("/proc/{}/root/proc", self.get_pid()).into()
    }

    fn send_line(&mut self, line: &str) -> anyhow::Result<()> {
        let result = self.socket.get_ref().write_all(format!("{line}\n").as_bytes());
        result.or_else(|_| self.report_exit())
    }

    fn report_exit<T>(&self) -> anyhow::Result<T> {
        bail!("the namespaces of a machine ended unexpectedly\n{}", self.read_log_tail())
    }

    pub fn allocate_job(&mut self) -> Job {
        self.job_count += 1;
        Job(self.job_count)
    }

    /// Returns a name of the file `path` that later mounts do not cover. It lasts until the next call.
    pub fn keep_file_open(&mut self, path: &Path) -> anyhow::Result<&'static str> {
        self.send_line(&format!("exec 4>>{}", quote_path(path)?))?;
        Ok("/proc/1/fd/4")
    }

    /// Starts the shell code `script` in a subshell.
    pub fn start_job(&mut self, script: &str) -> anyhow::Result<Job> {
        let job = self.allocate_job();
        self.send_line(&format!(
            "{{ ( {script} ) </dev/null 3>&- 4>&-; echo {} $? >&3; }} &",
            job.0
        ))?;
        Ok(job)
    }

    /// Sends the signal `name` to all other processes at once. A job that it kills reports no exit code.
    pub fn signal_processes(&mut self, name: &str) -> anyhow::Result<Job> {
        let job = self.allocate_job();
        self.send_line(&format!("kill -s {name} -- -1 2>/dev/null; echo {} 0 >&3", job.0))?;
        Ok(job)
    }

    /// The job ends once no other process is left, not even as a zombie.
    pub fn reap_processes(&mut self) -> anyhow::Result<Job> {
        let job = self.allocate_job();
        let script = "while kill -s KILL -- -1 2>/dev/null; do sleep 0.005; done";
        self.send_line(&format!("{script}; echo {} 0 >&3", job.0))?;
        Ok(job)
    }

    /// Returns the exit code of `job`, waiting for at most about `timeout`.
    pub fn poll_job(&mut self, job: Job, timeout: Duration) -> anyhow::Result<Option<i32>> {
        self.socket.get_ref().set_nonblocking(timeout.is_zero())?;
        self.socket.get_ref().set_read_timeout(Some(timeout).filter(|_| !timeout.is_zero()))?;
        while !self.exit_codes.contains_key(&job) {
            match self.socket.read_line(&mut self.partial_line) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Ok(0) | Err(_) => return self.report_exit(),
                Ok(_) => {}
            }
            let line = std::mem::take(&mut self.partial_line);
            let (id, code) = line.trim().split_once(' ').context("a job's result is malformed")?;
            self.exit_codes.insert(Job(id.parse()?), code.parse()?);
        }
        self.socket.get_ref().set_nonblocking(false)?;
        Ok(self.exit_codes.get(&job).copied())
    }

    pub fn read_log_tail(&self) -> String {
        quote_log(&self.log_path)
    }

    /// Makes process 1 exit, which ends the other processes and the mounts. Dropping waits for that.
    pub fn request_exit(&self) {
        // It fails only if the shell has exited.
        let _ = self.socket.get_ref().shutdown(Shutdown::Both);
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.request_exit();
        let _ = self.child.wait();
    }
}

/// Returns shell code that runs the user's `command`, and kills it after `timeout`.
pub fn build_script(command: &str, timeout: Option<Duration>) -> anyhow::Result<String> {
    let limit = timeout.map_or(String::new(), |timeout| {
        format!("timeout -s KILL {:.3} ", timeout.as_secs_f64().max(0.001))
    });
    // A background job of a shell ignores these signals, and its children would inherit that.
    Ok(format!("exec env --default-signal=INT,QUIT {limit}sh -c {}", shlex::try_quote(command)?))
}

/// Names the log and quotes its end.
pub fn quote_log(path: &Path) -> String {
    let tail = File::open(path).and_then(|log| read_file_tail(&log, MAX_LOG_TAIL_BYTES));
    let (tail, path) = (tail.unwrap_or_default(), path.display());
    let lines = Vec::from_iter(tail.lines());
    match &lines[lines.len().saturating_sub(MAX_LOG_TAIL_LINES)..] {
        [] => format!("{path} is empty"),
        lines => format!("{path} ends with:\n{}", lines.join("\n")),
    }
}
