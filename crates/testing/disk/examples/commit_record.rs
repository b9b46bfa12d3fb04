//! Checks a two-write commit protocol against every crash state, with and without a flush between
//! the data and the record that commits it.
//!
//! `cargo run -p flushline-disk --example commit_record`

use std::error::Error;

use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, Image, IoCommand};

const RECORD: [u8; 512] = [1; 512];
const DATA: [u8; 1024] = [7; 1024];

fn main() -> Result<(), Box<dyn Error>> {
    for flushes_data in [false, true] {
        let mut disk = DiskModel::new(Image::new(1 << 20), AtomicUnit::Bytes512);
        disk.execute_command(IoCommand::Write { offset: 512, data: DATA[..].into(), fua: false })?;
        if flushes_data {
            disk.execute_command(IoCommand::Flush)?;
        }
        disk.execute_command(IoCommand::Write { offset: 0, data: RECORD[..].into(), fua: false })?;

        let crash = disk.power_off(1, 42, None)?;
        let mut corrupt_count = 0;
        for state in crash.window.enumerate_states() {
            let mut content = [0; 1536];
            crash.build_image(&state).read_at(0, &mut content)?;
            corrupt_count += usize::from(content[..512] == RECORD && content[512..] != DATA);
        }
        let state_count = crash.window.count_states();
        println!(
            "flush {flushes_data}: {corrupt_count} of {state_count} states commit missing data"
        );
    }
    Ok(())
}
