//! Negative controls: each check must reject a damaged copy of a record that it accepted.

use std::time::Duration;

use flushline_client::{Errno, Error, Failure, InodeId, WatchEvent};

use crate::backups::{check_cuts, check_restored_clusters};
use crate::checks::{self, Check};
use crate::common::TIMEOUT;
use crate::fsync::check_fsync_outcomes;
use crate::imports::check_exports;
use crate::interfaces::Mount;
use crate::leases::LEASE_DURATION;
use crate::pins::check_pins;
use crate::record::{
    Call, History, Interface, Outage, OutageKind, Record, Reply, Request, Workload,
};
use crate::walks::{PathError, Resolution, SYMLINK_NAME, Tree, check_resolutions};

const PINNED_ID: InodeId = InodeId(2);
const EMPTY_PINNED_FILE: Reply = Reply::Counts { link_count: 0, size: 0 };

type Damage = fn(&mut Record);

const CONTROLS: [(&str, Check, Damage); 49] = [
    ("truncation of a removed directory", checks::check_linearizability, |record| {
        replace_with_pin(record, true, Request::SetSize(PINNED_ID, 1), Ok(Reply::Inode(PINNED_ID)));
    }),
    ("removed file that is a directory", checks::check_linearizability, |record| {
        replace_with_pin(record, false, Request::SetSize(PINNED_ID, 1), Err(Errno::EISDIR));
    }),
    ("pinned file of another size", checks::check_linearizability, |record| {
        let reply = Reply::Counts { link_count: 0, size: 1 };
        replace_with_pin(record, false, Request::Getattr(PINNED_ID), Ok(reply));
    }),
    ("pin of an inode that never existed", checks::check_linearizability, |record| {
        replace_with_pin(record, false, Request::Getattr(InodeId(u64::MAX)), Ok(EMPTY_PINNED_FILE));
    }),
    ("pin without a failover", check_pins, |record| {
        let end = replace_with_valid_pin(record).end;
        record.first_term_times.insert(PINNED_ID.shard(), end);
    }),
    ("pin of a freed inode", check_pins, |record| {
        let call = replace_with_valid_pin(record);
        let end = call.start - Duration::from_nanos(1);
        let earlier_call = Call { result: Err(Errno::ENOENT.into()), start: end, end, ..call };
        record.histories[0].calls.insert(2, earlier_call);
    }),
    ("leaked pin", check_pins, |record| record.leaked_pins.push(PINNED_ID)),
    ("stale read", checks::check_linearizability, |record| {
        let calls = &mut get_history(record, Workload::RenameRace).calls;
        let is_nonempty = |call: &&Call| matches!(&call.result, Ok(Reply::Entries(entries)) if !entries.is_empty());
        let (stale, last) = (calls.iter().find(is_nonempty).unwrap(), calls.last().unwrap());
        calls.push(Call { start: last.start, end: last.end, ..stale.clone() });
    }),
    ("rename without its insertion", checks::check_linearizability, |record| {
        let final_listings =
            get_history(record, Workload::RenameRace).calls.iter_mut().rev().take(3);
        final_listings.for_each(|call| call.result = Ok(Reply::Entries([].into())));
    }),
    ("create executed twice", checks::check_linearizability, |record| {
        find_create(record, Workload::SyncWriter).result = Err(Errno::EEXIST.into());
    }),
    ("missing saved create", checks::check_durability, |record| {
        get_history(record, Workload::CreateRace).final_entries.pop_first();
    }),
    ("surviving lost create", checks::check_durability, |record| {
        find_create(record, Workload::CreateRace).is_lost = true;
    }),
    ("observed lost creates", checks::check_dependencies, |record| {
        let calls = &mut get_history(record, Workload::CreateRace).calls;
        calls.iter_mut().for_each(|call| call.is_lost = call.is_provisional);
    }),
    ("repeated notice", checks::check_watches, |record| {
        let events = &mut get_history(record, Workload::CreateRace).watches[0].1;
        events.push(events.last().unwrap().clone());
    }),
    ("notices skipped without a gap", checks::check_watches, |record| {
        let events = &mut get_history(record, Workload::CreateRace).watches[0].1;
        *events = vec![(events[0].0, WatchEvent::Gap), events.pop().unwrap()];
    }),
    ("success while frozen", checks::check_outages, |record| {
        move_create_into_outage(record, OutageKind::Frozen);
    }),
    ("read without leases while frozen", checks::check_outages, |record| {
        move_read_into_freeze(record, false, Duration::ZERO);
    }),
    ("cached read after its lease while frozen", checks::check_outages, |record| {
        move_read_into_freeze(record, true, LEASE_DURATION);
    }),
    ("failed create while frozen", checks::check_outages, |record| {
        let call = move_create_into_outage(record, OutageKind::Frozen);
        (call.has_leases, call.result) = (true, Err(Errno::EEXIST.into()));
    }),
    ("save without a quorum", checks::check_outages, |record| {
        move_create_into_outage(record, OutageKind::NoQuorum);
    }),
    ("save without a flush", checks::check_outages, |record| {
        move_create_into_outage(record, OutageKind::NoFlush);
    }),
    ("reused id", checks::check_unique_ids, |record| {
        let result = find_create(record, Workload::SyncWriter).result.clone();
        find_create(record, Workload::CreateRace).result = result;
    }),
    ("unreachable directory", checks::check_namespace, |record| {
        get_history(record, Workload::DirectoryMoves).final_entries.pop_first();
    }),
    ("failed fsck", checks::check_namespace, |record| record.fsck_result = Err("orphan".into())),
    ("timeout", checks::check_definite_results, |record| {
        find_create(record, Workload::CreateRace).result = Err(Error::Failed(Failure::TimedOut));
    }),
    ("stale read by fs batch", checks::check_linearizability, |record| {
        append_stale_lookup(record, Interface::Batch);
    }),
    ("stale read on a mount", checks::check_linearizability, |record| {
        append_stale_lookup(record, Interface::Mount);
    }),
    ("unavailable shard", checks::check_probes, |record| {
        record.probe_results.push(Err("ETIMEDOUT".into()));
    }),
    ("successful fsync after a create that never executed", check_fsync_outcomes, |record| {
        let create = Call {
            request: Request::Create((InodeId::ROOT, 0)),
            result: Err(Error::Failed(Failure::TimedOut)),
            ..find_create(record, Workload::Timeouts).clone()
        };
        get_history(record, Workload::Timeouts).calls.insert(0, create);
    }),
    ("executed create that was reported as unsent", check_fsync_outcomes, |record| {
        find_create(record, Workload::Timeouts).result = Err(Error::Failed(Failure::Unavailable));
    }),
    ("fsync that names a resolved create", check_fsync_outcomes, |record| {
        let calls = &mut get_history(record, Workload::Timeouts).calls;
        let failure = calls.iter().find(|call| matches!(call.result, Err(Error::Unsaved(_))));
        calls.push(failure.unwrap().clone());
    }),
    ("outcome that stays unknown", check_fsync_outcomes, |record| {
        get_history(record, Workload::Timeouts).calls.retain(|call| call.request != Request::Fsync);
    }),
    ("fsync without a flush", check_fsync_outcomes, |record| {
        let create = find_create(record, Workload::Timeouts);
        create.is_provisional = true;
        let (shard, start) = (create.get_saved_inode().unwrap().shard(), create.start);
        record.outages =
            vec![Outage { kind: OutageKind::NoFlush, shard, start, end: start + TIMEOUT }];
    }),
    (
        "leaked lock",
        |record| checks::check_idle_status(&record.idle_status),
        |record| {
            record.idle_status["shards"][1]["replicas"][2]["lock_count"] = 1.into();
        },
    ),
    ("page without a name that moves between stripes", checks::check_linearizability, |record| {
        let calls = &mut get_striped_history(record, Workload::RenameRace).calls;
        calls.iter_mut().rev().take(3).for_each(|call| call.result = Ok(Reply::Entries([].into())));
    }),
    ("stat that counts a name on two stripes", checks::check_linearizability, |record| {
        let calls = &mut get_striped_history(record, Workload::RenameRace).calls;
        let call = calls
            .iter_mut()
            .find(|call| matches!(call.request, Request::Getattr(id) if id.is_striped()));
        call.unwrap().result = Ok(Reply::Counts { link_count: 2, size: 2 });
    }),
    ("notices of stripes skipped without a gap", checks::check_watches, |record| {
        for (_, events) in &mut get_striped_history(record, Workload::CreateRace).watches {
            events.drain(1..events.len() - 1);
        }
    }),
    ("path through a renamed ancestor", check_resolutions, |record| {
        insert_unnoticed_change(record, |tree| {
            let directory = tree.entries.remove(&(tree.root, tree.symlink_target)).unwrap();
            tree.entries.insert((tree.root, u64::MAX), directory);
        });
    }),
    ("path through an ancestor after its chmod", check_resolutions, |record| {
        insert_unnoticed_change(record, |tree| _ = tree.private_directories.insert(tree.root));
    }),
    ("path through a replaced symlink", check_resolutions, |record| {
        insert_unnoticed_change(record, |tree| tree.symlink_target += 1);
    }),
    ("ESTALE during a chmod", check_resolutions, |record| {
        insert_unnoticed_change(record, |tree| _ = tree.private_directories.insert(tree.root));
        let end = record.paths.resolutions[0].end;
        (record.paths.changes[1].end, record.paths.resolutions[0].result) =
            (end, Err(PathError::Stale));
    }),
    ("pipelined requests in reverse order", checks::check_pipelines, |record| {
        get_history(record, Workload::SyncPipeline).calls.chunks_mut(2).for_each(<[_]>::reverse);
    }),
    ("backup that precedes its command", check_cuts, |record| {
        let end = record.histories[0].calls.last().unwrap().end;
        record.restores[0].interval = end..=end;
    }),
    ("backup of two clients at different instants", check_cuts, |record| {
        // Each history alone has a state from within the interval.
        let History { directories, calls, final_entries, .. } =
            get_history(record, Workload::CreateRace).clone();
        let restore = &mut record.restores[0];
        restore.interval = *restore.interval.start()..=calls.last().unwrap().end;
        for directory in directories {
            let entries = final_entries.range((directory, 0)..=(directory, u64::MAX));
            restore
                .listings
                .insert(directory, entries.map(|(key, inode)| (key.1, *inode)).collect());
        }
    }),
    ("backup with half of a rename", check_cuts, |record| {
        let (key, inode) =
            get_history(record, Workload::RenameRace).final_entries.pop_first().unwrap();
        record.restores[0].listings.get_mut(&key.0).unwrap().insert(key.1, inode);
    }),
    ("restored cluster that repeats an id", check_restored_clusters, |record| {
        let id = find_create(record, Workload::SyncWriter).get_saved_inode().unwrap();
        record.restores[0].new_ids.push(id);
    }),
    ("failed fsck of a restored cluster", check_restored_clusters, |record| {
        record.restores[0].fsck_result = Err("orphan".into());
    }),
    ("resumed import that skips an entry", check_exports, |record| {
        _ = record.imports.exports[1].pop()
    }),
    ("resumed import that changes an mtime", check_exports, |record| {
        record.imports.exports[0][1]["mtime"] = "0.000000000".into();
    }),
];

pub fn assert_damage_is_detected(record: &Record) {
    for (description, check, apply_damage) in CONTROLS {
        if description.ends_with("on a mount") && !Mount::is_supported() {
            continue;
        }
        let mut damaged_record = record.clone();
        apply_damage(&mut damaged_record);
        assert!(check(&damaged_record).is_err(), "not detected: {description}");
    }
}

fn get_history(record: &mut Record, workload: Workload) -> &mut History {
    record.histories.iter_mut().find(|history| history.workload == workload).unwrap()
}

fn get_striped_history(record: &mut Record, workload: Workload) -> &mut History {
    record.histories.retain(|history| history.directories[0].is_striped());
    get_history(record, workload)
}

/// Leaves three calls: the creation of [`PINNED_ID`], its removal, and `request`.
fn replace_with_pin(
    record: &mut Record,
    is_directory: bool,
    request: Request,
    result: Result<Reply, Errno>,
) {
    let create = find_create(record, Workload::SyncWriter).clone();
    record.histories.truncate(1);
    record.first_term_times.clear();
    let key = (record.histories[0].directories[0], 0);
    let requests = if is_directory {
        [Request::Mkdir(key, PINNED_ID.shard()), Request::Rmdir(key), request]
    } else {
        [Request::Create(key), Request::Unlink(key), request]
    };
    let results = [Ok(Reply::Inode(PINNED_ID)), Ok(Reply::Done), result.map_err(Error::from)];
    let calls = requests.into_iter().zip(results).zip(0..).map(|((request, result), index)| {
        let end = create.end + Duration::from_secs(index);
        Call { request, result, start: end, end, confirmation: end, ..create }
    });
    record.histories[0].calls = calls.collect();
}

/// Returns the call that finds the pinned file.
fn replace_with_valid_pin(record: &mut Record) -> Call {
    replace_with_pin(record, false, Request::Getattr(PINNED_ID), Ok(EMPTY_PINNED_FILE));
    checks::check_linearizability(record).and(check_pins(record)).expect("the pin must be valid");
    record.histories[0].calls[2].clone()
}

/// Simulates a stale cache: a change completes before a resolution, which keeps its result.
fn insert_unnoticed_change(record: &mut Record, change_tree: fn(&mut Tree)) {
    let paths = &mut record.paths;
    let mut change = paths.changes[0].clone();
    let directory = (0..3).fold(change.tree.root, |parent, _| change.tree.entries[&(parent, 0)]);
    let (names, result) = (vec![SYMLINK_NAME, 0, 0], Ok(directory));
    paths.changes.truncate(1);
    paths.resolutions =
        vec![Resolution { is_privileged: false, names, result, ..paths.resolutions[0] }];
    check_resolutions(record).expect("the result must be valid without the change");
    change_tree(&mut change.tree);
    record.paths.changes.push(change);
}

fn find_create(record: &mut Record, workload: Workload) -> &mut Call {
    let is_saved_create = |call: &&mut Call| {
        matches!(call.request, Request::Create(_)) && call.result.is_ok() && !call.is_provisional
    };
    get_history(record, workload).calls.iter_mut().find(is_saved_create).unwrap()
}

/// Adds a lookup to the final listings that misses an existing name, or else finds a removed one. A copy of
/// an arbitrary lookup may still be valid then, above all in a short history.
fn append_stale_lookup(record: &mut Record, interface: Interface) {
    let is_match = |call: &&Call| matches!(call.request, Request::Lookup(_)) && call.result.is_ok();
    for History { calls, final_entries, .. } in &mut record.histories {
        if calls.iter().all(|call| call.interface != interface) {
            continue;
        }
        let stale = match final_entries.keys().next() {
            Some(&key) => Some((Request::Lookup(key), Err(Errno::ENOENT.into()))),
            None => calls.iter().find(is_match).map(|call| (call.request, call.result.clone())),
        };
        let last = calls.last().unwrap().clone();
        calls.extend(stale.map(|(request, result)| Call { interface, request, result, ..last }));
    }
}

fn move_create_into_outage(record: &mut Record, kind: OutageKind) -> &mut Call {
    let outage = *record.outages.iter().find(|outage| outage.kind == kind).unwrap();
    let parent = record.histories[0].directories[usize::from(outage.shard.0)];
    let call = find_create(record, Workload::CreateRace);
    (call.request, call.start, call.end) =
        (Request::Create((parent, 0)), outage.start, outage.start);
    call
}

/// Leaves one call, which starts `delay` into the only outage.
fn move_read_into_freeze(record: &mut Record, has_leases: bool, delay: Duration) {
    let create = find_create(record, Workload::SyncWriter).clone();
    let (directory, start) = (record.histories[0].directories[0], create.start);
    let (kind, shard) = (OutageKind::Frozen, directory.shard());
    record.outages = vec![Outage { kind, shard, start, end: start + TIMEOUT }];
    let (request, start) = (Request::Lookup((directory, 0)), start + delay);
    record.histories.truncate(1);
    record.histories[0].calls = vec![Call { request, has_leases, start, end: start, ..create }];
}
