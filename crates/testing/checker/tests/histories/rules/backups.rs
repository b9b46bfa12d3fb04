//! The cuts of backups, and what they restore to.

use flushline_history::{EntryLabel, HarnessEvent, RestoredShard, hash_record};
use flushline_protocol::{
    Attributes, DirectoryEntry, InodeId, LogPosition, NamespaceRecord, Operation, ShardId,
};

use crate::builder::History;
use crate::namespace::*;

super::define_scenarios! {
    InconsistentBackup: use_unsaved_cut,
    InconsistentBackup: omit_mutation_saved_before_start,
    InconsistentBackup: contain_only_later_mutation,
    InconsistentBackup: contain_decision_without_prepare,
    WrongRestore: skip_in_doubt_part,
    WrongRestore: keep_open_count,
    WrongRestore: keep_next_number,
}

fn commit_cut(history: &mut History, shard: ShardId) -> LogPosition {
    history.commit_entry(shard, EntryLabel::BackupCut)
}

fn report_cut(history: &mut History, positions: [LogPosition; 2]) {
    history.record_harness(HarnessEvent::BackupCut { backup: 1, positions: positions.into() });
}

fn cut_shards(history: &mut History) {
    let positions = [S0, S1].map(|shard| commit_cut(history, shard));
    report_cut(history, positions);
}

fn restore_shards(history: &mut History, digest_changes: [u64; 2], next_number: u64) {
    let shards = digest_changes.into_iter().zip([3, 1]).map(|(digest_change, inode_count)| {
        RestoredShard { digest_change, inode_count, next_number, ..Default::default() }
    });
    history.record_harness(HarnessEvent::BackupRestored { backup: 1, shards: shards.collect() });
}

fn use_unsaved_cut(history: &mut History, is_faulty: bool) {
    let positions = [commit_cut(history, S0), history.append_entry(S1, EntryLabel::BackupCut)];
    if !is_faulty {
        history.commit_log(S1);
    }
    report_cut(history, positions);
    history.commit_log(S1);
}

fn omit_mutation_saved_before_start(history: &mut History, is_faulty: bool) {
    let earlier = commit_cut(history, S0);
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.record_harness(HarnessEvent::BackupStarted { backup: 1 });
    let [later, other] = [S0, S1].map(|shard| commit_cut(history, shard));
    report_cut(history, [if is_faulty { earlier } else { later }, other]);
}

fn contain_only_later_mutation(history: &mut History, is_faulty: bool) {
    let [other, earlier] = [S0, S1].map(|shard| commit_cut(history, shard));
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.execute_mutation(Operation::Setattr { inode: B, changes: Default::default() });
    let later = commit_cut(history, S1);
    report_cut(history, [other, if is_faulty { later } else { earlier }]);
}

fn contain_decision_without_prepare(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "f"));
    let earlier = commit_cut(history, S0);
    let transaction = history.decide_transaction(id);
    let [later, other] = [S0, S1].map(|shard| commit_cut(history, shard));
    report_cut(history, [if is_faulty { earlier } else { later }, other]);
    history.resolve_transaction(id, transaction, MOVED);
}

/// Returns what the entry `f` adds to the digest of the otherwise empty directory `parent`.
fn hash_entry(parent: InodeId) -> u64 {
    let [empty, occupied] = [0, 1].map(|size| {
        hash_record(&NamespaceRecord::Inode(
            Attributes { size, ..get_initial_attributes(parent) }.into(),
        ))
    });
    let entry = DirectoryEntry { name: to_name("f"), child: FILE };
    hash_record(&NamespaceRecord::Entry { parent, entry })
        .wrapping_add(occupied)
        .wrapping_sub(empty)
}

fn skip_in_doubt_part(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "f"));
    let transaction = history.decide_transaction(id);
    cut_shards(history);
    // The directory changes between the cut and the resolution.
    history.execute_mutation(build_create("g", 5).0);
    history.resolve_transaction(id, transaction, MOVED);
    let removal = if is_faulty { 0 } else { hash_entry(A).wrapping_neg() };
    restore_shards(history, [removal, hash_entry(B)], 1 << 41);
}

fn keep_open_count(history: &mut History, is_faulty: bool) {
    history.execute_mutation(Operation::Open { inode: F, access: 4 });
    cut_shards(history);
    let [closed, restored] = [0, is_faulty.into()].map(|open_count| {
        let inode = flushline_protocol::Inode { open_count, ..get_initial_attributes(F).into() };
        hash_record(&NamespaceRecord::Inode(inode))
    });
    restore_shards(history, [restored.wrapping_sub(closed), 0], 1 << 41);
}

fn keep_next_number(history: &mut History, is_faulty: bool) {
    cut_shards(history);
    restore_shards(history, [0; 2], if is_faulty { FIRST_FREE_NUMBER } else { 1 << 41 });
}
