//! The admin requests that read the applied state. Each works in bounded steps, keeps its progress
//! across cache misses and later entries, and ends with its connection.

use std::ops::ControlFlow;

use flushline_consensus::{Node, ScrubNumber};
use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::{Key, Table, count_internal_record, is_xattrs_key};
use flushline_namespace::overflow::RecordJoiner;
use flushline_namespace::value::decode_record;
use flushline_protocol::{
    AdminReply, ConnectionId, EntryLabel, InternalRecordCounts, KeyRange, MAX_SCAN_RECORDS,
    RecordKey, SalvageReply, SalvageRequest, StateDigest, Verification, codec,
};
use flushline_store::{
    CacheMiss, DiscardProgress, ReadToken, RecordDigest, Snapshot, Store, WriteBatchBuilder,
};

use crate::context::ReplicaContext;

/// A scan page ends after this many stored bytes, so that it fits in a frame.
const MAX_PAGE_BYTES: Limit<usize> = Limit::new(LimitName::ScanPageBytes, 512 << 10);
/// One step of a digest takes about 1 ms.
const MAX_DIGEST_STEP_BYTES: Limit<usize> = Limit::new(LimitName::DigestStepBytes, 256 << 10);

/// At most one per admin connection.
#[derive(Default)]
pub struct Scans(Vec<Scan>);

struct Scan {
    connection: ConnectionId,
    awaited_read: Option<ReadToken>,
    kind: ScanKind,
}

enum ScanKind {
    Page {
        start: Key,
        limit: usize,
    },
    Digest(DigestScan),
    Salvage(SalvageRequest),
    /// Outlives its requests, each of which gets the progress so far.
    Verification {
        scrub: ScrubNumber,
        initial_repaired_count: u64,
        scan: DigestScan,
    },
}

impl Scans {
    pub fn start_page(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        after: Option<RecordKey>,
        limit: u32,
    ) {
        let start = after.map_or(Key::new(Table::Entry), |key| Key::after_record(&key));
        let limit = limit.clamp(1, MAX_SCAN_RECORDS) as usize;
        self.run_step(context, connection, ScanKind::Page { start, limit });
    }

    pub fn start_internal_digest(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
    ) {
        let keys = KeyRange { start: Key::new(Table::NextNumber).to_vec(), ..KeyRange::default() };
        self.run_step(
            context,
            connection,
            ScanKind::Digest(DigestScan { keys, ..Default::default() }),
        );
    }

    pub fn start_salvage(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        request: SalvageRequest,
    ) {
        self.run_step(context, connection, ScanKind::Salvage(request));
    }

    pub fn poll_verification(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
    ) -> AdminReply {
        if !context.node.has_data() {
            return refuse_without_data();
        }
        let status = context.node.get_status().integrity;
        let index = self.0.iter().position(|scan| scan.connection == connection);
        let (scrub, initial_repaired_count, scan) =
            match index.map(|index| self.0.remove(index).kind) {
                Some(ScanKind::Verification { scrub, initial_repaired_count, scan }) => {
                    (scrub, initial_repaired_count, scan)
                }
                _ => (context.node.request_scrub(), status.repaired_count, DigestScan::default()),
            };
        let scrubbed_bytes =
            if context.node.has_finished_scrub(scrub) { 0 } else { status.scrubbed_bytes };
        let verification = Verification {
            progress_bytes: scrubbed_bytes + status.fetched_bytes + scan.visited_bytes,
            damaged_count: status.damaged_count,
            repaired_count: status.repaired_count - initial_repaired_count,
            result: scan.result,
        };
        if scan.result.is_none() {
            let kind = ScanKind::Verification { scrub, initial_repaired_count, scan };
            self.run_step(context, connection, kind);
        }
        AdminReply::Verification(verification)
    }

    pub fn handle_block_loaded(&mut self, context: &mut ReplicaContext, token: ReadToken) {
        let is_ready = |scan: &mut Scan| scan.awaited_read == Some(token);
        for scan in Vec::from_iter(self.0.extract_if(.., is_ready)) {
            self.run_step(context, scan.connection, scan.kind);
        }
    }

    /// Ends the scans whose connection has closed, or whose read was abandoned with the store.
    pub fn unwind_abandoned(
        &mut self,
        context: &mut ReplicaContext,
        is_closed: impl Fn(ConnectionId) -> bool,
    ) {
        for scan in std::mem::take(&mut self.0) {
            if !is_closed(scan.connection) {
                self.run_step(context, scan.connection, scan.kind);
            }
        }
    }

    fn run_step(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        mut kind: ScanKind,
    ) {
        self.0.retain(|scan| scan.connection != connection);
        let result = match &mut kind {
            ScanKind::Verification { .. } if !context.node.has_data() => return,
            _ if !context.node.has_data() => Ok(Some(refuse_without_data())),
            ScanKind::Page { start, limit } => {
                read_page(&mut context.node, start, *limit).map(Some)
            }
            ScanKind::Salvage(request) => run_salvage_step(&mut context.node, request).map(Some),
            ScanKind::Digest(scan) => {
                scan.run_step(context.node.store_mut()).map(|StateDigest { applied, digest }| {
                    Some(AdminReply::Digest { applied, digest, counts: scan.counts })
                })
            }
            ScanKind::Verification { scrub, scan, .. } => {
                let is_intact = context.node.has_finished_scrub(*scrub)
                    && context.node.store().get_integrity_status().damaged_count == 0;
                if is_intact {
                    scan.run_step(context.node.store_mut()).map(|_| None)
                } else {
                    Ok(None)
                }
            }
        };
        match result {
            Ok(Some(reply)) => context.gate.send_admin_reply(connection, reply),
            result => {
                let awaited_read = result.err().map(|CacheMiss(token)| token);
                self.0.push(Scan { connection, awaited_read, kind });
            }
        }
    }
}

fn run_salvage_step(node: &mut Node, request: &SalvageRequest) -> Result<AdminReply, CacheMiss> {
    let refuse = |reason: &str| AdminReply::Refused(reason.into());
    let store = node.store_mut();
    let result = match request {
        SalvageRequest::MarkLost(keys) => Ok(match store.mark_range_lost(keys) {
            Some(true) => AdminReply::Done,
            Some(false) => refuse("the mark is not durable yet"),
            None => AdminReply::Salvage(SalvageReply::NotLost),
        }),
        // The range was repaired meanwhile, so the entry could invalidate every good copy.
        SalvageRequest::Invalidate(invalidation)
            if !store.is_range_marked_lost(&invalidation.keys) =>
        {
            Ok(AdminReply::Salvage(SalvageReply::NotLost))
        }
        SalvageRequest::Invalidate(invalidation) => {
            raise_discard_watermark(node, &invalidation.keys);
            Ok(match node.propose_invalidation(invalidation) {
                Some(position) => AdminReply::Salvage(SalvageReply::Appended(position)),
                None => refuse("this replica does not lead, or its log is full"),
            })
        }
        SalvageRequest::ListDamage => Ok(AdminReply::Salvage(SalvageReply::Damage {
            applied: store.applied_position().lsn,
            ranges: store.list_damaged_ranges(),
        })),
        SalvageRequest::ReadSurvivors(keys) => {
            store.read_survivors(keys).map(SalvageReply::Survivors).map(AdminReply::Salvage)
        }
        SalvageRequest::ReadLoggedRecords(keys) => {
            Ok(AdminReply::Salvage(SalvageReply::Survivors(node.read_logged_records(keys))))
        }
        SalvageRequest::WatchWrites(ranges) => {
            Ok(AdminReply::Salvage(SalvageReply::WatchStarted(store.watch_writes(ranges.clone()))))
        }
        SalvageRequest::Discard { keys, replacements, watch_start } => store
            .run_discard_step(keys, replacements, *watch_start)
            .map(|progress| match progress {
                DiscardProgress::Running => refuse("more steps remain"),
                DiscardProgress::Finished => AdminReply::Done,
                DiscardProgress::WatchEnded => AdminReply::Salvage(SalvageReply::WatchEnded),
            }),
    };
    match result {
        Err(CacheMiss(ReadToken::REPAIR)) => Ok(refuse("this replica has found further damage")),
        result => result,
    }
}

/// If `keys` may include records that prevent a second execution, makes sessions refuse every mutation
/// that was sent before now and has no reply record. The leader's tasks may be waiting for `keys`.
fn raise_discard_watermark(node: &mut Node, keys: &KeyRange) {
    if keys.end.is_above(&Key::new(Table::Session)) && node.is_serving() && node.has_capacity() {
        let mut batch = WriteBatchBuilder::default();
        batch.put(&Key::new(Table::DiscardWatermark), &codec::encode(&node.next_position().lsn));
        node.propose(&codec::encode(&EntryLabel::Internal), &batch);
    }
}

fn refuse_without_data() -> AdminReply {
    AdminReply::Refused("this replica is recovering or awaits a snapshot".into())
}

/// Hashes a snapshot of `keys`. If that is damaged, it takes another after the repair.
#[derive(Default)]
struct DigestScan {
    keys: KeyRange,
    progress: Option<Box<(Snapshot, RecordDigest)>>,
    counts: InternalRecordCounts,
    visited_bytes: u64,
    result: Option<StateDigest>,
}

impl DigestScan {
    fn run_step(&mut self, store: &mut Store) -> Result<StateDigest, CacheMiss> {
        if let Some(result) = self.result {
            return Ok(result);
        }
        let (snapshot, digest) = &mut **self.progress.get_or_insert_with(|| {
            self.counts = InternalRecordCounts::default();
            Box::new((store.create_range_snapshot(self.keys.clone()), RecordDigest::default()))
        });
        let flow = store.visit_snapshot(snapshot, MAX_DIGEST_STEP_BYTES.get(), |key, value| {
            self.visited_bytes += (key.len() + value.len()) as u64;
            count_internal_record(&mut self.counts, key);
            digest.add_record(key, value)
        });
        let result = StateDigest { applied: snapshot.position().lsn, digest: digest.0 };
        if matches!(flow, Ok(ControlFlow::Continue(())) | Err(CacheMiss(ReadToken::REPAIR))) {
            self.progress = None;
        }
        match flow? {
            ControlFlow::Continue(()) => Ok(*self.result.insert(result)),
            ControlFlow::Break(()) => Err(store.request_next_round()),
        }
    }
}

/// Returns a short page at a cache miss, unless that page would be empty.
fn read_page(node: &mut Node, start: &Key, limit: usize) -> Result<AdminReply, CacheMiss> {
    let (mut records, mut byte_count, mut is_last, mut failure) = (Vec::new(), 0, true, None);
    let mut joiner = RecordJoiner::default();
    // The counters follow the namespace, so a later key completes every inode.
    let result = node.store_mut().scan(start, None, |key, value| {
        let completed = joiner.complete_record(Some((key, value)));
        match completed.map(|inode| records.extend(inode)).and_then(|()| decode_record(key, value))
        {
            Ok(None) if is_xattrs_key(key) => {
                byte_count += key.len() + value.len();
                return ControlFlow::Continue(());
            }
            Ok(Some(record)) if records.len() < limit && byte_count < MAX_PAGE_BYTES.get() => {
                byte_count += key.len() + value.len();
                records.extend(joiner.add_record(record));
                return ControlFlow::Continue(());
            }
            Ok(record) => is_last = record.is_none(),
            Err(error) => failure = Some(format!("{error} at key {key:02x?}")),
        }
        ControlFlow::Break(())
    });
    if let Some(reason) = failure {
        node.report_malformed_record()?;
        return Ok(AdminReply::Refused(reason));
    }
    if records.is_empty() {
        result?;
    }
    let applied = node.store().applied_position().lsn;
    Ok(AdminReply::Records { applied, records, is_last: is_last && result.is_ok() })
}
