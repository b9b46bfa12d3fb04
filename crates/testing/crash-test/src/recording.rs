//! Prepares the disks, and records the workload's writes, flushes and acknowledgements.
//!
//! The workload's output is drained before each flush or FUA write completes. So a line that was
//! printed before that completion precedes it in the trace, and a line that depends on it follows.
//!
//! Asynchronous writes stay in flight for a while. The kernel then does not tell whether two of them that
//! meet inside a sector are one call, so such a workload is also tested with one command at a time.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use flushline_disk::{BlockDevice, DiskModel, Image, IoCommand};
use flushline_disk_fuse::{
    Continuation, DiskSession, ServedDisk, WriteHolder, WriteProgress, mount_disk,
};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

use crate::acknowledgements::normalize_output;
use crate::isolation::open_terminal;
use crate::sandbox::{Boot, Sandbox};
use crate::{CONCURRENT_IO_COMMAND, Filesystem, InvalidTest, TestConfig, compute_reboot_delay};

/// Limits the writes and the output of a workload together, since both stay in memory.
const MAX_RECORDED_BYTES: usize = 4 << 30;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a raw disk holds its first asynchronous writes.
const FIRST_RAW_WRITE_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// A write or a flush that completes before the next event.
    Execute(IoCommand),
    /// A write that stays in flight.
    Submit(IoCommand),
    /// All writes that are in flight on the disk complete.
    CompleteWrites,
}

impl Step {
    pub fn get_write(&self) -> Option<&IoCommand> {
        match self {
            Self::Execute(write @ IoCommand::Write { .. }) | Self::Submit(write) => Some(write),
            _ => None,
        }
    }
}

pub struct Event {
    pub disk: usize,
    pub step: Step,
    /// The length of the output before the completion.
    pub output_length: usize,
    /// Whether the power may fail just before the completion. That suffices for a command that makes
    /// writes durable, and is left out where the durable content of a disk is unknown.
    pub is_crash_point: bool,
}

pub struct Recording {
    pub initial_images: Vec<Image>,
    /// They end before the unmount.
    pub events: Vec<Event>,
    pub output: Vec<u8>,
    /// Whether `events` has a write besides those of the mounts.
    pub has_workload_writes: bool,
    /// The writes that were joined with the next one, but may have been calls of their own.
    pub ambiguous_write_count: usize,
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
    ambiguous_write_count: usize,
    is_finished: bool,
}

impl Recorder {
    fn new(terminal: File) -> Self {
        Self {
            terminal,
            events: Vec::new(),
            output: Vec::new(),
            recorded_bytes: 0,
            ambiguous_write_count: 0,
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

    fn record_command(
        &mut self,
        disk: usize,
        command: &IoCommand,
        continuation: Option<Continuation>,
    ) {
        if self.recorded_bytes >= MAX_RECORDED_BYTES {
            return;
        }
        if let IoCommand::Write { data, .. } = command {
            self.recorded_bytes += data.len();
        }
        self.drain_output();
        self.events.push(Event {
            disk,
            step: Step::Execute(command.clone()),
            output_length: self.output.len(),
            is_crash_point: !matches!(command, IoCommand::Write { fua: false, .. }),
        });
        if let Some(continuation) = continuation {
            self.remove_partial_sector(continuation);
        }
    }

    fn record_progress(&mut self, disk: usize, progress: WriteProgress) {
        let mut events = self.events.iter_mut().rev().filter(|event| event.disk == disk);
        if progress == WriteProgress::Held {
            if let Some(event) = events.next()
                && let Some(write) = event.step.get_write()
            {
                (event.step, event.is_crash_point) = (Step::Submit(write.clone()), false);
            }
            return;
        }
        let is_crash_point = events
            .take_while(|event| event.step != Step::CompleteWrites)
            .any(|event| matches!(event.step, Step::Submit(IoCommand::Write { fua: true, .. })));
        self.drain_output();
        let (step, output_length) = (Step::CompleteWrites, self.output.len());
        self.events.push(Event { disk, step, output_length, is_crash_point });
    }

    /// Removes the sector in which the last event begins from the previous write of its disk. So
    /// the sector is written whole, and none of its bytes earlier than the program wrote it.
    fn remove_partial_sector(&mut self, continuation: Continuation) {
        let (last, earlier) = self.events.split_last_mut().expect("the event has been recorded");
        let is_command =
            |event: &Event| event.disk == last.disk && event.step != Step::CompleteWrites;
        let Some(index) = earlier.iter().rposition(is_command) else { return };
        let (
            Step::Execute(IoCommand::Write { offset, data, fua })
            | Step::Submit(IoCommand::Write { offset, data, fua }),
            Step::Execute(IoCommand::Write { offset: sector_offset, .. }),
        ) = (&mut earlier[index].step, &last.step)
        else {
            return;
        };
        data.truncate((sector_offset - *offset) as usize);
        let (is_empty, fua) = (data.is_empty(), *fua);
        if continuation == Continuation::UnknownCall {
            self.ambiguous_write_count += 1;
            // After a whole FUA call its part of the sector is durable, and during a split one that
            // part never is. No state is certain to be reachable until the sector is complete.
            if fua {
                self.events[index + 1..].iter_mut().for_each(|event| event.is_crash_point = false);
            }
        }
        if is_empty {
            self.events.remove(index);
        }
    }
}

pub fn record_workload(
    config: &TestConfig,
    sandbox: &Sandbox,
    initial_images: Vec<Image>,
    is_concurrent: bool,
) -> anyhow::Result<Recording> {
    let (terminal, stdout) = open_terminal().context("cannot open a pseudo-terminal")?;
    let polled_terminal = terminal.try_clone()?;
    let recorder = Arc::new(Mutex::new(Recorder::new(terminal)));
    let (directory, mut sessions, mut disk_paths) =
        (sandbox.create_directory()?, Vec::new(), Vec::new());
    for (index, image) in initial_images.iter().enumerate() {
        let mountpoint = directory.path().join(index.to_string());
        sessions.push(
            serve_disk(config, (index, image), &recorder, is_concurrent, &mountpoint)?.spawn()?,
        );
        disk_paths.push(mountpoint.join("disk"));
    }
    let script = build_workload_script(config, is_concurrent)?;
    let mut command =
        sandbox.start_command(&script, Boot::Current, &disk_paths, b"", Some(stdout))?;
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
    let reboot_time = Instant::now() + compute_reboot_delay();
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
        if let Some(write) = event.step.get_write() {
            final_images[event.disk].execute_command(write.clone())?;
        }
    }
    events.truncate(event_count);
    let output = normalize_output(&output, events.iter_mut().map(|it| &mut it.output_length));
    std::thread::sleep(reboot_time.saturating_duration_since(Instant::now()));
    let has_workload_writes =
        events.iter().skip(mount_event_count).any(|event| event.step.get_write().is_some());
    let ambiguous_write_count = recorder.ambiguous_write_count;
    Ok(Recording {
        initial_images,
        events,
        output,
        has_workload_writes,
        ambiguous_write_count,
        final_images,
    })
}

/// Mounts disk `index` on the new directory `mountpoint`.
fn serve_disk(
    config: &TestConfig,
    (index, image): (usize, &Image),
    recorder: &Arc<Mutex<Recorder>>,
    is_concurrent: bool,
    mountpoint: &Path,
) -> anyhow::Result<DiskSession> {
    fs::create_dir(mountpoint)?;
    let model = DiskModel::new(image.clone(), config.atomic_write_bytes);
    let mut disk = ServedDisk::new(model, 0, mountpoint)?;
    if config.filesystem != Filesystem::Raw {
        disk.assume_loop_device();
    }
    let (command_recorder, progress_recorder) = (recorder.clone(), recorder.clone());
    disk.set_observer(move |command, continuation| {
        command_recorder.lock().record_command(index, command, continuation)
    });
    let record_progress = move |progress| progress_recorder.lock().record_progress(index, progress);
    let holder = is_concurrent.then(|| match config.filesystem {
        Filesystem::Raw => WriteHolder::start(FIRST_RAW_WRITE_DELAY, record_progress),
        _ => WriteHolder::start_for_loop_device(record_progress),
    });
    mount_disk(disk, holder.transpose()?, mountpoint)
        .context("cannot mount the simulated disk with FUSE")
}

/// Follows the workload with the writeback that the kernel would do within the next minute, because
/// a power loss can interrupt that too. The order is the kernel's: an `fsync` of the root directory
/// commits the journal, and only then `syncfs` writes the dirty pages.
fn build_workload_script(config: &TestConfig, is_concurrent: bool) -> anyhow::Result<String> {
    if config.filesystem == Filesystem::Raw {
        return Ok(config.workload.clone());
    }
    let workload = shlex::try_quote(&config.workload)?;
    let roots = if config.disks == 1 { "." } else { "disk*" };
    let preparation = match is_concurrent {
        true => {
            format!("for root in {roots}; do (cd $root && {CONCURRENT_IO_COMMAND}) || exit; done; ")
        }
        false => String::new(),
    };
    Ok(format!("{preparation}sh -c {workload} || exit; sync {roots}; sync -f {roots}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sectors have 4 bytes.
    fn build_write(offset: u64, data: &'static str, fua: bool) -> IoCommand {
        IoCommand::Write { offset, data: data.into(), fua }
    }

    #[test]
    fn a_call_split_several_times_inside_a_sector_records_only_whole_sectors() {
        let mut recorder = Recorder::new(tempfile::tempfile().unwrap());
        // The second call, which writes "abcdef", arrives as 4 requests.
        let requests = [
            (0, "x...", false),
            (0, "a...", false),
            (0, "ab..", true),
            (0, "abcde...", true),
            (4, "ef..", true),
        ];
        for (offset, data, is_continuation) in requests {
            let continuation = is_continuation.then_some(Continuation::SameCall);
            recorder.record_command(0, &build_write(offset, data, false), continuation);
        }
        let expected = [(0, "x..."), (0, "abcd"), (4, "ef..")];
        assert_eq!(
            Vec::from_iter(recorder.events.into_iter().map(|event| event.step)),
            expected.map(|(offset, data)| Step::Execute(build_write(offset, data, false)))
        );
        assert_eq!(recorder.ambiguous_write_count, 0);
    }

    /// VERDICT-1.
    #[test]
    fn a_continuation_moves_no_data_before_the_flush_of_another_disk() {
        let cases = [
            (Continuation::SameCall, false, [false, true, false]),
            (Continuation::SameCall, true, [true, true, true]),
            (Continuation::UnknownCall, false, [false, true, false]),
            (Continuation::UnknownCall, true, [true, false, false]),
        ];
        for (continuation, fua, expected_points) in cases {
            let mut recorder = Recorder::new(tempfile::tempfile().unwrap());
            recorder.record_command(0, &build_write(0, "abcde...", fua), None);
            recorder.record_command(1, &IoCommand::Flush, None);
            recorder.record_command(0, &build_write(4, "ef..", fua), Some(continuation));
            let (commands, points): (Vec<_>, Vec<_>) =
                recorder.events.into_iter().map(|event| (event.step, event.is_crash_point)).unzip();
            assert_eq!(
                commands,
                [build_write(0, "abcd", fua), IoCommand::Flush, build_write(4, "ef..", fua)]
                    .map(Step::Execute)
            );
            assert_eq!(points, expected_points);
            assert_eq!(
                recorder.ambiguous_write_count,
                usize::from(continuation == Continuation::UnknownCall)
            );
        }
    }
}
