//! The reference model: the records after every entry, and the log states that a crash may leave.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use flushline_protocol::{LogPosition, Lsn};
use flushline_random::Random;
use flushline_store::{FlushedState, HardState, Log, Store, WriteBatchBuilder};

pub type Records = BTreeMap<Rc<[u8]>, Rc<[u8]>>;

const KEY_COUNT: u64 = 400;

/// Keys share prefixes, are prefixes of each other, contain zeros and include the empty key.
pub fn sample_key(random: &mut Random) -> Vec<u8> {
    let number = random.sample_below(KEY_COUNT) as usize;
    let mut key = vec![b'k'; number % 4 * 9];
    key.extend((number >= 12).then_some((number / 12) as u8));
    key.resize(key.len() + number / 4 % 3, 0);
    key
}

pub fn sample_value(random: &mut Random, max_length: usize) -> Vec<u8> {
    let length = random.sample_index(max_length + 1);
    random.next_u64().to_le_bytes().repeat(length / 8 + 1)[..length].to_vec()
}

#[derive(Default)]
struct Entry {
    previous: LogPosition,
    payload: Bytes,
    records: Records,
}

pub struct Oracle {
    /// The simulation never reuses a position.
    entries: BTreeMap<LogPosition, Entry>,
    /// Indexed by log version.
    log_states: Vec<(HardState, LogPosition)>,
    flushed_version: usize,
}

impl Oracle {
    pub fn new() -> Self {
        let entries = BTreeMap::from([Default::default()]);
        Self { entries, log_states: vec![Default::default()], flushed_version: 0 }
    }

    pub fn get_records(&self, position: LogPosition) -> &Records {
        &self.entries[&position].records
    }

    /// Yields the entries from `last` down to the one after `lsn`.
    pub fn iter_history(
        &self,
        mut last: LogPosition,
        lsn: Lsn,
    ) -> impl Iterator<Item = (LogPosition, &Bytes)> {
        std::iter::from_fn(move || {
            let entry = self.entries.get(&last).filter(|_| last.lsn > lsn)?;
            Some((std::mem::replace(&mut last, entry.previous), &entry.payload))
        })
    }

    /// Returns the payload of a random entry at `position`.
    pub fn add_entry(
        &mut self,
        random: &mut Random,
        previous: LogPosition,
        position: LogPosition,
        max_value_bytes: usize,
    ) -> Bytes {
        let mut records = self.get_records(previous).clone();
        let mut batch = WriteBatchBuilder::default();
        for _ in 0..random.sample_below(6) {
            let key = sample_key(random);
            let value = random.sample_bool(0.7).then(|| sample_value(random, max_value_bytes));
            batch.push(&key, value.as_deref());
            match value {
                Some(value) => records.insert(key.into(), value.into()),
                None => records.remove(&*key),
            };
        }
        let payload = batch.finish().as_bytes().clone();
        self.entries.insert(position, Entry { previous, payload: payload.clone(), records });
        payload
    }

    pub fn add_snapshot(&mut self, position: LogPosition, records: Records) {
        self.entries.insert(position, Entry { records, ..Entry::default() });
    }

    /// Must follow each change to the log.
    pub fn record_change(&mut self, store: &Store) {
        self.record_entries(store, 1);
    }

    /// Must follow the append of a range of `count` entries.
    pub fn record_entries(&mut self, store: &Store, count: u32) {
        let (hard_state, last) = (store.log().hard_state(), store.log().last_position());
        let lsns = (0..u64::from(count)).rev().map(|distance| Lsn(last.lsn.0 - distance));
        self.log_states.extend(lsns.map(|lsn| (hard_state, LogPosition { lsn, ..last })));
        assert_eq!(store.log_version().0 + 1, self.log_states.len() as u64);
    }

    pub fn record_flush(&mut self, flushed: FlushedState) {
        assert!(flushed.version.0 as usize >= self.flushed_version);
        self.flushed_version = flushed.version.0 as usize;
        assert_eq!((flushed.hard_state, flushed.last), self.log_states[self.flushed_version]);
    }

    /// A recovered log must be the flushed version or a later one.
    pub fn check_recovery(&mut self, log: &Log) -> Result<(), String> {
        let state = (log.hard_state(), log.last_position());
        let allowed = &self.log_states[self.flushed_version..];
        if !allowed.contains(&state) {
            return Err(format!("recovered {state:?}, but {:?} was flushed", allowed[0]));
        }
        let mut previous = log.base_position();
        for entry in log.iter() {
            let expected = &self.entries[&entry.position];
            if expected.previous != previous || expected.payload != entry.payload {
                return Err(format!("entry {} has a wrong payload or predecessor", entry.position));
            }
            previous = entry.position;
        }
        (self.log_states, self.flushed_version) = (vec![state], 0);
        Ok(())
    }
}
