//! The instants of a recording at which the power may fail, and the states of each.
//!
//! Writes only add states until a flush or an FUA write completes. So it suffices to cut the power
//! just before each such completion, and after the last event. All disks share each cut.

use anyhow::ensure;
use flushline_checker::crash::{Trace, Verifier};
use flushline_disk::{BlockDevice, CommandId, DiskModel, Image, IoCommand, State, Window};

use crate::TestConfig;
use crate::recording::{Event, Recording, Step};

pub struct CrashedDisk {
    pub model: DiskModel,
    pub window: Window,
    verifier: Verifier,
}

pub struct CrashPoint<'a> {
    /// From 0, in the order of the trace.
    pub index: usize,
    pub disks: Vec<CrashedDisk>,
    pub acknowledged: &'a [u8],
    /// The disk whose command completes next, and its model after that completion.
    successor: Option<(usize, DiskModel)>,
}

impl CrashPoint<'_> {
    /// `states` has one element for each disk. Fails unless the checker finds them reachable.
    pub fn build_images(&self, states: &[State]) -> anyhow::Result<Vec<Image>> {
        let images = self.disks.iter().zip(states).map(|(disk, state)| {
            let versions = disk.window.list_versions(state, disk.model.list_written_sectors());
            let result = disk.verifier.verify_state(versions.map(|(sector, id)| (sector, id.0)));
            result.map_err(|reason| {
                anyhow::anyhow!("the sampler chose an unreachable state: {reason}")
            })?;
            Ok(disk.model.build_image(&disk.window, state))
        });
        images.collect()
    }

    /// Whether the next point can leave `images` too, and so pairs them with more acknowledgements.
    pub fn is_reachable_later(&self, images: &[Image]) -> anyhow::Result<bool> {
        let Some((index, model)) = &self.successor else { return Ok(false) };
        let (later_window, unit_bytes) = (model.build_window(), model.atomic_unit().bytes());
        for sector in self.disks[*index].window.dirty_sectors() {
            let read_sector = |image: &Image| {
                image.clone().execute_command(IoCommand::Read {
                    offset: sector * unit_bytes,
                    length: unit_bytes as u32,
                })
            };
            // A write in flight keeps a sector dirty although an earlier version has become durable.
            let durable_data = read_sector(model.durable_image())?;
            let is_unaffected = later_window.dirty_sectors().binary_search(sector).is_ok()
                && durable_data == read_sector(self.disks[*index].model.durable_image())?;
            if !is_unaffected && read_sector(&images[*index])? != durable_data {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Replays a recording through the disk model and, independently, through the checker's.
pub struct Replayer<'a> {
    recording: &'a Recording,
    events: std::slice::Iter<'a, Event>,
    disks: Vec<(DiskModel, Trace)>,
    /// For each disk.
    writes_in_flight: Vec<Vec<CommandId>>,
    next_index: usize,
}

impl<'a> Replayer<'a> {
    pub fn new(config: &TestConfig, recording: &'a Recording) -> Self {
        let disks = recording.initial_images.iter().map(|image| {
            (DiskModel::new(image.clone(), config.atomic_write_bytes), Trace::default())
        });
        let (events, writes_in_flight) = (recording.events.iter(), vec![Vec::new(); disks.len()]);
        Self { recording, events, disks: disks.collect(), writes_in_flight, next_index: 0 }
    }

    pub fn count_points(recording: &Recording) -> usize {
        recording.events.iter().filter(|event| event.is_crash_point).count() + 1
    }

    /// Returns the index of the first point that has every acknowledgement.
    pub fn find_fully_acknowledged_point(recording: &Recording) -> usize {
        let length = recording.get_acknowledgements(recording.output.len()).len();
        let events = recording.events.iter().take_while(|event| event.output_length < length);
        events.filter(|event| event.is_crash_point).count()
    }

    /// `index` must exceed that of the previous call.
    pub fn advance_to_point(&mut self, index: usize) -> anyhow::Result<CrashPoint<'a>> {
        while let Some(event) = self.events.next() {
            let completed_ids = match &event.step {
                Step::Execute(command) => vec![self.submit_command(event.disk, command)?],
                Step::Submit(write) => {
                    let id = self.submit_command(event.disk, write)?;
                    self.writes_in_flight[event.disk].push(id);
                    Vec::new()
                }
                Step::CompleteWrites => std::mem::take(&mut self.writes_in_flight[event.disk]),
            };
            let is_selected = event.is_crash_point && self.next_index == index;
            let point = is_selected.then(|| self.build_point(event.output_length));
            self.next_index += usize::from(event.is_crash_point);
            let (model, trace) = &mut self.disks[event.disk];
            for id in completed_ids {
                model.complete(id)?;
                trace.complete_command(id.0, true)?;
            }
            if let Some(point) = point {
                return Ok(CrashPoint { successor: Some((event.disk, model.clone())), ..point });
            }
        }
        ensure!(self.next_index == index, "the trace has no crash point {index}");
        Ok(self.build_point(self.recording.output.len()))
    }

    fn submit_command(&mut self, disk: usize, command: &IoCommand) -> anyhow::Result<CommandId> {
        let (model, trace) = &mut self.disks[disk];
        let (id, unit_bytes) = (model.submit(command.clone())?, model.atomic_unit().bytes());
        match command {
            IoCommand::Write { offset, data, fua } => trace.submit_write(
                id.0,
                offset / unit_bytes,
                data.len() as u64 / unit_bytes,
                *fua,
            )?,
            _ => trace.submit_flush(id.0)?,
        }
        Ok(id)
    }

    fn build_point(&self, output_length: usize) -> CrashPoint<'a> {
        let disks = self.disks.iter().map(|(model, trace)| CrashedDisk {
            model: model.clone(),
            window: model.build_window(),
            verifier: trace.build_verifier(),
        });
        CrashPoint {
            index: self.next_index,
            disks: disks.collect(),
            acknowledged: self.recording.get_acknowledgements(output_length),
            successor: None,
        }
    }
}
