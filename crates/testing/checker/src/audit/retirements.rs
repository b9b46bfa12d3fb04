//! `atomicity`: a transaction is called retired only after every participant has saved its outcome.
//!
//! The shard that names a transaction collects the reports and the resolutions.

use std::time::Duration;

use flushline_history::EntryLabel;
use flushline_protocol::{ReplicaId, ShardId, Timestamp, TransactionId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::Entry;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

#[derive(Serialize, Deserialize)]
pub(crate) enum RetirementEvent {
    /// A replica told another shard at this time that every participant has saved the outcome.
    Retired(TransactionId, Timestamp, ReplicaId),
    Prepared(TransactionId, ShardId),
    Resolved(Entry),
}

#[derive(Default)]
pub(crate) struct RetirementAudit {
    clock_uncertainty: Duration,
    outbox: Vec<(ShardId, RetirementEvent)>,
    /// The first of each transaction that may still have an unresolved prepare.
    retirements: FxHashMap<TransactionId, (Timestamp, ReplicaId)>,
    unresolved: FxHashSet<(TransactionId, ShardId)>,
    /// Those of the current window.
    resolutions: Vec<(TransactionId, Entry)>,
}

impl RetirementAudit {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, ..Self::default() }
    }

    pub fn send_retirement(&mut self, id: TransactionId, time: Timestamp, replica: ReplicaId) {
        self.outbox.push((id.shard, RetirementEvent::Retired(id, time, replica)));
    }

    pub fn send_entry(&mut self, entry: &Entry) {
        self.outbox.push(match entry.label {
            EntryLabel::Prepared { transaction, .. } => {
                (transaction.shard, RetirementEvent::Prepared(transaction, entry.replica.shard))
            }
            EntryLabel::Resolved { transaction, .. } => {
                (transaction.shard, RetirementEvent::Resolved(entry.clone()))
            }
            _ => return,
        });
    }

    pub fn take_outbox(&mut self) -> Vec<(ShardId, RetirementEvent)> {
        std::mem::take(&mut self.outbox)
    }

    pub fn add_event(&mut self, event: RetirementEvent) {
        match event {
            RetirementEvent::Retired(id, time, replica) => {
                let first = self.retirements.entry(id).or_insert((time, replica));
                *first = (time, replica).min(*first);
            }
            RetirementEvent::Prepared(id, shard) => _ = self.unresolved.insert((id, shard)),
            RetirementEvent::Resolved(entry) => {
                let EntryLabel::Resolved { transaction, is_executed } = entry.label else { return };
                self.unresolved.remove(&(transaction, entry.replica.shard));
                // Any other abort may end a prepare that a repeated vote caused.
                if is_executed || transaction.shard == entry.replica.shard {
                    self.resolutions.push((transaction, entry));
                }
            }
        }
    }

    /// Call it after the last event of each window.
    pub fn check_events(&mut self, findings: &mut Findings) {
        for (id, resolution) in self.resolutions.drain(..) {
            if let Some(&(time, replica)) = self.retirements.get(&id)
                && resolution.time - time > self.clock_uncertainty
            {
                let report = Step::new(time, Actor::Server(replica), format!("calls {id} retired"));
                let reason =
                    format!("after {replica} reported that every participant had saved it");
                let step = resolution.to_step();
                findings.report_step(Rule::WrongRetirement, replica.shard, step, &reason, [report]);
            }
        }
        if !self.retirements.is_empty() {
            let unresolved: FxHashSet<_> = self.unresolved.iter().map(|key| key.0).collect();
            self.retirements.retain(|id, _| unresolved.contains(id));
        }
    }
}
