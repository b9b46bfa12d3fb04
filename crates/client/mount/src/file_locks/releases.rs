//! Releases the locks of a closed file. The request of the kernel detaches their owner when it arrives, and the
//! release continues in the background.

use std::sync::Arc;
use std::time::{Duration, Instant};

use flushline_client::{LockFamily, spawn_detached};
use fuser::{FileHandle, INodeNo, LockOwner};
use tokio::sync::watch;

use super::owner::Owner;
use super::{LockRequest, LockResult, Tables, get_node_keys};
use crate::state::MountState;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A FLUSH does not say whether its descriptor was the last. If so, the RELEASE is expected within this time.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(500);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A file with locks of which a descriptor was closed at that time.
pub(super) type RecentClose = (FileHandle, Instant);

#[derive(Clone)]
pub(crate) struct Release {
    owner: Arc<Owner>,
    /// That of the first attempt.
    result: watch::Receiver<Option<LockResult>>,
}

/// What [`MountState::spawn_release`] needs, once the tables are unlocked.
struct ReleaseTask {
    release: Release,
    /// With it, the owner keeps its other locks.
    file: Option<FileHandle>,
    sender: watch::Sender<Option<LockResult>>,
}

impl Release {
    pub(super) fn owner(&self) -> &Arc<Owner> {
        &self.owner
    }

    /// After an outage it fails, and the release continues.
    pub async fn wait_for_result(mut self) -> LockResult {
        let result = self.result.wait_for(Option::is_some).await;
        result.ok().and_then(|result| *result).expect("the release does not panic")
    }
}

impl Tables {
    fn add_release(&mut self, owner: Arc<Owner>, file: Option<FileHandle>) -> ReleaseTask {
        let (sender, result) = watch::channel(None);
        let release = Release { owner, result };
        self.releases.entry(release.owner.node).or_default().push(release.clone());
        ReleaseTask { release, file, sender }
    }

    fn remove_release(&mut self, release: &Release) {
        let releases = self.releases.entry(release.owner.node).or_default();
        releases.retain(|other| !other.result.same_channel(&release.result));
        if releases.is_empty() {
            self.releases.remove(&release.owner.node);
        }
    }
}

impl MountState {
    /// Any close of a file by a process releases all its `fcntl` locks on that file. Call it when the FLUSH
    /// arrives. It returns `None` if the process has no lock to wait for.
    pub fn begin_process_release(
        &self,
        node: INodeNo,
        file: FileHandle,
        owner: LockOwner,
    ) -> Option<Release> {
        let mut tables = self.lock_owner_tables();
        for (_, entry) in tables.owners.range_mut(get_node_keys(node)) {
            entry.files.entry(file).and_modify(|close_time| *close_time = Some(Instant::now()));
        }
        let entry = tables.owners.remove(&(node.0, LockFamily::Record, owner.0))?;
        let task = tables.add_release(entry.owner, None);
        drop(tables);
        let release = Some(task.release.clone()).filter(|release| release.owner.has_locks());
        self.spawn_release(task);
        release
    }

    /// Starts to release the `flock` and open file description locks of `file`, whose last descriptor is closed.
    pub fn release_file_locks(&self, node: INodeNo, file: FileHandle) {
        let (mut tables, mut owners) = (self.lock_owner_tables(), Vec::new());
        let unused = tables.owners.extract_if(get_node_keys(node), |_, entry| {
            if entry.files.remove(&file).is_some() {
                owners.push((Arc::clone(&entry.owner), (!entry.files.is_empty()).then_some(file)));
            }
            entry.files.is_empty()
        });
        unused.for_each(drop);
        let tasks = owners.into_iter().map(|(owner, file)| tables.add_release(owner, file));
        let tasks = Vec::from_iter(tasks);
        drop(tables);
        tasks.into_iter().for_each(|task| self.spawn_release(task));
    }

    fn spawn_release(&self, ReleaseTask { release, file, sender }: ReleaseTask) {
        let state = self.clone();
        spawn_detached(async move {
            loop {
                let result = state.release_locks(&release.owner, file).await;
                let must_retry = result.as_ref().is_err_and(|error| error.is_transient);
                if !must_retry {
                    state.lock_owner_tables().remove_release(&release);
                }
                if sender.borrow().is_none() {
                    sender.send_replace(Some(result.map_err(|error| error.errno)));
                }
                if !must_retry {
                    return;
                }
                state.sleep_for(RETRY_INTERVAL).await;
            }
        });
    }

    /// Returns the files whose locks may conflict with `request` only because it has overtaken their RELEASE.
    pub(super) fn list_recent_closes(&self, request: LockRequest) -> Vec<RecentClose> {
        let tables = self.lock_owner_tables();
        let holders = tables.owners.range(get_node_keys(request.node)).filter(|(key, entry)| {
            key.1 == request.range.family
                && entry.owner.lock_held_locks().ranges.find_conflict(request.to_lock()).is_some()
        });
        let files = holders.flat_map(|(_, entry)| &entry.files);
        let closes = files.filter_map(|(file, close_time)| Some((*file, (*close_time)?)));
        closes
            .filter(|(file, time)| *file != request.file && time.elapsed() < RELEASE_TIMEOUT)
            .collect()
    }

    /// Like [`Self::wait_for_releases`], but first waits for the RELEASE of each of `closes`, which it removes.
    pub(super) async fn wait_for_closes(
        &self,
        node: INodeNo,
        closes: &mut Vec<RecentClose>,
    ) -> bool {
        let is_open = |file| {
            let tables = self.lock_owner_tables();
            tables
                .owners
                .range(get_node_keys(node))
                .any(|(_, entry)| entry.files.contains_key(&file))
        };
        let mut has_release = false;
        for (file, close_time) in std::mem::take(closes) {
            while is_open(file) && close_time.elapsed() < RELEASE_TIMEOUT {
                self.sleep_for(RELEASE_POLL_INTERVAL).await;
            }
            has_release |= !is_open(file);
        }
        self.wait_for_releases(node).await || has_release
    }

    /// Waits for the first attempt of each release on `node` that the kernel has reported, and returns whether any
    /// had not ended. A process that has closed its file must not meet its own lock.
    pub(super) async fn wait_for_releases(&self, node: INodeNo) -> bool {
        let mut releases =
            self.lock_owner_tables().releases.get(&node).cloned().unwrap_or_default();
        releases.retain(|release| release.result.borrow().is_none());
        let has_waited = !releases.is_empty();
        for release in releases {
            _ = release.wait_for_result().await;
        }
        has_waited
    }
}
