//! The final scan. It runs beside the servers, and only the differences leave the machine.
//!
//! Each replica checkpoints its applied state. All cores then read that checkpoint from the replica's
//! disk, section by section. A section that cannot be read there, because it is damaged or has been
//! compacted meanwhile, is requested from the server instead.

use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use flushline_agent::{Machine, ManagedServer, run_in_parallel};
use flushline_campaign::IDLE_TIMEOUT;
use flushline_dataset::{Dataset, SECTION_RECORD_COUNT, ScanDiff, Section};
use flushline_disk::{AtomicUnit, BlockDevice, FileDevice, Image, IoCommand, IoError};
use flushline_history::{Event, ScanEvent, Source, StreamWriter};
use flushline_protocol::{AdminReply, AdminRequest, Lsn, MAX_SCAN_RECORDS};
use flushline_store::CheckpointReader;
use flushline_transport::{BlockingConnection, read_clock};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::TestExtension;
use super::base_image::is_base_unmodified;

type DiskReader = Box<dyn Fn(IoCommand) -> Result<Bytes, IoError> + Sync>;

/// A replica whose disk is full may be unable to checkpoint.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A digest cannot show a fault of the encoder, so one section in this many is always decoded.
const DECODED_SECTION_INTERVAL: usize = 32;

impl TestExtension {
    pub fn scan_replicas(&self, machine: &Machine) -> anyhow::Result<()> {
        let dataset = self.build_dataset(machine);
        let mut servers = machine.list_servers();
        let topology = &machine.context.get_state().topology;
        servers.retain(|server| !topology.is_removed(server.replica) && !server.is_witness());
        run_in_parallel(servers, |server| {
            self.scan_replica(&server, &dataset)
                .with_context(|| format!("cannot scan {}", server.replica))
        })?;
        Ok(())
    }

    fn scan_replica(&self, server: &ManagedServer, dataset: &Dataset) -> anyhow::Result<()> {
        anyhow::ensure!(server.is_running(), "its process is not running");
        let stream = Mutex::new(StreamWriter::open(&self.directory, Source::Scan(server.replica))?);
        let record_events = |events: Vec<ScanEvent>| {
            let mut stream = stream.lock();
            events
                .into_iter()
                .try_for_each(|event| stream.append(read_clock(), &Event::Scan(event)))
        };
        let mut connection = server.create_connection()?;
        // The LSN of a later reply would hide that the replica applied a change during the scan.
        let reply = call_until_accepted(&mut connection, &AdminRequest::DigestInternalRecords)?;
        let AdminReply::Digest { applied, digest, counts } = reply else {
            bail!("expected a digest, received {reply:?}")
        };
        record_events(vec![
            ScanEvent::InternalDigest { applied, digest },
            ScanEvent::InternalCounts(counts),
        ])?;
        call_until_accepted(&mut connection, &AdminRequest::Checkpoint)?;
        let checkpoint = self.open_checkpoint(server, applied)?;

        let connection = Mutex::new(connection);
        let sections = dataset.list_sections(server.replica.shard, SECTION_RECORD_COUNT);
        let digests =
            self.section_digests.lock().get(&server.replica.shard).cloned().unwrap_or_default();
        let record_counts = sections.enumerate().par_bridge().map(|(index, section)| {
            let is_decoded = index.is_multiple_of(DECODED_SECTION_INTERVAL);
            let digest = digests.get(index).copied().filter(|_| !is_decoded);
            let stored = checkpoint.as_ref().and_then(|checkpoint| {
                let result = section.compare_checkpoint(checkpoint, digest);
                result
                    .inspect_err(
                        |error| tracing::info!(%error, "a section is scanned on its server"),
                    )
                    .ok()
            });
            let (events, record_count) = match stored {
                Some(difference) => difference,
                None => compare_served_section(&mut connection.lock(), &section)?,
            };
            record_events(events)?;
            server.context.record_progress();
            Ok(record_count)
        });
        let record_count = record_counts.sum::<anyhow::Result<u64>>()?;
        record_events(vec![ScanEvent::Finished { applied, record_count }])?;
        Ok(stream.into_inner().finish()?)
    }

    /// Waits for a durable checkpoint that includes `applied`. Returns `None` after a timeout.
    fn open_checkpoint(
        &self,
        server: &ManagedServer,
        applied: Lsn,
    ) -> anyhow::Result<Option<CheckpointReader<DiskReader>>> {
        let deadline = read_clock() + CHECKPOINT_TIMEOUT;
        while read_clock() < deadline {
            let model =
                self.get_drive(server.replica).ok().map(|drive| drive.clone_model()).transpose()?;
            let image = model.map(|model| model.durable_image().clone());
            let disk_reader: DiskReader = if let Some(image) = &image {
                create_image_reader(image.clone(), self.config.has_cold_cache)?
            } else {
                let file = FileDevice::open_read_only(&server.disk_path())?;
                Box::new(move |command| file.execute_shared(command))
            };
            match CheckpointReader::open(disk_reader, server.context.config.store.sector_bytes) {
                Ok(checkpoint) if checkpoint.position().lsn >= applied => {
                    // A replaced disk has another base, or none.
                    let base_path = self.directory.base_image_path(server.replica.shard);
                    let image = image.filter(|image| {
                        image.base_path() == Some(&base_path) && is_base_unmodified(&base_path)
                    });
                    let is_unchanged = move |offset, length: u32| {
                        image
                            .as_ref()
                            .is_some_and(|image| image.is_unchanged(offset, length as usize))
                    };
                    return Ok(Some(checkpoint.with_unchanged_test(Box::new(is_unchanged))));
                }
                _ => std::thread::sleep(CHECKPOINT_POLL_INTERVAL),
            }
        }
        tracing::warn!(replica = %server.replica, %applied, "no checkpoint is readable, so the server is scanned");
        Ok(None)
    }
}

/// A cold base is read directly. Filling the page cache with it would take more CPU time than the scan.
fn create_image_reader(image: Image, is_cold: bool) -> std::io::Result<DiskReader> {
    let base = image.base_path().filter(|_| is_cold).map(FileDevice::open_read_only).transpose()?;
    Ok(Box::new(move |command| {
        command.validate(AtomicUnit::Bytes512, image.capacity_bytes())?;
        match (&base, command) {
            (Some(base), IoCommand::Read { offset, length })
                if image.is_unchanged(offset, length as usize) =>
            {
                base.execute_shared(IoCommand::DirectRead { offset, length })
            }
            (_, command) => image.clone().execute_command(command),
        }
    }))
}

fn compare_served_section(
    connection: &mut BlockingConnection,
    section: &Section,
) -> anyhow::Result<(Vec<ScanEvent>, u64)> {
    let (mut diff, mut events) = (ScanDiff::for_section(section), Vec::new());
    let (mut after, mut is_finished) = (section.after.clone(), false);
    while !is_finished {
        let reply = call_until_accepted(
            connection,
            &AdminRequest::Scan { after, limit: MAX_SCAN_RECORDS },
        )?;
        let AdminReply::Records { mut records, is_last, .. } = reply else {
            bail!("expected records, received {reply:?}")
        };
        anyhow::ensure!(is_last || !records.is_empty(), "a page before the last is empty");
        after = records.last().map(|record| record.to_key());
        is_finished = is_last || section.last.is_some() && after >= section.last;
        records.retain(|record| section.last.as_ref().is_none_or(|last| record.to_key() <= *last));
        diff.compare_page(records, |event| events.push(event));
    }
    let record_count = diff.emit_remainder(|event| events.push(event));
    Ok((events, record_count))
}

/// A scan may be the first to read a damaged block. The replica then refuses it until it has
/// repaired that block. The shard is idle, so the scan resumes on the same records.
fn call_until_accepted(
    connection: &mut BlockingConnection,
    request: &AdminRequest,
) -> anyhow::Result<AdminReply> {
    let deadline = read_clock() + IDLE_TIMEOUT;
    loop {
        connection.send_request(request);
        match connection.receive_reply(PAGE_TIMEOUT)? {
            AdminReply::Refused(_) if read_clock() < deadline => std::thread::sleep(RETRY_INTERVAL),
            reply => return Ok(reply),
        }
    }
}
