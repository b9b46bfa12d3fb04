//! The lines that send the requests of an operator.

use flushline_campaign::Driver;
use flushline_protocol::{
    AdminReply, AdminRequest, Child, Correction, CorrectionBatch, FileKind, Lsn, ShardId,
};

use super::clients::Client;
use super::{Interpreter, LineResult, Stop};
use crate::statement::{CorrectedValue, Path};

impl<D: Driver> Interpreter<'_, D> {
    /// Moves the running replicas of `shard` to a new era, and then lets it serve again.
    pub(super) fn accept_rollback(&mut self, shard: ShardId) -> LineResult {
        let mut previous_era = None;
        self.wait_with_leader(format!("s{shard} enters a new era"), shard, |this, leader, all| {
            let after = *previous_era.get_or_insert(all[&leader].log.term.era());
            this.driver.call_admin(leader, AdminRequest::StartEra { after });
            let has_entered = all.values().all(|status| status.log.frontier.term.era() > after);
            if has_entered { Ok(()) } else { Err(this.describe_shard(shard)) }
        })?;
        self.call_leader(shard, |_| AdminRequest::AcceptRollback)
    }

    /// Sends one correction, as `fsck --repair` does.
    pub(super) fn correct_record(
        &mut self,
        client: Client,
        path: &Path,
        change: &CorrectedValue,
    ) -> LineResult {
        let mut look_up = |path: &Path| {
            self.look_up_path(client, path)?
                .map_err(|failure| Stop::from_outcome(format!("{path} exists"), failure))
        };
        let correction = match *change {
            CorrectedValue::Links { count } => Correction::SetLinkCount(look_up(path)?, count),
            CorrectedValue::Size { size } => Correction::SetSize(look_up(path)?, size),
            CorrectedValue::Mode { mode } => Correction::PutDirectory(look_up(path)?, (mode, 0, 0)),
            CorrectedValue::Parent { ref directory } => {
                Correction::SetParent(look_up(path)?, Some(look_up(directory)?))
            }
            CorrectedValue::Entry { ref target, is_directory } => {
                let mut parent = path.clone();
                let name = parent.0.pop().ok_or_else(|| Stop::from_mismatch("an entry", path))?;
                let kind = if is_directory { FileKind::Directory } else { FileKind::File };
                let child =
                    target.as_ref().map(&mut look_up).transpose()?.map(|id| Child { id, kind });
                Correction::SetEntry { parent: look_up(&parent)?.find_stripe(&name), name, child }
            }
        };
        let time = self.get_wall_time();
        self.call_leader(correction.owner().shard(), |scanned| {
            AdminRequest::Correct(CorrectionBatch {
                scanned,
                time,
                corrections: vec![correction.clone()],
            })
        })
    }

    /// Repeats a request until a leader of `shard` completes it. `build_request` gets its last LSN.
    pub(super) fn call_leader(
        &mut self,
        shard: ShardId,
        build_request: impl Fn(Lsn) -> AdminRequest,
    ) -> LineResult {
        let expected = format!("s{shard} completes the request");
        self.wait_with_leader(expected, shard, |this, leader, statuses| {
            match this.driver.call_admin(leader, build_request(statuses[&leader].log.appended)) {
                Some(AdminReply::Done) => Ok(()),
                reply => Err(format!("{leader} answers {reply:?}")),
            }
        })
    }
}
