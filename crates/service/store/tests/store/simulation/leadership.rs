//! Random calls of a replica that gains and loses the leadership: proposals, ranges and the log's archive.

use std::ops::ControlFlow;

use flushline_protocol::{EntryRange, LogPosition, Lsn};
use flushline_store::{BatchLookup, LogRetention, Store, WriteBatch, WriteBatchBuilder};

use super::oracle::{Oracle, Records, sample_key};
use super::workload::{Read, Workload};

#[derive(Default)]
pub struct Leadership {
    /// The last proposed entry, while the replica leads.
    pub executed: Option<LogPosition>,
    pub unsaved_read_count: u64,
    pub discarded_entry_count: u64,
    pub archive_read_count: u64,
}

fn is_update(value: Option<&[u8]>) -> bool {
    value.is_some_and(|value| value.len() % 2 == 1)
}

impl Workload {
    pub fn run_leadership_step(
        &mut self,
        store: &mut Store,
        oracle: &mut Oracle,
    ) -> Result<(), String> {
        let (applied, last) = (store.applied_position(), store.log().last_position());
        match (self.random.sample_below(100), self.leadership.executed) {
            (0..35, Some(executed)) if !store.is_full() => {
                self.propose_entry(executed, store, oracle)
            }
            (0..20, None) if !store.is_full() => self.append_range(last.lsn, store, oracle),
            (20..25, None) => {
                self.term.0 += 1;
                let kept_lsn = Lsn(self.random.sample_between(applied.lsn.0, last.lsn.0));
                self.append_range(kept_lsn, store, oracle);
            }
            (25..35, None) => {
                apply_up_to(store, last.lsn);
                self.term.0 += 1;
                self.update_hard_state(store, oracle);
                self.leadership.executed = Some(last);
            }
            (35..45, _) => {
                for range in store.take_proposals() {
                    store.append_range(range.clone());
                    oracle.record_entries(store, range.count);
                }
            }
            (0..52, _) => {
                apply_up_to(store, Lsn(self.random.sample_between(applied.lsn.0, last.lsn.0)))
            }
            (52..54, Some(executed)) => {
                store.discard_proposals();
                self.term.0 += 1;
                self.leadership.executed = None;
                self.leadership.discarded_entry_count += executed.lsn.0 - applied.lsn.0;
            }
            (54..70, executed) => {
                self.check_executed_reads(executed.unwrap_or(applied), store, oracle)?
            }
            (70..78, _) => self.check_archive(store, oracle)?,
            (_, None) => self.run_step(store, oracle)?,
            (78..92, _) => {
                let key = sample_key(&mut self.random);
                self.run_read(Read::Get(key), store, oracle)?;
            }
            (92..95, _) => {
                let start = sample_key(&mut self.random);
                self.run_read(Read::Scan { start, end: None, limit: 40 }, store, oracle)?;
            }
            _ => self.advance_export(store, oracle)?,
        }
        Ok(())
    }

    fn propose_entry(&mut self, previous: LogPosition, store: &mut Store, oracle: &mut Oracle) {
        let position = LogPosition { term: self.term, lsn: Lsn(previous.lsn.0 + 1) };
        let payload = oracle.add_entry(&mut self.random, previous, position, self.max_value_bytes);
        let mut batch = WriteBatchBuilder::default();
        for (key, value) in WriteBatch::decode(payload).unwrap().iter() {
            batch.push(key, value);
            if is_update(value) {
                batch.mark_update();
            }
        }
        assert_eq!(store.propose_entry(self.term, [&[], &[]], &batch), position);
        self.leadership.executed = Some(position);
    }

    fn append_range(&mut self, kept_lsn: Lsn, store: &mut Store, oracle: &mut Oracle) {
        self.update_hard_state(store, oracle);
        let mut previous =
            LogPosition { term: store.log().get_term(kept_lsn).unwrap(), lsn: kept_lsn };
        let first = LogPosition { term: self.term, lsn: Lsn(kept_lsn.0 + 1) };
        let (mut count, mut data) = (0, Vec::new());
        while count == 0 || data.len() < 8 << 10 && self.random.sample_bool(0.7) {
            let position = LogPosition { lsn: Lsn(previous.lsn.0 + 1), ..first };
            let payload =
                oracle.add_entry(&mut self.random, previous, position, self.max_value_bytes);
            EntryRange::encode_entry(&mut data, &[&payload]);
            (count, previous) = (count + 1, position);
        }
        store.append_range(EntryRange { first, count, data: data.into() });
        oracle.record_entries(store, count);
    }

    /// A read that misses the cache is not repeated.
    fn check_executed_reads(
        &mut self,
        executed: LogPosition,
        store: &mut Store,
        oracle: &Oracle,
    ) -> Result<(), String> {
        let (records, key) = (oracle.get_records(executed), sample_key(&mut self.random));
        let (mut lsns, mut base_lsns) = (Vec::new(), Vec::new());
        for (position, payload) in oracle.iter_history(executed, store.applied_position().lsn) {
            let batch = WriteBatch::decode(payload.clone()).unwrap();
            for (_, value) in batch.iter().filter(|(other, _)| *other == key) {
                lsns.push(position.lsn);
                base_lsns.extend((!is_update(value)).then_some(position.lsn));
            }
        }
        self.leadership.unsaved_read_count += u64::from(!lsns.is_empty());
        let get_newest = |lsns: &[Lsn]| lsns.first().copied().unwrap_or_default();
        let expected = (
            records.get(&key[..]).map(|value| &value[..]),
            get_newest(&lsns),
            get_newest(&base_lsns),
        );
        let is_reader_correct = check_reader(store, &key, expected, records);
        let mut is_correct = is_reader_correct
            && store.iter_unsaved_lsns(&key, false).eq(lsns)
            && store.iter_unsaved_lsns(&key, true).eq(base_lsns)
            && (store.get_executed(&key).ok())
                .is_none_or(|version| (version.value, version.lsn, version.base_lsn) == expected);

        let mut expected = records
            .iter()
            .map(|(key, value)| (&key[..], &value[..]))
            .filter(|(other, _)| **other >= *key);
        let result = store.scan_executed(&key, None, |key, value| {
            is_correct &= expected.next() == Some((key, value));
            ControlFlow::Continue(())
        });
        is_correct &= result.is_err() || expected.next().is_none();
        if is_correct { Ok(()) } else { Err(format!("wrong executed state at {executed}")) }
    }

    fn check_archive(&mut self, store: &mut Store, oracle: &Oracle) -> Result<(), String> {
        let (base, last) = (store.archive_base_position(), store.log().last_position());
        let lsn = Lsn(self.random.sample_between(base.lsn.0, last.lsn.0));
        let mut expected = Vec::from_iter(oracle.iter_history(last, lsn));
        let bound = LogPosition { lsn: Lsn(lsn.0 + 1), ..last };
        let found = store.find_last_position_within(bound);
        let ranges = store.read_entries_after(lsn, self.random.sample_index(4000));
        let mut entries = ranges.iter().flat_map(EntryRange::iter);
        if found != Some(expected.last().map_or(last, |(position, _)| *position))
            || !entries.all(|entry| {
                expected.pop().map(|(position, payload)| (position, &payload[..])) == Some(entry)
            })
        {
            return Err(format!("wrong entries after {lsn}"));
        }
        let is_archived = lsn < store.log().base_position().lsn && !ranges.is_empty();
        self.leadership.archive_read_count += u64::from(is_archived);
        if self.random.sample_bool(0.1) {
            let required = self.random.sample_bool(0.7).then_some(base.lsn);
            store.set_log_retention(LogRetention { preferred: Some(lsn), required });
        }
        Ok(())
    }
}

/// `expected` is the executed value of `key`, with the LSNs of its version, and `records` are all executed ones.
fn check_reader(
    store: &mut Store,
    key: &[u8],
    expected: (Option<&[u8]>, Lsn, Lsn),
    records: &Records,
) -> bool {
    let reader = store.create_reader(key.first().copied());
    let mut job = reader.start_job(1);
    if key.len().is_multiple_of(2) {
        job.lookups_mut().reset(1);
        job.lookups_mut().add_key(0, key);
        job.lookups_mut().select_group(0);
        job.search_keys(|_, _, _| {});
    }
    let mut is_correct = (job.get(key).ok())
        .is_none_or(|version| (version.value, version.lsn, version.base_lsn) == expected);
    // The other readers leave the sort to the store.
    if let Some(first_byte) = key.first().filter(|_| !key.len().is_multiple_of(3)) {
        let end = [first_byte + 1];
        let mut expected = (records.iter().map(|(key, value)| (&key[..], &value[..])))
            .filter(|(other, _)| (key..&end[..]).contains(other));
        let result = job.scan(key, &end, |key, value| {
            is_correct &= expected.next() == Some((key, value));
            ControlFlow::Continue(())
        });
        is_correct &= result.is_err() || expected.next().is_none();
    }
    is_correct
}

fn apply_up_to(store: &mut Store, lsn: Lsn) {
    let ranges = store.log().iter_ranges_after(store.applied_position().lsn);
    for range in Vec::from_iter(ranges.filter_map(|range| range.slice_up_to(lsn))) {
        store.apply_range(&range, |payload| Some(payload)).unwrap();
    }
}
