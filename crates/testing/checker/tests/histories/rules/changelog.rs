//! The pages of the changelog.

use flushline_protocol::{
    Attributes, CallSummary, Change, ChangelogEntry, ChangelogPage, ChangelogPosition, InodeState,
    Lsn, Operation, OperationKind, Success, codec,
};

use crate::builder::History;
use crate::namespace::*;

super::define_scenarios! {
    WrongChangelog: omit_entry,
    WrongChangelog: repeat_entry,
    WrongChangelog: omit_changed_xattrs,
    WrongChangelog: report_other_state,
    WrongChangelog: skip_entry_without_gap,
    UnsavedChangelog: end_page_beyond_the_frontier,
}

type Entries = Vec<(Lsn, ChangelogEntry)>;

/// Registers a consumer, sets an extended attribute, and reads the page that `change_page` leaves.
fn read_page(history: &mut History, change_page: impl FnOnce(&mut ChangelogPage, &mut Entries)) {
    let consumer = to_name("purge");
    let register =
        Operation::RegisterConsumer { shard: S0, consumer: consumer.clone(), has_gap: false };
    let (_, registration) = history.run_mutation(register, Ok(Success::Done));
    let (name, value) = (bytes::Bytes::from("user.a"), bytes::Bytes::from("1"));
    let setxattr = Operation::Setxattr {
        inode: F,
        name: name.clone(),
        value: value.clone(),
        mode: flushline_protocol::XattrMode::Create,
    };
    let attributes = Attributes { ctime: TIME, ..get_initial_attributes(F) };
    let (id, position) = history.run_mutation(setxattr, Ok(Success::Attributes(attributes)));
    let state = InodeState {
        attributes,
        symlink_target: Default::default(),
        xattrs: Some(vec![(name, value)]),
    };
    let call = Some(CallSummary { id, kind: OperationKind::Setxattr, uid: 0, time: TIME });
    let entry =
        ChangelogEntry { call, predecessors: Vec::new(), changes: vec![Change::Updated(state)] };
    let (mut entries, lsn) = (vec![(position.lsn, entry)], position.lsn);
    let mut page = ChangelogPage {
        after: registration.into(),
        has_gap: false,
        through: lsn,
        frontier: lsn,
        entries: Default::default(),
    };
    change_page(&mut page, &mut entries);
    page.entries = entries.iter().flat_map(codec::encode).collect();
    let read = Operation::ReadChangelog {
        shard: S0,
        consumer,
        after: ChangelogPosition::default(),
        max_bytes: 4096,
    };
    history.run_read(read, Ok(Success::ChangelogPage(page.into())));
}

fn get_state(entries: &mut Entries) -> &mut InodeState {
    let Change::Updated(state) = &mut entries[0].1.changes[0] else { unreachable!() };
    state
}

fn omit_entry(history: &mut History, is_faulty: bool) {
    read_page(history, |page, entries| {
        entries.clear();
        page.through.0 -= u64::from(!is_faulty);
    });
}

fn repeat_entry(history: &mut History, is_faulty: bool) {
    read_page(history, |_, entries| entries.extend_from_within(..usize::from(is_faulty)));
}

fn omit_changed_xattrs(history: &mut History, is_faulty: bool) {
    read_page(history, |_, entries| _ = get_state(entries).xattrs.take_if(|_| is_faulty));
}

fn report_other_state(history: &mut History, is_faulty: bool) {
    read_page(history, |_, entries| get_state(entries).attributes.size += u64::from(is_faulty));
}

fn skip_entry_without_gap(history: &mut History, is_faulty: bool) {
    read_page(history, |page, entries| {
        entries.clear();
        (page.after.lsn, page.has_gap) = (page.through, !is_faulty);
    });
}

fn end_page_beyond_the_frontier(history: &mut History, is_faulty: bool) {
    read_page(history, |page, _| page.through.0 += u64::from(is_faulty));
}
