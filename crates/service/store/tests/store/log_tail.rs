//! Damage at and beyond the end of the log.

use bytes::Bytes;
use flushline_disk::{BlockDevice, Image, IoCommand, IoCompletion, IoError};
use flushline_store::{BlockingStore, StoreError, StoreOutput};

use crate::fixture::{build_config, load_image, load_store, put_record};

/// LOSS-21: `durable` gets the superblock only from writes with FUA, as after a power loss.
#[test]
fn loss_of_any_reported_frame_is_detected_with_a_durable_watermark() {
    let config = build_config();
    let mut durable = load_image(1);
    let BlockingStore { mut store, mut device } = BlockingStore::new(durable.clone(), config);
    let (mut last_frame, mut report_count) = (0..0, 0);
    while report_count < 100 {
        store.advance();
        while let Some(output) = store.poll_output() {
            match output {
                StoreOutput::Io(request) => {
                    if let IoCommand::Write { offset, data, fua } = &request.command {
                        if *offset > 0 || *fua {
                            durable.write_at(*offset, data);
                        }
                        if (4096..4096 + config.log_bytes).contains(offset) {
                            last_frame = *offset..*offset + data.len() as u64;
                        }
                    }
                    let result = device.execute_command(request.command);
                    store.handle_completion(IoCompletion { id: request.id, result });
                }
                StoreOutput::Opened => put_record(&mut store, 0),
                StoreOutput::Flushed(state) => {
                    let mut image = durable.clone();
                    image.write_at(last_frame.end - 512, &[0; 512]);
                    match BlockingStore::open(image, config) {
                        Ok(recovered) => assert!(recovered.store.log().contains(state.last)),
                        Err(error) => assert!(matches!(error, StoreError::Corrupt { .. })),
                    }
                    report_count += 1;
                    put_record(&mut store, report_count);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn blocked_scrub_of_the_superblock_delays_no_required_watermark() {
    let mut store = BlockingStore::new(load_image(1), build_config());
    store.run_until_idle().unwrap();
    store.store.start_scrub();
    store.store.run_scrub_step();
    let Some(StoreOutput::Io(read)) = store.store.poll_output() else { panic!("no read") };
    assert!(matches!(read.command, IoCommand::DirectRead { offset: 0, .. }));
    put_record(&mut store.store, 1);
    store.run_until_idle().unwrap();
    assert_eq!(store.store.flushed_state().last, store.store.log().last_position());
}

struct DeviceWithBadSector {
    image: Image,
    bad_offset: u64,
}

impl BlockDevice for DeviceWithBadSector {
    fn capacity_bytes(&self) -> u64 {
        self.image.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        if let IoCommand::Read { offset, length } = command
            && (offset..offset + u64::from(length)).contains(&self.bad_offset)
        {
            return Err(std::io::Error::other("unreadable sector").into());
        }
        self.image.execute_command(command)
    }
}

/// HANG-30
#[test]
fn unreadable_sector_is_corruption_only_if_it_can_hold_a_frame() {
    let mut store = load_store(1);
    (1..10).for_each(|key| put_record(&mut store.store, key));
    store.run_until_idle().unwrap();
    let mut prefix = vec![0; 64 << 10];
    store.device.read_at(0, &mut prefix).unwrap();
    let end_offset = prefix.iter().rposition(|byte| *byte != 0).unwrap() as u64;
    for bad_offset in (4096..64 << 10).step_by(512) {
        let device = DeviceWithBadSector { image: store.device.clone(), bad_offset };
        match BlockingStore::open(device, build_config()) {
            Ok(recovered) => {
                assert!(bad_offset > end_offset, "offset {bad_offset} is within the log");
                assert_eq!(recovered.store.log().iter().count(), 9);
            }
            Err(error) => assert!(bad_offset < end_offset + 128, "offset {bad_offset}: {error}"),
        }
    }
}
