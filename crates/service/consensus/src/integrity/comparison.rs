//! Compares the records of the replicas, one page at a time, while entries are being applied.
//!
//! The leader hashes a page at its applied position, and sends the digest before any append that
//! commits a later entry. A follower therefore has not passed that position: it pins the page when
//! it gets there, and sends its own digest to all. A replica that a quorum contradicts repairs the
//! page. This finds what checksums cannot, such as a record that was damaged in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{IntegrityMessage, KeyRange, RangeDigest, ReplicaIndex, Timestamp};
use flushline_store::{CacheMiss, ReadToken};

use super::broadcast_message;
use crate::NodeOutput;
use crate::context::Context;

const PAGE_INTERVAL: Duration = Duration::from_millis(250);
/// 64 KiB in production, which takes about 0.2 ms to hash.
const PAGE_BLOCK_COUNT: usize = 8;

#[derive(Default)]
pub struct Comparison {
    /// The keys after the last page. Followers track them too, so a new leader continues there.
    remaining_keys: KeyRange,
    page_deadline: Timestamp,
    awaited_read: Option<ReadToken>,
    /// Present until a quorum has confirmed or contradicted it.
    own_digest: Option<RangeDigest>,
    peer_digests: BTreeMap<ReplicaIndex, RangeDigest>,
    pub matched_count: u64,
}

impl Comparison {
    pub fn advance(&mut self, context: &mut Context, is_serving: bool) {
        let own_digest = context.raft.store_mut().poll_digest();
        let is_due = is_serving && context.now() >= self.page_deadline;
        let Some(digest) = own_digest.or_else(|| is_due.then(|| self.hash_next_page(context))?)
        else {
            return;
        };
        self.remaining_keys.start = digest.keys.end.as_key().unwrap_or_default().to_vec();
        self.page_deadline = context.now() + PAGE_INTERVAL;
        broadcast_message(context, &IntegrityMessage::RangeDigest(digest.clone()));
        self.own_digest = Some(digest);
        self.count_votes(context);
    }

    pub fn discard_digests(&mut self) {
        self.own_digest = None;
        self.peer_digests.clear();
    }

    fn hash_next_page(&mut self, context: &mut Context) -> Option<RangeDigest> {
        let max_bytes = PAGE_BLOCK_COUNT * context.config.store.block_bytes;
        let has_peers = !context.list_peers().is_empty();
        let store = context.raft.store_mut();
        if !has_peers || self.awaited_read.is_some_and(|token| store.is_read_pending(token)) {
            return None;
        }
        // A range without a good copy must not hold up the keys above it.
        let start = &mut self.remaining_keys.start;
        if let Some(damaged) = store.list_damaged_ranges().iter().find(|keys| keys.contains(start))
        {
            *start = damaged.end.as_key().unwrap_or_default().to_vec();
        }
        let result = store.read_range_digest(&self.remaining_keys, max_bytes);
        result.inspect_err(|CacheMiss(token)| self.awaited_read = Some(*token)).ok()
    }

    pub fn handle_digest(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        digest: RangeDigest,
    ) {
        if context.raft.leader() == Some(from) {
            context.raft.store_mut().start_digest(digest.keys.clone(), digest.lsn);
        }
        self.peer_digests.insert(from, digest);
        self.count_votes(context);
    }

    fn count_votes(&mut self, context: &mut Context) {
        let Some(own) = self.own_digest.take() else { return };
        let peers = self.peer_digests.values();
        let same_page = peers.filter(|peer| peer.lsn == own.lsn && peer.keys == own.keys);
        let digests = Vec::from_iter(same_page.map(|peer| peer.digest).chain([own.digest]));
        let has_quorum = |digest: &&u64| {
            digests.iter().filter(|other| other == digest).count()
                >= context.membership().quorum_size()
        };
        let quorum_digest = digests.iter().find(has_quorum);
        if digests.iter().any(|&digest| digest != own.digest) {
            tracing::error!(?own, "a peer has other records than this replica");
            context.outputs.push_back(NodeOutput::RecordsDiffer(own.lsn));
        }
        match quorum_digest {
            Some(&digest) if digest == own.digest => self.matched_count += 1,
            Some(_) => context.raft.store_mut().report_wrong_records(own.keys),
            None => self.own_digest = Some(own),
        }
    }
}
