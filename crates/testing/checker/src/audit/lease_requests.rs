//! `dependency`: a lease counts from a time on its holder's clock. The leader grants it only after a quorum
//! has confirmed a round that started after a read with that time, or a later one, arrived.

use flushline_protocol::{HolderId, ReadRound, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::read_rounds::ReadRounds;

#[derive(Default)]
struct HolderRequests {
    /// The latest round that had been sent when a read arrived, and the time in that read. Both ascend.
    reads: SmallVec<[(ReadRound, Timestamp); 2]>,
    /// The time in the latest mutation. Its saved entry stands for a round.
    latest_mutation: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct LeaseRequests(FxHashMap<HolderId, HolderRequests>);

impl LeaseRequests {
    pub fn add_read(&mut self, holder: HolderId, sent_at: Timestamp, rounds: &ReadRounds) {
        let reads = &mut self.0.entry(holder).or_default().reads;
        let confirmed_count = reads.partition_point(|&(round, _)| round < rounds.confirmed);
        reads.drain(..confirmed_count.saturating_sub(1));
        match reads.last_mut() {
            Some((_, time)) if *time >= sent_at => {}
            Some((round, time)) if *round == rounds.sent => *time = sent_at,
            _ => reads.push((rounds.sent, sent_at)),
        }
    }

    pub fn add_mutation(&mut self, holder: HolderId, sent_at: Timestamp) {
        let latest = &mut self.0.entry(holder).or_default().latest_mutation;
        *latest = Some(sent_at).max(*latest);
    }

    /// Whether the round `confirmed` justifies a grant to `holder` that counts from `sent_at`.
    pub fn is_confirmed(&self, holder: HolderId, sent_at: Timestamp, confirmed: ReadRound) -> bool {
        self.0.get(&holder).is_some_and(|HolderRequests { reads, latest_mutation }| {
            *latest_mutation >= Some(sent_at)
                || reads.iter().any(|&(round, time)| round < confirmed && time >= sent_at)
        })
    }
}
