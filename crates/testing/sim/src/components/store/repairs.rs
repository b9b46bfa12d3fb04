//! A running replica finds damage and repairs it from a peer, while both commit entries.
//! The rules are those of "Finding damage" and "Repair" in `docs/spec/integrity.md`.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail, ensure};
use flushline_protocol::{KeyBound, KeyRange, RangeContent};
use flushline_random::Random;
use flushline_store::{LogEntry, ScrubProgress, StoreError, WriteBatchBuilder};

use super::disk::{Damage, SUPERBLOCK};
use super::history::{
    History, Records, Replica, append_entry, apply_writes, check_lookup, check_scan, commit_entry,
    decode_writes, list_keys, run_scrub, set_record, take_checkpoint, try_read,
};

const ROUND_COUNT: usize = 14;
/// Entries and restarts end after this many steps of a round.
const BUSY_STEP_COUNT: usize = 300;
const MAX_STEP_COUNT: usize = 100_000;

struct Simulation {
    history: History,
    /// Intact, and has applied the whole history.
    peer: Replica,
    replica: Replica,
    /// As of the applied position of `replica`.
    records: Records,
    unapplied_entries: VecDeque<LogEntry>,
    responses: Vec<RangeContent>,
}

pub fn simulate_repairs(random: Random) -> Result<()> {
    let mut history = History::new(random);
    history.max_value_bytes = history.random.sample_choice(&[20, 150, 150, 600]);
    let (disk, _) = history.load_disk()?;
    let (mut peer, mut replica) = (history.open_copy(&disk)?, history.open_copy(&disk)?);
    history.commit_entries(100, &mut [&mut peer, &mut replica])?;
    let (records, (unapplied_entries, responses)) = (history.records.clone(), Default::default());
    let mut simulation =
        Simulation { history, peer, replica, records, unapplied_entries, responses };
    (0..ROUND_COUNT).try_for_each(|_| {
        match simulation.history.random.sample_below(16) {
            0 => simulation.repair_wrong_record().context("after a wrong record")?,
            1 => simulation.end_read_errors().context("after transient read errors")?,
            2 => simulation.block_read().context("after a blocked read")?,
            3..6 => simulation.repair_sectors().context("after damage to sectors")?,
            _ => simulation.repair_idle_replica().context("after damage to an idle replica")?,
        }
        simulation.check_medium().context("after a scrub and its repairs")
    })
}

impl Simulation {
    fn damage_sectors(&mut self, kinds: &[Damage]) {
        let (random, disk) = (&mut self.history.random, &mut self.replica.device);
        for _ in 0..1 << random.sample_below(5) {
            disk.damage_sector(disk.sample_sector(random), random.sample_choice(kinds), random);
        }
        if random.sample_bool(0.5) {
            *disk = disk.clone_without_cache();
        }
    }

    fn repair_sectors(&mut self) -> Result<()> {
        self.damage_sectors(&Damage::ALL);
        self.run_repairs(true)
    }

    /// No checkpoint or compaction may replace damage that the scrub has missed.
    fn repair_idle_replica(&mut self) -> Result<()> {
        let (random, disk) = (&mut self.history.random, &mut self.replica.device);
        disk.damage_sector(disk.sample_sector(random), random.sample_choice(&Damage::ALL), random);
        run_scrub(&mut self.replica)?;
        if self.is_repaired() { Ok(()) } else { self.run_repairs(true) }
    }

    /// Damaged blocks are read again every second, so this needs no peer.
    fn end_read_errors(&mut self) -> Result<()> {
        self.damage_sectors(&[Damage::Unreadable]);
        run_scrub(&mut self.replica)?;
        self.replica.device.unreadable_sectors.clear();
        for _ in 0..BUSY_STEP_COUNT {
            self.replica.store.handle_tick();
            self.replica.run_until_idle()?;
            if self.is_repaired() {
                return Ok(());
            }
        }
        bail!("readable blocks still count as damaged")
    }

    /// A read counts as blocked after 2 s, and its block as damaged after about 5 s.
    fn block_read(&mut self) -> Result<()> {
        self.replica = self.history.open_copy(&self.replica.device)?;
        self.replica.run_until_idle()?;
        let store = &mut self.replica.store;
        ensure!(list_keys().any(|key| store.get(&key).is_err()), "no lookup reads the disk");
        for elapsed_s in 0..5 {
            ensure!(!store.is_repairing(), "the read fails within {elapsed_s} s");
            ensure!(store.has_stalled_read() == (elapsed_s > 2), "has_stalled_read is wrong");
            store.handle_tick();
        }
        ensure!(store.is_repairing(), "the read has no timeout");
        self.run_repairs(true)
    }

    /// The replica applies a write that its log lacks. Exactly the range of that key must differ.
    fn repair_wrong_record(&mut self) -> Result<()> {
        let Self { history, peer, replica, .. } = self;
        let (entry, key) = (history.generate_entry(), history.sample_key());
        let is_deleted = history.records.contains_key(&key) && history.random.sample_bool(0.5);
        let mut batch = WriteBatchBuilder::default();
        decode_writes(&entry).iter().for_each(|(key, value)| batch.push(key, value));
        batch.push(&key, (!is_deleted).then(|| history.sample_value()).as_deref());
        commit_entry(&mut peer.store, &entry);
        append_entry(&mut replica.store, &entry);
        apply_writes(&mut replica.store, entry.position, &batch.finish());
        take_checkpoint(replica)?;
        let (mut keys, mut wrong_keys) = (KeyRange::default(), None);
        loop {
            let expected = peer.retry_read(|store| store.read_range_digest(&keys, 4096))?;
            replica.store.start_digest(expected.keys.clone(), expected.lsn);
            let digest = (0..MAX_STEP_COUNT).find_map(|_| {
                replica.run_step().ok()?;
                replica.store.poll_digest()
            });
            let differs = digest.context("a comparison does not end")? != expected;
            ensure!(differs == expected.keys.contains(&key), "a comparison has a wrong result");
            wrong_keys = wrong_keys.or(differs.then(|| expected.keys.clone()));
            let KeyBound::Before(end) = expected.keys.end else { break };
            keys.start = end;
        }
        let wrong_keys = wrong_keys.context("the comparisons skip a key")?;
        if is_deleted || history.random.sample_bool(0.5) {
            replica.store.report_wrong_records(wrong_keys);
        } else {
            replica.retry_read(|store| store.get(&key))?;
            try_read(replica, |store| store.report_malformed_record())?;
        }
        check_lookup(replica, &history.records, &key)?;
        self.records = history.records.clone();
        self.run_repairs(false)
    }

    fn is_repaired(&self) -> bool {
        self.replica.store.get_integrity_status().damaged_count == 0
    }

    /// Runs one scrub and all repairs, in random steps.
    fn run_repairs(&mut self, allows_restarts: bool) -> Result<()> {
        self.responses.clear();
        self.replica.store.start_scrub();
        for step in 0..MAX_STEP_COUNT {
            let is_busy = step < BUSY_STEP_COUNT;
            match self.history.random.sample_below(20) {
                0..2 if is_busy => {
                    let entry = self.history.generate_entry();
                    commit_entry(&mut self.peer.store, &entry);
                    self.unapplied_entries.push_back(entry);
                }
                0..4 => self.apply_next_entry(),
                4..7 => self.request_page()?,
                7..10 => self.deliver_page()?,
                10 => self.replica.store.handle_tick(),
                11 => self.check_reads()?,
                12..16 => _ = self.replica.store.run_scrub_step(),
                _ => _ = self.replica.run_step()?,
            }
            let probability = if self.replica.store.is_saving_repairs() { 0.05 } else { 0.001 };
            if allows_restarts && is_busy && self.history.random.sample_bool(probability) {
                self.restart_replica()?;
            }
            if !is_busy
                && self.unapplied_entries.is_empty()
                && self.is_repaired()
                && self.replica.store.run_scrub_step() == ScrubProgress::Finished
            {
                return Ok(self.replica.run_until_idle()?);
            }
        }
        bail!("the scrub or a repair does not end")
    }

    fn apply_next_entry(&mut self) {
        if let Some(entry) = self.unapplied_entries.pop_front() {
            commit_entry(&mut self.replica.store, &entry);
            let writes = decode_writes(&entry);
            writes.iter().for_each(|(key, value)| set_record(&mut self.records, key, value));
        }
    }

    fn request_page(&mut self) -> Result<()> {
        let (history, store) = (&mut self.history, &mut self.replica.store);
        if history.random.sample_bool(0.1) {
            store.split_damaged_range(&history.sample_key());
        }
        if (store.is_range_request_due() || history.random.sample_bool(0.2))
            && let Some(request) = store.create_range_request()
        {
            let max_bytes = 512 << history.random.sample_below(6);
            let page =
                self.peer.retry_read(|peer| peer.read_range_content(&request.keys, max_bytes));
            self.responses.push(page?);
        }
        Ok(())
    }

    fn deliver_page(&mut self) -> Result<()> {
        if !self.responses.is_empty() {
            let index = self.history.random.sample_index(self.responses.len());
            self.replica.store.handle_range_content(self.responses.swap_remove(index))?;
        }
        Ok(())
    }

    /// Neither a client nor a peer may get a wrong record from a damaged replica.
    fn check_reads(&mut self) -> Result<()> {
        for _ in 0..10 {
            check_lookup(&mut self.replica, &self.records, &self.history.sample_key())?;
        }
        let keys = KeyRange { start: self.history.sample_key(), end: KeyBound::Unbounded };
        if self.unapplied_entries.is_empty()
            && let Some(page) =
                try_read(&mut self.replica, |store| store.read_range_digest(&keys, 2048))?
        {
            let mut digest = flushline_store::RecordDigest::default();
            let records = self.records.iter().filter(|(key, _)| page.keys.contains(key));
            records.for_each(|(key, value)| digest.add_record(key, value));
            ensure!(digest.0 == page.digest, "the replica gives its peers wrong records");
        }
        Ok(())
    }

    /// Does nothing if the disk has unwritten entries, or damage that prevents a start.
    fn restart_replica(&mut self) -> Result<()> {
        match self.history.open_copy(&self.replica.device) {
            Ok(copy) if copy.store.applied_position() == self.replica.store.applied_position() => {
                self.replica = copy;
                self.replica.store.start_scrub();
                Ok(())
            }
            Ok(_) | Err(StoreError::Corrupt { .. } | StoreError::Foreign(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Without the page cache and the replica's memory, every structure must be intact.
    fn check_medium(&mut self) -> Result<()> {
        check_scan(&mut self.replica, &self.records)?;
        // Recovery reads beyond the end of the log, which no scrub covers.
        self.replica.device.unreadable_sectors.clear();
        let mut copy = self.history.open_copy(&self.replica.device).context("a start fails")?;
        let has_log = copy.store.log().iter().eq(self.replica.store.log().iter());
        ensure!(has_log, "the disk lacks a part of the retained log");
        check_scan(&mut copy, &self.records).context("after a start")?;
        run_scrub(&mut copy)?;
        let status = copy.store.get_integrity_status();
        ensure!(status.damaged_count + status.repaired_count == 0, "a second scrub finds damage");
        let mut disk = self.replica.device.clone();
        disk.damage_sector(SUPERBLOCK.start, Damage::Inverted, &mut self.history.random);
        let is_identified =
            self.history.open_copy(&disk).is_err_and(|error| !error.forbids_format());
        ensure!(is_identified, "the copy of the identity is damaged");
        Ok(())
    }
}
