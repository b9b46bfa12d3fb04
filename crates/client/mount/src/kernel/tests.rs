//! Drives [`Kernel`] with the requests that Linux sends for each system call.

use std::sync::Weak;
use std::time::{Duration, Instant};

use flushline_client::{Attributes, Child, FileKind, FileTime, Name};
use fuser::INodeNo;

use super::*;
use crate::convert::to_inode;

const THREAD: ThreadId = ThreadId(7);
const OTHER_THREAD: ThreadId = ThreadId(8);
/// The tree has the directories `/a`, `/a/c` and `/b`, and the file `/a/f`.
const ROOT: INodeNo = INodeNo::ROOT;
const A: INodeNo = INodeNo(2);
const B: INodeNo = INodeNo(3);
const C: INodeNo = INodeNo(4);
const FILE: INodeNo = INodeNo(5);

#[derive(Clone, Copy, Debug)]
enum Request {
    Getattr(INodeNo),
    /// With the service's result.
    Lookup(INodeNo, &'static str, Option<INodeNo>),
}

/// What the state machine has concluded from one request.
#[derive(Debug, PartialEq)]
enum Conclusion {
    RenameTarget,
    RenameSource,
    Relocate(INodeNo, INodeNo, Destination),
    List(INodeNo, ListingScope),
    Stale,
    Removed,
}

use Conclusion::{List, Relocate, Removed, RenameTarget, Stale};
use Request::{Getattr, Lookup};

const WALK_TO_A: [Request; 3] = [Getattr(ROOT), Lookup(ROOT, "a", Some(A)), Getattr(A)];
const WALK_TO_B: [Request; 3] = [Getattr(ROOT), Lookup(ROOT, "b", Some(B)), Getattr(B)];
/// The requests of `rename("/a/c", "/b/c")` between its walks and the rename.
const MOVE_OF_C: [Request; 5] =
    [Lookup(A, "c", Some(C)), Lookup(B, "c", None), Getattr(A), Getattr(B), Getattr(C)];

fn build_attributes(node: INodeNo) -> Attributes {
    let kind = if node == FILE { FileKind::File } else { FileKind::Directory };
    let (id, time) = (to_inode(node), FileTime(0));
    let (atime, mtime, ctime) = (time, time, time);
    Attributes {
        id,
        kind,
        mode: 0o755,
        uid: 0,
        gid: 0,
        link_count: 2,
        size: 0,
        device: 0,
        atime,
        mtime,
        ctime,
    }
}

fn build_location(parent: INodeNo, name: &str) -> Location {
    Location { parent, name: Name::new(name).unwrap() }
}

struct Driver {
    kernel: Kernel,
    /// The service's parent of `C`.
    parent_of_c: INodeNo,
}

impl Driver {
    /// The kernel has a dentry of every inode.
    fn new() -> Self {
        let mut kernel = Kernel::default();
        kernel.nodes.record_attributes(build_attributes(ROOT));
        for (parent, name, node) in [(ROOT, "a", A), (ROOT, "b", B), (A, "c", C), (A, "f", FILE)] {
            kernel.nodes.add_lookup(build_location(parent, name), build_attributes(node));
        }
        Self { kernel, parent_of_c: A }
    }

    fn send_requests(&mut self, thread: ThreadId, requests: &[&[Request]]) -> Vec<Conclusion> {
        let send_request = |request| match request {
            Getattr(node) => self.send_getattr(thread, node),
            Lookup(parent, name, child) => {
                self.send_lookup(thread, build_location(parent, name), child)
            }
        };
        requests.concat().into_iter().flat_map(send_request).collect()
    }

    /// Every relocation succeeds.
    fn send_getattr(&mut self, thread: ThreadId, node: INodeNo) -> Vec<Conclusion> {
        let kernel = &mut self.kernel;
        let mut getattr = match kernel.begin_getattr(thread, node) {
            GetattrStart::Fetch(getattr) => getattr,
            GetattrStart::Stale => return vec![Stale],
            GetattrStart::Removed => return vec![Removed],
        };
        let mut conclusions =
            Vec::from_iter(getattr.is_rename_source.then_some(Conclusion::RenameSource));
        let mut relocate = |kernel: &mut Kernel, node, parent, destination| {
            kernel.nodes.set_location(node, build_location(parent, "c"));
            assert!(kernel.confirm_parent(node, parent));
            conclusions.push(Relocate(node, parent, destination));
        };
        while let Some(found) = kernel.find_next_relocation(&mut getattr.deferred_checks) {
            relocate(kernel, found.node, found.parent, found.destination);
        }
        let scope = kernel.advance_repeated_walk(thread, node, &getattr);
        if node == C && kernel.check_parent(thread, C, self.parent_of_c, &getattr) {
            relocate(kernel, C, self.parent_of_c, Destination::Current);
        }
        conclusions.extend(scope.map(|scope| List(node, scope)));
        kernel.finish_getattr(thread, build_attributes(node));
        conclusions
    }

    fn send_lookup(
        &mut self,
        thread: ThreadId,
        location: Location,
        child: Option<INodeNo>,
    ) -> Vec<Conclusion> {
        let kernel = &mut self.kernel;
        let is_target = kernel.begin_lookup(thread, &location).is_some();
        let mut conclusions = Vec::from_iter(is_target.then_some(RenameTarget));
        let Some(attributes) = child.map(build_attributes) else {
            kernel.fail_lookup(thread, location, true);
            return conclusions;
        };
        let is_accepted =
            kernel.accept_lookup(thread, location.clone(), attributes, is_target).is_some();
        let child = is_accepted.then_some(Child { id: attributes.id, kind: attributes.kind });
        kernel.finish_lookup(thread, location, child);
        conclusions.extend((!is_accepted).then_some(Stale));
        conclusions
    }
}

/// No request shows the end of a call, so what one call leaves behind must not affect the next.
#[test]
fn only_renames_are_taken_for_renames_in_any_sequence_of_three_calls() {
    let lookup_file = Lookup(A, "f", Some(FILE));
    let calls: [(&[&[Request]], &[Conclusion]); 9] = [
        // `stat`, an `O_PATH` open of a file and of a directory, a missing name, `fstat`, and `stat ..`.
        (&[&WALK_TO_A, &[lookup_file, Getattr(FILE)]], &[]),
        (&[&WALK_TO_A, &[lookup_file]], &[]),
        (&[&WALK_TO_A, &[Lookup(A, "c", Some(C))]], &[]),
        (&[&WALK_TO_B, &[Lookup(B, "g", None)]], &[]),
        (&[&[Getattr(C)]], &[]),
        (&[&[Getattr(C), Getattr(A)]], &[]),
        // A failed revalidation repeats the lookup.
        (&[&WALK_TO_A, &[lookup_file, lookup_file, Getattr(FILE)]], &[]),
        // Renames that the kernel's permission check refuses.
        (
            &[&WALK_TO_A, &WALK_TO_A, &[lookup_file, Lookup(A, "g", None), Getattr(A)]],
            &[RenameTarget],
        ),
        (&[&WALK_TO_A, &WALK_TO_B, &MOVE_OF_C], &[RenameTarget, Conclusion::RenameSource]),
    ];
    for number in 0..calls.len().pow(3) {
        let mut driver = Driver::new();
        let indexes = [0, 1, 2].map(|digit| number / calls.len().pow(digit) % calls.len());
        for (requests, expected) in indexes.map(|index| calls[index]) {
            let mut conclusions = Vec::new();
            for request in requests.concat() {
                conclusions.extend(driver.send_requests(THREAD, &[&[request]]));
                assert_eq!(driver.send_requests(OTHER_THREAD, &[&WALK_TO_B]), []);
            }
            assert_eq!(conclusions, expected, "calls {indexes:?}");
        }
    }
}

#[test]
fn two_lookups_are_no_rename_if_the_walk_cannot_be_followed() {
    assert_eq!(Driver::new().send_requests(ThreadId::UNKNOWN, &[&MOVE_OF_C]), []);
}

#[test]
fn getattr_of_a_moved_directory_relocates_it_once() {
    let mut driver = Driver { parent_of_c: B, ..Driver::new() };
    let conclusions = driver.send_requests(THREAD, &[&[Getattr(C), Getattr(B), Getattr(C)]]);
    assert_eq!(conclusions, [Relocate(C, B, Destination::Current)]);
}

#[test]
fn repeated_call_relocates_at_its_start_and_lists_each_directory_once() {
    let mut driver = Driver { parent_of_c: B, ..Driver::new() };
    let walk: &[&[Request]] = &[&WALK_TO_B, &[Lookup(B, "c", Some(C))]];
    assert_eq!(driver.send_requests(THREAD, walk), []);
    // The kernel has refused the move, and starts again.
    let expected = [
        Relocate(C, B, Destination::LastLookup),
        List(ROOT, ListingScope::FirstPage),
        List(B, ListingScope::FirstPage),
    ];
    assert_eq!(driver.send_requests(THREAD, walk), expected);
    let conclusions = driver.send_requests(THREAD, &[&[Getattr(C), Getattr(C)]]);
    assert_eq!(conclusions, [List(C, ListingScope::AllPages)]);
    assert_eq!(driver.send_requests(THREAD, walk), []);
}

#[test]
fn accepted_move_starts_no_repeated_walk() {
    let mut driver = Driver { parent_of_c: B, ..Driver::new() };
    let conclusions = driver
        .send_requests(THREAD, &[&WALK_TO_B, &[Lookup(B, "c", Some(C)), Getattr(C)], &WALK_TO_A]);
    assert_eq!(conclusions, [Relocate(C, B, Destination::LastLookup)]);
}

#[test]
fn lookup_that_would_close_a_cycle_of_dentries_is_repeated() {
    let mut driver = Driver::new();
    assert_eq!(driver.send_requests(THREAD, &[&[Getattr(C), Lookup(C, "a", Some(A))]]), [Stale]);
    assert_eq!(driver.kernel.nodes.get_parent(A), Some(ROOT));
    let conclusions = driver.send_requests(THREAD, &[&[Getattr(B)]]);
    assert_eq!(conclusions[0], Relocate(A, C, Destination::Current));
}

#[test]
fn skipped_relocation_fails_the_next_getattr_unless_a_rename_follows() {
    for (is_renamed, expected) in [(true, None), (false, Some(Stale))] {
        let mut driver = Driver { parent_of_c: ROOT, ..Driver::new() };
        assert_eq!(
            driver.send_requests(THREAD, &[&MOVE_OF_C]),
            [RenameTarget, Conclusion::RenameSource]
        );
        if is_renamed {
            driver.kernel.begin_rename(THREAD);
        }
        assert_eq!(
            driver.send_requests(THREAD, &[&[Getattr(A), Getattr(A)]]),
            Vec::from_iter(expected)
        );
    }
}

#[test]
fn repeated_rename_fails_at_its_removed_parent_after_the_check_of_the_old_one() {
    let source = RenameSource { location: build_location(ROOT, "a"), inode: to_inode(A) };
    for (is_lookup_missing, expected) in [(false, Some(Removed)), (true, None)] {
        let mut driver = Driver::new();
        driver.kernel.repeat_rename(THREAD, &source, C);
        assert_eq!(driver.send_requests(THREAD, &[&[Getattr(C), Getattr(ROOT)]]), []);
        let lookup = Lookup(ROOT, "a", (!is_lookup_missing).then_some(A));
        let conclusions = driver.send_requests(THREAD, &[&[lookup, Getattr(C), Getattr(C)]]);
        assert_eq!(conclusions, Vec::from_iter(expected));
    }
}

#[test]
fn rename_moves_the_dentry_that_the_kernel_looked_up() {
    let mut driver = Driver::new();
    driver.send_requests(THREAD, &[&MOVE_OF_C]);
    let (from, to) = (build_location(A, "c"), build_location(B, "c"));
    assert_eq!(driver.kernel.take_locked_child(THREAD, &to), None);
    // Another client has replaced the source since its lookup.
    driver.kernel.finish_rename(THREAD, &from, to.clone(), Some(to_inode(INodeNo(99))));
    assert_eq!(driver.kernel.nodes.find_directory(&to), Some(C));
    assert_eq!(driver.kernel.nodes.find_directory(&from), None);
}

#[test]
fn removal_gets_the_inode_of_its_own_lookup() {
    let (mut driver, location) = (Driver::new(), build_location(A, "c"));
    driver.send_requests(THREAD, &[&[Getattr(A), Lookup(A, "c", Some(C)), Getattr(A)]]);
    driver.send_requests(OTHER_THREAD, &[&[Getattr(A), Lookup(A, "c", Some(FILE))]]);
    assert_eq!(driver.kernel.take_locked_child(THREAD, &location).unwrap().id, to_inode(C));
}

#[test]
fn renamer_pauses_for_a_lookup_and_helps_a_refused_move() {
    let mut driver = Driver::new();
    driver.send_requests(OTHER_THREAD, &[&[Getattr(B), Lookup(B, "c", Some(C))]]);
    let kernel = &mut driver.kernel;
    kernel.record_refused_move(Relocation {
        node: C,
        parent: B,
        destination: Destination::LastLookup,
    });
    kernel.finish_rename(THREAD, &build_location(A, "f"), build_location(B, "f"), None);
    assert!(
        !kernel.continue_after_rename(THREAD, true) && !kernel.has_active_renamer(OTHER_THREAD)
    );
    assert!(kernel.continue_after_rename(THREAD, false) && kernel.has_active_renamer(OTHER_THREAD));
    assert!(kernel.continue_after_rename(THREAD, true) && !kernel.has_active_renamer(THREAD));
    let conclusions = driver.send_requests(THREAD, &[&[Getattr(ROOT)]]);
    assert_eq!(conclusions, [Relocate(C, B, Destination::LastLookup)]);
}

#[test]
fn each_open_has_one_retry() {
    let mut kernel = Kernel::default();
    let results = [THREAD, OTHER_THREAD, THREAD].map(|thread| kernel.begin_open_retry(thread));
    assert_eq!(results, [true, true, false]);
    kernel.finish_open(THREAD);
    assert!(kernel.begin_open_retry(THREAD));
}

#[test]
fn change_needs_a_refresh_only_if_replies_can_race() {
    for (threads, expected) in
        [([THREAD; 2], false), ([OTHER_THREAD, THREAD], true), ([ThreadId::UNKNOWN; 2], true)]
    {
        let mut nodes = Driver::new().kernel.nodes;
        nodes.get_node(FILE).unwrap().attribute_copy.add_reader(threads[0]);
        nodes.record_attributes(Attributes { mode: 0o700, ..build_attributes(FILE) });
        let copy = &mut nodes.get_node(FILE).unwrap().attribute_copy;
        copy.add_reader(threads[1]);
        assert_eq!(copy.needs_refresh, expected, "{threads:?}");
    }
}

#[test]
fn own_change_needs_a_refresh_only_after_another_reader() {
    for (reader, expected) in [(THREAD, false), (OTHER_THREAD, true)] {
        let mut nodes = Driver::new().kernel.nodes;
        nodes.get_node(FILE).unwrap().attribute_copy.add_reader(reader);
        nodes.record_own_change(THREAD, Attributes { mode: 0o700, ..build_attributes(FILE) });
        assert_eq!(nodes.get_node(FILE).unwrap().attribute_copy.needs_refresh, expected);
    }
}

#[test]
fn expiry_needs_a_refresh_only_if_it_can_discard_a_change() {
    for (thread, expected) in [(THREAD, false), (OTHER_THREAD, true)] {
        let mut nodes = Driver::new().kernel.nodes;
        nodes.record_own_change(THREAD, Attributes { mode: 0o700, ..build_attributes(FILE) });
        let copy = &mut nodes.get_node(FILE).unwrap().attribute_copy;
        copy.prepare_expiry(thread);
        assert_eq!(std::mem::take(&mut copy.needs_refresh), expected);
        copy.prepare_expiry(thread);
        assert!(!copy.needs_refresh);
    }
}

#[test]
fn acl_check_notices_a_mode_that_was_recorded_and_replaced() {
    let build = |mode| Attributes { mode, uid: 1, ..build_attributes(FILE) };
    let (plain, with_acl) = (build(0o640), build(0o660 | flushline_protocol::ACL_FLAG));
    let other_group = |attributes| Attributes { gid: 9, ..attributes };
    for (intermediate, expected) in [
        (plain, false),
        (build(0o660), false),
        (other_group(plain), false),
        (other_group(build(0o660)), true),
        (with_acl, true),
    ] {
        let mut kernel = Driver::new().kernel;
        kernel.nodes.record_attributes(plain);
        kernel.begin_acl_check(THREAD, plain, false);
        kernel.nodes.record_attributes(intermediate);
        kernel.nodes.record_attributes(plain);
        assert!(kernel.take_acl_check(OTHER_THREAD, Some(2), FILE).is_none());
        let check = kernel.take_acl_check(THREAD, Some(2), FILE).unwrap();
        assert_eq!(kernel.may_use_other_mode(&check, plain.into()), expected);
        assert!(kernel.take_acl_check(THREAD, Some(2), FILE).is_none());
    }
}

#[test]
fn unlink_is_pending_until_its_thread_continues_or_its_reply_is_old() {
    let (mut nodes, now) = (Driver::new().kernel.nodes, Instant::now());
    let copy = &mut nodes.get_node(FILE).unwrap().attribute_copy;
    let unlink = PendingUnlink { thread: THREAD, reply_token: Weak::new(), reply_time: Some(now) };
    for (thread, elapsed_s, expected) in
        [(THREAD, 0, false), (OTHER_THREAD, 11, false), (OTHER_THREAD, 9, true)]
    {
        copy.pending_unlink = Some(unlink.clone());
        assert_eq!(copy.has_pending_unlink(now + Duration::from_secs(elapsed_s), thread), expected);
    }
    assert_eq!(copy.decide_racing_reply(true, false), AttributeReply::Discarded);
    copy.needs_refresh = true;
    assert_eq!(copy.decide_racing_reply(true, false), AttributeReply::Unchanged);
    assert!(!copy.has_extra_link);
    assert_eq!(copy.decide_racing_reply(false, true), AttributeReply::WithExtraLink);
    assert!(copy.has_extra_link);
}
