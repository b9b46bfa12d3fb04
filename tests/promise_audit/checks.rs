//! The checks of a record. Each returns its first violation.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use flushline_client::{Errno, Error, Failure, InodeId, ShardId, WatchEvent};
use serde_json::Value;

use crate::leases::LEASE_DURATION;
use crate::model::{Inode, Model};
use crate::pins::RemovedInodes;
use crate::record::{
    Call, EntryKey, History, Interface, Outage, OutageKind, Record, Reply, Request, Workload,
    find_stripe, parse_name,
};
use anyhow::{Context, Result, bail, ensure};

pub type Check = fn(&Record) -> Result<()>;

pub const CHECKS: [(&str, Check); 17] = [
    ("linearizability, atomicity", check_linearizability),
    ("pins", crate::pins::check_pins),
    ("durability, exactly_once", check_durability),
    ("dependency", check_dependencies),
    ("fsync", crate::fsync::check_fsync_outcomes),
    ("watch", check_watches),
    ("barrier", check_outages),
    ("unique_ids", check_unique_ids),
    ("namespace", check_namespace),
    ("liveness of operations", check_definite_results),
    ("liveness during tolerated faults", check_probes),
    ("liveness of locks", |record| check_idle_status(&record.idle_status)),
    ("paths", crate::walks::check_resolutions),
    ("order of fs batch --concurrency", check_pipelines),
    ("consistent cuts", crate::backups::check_cuts),
    ("restored clusters", crate::backups::check_restored_clusters),
    ("import and export", crate::imports::check_exports),
];

/// In these workloads the order of the mutations is known, so no search is needed.
pub const ORDERED_WORKLOADS: &[Workload] =
    &[Workload::SyncWriter, Workload::AsyncWriter, Workload::RenameRace];

/// `changes[n]` leads from `states[n]` to `states[n + 1]`.
pub struct StateSequence<'a> {
    pub states: Vec<Model>,
    pub changes: Vec<&'a Call>,
    pub removed: RemovedInodes<'a>,
    reads: Vec<&'a Call>,
}

pub fn select_histories<'a>(
    record: &'a Record,
    workloads: &'a [Workload],
) -> impl Iterator<Item = &'a History> {
    record.histories.iter().filter(|history| workloads.contains(&history.workload))
}

fn is_read(request: Request) -> bool {
    matches!(request, Request::Lookup(_) | Request::List(_) | Request::Getattr(_))
}

fn execute_call(state: &mut Model, call: &Call) -> Result<Reply, Errno> {
    if is_read(call.request) {
        state.execute_read(call.request)
    } else {
        state.execute_mutation(call.request, call.get_saved_inode().unwrap_or(InodeId::ROOT))
    }
}

/// `history` has one of the [`ORDERED_WORKLOADS`].
pub fn derive_states(history: &History) -> Result<StateSequence<'_>> {
    let is_race = history.workload == Workload::RenameRace;
    let calls = history.calls.iter().filter(|call| call.request != Request::Fsync);
    let (reads, mut mutations): (Vec<_>, Vec<_>) =
        calls.partition(|call| is_read(call.request) || is_race && call.result.is_err());
    mutations.sort_by_key(|call| match call.request {
        Request::Rename { target, .. } if is_race => target.1,
        _ => 0,
    });
    let (mut states, mut changes) = (vec![Model::new(history.directories)], Vec::new());
    let mut removed = RemovedInodes::default();
    for call in mutations {
        let previous = &states[changes.len()];
        let mut state = previous.clone();
        let expected = execute_call(&mut state, call);
        let pinned = removed.find_pinned_inode(call, changes.len());
        let pinned = pinned.filter(|_| expected == Err(Errno::ENOENT));
        ensure!(
            call.has_result(&expected) || pinned.is_some(),
            "expected {expected:?} from {call:?}"
        );
        let unnamed = match (call.request, pinned) {
            (Request::SetSize(_, size), Some(file)) if call.result.is_ok() => {
                Some(Inode { size, ..file })
            }
            _ => previous.find_removed_inode(&state),
        };
        if unnamed.is_some() || state != *previous {
            unnamed.into_iter().for_each(|inode| removed.add_version(call, states.len(), inode));
            states.push(state);
            changes.push(call);
        }
    }
    Ok(StateSequence { states, changes, removed, reads })
}

pub fn check_linearizability(record: &Record) -> Result<()> {
    select_histories(record, ORDERED_WORKLOADS)
        .try_for_each(|history| check_reads(&derive_states(history)?))
}

/// Requests that may overlap commute, so every result equals that of a sequential execution.
pub fn check_pipelines(record: &Record) -> Result<()> {
    for history in select_histories(record, &[Workload::SyncPipeline, Workload::AsyncPipeline]) {
        let mut state = Model::new(history.directories);
        for call in history.calls.iter().filter(|call| call.request != Request::Fsync) {
            let expected = execute_call(&mut state, call);
            ensure!(call.has_result(&expected), "expected {expected:?} from {call:?}");
        }
    }
    Ok(())
}

/// Each read takes the earliest state that gives its result and follows every completed call, which
/// constrains later reads the least.
fn check_reads(StateSequence { states, changes, removed, reads }: &StateSequence) -> Result<()> {
    let mut completions: BinaryHeap<_> =
        changes.iter().zip(1..).map(|(call, index)| Reverse((call.confirmation, index))).collect();
    let mut min_index = 0;
    for read in reads {
        while let Some(&Reverse((end, index))) = completions.peek()
            && end < read.start
        {
            min_index = min_index.max(index);
            completions.pop();
        }
        let request = match read.request {
            Request::Rename { source, .. } => Request::Lookup(source),
            request => request,
        };
        let index = (min_index..states.len())
            .take_while(|&index| index == 0 || changes[index - 1].start <= read.end)
            .find(|&index| {
                read.has_result(&states[index].execute_read(request))
                    || removed.find_pinned_inode(read, index).is_some()
            });
        let Some(index) = index else {
            let nearby_changes =
                &changes[min_index.saturating_sub(2)..changes.len().min(min_index + 2)];
            bail!(
                "no state from {:?} on explains {read:?}; changes: {nearby_changes:?}",
                states[min_index]
            );
        };
        completions.push(Reverse((read.end, index)));
    }
    Ok(())
}

/// Returns the saved call that added each name of a workload that removes none.
pub fn index_insertions(history: &History) -> Result<BTreeMap<EntryKey, &Call>> {
    let mut insertions = BTreeMap::new();
    for call in history.calls.iter().filter(|call| call.get_saved_inode().is_some()) {
        if let Request::Create(key) | Request::Link(key, _) = call.request
            && let Some(other) = insertions.insert(key, call)
        {
            bail!("both {other:?} and {call:?} are saved");
        }
    }
    Ok(insertions)
}

/// The final entries are exactly the saved insertions: none is missing, and no lost or failed one exists.
pub fn check_durability(record: &Record) -> Result<()> {
    for history in select_histories(record, &[Workload::CreateRace]) {
        let insertions = index_insertions(history)?;
        for key in insertions.keys().chain(history.final_entries.keys()) {
            let (call, actual) = (insertions.get(key), history.final_entries.get(key).copied());
            let expected = call.and_then(|call| call.get_saved_inode());
            ensure!(actual == expected, "{key:?} is {actual:?} after the saved call {call:?}");
        }
    }
    Ok(())
}

/// Whatever a client observed of another's create, `EEXIST` included, comes from a saved create.
pub fn check_dependencies(record: &Record) -> Result<()> {
    for history in select_histories(record, &[Workload::CreateRace]) {
        let insertions = index_insertions(history)?;
        for call in &history.calls {
            let find_cause = |key| insertions.get(&key).filter(|cause| cause.start <= call.end);
            let is_valid = match (call.request, &call.result) {
                (Request::Create(key), Err(Error::Errno(Errno::EEXIST))) => {
                    find_cause(key).is_some()
                }
                (Request::Lookup(key), Ok(_)) => find_cause(key)
                    .is_some_and(|cause| cause.get_saved_inode() == call.get_saved_inode()),
                (Request::Lookup(key), Err(Error::Errno(Errno::ENOENT))) => {
                    find_cause(key).is_none_or(|cause| cause.confirmation >= call.start)
                }
                (_, result) => !matches!(result, Err(Error::Errno(_))),
            };
            ensure!(is_valid, "the saved creates do not explain {call:?}");
        }
    }
    Ok(())
}

/// Notices report saved changes, once and in order. Between two gaps, none is skipped. In a
/// striped directory, that order holds only within each stripe.
pub fn check_watches(record: &Record) -> Result<()> {
    for history in select_histories(record, &[Workload::CreateRace]) {
        let mut unreported = index_insertions(history)?;
        for (directory, events) in &history.watches {
            for segment in events.chunk_by(|_, next| next.1 != WatchEvent::Gap) {
                let (subscription_time, mut latest_starts) = (segment[0].0, BTreeMap::new());
                for (_, event) in &segment[1..] {
                    let WatchEvent::Changed(notice) = event else { bail!("unexpected {event:?}") };
                    let key = (*directory, parse_name(&notice.name));
                    let call = unreported
                        .remove(&key)
                        .filter(|call| call.get_saved_inode() == notice.child.map(|child| child.id))
                        .with_context(|| format!("{notice:?} is repeated or has no saved cause"))?;
                    let latest_start = latest_starts.entry(find_stripe(key)).or_insert(call.start);
                    ensure!(call.confirmation >= *latest_start, "{notice:?} is out of order");
                    *latest_start = call.start.max(*latest_start);
                }
                for (key, call) in unreported.range((*directory, 0)..=(*directory, u64::MAX)) {
                    let is_skipped = call.start > subscription_time
                        && Some(&call.confirmation) < latest_starts.get(&find_stripe(*key));
                    ensure!(!is_skipped, "neither a notice nor a gap reports {call:?}");
                }
            }
        }
    }
    Ok(())
}

/// Whether `call` started during `outage` and cannot succeed without its shard.
pub fn is_affected(call: &Call, outage: &Outage) -> bool {
    if !(outage.start..outage.end).contains(&call.start) {
        return false;
    }
    let get_shard = |key| find_stripe(key).shard();
    let shards: Vec<ShardId> = match call.request {
        Request::Create(key)
        | Request::Unlink(key)
        | Request::Rmdir(key)
        | Request::Lookup(key) => vec![get_shard(key)],
        Request::SetSize(id, _) | Request::LookupParent(id) => vec![id.shard()],
        Request::Getattr(id) | Request::List(id) => id.iter_stripes().map(InodeId::shard).collect(),
        // A mount ignores the requested shard.
        Request::Mkdir(key, shard) => {
            vec![get_shard(key), call.get_saved_inode().map_or(shard, InodeId::shard)]
        }
        Request::Link(key, id) => vec![get_shard(key), id.shard()],
        Request::Rename { source, target, .. } => vec![get_shard(source), get_shard(target)],
        Request::Fsync => return false,
    };
    // Either of two shards may return an errno alone.
    if call.result.is_ok() {
        shards.contains(&outage.shard)
    } else {
        shards.iter().all(|shard| *shard == outage.shard)
    }
}

/// Whether a lease from before `outage` can explain the result of `call`. A path interface derives most errors of
/// a mutation from reads, and Linux renames a name to itself without a request.
fn may_be_cached(call: &Call, outage: &Outage) -> bool {
    let needs_only_reads = match call.request {
        Request::Lookup(_) | Request::LookupParent(_) | Request::Getattr(_) | Request::List(_) => {
            true
        }
        Request::Rename { source, target, .. }
            if source == target && call.interface == Interface::Mount =>
        {
            true
        }
        _ => call.interface != Interface::Library && call.result.is_err(),
    };
    call.has_leases && needs_only_reads && call.start < outage.start + LEASE_DURATION
}

/// Checks the calls that both started and ended during an outage, and the fsyncs that confirm them.
pub fn check_outages(record: &Record) -> Result<()> {
    for call in
        record.list_calls().filter(|call| matches!(call.result, Ok(_) | Err(Error::Errno(_))))
    {
        let needs_flush = match call.request {
            Request::Lookup(_)
            | Request::LookupParent(_)
            | Request::Getattr(_)
            | Request::List(_) => false,
            // A rename between two links of one inode changes nothing.
            Request::Rename { no_replace: false, .. } => false,
            _ => call.result.is_ok(),
        };
        for outage in &record.outages {
            let is_unconfirmed = call.is_lost || call.confirmation >= outage.end;
            let is_allowed = match outage.kind {
                OutageKind::Frozen => false,
                OutageKind::NoQuorum => is_unconfirmed,
                OutageKind::NoFlush => is_unconfirmed || !needs_flush,
            };
            let is_inside = call.start >= outage.start && call.end < outage.end;
            ensure!(
                is_allowed
                    || !is_inside
                    || !is_affected(call, outage)
                    || may_be_cached(call, outage),
                "{call:?} ended during {outage:?}"
            );
        }
    }
    Ok(())
}

/// The ids of lost creates count too.
pub fn check_unique_ids(record: &Record) -> Result<()> {
    let mut ids =
        BTreeSet::from_iter(record.histories.iter().flat_map(|history| history.directories));
    for call in record.list_calls() {
        if let (Request::Create(_) | Request::Mkdir(..), Ok(Reply::Inode(id))) =
            (call.request, &call.result)
        {
            ensure!(ids.insert(*id), "{call:?} reuses an id");
        }
    }
    Ok(())
}

/// fsck passes, and the acknowledged moves of each directory add up to one final entry.
pub fn check_namespace(record: &Record) -> Result<()> {
    for history in select_histories(record, &[Workload::DirectoryMoves]) {
        let mut balances = BTreeMap::<EntryKey, i64>::new();
        for call in history.calls.iter().filter(|call| call.result.is_ok()) {
            if let Request::Mkdir(target, _) | Request::Rename { target, .. } = call.request {
                *balances.entry(target).or_default() += 1;
            }
            if let Request::Rename { source, .. } = call.request {
                *balances.entry(source).or_default() -= 1;
            }
        }
        balances.retain(|_, balance| *balance != 0);
        let expected = history.final_entries.keys().map(|key| (*key, 1)).collect();
        ensure!(balances == expected, "the moves add up to {balances:?}, expected {expected:?}");
    }
    record.fsck_result.clone().map_err(anyhow::Error::msg)
}

/// Every fault is far shorter than the client's timeout, and only competing creates can conflict.
pub fn check_definite_results(record: &Record) -> Result<()> {
    for history in record.histories.iter().filter(|history| history.workload != Workload::Timeouts)
    {
        for call in &history.calls {
            let is_valid = match &call.result {
                Ok(_) | Err(Error::Errno(_)) => true,
                Err(Error::Unsaved(operations)) if history.workload == Workload::CreateRace => {
                    matches!(&operations[..], [operation] if operation.failure == Failure::Lost)
                }
                Err(_) => false,
            };
            ensure!(is_valid, "{:?}: unexpected failure of {call:?}", history.workload);
            let is_async = matches!(
                history.workload,
                Workload::AsyncWriter | Workload::AsyncPipeline | Workload::CreateRace
            );
            ensure!(is_async || !call.is_provisional, "a sync session received {call:?}");
        }
    }
    Ok(())
}

pub fn check_probes(record: &Record) -> Result<()> {
    record.probe_results.iter().cloned().try_for_each(|result| result.map_err(anyhow::Error::msg))
}

pub fn check_idle_status(status: &Value) -> Result<()> {
    for shard in status["shards"].as_array().unwrap() {
        for replica in shard["replicas"].as_array().unwrap() {
            for key in ["waiter_count", "parked_fsync_count", "lock_count", "in_doubt_count"] {
                ensure!(replica[key] == 0, "shard {}: {key} is not 0 in {replica}", shard["shard"]);
            }
        }
    }
    Ok(())
}
