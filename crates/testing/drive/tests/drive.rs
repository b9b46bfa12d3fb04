//! The timed drive and its faults, on virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_checker::crash::Trace;
use flushline_disk::{AtomicUnit, BlockDevice, Image, IoCommand, IoId, IoRequest, Strategy};
use flushline_drive::{Drive, DriveConfig, DriveFault, Latency};
use flushline_history::DiskEvent;
use flushline_protocol::Timestamp;
use flushline_random::Random;

struct Fixture {
    drive: Drive,
    now: Timestamp,
}

impl Fixture {
    fn new() -> Self {
        let config = DriveConfig {
            atomic_unit: AtomicUnit::Bytes512,
            flush_latency: Latency::from_millis(1.0, 8.0),
            transfer_latency: Latency::from_millis(0.1, 1.0),
            seed: 1,
        };
        Self { drive: Drive::new(config, Image::new(1 << 20)), now: Timestamp(0) }
    }

    fn submit_command(&mut self, command: IoCommand) {
        self.now.0 += 1;
        self.drive.submit(self.now, IoRequest { id: IoId(self.now.0), command });
    }

    /// Returns whether each command that completes within a second succeeds.
    fn collect_results(&mut self) -> Vec<bool> {
        self.now = self.now + Duration::from_secs(1);
        self.drive.advance(self.now);
        std::iter::from_fn(|| Some(self.drive.poll_completion()?.result.is_ok())).collect()
    }

    fn execute_command(&mut self, command: IoCommand) -> Vec<bool> {
        self.submit_command(command);
        self.collect_results()
    }

    fn apply_fault(&mut self, fault: DriveFault) -> Vec<bool> {
        self.drive.apply_fault(fault).unwrap();
        self.collect_results()
    }

    fn cycle_power(&mut self, seed: u64, strategy: Option<Strategy>) {
        self.drive.power_off(seed, seed, strategy).unwrap();
        assert!(self.execute_command(build_write(0, 1, 99)).is_empty());
        self.drive.power_on();
    }

    fn read_sector(&self, sector: u64) -> u8 {
        let command = IoCommand::Read { offset: sector * 512, length: 512 };
        self.drive.model().clone().execute_command(command).unwrap()[0]
    }
}

fn build_write(sector: u64, sector_count: usize, value: u8) -> IoCommand {
    IoCommand::Write {
        offset: sector * 512,
        data: vec![value; sector_count * 512].into(),
        fua: false,
    }
}

#[test]
fn latency_has_the_configured_median_and_p99() {
    let (latency, mut random) = (Latency::from_millis(1.0, 8.0), Random::new(1));
    let mut samples: Vec<_> = (0..100_000).map(|_| latency.sample_duration(&mut random)).collect();
    samples.sort_unstable();
    assert!((970..1030).contains(&samples[50_000].as_micros()));
    assert!((7600..8400).contains(&samples[99_000].as_micros()));
}

#[test]
fn stalled_flush_lets_writes_complete_and_never_covers_them() {
    let mut fixture = Fixture::new();
    fixture.apply_fault(DriveFault::StallFlushes);
    fixture.execute_command(build_write(0, 1, 1));
    assert!(fixture.execute_command(IoCommand::Flush).is_empty());
    assert_eq!(fixture.execute_command(build_write(0, 1, 2)), [true]);
    assert_eq!(fixture.drive.next_deadline(), None);
    assert_eq!(fixture.apply_fault(DriveFault::ResumeFlushes), [true]);
    fixture.cycle_power(1, Some(Strategy::LoseAll));
    assert_eq!(fixture.read_sector(0), 1);
}

#[test]
fn withholding_starts_at_the_threshold_and_ends_with_the_power() {
    let mut fixture = Fixture::new();
    fixture.apply_fault(DriveFault::WithholdCompletions { min_pending_write_count: 2 });
    assert_eq!(fixture.execute_command(build_write(0, 1, 1)), [true]);
    fixture.submit_command(IoCommand::Flush);
    assert!(!fixture.drive.get_status().is_withholding);
    assert!(fixture.execute_command(build_write(1, 1, 1)).is_empty());
    assert!(fixture.drive.get_status().is_withholding);
    assert_eq!(fixture.drive.get_status().pending_write_count, 2);
    fixture.cycle_power(1, None);
    fixture.submit_command(build_write(0, 1, 1));
    assert_eq!(fixture.execute_command(build_write(1, 1, 1)), [true, true]);
}

#[test]
fn failed_commands_make_nothing_durable() {
    let mut fixture = Fixture::new();
    fixture.apply_fault(DriveFault::SetFull(true));
    assert_eq!(fixture.execute_command(build_write(0, 1, 1)), [false]);
    assert_eq!(fixture.execute_command(IoCommand::Flush), [true]);
    fixture.apply_fault(DriveFault::SetFull(false));
    fixture.apply_fault(DriveFault::FailNextFlush);
    assert_eq!(fixture.execute_command(build_write(1, 1, 1)), [true]);
    assert_eq!(fixture.execute_command(IoCommand::Flush), [false]);
    fixture.cycle_power(1, Some(Strategy::LoseAll));
    assert_eq!([0, 1].map(|sector| fixture.read_sector(sector)), [0, 0]);
}

#[test]
fn killed_process_leaves_readable_but_volatile_writes() {
    let mut fixture = Fixture::new();
    fixture.execute_command(build_write(0, 1, 1));
    fixture.submit_command(IoCommand::Flush);
    fixture.submit_command(build_write(1, 1, 2));
    fixture.drive.fence_process();
    assert!(fixture.collect_results().is_empty());
    assert_eq!([0, 1].map(|sector| fixture.read_sector(sector)), [1, 2]);
    fixture.cycle_power(1, Some(Strategy::LoseAll));
    assert_eq!([0, 1].map(|sector| fixture.read_sector(sector)), [0, 0]);
}

#[test]
fn labelled_faults_change_the_content_and_are_reported() {
    let mut fixture = Fixture::new();
    for value in [1, 2] {
        fixture.apply_fault(DriveFault::SaveImage);
        fixture.execute_command(build_write(5, 1, value));
        fixture.execute_command(IoCommand::Flush);
    }
    for (fault, expected_value, expected_event) in [
        (DriveFault::CorruptSector { seed: 1 }, !2, DiskEvent::Corrupted { sector: 5 }),
        (DriveFault::Erase, 0, DiskEvent::Replaced),
        (DriveFault::RestoreSavedImage, 1, DiskEvent::Replaced),
    ] {
        fixture.apply_fault(fault);
        assert_eq!(fixture.read_sector(5), expected_value);
        assert_eq!(std::iter::from_fn(|| fixture.drive.poll_event()).last(), Some(expected_event));
    }
}

#[test]
fn events_of_consecutive_crashes_pass_the_independent_verifier() {
    let (mut fixture, mut random) = (Fixture::new(), Random::new(1));
    for step in 0..50_000 {
        match random.sample_below(100) {
            0..2 => fixture.cycle_power(step, None),
            2 => fixture.drive.fence_process(),
            3 => fixture.drive.apply_fault(DriveFault::FailNextFlush).unwrap(),
            4..8 => fixture.drive.apply_fault(DriveFault::SetFull(step % 4 == 0)).unwrap(),
            8..25 => fixture.submit_command(IoCommand::Flush),
            _ => fixture.submit_command(build_write(
                110 + random.sample_below(30),
                1 + random.sample_index(4),
                step as u8,
            )),
        }
        fixture.now = fixture.now + Duration::from_micros(100);
        fixture.drive.advance(fixture.now);
    }
    let (mut trace, mut checksums, mut crash_count) = (Trace::default(), BTreeMap::new(), 0);
    checksums.extend((0..200).map(|sector| ((sector, 0), crc32c::crc32c(&[0; 512]))));
    while let Some(event) = fixture.drive.poll_event() {
        match event {
            DiskEvent::WriteSubmitted { id, sector, checksums: written, fua, .. } => {
                trace.submit_write(id, sector, written.len() as u64, fua).unwrap();
                checksums.extend((sector..).map(|sector| (sector, id)).zip(written));
            }
            DiskEvent::FlushSubmitted { id } => trace.submit_flush(id).unwrap(),
            DiskEvent::Completed { id, is_success } => {
                trace.complete_command(id, is_success).unwrap()
            }
            DiskEvent::PowerLost { sectors, .. } => {
                let versions = sectors.iter().map(|state| (state.sector, state.write_id));
                std::mem::take(&mut trace).build_verifier().verify_state(versions).unwrap();
                for state in sectors {
                    assert_eq!(state.checksum, checksums[&(state.sector, state.write_id)]);
                    assert_eq!(
                        state.initial_checksum,
                        (state.write_id == 0).then_some(state.checksum)
                    );
                    checksums.insert((state.sector, 0), state.checksum);
                }
                crash_count += 1;
            }
            other => panic!("unexpected {other:?}"),
        }
    }
    assert!(crash_count > 500);
}
