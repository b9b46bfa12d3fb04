//! The test workload and the safety checks. Proposal `n` has the label `n` and writes one key
//! and deletes another.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use flushline_protocol::{LogPosition, Lsn, Term};
use flushline_store::WriteBatchBuilder;

pub type Records = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn build_batch(number: u64) -> WriteBatchBuilder {
    let mut builder = WriteBatchBuilder::default();
    builder.put(format!("key{}", number % 500).as_bytes(), &number.to_le_bytes().repeat(8));
    builder.delete(format!("key{}", (7 * number + 250) % 500).as_bytes());
    builder
}

#[derive(Clone, Default)]
pub struct Oracle {
    /// The expected content of a store that has applied all of `entries`.
    pub records: Records,
    entries: Vec<(LogPosition, Bytes)>,
    pub allows_divergence: bool,
    pub serving_terms: BTreeMap<Term, usize>,
}

impl Oracle {
    pub fn applied_lsn(&self) -> Lsn {
        Lsn(self.entries.len() as u64)
    }

    pub fn latest_term(&self) -> Term {
        self.entries.last().map_or(Term(0), |(position, _)| position.term)
    }

    pub fn check_applied(&mut self, position: LogPosition, label: Bytes) {
        if let Some(expected) = self.entries.get(position.lsn.0 as usize - 1) {
            return assert_eq!(*expected, (position, label), "safety: an applied entry changed");
        }
        assert_eq!(position.lsn.0, self.applied_lsn().0 + 1, "safety: an entry was skipped");
        if let Ok(number) = label.clone().try_get_u64_le() {
            for (key, value) in build_batch(number).finish().iter() {
                match value {
                    Some(value) => self.records.insert(key.to_vec(), value.to_vec()),
                    None => self.records.remove(key),
                };
            }
        }
        self.entries.push((position, label));
    }

    pub fn check_started_serving(&mut self, term: Term, index: usize) {
        assert_eq!(
            self.serving_terms.insert(term, index),
            None,
            "safety: term {term} served twice"
        );
    }
}
