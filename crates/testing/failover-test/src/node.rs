//! One node: a disk that lasts, and a machine for each boot.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use flushline_crash_test::{BootFiles, CONCURRENT_IO_COMMAND, InvalidTest, Sandbox};
use flushline_disk::CrashWriter;
use flushline_disk_fuse::{ServedDisk, WriteHolder, mount_disk};
use flushline_faults::Promise;
use rustix::mount::{UnmountFlags, unmount};
use tempfile::TempDir;

use crate::config::NodeConfig;
use crate::disk::{Attachment, NodeDisk};
use crate::machine::{Job, Machine, build_script};
use crate::network::{Switch, get_address};
use crate::report::Violation;
use crate::sync_calls::SyncCall;

/// Each node has its file system here, in its own mount namespace. A path that a service has stored
/// therefore stays valid in a replay.
pub const MOUNTPOINT: &str = "/run/flushline/node";
/// Before its first power loss, node N has been up for N + 1 times this long.
const FIRST_UPTIME_S: u32 = 86_400;
/// The exit code of a shell whose command has received SIGKILL.
const KILLED_CODE: i32 = 137;

pub struct Node<'a> {
    pub index: usize,
    pub node_count: usize,
    pub machine_id: u128,
    pub disk: Arc<NodeDisk>,
    pub crash_writer: CrashWriter,
    pub variables: Vec<(&'a str, String)>,
    pub log_path: PathBuf,
    /// Whether the next boot is the first, which runs `nodes.setup`.
    pub needs_setup: bool,
    pub boot: Option<Boot>,
}

/// Dropping it ends the processes and discards the page cache and the sockets.
pub struct Boot {
    pub attachment: Attachment,
    pub machine: Machine,
    pub stage: Stage,
    pub has_been_ready: bool,
    /// When it was first found ready under load since its service last started.
    pub ready_time: Option<SystemTime>,
    pub is_mounted: bool,
    /// The missed calls of `sync` that preceded the boot, or a later flush of its file system.
    pub covered_miss_count: u64,
    /// Each flushes the node's own disk for its call.
    sync_jobs: Vec<(Job, SyncCall)>,
    probe_log_name: &'static str,
    /// These are dropped after `machine`, which uses them.
    _fuse_mount: FuseMount,
    _directory: TempDir,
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

fn get_host_name(index: usize) -> String {
    format!("node{index}")
}

/// Lets a machine resolve the names of all nodes.
pub fn add_host_names(files: &mut BootFiles, node_count: usize) -> std::io::Result<()> {
    let hosts =
        (0..node_count).map(|index| format!("{} {}\n", get_address(index), get_host_name(index)));
    let own_hosts = std::fs::read_to_string("/etc/hosts").unwrap_or_default();
    files.replace_file("/etc/hosts", &(String::from_iter(hosts) + &own_hosts))
}

impl Node<'_> {
    /// Returns the shell command that gives a new boot its own files in `directory`, and the node its names.
    fn build_boot_command(&self, sandbox: &Sandbox, directory: &Path) -> anyhow::Result<String> {
        let (mut files, name) =
            (BootFiles::with_memory_directories(directory)?, get_host_name(self.index));
        files.renew_boot_id()?;
        files.replace_file("/etc/hostname", &format!("{name}\n"))?;
        files.replace_file("/etc/machine-id", &format!("{:032x}\n", self.machine_id))?;
        add_host_names(&mut files, self.node_count)?;
        let command = files.build_mount_command(sandbox.get_path())?;
        Ok(format!("echo {name} >/proc/sys/kernel/hostname && {command}"))
    }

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
        let uptime_s = if self.needs_setup { FIRST_UPTIME_S * (self.index as u32 + 1) } else { 0 };
        let mut machine =
            Machine::start(switch, self.index, &self.variables, &self.log_path, Some(uptime_s))?;
        let directory = sandbox.create_directory()?;
        let boot_command = self.build_boot_command(sandbox, directory.path())?;
        let disk_path = fuse_mount.0.path().join("disk");
        let mount_command = sandbox.layout.build_mount_command(&disk_path, MOUNTPOINT)?;
        let probe_log_name = machine.keep_file_open(&self.get_probe_log_path())?;
        let stage = Stage::Mounting(machine.start_job(&format!(
            "{boot_command} && (umask 22 && mkdir -p {MOUNTPOINT}) && {mount_command} && \
             cd {MOUNTPOINT} && {CONCURRENT_IO_COMMAND}"
        ))?);
        self.boot = Some(Boot {
            attachment,
            machine,
            stage,
            has_been_ready: false,
            ready_time: None,
            is_mounted: false,
            covered_miss_count: 0,
            sync_jobs: Vec::new(),
            probe_log_name,
            _fuse_mount: fuse_mount,
            _directory: directory,
        });
        Ok(())
    }

    /// Starts the next command of the boot if the current one has ended. Fails if the service has.
    pub fn advance_boot(
        &mut self,
        config: &NodeConfig,
        handle_mounted: impl FnOnce(&Machine) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (index, Some(boot)) = (self.index, &mut self.boot) else { return Ok(()) };
        boot.finish_sync_calls()?;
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
            Stage::Mounting(_) => handle_mounted(&boot.machine)?,
            _ => {}
        }
        boot.is_mounted = true;
        let needs_setup = std::mem::take(&mut self.needs_setup);
        boot.stage = match config.setup.as_ref().filter(|_| needs_setup) {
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

    pub fn start_sync(&mut self, call: SyncCall) -> anyhow::Result<()> {
        // The caller of a stopped node is about to be killed, and no job with this id will ever end.
        let job = match self.stage {
            Stage::Stopped => self.machine.allocate_job(),
            _ => self.start_command("exec sync -f .")?,
        };
        self.sync_jobs.push((job, call));
        Ok(())
    }

    fn finish_sync_calls(&mut self) -> anyhow::Result<()> {
        for index in (0..self.sync_jobs.len()).rev() {
            if self
                .machine
                .poll_job(self.sync_jobs[index].0, Duration::ZERO)?
                .is_some_and(|code| code != KILLED_CODE)
            {
                let (_, call) = self.sync_jobs.swap_remove(index);
                self.covered_miss_count = self.covered_miss_count.max(call.miss_count);
            }
        }
        Ok(())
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
