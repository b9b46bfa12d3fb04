//! Prepares the disks, and records the workload's writes, flushes and acknowledgements.
//!
//! The workload's output is drained before each flush or FUA write completes. So a line that was
//! printed before that completion precedes it in the trace, and a line that depends on it follows.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use flushline_disk::{BlockDevice, DiskModel, Image, IoCommand};
use flushline_disk_fuse::{ServedDisk, mount_disk};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{OptionalActions, tcgetattr, tcsetattr};

use crate::sandbox::Sandbox;
use crate::{Filesystem, InvalidTest, TestConfig};

/// Limits the writes and the output of a workload together, since both stay in memory.
const MAX_RECORDED_BYTES: usize = 4 << 30;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Event {
    pub disk: usize,
    /// A write or a flush. It completes before the next event.
    pub command: IoCommand,
    /// The length of the output before the completion.
    pub output_length: usize,
    /// Whether the write continues the previous one's system call, inside its last sector.
    is_continuation: bool,
}

impl Event {
    pub fn makes_writes_durable(&self) -> bool {
        !matches!(self.command, IoCommand::Write { fua: false, .. })
    }
}

pub struct Recording {
    pub initial_images: Vec<Image>,
    /// They end before the unmount.
    pub events: Vec<Event>,
    pub output: Vec<u8>,
    /// Whether `events` has a write besides those of the mounts.
    pub has_workload_writes: bool,
    /// The disks after the unmount.
    pub final_images: Vec<Image>,
}

impl Recording {
    /// Returns the complete lines among the first `output_length` bytes.
    pub fn get_acknowledgements(&self, output_length: usize) -> &[u8] {
        let end = self.output[..output_length].iter().rposition(|byte| *byte == b'\n');
        &self.output[..end.map_or(0, |index| index + 1)]
    }
}

struct Recorder {
    terminal: File,
    events: Vec<Event>,
    output: Vec<u8>,
    recorded_bytes: usize,
    is_finished: bool,
}

impl Recorder {
    fn new(terminal: File) -> Self {
        Self {
            terminal,
            events: Vec::new(),
            output: Vec::new(),
            recorded_bytes: 0,
            is_finished: false,
        }
    }

    fn drain_output(&mut self) {
        let (length, limit) =
            (self.output.len(), MAX_RECORDED_BYTES.saturating_sub(self.recorded_bytes));
        // It ends with `WouldBlock`, or with EIO once no process has the terminal open.
        let _ = (&self.terminal).take(limit as u64).read_to_end(&mut self.output);
        self.recorded_bytes += self.output.len() - length;
    }

    fn record_command(&mut self, disk: usize, command: &IoCommand, joined_sector: Option<&[u8]>) {
        if self.recorded_bytes >= MAX_RECORDED_BYTES {
            return;
        }
        if let Some(sector) = joined_sector {
            self.join_sector(disk, sector);
        }
        if let IoCommand::Write { data, .. } = command {
            self.recorded_bytes += data.len();
        }
        self.drain_output();
        self.events.push(Event {
            disk,
            command: command.clone(),
            output_length: self.output.len(),
            is_continuation: joined_sector.is_some(),
        });
    }

    /// Puts `sector` into each earlier request of the current system call that ended inside it.
    fn join_sector(&mut self, disk: usize, sector: &[u8]) {
        for event in self.events.iter_mut().rev().filter(|event| event.disk == disk) {
            let IoCommand::Write { data, .. } = &mut event.command else { break };
            *data = [&data[..data.len() - sector.len()], sector].concat().into();
            if !event.is_continuation || data.len() > sector.len() {
                break;
            }
        }
    }
}

pub fn record_workload(sandbox: &Sandbox) -> anyhow::Result<Recording> {
    let (config, initial_images) = (sandbox.config, prepare_images(sandbox)?);
    let (terminal, stdout) = open_terminal().context("cannot open a pseudo-terminal")?;
    let polled_terminal = terminal.try_clone()?;
    let recorder = Arc::new(Mutex::new(Recorder::new(terminal)));
    let (directory, mut sessions, mut disk_paths) =
        (sandbox.create_directory()?, Vec::new(), Vec::new());
    for (index, image) in initial_images.iter().enumerate() {
        let (mountpoint, recorder) = (directory.path().join(index.to_string()), recorder.clone());
        fs::create_dir(&mountpoint)?;
        let mut disk = ServedDisk::new(
            DiskModel::new(image.clone(), config.atomic_write_bytes),
            0,
            directory.path(),
        )?;
        disk.set_observer(move |command, joined_sector| {
            recorder.lock().record_command(index, command, joined_sector)
        });
        sessions.push(
            mount_disk(disk, &mountpoint)
                .context("cannot mount the simulated disk with FUSE")?
                .spawn()?,
        );
        disk_paths.push(mountpoint.join("disk"));
    }
    let script = build_workload_script(config)?;
    let mut command = sandbox.start_command(&script, &disk_paths, b"", Some(stdout))?;
    let mut mount_event_count = 0;
    let (outcome, event_count, output) = std::thread::scope(|scope| {
        scope.spawn(|| {
            let timeout = POLL_INTERVAL.try_into().expect("the interval is short");
            while !recorder.lock().is_finished {
                let _ = poll(&mut [PollFd::new(&polled_terminal, PollFlags::IN)], Some(&timeout));
                recorder.lock().drain_output();
            }
        });
        let outcome = command.run_after_mounts(config.workload_timeout_s, || {
            mount_event_count = recorder.lock().events.len()
        });
        let mut recorder = recorder.lock();
        recorder.drain_output();
        recorder.is_finished = true;
        (outcome, recorder.events.len(), recorder.output.clone())
    });
    drop((command, sessions));
    let mut recorder = recorder.lock();
    if recorder.recorded_bytes >= MAX_RECORDED_BYTES {
        return Err(InvalidTest(format!(
            "workload wrote and printed more than {MAX_RECORDED_BYTES} bytes"
        ))
        .into());
    }
    outcome?.require_success("workload")?;
    let (mut events, mut final_images) =
        (std::mem::take(&mut recorder.events), initial_images.clone());
    for event in &events {
        final_images[event.disk].execute_command(event.command.clone())?;
    }
    events.truncate(event_count);
    let has_workload_writes =
        events[mount_event_count..].iter().any(|event| event.command != IoCommand::Flush);
    Ok(Recording { initial_images, events, output, has_workload_writes, final_images })
}

/// Follows the workload with the writeback that the kernel would do within the next minute, because
/// a power loss can interrupt that too. The order is the kernel's: an `fsync` of the root directory
/// commits the journal, and only then `syncfs` writes the dirty pages.
fn build_workload_script(config: &TestConfig) -> anyhow::Result<String> {
    if config.filesystem == Filesystem::Raw {
        return Ok(config.workload.clone());
    }
    let workload = shlex::try_quote(&config.workload)?;
    let roots = if config.disks == 1 { "." } else { "disk*" };
    Ok(format!("sh -c {workload} || exit; sync {roots}; sync -f {roots}"))
}

/// Formats the disks and runs the setup command.
fn prepare_images(sandbox: &Sandbox) -> anyhow::Result<Vec<Image>> {
    let config = sandbox.config;
    let (_directory, paths) =
        sandbox.export_images(&vec![Image::new(config.size_mib << 20); config.disks as usize])?;
    let mkfs_arguments = match config.filesystem {
        // Without lazy initialization, the kernel writes nothing that the workload did not cause.
        Filesystem::Ext4 => Some("-q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0"),
        Filesystem::Xfs => Some("-q -s size=4096"),
        Filesystem::Raw => None,
    };
    for (arguments, path) in mkfs_arguments.into_iter().cycle().zip(&paths) {
        let program = format!("mkfs.{}", config.filesystem);
        let output = Command::new(&program)
            .args(arguments.split(' '))
            .args(&config.mkfs_options)
            .arg(path)
            .output();
        let output = output.with_context(|| format!("cannot run {program}"))?;
        if !output.status.success() {
            return Err(InvalidTest(format!(
                "{program} failed: {}",
                String::from_utf8_lossy(&output.stderr).trim()
            ))
            .into());
        }
    }
    if let Some(setup) = &config.setup {
        sandbox
            .start_command(setup, &paths, b"", None)?
            .run_to_exit(config.workload_timeout_s)?
            .require_success("setup")?;
    }
    paths.iter().map(|path| read_image(path, config.size_mib)).collect()
}

/// The image has no base file, so its crash records are self-contained.
fn read_image(path: &Path, size_mib: u64) -> anyhow::Result<Image> {
    const ZEROS: [u8; 1 << 14] = [0; _];
    let (file, mut buffer) = (File::options().read(true).write(true).open(path)?, ZEROS);
    let (length, mut image) = (file.metadata()?.len(), Image::new(size_mib << 20));
    if length > image.capacity_bytes() {
        let message =
            format!("setup extended a disk to {length} bytes, but size_mib is {size_mib}");
        return Err(InvalidTest(message).into());
    }
    // During `setup` a raw disk is a regular file, which `dd` and `>` truncate.
    file.set_len(image.capacity_bytes())?;
    for offset in (0..image.capacity_bytes()).step_by(buffer.len()) {
        file.read_exact_at(&mut buffer, offset)?;
        if buffer != ZEROS {
            image.write_at(offset, &buffer);
        }
    }
    Ok(image)
}

/// Returns the non-blocking master and the raw slave. Most programs flush each line to a terminal.
fn open_terminal() -> io::Result<(File, File)> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let master = openpt(flags)?;
    unlockpt(&master)?;
    let slave = ioctl_tiocgptpeer(&master, flags)?;
    let mut settings = tcgetattr(&slave)?;
    settings.make_raw();
    tcsetattr(&slave, OptionalActions::Now, &settings)?;
    rustix::io::ioctl_fionbio(&master, true)?;
    Ok((master.into(), slave.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_split_several_times_inside_a_sector_records_only_whole_sectors() {
        let mut recorder = Recorder::new(tempfile::tempfile().unwrap());
        // Sectors have 4 bytes. The second call, which writes "abcdef", arrives as 4 requests.
        let requests = [
            (0, "x...", false),
            (0, "a...", false),
            (0, "ab..", true),
            (0, "abcde...", true),
            (4, "ef..", true),
        ];
        let build_write =
            |offset, data: &'static str| IoCommand::Write { offset, data: data.into(), fua: false };
        for (offset, data, is_continuation) in requests {
            let joined_sector = is_continuation.then(|| &data.as_bytes()[..4]);
            recorder.record_command(0, &build_write(offset, data), joined_sector);
        }
        let expected = [(0, "x..."), (0, "abcd"), (0, "abcd"), (0, "abcdef.."), (4, "ef..")];
        assert_eq!(
            Vec::from_iter(recorder.events.into_iter().map(|event| event.command)),
            expected.map(|(offset, data)| build_write(offset, data))
        );
    }
}
