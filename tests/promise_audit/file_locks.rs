//! The promises of `docs/spec/file-locks.md`. Sessions compete for ranges of one file on each shard.
//!
//! Byte 0 protects a counter on the next shard, which its exclusive holder increments provisionally.

use std::time::Instant;

use anyhow::{Result, ensure};
use flushline_client::{
    AttributeChanges, Client, Durability, Errno, Error, FileLock, InodeId, LockFamily, LockRange,
};
use flushline_random::Random;
use futures_util::future::try_join_all;

use crate::features::{Load, sleep_below};
use crate::record::{Record, SHARD_COUNT, format_name};

const SESSIONS_PER_FILE: usize = 4;
const LAST_BYTE: u64 = 3;

/// The start and the end of a call.
type Interval = [Instant; 2];

/// A `try_lock`, and what its session did until the release.
#[derive(Clone, Debug)]
pub struct Attempt {
    file: InodeId,
    lock: FileLock,
    request: Interval,
    /// `None` after `EAGAIN`.
    release: Option<Interval>,
    /// What the holder of byte 0 has read.
    counter: Option<u64>,
}

impl Attempt {
    fn conflicts_with(&self, other: &Self) -> bool {
        let (range, other_range) = (self.lock.range, other.lock.range);
        (self.lock.is_exclusive || other.lock.is_exclusive)
            && range.family == other_range.family
            && range.first <= other_range.last
            && other_range.first <= range.last
    }
}

pub async fn run_workload(load: &Load<'_>, mut random: Random) -> Result<Vec<Attempt>> {
    let mut files = Vec::new();
    for shard in 0..SHARD_COUNT {
        let directory = load.create_directory("locks", shard).await?;
        let create_file = |name| load.clients[0].create(directory, format_name(name), 0o644);
        files.push([create_file(0).await?.value.id, create_file(1).await?.value.id]);
    }
    let sessions = (0..SHARD_COUNT * SESSIONS_PER_FILE).map(|index| {
        let (file, counter) = (files[index % SHARD_COUNT][0], files[(index + 1) % SHARD_COUNT][1]);
        let session = load.sample_client(&mut random).open_session();
        run_session(load, session, [file, counter], Random::new(random.next_u64()))
    });
    Ok(try_join_all(sessions).await?.concat())
}

async fn run_session(
    load: &Load<'_>,
    session: Client,
    [file, counter]: [InodeId; 2],
    mut random: Random,
) -> Result<Vec<Attempt>> {
    let (mut handle, mut attempts) = (session.open_lock_handle(file).await?, Vec::new());
    while load.is_running() {
        sleep_below(30, &mut random).await;
        let first = random.sample_between(0, LAST_BYTE) * random.sample_below(2);
        let last = random.sample_between(first, LAST_BYTE);
        let range = LockRange { family: LockFamily::Record, first, last };
        let lock = FileLock { range, is_exclusive: random.sample_bool(0.5), pid: 0 };
        let start = Instant::now();
        let result = handle.try_lock(lock).await;
        let request = [start, Instant::now()];
        let mut attempt = Attempt { file, lock, request, release: None, counter: None };
        if !matches!(result, Err(Error::Errno(Errno::EAGAIN))) {
            result?;
            // A few locks outlast a failover.
            sleep_below(if random.sample_bool(0.02) { 2000 } else { 10 }, &mut random).await;
            if first == 0 {
                let value = session.getattr(counter).await?.size;
                attempt.counter = Some(value);
                if lock.is_exclusive {
                    let changes = AttributeChanges { size: Some(value + 1), ..Default::default() };
                    session.with_durability(Durability::Async).setattr(counter, changes).await?;
                }
            }
            let start = Instant::now();
            if random.sample_bool(0.8) {
                handle.unlock(range).await?;
                attempt.release = Some([start, Instant::now()]);
            } else {
                handle.close().await?;
                attempt.release = Some([start, Instant::now()]);
                handle = session.open_lock_handle(file).await?;
            }
        }
        attempts.push(attempt);
    }
    handle.close().await?;
    Ok(attempts)
}

/// `attempts` are those on one file, in the order in which their requests returned.
fn check_attempts(attempts: &[Attempt]) -> Result<()> {
    let grants = Vec::from_iter(attempts.iter().filter_map(|it| Some((it, it.release?))));
    for attempt in attempts.iter().filter(|attempt| attempt.release.is_none()) {
        let [start, end] = attempt.request;
        let may_be_held = |(other, release): &(&Attempt, Interval)| {
            other.request[0] <= end && start <= release[1] && other.conflicts_with(attempt)
        };
        ensure!(grants.iter().any(may_be_held), "no lock explains the EAGAIN of {attempt:?}");
    }
    let mut increment_count = 0;
    for (index, (attempt, release)) in grants.iter().enumerate() {
        let mut later_grants =
            grants[index + 1..].iter().take_while(|(other, _)| other.request[1] < release[0]);
        let other = later_grants.find(|(other, _)| other.conflicts_with(attempt));
        ensure!(other.is_none(), "{attempt:?} and {other:?} are held together");
        if let Some(value) = attempt.counter {
            ensure!(value == increment_count, "{attempt:?} follows {increment_count} increments");
            increment_count += u64::from(attempt.lock.is_exclusive);
        }
    }
    Ok(())
}

/// Returns the number of attempts.
pub fn audit_attempts(attempts: &[Attempt], record: &Record) -> Result<usize> {
    let mut attempts = attempts.to_vec();
    attempts.sort_by_key(|attempt| (attempt.file, attempt.request[1]));
    attempts.chunk_by(|first, second| first.file == second.file).try_for_each(check_attempts)?;
    for attempt in &attempts {
        let Some(release) = attempt.release else { continue };
        for outage in record.outages.iter().filter(|outage| outage.shard == attempt.file.shard()) {
            let is_inside = |[start, end]: Interval| outage.start <= start && end < outage.end;
            ensure!(
                !is_inside(attempt.request) && !is_inside(release),
                "{attempt:?} was confirmed during {outage:?}"
            );
        }
    }
    Ok(attempts.len())
}
