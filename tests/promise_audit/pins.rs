//! Inodes without a name. `docs/spec/leases.md` lets a pin keep one, but only for a holder that may have it open.
//!
//! No client opens the inodes that these workloads use by id. So only a new leader may pin one, for a holder
//! that it has not heard from yet.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use flushline_client::{Client, Errno, Error, InodeId};

use crate::checks::{ORDERED_WORKLOADS, derive_states, select_histories};
use crate::common::TIMEOUT;
use crate::model::Inode;
use crate::record::{Call, Record, Reply, Request};

/// A new leader may wait this long for a holder that is idle or dead.
pub const MAX_PIN_DURATION: Duration = Duration::from_secs(61);

struct RemovedInode<'a> {
    removal: &'a Call,
    /// Each with the index of the first state that has it.
    versions: Vec<(usize, Inode)>,
}

/// The inodes that one history has removed.
#[derive(Default)]
pub struct RemovedInodes<'a>(BTreeMap<InodeId, RemovedInode<'a>>);

fn get_named_id(request: Request) -> Option<InodeId> {
    match request {
        Request::Getattr(id) | Request::SetSize(id, _) | Request::Link(_, id) => Some(id),
        _ => None,
    }
}

impl<'a> RemovedInodes<'a> {
    /// `call` has removed `inode`, or has changed it since. It leads to the state at `state_index`.
    pub fn add_version(&mut self, call: &'a Call, state_index: usize, inode: Inode) {
        let removed = RemovedInode { removal: call, versions: Vec::new() };
        self.0.entry(inode.id).or_insert(removed).versions.push((state_index, inode));
    }

    /// Returns the inode that `call` names, if its result is that of a pin in the state at `state_index`.
    pub fn find_pinned_inode(&self, call: &Call, state_index: usize) -> Option<Inode> {
        let versions = &self.0.get(&get_named_id(call.request)?)?.versions;
        let (_, inode) = *versions.iter().rfind(|version| version.0 <= state_index)?;
        let expected = match (call.request, inode.is_directory) {
            (Request::Getattr(_), _) => Ok(Reply::Counts { link_count: 0, size: inode.size }),
            (Request::SetSize(..), false) => Ok(Reply::Inode(inode.id)),
            (Request::SetSize(..), true) => Err(Errno::EISDIR),
            (_, true) => Err(Errno::EPERM),
            (_, false) => return None,
        };
        call.has_result(&expected).then_some(inode)
    }

    /// Returns the removal of the inode that `call` has found after it. The results must fit the model.
    fn find_removal(&self, call: &Call) -> Option<&'a Call> {
        let removal = self.0.get(&get_named_id(call.request)?)?.removal;
        let is_found = match (call.request, &call.result) {
            (_, Err(Error::Errno(Errno::ENOENT | Errno::EEXIST))) => false,
            (Request::Getattr(_), result) => {
                matches!(result, Ok(Reply::Counts { link_count: 0, .. }))
            }
            _ => call.start >= removal.end,
        };
        is_found.then_some(removal)
    }
}

/// Returns each call that has found a pinned inode, after the removal of that inode.
pub fn list_pinned_calls(record: &Record) -> Result<Vec<[&Call; 2]>> {
    let mut pinned_calls = Vec::new();
    for history in select_histories(record, ORDERED_WORKLOADS) {
        let removed = derive_states(history)?.removed;
        let calls = history.calls.iter();
        pinned_calls.extend(calls.filter_map(|call| Some([removed.find_removal(call)?, call])));
    }
    Ok(pinned_calls)
}

pub async fn is_freed(client: &Client, id: InodeId) -> bool {
    matches!(client.getattr(id).await, Err(Error::Errno(Errno::ENOENT)))
}

/// Returns the ids that a call has found pinned and that still exist long after [`MAX_PIN_DURATION`].
pub async fn find_leaked_pins(client: &Client, record: &Record) -> Vec<InodeId> {
    let (start, mut leaked_ids) = (Instant::now(), Vec::new());
    for [_, call] in list_pinned_calls(record).unwrap_or_default() {
        let id = get_named_id(call.request).unwrap();
        while !is_freed(client, id).await {
            if start.elapsed() > MAX_PIN_DURATION + TIMEOUT {
                leaked_ids.push(id);
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    leaked_ids
}

/// A pin follows a failover of its shard, and it ends. A freed inode never returns.
pub fn check_pins(record: &Record) -> Result<()> {
    ensure!(record.leaked_pins.is_empty(), "{:?} are never freed", record.leaked_pins);
    let mut free_times = BTreeMap::new();
    for call in record.list_calls().filter(|call| call.has_result(&Err(Errno::ENOENT))) {
        if let Request::Getattr(id) | Request::SetSize(id, _) = call.request {
            let time = free_times.entry(id).or_insert(call.end);
            *time = call.end.min(*time);
        }
    }
    for [removal, call] in list_pinned_calls(record)? {
        let id = get_named_id(call.request).unwrap();
        ensure!(
            record.first_term_times.get(&id.shard()).is_none_or(|time| call.end > *time),
            "{call:?} finds an inode after {removal:?}, although its shard has had no failover"
        );
        ensure!(
            free_times.get(&id).is_none_or(|time| call.start <= *time),
            "{call:?} finds an inode that an earlier call has found freed"
        );
    }
    Ok(())
}
