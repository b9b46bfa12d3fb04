//! Merges the client's cluster map with its `topology.toml`, in both directions.
//!
//! The file is only a cache, so a temporary thread accesses it, and no operation waits for it.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use flushline_protocol::{ClusterId, ClusterMap, Timestamp};
use flushline_transport::ClusterDirectory;

const MIN_READ_INTERVAL: Duration = Duration::from_secs(1);
/// How long a closing client waits for each outstanding write.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct MapCache {
    directory: ClusterDirectory,
    cluster_id: Option<ClusterId>,
    queued_map: Option<ClusterMap>,
    /// Receives the stored map from the running merge.
    receiver: Option<Receiver<ClusterMap>>,
    next_read_time: Timestamp,
}

impl MapCache {
    pub fn new(cluster: &super::Cluster) -> Option<Self> {
        let (directory, cluster_id) = (cluster.directory.clone()?, cluster.topology.cluster_id);
        Some(Self {
            directory,
            cluster_id,
            queued_map: None,
            receiver: None,
            next_read_time: Timestamp(0),
        })
    }

    pub fn queue_merge(&mut self, map: &ClusterMap) {
        self.queued_map = Some(map.clone());
        self.start_queued_merge();
    }

    /// If all servers have moved, only the file can have their new addresses.
    pub fn handle_disconnect(&mut self, now: Timestamp, map: &ClusterMap) {
        if now >= self.next_read_time {
            self.next_read_time = now + MIN_READ_INTERVAL;
            self.queue_merge(map);
        }
    }

    /// Returns the stored map once after each merge.
    pub fn poll_stored_map(&mut self) -> Option<ClusterMap> {
        let result = self.receiver.as_ref()?.try_recv();
        self.receiver.take_if(|_| result != Err(TryRecvError::Empty));
        self.start_queued_merge();
        result.ok()
    }

    fn start_queued_merge(&mut self) {
        let Some(map) = self.queued_map.take_if(|_| self.receiver.is_none()) else { return };
        let (directory, cluster_id) = (self.directory.clone(), self.cluster_id);
        let (sender, receiver) = mpsc::channel();
        let merge_maps = move || {
            let stored =
                directory.load_topology().ok().filter(|stored| stored.cluster_id == cluster_id)?;
            // A client's directory may be read-only.
            if let Err(error) = directory.cache_topology(&map) {
                tracing::debug!(%error, "cannot cache the cluster map");
            }
            sender.send(stored.map).ok()
        };
        let thread = std::thread::Builder::new().name("map-cache".into()).spawn(merge_maps);
        self.receiver = thread.is_ok().then_some(receiver);
    }
}

impl Drop for MapCache {
    fn drop(&mut self) {
        while self
            .receiver
            .take()
            .is_some_and(|receiver| receiver.recv_timeout(CLOSE_TIMEOUT).is_ok())
        {
            self.start_queued_merge();
        }
    }
}
