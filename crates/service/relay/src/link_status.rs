//! The bad links that no search of this server finds: those within its shard, and those of clients.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use flushline_protocol::{BadLink, RelayPath, ReplicaId, Timestamp};

/// How long a client's report stays in the status. The client repeats it while its detour lasts.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// Further reports are dropped.
const MAX_CLIENT_REPORTS: usize = 256;
const MAX_UNANSWERED_PINGS: u32 = 2;

#[derive(Default)]
pub struct LinkStatus {
    /// For each other member of the shard, the pings since its last pong.
    unanswered_counts: BTreeMap<ReplicaId, u32>,
    client_reports: BTreeMap<(Option<IpAddr>, ReplicaId), (Timestamp, BadLink)>,
}

impl LinkStatus {
    /// Counts a ping to each of `peers`, forgets other peers, and expires reports.
    pub fn start_round(&mut self, now: Timestamp, peers: &[ReplicaId]) {
        self.unanswered_counts.retain(|peer, _| peers.contains(peer));
        for &peer in peers {
            let count = self.unanswered_counts.entry(peer).or_default();
            *count = count.saturating_add(1);
        }
        self.client_reports.retain(|_, (time, _)| now - *time < REPORT_LIFETIME);
    }

    /// `peer` has answered a ping.
    pub fn clear_peer(&mut self, peer: ReplicaId) {
        self.unanswered_counts.remove(&peer);
    }

    pub fn add_client_report(&mut self, now: Timestamp, mut link: BadLink) {
        // A simulated client has no address.
        link.client.get_or_insert([0; 4].into());
        let key = (link.client, link.destination);
        if self.client_reports.len() < MAX_CLIENT_REPORTS || self.client_reports.contains_key(&key)
        {
            self.client_reports.insert(key, (now, link));
        }
    }

    pub fn iter_bad_links(&self) -> impl Iterator<Item = BadLink> {
        let silent =
            self.unanswered_counts.iter().filter(|(_, count)| **count > MAX_UNANSWERED_PINGS);
        let path = RelayPath::Direct;
        silent
            .map(move |(&destination, _)| BadLink { client: None, destination, path, detour: None })
            .chain(self.client_reports.values().map(|&(_, link)| link))
    }
}
