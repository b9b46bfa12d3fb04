//! Requests from an operator or the harness.

use std::ops::ControlFlow;

use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_namespace::value::decode_record;
use flushline_protocol::{
    AdminReply, AdminRequest, ConnectionId, InternalRecordCounts, LabelPage, Lsn, MAX_SCAN_RECORDS,
    ServerFault,
};
use flushline_store::{CacheMiss, ReadToken};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Replica;
use crate::host::Host;

/// A scan page ends after this many stored bytes, so that it fits in a frame.
const MAX_SCAN_BYTES: usize = 512 << 10;
const MAX_PAGE_LABELS: usize = 4096;

impl Replica {
    pub(crate) fn handle_admin_request(&mut self, connection: ConnectionId, request: AdminRequest) {
        let is_serving = self.is_serving();
        let refuse = |reason: &str| AdminReply::Refused(reason.into());
        let host = &mut self.host;
        let reply = match request {
            AdminRequest::GetStatus { with_details } => {
                AdminReply::Status(Box::new(self.get_status(with_details)))
            }
            AdminRequest::InjectFault(_) if !host.config.is_test => {
                refuse("this server was not started for testing")
            }
            AdminRequest::InjectFault(fault) => self.inject_fault(fault),
            AdminRequest::GetCounters => refuse("this driver has no counters"),
            _ if host.gate.outbox.is_frozen() => refuse("this replica is frozen"),
            AdminRequest::Scan { after, limit } => {
                let start = after
                    .map_or(Key::new(Table::Entry), |key| Key::for_record(&key).into_successor());
                let limit = limit.clamp(1, MAX_SCAN_RECORDS) as usize;
                return self
                    .scans
                    .run(host, Scan { connection, start, kind: ScanKind::Page { limit } });
            }
            AdminRequest::DigestInternalRecords => {
                let kind =
                    ScanKind::Digest { applied: None, digest: 0, counts: Default::default() };
                return self
                    .scans
                    .run(host, Scan { connection, start: Key::new(Table::NextNumber), kind });
            }
            AdminRequest::ReadLabels { after } => AdminReply::Labels(Box::new(LabelPage {
                process_id: host.config.node.seed,
                labels: host.node.iter_applied_labels(after).take(MAX_PAGE_LABELS).collect(),
                status: self.get_status(false),
            })),
            AdminRequest::TransferLeadership { to } => {
                match host.node.transfer_leadership(host.now, to) {
                    Ok(()) => AdminReply::Done,
                    Err(error) => refuse(&error.to_string()),
                }
            }
            AdminRequest::ChangeMembership(_) => refuse("the membership is fixed"),
            AdminRequest::EvictClient(client) => match &mut self.leader {
                Some(leader) if is_serving => {
                    return leader.handle_eviction_request(host, connection, client);
                }
                _ => refuse("this replica is not the serving leader"),
            },
        };
        self.host.gate.send_admin_reply(connection, reply);
    }

    fn inject_fault(&mut self, fault: ServerFault) -> AdminReply {
        let outbox = &mut self.host.gate.outbox;
        match fault {
            ServerFault::Freeze => outbox.freeze(None),
            ServerFault::Thaw => outbox.thaw(),
            ServerFault::ArmCrashPoints(crash_points) => {
                outbox.arm_crash_points(crash_points, None)
            }
            ServerFault::ArmTransactionCrashPoints { crash_points, participant } => {
                outbox.arm_crash_points(crash_points, Some(participant))
            }
            _ => return AdminReply::Refused("this driver does not implement the fault".into()),
        }
        AdminReply::Done
    }
}

struct Scan {
    connection: ConnectionId,
    start: Key,
    kind: ScanKind,
}

enum ScanKind {
    Page {
        limit: usize,
    },
    /// `digest` covers the records before `start`, as of `applied`.
    Digest {
        applied: Option<Lsn>,
        digest: u64,
        counts: InternalRecordCounts,
    },
}

/// The scans that wait for a block: at most one per admin connection.
#[derive(Default)]
pub struct Scans(Vec<(ReadToken, Scan)>);

impl Scans {
    pub fn resume(&mut self, host: &mut Host, loaded: ReadToken) {
        let resumed: Vec<_> = self.0.extract_if(.., |(token, _)| *token == loaded).collect();
        resumed.into_iter().for_each(|(_, scan)| self.run(host, scan));
    }

    /// Ends the scans whose read was abandoned because the store failed.
    pub fn retry_all(&mut self, host: &mut Host) {
        std::mem::take(&mut self.0).into_iter().for_each(|(_, scan)| self.run(host, scan));
    }

    fn run(&mut self, host: &mut Host, mut scan: Scan) {
        self.0.retain(|(_, parked)| parked.connection != scan.connection);
        let result = match &mut scan.kind {
            _ if !host.node.has_data() => {
                Ok(AdminReply::Refused("this replica is recovering or awaits a snapshot".into()))
            }
            ScanKind::Page { limit } => read_page(host, &scan.start, *limit),
            ScanKind::Digest { applied, digest, counts } => {
                extend_digest(host, &mut scan.start, applied, digest, counts)
            }
        };
        match result {
            Ok(reply) => host.gate.send_admin_reply(scan.connection, reply),
            Err(CacheMiss(token)) => self.0.push((token, scan)),
        }
    }
}

/// Continues after a cache miss, unless an entry was applied meanwhile.
fn extend_digest(
    host: &mut Host,
    start: &mut Key,
    digested_at: &mut Option<Lsn>,
    digest: &mut u64,
    counts: &mut InternalRecordCounts,
) -> Result<AdminReply, CacheMiss> {
    let applied = host.node.frontier().lsn;
    if digested_at.replace(applied) != Some(applied) {
        (*start, *digest, *counts) = (Key::new(Table::NextNumber), 0, Default::default());
    }
    host.node.store_mut().scan(&start.clone(), None, |key, value| {
        *digest = xxh3_64_with_seed(value, xxh3_64_with_seed(key, *digest));
        count_record(counts, key);
        *start = Key::from(key).into_successor();
        ControlFlow::Continue(())
    })?;
    Ok(AdminReply::Digest { applied, digest: *digest, counts: *counts })
}

fn count_record(counts: &mut InternalRecordCounts, key: &[u8]) {
    let is_in = |table: Table| key[0] == table as u8;
    // A session key without a slot marks an eviction.
    counts.reply_count += u64::from(is_in(Table::Session) && decode_integer(key, 1).is_ok());
    counts.handle_count += u64::from(is_in(Table::Handle));
    counts.prepare_count += u64::from(is_in(Table::Prepare));
    counts.decision_count += u64::from(is_in(Table::Decision));
}

/// Returns a short page at a cache miss, unless that page would be empty.
fn read_page(host: &mut Host, start: &Key, limit: usize) -> Result<AdminReply, CacheMiss> {
    let (mut records, mut byte_count, mut is_last, mut failure) = (Vec::new(), 0, true, None);
    let result = host.node.store_mut().scan(start, None, |key, value| {
        match decode_record(key, value) {
            Ok(Some(record)) if records.len() < limit && byte_count < MAX_SCAN_BYTES => {
                byte_count += key.len() + value.len();
                records.push(record);
                return ControlFlow::Continue(());
            }
            Ok(record) => is_last = record.is_none(),
            Err(error) => failure = Some(format!("{error} at key {key:02x?}")),
        }
        ControlFlow::Break(())
    });
    if let Some(reason) = failure {
        return Ok(AdminReply::Refused(reason));
    }
    if records.is_empty() {
        result?;
    }
    Ok(AdminReply::Records {
        applied: host.node.frontier().lsn,
        records,
        is_last: is_last && result.is_ok(),
    })
}
