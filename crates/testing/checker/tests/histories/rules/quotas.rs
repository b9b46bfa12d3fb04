//! Quotas and projects. The namespace has four inodes of root: three on shard 0, and one on shard 1.

use flushline_history::{EntryLabel, ServerEvent};
use flushline_protocol::{
    Errno, InodeId, Operation, PROJECT_XATTR, QuotaAmount, QuotaId, QuotaLimits, QuotaStatus,
    Success, XattrMode,
};

use crate::builder::{History, LEADER};
use crate::namespace::*;

super::define_scenarios! {
    QuotaExceeded: create_beyond_limit,
    QuotaExceeded: create_before_enforcement,
    QuotaExceeded: create_during_enforcement,
    QuotaExceeded: create_during_change_of_limit,
    QuotaExceeded: create_before_unlink,
    QuotaExceeded: truncate_beyond_limit,
    WrongResult: refuse_below_limit,
    WrongResult: refuse_by_replaced_limit,
    WrongResult: refuse_beside_aborted_prepare,
    WrongResult: refuse_removal,
    WrongResult: remove_absent_quota,
    WrongResult: list_other_limit,
    WrongResult: omit_quota,
    WrongResult: count_removed_inode,
    WrongResult: omit_inherited_project,
    WrongResult: rename_out_of_project,
    WrongResult: link_into_project,
}

const QUOTA: QuotaId = QuotaId::User(0);
const INITIAL_INODE_COUNT: u64 = 4;

fn build_limits(free_inode_count: u64) -> Option<QuotaLimits> {
    Some(QuotaLimits { inodes: Some(INITIAL_INODE_COUNT + free_inode_count), bytes: Some(100) })
}

fn set_limit(history: &mut History, free_inode_count: u64) {
    let limits = build_limits(free_inode_count);
    history.run_mutation(Operation::SetQuota { quota: QUOTA, limits }, Ok(Success::Done));
}

fn list_quotas(history: &mut History, page: Vec<QuotaStatus>) {
    history.run_read(Operation::ListQuotas { first: QUOTA, limit: 9 }, Ok(Success::Quotas(page)));
}

fn list_limit(history: &mut History, free_inode_count: u64, is_enforced: bool) {
    let limits = build_limits(free_inode_count);
    list_quotas(history, vec![QuotaStatus { quota: QUOTA, limits, is_enforced }]);
}

fn enforce_limit(history: &mut History, free_inode_count: u64) {
    history.grant_ids(9);
    set_limit(history, free_inode_count);
    list_limit(history, free_inode_count, true);
}

fn create_file(history: &mut History) {
    let (operation, result) = build_create("g", FIRST_FREE_NUMBER);
    history.run_mutation(operation, result);
}

fn refuse_call(history: &mut History, operation: Operation) {
    let (id, position) = history.execute_mutation(operation);
    history.record_server(LEADER, ServerEvent::OverQuota { position });
    history.commit_log(S0);
    history.send_reply(id, position, Err(Errno::EDQUOT));
}

fn refuse_create(history: &mut History) {
    refuse_call(history, build_create("g", FIRST_FREE_NUMBER).0);
}

fn create_beyond_limit(history: &mut History, is_faulty: bool) {
    enforce_limit(history, u64::from(!is_faulty));
    create_file(history);
}

fn create_before_enforcement(history: &mut History, is_faulty: bool) {
    history.grant_ids(9);
    set_limit(history, 0);
    list_limit(history, 0, is_faulty);
    create_file(history);
}

/// The first create is an excess unless it has returned.
fn create_during_enforcement(history: &mut History, is_faulty: bool) {
    history.grant_ids(9);
    set_limit(history, 1);
    let (operation, result) = build_create("h", FIRST_FREE_NUMBER + 1);
    let id = history.invoke_sync(operation);
    if !is_faulty {
        list_limit(history, 1, true);
    }
    let position = history.commit_entry(S0, EntryLabel::Executed(id));
    history.send_reply(id, position, result);
    list_limit(history, 1, true);
    create_file(history);
}

fn create_during_change_of_limit(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 0);
    if is_faulty {
        create_file(history);
    }
    set_limit(history, 1);
    if !is_faulty {
        create_file(history);
    }
}

fn create_before_unlink(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 0);
    if is_faulty {
        create_file(history);
    }
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    if !is_faulty {
        create_file(history);
    }
}

fn truncate_beyond_limit(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 0);
    let size = 100 + u64::from(is_faulty);
    let attributes = flushline_protocol::Attributes { size, ..get_initial_attributes(F) };
    history
        .run_mutation(Operation::Ftruncate { inode: F, size }, Ok(Success::Attributes(attributes)));
}

fn refuse_below_limit(history: &mut History, is_faulty: bool) {
    enforce_limit(history, u64::from(is_faulty));
    refuse_create(history);
}

fn refuse_by_replaced_limit(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 0);
    set_limit(history, 1);
    list_limit(history, 1, is_faulty);
    refuse_create(history);
}

fn refuse_beside_aborted_prepare(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 1);
    let id = history.invoke_sync(build_rename(ROOT, "c", B, "c"));
    let (transaction, _) = history.prepare_transaction(id);
    if !is_faulty {
        refuse_create(history);
    }
    history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: false });
    if is_faulty {
        refuse_create(history);
    }
    history.run_mutation(build_unlink(A, "g"), Err(Errno::ENOENT));
}

fn refuse_removal(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 0);
    if is_faulty { refuse_call(history, build_unlink(A, "f")) } else { refuse_create(history) }
}

fn remove_absent_quota(history: &mut History, is_faulty: bool) {
    set_limit(history, 0);
    let quota = if is_faulty { QuotaId::Group(0) } else { QUOTA };
    history.run_mutation(Operation::SetQuota { quota, limits: None }, Ok(Success::Done));
}

fn list_other_limit(history: &mut History, is_faulty: bool) {
    set_limit(history, 0);
    set_limit(history, 1);
    list_limit(history, u64::from(!is_faulty), false);
}

fn omit_quota(history: &mut History, is_faulty: bool) {
    set_limit(history, 0);
    if !is_faulty {
        history.run_mutation(Operation::SetQuota { quota: QUOTA, limits: None }, Ok(Success::Done));
    }
    list_quotas(history, Vec::new());
}

fn read_usage(history: &mut History, quota: QuotaId, inodes: u128) {
    let usage = Success::QuotaUsage(Some(vec![QuotaAmount { inodes, bytes: 0 }]));
    history.run_read(Operation::GetQuotaUsage { shard: S0, quotas: vec![quota] }, Ok(usage));
}

fn count_removed_inode(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.drain_pipeline();
    enforce_limit(history, 0);
    history.drain_pipeline();
    read_usage(history, QuotaId::Group(0), 2 + u128::from(is_faulty));
}

/// Gives `inode` the project of `/a`.
fn set_project(history: &mut History, inode: InodeId) {
    let (name, value) = (PROJECT_XATTR.into(), Vec::from(A.0.to_le_bytes()).into());
    let operation = Operation::Setxattr { inode, name, value, mode: XattrMode::Create };
    history.run_mutation(operation, Ok(Success::Attributes(get_initial_attributes(inode))));
}

fn omit_inherited_project(history: &mut History, is_faulty: bool) {
    enforce_limit(history, 1);
    set_project(history, A);
    create_file(history);
    history.drain_pipeline();
    read_usage(history, QuotaId::Project(A), 2 - u128::from(is_faulty));
}

fn rename_out_of_project(history: &mut History, is_faulty: bool) {
    set_project(history, A);
    let result = if is_faulty { MOVED } else { Err(Errno::EXDEV) };
    history.run_transaction(build_rename(A, "f", B, "f"), result);
}

fn link_into_project(history: &mut History, is_faulty: bool) {
    set_project(history, A);
    if is_faulty {
        set_project(history, F);
    }
    let operation = Operation::Link { parent: A, name: to_name("g"), inode: F };
    history.run_mutation(operation, Err(Errno::EXDEV));
}
