//! Resources that no result shows: granted ids and reply records.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flushline_protocol::{
    AdminReply, AdminRequest, InodeId, Outcome, Reply, ServerMessage, Success,
};
use flushline_random::Random;

use super::script::{FIRST_REPLICA, IDS_PER_GRANT, Script, Topology, build_create, sample_name};

const RELEASE_TIMEOUT: Duration = Duration::from_secs(120);
/// A leader looks for silent clients only periodically.
const MAX_RELEASE_DELAY: Duration = Duration::from_secs(30);

/// A sequential caller's process requests the next grant when half of one is left.
pub fn simulate_unused_ids(mut random: Random) -> Result<()> {
    let mut script = Script::start_cluster(Topology::ONE_SERVER, &mut random)?;
    let mut granted_count = 0;
    for used_count in 1..=4 * IDS_PER_GRANT {
        script.create_inode(build_create(InodeId::ROOT, sample_name(&mut random)))?;
        for message in script.take_server_messages() {
            if let ServerMessage::Reply(Reply { outcome, .. }) = message
                && let Outcome::Succeeded(Success::Granted { count, .. }) = outcome
            {
                granted_count += count;
            }
        }
        ensure!(
            (used_count..=used_count + IDS_PER_GRANT * 3 / 2).contains(&granted_count),
            "{used_count} creates take {granted_count} ids with ids_per_grant = {IDS_PER_GRANT}"
        );
    }
    Ok(())
}

pub fn simulate_silent_clients(mut random: Random) -> Result<()> {
    let mut script = Script::start_cluster(Topology::ONE_SERVER, &mut random)?;
    script.run_for(Duration::from_millis(random.sample_below(20_000)))?;
    for _ in 0..=random.sample_below(20) {
        script.create_inode(build_create(InodeId::ROOT, sample_name(&mut random)))?;
    }
    let silence_start = script.cluster.now();
    for (silence, expects_records) in [
        (RELEASE_TIMEOUT - Duration::from_secs(1), true),
        (RELEASE_TIMEOUT + MAX_RELEASE_DELAY, false),
    ] {
        script.run_for(silence_start + silence - script.cluster.now())?;
        let reply = script.cluster.call_admin(FIRST_REPLICA, AdminRequest::DigestInternalRecords);
        let Some(AdminReply::Digest { counts, .. }) = reply else {
            bail!("expected a digest, got {reply:?}")
        };
        ensure!(
            (counts.reply_count > 0) == expects_records,
            "the shard has {} reply records after {silence:?} without a request",
            counts.reply_count
        );
    }
    Ok(())
}
