//! Counts the inodes that existed before the shard's first quota.
//!
//! Each step stores the accounts together with its cursor, and a call changes an account only for an inode
//! before the cursor. So the shard serves meanwhile, and a new leader continues the count.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::{Key, Table, decode_integer, is_xattrs_key};
use flushline_namespace::quotas::{Accounting, InodeUsage, QuotaKey};
use flushline_protocol::{EntryLabel, InodeId, QUOTA_SHARD, QuotaAmount, QuotaId, QuotaMessage};

use super::QuotaManager;
use crate::leader::executed_records::scan_prefix;
use crate::leader::scheduler::tasks::QuotaTask;
use crate::leader::state::quotas::read_account;
use crate::leader::wait::{Stop, TaskResult};

const MAX_STEP_INODES: Limit<usize> = Limit::new(LimitName::StepRecords, 2048);
/// Keeps a step within a log entry.
const MAX_STEP_ACCOUNTS: usize = 128;

impl QuotaManager<'_> {
    pub(super) fn resume_counting(&mut self) -> TaskResult {
        let accounting = self.state.quotas.read_accounting(self.context.node.store_mut())?;
        if accounting.is_some_and(|it| it.first_uncounted.is_some())
            && !std::mem::replace(&mut self.state.quotas.is_counting, true)
        {
            self.spawn_task(QuotaTask::CountInodes);
        }
        Ok(())
    }

    pub(super) fn count_inodes(&mut self) -> TaskResult {
        let accounting = self.state.quotas.read_accounting(self.context.node.store_mut())?;
        if let Some(accounting @ Accounting { first_uncounted: Some(first), .. }) = accounting {
            self.run_counting_step(accounting, first)?;
            return Err(self.context.node.store_mut().request_next_round().into());
        }
        self.state.quotas.is_counting = false;
        let negotiations = self.state.quotas.negotiations.values_mut();
        for recall in Vec::from_iter(negotiations.filter_map(|it| it.deferred_recall.take())) {
            self.spawn_task(QuotaTask::Message(QUOTA_SHARD, QuotaMessage::Grant(recall)));
        }
        Ok(())
    }

    fn run_counting_step(&mut self, mut accounting: Accounting, first: InodeId) -> TaskResult {
        let (mut usages, mut inode_count) = (BTreeMap::<QuotaId, QuotaAmount>::new(), 0);
        let (mut next, mut is_step_full) = (first, false);
        let (store, start) = (self.context.node.store_mut(), Key::for_inode(first));
        let result = scan_prefix(store, &Key::new(Table::Inode), &start, |key, value| {
            if is_xattrs_key(key) {
                return Ok(ControlFlow::Continue(()));
            }
            let id = InodeId(decode_integer(key, 0)?);
            if let Some(usage) = InodeUsage::decode(id, value)? {
                for quota in usage.iter_quotas() {
                    *usages.entry(quota).or_default() += usage.to_amount();
                }
            }
            (next, inode_count) = (InodeId(id.0.saturating_add(1)), inode_count + 1);
            is_step_full =
                inode_count >= MAX_STEP_INODES.get() || usages.len() >= MAX_STEP_ACCOUNTS;
            Ok(if is_step_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        });
        // A cache miss ends the step early.
        if inode_count == 0 || result == Err(Stop::Malformed) {
            result?;
        }
        accounting.first_uncounted = (is_step_full || result.is_err()).then_some(next);
        let mut draft = self.state.draft_entry(self.context, &[])?;
        for (quota, usage) in usages {
            let mut account = read_account(self.context.node.store_mut(), accounting, quota)?;
            account.usage += usage;
            draft.write_account(quota, &account);
        }
        draft.put(&QuotaKey::Accounting.encode(), &accounting);
        self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        self.state.quotas.accounting.set(Some(accounting));
        result
    }
}
