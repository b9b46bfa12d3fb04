//! One node: a disk that lasts, and a machine for each boot.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use flushline_crash_test::{CONCURRENT_IO_COMMAND, InvalidTest, Sandbox};
use flushline_disk::CrashWriter;
use flushline_disk_fuse::{ServedDisk, WriteHolder, mount_disk};
use flushline_faults::Promise;
use rustix::mount::{UnmountFlags, unmount};
use tempfile::TempDir;

use crate::config::NodeConfig;
use crate::disk::{Attachment, NodeDisk};
use crate::machine::{Job, Machine, build_script};
use crate::network::Switch;
use crate::report::Violation;

/// Each node has its file system here, in its own mount namespace. A path that a service has stored
/// therefore stays valid in a replay.
pub const MOUNTPOINT: &str = "/run/flushline/node";
/// An empty directory, on which each boot mounts the memory behind its `/run` and `/dev/shm`.
pub const MEMORY_MOUNTPOINT: &str = "/run/flushline/memory";
/// The exit code of a shell whose command has received SIGKILL.
const KILLED_CODE: i32 = 137;

pub struct Node<'a> {
    pub index: usize,
    pub disk: Arc<NodeDisk>,
    pub crash_writer: CrashWriter,
    pub variables: Vec<(&'a str, String)>,
    pub log_path: PathBuf,
    /// Whether the next boot runs `nodes.setup`.
    pub needs_setup: bool,
    pub boot: Option<Boot>,
}

/// Dropping it ends the processes and discards the page cache and the sockets.
pub struct Boot {
    pub attachment: Attachment,
    pub machine: Machine,
    pub stage: Stage,
    pub has_been_ready: bool,
    probe_log_name: &'static str,
    /// Is dropped after `machine`, which uses it.
    _fuse_mount: FuseMount,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Mounting(Job),
    SettingUp(Job),
    Serving(Job),
    /// A fault is ending the processes, or has ended them.
    Stopped,
}

struct FuseMount(TempDir);

/// Returns the shell command that gives a boot its own copies of the directories that a real machine has
/// in memory. It runs in the root of the node's file system, which it moves to the new `/run`.
fn build_overlay_command() -> String {
    let [shared_memory, run] = [("/dev/shm", "shm"), ("/run", "run")].map(|(path, name)| {
        let upper = format!("{MEMORY_MOUNTPOINT}/{name}");
        format!("mount -n -t overlay -o lowerdir={path},upperdir={upper},workdir={upper}.work overlay {path}")
    });
    format!(
        "mount -n -t tmpfs tmpfs {MEMORY_MOUNTPOINT} && \
         (cd {MEMORY_MOUNTPOINT} && umask 22 && mkdir run run.work shm.work && mkdir -m 1777 shm) && \
         {shared_memory} && {run} && mount -n --no-canonicalize --move . {MOUNTPOINT}"
    )
}

impl Node<'_> {
    /// Starts a machine, and the mount of its file system.
    pub fn start_machine(&mut self, sandbox: &Sandbox, switch: &Arc<Switch>) -> anyhow::Result<()> {
        let (attachment, fuse_mount) =
            (self.disk.attach_machine(), FuseMount(sandbox.create_directory()?));
        let mut served_disk = ServedDisk::from(attachment.clone());
        served_disk.assume_loop_device();
        let session = mount_disk(
            served_disk,
            Some(WriteHolder::start_for_loop_device(|_| ())?),
            fuse_mount.0.path(),
        )
        .context("cannot mount the simulated disk with FUSE")?;
        std::thread::Builder::new().name("disk".into()).spawn(move || session.run())?;
        let mut machine = Machine::start(switch, self.index, &self.variables, &self.log_path)?;
        let disk_path = fuse_mount.0.path().join("disk");
        let mount_command = sandbox.layout.build_mount_command(&disk_path, MOUNTPOINT)?;
        let probe_log_name = machine.keep_file_open(&self.get_probe_log_path())?;
        let stage = Stage::Mounting(machine.start_job(&format!(
            "{mount_command} && cd {MOUNTPOINT} && {CONCURRENT_IO_COMMAND} && {}",
            build_overlay_command()
        ))?);
        self.boot = Some(Boot {
            attachment,
            machine,
            stage,
            has_been_ready: false,
            probe_log_name,
            _fuse_mount: fuse_mount,
        });
        Ok(())
    }

    /// Starts the next command of the boot if the current one has ended. Fails if the service has.
    pub fn advance_boot(&mut self, config: &NodeConfig) -> anyhow::Result<()> {
        let (index, Some(boot)) = (self.index, &mut self.boot) else { return Ok(()) };
        let (Stage::Mounting(job) | Stage::SettingUp(job) | Stage::Serving(job)) = boot.stage
        else {
            return Ok(());
        };
        let Some(code) = boot.machine.poll_job(job, Duration::ZERO)? else { return Ok(()) };
        let describe_exit = |subject: &str| {
            format!(
                "{subject} exited with code {code} on node {index}; {}",
                boot.machine.read_log_tail()
            )
        };
        match boot.stage {
            Stage::Serving(_) if code == KILLED_CODE => bail!(
                "a SIGKILL that the test did not send, perhaps for lack of memory, ended the service: {}",
                describe_exit("nodes.start")
            ),
            Stage::Serving(_) => {
                return Err(Violation::new(Promise::Liveness, describe_exit("nodes.start")).into());
            }
            Stage::Mounting(_) if code != 0 => bail!(describe_exit("mount")),
            _ if code != 0 => return Err(InvalidTest(describe_exit("nodes.setup")).into()),
            _ => {}
        }
        boot.stage = match config.setup.as_ref().filter(|_| std::mem::take(&mut self.needs_setup)) {
            Some(setup) => Stage::SettingUp(boot.start_command(setup)?),
            None => Stage::Serving(boot.start_command(&config.start)?),
        };
        Ok(())
    }

    /// It has the output of the latest probe, which would otherwise bury that of the service.
    pub fn get_probe_log_path(&self) -> PathBuf {
        self.log_path.with_extension("probe.log")
    }

    /// Starts the user's `command`, which asks the service a question.
    pub fn start_probe(&mut self, command: &str, timeout: Duration) -> anyhow::Result<Job> {
        let (script, boot) = (build_script(command, Some(timeout))?, self.get_boot());
        boot.machine
            .start_job(&format!("cd {MOUNTPOINT} && {script} >{} 2>&1", boot.probe_log_name))
    }

    /// The node must have power.
    pub fn get_boot(&mut self) -> &mut Boot {
        self.boot.as_mut().expect("the node has power")
    }
}

impl Boot {
    /// Starts `command` in the root of the file system, which must be mounted.
    pub fn start_command(&mut self, command: &str) -> anyhow::Result<Job> {
        self.machine.start_job(&format!("cd {MOUNTPOINT} && {}", build_script(command, None)?))
    }

    pub fn request_exit(&self) {
        self.attachment.detach_machine();
        self.machine.request_exit();
    }
}

impl Drop for Boot {
    fn drop(&mut self) {
        self.request_exit();
    }
}

impl Drop for FuseMount {
    /// The removal of the directory then ends the copies of the mount in the other machines.
    fn drop(&mut self) {
        // It fails only if the mount did.
        let _ = unmount(self.0.path(), UnmountFlags::DETACH);
    }
}
