//! The admin connection to each replica, which carries one request at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_protocol::{AdminRequest, BackupRequest, ReplicaId, Timestamp};

use super::Output;

/// That of a cut or a read doubles each time that it expires, so that a slow disk or link works.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(16);
/// The delay before a replica that refused or failed gets its next request.
const RETRY_DELAY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Links {
    pub now: Timestamp,
    pub outputs: VecDeque<Output>,
    links: BTreeMap<ReplicaId, Link>,
}

#[derive(Default)]
struct Link {
    pending: Option<PendingRequest>,
    /// Requests that only end something before its timeout. Each is sent once.
    cleanups: VecDeque<BackupRequest>,
    retry_time: Timestamp,
    has_answered: bool,
    timeout: Duration,
}

struct PendingRequest {
    deadline: Timestamp,
    needs_disk: bool,
    is_awaited: bool,
}

impl Links {
    pub fn is_ready(&self, replica: ReplicaId) -> bool {
        let link = self.links.get(&replica);
        link.is_none_or(|link| link.pending.is_none() && self.now >= link.retry_time)
    }

    /// Whether the last finished request to `replica` got a reply.
    pub fn has_answered(&self, replica: ReplicaId) -> bool {
        self.links.get(&replica).is_some_and(|link| link.has_answered)
    }

    pub fn has_pending_requests(&self) -> bool {
        self.links.values().any(|link| link.pending.is_some())
    }

    /// The link must have no pending request.
    pub fn send_request(&mut self, to: ReplicaId, request: AdminRequest) {
        self.start_request(to, request, true);
    }

    pub fn queue_cleanup(&mut self, to: ReplicaId, request: BackupRequest) {
        let link = self.links.entry(to).or_default();
        if link.pending.is_some() {
            link.cleanups.push_back(request);
        } else {
            self.start_request(to, AdminRequest::Backup(request), false);
        }
    }

    fn start_request(&mut self, to: ReplicaId, request: AdminRequest, is_awaited: bool) {
        let link = self.links.entry(to).or_default();
        link.timeout = link.timeout.clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
        let needs_disk = matches!(
            request,
            AdminRequest::Backup(BackupRequest::Cut { .. } | BackupRequest::Read { .. })
        );
        let timeout = if needs_disk { link.timeout } else { MIN_REQUEST_TIMEOUT };
        let pending = PendingRequest { deadline: self.now + timeout, needs_disk, is_awaited };
        assert!(link.pending.replace(pending).is_none(), "{to} already has a pending request");
        self.outputs.push_back(Output::Request { to, request });
    }

    /// Returns whether the current phase awaits the result of the request to `replica`.
    pub fn finish_request(&mut self, replica: ReplicaId, is_answered: bool) -> bool {
        let link = self.links.entry(replica).or_default();
        link.has_answered = is_answered;
        let is_awaited = link.pending.take().is_some_and(|pending| pending.is_awaited);
        if let Some(request) = link.cleanups.pop_front() {
            self.queue_cleanup(replica, request);
        }
        is_awaited
    }

    pub fn delay_retry(&mut self, replica: ReplicaId) {
        self.links.entry(replica).or_default().retry_time = self.now + RETRY_DELAY;
    }

    /// The new phase gets no reply to an earlier request, and inherits no retry delay.
    pub fn start_phase(&mut self) {
        for link in self.links.values_mut() {
            link.retry_time = self.now;
            link.pending.iter_mut().for_each(|pending| pending.is_awaited = false);
        }
    }

    /// Disconnects from the replicas whose request has timed out, and returns them.
    pub fn close_expired(&mut self) -> Vec<ReplicaId> {
        let mut expired = Vec::new();
        for (&replica, link) in &mut self.links {
            if let Some(pending) = &link.pending
                && self.now >= pending.deadline
            {
                link.timeout *= if pending.needs_disk { 2 } else { 1 };
                self.outputs.push_back(Output::Disconnect(replica));
                expired.push(replica);
            }
        }
        expired
    }
}
