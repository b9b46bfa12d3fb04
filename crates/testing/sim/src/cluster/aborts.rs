//! Ends a run in which every transaction aborts and is retried. Virtual time then advances
//! so slowly that a timeout would take minutes of CPU time.

use std::collections::BTreeMap;

use flushline_protocol::{EntryLabel, LogPosition, ServerEvent, ShardId};

use crate::failures::HANG_PREFIX;

const MAX_CONSECUTIVE_ABORTS: u32 = 10_000;

#[derive(Default)]
pub struct AbortCounter {
    /// The transactions that have aborted since any shard last committed one.
    abort_count: u32,
    last_decisions: BTreeMap<ShardId, LogPosition>,
}

impl AbortCounter {
    pub fn check_event(&mut self, shard: ShardId, event: &ServerEvent) {
        let ServerEvent::AppliedRange(range) = event else { return };
        // Every replica reports each entry.
        let last_decision = self.last_decisions.entry(shard).or_default();
        for (position, label) in range.iterate_entries() {
            if let EntryLabel::Decided { is_executed, .. } = label
                && position > *last_decision
            {
                *last_decision = position;
                self.abort_count = if is_executed { 0 } else { self.abort_count + 1 };
            }
        }
        assert!(
            self.abort_count < MAX_CONSECUTIVE_ABORTS,
            "{HANG_PREFIX}retry storm: {MAX_CONSECUTIVE_ABORTS} consecutive transactions have aborted"
        );
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{
        AppliedRange, ClientId, Lsn, RequestId, Sequence, Term, TransactionId,
    };

    use super::*;
    use crate::catch_panic;

    fn count_decisions(decision_count: u32, committed_lsn: Option<u64>) -> Result<(), String> {
        let (mut counter, shard) = (AbortCounter::default(), ShardId(0));
        catch_panic(|| {
            for lsn in (1..=u64::from(decision_count)).flat_map(|lsn| [Lsn(lsn); 3]) {
                let entry = EntryLabel::Decided {
                    transaction: TransactionId { shard, lsn },
                    request: RequestId { client: ClientId(1), sequence: Sequence(1) },
                    prepares: Vec::new(),
                    is_executed: Some(lsn.0) == committed_lsn,
                };
                let position = LogPosition { term: Term(1), lsn };
                let range = AppliedRange::from_entry(position, &entry);
                counter.check_event(shard, &ServerEvent::AppliedRange(range));
            }
        })
    }

    #[test]
    fn only_consecutive_distinct_aborts_are_a_retry_storm() {
        assert!(count_decisions(MAX_CONSECUTIVE_ABORTS, None).unwrap_err().contains(HANG_PREFIX));
        assert_eq!(count_decisions(MAX_CONSECUTIVE_ABORTS - 1, None), Ok(()));
        assert_eq!(count_decisions(MAX_CONSECUTIVE_ABORTS + 1, Some(2)), Ok(()));
    }
}
