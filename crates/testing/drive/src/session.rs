//! The host's end of the link to one server process.

use std::io;
use std::os::unix::net::UnixStream;

use flushline_disk::{AtomicUnit, IoCompletion};
use rustix::net::SendFlags;

use crate::channel::{Channel, decode_messages, send_file};
use crate::fast_path::{Greeting, RingEntry};
use crate::ring::{Delegation, Ring};
use crate::{Drive, DriveConfig};

pub struct Session {
    pub channel: Channel,
    pub ring: Ring,
}

impl Session {
    /// The ring starts without a lease.
    pub fn start(socket: UnixStream, config: DriveConfig, drive: &Drive) -> io::Result<Self> {
        let (ring, ring_file) = Ring::create()?;
        // If the process has already died, the next send detaches it.
        let _ = send_file(&socket, &ring_file);
        let image = drive.model().durable_image();
        let unit_bytes = config.atomic_unit.bytes();
        let written_sectors = drive.model().list_written_sectors();
        let changed_ranges: rangemap::RangeSet<u64> = written_sectors
            .map(|(sectors, _)| sectors.start * unit_bytes..sectors.end * unit_bytes)
            .chain(image.list_delta_ranges())
            // `CorruptSector` can damage sector 0 although it was never written.
            .chain(std::iter::once(0..AtomicUnit::Bytes4096.bytes()))
            .collect();
        let mut channel = Channel::new(socket);
        channel.queue_message(&Greeting {
            config,
            capacity_bytes: image.capacity_bytes(),
            base_path: image.base_path().map(Into::into),
            changed_ranges: changed_ranges.into_iter().collect(),
        });
        Ok(Self { channel, ring })
    }

    pub fn take_entries(&mut self) -> io::Result<Vec<RingEntry>> {
        let mut entries = Vec::new();
        decode_messages(&self.ring.take_bytes()?, |entry| entries.push(entry))?;
        Ok(entries)
    }

    pub fn send_completions(
        &mut self,
        completions: impl Iterator<Item = IoCompletion>,
    ) -> io::Result<()> {
        completions.for_each(|completion| self.channel.queue_message(&completion));
        self.channel.send_output(SendFlags::DONTWAIT)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.ring.set_delegation(Delegation::Nothing);
    }
}
