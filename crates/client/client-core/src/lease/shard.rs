//! The leases of one holder on one shard. `crates/testing/models/tests/leases/client.rs` models it.

use flushline_faults::Mutant;
use flushline_namespace::execute_call;
use flushline_protocol::{
    Call, LEASE_DURATION, LeaseGrant, LeaseObject, LeaseRecord, LeaseStamp, LogPosition, Operation,
    OperationResult, RequestId, Timestamp,
};

use super::opens::{OpenKey, Opens};
use super::records::{CacheView, Records};
use super::suspensions::Suspensions;

#[derive(Default)]
pub(super) struct ShardLeases {
    /// The latest stamp that `records` reflect.
    pub stamp: LeaseStamp,
    /// It trails `stamp` while an open that has lost its lease has no handle.
    pub acknowledged: LeaseStamp,
    pub expiry_time: Timestamp,
    pub position: LogPosition,
    pub records: Records,
    pub suspensions: Suspensions,
    pub opens: Opens,
    /// When a leader last had a reason to keep the holder's record, or `None` if it never had.
    pub record_time: Option<Timestamp>,
    /// Whether a request of this term could bring `Existence`, which keeps that record after a lapse.
    pub may_have_existence: bool,
    /// No hit asks for a renewal before this time.
    pub next_renewal_time: Timestamp,
    pub needs_renewal: bool,
    /// Whether the leader waits to learn of `stamp`.
    pub needs_acknowledgement: bool,
    /// The stamp in the latest request of the holder's own session, and how many of those are pending.
    pub reported: LeaseStamp,
    pub pending_report_count: u32,
}

impl ShardLeases {
    pub fn execute_call(
        &self,
        now: Timestamp,
        id: RequestId,
        call: &Call,
        buffer: &mut Vec<u8>,
    ) -> Option<OperationResult> {
        if now >= self.expiry_time {
            return None;
        }
        let Self { records, suspensions, .. } = self;
        if let Operation::Open { inode, .. } = call.operation
            && (!records.has_existence(inode)
                || suspensions.contains(|| LeaseObject::Existence(inode)))
        {
            return None;
        }
        let mut view = CacheView { records, suspensions, buffer, lacks_contents: false };
        let execution = execute_call(&mut view, id, call).ok()?;
        (!view.lacks_contents).then_some(execution.result)
    }

    /// Returns the number of records that it has read, or `None` if `grant` is outdated. Its stamp must not be
    /// later than the holder's.
    pub fn add_grant(&mut self, now: Timestamp, grant: &LeaseGrant) -> Option<usize> {
        let start_time = if Mutant::LeaseCountsFromReply.is_active() { now } else { grant.sent_at };
        // `suspensions` has forgotten the mutations that an older grant may precede.
        if grant.stamp < self.stamp && !Mutant::OvertakenGrantAccepted.is_active()
            || start_time + LEASE_DURATION <= now
        {
            return None;
        }
        self.expiry_time = self.expiry_time.max(start_time + LEASE_DURATION);
        self.position = self.position.max(grant.position);
        let (mut record_count, mut leased_contents) = (0, Vec::new());
        for record in grant.records.decode_records() {
            let Ok(record) = record else {
                // The rest may have had the changed names of a directory.
                self.records = Records::default();
                break;
            };
            record_count += 1;
            let is_inode_suspended = matches!(record, LeaseRecord::Inode { id, .. }
                if self.suspensions.contains(|| LeaseObject::Inode(id)));
            self.records.add_record(record, is_inode_suspended, &mut leased_contents, |object| {
                self.suspensions.accept_object(grant.request, grant.sent_at, &object)
            });
        }
        Some(record_count)
    }

    /// Ends the leases on `objects`, or all if the holder has missed `previous`. Returns the files whose
    /// handle must now be requested.
    pub fn apply_recall(
        &mut self,
        previous: LeaseStamp,
        stamp: LeaseStamp,
        objects: &[LeaseObject],
    ) -> Vec<OpenKey> {
        let mut files = Vec::new();
        if self.stamp < previous {
            files = self.end_leases();
        } else if self.stamp < stamp {
            for object in objects {
                self.records.remove_object(object);
                if let &LeaseObject::Existence(inode) = object {
                    files.extend(self.opens.end_lease(Some(inode)));
                }
            }
        }
        self.stamp = self.stamp.max(stamp);
        files
    }

    pub fn end_leases(&mut self) -> Vec<OpenKey> {
        (self.records, self.expiry_time) = Default::default();
        self.opens.end_lease(None)
    }

    /// Advances `acknowledged` if it may. Returns whether a request must now report it.
    pub fn update_acknowledgement(&mut self) -> bool {
        if !self.opens.are_protected() && !Mutant::AcknowledgementPrecedesHandle.is_active() {
            return false;
        }
        self.acknowledged = self.stamp;
        std::mem::take(&mut self.needs_acknowledgement)
            && (self.reported < self.stamp || self.pending_report_count == 0)
    }
}
