//! Snapshots and transactions over the two stripes of `/s`.

use flushline_checker::Rule;
use flushline_history::{ClientEvent, Completion};
use flushline_protocol::{
    AttributeChanges, Attributes, ClientId, Errno, FileKind, InodeId, LogPosition, Name, Operation,
    RequestId, STRIPED_ID_ALIGNMENT, ShardId, Success,
};

use crate::builder::History;
use crate::namespace::*;

super::define_scenarios! {
    WrongResult: omit_hidden_stripe_from_size,
    TreeShape: remove_directory_with_hidden_entry,
    StaleRead: read_stale_hidden_stripe,
    InconsistentSnapshot: observe_half_of_rename,
    InconsistentSnapshot: observe_only_later_create,
    InconsistentSnapshot: observe_creates_in_opposite_orders,
}

fn get_directory() -> InodeId {
    InodeId::new(S0, STRIPED_ID_ALIGNMENT).to_striped(2).unwrap()
}

fn build_attributes(size: u64) -> Success {
    Success::Attributes(Attributes { id: get_directory(), size, ..get_initial_attributes(B) })
}

fn find_name(shard: ShardId) -> Name {
    let mut names = (0..).map(|number| to_name(&format!("f{number}")));
    names.find(|name| get_directory().find_stripe(name).shard() == shard).unwrap()
}

fn get_positions(history: &History) -> [LogPosition; 2] {
    [S0, S1].map(|shard| history.get_last_position(shard))
}

/// Returns the positions after the mkdir.
fn create_directory(history: &mut History) -> [LogPosition; 2] {
    history.grant_ids(STRIPED_ID_ALIGNMENT as u32);
    let mkdir =
        Operation::Mkdir { parent: ROOT, name: to_name("s"), id: get_directory(), mode: 0o755 };
    history.run_transaction(mkdir, Ok(build_attributes(0)));
    get_positions(history)
}

/// Creates a file on each of `shards`, concurrently.
fn create_files<const N: usize>(history: &mut History, shards: [ShardId; N]) {
    let executions = shards.map(|shard| {
        let (parent, name, id) = (get_directory(), find_name(shard), InodeId::new(shard, 5));
        let kind = FileKind::File;
        (
            id,
            history.execute_mutation(Operation::Create {
                parent,
                name,
                id,
                kind,
                mode: 0o755,
                device: 0,
            }),
        )
    });
    for (inode, (id, position)) in executions {
        history.commit_log(inode.shard());
        history.send_reply(id, position, Ok(Success::Attributes(get_initial_attributes(inode))));
    }
}

fn invoke_getattr(history: &mut History) -> RequestId {
    history.invoke_sync(Operation::Getattr { inode: get_directory() })
}

fn complete_getattr(history: &mut History, id: RequestId, positions: [LogPosition; 2], size: u64) {
    history.record_client(ClientEvent::StripesRead { id, positions: positions.into() });
    history.complete_operation(id, Completion::from_success(positions[0], &build_attributes(size)));
}

fn omit_hidden_stripe_from_size(history: &mut History, is_faulty: bool) {
    create_directory(history);
    let id = invoke_getattr(history);
    create_files(history, [S0, S1]);
    // The model passes the position of the read meanwhile.
    history.drain_pipeline();
    complete_getattr(history, id, get_positions(history), 2 - u64::from(is_faulty));
}

fn remove_directory_with_hidden_entry(history: &mut History, is_faulty: bool) {
    create_directory(history);
    create_files(history, [S1]);
    let result =
        if is_faulty { Ok(Success::Removed(get_directory())) } else { Err(Errno::ENOTEMPTY) };
    history.run_transaction(Operation::Rmdir { parent: ROOT, name: to_name("s") }, result);
}

fn read_stale_hidden_stripe(history: &mut History, is_faulty: bool) {
    let before = create_directory(history);
    create_files(history, [S1]);
    let id = invoke_getattr(history);
    complete_getattr(
        history,
        id,
        if is_faulty { before } else { get_positions(history) },
        (!is_faulty).into(),
    );
}

fn observe_half_of_rename(history: &mut History, is_faulty: bool) {
    create_directory(history);
    create_files(history, [S0]);
    let (before, id) = (get_positions(history), invoke_getattr(history));
    let (parent, name, new_name) = (get_directory(), find_name(S0), find_name(S1));
    history.run_transaction(
        Operation::Rename { parent, name, new_parent: parent, new_name, no_replace: false },
        Ok(Success::Renamed { moved: InodeId::new(S0, 5), replaced: None }),
    );
    let after = get_positions(history);
    let positions = if is_faulty { [before[0], after[1]] } else { after };
    complete_getattr(history, id, positions, 1 + u64::from(is_faulty));
}

fn observe_only_later_create(history: &mut History, is_faulty: bool) {
    let (before, id) = (create_directory(history), invoke_getattr(history));
    for shard in if is_faulty { [S0, S1] } else { [S1, S0] } {
        create_files(history, [shard]);
    }
    complete_getattr(history, id, [before[0], get_positions(history)[1]], 1);
}

fn observe_creates_in_opposite_orders(history: &mut History, is_faulty: bool) {
    let before = create_directory(history);
    let [first, second] = [(); 2].map(|()| invoke_getattr(history));
    create_files(history, [S0, S1]);
    let after = get_positions(history);
    complete_getattr(history, first, [before[0], after[1]], 1);
    let positions = if is_faulty { [after[0], before[1]] } else { after };
    complete_getattr(history, second, positions, 2 - u64::from(is_faulty));
}

#[test]
fn snapshot_may_omit_a_hidden_stripes_setattr_only_if_that_wrote_nothing() {
    let inconsistent = &[Rule::InconsistentSnapshot][..];
    for (event, mode, expected) in [
        (ClientEvent::SessionOpened(ClientId(1)), None, inconsistent),
        (ClientEvent::SessionStarted(ClientId(1)), Some(0o755), inconsistent),
        (ClientEvent::SessionStarted(ClientId(1)), None, &[]),
    ] {
        let history = &mut History::new();
        history.record_client(event);
        let before = create_directory(history);
        let id = invoke_getattr(history);
        let changes = AttributeChanges { mode, ..Default::default() };
        let setattr = Operation::Setattr { inode: get_directory(), changes };
        history.run_transaction(setattr, Ok(build_attributes(0)));
        complete_getattr(history, id, [get_positions(history)[0], before[1]], 0);
        assert_eq!(history.list_broken_rules(), expected);
    }
}
