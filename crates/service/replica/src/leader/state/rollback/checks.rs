//! The tasks that start, finish and override the checks of a [`RollbackDetector`].

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use flushline_namespace::key::{Key, Table, decode_integer};
use flushline_protocol::{
    Effect, EntryLabel, Lsn, MAX_GRANT_IDS, ReplicaId, Rollback, ShardId, TransactionMessage, codec,
};
use serde::de::DeserializeOwned;

use super::witnesses::{WitnessChecks, build_witness_key, write_bounds};
use super::{
    CHECK_TIMEOUT, GRANT_TIMEOUT, MAX_UNKNOWN_GRANTS, PeerCheck, RollbackDetector, build_key,
};
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Message};
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::executed_records::{read_record, scan_prefix};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::Task;
use crate::leader::state::ExecutedState;
use crate::leader::wait::{Stop, TaskResult, Wait};

const MAX_EMPTY_ENTRIES_PER_RUN: usize = 8192;

pub struct PeerChecker<'a> {
    pub context: &'a mut ReplicaContext,
    pub state: &'a mut ExecutedState,
    pub scheduler: &'a mut Scheduler,
    pub exchanges: &'a mut Exchanges,
}

impl PeerChecker<'_> {
    pub fn start_peer_checks(&mut self) -> TaskResult {
        if self.state.rollback_detector.grant_time.is_none() {
            self.load_peer_checks()?;
        }
        self.check_witnesses()
    }

    /// Ends the checks of the witnesses that have answered. Stores a failed check, under the shard's own id,
    /// once one has shown a rollback.
    pub fn check_witnesses(&mut self) -> TaskResult {
        if !self.context.node.is_serving() {
            return Ok(());
        }
        let (shard, detector) = (self.context.config.shard, &self.state.rollback_detector);
        // A deposed leader may find a rollback that is not real, and a forced start has accepted its own.
        if detector.saved_rollback.is_some()
            && !detector.is_rollback_accepted(self.context)
            && detector.has_unfenced_rollback(self.context)
        {
            self.context.node.report_rollback();
        }
        let bounds = detector.witnesses.compute_bounds(self.context, false);
        if bounds != detector.witnesses.bounds {
            let mut draft = self.state.draft_entry(self.context, &[])?;
            write_bounds(&mut draft, &bounds);
            let change_lsn =
                self.state.append_entry(self.context, &EntryLabel::Internal, draft).lsn;
            let witnesses = &mut self.state.rollback_detector.witnesses;
            (witnesses.bounds, witnesses.change_lsn) = (bounds, change_lsn);
        }
        let detector = &mut self.state.rollback_detector;
        detector.witnesses.update_node(self.context);
        match detector.witnesses.find_rollback(self.context) {
            rollback @ Some(_) if detector.is_checked(shard) => self.store_result(shard, rollback),
            _ => Ok(()),
        }
    }

    /// Loads the stored checks, adds one for each peer after a restart of the shard or in a new era, and asks.
    fn load_peer_checks(&mut self) -> TaskResult {
        let peer_lsns = self.read_table(Table::PeerLsn)?;
        let mut checks = self.read_table(Table::PeerCheck)?;
        let (shard, shard_count) = (self.context.config.shard, self.context.config.shard_count);
        let is_new_era = self.state.find_new_era(self.context)?.is_some();
        let needs_era = !self.context.node.is_history_current();
        let service_time = self.context.first_service_time.filter(|_| !is_new_era && !needs_era);
        let stored = read_record(self.context.node.store_mut(), &build_witness_key())?;
        let mut witnesses =
            WitnessChecks { bounds: stored.unwrap_or_default(), ..Default::default() };
        let has_restarted = needs_era || service_time.is_none() && !is_new_era;
        let bounds = witnesses.compute_bounds(self.context, has_restarted);
        // One entry has all checks, because a replica that has applied it will add none as a leader.
        if service_time.is_none() && (shard_count > 1 || bounds != witnesses.bounds) {
            let mut draft = self.state.draft_entry(self.context, &[])?;
            if bounds != witnesses.bounds {
                write_bounds(&mut draft, &bounds);
                (witnesses.bounds, witnesses.change_lsn) =
                    (bounds, self.context.node.next_position().lsn);
            }
            let pending = PeerCheck::Pending(self.context.node.executed_position().lsn);
            for peer in (0..shard_count).map(ShardId).filter(|peer| *peer != shard) {
                let check = checks.entry(peer).or_insert(pending);
                match check.get_restart_lsn() {
                    Some(lsn) if needs_era => *check = PeerCheck::Required(lsn),
                    Some(lsn) if is_new_era => *check = PeerCheck::Pending(lsn),
                    _ => {}
                }
                draft.put(&build_key(Table::PeerCheck, peer), check);
            }
            self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        }
        for (&peer, _) in checks.iter().filter(|(_, check)| check.get_restart_lsn().is_some()) {
            let (exchange, query) = (Exchange::PeerCheck(peer), TransactionMessage::QueryKnownLsn);
            self.exchanges.send_until_answered(
                self.context,
                exchange,
                peer,
                Dependency::None,
                query,
            );
        }
        // A later leader waits only for the remainder of the first one's timeout.
        let check_deadline = Some(service_time.unwrap_or(self.context.now) + CHECK_TIMEOUT)
            .filter(|deadline| self.context.now < *deadline);
        witnesses.update_node(self.context);
        let grant_time = Some(self.context.now + GRANT_TIMEOUT);
        self.state.rollback_detector = RollbackDetector {
            peer_lsns,
            checks,
            witnesses,
            grant_time,
            check_deadline,
            needs_era,
            ..Default::default()
        };
        self.state.rollback_detector.report_rollback();
        Ok(())
    }

    /// Like [`ExecutedState::skip_abandoned_ids`], but if the counter is damaged, only the grants wait
    /// for the skip. No peer may be able to repair it.
    pub fn skip_ids_or_defer(&mut self) -> TaskResult {
        if self.state.rollback_detector.has_deferred_skip {
            return Ok(());
        }
        let result = self.state.skip_abandoned_ids(self.context);
        if !matches!(result, Err(Stop::Wait(Wait::Block(_)))) {
            return result;
        }
        let damaged_ranges = self.context.node.store().list_damaged_ranges();
        if !damaged_ranges.iter().any(|keys| keys.contains(&Key::new(Table::NextNumber))) {
            return result;
        }
        self.state.rollback_detector.has_deferred_skip = true;
        self.scheduler.spawn_task(Task::SkipAbandonedIds);
        Ok(())
    }

    fn read_table<T: DeserializeOwned>(
        &mut self,
        table: Table,
    ) -> TaskResult<BTreeMap<ShardId, T>> {
        let (prefix, mut records) = (Key::new(table), BTreeMap::new());
        scan_prefix(self.context.node.store_mut(), &prefix, &prefix, |key, value| {
            if let Ok(shard) = u16::try_from(decode_integer(key, 0)?) {
                records.insert(ShardId(shard), codec::decode(value)?);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(records)
    }

    pub fn store_peer_lsn(&mut self, from: ReplicaId) -> TaskResult {
        if !self.state.rollback_detector.unwritten_peers.is_empty() {
            let draft = self.state.draft_entry(self.context, &[])?;
            self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        }
        let answer =
            TransactionMessage::KnownLsn(self.state.rollback_detector.get_peer_lsn(from.shard));
        self.context.send_when_all_saved(Message::Transaction(from, answer.into()));
        Ok(())
    }

    /// `known_lsn` is the last LSN of this shard that `peer` has seen.
    pub fn finish_peer_check(&mut self, peer: ShardId, known_lsn: Lsn) -> TaskResult {
        let check = self.state.rollback_detector.checks.get(&peer);
        let Some(restart_lsn) = check.and_then(|check| check.get_restart_lsn()) else {
            return Ok(());
        };
        let rollback = Rollback { peer, known_lsn, restart_lsn };
        self.store_result(peer, (known_lsn >= restart_lsn).then_some(rollback))
    }

    fn store_result(&mut self, peer: ShardId, rollback: Option<Rollback>) -> TaskResult {
        let mut draft = self.state.draft_entry(self.context, &[])?;
        let (key, checks) =
            (build_key(Table::PeerCheck, peer), &mut self.state.rollback_detector.checks);
        if let Some(rollback) = rollback {
            draft.put(&key, &PeerCheck::Failed(rollback));
            checks.insert(peer, PeerCheck::Failed(rollback));
        } else {
            draft.delete(&key);
            checks.remove(&peer);
        }
        self.state.rollback_detector.last_check_lsn =
            self.state.append_entry(self.context, &EntryLabel::Internal, draft).lsn;
        self.exchanges.end_exchange(Exchange::PeerCheck(peer));
        self.state.rollback_detector.report_last_grant(self.context, self.exchanges);
        self.scheduler.wake_waiters(Wait::PeerCheck);
        Ok(())
    }

    /// Resumes service without using the LSNs or the inode ids of the lost entries again. Transaction
    /// ids are LSNs, so peers would mistake a new transaction for a retired one.
    pub fn accept_rollback(&mut self) -> TaskResult {
        let Some(rollback) = self.state.rollback_detector.find_rollback() else { return Ok(()) };
        for _ in 0..MAX_EMPTY_ENTRIES_PER_RUN {
            if self.context.node.executed_position().lsn >= rollback.known_lsn {
                return self.skip_lost_ids(rollback);
            }
            let draft = self.state.draft_entry(self.context, &[])?;
            self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        }
        Err(Stop::Wait(Wait::Tick))
    }

    fn skip_lost_ids(&mut self, rollback: Rollback) -> TaskResult {
        let grant_count = rollback.known_lsn.0 - rollback.restart_lsn.0 + MAX_UNKNOWN_GRANTS;
        let number =
            self.state.read_next_number(self.context)? + grant_count * u64::from(MAX_GRANT_IDS);
        let effect = Effect::SetNextNumber { shard: self.context.config.shard, number };
        let mut draft = self.state.draft_entry(self.context, &[effect])?;
        let checks = &mut self.state.rollback_detector.checks;
        for (peer, _) in checks.extract_if(.., |_, check| matches!(check, PeerCheck::Failed(_))) {
            draft.delete(&build_key(Table::PeerCheck, peer));
        }
        self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        self.scheduler.wake_waiters(Wait::PeerCheck);
        self.state.rollback_detector.saved_rollback = None;
        tracing::warn!("accepted the loss of saved entries");
        Ok(())
    }
}
