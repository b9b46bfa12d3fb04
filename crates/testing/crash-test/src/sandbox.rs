//! Runs the commands of a test on disk images.
//!
//! As root, each command has its own mount, PID, IPC and network namespaces. Parallel checks then
//! cannot share a port, and the kernel removes a command's processes, mounts and loop devices when
//! it or the tester ends, even by SIGKILL. A file system on a served disk is never mounted in a
//! namespace of the tester, whose exit would wait for its own FUSE threads.
//!
//! `setup` and the workload run in the machine's own boot, and each check in a new one.

use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flushline_disk::Image;
use nix::sched::{CloneFlags, unshare};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use tempfile::TempDir;

use crate::isolation::build_isolated_shell;
use crate::open_monitor::OpenMonitor;
use crate::{BootFiles, DiskLayout, Filesystem, InvalidTest, TestConfig, quote_path};

const ACKNOWLEDGED_NAME: &str = "acknowledged";
const MAX_OUTPUT_BYTES: u64 = 8 << 10;
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Follows the mounts. On the socket that is its input, it reports that it is ready, waits for a line,
/// and reports the exit code. It then keeps the mounts until the tester closes that socket.
const RUN_SCRIPT: &str = r#"echo >&0; read -r _ || exit; "$@" </dev/null; echo $? >&0; read -r _"#;
/// Runs a command without the capabilities that a user namespace gave to its shell.
const UNPRIVILEGED_PREFIX: [&str; 3] = ["setpriv", "--inh-caps=-all", "--ambient-caps=-all"];
const BOOT_PROBE_TIMEOUT_S: u64 = 600;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boot {
    /// The command sees the boot id and the clocks of this machine.
    Current,
    New,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum Status {
    #[strum(to_string = "exited with code {0}")]
    Exited(i32),
    #[strum(to_string = "timed out")]
    TimedOut,
    #[strum(to_string = "did not start, because the disk could not be mounted")]
    NotMounted,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub status: Status,
    /// The end of what the command printed.
    pub output: String,
}

impl Outcome {
    pub fn is_success(&self) -> bool {
        self.status == Status::Exited(0)
    }

    pub fn require_success(self, subject: &str) -> Result<(), InvalidTest> {
        if self.is_success() {
            return Ok(());
        }
        Err(InvalidTest(format!("{subject} {}\n{}", self.status, self.output).trim_end().into()))
    }
}

pub struct Sandbox<'a> {
    pub layout: DiskLayout,
    /// Only a user without root may have to do without a new boot.
    check_boot: Boot,
    is_interrupted: &'a AtomicBool,
    directory: TempDir,
}

/// A command whose disks are still mounted. Dropping it ends its processes and unmounts them.
pub struct RunningCommand<'a> {
    is_interrupted: &'a AtomicBool,
    child: Child,
    socket: BufReader<UnixStream>,
    has_exited: bool,
    output: File,
    directory: TempDir,
}

impl<'a> Sandbox<'a> {
    /// As root, this moves the calling thread, and those that it starts, to a new mount namespace.
    pub fn new(layout: DiskLayout, is_interrupted: &'a AtomicBool) -> anyhow::Result<Self> {
        let directory = create_public_directory(&std::env::temp_dir())?;
        if geteuid().is_root() {
            unshare(CloneFlags::CLONE_NEWNS).context("cannot create a mount namespace")?;
            rustix::mount::mount_change(
                "/",
                MountPropagationFlags::REC | MountPropagationFlags::PRIVATE,
            )?;
            rustix::mount::mount(
                "tmpfs",
                directory.path(),
                "tmpfs",
                MountFlags::empty(),
                Some(c"mode=755"),
            )?;
        } else if layout.filesystem != Filesystem::Raw {
            let message =
                format!("filesystem: mounting {} needs root; \"raw\" does not", layout.filesystem);
            return Err(InvalidTest(message).into());
        }
        Ok(Self { layout, check_boot: Boot::New, is_interrupted, directory })
    }

    /// Fails if root cannot simulate a reboot. Another user then does without, and gets the reason.
    pub fn probe_reboot(&mut self) -> anyhow::Result<Option<String>> {
        let outcome = (self.start_command("true", Boot::New, &[], b"", None))
            .and_then(|mut command| command.run_to_exit(BOOT_PROBE_TIMEOUT_S));
        let reason = match outcome {
            Ok(outcome) if outcome.is_success() => return Ok(None),
            Ok(outcome) => outcome.output.trim().to_owned(),
            Err(error) => format!("{error:#}"),
        };
        ensure!(
            !geteuid().is_root(),
            "cannot simulate a reboot, which needs util-linux 2.36, overlayfs and time namespaces: {reason}"
        );
        self.check_boot = Boot::Current;
        Ok(Some(reason))
    }

    /// Returns false if the checks must keep their new boots, or have none anyway.
    pub(crate) fn disable_reboots(&mut self) -> bool {
        !geteuid().is_root() && std::mem::replace(&mut self.check_boot, Boot::Current) == Boot::New
    }

    pub(crate) fn has_reboots(&self) -> bool {
        self.check_boot == Boot::New
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn create_directory(&self) -> io::Result<TempDir> {
        create_public_directory(self.directory.path())
    }

    /// Writes each image to a file. The files last as long as the directory.
    pub fn export_images(&self, images: &[Image]) -> io::Result<(TempDir, Vec<PathBuf>)> {
        let directory = self.create_directory()?;
        let paths =
            Vec::from_iter((0..images.len()).map(|index| directory.path().join(index.to_string())));
        images.iter().zip(&paths).try_for_each(|(image, path)| image.export_raw(path))?;
        Ok((directory, paths))
    }

    pub(crate) fn run_check(
        &self,
        config: &TestConfig,
        images: &[Image],
        acknowledged: &[u8],
    ) -> anyhow::Result<Outcome> {
        let (_directory, paths) = self.export_images(images)?;
        self.start_command(&config.check, self.check_boot, &paths, acknowledged, None)?
            .run_to_exit(config.check_timeout_s)
    }

    /// Like [`Self::run_check`]. Also returns whether the check opened `FLUSHLINE_ACKNOWLEDGED`, unless
    /// the user's limit of inotify instances is reached.
    pub(crate) fn run_monitored_check(
        &self,
        config: &TestConfig,
        images: &[Image],
        acknowledged: &[u8],
    ) -> anyhow::Result<(Outcome, Option<bool>)> {
        let (_directory, paths) = self.export_images(images)?;
        let mut command =
            self.start_command(&config.check, self.check_boot, &paths, acknowledged, None)?;
        let monitor = OpenMonitor::start(&command.directory.path().join(ACKNOWLEDGED_NAME)).ok();
        Ok((command.run_to_exit(config.check_timeout_s)?, monitor.map(OpenMonitor::has_seen_open)))
    }

    /// Returns what `command` prints on copies of `images`, which is nothing if they do not mount.
    pub fn capture_output(
        &self,
        command: &str,
        images: &[Image],
        timeout_s: u64,
    ) -> anyhow::Result<String> {
        let (directory, paths) = self.export_images(images)?;
        let (mut output, mut bytes) = (tempfile::tempfile_in(&directory)?, Vec::new());
        self.start_command(command, Boot::Current, &paths, b"", Some(output.try_clone()?))?
            .run_to_exit(timeout_s)?;
        output.rewind()?;
        output.read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).into())
    }

    /// Starts `command` on the disk files `disk_paths`. By default, `stdout` joins its error output.
    pub fn start_command(
        &self,
        command: &str,
        boot: Boot,
        disk_paths: &[PathBuf],
        acknowledged: &[u8],
        stdout: Option<File>,
    ) -> anyhow::Result<RunningCommand<'a>> {
        let directory = self.create_directory()?;
        let (acknowledged_path, root) =
            (directory.path().join(ACKNOWLEDGED_NAME), directory.path().join("root"));
        fs::write(&acknowledged_path, acknowledged)?;
        fs::create_dir(&root)?;
        let (is_root, is_new) = (geteuid().is_root(), boot == Boot::New);
        let (is_isolated, mut script) = (is_root || is_new, String::new());
        if is_isolated {
            let mut files = BootFiles::with_memory_directories(directory.path())?;
            is_new.then(|| files.renew_boot_id()).transpose()?;
            let command = files.build_mount_command(self.get_path())?;
            script = format!("{command} && cd {} || exit\n", quote_path(&root)?);
        }
        script += &(self.attach_disks(&root, disk_paths)? + RUN_SCRIPT);
        let (output, (socket, child_socket)) =
            (tempfile::tempfile_in(&directory)?, UnixStream::pair()?);
        socket.set_read_timeout(Some(INTERRUPT_POLL_INTERVAL))?;
        let mut process = if is_isolated {
            build_isolated_shell(is_new.then_some(0))?
        } else {
            Command::new("sh")
        };
        process.args(["-c", &script, "sh"]);
        process.args(UNPRIVILEGED_PREFIX.into_iter().filter(|_| is_isolated && !is_root));
        process.args(["sh", "-c", command]).current_dir(root).process_group(0);
        process.env("FLUSHLINE_ACKNOWLEDGED", acknowledged_path).stdin(OwnedFd::from(child_socket));
        process.stdout(stdout.map_or_else(|| output.try_clone(), Ok)?).stderr(output.try_clone()?);
        let child = process
            .spawn()
            .with_context(|| format!("cannot run {}", process.get_program().display()))?;
        let (is_interrupted, socket) = (self.is_interrupted, BufReader::new(socket));
        Ok(RunningCommand { is_interrupted, child, socket, has_exited: false, output, directory })
    }

    /// Gives each disk its name in `root`, and returns the shell lines that mount it there.
    fn attach_disks(&self, root: &Path, disk_paths: &[PathBuf]) -> anyhow::Result<String> {
        let (filesystem, mut script) = (self.layout.filesystem, String::new());
        for (index, path) in disk_paths.iter().enumerate() {
            let name = self.layout.get_disk_name(index);
            if filesystem == Filesystem::Raw {
                symlink(path, root.join(name))?;
                continue;
            }
            fs::create_dir(root.join(&name))?;
            script += &format!("{} >&2 || exit\n", self.layout.build_mount_command(path, &name)?);
            if disk_paths.len() == 1 {
                script += &format!("cd {name} || exit\n");
            }
        }
        Ok(script)
    }
}

impl Drop for Sandbox<'_> {
    fn drop(&mut self) {
        // Without root, nothing is mounted.
        let _ = rustix::mount::unmount(self.directory.path(), UnmountFlags::DETACH);
    }
}

impl RunningCommand<'_> {
    pub fn run_to_exit(&mut self, timeout_s: u64) -> anyhow::Result<Outcome> {
        self.run_after_mounts(timeout_s, || ())
    }

    /// Returns `None` at `deadline`, and an empty string if the script has ended.
    fn read_line(&mut self, deadline: Instant) -> anyhow::Result<Option<String>> {
        let mut line = String::new();
        while Instant::now() < deadline {
            ensure!(!self.is_interrupted.load(Ordering::Relaxed), "the test was interrupted");
            match self.socket.read_line(&mut line) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Ok(result.map(|_| Some(line))?),
            }
        }
        Ok(None)
    }

    /// Calls `handle_mounted` between the mounts and the start of the command.
    pub fn run_after_mounts(
        &mut self,
        timeout_s: u64,
        handle_mounted: impl FnOnce(),
    ) -> anyhow::Result<Outcome> {
        let deadline = Instant::now() + Duration::from_secs(timeout_s);
        let mut line = self.read_line(deadline)?;
        if line.as_deref() == Some("\n") {
            handle_mounted();
            self.socket.get_ref().write_all(b"\n")?;
            line = self.read_line(deadline)?;
        }
        let parse_status =
            |line: String| line.trim().parse().map_or(Status::NotMounted, Status::Exited);
        let status = line.map_or(Status::TimedOut, parse_status);
        self.has_exited = status != Status::TimedOut;
        Ok(Outcome { status, output: read_file_tail(&self.output, MAX_OUTPUT_BYTES)? })
    }
}

/// Returns at most the last `max_bytes` of `file`.
pub fn read_file_tail(mut file: &File, max_bytes: u64) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(max_bytes)))?;
    file.take(max_bytes).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

impl Drop for RunningCommand<'_> {
    fn drop(&mut self) {
        // After an orderly end, the child is the last process of its namespaces, so its exit includes
        // the unmount. Each call fails only if there is nothing left to end.
        let _ = self.socket.get_ref().shutdown(std::net::Shutdown::Both);
        if !self.has_exited || !geteuid().is_root() {
            let _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        }
        let _ = self.child.wait();
    }
}

/// Other users may enter it, because servers such as PostgreSQL refuse to run as root.
fn create_public_directory(parent: &Path) -> io::Result<TempDir> {
    let mode = if geteuid().is_root() { 0o755 } else { 0o700 };
    tempfile::Builder::new()
        .prefix("flushline-")
        .permissions(Permissions::from_mode(mode))
        .tempdir_in(parent)
}
