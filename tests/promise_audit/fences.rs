//! The promises of `docs/spec/credentials.md`. One node after another gets a credential, works, and is fenced.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use flushline_client::{Client, Durability, Error, FileLock, InodeId, LockFamily, LockRange, Name};
use flushline_random::Random;
use futures_util::future::try_join_all;
use tempfile::TempDir;

use crate::common::TIMEOUT;
use crate::connect_client_without_leases;
use crate::features::{Load, sleep_below};
use crate::record::{Directories, SHARD_COUNT, format_name};

const SQUASHED_ID: u32 = 65_534;
const LOCK: FileLock =
    FileLock { range: LockRange::for_whole_file(LockFamily::Flock), is_exclusive: true, pid: 0 };

async fn list_entries(
    client: &Client,
    directories: Directories,
) -> Result<BTreeSet<(InodeId, Name)>> {
    let mut entries = BTreeSet::new();
    for directory in directories {
        let mut listing = client.list_directory(directory);
        while let Some(page) = listing.read_page().await? {
            entries.extend(page.into_iter().map(|entry| (directory, entry.name)));
        }
    }
    Ok(entries)
}

/// One credential, and the progress of its `cluster fence`.
struct Node {
    client: Client,
    restriction: &'static str,
    has_fence_started: Cell<bool>,
    has_fence_returned: Cell<bool>,
}

impl Node {
    /// Creates files, moves them to the next shard and reads the cached root, until a call starts after the fence.
    async fn run_session(&self, [source, target]: [InodeId; 2], mut random: Random) -> Result<()> {
        let session = self.client.open_session().with_durability(Durability::Async);
        loop {
            let (is_fenced, name) = (self.has_fence_returned.get(), format_name(random.next_u64()));
            let read = session.get_permissions(InodeId::ROOT).await;
            let create = session.create(source, name.clone(), 0o644).await;
            let has_stopped =
                |error: &Error| !matches!(error, Error::Errno(_)) && self.has_fence_started.get();
            if is_fenced {
                ensure!(
                    read.is_err() && create.is_err(),
                    "a fenced node gets {read:?} and {create:?}"
                );
                return Ok(());
            }
            let is_expected = match (self.restriction, &create) {
                ("--read-only", Err(Error::ReadOnly)) => true,
                ("--root-squash", Ok(file)) => file.value.uid == SQUASHED_ID,
                ("", Ok(_)) => true,
                (_, result) => result.as_ref().is_err_and(has_stopped),
            };
            ensure!(is_expected, "a create with {:?} gives {create:?}", self.restriction);
            ensure!(read.as_ref().err().is_none_or(has_stopped), "a read gives {read:?}");
            if create.is_ok() {
                let rename = session.rename(source, name.clone(), target, name, true).await;
                ensure!(rename.as_ref().err().is_none_or(has_stopped), "a rename gives {rename:?}");
            }
            sleep_below(30, &mut random).await;
        }
    }
}

/// A new process does not know of the fence, so each shard has to refuse it.
async fn check_refusals(credential: &Path, directories: Directories) -> Result<()> {
    for directory in directories {
        let read = Client::connect(credential)?.getattr(directory).await;
        let mutation = Client::connect(credential)?.open_lock_handle(directory).await.map(drop);
        ensure!(read.is_err() && mutation.is_err(), "a fenced node gets {read:?} and {mutation:?}");
    }
    Ok(())
}

/// Returns the number of fenced nodes.
pub async fn audit_fences(load: &Load<'_>, mut random: Random) -> Result<usize> {
    let (root, mut directories) = (&load.clients[0], [InodeId::ROOT; SHARD_COUNT]);
    for (shard, directory) in directories.iter_mut().enumerate() {
        *directory = load.create_directory("fences", shard).await?;
    }
    let file = root.create(directories[0], format_name(0), 0o644).await?.value.id;
    let (mut credentials, mut entries) = (Vec::new(), list_entries(root, directories).await?);
    while load.is_running() || credentials.is_empty() {
        let (credential, name) = (TempDir::new()?, format!("node{}", credentials.len()));
        let restriction = random.sample_choice(&["", "", "--root-squash", "--read-only"]);
        let options = format!("--timeout {} {name}", TIMEOUT.as_secs());
        load.cluster.run(&format!(
            "cluster add-client {restriction} {options} {}",
            credential.path().display()
        ));
        let client = Client::connect(credential.path())?;
        let mut handle = client.open_lock_handle(file).await?;
        handle.try_lock(LOCK).await?;
        // Each has a session on one shard, and learns nothing of the fence before its next call.
        let idle_clients = directories.map(|_| connect_client_without_leases(credential.path()));
        for (client, directory) in idle_clients.iter().zip(directories) {
            client.open_lock_handle(directory).await?.close().await?;
        }
        let actual = list_entries(root, directories).await?;
        ensure!(
            actual == entries,
            "a fenced node has changed {:?}",
            actual.symmetric_difference(&entries)
        );

        let node = Node {
            client,
            restriction,
            has_fence_started: false.into(),
            has_fence_returned: false.into(),
        };
        let sessions = try_join_all((0..SHARD_COUNT).map(|shard| {
            let pair = [directories[shard], directories[(shard + 1) % SHARD_COUNT]];
            node.run_session(pair, Random::new(random.next_u64()))
        }));
        let fence = async {
            sleep_below(1500, &mut random).await;
            let mut command = load.cluster.build_command(&format!("cluster fence {options}"));
            node.has_fence_started.set(true);
            let output = tokio::task::spawn_blocking(move || command.output()).await??;
            ensure!(output.status.success(), "cluster fence gives {output:?}");
            node.has_fence_returned.set(true);
            list_entries(root, directories).await
        };
        entries = futures_util::future::try_join(sessions, fence).await?.1;
        for (client, directory) in idle_clients.iter().zip(directories) {
            let read = client.getattr(directory).await;
            ensure!(read.is_err(), "an idle client of a fenced node gets {read:?}");
        }
        check_refusals(credential.path(), directories).await?;
        let mut successor = root.open_lock_handle(file).await?;
        tokio::time::timeout(TIMEOUT, successor.lock(LOCK)).await??;
        successor.close().await?;
        credentials.push(credential);
    }
    // All faults have ended.
    for credential in &credentials {
        check_refusals(credential.path(), directories).await?;
    }
    let actual = list_entries(root, directories).await?;
    ensure!(
        actual == entries,
        "a fenced node has changed {:?}",
        actual.symmetric_difference(&entries)
    );
    Ok(credentials.len())
}
