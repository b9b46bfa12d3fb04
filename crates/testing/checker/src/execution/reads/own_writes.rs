//! A read observes the provisional mutations that its client made before invoking it.
//!
//! Positions alone do not show this: a read that such a mutation does not affect may be placed
//! before it.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use flushline_protocol::{ClientId, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Rule;
use crate::execution::results::Mismatch;
use crate::model::Object;
use crate::request::Request;

#[derive(Default)]
struct Overtaken {
    /// The provisional mutations that the model has not reached, by the time of their replies.
    mutations: SmallVec<[(Timestamp, RequestId); 2]>,
    /// The reads that were invoked after one of them, with what they observed.
    reads: Vec<(Box<Request>, Vec<Object>)>,
}

#[derive(Default)]
pub(crate) struct OwnWriteAudit {
    clients: FxHashMap<ClientId, Overtaken>,
    failures: FxHashMap<ClientId, Vec<(RequestId, RangeInclusive<Timestamp>)>>,
}

impl OwnWriteAudit {
    pub fn add_provisional(&mut self, time: Timestamp, id: RequestId) {
        let mutations = &mut self.clients.entry(id.client).or_default().mutations;
        mutations.insert(mutations.partition_point(|other| other.0 <= time), (time, id));
    }

    /// `mutation` ended unsaved. Its client's invocations until `end` depend on it.
    pub fn fail_provisional(&mut self, mutation: &Request, end: Timestamp) {
        if let Some(reply) = &mutation.provisional {
            self.remove_provisional(mutation, &[]);
            self.failures
                .entry(mutation.id.client)
                .or_default()
                .push((mutation.id, reply.time..=end));
        }
    }

    /// Whether `request` follows a provisional mutation that has failed, or has yet to execute.
    pub fn follows_unsaved_mutation(&self, &Request { id, invoked, .. }: &Request) -> bool {
        let mut failures = self.failures.get(&id.client).into_iter().flatten().rev();
        failures.any(|(other, period)| *other != id && period.contains(&invoked))
            || self
                .clients
                .get(&id.client)
                .is_some_and(|overtaken| overtaken.mutations[0].0 <= invoked)
    }

    /// Whether `read` was invoked after the reply to a provisional mutation that has yet to execute.
    pub fn is_overtaken_by(&self, read: &Request) -> bool {
        self.has_unexecuted_mutation(read.id.client, read.invoked)
    }

    /// Whether such a mutation of `client` got its reply before `time`.
    #[inline]
    pub fn has_unexecuted_mutation(&self, client: ClientId, time: Timestamp) -> bool {
        self.clients.get(&client).is_some_and(|it| it.mutations[0].0 < time)
    }

    /// [`Self::is_overtaken_by`] must hold for `read`, which observed `objects`.
    pub fn add_read(&mut self, read: Box<Request>, objects: Vec<Object>) {
        let overtaken = self.clients.get_mut(&read.id.client).expect("`read` overtakes a mutation");
        overtaken.reads.push((read, objects));
    }

    /// Call it when a provisional mutation executes, or with no `writes` when it ends unsaved. Returns the
    /// time of its reply, unless it has timed out since, and a read that has missed it.
    pub fn remove_provisional(
        &mut self,
        mutation: &Request,
        writes: &[Object],
    ) -> Option<(Timestamp, Option<Mismatch>)> {
        let replied = mutation.provisional.as_ref()?.time;
        let Entry::Occupied(mut slot) = self.clients.entry(mutation.id.client) else { return None };
        let Overtaken { mutations, reads } = slot.get_mut();
        mutations.remove(mutations.iter().position(|&(_, id)| id == mutation.id)?);
        let missed = reads.iter().find(|(read, objects)| {
            read.invoked > replied && objects.iter().any(|object| writes.contains(object))
        });
        let mismatch = missed.map(|(read, _)| explain_missed_write(read, mutation));
        match mutations.first() {
            Some(&(earliest, _)) => reads.retain(|(read, _)| read.invoked > earliest),
            None => drop(slot.remove()),
        }
        Some((replied, mismatch))
    }
}

pub(super) fn explain_missed_write(read: &Request, mutation: &Request) -> Mismatch {
    Mismatch {
        rule: Rule::ClientOrder,
        message: format!(
            "{} does not observe its client's earlier provisional {}",
            read.describe_call(),
            mutation.describe_call()
        ),
        evidence: [mutation.explain_exchange(), read.explain_exchange()].concat(),
    }
}
