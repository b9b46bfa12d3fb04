//! `barrier`: a shard serves no client of a node after the entry that fences it. `docs/spec/credentials.md` has the promise.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_protocol::{ClientId, ClientNodeId, Lsn, Notice, Timestamp};

use super::results::Mismatch;
use crate::audit::Entry;
use crate::request::Request;
use crate::{Actor, Rule, Step};

/// A node's leases have expired this long after its fence.
const MAX_LEASE_AGE: Duration = Duration::from_millis(2200);

/// The keys are the numbers of the nodes, because a fence covers a number with any restrictions.
#[derive(Default)]
pub(crate) struct FenceAudit {
    clock_uncertainty: Duration,
    pub requested_numbers: BTreeSet<u32>,
    /// The first committed fence of each node, whether or not the model has reached it.
    fences: BTreeMap<u32, Entry>,
}

impl FenceAudit {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, ..Self::default() }
    }

    pub(super) fn add_fence(&mut self, node: ClientNodeId, entry: &Entry) {
        self.fences.entry(node.number()).or_insert_with(|| entry.clone());
    }

    /// A forced start has abandoned the entries after `end`.
    pub(super) fn truncate_fences(&mut self, end: Lsn) {
        self.fences.retain(|_, entry| entry.position.lsn <= end);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.fences.is_empty()
    }

    #[inline]
    pub(super) fn find_fence(&self, client: ClientId) -> Option<&Entry> {
        self.fences.get(&client.node()?.number())
    }

    /// Whether the state at `lsn` includes a fence of the node of `client`.
    pub(super) fn is_fenced(&self, client: ClientId, lsn: Lsn) -> bool {
        self.find_fence(client).is_some_and(|fence| fence.position.lsn <= lsn)
    }

    pub(super) fn check_cause(&self, node: ClientNodeId, entry: &Entry) -> Option<Mismatch> {
        (!self.requested_numbers.contains(&node.number())).then(|| Mismatch {
            rule: Rule::UnjustifiedEviction,
            message: format!(
                "s{} fenced {node}, although nobody asked for that",
                entry.replica.shard
            ),
            evidence: vec![entry.to_step()],
        })
    }

    /// The origin of `request` has executed, prepared or read it at `lsn`.
    #[inline]
    pub(super) fn check_request(&self, request: &Request, lsn: Lsn) -> Option<Mismatch> {
        let fence = self.find_fence(request.id.client).filter(|it| it.position.lsn <= lsn)?;
        let predicate = format!("was served at LSN {lsn}, after its fence at {}", fence.position);
        Some(
            Mismatch::new(Rule::FencedNodeServed, request, predicate).with_steps([fence.to_step()]),
        )
    }

    /// `client` has answered the request that `build_request` returns from its cache at `time`.
    pub(super) fn check_cached_read(
        &self,
        (client, time): (ClientId, Timestamp),
        build_request: impl FnOnce() -> Request,
    ) -> Option<Mismatch> {
        let max_age = MAX_LEASE_AGE + self.clock_uncertainty;
        let fence = self.find_fence(client).filter(|fence| fence.time + max_age < time)?;
        let predicate =
            format!("was answered from a cache {:.1?} after its fence", time - fence.time);
        let mismatch = Mismatch::new(Rule::FencedNodeServed, &build_request(), predicate);
        Some(mismatch.with_steps([fence.to_step()]))
    }

    pub(super) fn check_notice(&self, time: Timestamp, notice: &Notice) -> Option<Mismatch> {
        let Notice { client, position, .. } = *notice;
        let fence = self.find_fence(client).filter(|fence| fence.position.lsn <= position.lsn)?;
        let step = Step::new(time, Actor::Client(client), format!("gets a notice of {position}"));
        Some(Mismatch {
            rule: Rule::FencedNodeServed,
            message: format!(
                "c{client} got a notice of {position}, after its fence at {}",
                fence.position
            ),
            evidence: vec![fence.to_step(), step],
        })
    }
}
