//! The final scan. It runs beside the servers, and only the differences leave the machine.

use std::time::Duration;

use anyhow::{Context, bail};
use flushline_agent::{Machine, ManagedServer, run_in_parallel};
use flushline_campaign::IDLE_TIMEOUT;
use flushline_dataset::{Dataset, ScanDiff};
use flushline_history::{Event, RunDirectory, ScanEvent, Source, StreamWriter};
use flushline_protocol::{AdminReply, AdminRequest, MAX_SCAN_RECORDS};
use flushline_transport::{BlockingConnection, read_clock};

use super::TestExtension;

const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl TestExtension {
    pub fn scan_replicas(&self, machine: &Machine) -> anyhow::Result<()> {
        let dataset = self.build_dataset(machine);
        run_in_parallel(machine.list_servers(), |server| {
            scan_replica(&server, &dataset, &self.directory)
                .with_context(|| format!("cannot scan {}", server.replica))
        })?;
        Ok(())
    }
}

fn scan_replica(
    server: &ManagedServer,
    dataset: &Dataset,
    directory: &RunDirectory,
) -> anyhow::Result<()> {
    anyhow::ensure!(server.is_running(), "its process is not running");
    let mut stream = StreamWriter::open(directory, Source::Scan(server.replica))?;
    let mut write_result = Ok(());
    let mut record_event = |event| {
        if write_result.is_ok() {
            write_result = stream.append(read_clock(), &Event::Scan(event));
        }
    };
    let mut diff = ScanDiff::new(dataset, server.replica.shard);
    let mut connection = server.create_connection()?;
    let mut request = AdminRequest::DigestInternalRecords;
    connection.send_request(&request);
    match receive_accepted_reply(&mut connection, &request)? {
        AdminReply::Digest { applied, digest, counts } => {
            record_event(ScanEvent::InternalDigest { applied, digest });
            record_event(ScanEvent::InternalCounts(counts))
        }
        reply => bail!("expected a digest, received {reply:?}"),
    }
    request = AdminRequest::Scan { after: None, limit: MAX_SCAN_RECORDS };
    connection.send_request(&request);
    // The last page's LSN would hide that the replica applied a change after an earlier page.
    let mut first_applied = None;
    let applied = loop {
        let (applied, records, is_last) = match receive_accepted_reply(&mut connection, &request)? {
            AdminReply::Records { applied, records, is_last } => (applied, records, is_last),
            reply => bail!("expected records, received {reply:?}"),
        };
        let applied = *first_applied.get_or_insert(applied);
        if !is_last {
            // The server reads the next page while this one is compared.
            let after = Some(records.last().context("a page before the last is empty")?.to_key());
            request = AdminRequest::Scan { after, limit: MAX_SCAN_RECORDS };
            connection.send_request(&request);
        }
        diff.compare_page(records, &mut record_event);
        server.context.record_progress();
        if is_last {
            break applied;
        }
    };
    diff.finish(applied, &mut record_event);
    Ok(write_result.and_then(|()| stream.finish())?)
}

/// Receives the reply to `request`, which has been sent, and repeats the request while it is refused.
///
/// A scan may be the first to read a corrupted block. The replica then refuses it until it has
/// installed a snapshot. The shard is idle, so the scan resumes on the same records.
fn receive_accepted_reply(
    connection: &mut BlockingConnection,
    request: &AdminRequest,
) -> anyhow::Result<AdminReply> {
    let deadline = read_clock() + IDLE_TIMEOUT;
    loop {
        match connection.receive_reply(PAGE_TIMEOUT)? {
            AdminReply::Refused(_) if read_clock() < deadline => std::thread::sleep(RETRY_INTERVAL),
            reply => return Ok(reply),
        }
        connection.send_request(request);
    }
}
