use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Child;
use std::time::Duration;

use flushline_history::{RunDirectory, Source};
use serde::Serialize;

use crate::{LoadProcessConfig, LoadRequest, LoadStatus};

const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// A running load process. Dropping the handle kills it.
pub struct LoadProcess {
    child: Child,
    channel: BufReader<UnixStream>,
    log_path: PathBuf,
}

impl LoadProcess {
    /// Starts the current executable's `load` subcommand against the cluster of `directory`.
    pub fn spawn(directory: &RunDirectory, config: &LoadProcessConfig) -> io::Result<Self> {
        let log_path = directory.log_path(Source::Clients(config.share.index));
        fs::create_dir_all(log_path.parent().expect("a log path has a directory"))?;
        let (channel, child_channel) = UnixStream::pair()?;
        channel.set_read_timeout(Some(REPLY_TIMEOUT))?;
        let child = flushline_agent::build_command("load")
            .arg(directory.path())
            .stdin(OwnedFd::from(child_channel.try_clone()?))
            .stdout(OwnedFd::from(child_channel))
            .stderr(File::options().create(true).append(true).open(&log_path)?)
            .process_group(0)
            .spawn()?;
        let mut process = Self { child, channel: BufReader::new(channel), log_path };
        process.send_line(config)?;
        Ok(process)
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the status after `request` has taken effect.
    pub fn call(&mut self, request: &LoadRequest) -> io::Result<LoadStatus> {
        self.send_line(request).and_then(|()| self.receive_status()).map_err(|error| {
            let (pid, log_path) = (self.pid(), self.log_path.display());
            io::Error::other(format!("load process {pid} did not reply ({error}); see {log_path}"))
        })
    }

    fn send_line(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.channel.get_mut().write_all((serde_json::to_string(message)? + "\n").as_bytes())
    }

    fn receive_status(&mut self) -> io::Result<LoadStatus> {
        let line = (&mut self.channel).lines().next().ok_or(io::ErrorKind::UnexpectedEof)??;
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for LoadProcess {
    fn drop(&mut self) {
        // These fail only if the process has already been reaped.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
