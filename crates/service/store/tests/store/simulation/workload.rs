//! Random calls of the kinds that a replica makes.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use bytes::Bytes;
use flushline_disk::Image;
use flushline_protocol::{EntryRange, LogPosition, Lsn, ReplicaIndex, Term};
use flushline_random::Random;
use flushline_store::{
    BatchLookup, BlockingStore, BulkLoader, CacheMiss, HardState, ReadToken, Snapshot, Store,
    StoreConfig,
};

use super::CAPACITY_BYTES;
use super::leadership::Leadership;
use super::oracle::{Oracle, Records, sample_key, sample_value};

const CHUNK_BYTES: usize = 3000;

pub enum Read {
    Get(Vec<u8>),
    Scan { start: Vec<u8>, end: Option<Vec<u8>>, limit: usize },
}

pub struct Workload {
    pub random: Random,
    pub max_value_bytes: usize,
    /// Increases at every restart, truncation and install, which keeps positions unique.
    pub term: Term,
    pub leadership: Leadership,
    parked_reads: Vec<(ReadToken, Read)>,
    export: Option<(Snapshot, Vec<Bytes>)>,
    install: Option<(Records, VecDeque<Bytes>)>,
    /// Only then may the store abandon the install, if a refused reservation has made its disk full too.
    has_full_log_met_install: bool,
}

impl Workload {
    pub fn new(seed: u64, max_value_bytes: usize) -> Self {
        let (random, parked_reads) = (Random::new(seed), Vec::new());
        Self {
            random,
            max_value_bytes,
            term: Term(0),
            leadership: Leadership::default(),
            parked_reads,
            export: None,
            install: None,
            has_full_log_met_install: false,
        }
    }

    pub fn has_parked_reads(&self) -> bool {
        !self.parked_reads.is_empty()
    }

    pub fn start_incarnation(
        &mut self,
        store: &mut Store,
        oracle: &mut Oracle,
    ) -> Result<(), String> {
        (self.parked_reads, self.export, self.install) = Default::default();
        self.leadership.executed = None;
        self.term.0 += 1;
        self.run_read(Read::Scan { start: Vec::new(), end: None, limit: usize::MAX }, store, oracle)
    }

    pub fn run_step(&mut self, store: &mut Store, oracle: &mut Oracle) -> Result<(), String> {
        let (applied, last) = (store.applied_position().lsn.0, store.log().last_position().lsn.0);
        match self.random.sample_below(100) {
            0..45 if !store.is_full() => self.append_entry(Lsn(last), store, oracle),
            0..65 => {
                for lsn in applied + 1..=self.random.sample_between(applied, last) {
                    let entry = store.log().get_entry(Lsn(lsn)).unwrap();
                    let range = EntryRange::from_payload(entry.position, &entry.payload);
                    store.apply_range(&range, |payload| Some(payload)).unwrap();
                }
            }
            65..68 => {
                self.term.0 += 1;
                let kept_lsn = Lsn(self.random.sample_between(applied, last));
                self.append_entry(kept_lsn, store, oracle);
            }
            68..88 => {
                let key = sample_key(&mut self.random);
                self.run_read(Read::Get(key), store, oracle)?;
            }
            88..93 => {
                let (start, end) =
                    (sample_key(&mut self.random), Some(sample_key(&mut self.random)));
                let limit = 1 + self.random.sample_index(40);
                self.run_read(Read::Scan { start, end, limit }, store, oracle)?;
            }
            93..98 => self.advance_export(store, oracle)?,
            _ => self.advance_install(store, oracle),
        }
        self.has_full_log_met_install |= self.install.is_some() && !store.has_log_space();
        Ok(())
    }

    pub fn update_hard_state(&mut self, store: &mut Store, oracle: &mut Oracle) {
        if store.log().hard_state().term != self.term {
            let vote =
                self.random.sample_below(4).checked_sub(1).map(|index| ReplicaIndex(index as u8));
            store.set_hard_state(HardState { term: self.term, vote });
            oracle.record_change(store);
        }
    }

    fn append_entry(&mut self, kept_lsn: Lsn, store: &mut Store, oracle: &mut Oracle) {
        self.update_hard_state(store, oracle);
        let previous = LogPosition { term: store.log().get_term(kept_lsn).unwrap(), lsn: kept_lsn };
        let position = LogPosition { term: self.term, lsn: Lsn(kept_lsn.0 + 1) };
        let payload = oracle.add_entry(&mut self.random, previous, position, self.max_value_bytes);
        store.append_range(EntryRange::from_payload(position, &payload));
        oracle.record_change(store);
    }

    pub fn resume_reads(
        &mut self,
        token: ReadToken,
        store: &mut Store,
        oracle: &Oracle,
    ) -> Result<(), String> {
        let reads: Vec<_> =
            self.parked_reads.extract_if(.., |(awaited, _)| *awaited == token).collect();
        reads.into_iter().try_for_each(|(_, read)| self.run_read(read, store, oracle))
    }

    pub fn run_read(
        &mut self,
        read: Read,
        store: &mut Store,
        oracle: &Oracle,
    ) -> Result<(), String> {
        let records = oracle.get_records(store.applied_position());
        // Half of the keys, so that the others take the unbatched path.
        if let Read::Get(key) = &read
            && key.last().is_some_and(|byte| byte % 2 == 0)
        {
            let other_keys = records.keys().step_by(7).take(4).map(|key| &key[..]);
            let executed = self.leadership.executed.map_or(records, |it| oracle.get_records(it));
            let mut is_correct = true;
            // The group stays selected, so the reads of the following steps also meet outdated results.
            store.lookups_mut().reset(1);
            other_keys.chain([&key[..]]).for_each(|key| _ = store.lookups_mut().add_key(0, key));
            store.lookups_mut().select_group(0);
            store.search_keys(|_, key, value| {
                is_correct &= executed.get(key).is_some_and(|expected| **expected == *value);
            });
            if !is_correct {
                return Err(format!("the prefetch for {key:?} found a wrong value"));
            }
        }
        let result = match &read {
            Read::Get(key) => store
                .get(key)
                .map(|value| value.as_deref() == records.get(&**key).map(|value| &**value)),
            Read::Scan { start, end, limit } => {
                let mut found = Vec::new();
                let result = store.scan(start, end.as_deref(), |key, value| {
                    found.push((key.to_vec(), value.to_vec()));
                    if found.len() < *limit {
                        ControlFlow::Continue(())
                    } else {
                        ControlFlow::Break(())
                    }
                });
                let is_in_range =
                    |key: &[u8]| **start <= *key && end.as_deref().is_none_or(|end| key < end);
                let expected = records.iter().filter(|(key, _)| is_in_range(key)).take(*limit);
                result
                    .map(|()| expected.map(|(key, value)| (key.to_vec(), value.to_vec())).eq(found))
            }
        };
        match result {
            Ok(true) => {}
            Ok(false) => return Err(format!("wrong read result at {}", store.applied_position())),
            Err(CacheMiss(token)) => self.parked_reads.push((token, read)),
        }
        Ok(())
    }

    /// Reads one chunk. After the last one, installs all in a second store and compares that.
    pub fn advance_export(&mut self, store: &mut Store, oracle: &Oracle) -> Result<(), String> {
        let (snapshot, chunks) =
            self.export.get_or_insert_with(|| (store.create_snapshot(), Vec::new()));
        let chunk = match store.read_snapshot_chunk(snapshot, CHUNK_BYTES) {
            Ok(chunk) => chunk,
            Err(CacheMiss(token)) => {
                self.export.take_if(|_| token == ReadToken::REPAIR);
                return Ok(());
            }
        };
        chunks.push(chunk.data);
        let Some((snapshot, chunks)) = self.export.take_if(|_| chunk.is_last) else {
            return Ok(());
        };
        let mut peer = load_store(&Records::new());
        peer.store.begin_install(snapshot.size_bytes()).unwrap();
        chunks.into_iter().for_each(|chunk| peer.store.install_chunk(chunk).unwrap());
        peer.store.finish_install(snapshot.position());
        let mut records = Records::new();
        peer.scan_all(|key, value| drop(records.insert(key.into(), value.into()))).unwrap();
        if records != *oracle.get_records(snapshot.position()) {
            return Err(format!("wrong snapshot at {}", snapshot.position()));
        }
        Ok(())
    }

    fn advance_install(&mut self, store: &mut Store, oracle: &mut Oracle) {
        if let Some((records, _)) = self.install.take_if(|(_, chunks)| chunks.is_empty()) {
            self.term.0 += 1;
            self.update_hard_state(store, oracle);
            let lsn = Lsn(store.applied_position().lsn.0 + self.random.sample_below(20));
            let position = LogPosition { term: self.term, lsn };
            oracle.add_snapshot(position, records);
            store.finish_install(position);
            oracle.record_change(store);
        } else if let Some((_, chunks)) = &mut self.install {
            if let Some(chunk) = chunks.pop_front_if(|_| store.can_install_chunk())
                && let Err(error) = store.install_chunk(chunk)
            {
                assert!(self.has_full_log_met_install && error.0 == "snapshot chunk", "{error}");
                self.install = None;
            }
        } else if self.random.sample_bool(0.05) {
            let random = &mut self.random;
            let records: Records = (0..random.sample_below(200))
                .map(|_| (sample_key(random).into(), sample_value(random, 100).into()))
                .collect();
            let chunks = export_chunks(&mut load_store(&records));
            store.begin_install(0).unwrap();
            (self.install, self.has_full_log_met_install) = (Some((records, chunks.into())), false);
        }
    }
}

fn load_store(records: &Records) -> BlockingStore<Image> {
    let (mut image, config) = (Image::new(CAPACITY_BYTES), StoreConfig::tiny(CAPACITY_BYTES, 512));
    let mut loader = BulkLoader::new(&mut image, config, Default::default(), Default::default());
    records.iter().for_each(|(key, value)| loader.add_record(key, value).unwrap());
    loader.finish().unwrap();
    BlockingStore::open(image, config).unwrap()
}

pub fn export_chunks(source: &mut BlockingStore<Image>) -> Vec<Bytes> {
    let (mut snapshot, mut chunks) = (source.store.create_snapshot(), Vec::new());
    loop {
        let chunk = source
            .retry_read(|store| store.read_snapshot_chunk(&mut snapshot, CHUNK_BYTES))
            .unwrap();
        chunks.push(chunk.data);
        if chunk.is_last {
            return chunks;
        }
    }
}
