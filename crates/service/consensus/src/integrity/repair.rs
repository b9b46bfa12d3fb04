//! Carries the store's requests for damaged key ranges to the peers, and their records back.
//!
//! Every peer gets each request, and the first usable response counts. A peer answers with the
//! prefix that it can read, so a range is repaired even if no single peer has all of it.

use std::collections::BTreeMap;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{
    IntegrityMessage, Lsn, RangeContent, RangeRequest, ReplicaIndex, Timestamp,
};
use flushline_store::{CacheMiss, ReadToken};

use super::{broadcast_message, send_message};
use crate::context::Context;

const MAX_PAGE_BYTES: Limit<usize> = Limit::new(LimitName::RepairPageBytes, 256 << 10);

#[derive(Default)]
pub struct RangeFetcher {
    /// Since when the store has had damage.
    start_time: Option<Timestamp>,
    last_content_time: Timestamp,
    last_content_lsn: Lsn,
    retry_deadline: Timestamp,
    pub fetched_bytes: u64,
}

impl RangeFetcher {
    pub fn advance(&mut self, context: &mut Context) {
        let (now, store) = (context.now(), context.raft.store_mut());
        if !store.is_repairing() {
            context.peer_damage.clear();
            if let Some(start_time) = self.start_time.take() {
                tracing::info!(duration = ?(now - start_time), "all damage is repaired");
            }
            return;
        }
        self.start_time.get_or_insert_with(|| {
            tracing::warn!(error = %store.describe_damage(), "repairing damage from the peers");
            now
        });
        if (store.is_range_request_due() || now >= self.retry_deadline)
            && let Some(request) = store.create_range_request()
        {
            self.retry_deadline = now + context.config.timeouts.max_election;
            broadcast_message(context, &IntegrityMessage::RangeRequest(request));
        }
    }

    pub fn handle_content(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        content: RangeContent,
    ) {
        let (content_bytes, lsn) = (content.data.len() as u64, content.lsn);
        match context.raft.store_mut().handle_range_content(content) {
            Ok(true) => {
                (self.last_content_time, self.last_content_lsn) = (context.now(), lsn);
                self.fetched_bytes += content_bytes;
            }
            Ok(false) => {}
            Err(error) => tracing::warn!(%from, %error, "dropped a peer's response"),
        }
    }

    /// Whether a page has waited for the entries up to its LSN for as long as a flush may stall.
    pub fn is_awaiting_entries(&self, context: &Context) -> bool {
        self.start_time.is_some()
            && context.raft.applied_lsn() < self.last_content_lsn
            && context.now() - self.last_content_time >= context.config.timeouts.flush_stall
    }

    /// Whether a repair makes progress, but has lasted as long as a flush may stall.
    pub fn is_slow(&self, context: &Context) -> bool {
        let timeouts = context.config.timeouts;
        self.start_time.is_some_and(|start| self.last_content_time >= start + timeouts.flush_stall)
            && context.now() - self.last_content_time < timeouts.max_election
    }
}

/// Holds the last request of each peer until the store can answer it.
#[derive(Default)]
pub struct RangeServer(BTreeMap<ReplicaIndex, PendingRequest>);

struct PendingRequest {
    request: RangeRequest,
    awaited_read: Option<ReadToken>,
    /// By then, the peer has given the request up.
    expiry_time: Timestamp,
}

impl RangeServer {
    pub fn handle_request(&mut self, context: &Context, from: ReplicaIndex, request: RangeRequest) {
        let expiry_time = context.now() + context.config.timeouts.max_election;
        self.0.insert(from, PendingRequest { request, awaited_read: None, expiry_time });
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.0.retain(|&peer, pending| match pending.read_content(context) {
            Some(content) => {
                send_message(context, peer, IntegrityMessage::RangeContent(content));
                false
            }
            None => context.now() < pending.expiry_time,
        });
    }
}

impl PendingRequest {
    fn read_content(&mut self, context: &mut Context) -> Option<RangeContent> {
        let max_bytes = MAX_PAGE_BYTES.get().min(context.config.store.table_bytes);
        let store = context.raft.store_mut();
        if store.applied_position().lsn < self.request.min_lsn
            || self.awaited_read.is_some_and(|token| store.is_read_pending(token))
        {
            return None;
        }
        let result = store.read_range_content(&self.request.keys, max_bytes);
        result.inspect_err(|CacheMiss(token)| self.awaited_read = Some(*token)).ok()
    }
}
