//! Negative controls: each check must reject a damaged copy of a record that it accepted.

use flushline_client::{Errno, Error, Failure, InodeId, WatchEvent};

use crate::checks::{self, Check};
use crate::common::TIMEOUT;
use crate::fsync::check_fsync_outcomes;
use crate::interfaces::Mount;
use crate::record::{
    Call, History, Interface, Outage, OutageKind, Record, Reply, Request, Workload,
};

type Damage = fn(&mut Record);

const CONTROLS: [(&str, Check, Damage); 24] = [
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
        repeat_first_lookup(record, Interface::Batch);
    }),
    ("stale read on a mount", checks::check_linearizability, |record| {
        repeat_first_lookup(record, Interface::Mount);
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

fn find_create(record: &mut Record, workload: Workload) -> &mut Call {
    let is_saved_create = |call: &&mut Call| {
        matches!(call.request, Request::Create(_)) && call.result.is_ok() && !call.is_provisional
    };
    get_history(record, workload).calls.iter_mut().find(is_saved_create).unwrap()
}

/// Repeats the first successful lookup after the final listings.
fn repeat_first_lookup(record: &mut Record, interface: Interface) {
    let is_match = |call: &&Call| {
        call.interface == interface
            && matches!(call.request, Request::Lookup(_))
            && call.result.is_ok()
    };
    for History { calls, .. } in &mut record.histories {
        let Call { start, end, .. } = *calls.last().unwrap();
        let stale = calls.iter().find(is_match).map(|call| Call { start, end, ..call.clone() });
        calls.extend(stale);
    }
}

fn move_create_into_outage(record: &mut Record, kind: OutageKind) {
    let outage = *record.outages.iter().find(|outage| outage.kind == kind).unwrap();
    let parent = record.histories[0].directories[usize::from(outage.shard.0)];
    let call = find_create(record, Workload::CreateRace);
    (call.request, call.start, call.end) =
        (Request::Create((parent, 0)), outage.start, outage.start);
}
