//! Path resolutions, and the promise of `is_unchanged`.

use flushline_history::ClientEvent;
use flushline_protocol::{
    Child, ClientId, FileKind, InodeId, Operation, OperationResult, PathCall, PathCompletion,
    PathTarget, RequestId, ResolutionId, Success, Traversal,
};

use crate::builder::{History, to_position};
use crate::namespace::*;

super::define_scenarios! {
    WrongResult: call_entry_unchanged_after_rename_back,
    WrongResult: call_entry_unchanged_before_a_later_change,
    WrongPath: overlap_step_that_may_have_changed,
    WrongPath: use_step_from_before_the_call,
    WrongPath: return_other_inode,
    StaleRead: answer_async_traverse_from_saved_state,
}

const RESOLUTION: ResolutionId = ResolutionId { client: ClientId(1), number: 1 };
const DIRECTORY: Child = Child { id: A, kind: FileKind::Directory };

fn build_traverse(parent: InodeId, name: &str) -> Operation {
    Operation::Traverse { parent, name: to_name(name), since: to_position(1, 1) }
}

fn build_traversal(parent: InodeId, child: Child, is_unchanged: bool) -> OperationResult {
    let permissions = get_initial_attributes(parent).into();
    let attributes = (child == FILE).then(|| get_initial_attributes(F));
    Ok(Success::Traversed(
        Traversal { permissions, child: Some(child), attributes, is_unchanged }.into(),
    ))
}

fn call_entry_unchanged_after_rename_back(history: &mut History, is_faulty: bool) {
    for (name, new_name) in [("a", "c"), ("c", "a")] {
        let result = Ok(Success::Renamed { moved: A, replaced: None });
        history.run_mutation(build_rename(ROOT, name, ROOT, new_name), result);
    }
    history.run_read(build_traverse(ROOT, "a"), build_traversal(ROOT, DIRECTORY, is_faulty));
}

/// The model has both later changes when it checks the read, which may ignore only those.
fn call_entry_unchanged_before_a_later_change(history: &mut History, is_faulty: bool) {
    let rename_back = |history: &mut History| {
        for (name, new_name) in [("a", "c"), ("c", "a")] {
            let result = Ok(Success::Renamed { moved: A, replaced: None });
            history.run_mutation(build_rename(ROOT, name, ROOT, new_name), result);
        }
    };
    if is_faulty {
        rename_back(history);
    }
    history.run_read(build_traverse(ROOT, "a"), build_traversal(ROOT, DIRECTORY, true));
    rename_back(history);
}

/// Reads `/a`, starts to resolve `/a/f` and runs both steps in parallel. Returns all three requests.
fn run_steps(history: &mut History, is_unchanged: bool) -> [RequestId; 3] {
    let position = to_position(1, 1);
    let earlier = history.invoke_sync(build_traverse(ROOT, "a"));
    history.send_reply(earlier, position, build_traversal(ROOT, DIRECTORY, false));
    let call = PathCall {
        caller: Default::default(),
        start: B,
        path: "/a/f".into(),
        follows_final_symlink: true,
        needs_attributes: false,
    };
    history.record_client(ClientEvent::PathInvoked { id: RESOLUTION, call: call.into() });
    let [first, second] = [(ROOT, "a"), (A, "f")]
        .map(|(parent, name)| history.invoke_sync(build_traverse(parent, name)));
    history.send_reply(second, position, build_traversal(A, FILE, false));
    history.send_reply(first, position, build_traversal(ROOT, DIRECTORY, is_unchanged));
    [earlier, first, second]
}

fn complete_resolution(history: &mut History, child: Child, steps: [RequestId; 2]) {
    let (result, steps) =
        (Ok(PathTarget { child, attributes: None }), steps.map(|id| id.sequence).into());
    let completion = Some(PathCompletion { result, steps }.into());
    history.record_client(ClientEvent::PathCompleted { id: RESOLUTION, completion });
}

fn overlap_step_that_may_have_changed(history: &mut History, is_faulty: bool) {
    let [_, first, second] = run_steps(history, !is_faulty);
    complete_resolution(history, FILE, [first, second]);
}

fn use_step_from_before_the_call(history: &mut History, is_faulty: bool) {
    let [earlier, first, second] = run_steps(history, true);
    complete_resolution(history, FILE, [if is_faulty { earlier } else { first }, second]);
}

fn return_other_inode(history: &mut History, is_faulty: bool) {
    let [_, first, second] = run_steps(history, true);
    complete_resolution(history, if is_faulty { DIRECTORY } else { FILE }, [first, second]);
}

/// A provisional traverse may name an entry that is never saved, but none before a saved one.
fn answer_async_traverse_from_saved_state(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let id = history.invoke_operation(
        1,
        build_traverse(ROOT, "a"),
        flushline_protocol::Durability::Async,
    );
    let position = to_position(1, if is_faulty { 1 } else { 3 });
    let success = build_traversal(ROOT, DIRECTORY, false).unwrap();
    history.record_client(ClientEvent::Provisional { id, position, success });
}
