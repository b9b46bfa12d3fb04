//! The promises of `docs/spec/quotas.md`. Sync sessions of one user keep its usage near both limits, on all shards.

use std::time::Instant;

use anyhow::{Result, ensure};
use flushline_client::{
    AttributeChanges, Client, Credentials, Errno, Error, InodeId, Name, QuotaId, ShardId,
};
use flushline_random::Random;
use futures_util::future::try_join_all;

use crate::common::TIMEOUT;
use crate::connect_client;
use crate::features::{Load, sleep_below};
use crate::record::{SHARD_COUNT, format_name};

pub const UID: u32 = 2000;
pub const INODE_LIMIT: i64 = 24;
pub const BYTE_LIMIT: i64 = 3000;
const SESSION_COUNT: usize = 2 * SHARD_COUNT;
/// The mean of the sizes would put the usage at its limit.
const MAX_FILE_BYTES: u64 = 2 * BYTE_LIMIT as u64 / SESSION_COUNT as u64;

/// A call that changes one usage, or would have.
#[derive(Clone, Copy, Debug)]
struct Change {
    amount: i64,
    is_refused: bool,
    start: Instant,
    end: Instant,
}

/// Returns whether `call` has succeeded.
async fn record_change<T>(
    changes: &mut Vec<Change>,
    amount: i64,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<bool> {
    let (start, result) = (Instant::now(), call.await);
    let is_refused = matches!(result, Err(Error::Errno(Errno::EDQUOT)));
    changes.push(Change { amount, is_refused, start, end: Instant::now() });
    Ok(!is_refused && result.map(|_| true)?)
}

/// Resizes `file`, and adds and removes names in `directory`. Returns the changes of the inodes and of the bytes.
async fn run_session(
    load: &Load<'_>,
    session: Client,
    [directory, file]: [InodeId; 2],
    mut random: Random,
) -> Result<[Vec<Change>; 2]> {
    let (mut inodes, mut bytes, mut entries, mut size) = (Vec::new(), Vec::new(), Vec::new(), 0);
    for number in (0..).take_while(|_| load.is_running()) {
        let name = Name::new(format!("{}-{number}", file.0))?;
        match random.sample_below(7) {
            0..2 => {
                let new_size = random.sample_below(MAX_FILE_BYTES);
                let changes = AttributeChanges { size: Some(new_size), ..Default::default() };
                let call = session.setattr(file, changes);
                if record_change(&mut bytes, new_size as i64 - size as i64, call).await? {
                    size = new_size;
                }
            }
            2..4 => {
                if record_change(&mut inodes, 1, session.create(directory, name.clone(), 0o644))
                    .await?
                {
                    entries.push((name, false));
                }
            }
            4 => {
                let shard = Some(ShardId(random.sample_index(SHARD_COUNT) as u16));
                if record_change(
                    &mut inodes,
                    1,
                    session.mkdir(directory, name.clone(), 0o755, shard),
                )
                .await?
                {
                    entries.push((name, true));
                }
            }
            _ => match entries.pop() {
                Some((name, true)) => {
                    _ = record_change(&mut inodes, -1, session.rmdir(directory, name)).await?
                }
                Some((name, false)) => {
                    _ = record_change(&mut inodes, -1, session.unlink(directory, name)).await?
                }
                None => {}
            },
        }
        sleep_below(20, &mut random).await;
    }
    Ok([inodes, bytes])
}

/// Adds up the raises and the reductions that `has_raised` and `has_reduced` select.
fn sum_changes(
    changes: &[Change],
    has_raised: impl Fn(&Change) -> bool,
    has_reduced: impl Fn(&Change) -> bool,
) -> i64 {
    let is_counted = |it: &&Change| {
        !it.is_refused && if it.amount > 0 { has_raised(it) } else { has_reduced(it) }
    };
    changes.iter().filter(is_counted).map(|change| change.amount).sum()
}

fn check_bound(changes: &[Change], limit: i64) -> Result<()> {
    for change in changes {
        ensure!(change.amount > 0 || !change.is_refused, "{change:?} raises nothing");
        let usage = sum_changes(changes, |it| it.end <= change.end, |it| it.start <= change.end);
        ensure!(
            usage <= limit,
            "the usage is at least {usage} after {change:?}, and the limit {limit}"
        );
    }
    Ok(())
}

/// Pins and prepared transactions count too, so only a refusal of bytes can be judged.
fn check_refusals(changes: &[Change]) -> Result<()> {
    for change in changes.iter().filter(|change| change.is_refused) {
        let usage = sum_changes(changes, |it| it.start <= change.end, |it| it.end < change.start);
        ensure!(
            usage + change.amount > BYTE_LIMIT,
            "at most {usage} bytes were used during {change:?}"
        );
    }
    Ok(())
}

/// The quota of [`UID`] is in force. Returns the number of refused calls.
pub async fn audit_quota(load: &Load<'_>, mut random: Random) -> Result<usize> {
    // A call near a limit waits for the outages of all shards.
    let client = connect_client(load.cluster.path(), TIMEOUT);
    let client = client.with_caller(Credentials { uid: UID, gid: UID, groups: Vec::new() });
    let mut targets = Vec::new();
    for shard in 0..SHARD_COUNT {
        let directory = load.create_directory("quotas", shard).await?;
        for name in 0..SESSION_COUNT / SHARD_COUNT {
            let file = client.create(directory, format_name(name as u64), 0o644).await?;
            targets.push([directory, file.value.id]);
        }
    }
    let sessions = targets.into_iter().map(|target| {
        run_session(load, client.open_session(), target, Random::new(random.next_u64()))
    });
    let histories = try_join_all(sessions).await?;
    let [inodes, bytes] =
        [0, 1].map(|index| Vec::from_iter(histories.iter().flat_map(|it| &it[index]).copied()));
    check_bound(&inodes, INODE_LIMIT - SESSION_COUNT as i64)?;
    check_bound(&bytes, BYTE_LIMIT)?;
    check_refusals(&bytes)?;
    let actual = load.clients[0].get_quota_usage(&[QuotaId::User(UID)]).await?;
    let expected = sum_changes(&bytes, |_| true, |_| true) as u128;
    ensure!(
        actual.as_ref().is_some_and(|it| it[0].bytes == expected),
        "the usage is {actual:?}, expected {expected} bytes"
    );
    Ok(inodes.iter().chain(&bytes).filter(|change| change.is_refused).count())
}
