//! Detects that all replicas of this shard were restored from an older copy.
//!
//! Each shard stores the last saved LSN that it has seen of every other one. A restore restarts the
//! whole shard, so the first leader after such a restart stores a check for each peer and asks it.
//! So does the first leader of an era, whose process may have outlived the entries that were abandoned.
//!
//! Invariant: while a peer's check is stored, that peer learns no LSN from after the restart. So if
//! it knows one that high, this shard has lost saved entries. So it has if one of its own witnesses
//! knows a committed entry that the leader lacks.
//!
//! A shard that cannot prove that it runs on its current disks serves nothing until every check, also
//! of its witnesses, has passed, and then begins an era. An operator ends that wait by beginning the era earlier. Its own answers are
//! tentative until no peer's answer has shown a rollback, and another such shard waits for a final one.

pub mod checks;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::decode_counter;
use flushline_protocol::{
    Effect, EntryLabel, Era, InodeId, Lsn, ReplicaId, ReplicaIndex, Rollback, ShardId, Timestamp,
    TransactionMessage,
};
use flushline_random::derive_seed;
use serde::{Deserialize, Serialize};

use self::witnesses::WitnessChecks;
use super::ExecutedState;
use super::draft::DraftEntry;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Message};
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::executed_records::{read_record, read_value};
use crate::leader::wait::{Stop, TaskResult, Wait};

/// A shard whose history is current waits this long for the checks. Those reveal the rollback of a
/// whole filesystem, which includes the start records.
const CHECK_TIMEOUT: Duration = Duration::from_millis(100);
/// Grants wait this long for the checks, and then skip ids instead.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
/// A new era, or a grant with a check pending, skips between this many ids and twice as many.
const MIN_SKIPPED_IDS: u64 = 1 << 38;
/// From this inode number on, grants wait for the checks instead, so skips never use up the ids.
const MAX_NUMBER_TO_SKIP: u64 = InodeId::GRANTED_NUMBER_LIMIT / 2;
/// An accepted rollback skips the ids that this many entries could grant, beyond the known ones.
const MAX_UNKNOWN_GRANTS: u64 = 1 << 24;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum PeerCheck {
    /// The LSN is above every entry that was saved before the restart.
    Pending(Lsn),
    Failed(Rollback),
    /// Like `Pending`, but the shard serves nothing meanwhile.
    Required(Lsn),
}

impl PeerCheck {
    /// Returns `None` if the peer has answered.
    fn get_restart_lsn(self) -> Option<Lsn> {
        match self {
            Self::Pending(lsn) | Self::Required(lsn) => Some(lsn),
            Self::Failed(_) => None,
        }
    }
}

#[derive(Default)]
pub struct RollbackDetector {
    peer_lsns: BTreeMap<ShardId, Lsn>,
    /// The peers whose LSN the next entry has to write.
    unwritten_peers: BTreeSet<ShardId>,
    checks: BTreeMap<ShardId, PeerCheck>,
    witnesses: WitnessChecks,
    /// The peers of required checks whose tentative answer has shown no rollback.
    tentative_peers: BTreeSet<ShardId>,
    /// The leaders that have got only a tentative answer from this one.
    tentative_receivers: BTreeMap<ShardId, ReplicaId>,
    /// The rollback that is known to be saved. A deposed leader may find one that is not real.
    pub saved_rollback: Option<Rollback>,
    /// The entry that ended the latest check. A message that relies on that end must wait for it.
    pub last_check_lsn: Lsn,
    /// The argument of the last `advance_frontier`.
    frontier: Lsn,
    /// The last id grant, or this leader's first mutation if that is later.
    pub last_grant: Option<Lsn>,
    /// `None` until the stored records are loaded.
    grant_time: Option<Timestamp>,
    /// While present, the shard serves nothing unless every peer has answered.
    check_deadline: Option<Timestamp>,
    has_skipped_ids: bool,
    /// This leader has begun to serve before the skip of its era.
    has_deferred_skip: bool,
    /// The disks may be older copies, and no era has fenced the newer ones.
    needs_era: bool,
}

fn build_key(table: Table, peer: ShardId) -> Key {
    Key::new(table).with_integer(peer.0.into())
}

/// Returns the shard that hears of every id grant of this one, even if they share no transaction.
fn get_grant_witness(context: &ReplicaContext) -> ShardId {
    let next = context.config.shard.0 + 1;
    ShardId(if next < context.cluster_map.open_shard_count() { next } else { 0 })
}

impl RollbackDetector {
    pub fn report_last_grant(&self, context: &mut ReplicaContext, exchanges: &mut Exchanges) {
        let peer = get_grant_witness(context);
        if let Some(lsn) = self.last_grant
            && peer != context.config.shard
            && self.is_checked(peer)
            && self.find_rollback().is_none()
        {
            // If a failover lost the end of the check, the report would fail its repetition.
            let (dependency, report) = (
                Dependency::Entry(lsn.max(self.last_check_lsn)),
                TransactionMessage::GrantSaved(lsn),
            );
            exchanges.send_until_answered(context, Exchange::GrantReport, peer, dependency, report);
        }
    }

    /// Every mutation after a copy of the stopped shard follows the first one of some leader, so this
    /// report reveals a restore of that copy even if the shard had no grant and no transaction since.
    pub fn report_first_mutation(
        &mut self,
        context: &mut ReplicaContext,
        exchanges: &mut Exchanges,
        lsn: Option<Lsn>,
    ) {
        if lsn > self.last_grant {
            self.last_grant = lsn;
            self.report_last_grant(context, exchanges);
        }
    }

    pub fn get_peer_lsn(&self, peer: ShardId) -> Lsn {
        self.peer_lsns.get(&peer).copied().unwrap_or_default()
    }

    /// Requires that the node is serving.
    pub fn answer_check(&mut self, context: &mut ReplicaContext, to: ReplicaId) {
        let known_lsn = self.get_peer_lsn(to.shard);
        let answer = if self.can_answer_finally() {
            TransactionMessage::KnownLsn(known_lsn)
        } else {
            self.tentative_receivers.insert(to.shard, to);
            TransactionMessage::TentativeKnownLsn(known_lsn)
        };
        // A deposed leader does not know the LSNs that its successor has seen.
        let (round, answer) =
            (context.node.request_read_round(), Message::Transaction(to, answer.into()));
        context.gate.send_when_confirmed_and_saved(round, Dependency::None, answer);
    }

    /// Saves the receivers of tentative answers the wait for their next query.
    pub fn send_final_answers(&mut self, context: &mut ReplicaContext) {
        if !self.tentative_receivers.is_empty()
            && self.can_answer_finally()
            && context.node.is_serving()
        {
            for to in std::mem::take(&mut self.tentative_receivers).into_values() {
                self.answer_check(context, to);
            }
        }
    }

    fn can_answer_finally(&self) -> bool {
        self.find_rollback().is_none() && !self.has_unanswered_required_check()
    }

    /// Returns whether the answer ends the check of `peer`. Otherwise the query is repeated.
    pub fn record_tentative_answer(&mut self, peer: ShardId, known_lsn: Lsn) -> bool {
        let is_open =
            matches!(self.checks.get(&peer), Some(PeerCheck::Required(lsn)) if known_lsn < *lsn);
        self.tentative_peers.extend(is_open.then_some(peer));
        !is_open
    }

    fn has_unanswered_required_check(&self) -> bool {
        self.checks.iter().any(|(peer, check)| {
            matches!(check, PeerCheck::Required(_)) && !self.tentative_peers.contains(peer)
        })
    }

    pub fn find_last_peer(&self) -> Option<ShardId> {
        self.peer_lsns.keys().next_back().copied()
    }

    pub fn record_peer_lsn(&mut self, peer: ShardId, lsn: Lsn) {
        if lsn > self.get_peer_lsn(peer) {
            self.peer_lsns.insert(peer, lsn);
            self.unwritten_peers.insert(peer);
        }
    }

    pub fn write_peer_lsns(&mut self, draft: &mut DraftEntry) {
        while !self.unwritten_peers.is_empty()
            && let Some(peer) = self.unwritten_peers.pop_first()
        {
            draft.put(&build_key(Table::PeerLsn, peer), &self.peer_lsns[&peer]);
        }
    }

    pub fn advance_frontier(&mut self, frontier: Lsn) {
        let previous = std::mem::replace(&mut self.frontier, frontier);
        if previous < self.last_check_lsn && self.last_check_lsn <= frontier {
            self.report_rollback();
        }
    }

    fn report_rollback(&mut self) {
        self.saved_rollback =
            self.find_rollback().inspect(|rollback| tracing::error!("{rollback}"));
    }

    pub fn is_delaying_service(&self) -> bool {
        self.needs_era && self.checks.is_empty()
            || self.iter_awaited_shards().next().is_some()
            || self.check_deadline.is_some()
                && self.checks.values().any(|check| matches!(check, PeerCheck::Pending(_)))
    }

    /// Yields none after a failed check, which no other answer can change. While a shard has not answered at
    /// all, those that have answered tentatively wait for it too, and are omitted.
    pub fn iter_awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        let has_failed = self.find_rollback().is_some();
        let omits_tentative = self.has_unanswered_required_check();
        let checks = self.checks.iter();
        checks
            .filter(move |(_, check)| !has_failed && matches!(check, PeerCheck::Required(_)))
            .map(|(peer, _)| *peer)
            .filter(move |peer| !omits_tentative || !self.tentative_peers.contains(peer))
    }

    pub fn is_era_due(&self) -> bool {
        self.needs_era && self.checks.is_empty() && !self.witnesses.is_answer_expected
    }

    pub fn list_unchecked_witnesses(&self) -> Vec<ReplicaIndex> {
        self.witnesses.bounds.keys().copied().collect()
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        self.check_deadline.take_if(|deadline| now >= *deadline);
    }

    pub fn is_checked(&self, peer: ShardId) -> bool {
        !self.checks.contains_key(&peer)
    }

    /// Whether entries may have been lost in the current era, so that a disk that has them could return.
    pub fn has_unfenced_rollback(&self, context: &ReplicaContext) -> bool {
        self.needs_era
            || !context.node.is_history_current()
            || self.witnesses.find_rollback(context).is_some()
            || self.checks.values().any(|check| matches!(check, PeerCheck::Required(_)))
            || self.find_rollback().is_some_and(|rollback| {
                let last_lsn = Lsn(rollback.restart_lsn.0.saturating_sub(1));
                let last_term = context.node.store().log().get_term(last_lsn);
                last_term.is_some_and(|term| term.era() == context.node.term().era())
            })
    }

    /// Whether the operator who forced this process to start has accepted the loss with that.
    pub fn is_rollback_accepted(&self, context: &ReplicaContext) -> bool {
        context.config.node.override_restart_rule
            && self.find_rollback().is_some_and(|rollback| {
                context.resumption_lsn.is_none_or(|lsn| rollback.restart_lsn <= lsn)
            })
    }

    /// Returns the rollback with the highest known LSN. While there is one, the shard serves nothing.
    pub fn find_rollback(&self) -> Option<Rollback> {
        let rollbacks = self.checks.values().filter_map(|check| match check {
            PeerCheck::Pending(_) | PeerCheck::Required(_) => None,
            PeerCheck::Failed(rollback) => Some(*rollback),
        });
        rollbacks.max_by_key(|rollback| rollback.known_lsn)
    }
}

impl ExecutedState {
    /// Ensures that the next grant repeats no id, even if a pending check will reveal a rollback.
    pub fn prepare_grant(&mut self, context: &mut ReplicaContext) -> TaskResult {
        if self.rollback_detector.has_deferred_skip {
            self.skip_abandoned_ids(context)?;
        }
        let detector = &self.rollback_detector;
        if detector.checks.is_empty() || detector.has_skipped_ids {
            return Ok(());
        }
        let next_number = self.read_next_number(context)?;
        if Some(context.now) < detector.grant_time || next_number >= MAX_NUMBER_TO_SKIP {
            return Err(Stop::Wait(Wait::PeerCheck));
        }
        self.skip_random_ids(context, None)?;
        self.rollback_detector.has_skipped_ids = true;
        Ok(())
    }

    /// Once per era, skips the ids that an abandoned history may have granted. Clients that hold those
    /// can then use them.
    pub fn skip_abandoned_ids(&mut self, context: &mut ReplicaContext) -> TaskResult {
        let Some(era) = self.find_new_era(context)? else { return Ok(()) };
        self.skip_random_ids(context, Some(era))?;
        // The first skip of an added shard also serves for its pending checks.
        self.rollback_detector.has_skipped_ids |= era == Era(0);
        Ok(())
    }

    /// Returns the current era, unless a leader has served in it. Era 0 is new only for an added shard.
    fn find_new_era(&self, context: &mut ReplicaContext) -> TaskResult<Option<Era>> {
        let (era, key) = (context.node.term().era(), Key::new(Table::GrantEra));
        let is_new = read_record(context.node.store_mut(), &key)?.unwrap_or(Era(0)) != era;
        Ok(is_new.then_some(era))
    }

    /// The count varies, because the lost entries may include a skip from the same number.
    fn skip_random_ids(
        &mut self,
        context: &mut ReplicaContext,
        new_era: Option<Era>,
    ) -> TaskResult {
        let next_number = self.read_next_number(context)?;
        let count = MIN_SKIPPED_IDS + derive_seed(context.now.0, 0) % MIN_SKIPPED_IDS;
        let count = count.min(InodeId::GRANTED_NUMBER_LIMIT.saturating_sub(next_number) / 2);
        let effect =
            Effect::SetNextNumber { shard: context.config.shard, number: next_number + count };
        let mut draft = self.draft_entry(context, &[effect])?;
        if let Some(era) = &new_era {
            draft.put(&Key::new(Table::GrantEra), era);
        }
        self.append_entry(context, &EntryLabel::IdsSkipped(count), draft);
        Ok(())
    }

    fn read_next_number(&self, context: &mut ReplicaContext) -> TaskResult<u64> {
        Ok(decode_counter(read_value(context.node.store_mut(), &Key::new(Table::NextNumber))?)?)
    }
}
