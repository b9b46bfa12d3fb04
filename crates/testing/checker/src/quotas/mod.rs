//! The promises of `docs/spec/quotas.md`.
//!
//! From the first set_quota on, each shard keeps a [`Ledger`] of its usage. The final checks add the ledgers up. The
//! moment of a change is known only as an interval, so each rule takes the end of it that favors the service.

mod ledger;
mod replies;

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{QUOTA_SHARD, QuotaId, QuotaLimits, Timestamp};

use self::ledger::{Change, Refusal, Revision};
pub(crate) use self::ledger::{Ledger, UsageChanges, compute_usage_changes};
use crate::partition::END_OF_TIME;
use crate::rule::Findings;
use crate::{Actor, Config, Rule, Step};

/// The inodes and the bytes, or a change of them.
type Amounts = [i128; 2];

const AMOUNT_NAMES: [&str; 2] = ["inodes", "bytes"];

fn get_limit(limits: Option<QuotaLimits>, index: usize) -> Option<i128> {
    limits.and_then(|limits| [limits.inodes, limits.bytes][index]).map(i128::from)
}

/// Yields each limit of one of the [`Amounts`], with the times between which it was in force.
fn iter_limits_in_force(
    revisions: &[Revision],
    index: usize,
) -> impl Iterator<Item = (i128, Timestamp, Timestamp)> {
    revisions.iter().enumerate().filter_map(move |(revision_index, revision)| {
        let end = revisions[revision_index + 1..].iter().map(|later| later.invoked).min();
        Some((get_limit(revision.limits, index)?, revision.settled?, end.unwrap_or(END_OF_TIME)))
    })
}

/// One of the [`Amounts`] of one quota on all shards.
struct Usage<'a> {
    initial: i128,
    /// Each with its amount, which is not 0.
    changes: Vec<(i128, &'a Change)>,
}

impl<'a> Usage<'a> {
    fn new(ledgers: &[&'a Ledger], quota: QuotaId, index: usize) -> Self {
        let accounts = || ledgers.iter().filter_map(|ledger| ledger.accounts.get(&quota));
        let changes = accounts().flat_map(|account| &account.changes);
        let changes = changes.map(|change| (change.amounts[index], change));
        Self {
            initial: accounts().map(|account| account.initial[index]).sum(),
            changes: changes.filter(|(amount, _)| *amount != 0).collect(),
        }
    }

    /// Returns the raises that may have executed by each time, and the reductions that were visible by each.
    fn build_upper_bound(&self) -> [CumulativeSum; 2] {
        let (raises, reductions): (Vec<_>, Vec<_>) = self.changes.iter().partition(|it| it.0 > 0);
        let raises = raises.into_iter().map(|&(amount, change)| (change.earliest_time, amount));
        let reductions = reductions.into_iter().map(|&(amount, it)| (it.visible_time, amount));
        [CumulativeSum::new(self.initial, raises), CumulativeSum::new(0, reductions)]
    }
}

/// An initial value, and the sum after each amount in the order of their times.
struct CumulativeSum(i128, Vec<(Timestamp, i128)>);

impl CumulativeSum {
    fn new(initial: i128, amounts: impl Iterator<Item = (Timestamp, i128)>) -> Self {
        let (mut sums, mut sum) = (Vec::from_iter(amounts), initial);
        sums.sort_unstable();
        for (_, amount) in &mut sums {
            sum += *amount;
            *amount = sum;
        }
        Self(initial, sums)
    }

    fn get_sum_before(&self, time: Timestamp) -> i128 {
        self.1[..self.1.partition_point(|it| it.0 < time)].last().map_or(self.0, |it| it.1)
    }
}

struct QuotaChecker<'a> {
    ledgers: &'a [&'a Ledger],
    clock_uncertainty: Duration,
    findings: &'a mut Findings,
}

/// `ledgers` is indexed by shard.
pub(crate) fn check_quotas(
    ledgers: &[&Ledger],
    &Config { clock_uncertainty, has_polled_entries, .. }: &Config,
    findings: &mut Findings,
) {
    let Some(ledger) = ledgers.get(usize::from(QUOTA_SHARD.0)) else { return };
    let mut checker = QuotaChecker { ledgers, clock_uncertainty, findings };
    let mut upper_bounds = BTreeMap::new();
    for (&quota, revisions) in &ledger.revisions {
        for index in 0..AMOUNT_NAMES.len() {
            let usage = Usage::new(ledgers, quota, index);
            upper_bounds.insert((quota, index), usage.build_upper_bound());
            // The time of a poll does not show that a reduction was unsaved before it.
            if !has_polled_entries {
                checker.check_provisional_raises((quota, index), revisions, &usage);
            }
            checker.check_bound((quota, index), revisions, usage);
        }
    }
    for refusal in ledgers.iter().flat_map(|ledger| &ledger.refusals) {
        checker.check_refusal(refusal, &ledger.revisions, &upper_bounds);
    }
}

impl QuotaChecker<'_> {
    fn check_bound(
        &mut self,
        (quota, index): (QuotaId, usize),
        revisions: &[Revision],
        mut usage: Usage,
    ) {
        let uncertainty = self.clock_uncertainty;
        usage.changes.sort_by_key(|&(amount, change)| match amount > 0 {
            true => (change.save_time + uncertainty, true),
            false => (change.earliest_time, false),
        });
        for (limit, start, end) in iter_limits_in_force(revisions, index) {
            let mut used = usage.initial;
            for &(amount, change) in &usage.changes {
                if amount > 0 && change.save_time + uncertainty >= end {
                    break;
                }
                let is_earlier = change.invoked <= start + uncertainty;
                if amount > 0 && change.is_excess(start, uncertainty) {
                    continue;
                }
                used += amount;
                if amount > 0 && !is_earlier && used > limit {
                    let (name, actor) = (AMOUNT_NAMES[index], Actor::Shard(change.shard));
                    let text = format!(
                        "saves {}, after which {quota} has at least {used} {name} beside the excess",
                        change.request
                    );
                    let enforcement =
                        format!("lists the limit of {limit} {name} for {quota} as enforced");
                    self.findings.report_step(
                        Rule::QuotaExceeded,
                        change.shard,
                        Step::new(change.save_time, actor, text),
                        &format!("although its limit is {limit}"),
                        [Step::new(start, Actor::Shard(QUOTA_SHARD), enforcement)],
                    );
                }
            }
        }
    }

    /// A provisional raise must fit without the reductions of other clients that were unsaved at its reply.
    fn check_provisional_raises(
        &mut self,
        (quota, index): (QuotaId, usize),
        revisions: &[Revision],
        usage: &Usage,
    ) {
        let uncertainty = self.clock_uncertainty;
        let (mut raises, mut client_reductions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &(amount, change) in &usage.changes {
            if amount < 0 {
                let key = (change.request.client, change.shard);
                client_reductions.entry(key).or_default().push((amount, change));
            } else if let Some(time) =
                change.provisional_time.filter(|&time| time + uncertainty < change.save_time)
            {
                raises.push((amount, change, time));
            }
        }
        for (limit, start, end) in
            iter_limits_in_force(revisions, index).filter(|_| !raises.is_empty())
        {
            let saved = usage.changes.iter().filter_map(|&(amount, change)| match amount > 0 {
                true if change.is_excess(start, uncertainty) => None,
                true => Some((change.save_time + 2 * uncertainty, amount)),
                false => Some((change.save_time, amount)),
            });
            let saved = CumulativeSum::new(usage.initial, saved);
            for &(amount, change, time) in &raises {
                let cut = time + uncertainty + Duration::from_nanos(1);
                if change.invoked <= start + uncertainty || cut >= end {
                    continue;
                }
                // They are in the order of the shard's log.
                let own = client_reductions
                    .get(&(change.request.client, change.shard))
                    .map_or(&[][..], |it| it);
                let own = own[..own.partition_point(|it| it.1.lsn < change.lsn)].iter().rev();
                let own_sum: i128 = own.take_while(|it| it.1.save_time >= cut).map(|it| it.0).sum();
                let used = saved.get_sum_before(cut) + own_sum + amount;
                if used > limit {
                    let (name, request) = (AMOUNT_NAMES[index], change.request);
                    let text = format!(
                        "replies provisionally to {request}, with which {quota} has at least {used} {name}"
                    );
                    self.findings.report_step(
                        Rule::EarlyProvisionalReply,
                        change.shard,
                        Step::new(time, Actor::Shard(change.shard), text),
                        &format!("although only unsaved entries of other clients keep it within its limit of {limit}"),
                        [],
                    );
                }
            }
        }
    }

    fn check_refusal(
        &mut self,
        refusal: &Refusal,
        revisions: &BTreeMap<QuotaId, Vec<Revision>>,
        upper_bounds: &BTreeMap<(QuotaId, usize), [CumulativeSum; 2]>,
    ) {
        let Refusal { invocation, result, changes } = refusal;
        let start =
            Timestamp(invocation.time.0.saturating_sub(self.clock_uncertainty.as_nanos() as u64));
        let end = result.time + self.clock_uncertainty;
        let prepared = self.bound_failed_prepares(start, end);
        let may_exceed_limit = |quota, index: usize, amount: i128| {
            let Some([raises, reductions]) = upper_bounds.get(&(quota, index)) else {
                return false;
            };
            let used = raises.get_sum_before(end + Duration::from_nanos(1))
                + reductions.get_sum_before(start)
                + prepared[index];
            let revisions: &[Revision] = &revisions[&quota];
            let first_index =
                revisions.iter().rposition(|it| it.settled.is_some_and(|time| time < start));
            let candidates =
                revisions[first_index.unwrap_or(0)..].iter().filter(|it| it.invoked <= end);
            amount > 0
                && candidates
                    .filter_map(|it| get_limit(it.limits, index))
                    .any(|limit| used + amount > limit)
        };
        let is_justified = changes.iter().any(|&(quota, amounts)| {
            (0..amounts.len()).any(|index| may_exceed_limit(quota, index, amounts[index]))
        });
        if !is_justified {
            let Actor::Shard(shard) = result.actor else { unreachable!("a shard refuses a call") };
            let reason =
                "although the call exceeds no limit at any usage that the shards had meanwhile";
            self.findings.report_step(
                Rule::WrongResult,
                shard,
                result.clone(),
                reason,
                [invocation.clone()],
            );
        }
    }

    /// Returns the most that the transactions which were prepared in the interval, and then failed, can have reserved.
    fn bound_failed_prepares(&self, start: Timestamp, end: Timestamp) -> Amounts {
        let count_prepares = |ledger: &&Ledger| {
            let prepares = &ledger.failed_prepares;
            let first_index = prepares.partition_point(|[_, resolved]| *resolved < start);
            let last_end = end + ledger.max_prepare_duration;
            let candidates =
                prepares[first_index..].iter().take_while(|[_, resolved]| *resolved <= last_end);
            candidates.filter(|[prepared, _]| *prepared <= end).count()
        };
        let count = self.ledgers.iter().map(count_prepares).sum::<usize>() as i128;
        // Any other transaction adds at most one directory.
        match self.ledgers.iter().any(|ledger| ledger.has_imports) {
            true => [1, flushline_protocol::MAX_FILE_BYTES.into()].map(|amount: i128| {
                amount * count * flushline_protocol::MAX_IMPORT_ENTRIES as i128
            }),
            false => [count, 0],
        }
    }
}
