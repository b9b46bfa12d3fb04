//! The fence of a client node.

use std::time::Duration;

use flushline_history::{Completion, EntryLabel, ScanEvent};
use flushline_protocol::{
    ClientId, ClientNodeId, Durability, Errno, Inode, NamespaceRecord, NodeAccess, Operation,
    Received, RequestId, Success,
};

use super::leases::{FIRST, record_cached_read};
use crate::builder::{History, LEADER};
use crate::namespace::*;

super::define_scenarios! {
    FencedNodeServed: execute_after_fence,
    FencedNodeServed: execute_with_other_restrictions,
    FencedNodeServed: prepare_after_fence,
    FencedNodeServed: read_after_fence,
    FencedNodeServed: read_cache_long_after_fence,
    UnjustifiedEviction: fence_without_request,
    UnjustifiedEviction: evict_client_of_other_node,
    UnjustifiedEviction: report_fence_of_other_node,
    NotIdle: keep_handle_of_fenced_node,
}

const FENCED_NUMBER: u32 = 1;

fn build_node(number: u32) -> ClientNodeId {
    ClientNodeId::new(number, NodeAccess::default()).unwrap()
}

fn build_client(number: u32) -> ClientId {
    ClientId(2).with_node(Some(build_node(number)))
}

fn invoke_on_node(history: &mut History, number: u32, operation: Operation) -> RequestId {
    history.invoke_operation(build_client(number).0, operation, Durability::Sync)
}

fn fence_node(history: &mut History) {
    history.receive_input(LEADER, Received::FenceRequest(build_node(FENCED_NUMBER)));
    history.commit_entry(S0, EntryLabel::NodeFenced(build_node(FENCED_NUMBER)));
}

/// Returns the fenced node's number for a faulty history.
fn select_number(is_faulty: bool) -> u32 {
    FENCED_NUMBER + u32::from(!is_faulty)
}

fn execute_after_fence(history: &mut History, is_faulty: bool) {
    let id = invoke_on_node(history, select_number(is_faulty), build_unlink(A, "f"));
    fence_node(history);
    let position = history.commit_entry(S0, EntryLabel::Executed(id));
    history.send_reply(id, position, REMOVED);
}

fn execute_with_other_restrictions(history: &mut History, is_faulty: bool) {
    fence_node(history);
    let access = NodeAccess { has_root_squash: true, is_read_only: false };
    let client = ClientId(2).with_node(ClientNodeId::new(select_number(is_faulty), access));
    let id = history.invoke_operation(client.0, build_unlink(A, "g"), Durability::Sync);
    let position = history.commit_entry(S0, EntryLabel::Executed(id));
    history.send_reply(id, position, Err(Errno::ENOENT));
}

fn prepare_after_fence(history: &mut History, is_faulty: bool) {
    let id = invoke_on_node(history, FENCED_NUMBER, build_rename(A, "f", B, "f"));
    if is_faulty {
        fence_node(history);
    }
    let (transaction, position) = history.prepare_transaction(id);
    if !is_faulty {
        fence_node(history);
    }
    history.decide_prepare(id, transaction, position);
    history.resolve_transaction(id, transaction, MOVED);
}

/// A result from before the fence may arrive after it.
fn read_after_fence(history: &mut History, is_faulty: bool) {
    let id = invoke_on_node(history, FENCED_NUMBER, build_lookup(A, "f"));
    fence_node(history);
    let position = if is_faulty { history.get_last_position(S0) } else { FIRST };
    history.send_reply(id, position, build_found(A));
}

fn read_cache_long_after_fence(history: &mut History, is_faulty: bool) {
    fence_node(history);
    history.advance_time(Duration::from_millis(if is_faulty { 2300 } else { 2100 }));
    let reader = (build_client(FENCED_NUMBER), FIRST);
    record_cached_read(history, reader, build_lookup(A, "f"), build_found(A));
}

fn fence_without_request(history: &mut History, is_faulty: bool) {
    history.receive_input(LEADER, Received::FenceRequest(build_node(select_number(!is_faulty))));
    history.commit_entry(S0, EntryLabel::NodeFenced(build_node(FENCED_NUMBER)));
}

fn open_file(history: &mut History, number: u32) -> RequestId {
    let id = invoke_on_node(history, number, Operation::Open { inode: F, access: 0 });
    let position = history.commit_entry(S0, EntryLabel::Executed(id));
    history.send_reply(id, position, Ok(Success::Opened { handle: id.sequence }));
    id
}

fn evict_owner(history: &mut History, RequestId { client, sequence: handle }: RequestId) {
    history.commit_entry(S0, EntryLabel::Evicted(client));
    history.commit_entry(S0, EntryLabel::HandleReclaimed { inode: F, client, handle });
}

fn evict_client_of_other_node(history: &mut History, is_faulty: bool) {
    let id = open_file(history, select_number(!is_faulty));
    fence_node(history);
    evict_owner(history, id);
}

fn report_fence_of_other_node(history: &mut History, is_faulty: bool) {
    fence_node(history);
    let id = invoke_on_node(history, select_number(!is_faulty), build_lookup(A, "f"));
    history.complete_operation(id, Completion::Evicted);
    history.end_run(0, &[]);
}

fn keep_handle_of_fenced_node(history: &mut History, is_faulty: bool) {
    let id = open_file(history, FENCED_NUMBER);
    fence_node(history);
    if !is_faulty {
        evict_owner(history, id);
    }
    history.advance_time(Duration::from_secs(11));
    let inode = Inode { open_count: 1, ..get_initial_attributes(F).into() };
    let change = is_faulty.then_some(ScanEvent::Changed(NamespaceRecord::Inode(inode)));
    history.end_run(0, change.as_slice());
}
