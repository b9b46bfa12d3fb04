//! What the clients sent and received. One process records everything, so all times share a clock.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use flushline_client::{
    AttributeChanges, Attributes, Client, Durability, Errno, Error, InodeId, Mutation, Name,
    ShardId, WatchEvent,
};

use crate::backups::Restore;
use crate::common::TestCluster;
use crate::imports::Imports;
use crate::interfaces::{DirectoryNames, PathClient, format_batch_request, parse_batch_reply};
use crate::walks::PathHistory;

/// Before `cluster add-shards`.
pub const SHARD_COUNT: usize = 3;

/// The directories of one workload, indexed by shard.
pub type Directories = [InodeId; SHARD_COUNT];
/// A parent and a name. Every name is a decimal number.
pub type EntryKey = (InodeId, u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Create(EntryKey),
    Mkdir(EntryKey, ShardId),
    Link(EntryKey, InodeId),
    Unlink(EntryKey),
    Rmdir(EntryKey),
    Rename { source: EntryKey, target: EntryKey, no_replace: bool },
    SetSize(InodeId, u64),
    Lookup(EntryKey),
    LookupParent(InodeId),
    Getattr(InodeId),
    List(InodeId),
    Fsync,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// A success without a value. Removals and renames by path have it too.
    Done,
    Inode(InodeId),
    Counts {
        link_count: u32,
        size: u64,
    },
    Entries(BTreeMap<u64, InodeId>),
}

#[derive(Clone, Debug)]
pub struct Call {
    pub interface: Interface,
    /// Whether its client uses leases.
    pub has_leases: bool,
    pub request: Request,
    pub result: Result<Reply, Error>,
    pub start: Instant,
    pub end: Instant,
    pub is_provisional: bool,
    /// `end`, or for a provisional reply the end of the next fsync.
    pub confirmation: Instant,
    /// Whether that fsync named this mutation.
    pub is_lost: bool,
}

impl Call {
    pub fn get_saved_inode(&self) -> Option<InodeId> {
        match self.result {
            Ok(Reply::Inode(inode)) if !self.is_lost => Some(inode),
            _ => None,
        }
    }

    pub fn has_result(&self, expected: &Result<Reply, Errno>) -> bool {
        match (&self.result, expected) {
            (Ok(reply), Ok(expected)) => reply == expected || *reply == Reply::Done,
            (Err(Error::Errno(errno)), Err(expected)) => errno == expected,
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Workload {
    SyncWriter,
    AsyncWriter,
    CreateRace,
    RenameRace,
    DirectoryMoves,
    Timeouts,
    SyncPipeline,
    AsyncPipeline,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Interface {
    Library,
    Batch,
    Mount,
}

#[derive(Clone, Debug)]
pub struct History {
    pub workload: Workload,
    pub directories: Directories,
    /// Sorted by `start`.
    pub calls: Vec<Call>,
    /// The events of each watched directory, with their arrival times.
    pub watches: Vec<(InodeId, Vec<(Instant, WatchEvent)>)>,
    /// As a new client lists them after the final power loss.
    pub final_entries: BTreeMap<EntryKey, InodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OutageKind {
    Frozen,
    NoQuorum,
    NoFlush,
}

/// An interval that lies wholly inside a fault.
#[derive(Clone, Copy, Debug)]
pub struct Outage {
    pub kind: OutageKind,
    pub shard: ShardId,
    pub start: Instant,
    pub end: Instant,
}

/// What one fault script observed.
pub struct FaultLog {
    pub shard: ShardId,
    /// A time before the fault, and a term that the shard had not passed by then.
    pub initial_term: (Instant, u64),
    pub outages: Vec<Outage>,
    pub probe_results: Vec<Result<(), String>>,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub histories: Vec<History>,
    pub paths: PathHistory,
    pub restores: Vec<Restore>,
    pub imports: Imports,
    pub outages: Vec<Outage>,
    /// The latest time at which each initial shard is known to have had no failover.
    pub first_term_times: BTreeMap<ShardId, Instant>,
    pub leaked_pins: Vec<InodeId>,
    /// The results of mutations during faults that must leave their shard available.
    pub probe_results: Vec<Result<(), String>>,
    /// `cluster status --json` after the load, before the final power loss.
    pub idle_status: serde_json::Value,
    pub fsck_result: Result<(), String>,
}

impl Record {
    pub fn list_calls(&self) -> impl Iterator<Item = &Call> {
        self.histories.iter().flat_map(|history| &history.calls)
    }
}

/// A session that appends each of its calls to `calls`.
pub struct Recorder {
    client: Client,
    /// Whether `client` uses leases. `path_client` always does.
    pub has_leases: bool,
    /// It takes precedence over `client` for the requests that it can express.
    pub path_client: Option<(PathClient, DirectoryNames)>,
    calls: Arc<Mutex<Vec<Call>>>,
    provisional_calls: Vec<Call>,
}

impl Recorder {
    pub fn new(client: Client, calls: Arc<Mutex<Vec<Call>>>) -> Self {
        Self { client, has_leases: true, path_client: None, calls, provisional_calls: Vec::new() }
    }

    /// Like [`Self::execute_request`], but the library's reply is never provisional.
    pub async fn execute_sync_request(&mut self, request: Request) -> Call {
        let (start, client) = (Instant::now(), self.client.with_durability(Durability::Sync));
        let result = send_request(&client, request).await;
        self.record_call(Interface::Library, request, start, result)
    }

    pub async fn execute_request(&mut self, request: Request) -> Call {
        let start = Instant::now();
        let path_result = self.path_client.as_mut().and_then(|(client, names)| {
            tokio::task::block_in_place(|| client.send_request(names, request))
        });
        let (interface, result) = match (path_result, self.path_client.as_mut()) {
            (Some(result), Some((PathClient::Batch(..), _))) => (Interface::Batch, result),
            (Some(result), _) => (Interface::Mount, result),
            (None, _) => (Interface::Library, send_request(&self.client, request).await),
        };
        self.record_call(interface, request, start, result)
    }

    /// Sends all `requests` to `fs batch` before it reads the first reply.
    pub fn execute_pipelined_requests(&mut self, requests: &[Request]) {
        let Some((PathClient::Batch(mut process, durability), names)) = self.path_client.take()
        else {
            panic!("only fs batch can pipeline {requests:?}");
        };
        let start = Instant::now();
        for &request in requests {
            process.send_json(format_batch_request(durability, &names, request).unwrap());
        }
        for (&request, index) in requests.iter().zip(0..) {
            let result = parse_batch_reply(request, &process.receive_json());
            // The offset keeps the order of `requests` in a history.
            self.record_call(
                Interface::Batch,
                request,
                start + Duration::from_nanos(index),
                result,
            );
        }
        self.path_client = Some((PathClient::Batch(process, durability), names));
    }

    fn record_call(
        &mut self,
        interface: Interface,
        request: Request,
        start: Instant,
        result: Result<Mutation<Reply>, Error>,
    ) -> Call {
        let end = Instant::now();
        let is_provisional = result.as_ref().is_ok_and(|reply| !reply.is_saved);
        let result = result.map(|reply| reply.value);
        let call = Call {
            interface,
            has_leases: self.has_leases || interface != Interface::Library,
            request,
            result,
            start,
            end,
            is_provisional,
            confirmation: end,
            is_lost: false,
        };
        let mut calls = self.calls.lock().unwrap();
        if request == Request::Fsync {
            // Lost mutations are promised to be a suffix. If they are not, the model disagrees.
            let lost_count = match &call.result {
                Err(Error::Unsaved(operations)) => operations.len(),
                _ => 0,
            };
            for (index, call) in self.provisional_calls.drain(..).rev().enumerate() {
                calls.push(Call { confirmation: end, is_lost: index < lost_count, ..call });
            }
        }
        if is_provisional { &mut self.provisional_calls } else { &mut *calls }.push(call.clone());
        call
    }
}

pub fn get_command_result(cluster: &TestCluster, arguments: &str) -> Result<(), String> {
    let output = cluster.build_command(arguments).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(format!("{arguments}: {output:?}")) }
}

/// Returns the directory of `key`, or its stripe that stores the name.
pub fn find_stripe(key: EntryKey) -> InodeId {
    key.0.find_stripe(&format_name(key.1))
}

pub fn format_name(number: u64) -> Name {
    Name::new(number.to_string()).unwrap()
}

pub fn parse_name(name: &Name) -> u64 {
    str::from_utf8(name.as_bytes()).unwrap().parse().unwrap()
}

async fn send_request(client: &Client, request: Request) -> Result<Mutation<Reply>, Error> {
    let wrap_read = |value| Mutation { value, is_saved: true };
    let wrap_id = |Mutation { value, is_saved }| Mutation { value: Reply::Inode(value), is_saved };
    let wrap_attributes = |Mutation::<Attributes> { value, is_saved }| {
        wrap_id(Mutation { value: value.id, is_saved })
    };
    let wrap_change = |Mutation::<flushline_client::ChangedInode> { value, is_saved }| {
        wrap_id(Mutation { value: value.id, is_saved })
    };
    Ok(match request {
        Request::Create((parent, name)) => {
            wrap_attributes(client.create(parent, format_name(name), 0o644).await?)
        }
        Request::Mkdir((parent, name), shard) => {
            wrap_attributes(client.mkdir(parent, format_name(name), 0o755, Some(shard)).await?)
        }
        Request::Link((parent, name), inode) => {
            wrap_change(client.link(parent, format_name(name), inode).await?)
        }
        Request::Unlink((parent, name)) => wrap_id(client.unlink(parent, format_name(name)).await?),
        Request::Rmdir((parent, name)) => wrap_id(client.rmdir(parent, format_name(name)).await?),
        Request::Rename { source, target, no_replace } => {
            let [name, new_name] = [source.1, target.1].map(format_name);
            wrap_id(client.rename(source.0, name, target.0, new_name, no_replace).await?)
        }
        Request::SetSize(inode, size) => {
            let changes = AttributeChanges { size: Some(size), ..Default::default() };
            wrap_change(client.setattr(inode, changes).await?)
        }
        Request::Lookup((parent, name)) => {
            wrap_read(Reply::Inode(client.lookup(parent, format_name(name)).await?.id))
        }
        Request::LookupParent(inode) => wrap_read(Reply::Inode(client.lookup_parent(inode).await?)),
        Request::Getattr(inode) => {
            let Attributes { link_count, size, .. } = client.getattr(inode).await?;
            wrap_read(Reply::Counts { link_count, size })
        }
        Request::List(directory) => {
            let (mut listing, mut entries) = (client.list_directory(directory), BTreeMap::new());
            while let Some(page) = listing.read_page().await? {
                for entry in page {
                    let previous = entries.insert(parse_name(&entry.name), entry.child.id);
                    assert_eq!(previous, None, "{entry:?} is listed twice");
                }
            }
            wrap_read(Reply::Entries(entries))
        }
        Request::Fsync => client.fsync().await.map(|()| wrap_read(Reply::Done))?,
    })
}
