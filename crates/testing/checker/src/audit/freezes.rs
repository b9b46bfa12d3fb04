//! `barrier`: a replica is frozen for as long as the harness ordered it to be.
//!
//! The send-time audit relies on the replica's own records of its freezes. Here they are compared
//! with the harness's records, whose times precede the effects of their actions.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_history::ServerEvent;
use flushline_protocol::{ReplicaId, Timestamp};

use crate::partition::END_OF_TIME;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

struct Freeze {
    start: Timestamp,
    end: Timestamp,
    /// Otherwise it ended with the process, if at all.
    is_thawed: bool,
}

#[derive(Default)]
struct Freezes(Vec<Freeze>);

impl Freezes {
    fn start_freeze(&mut self, start: Timestamp) {
        if self.0.last().is_none_or(|last| last.end != END_OF_TIME) {
            self.0.push(Freeze { start, end: END_OF_TIME, is_thawed: false });
        }
    }

    fn end_freeze(&mut self, end: Timestamp, is_thawed: bool) {
        if let Some(last) = self.0.last_mut().filter(|last| last.end == END_OF_TIME) {
            (last.end, last.is_thawed) = (end, is_thawed);
        }
    }
}

#[derive(Default)]
pub(crate) struct FreezeAudit {
    ordered: BTreeMap<ReplicaId, Freezes>,
    recorded: BTreeMap<ReplicaId, Freezes>,
}

impl FreezeAudit {
    pub fn add_action(&mut self, time: Timestamp, replica: ReplicaId, action: ActionKind) {
        let freezes = self.ordered.entry(replica).or_default();
        if action == ActionKind::Freeze {
            freezes.start_freeze(time);
        } else if action == ActionKind::Thaw || action.ends_process() {
            freezes.end_freeze(time, action == ActionKind::Thaw);
        }
    }

    pub fn add_event(&mut self, time: Timestamp, replica: ReplicaId, event: &ServerEvent) {
        match event {
            ServerEvent::Frozen { .. } => {
                self.recorded.entry(replica).or_default().start_freeze(time)
            }
            ServerEvent::Thawed | ServerEvent::Started => {
                self.recorded
                    .entry(replica)
                    .or_default()
                    .end_freeze(time, *event == ServerEvent::Thawed);
            }
            _ => {}
        }
    }

    pub fn check_freezes(&self, clock_uncertainty: Duration, findings: &mut Findings) {
        let precedes = |first: Timestamp, second: Timestamp| second - first > clock_uncertainty;
        for (&replica, orders) in &self.ordered {
            let records = self.recorded.get(&replica).map_or(&[][..], |freezes| &freezes.0);
            for order in &orders.0 {
                let started_count =
                    records.partition_point(|record| !precedes(order.end, record.start));
                let (time, text) = match records[..started_count].last() {
                    Some(record) if !precedes(record.end, order.end) => continue,
                    Some(record) if precedes(record.end, order.start) => {
                        (order.start, "does not freeze")
                    }
                    Some(record) if record.is_thawed && order.end != END_OF_TIME => {
                        (record.end, "thaws")
                    }
                    Some(_) => continue,
                    None => (order.start, "does not freeze"),
                };
                let (server, reason) =
                    (Actor::Server(replica), "although the harness has frozen it");
                let request = Step::new(order.start, Actor::Harness, "the request to freeze")
                    .with_peer(server);
                findings.report_step(
                    Rule::IgnoredFreeze,
                    replica.shard,
                    Step::new(time, server, text),
                    reason,
                    [request],
                );
            }
        }
    }
}
