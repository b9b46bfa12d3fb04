//! The quota shard's side of the protocol: it stores the limits, and grants and recalls allowances.
//!
//! A round recalls all allowances of a quota. It also spreads a new revision, and measures the usage for a refusal.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::key::Key;
use flushline_namespace::quotas::{Definition, QuotaKey, Share};
use flushline_protocol::{
    EntryLabel, Errno, GrantPurpose, MAX_QUOTA_COUNT, QUOTA_SHARD, QuotaAmount, QuotaGrant,
    QuotaId, QuotaLimits, QuotaMessage, QuotaReport, QuotaStatus, ReportPurpose, ShardId, codec,
};

use super::QuotaManager;
use crate::leader::exchanges::Exchange;
use crate::leader::executed_records::scan_prefix;
use crate::leader::scheduler::tasks::QuotaTask;
use crate::leader::state::draft::DraftEntry;
use crate::leader::state::quotas::{Demand, Ledger, Round};
use crate::leader::wait::{Stop, TaskResult};

const MAX_STEP_RECORDS: Limit<usize> = Limit::new(LimitName::StepRecords, 4096);

impl Ledger {
    fn new(definition: Definition) -> Self {
        Self { definition, shares: BTreeMap::new(), round: None, demands: BTreeMap::new() }
    }

    /// Whether each shard has reported the present revision.
    fn is_revision_known(&self, shard_count: u16) -> bool {
        let shares = self.shares.range(..ShardId(shard_count)).map(|(_, share)| share);
        shares.filter(|share| share.revision == self.definition.revision).count()
            == shard_count.into()
    }

    /// The limits that the shards get.
    fn get_limits(&self) -> Option<QuotaLimits> {
        let Definition { limits, is_counted, .. } = self.definition;
        limits.map(|limits| if is_counted { limits } else { QuotaLimits::default() })
    }

    /// Returns the allowance for `shard` if `needed` is available. The slack is a fraction of the rest, so that
    /// a grant lasts long and a recall is rare.
    fn compute_allowance(&self, shard: ShardId, needed: QuotaAmount) -> Option<QuotaAmount> {
        let limits = self.get_limits()?;
        let others = self.shares.iter().filter(|(other, _)| **other != shard);
        let reserved =
            others.map(|(_, share)| share.allowance.combine_with(share.usage, u128::max)).sum();
        let (available, needed) =
            (limits.to_amount().saturating_sub(reserved), limits.select_limited(needed));
        let divisor = 2 * self.shares.len() as u128;
        let add_slack = |needed, available| match needed {
            0 => 0,
            _ => needed + (available - needed) / divisor,
        };
        // Only a report may lower the reserved amount.
        let allowance =
            needed.fits_in(available).then(|| needed.combine_with(available, add_slack))?;
        Some(allowance.combine_with(self.shares.get(&shard)?.allowance, u128::max))
    }
}

impl QuotaManager<'_> {
    pub fn load_ledgers(&mut self) -> TaskResult {
        let (quotas, store) = (&mut self.state.quotas, self.context.node.store_mut());
        if quotas.are_ledgers_loaded {
            return Ok(());
        }
        let (prefix, mut record_count) = (QuotaKey::build_definition_prefix(), 0);
        let start = quotas.last_loaded_key.clone().map_or(prefix.clone(), Key::into_successor);
        scan_prefix(store, &prefix, &start, |key, value| {
            match QuotaKey::decode(key)? {
                QuotaKey::Definition(quota) => {
                    quotas.ledgers.insert(quota, Ledger::new(codec::decode(value)?));
                }
                QuotaKey::Share(quota, shard) => {
                    // `discard-damage` can remove a definition.
                    if let Some(ledger) = quotas.ledgers.get_mut(&quota) {
                        let mut share: Share = codec::decode(value)?;
                        if Mutant::FailoverForgetsAllowances.is_active() {
                            share.allowance = QuotaAmount::ZERO;
                        }
                        ledger.shares.insert(shard, share);
                    }
                }
                QuotaKey::Accounting | QuotaKey::Account(_) => return Err(Stop::Malformed),
            }
            (quotas.last_loaded_key, record_count) = (Some(key.into()), record_count + 1);
            let is_step_full = record_count == MAX_STEP_RECORDS.get();
            Ok(if is_step_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if record_count == MAX_STEP_RECORDS.get() {
            return Err(store.request_next_round().into());
        }
        quotas.are_ledgers_loaded = true;
        Ok(())
    }

    /// Continues the changes that a failover has interrupted, and tells added shards about the quotas.
    pub(super) fn resume_ledgers(&mut self) -> TaskResult {
        if self.context.config.shard != QUOTA_SHARD {
            return Ok(());
        }
        self.load_ledgers()?;
        let shard_count = self.context.config.shard_count;
        let is_stalled = |ledger: &Ledger| {
            let Definition { limits, is_counted, .. } = ledger.definition;
            ledger.round.is_none()
                && !(limits.is_some() && is_counted && ledger.is_revision_known(shard_count))
        };
        let stalled = self.state.quotas.ledgers.iter().filter(|(_, ledger)| is_stalled(ledger));
        for quota in Vec::from_iter(stalled.map(|(quota, _)| *quota)) {
            self.advance_ledger(quota)?;
        }
        Ok(())
    }

    /// Requires [`Self::load_ledgers`].
    pub fn list_quotas(&self, first: QuotaId, limit: usize) -> Vec<QuotaStatus> {
        let ledgers = self.state.quotas.ledgers.range(first..).take(limit);
        let build_status = |(&quota, ledger): (_, &Ledger)| {
            let Definition { limits, is_counted, .. } = ledger.definition;
            let is_known = ledger.is_revision_known(self.context.config.shard_count);
            QuotaStatus { quota, limits, is_enforced: limits.is_some() && is_counted && is_known }
        };
        ledgers.map(build_status).collect()
    }

    /// Requires [`Self::load_ledgers`]. The caller must append `draft` in the same step.
    pub fn set_quota(
        &mut self,
        draft: &mut DraftEntry,
        quota: QuotaId,
        limits: Option<QuotaLimits>,
    ) -> Result<(), Errno> {
        let ledgers = &self.state.quotas.ledgers;
        let old = ledgers.get(&quota).map(|ledger| ledger.definition);
        if limits.is_none() && old.is_none_or(|old| old.limits.is_none()) {
            return Err(Errno::ENOENT);
        } else if old.is_none() && ledgers.len() >= MAX_QUOTA_COUNT {
            return Err(Errno::ENOSPC);
        }
        let is_counted = old.is_some_and(|old| old.is_counted && old.limits.is_some());
        self.write_definition(draft, quota, limits, is_counted);
        self.spawn_task(QuotaTask::AdvanceLedger(quota));
        Ok(())
    }

    fn write_definition(
        &mut self,
        draft: &mut DraftEntry,
        quota: QuotaId,
        limits: Option<QuotaLimits>,
        is_counted: bool,
    ) {
        let definition = Definition { revision: draft.position, limits, is_counted };
        draft.put(&QuotaKey::Definition(quota).encode(), &definition);
        let ledger = self.state.quotas.ledgers.entry(quota).or_insert(Ledger::new(definition));
        (ledger.definition, ledger.round) = (definition, None);
    }

    /// Starts a revision with the same limits.
    fn renew_definition(&mut self, quota: QuotaId, is_counted: bool) -> TaskResult {
        let mut draft = self.state.draft_entry(self.context, &[])?;
        let limits = self.get_ledger(quota).definition.limits;
        self.write_definition(&mut draft, quota, limits, is_counted);
        self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        Ok(())
    }

    fn write_share(&mut self, quota: QuotaId, shard: ShardId, share: Share) -> TaskResult {
        let mut draft = self.state.draft_entry(self.context, &[])?;
        draft.put(&QuotaKey::Share(quota, shard).encode(), &share);
        self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        self.get_ledger(quota).shares.insert(shard, share);
        Ok(())
    }

    fn get_ledger(&mut self, quota: QuotaId) -> &mut Ledger {
        self.state.quotas.ledgers.get_mut(&quota).expect("the caller has found the ledger")
    }

    pub(super) fn handle_report(&mut self, from: ShardId, report: &QuotaReport) -> TaskResult {
        let QuotaReport { quota, position, revision, version, allowance, usage, purpose } = *report;
        if self.context.config.shard != QUOTA_SHARD || from.0 >= self.context.config.shard_count {
            return Ok(());
        }
        self.load_ledgers()?;
        let Some(ledger) = self.state.quotas.ledgers.get(&quota) else {
            if let ReportPurpose::Demand(demand, _) = purpose {
                self.send_grant(quota, from, GrantPurpose::Answer { demand, remainder: None });
            }
            return Ok(());
        };
        let (definition, old) =
            (ledger.definition, ledger.shares.get(&from).copied().unwrap_or_default());
        let is_current =
            revision == definition.revision && (old.revision != revision || version >= old.version);
        let new = Share { position, revision, version, allowance, usage };
        if revision > definition.revision {
            // This shard was restored from an older copy.
            self.renew_definition(quota, definition.is_counted)?;
        } else if is_current
            && (old.revision != revision || position >= old.position)
            && (Share { position, ..old }) != new
        {
            self.write_share(quota, from, new)?;
        }
        let ledger = self.get_ledger(quota);
        match purpose {
            ReportPurpose::Return(ticket) => {
                if let Some(round) = ledger.round.as_mut().filter(|round| round.ticket == ticket) {
                    round.usages.insert(from, usage);
                    self.exchanges.end_exchange(Exchange::QuotaRecall(quota, from));
                }
            }
            ReportPurpose::Demand(ticket, amount) if is_current => {
                if ledger.demands.get(&from).is_none_or(|other| other.ticket < ticket) {
                    ledger.demands.insert(from, Demand { ticket, amount, precedes_round: false });
                }
            }
            ReportPurpose::Demand(demand, _) => {
                self.send_grant(quota, from, GrantPurpose::Answer { demand, remainder: None })
            }
        }
        self.advance_ledger(quota)
    }

    /// Does whatever the state of the ledger allows. After a wait, the next run continues.
    pub(super) fn advance_ledger(&mut self, quota: QuotaId) -> TaskResult {
        let Some(ledger) = self.state.quotas.ledgers.get(&quota) else { return Ok(()) };
        let is_known = ledger.is_revision_known(self.context.config.shard_count);
        match ledger.definition {
            _ if !is_known => {}
            Definition { limits: None, .. } => return self.delete_ledger(quota),
            Definition { is_counted: false, .. } => {
                self.renew_definition(quota, true)?;
                return self.advance_ledger(quota);
            }
            _ => self.grant_demands(quota)?,
        }
        let round = &mut self.get_ledger(quota).round;
        if let Some(round) = round.take_if(|round| round.usages.len() == round.shard_count.into())
            && is_known
        {
            self.report_remainders(quota, &round);
        }
        let ledger = self.get_ledger(quota);
        if ledger.round.is_none() && !(is_known && ledger.demands.is_empty()) {
            self.start_round(quota);
        }
        Ok(())
    }

    fn grant_demands(&mut self, quota: QuotaId) -> TaskResult {
        for (shard, demand) in self.get_ledger(quota).demands.clone() {
            let ledger = self.get_ledger(quota);
            if let Some(allowance) = ledger.compute_allowance(shard, demand.amount) {
                let share = ledger.shares[&shard];
                self.write_share(
                    quota,
                    shard,
                    Share { version: share.version + 1, allowance, ..share },
                )?;
                self.get_ledger(quota).demands.remove(&shard);
                self.send_grant(
                    quota,
                    shard,
                    GrantPurpose::Answer { demand: demand.ticket, remainder: None },
                );
            }
        }
        Ok(())
    }

    /// Answers the demands that the finished `round` has not satisfied.
    fn report_remainders(&mut self, quota: QuotaId, round: &Round) {
        let ledger = self.get_ledger(quota);
        let limit = ledger.get_limits().unwrap_or_default().to_amount();
        for (shard, demand) in
            Vec::from_iter(ledger.demands.extract_if(.., |_, it| it.precedes_round))
        {
            let others = round.usages.iter().filter(|(other, _)| **other != shard);
            let remainder = Some(limit.saturating_sub(others.map(|(_, usage)| *usage).sum()));
            self.send_grant(
                quota,
                shard,
                GrantPurpose::Answer { demand: demand.ticket, remainder },
            );
        }
    }

    fn start_round(&mut self, quota: QuotaId) {
        let (ticket, shard_count) = (self.create_ticket(), self.context.config.shard_count);
        let ledger = self.get_ledger(quota);
        ledger.round = Some(Round { ticket, shard_count, usages: BTreeMap::new() });
        ledger.demands.values_mut().for_each(|demand| demand.precedes_round = true);
        for shard in (0..shard_count).map(ShardId) {
            self.send_grant(quota, shard, GrantPurpose::Recall(ticket));
        }
    }

    fn delete_ledger(&mut self, quota: QuotaId) -> TaskResult {
        let mut draft = self.state.draft_entry(self.context, &[])?;
        let ledger =
            self.state.quotas.ledgers.remove(&quota).expect("the caller has found the ledger");
        draft.delete(&QuotaKey::Definition(quota).encode());
        for shard in ledger.shares.into_keys() {
            draft.delete(&QuotaKey::Share(quota, shard).encode());
            self.exchanges.end_exchange(Exchange::QuotaRecall(quota, shard));
        }
        self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        Ok(())
    }

    fn send_grant(&mut self, quota: QuotaId, to: ShardId, purpose: GrantPurpose) {
        let (ledger, position) =
            (self.state.quotas.ledgers.get(&quota), *self.context.node.executed_position());
        let share = ledger.and_then(|ledger| ledger.shares.get(&to)).copied().unwrap_or_default();
        let grant = QuotaGrant {
            quota,
            position,
            revision: ledger.map_or(position, |ledger| ledger.definition.revision),
            limits: ledger.and_then(Ledger::get_limits),
            version: share.version,
            allowance: share.allowance,
            purpose,
        };
        let exchange =
            matches!(purpose, GrantPurpose::Recall(_)).then_some(Exchange::QuotaRecall(quota, to));
        self.send_message(to, exchange, QuotaMessage::Grant(grant));
    }
}
