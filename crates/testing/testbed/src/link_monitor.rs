//! Measures when this machine could not reach the other machines of a test.
//!
//! A probe is a TCP handshake with an agent's port. The peer's kernel answers it, so a hung server is no
//! outage and stays a violation.
//!
//! Probing all pairs of a large cluster would take more packets than its load. There a peer is probed only
//! from the moment at which the kernel reports that a connection to its machine gets no answer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use flushline_campaign::{MAX_PROBE_DELAY, Starvation};
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use parking_lot::Mutex;
use procfs::FromReadSI;
use procfs::net::{TcpNetEntries, TcpState};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Allows for one retransmission of the SYN, which Linux sends after 1 s.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// With more peers, only the suspected ones are probed.
const MAX_CONSTANTLY_PROBED_PEERS: usize = 16;
/// Linux retransmits a segment after this long at the earliest.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// Probes each peer on its own thread until it is dropped.
pub struct LinkMonitor(Arc<Mutex<State>>);

struct State {
    /// By the index of the peer.
    outages: BTreeMap<usize, Vec<Starvation>>,
    unreached_peers: BTreeSet<usize>,
}

impl LinkMonitor {
    /// `peers` has the index and the address of each agent. `needs_all_outages` includes those of unused links.
    pub fn start(peers: Vec<(usize, SocketAddr)>, needs_all_outages: bool) -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State {
            outages: BTreeMap::new(),
            unreached_peers: BTreeSet::new(),
        }));
        if needs_all_outages || peers.len() <= MAX_CONSTANTLY_PROBED_PEERS {
            state.lock().unreached_peers.extend(peers.iter().map(|&(peer, _)| peer));
            for (peer, address) in peers {
                let state = Arc::downgrade(&state);
                spawn_thread(move || monitor_link(peer, address, &state, None))?;
            }
        } else {
            let state = Arc::downgrade(&state);
            spawn_thread(move || monitor_connections(&peers, &state))?;
        }
        Ok(Self(state))
    }

    /// An outage that continues is returned again, with the same start.
    pub fn take_periods(&self) -> Vec<Starvation> {
        std::mem::take(&mut self.0.lock().outages).into_values().flatten().collect()
    }

    pub fn list_unreached_peers(&self) -> BTreeSet<usize> {
        self.0.lock().unreached_peers.clone()
    }
}

/// Removes each link outage throughout which a load agent could not reach one end of the link either.
/// The others include a partition between machines that were up, and remain whole, because an operation
/// may have waited through both parts.
pub fn remove_machine_outages(
    periods: Vec<Starvation>,
    is_load_agent: impl Fn(usize) -> bool,
) -> Vec<Starvation> {
    // Two agents can measure the end of one outage this far apart, and its start `MAX_PROBE_DELAY`.
    let margin = PROBE_INTERVAL + PROBE_TIMEOUT;
    let (machine_outages, mut periods): (Vec<_>, Vec<_>) = periods
        .into_iter()
        .partition(|period| period.peer.is_some() && period.agent.is_some_and(&is_load_agent));
    // Both ends of a link can be down in turn.
    let find_uncovered_time = |period: &Starvation| {
        let mut outages = Vec::from_iter(
            machine_outages
                .iter()
                .filter(|outage| [period.agent, period.peer].contains(&outage.peer)),
        );
        outages.sort_by_key(|outage| outage.start);
        outages.into_iter().fold(period.start, |time, outage| {
            let is_adjacent = outage.start <= time + MAX_PROBE_DELAY;
            if is_adjacent { time.max(outage.end + margin) } else { time }
        })
    };
    periods.retain(|period| period.peer.is_none() || find_uncovered_time(period) < period.end);
    periods
}

fn spawn_thread(run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name("link-probe".into()).spawn(run)
}

/// Probes each peer to whose machine a connection gets no answer.
fn monitor_connections(peers: &[(usize, SocketAddr)], state: &Weak<Mutex<State>>) {
    let mut threads = BTreeMap::<usize, JoinHandle<()>>::new();
    while state.strong_count() > 0 {
        let tables = ["/proc/net/tcp", "/proc/net/tcp6"]
            .map(|path| std::fs::read_to_string(path).unwrap_or_default());
        let addresses = tables.iter().flat_map(|table| list_unanswered_addresses(table));
        // A probe must not cause the next one.
        let addresses = addresses.filter(|address| peers.iter().all(|peer| peer.1 != *address));
        let machines = BTreeSet::<IpAddr>::from_iter(addresses.map(|address| address.ip()));
        let start = Timestamp(0)
            + (read_clock() - (Timestamp(0) + PROBE_INTERVAL + MIN_RETRANSMISSION_TIMEOUT));
        threads.retain(|_, thread| !thread.is_finished());
        for &(peer, address) in peers.iter().filter(|(_, address)| machines.contains(&address.ip()))
        {
            let state = state.clone();
            if let Entry::Vacant(slot) = threads.entry(peer)
                && let Ok(thread) =
                    spawn_thread(move || monitor_link(peer, address, &state, Some(start)))
            {
                slot.insert(thread);
            }
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
}

/// Returns the remote ends of the connections in a table of the kernel that are opening or retransmitting.
fn list_unanswered_addresses(table: &str) -> Vec<SocketAddr> {
    let entries = TcpNetEntries::from_read(table.as_bytes(), procfs::current_system_info());
    // The `procfs` crate omits the count of unanswered retransmissions.
    let are_retransmitting = table.lines().skip(1).map(|line| {
        line.split_whitespace().nth(6).is_some_and(|count| count.bytes().any(|digit| digit != b'0'))
    });
    let entries =
        entries.map(|entries| entries.0).unwrap_or_default().into_iter().zip(are_retransmitting);
    let unanswered = entries.filter(|(entry, is_retransmitting)| {
        *is_retransmitting || entry.state == TcpState::SynSent
    });
    unanswered
        .map(|(entry, _)| {
            SocketAddr::new(entry.remote_address.ip().to_canonical(), entry.remote_address.port())
        })
        .collect()
}

/// With `outage_start`, it returns as soon as the link works.
fn monitor_link(
    peer: usize,
    address: SocketAddr,
    state: &Weak<Mutex<State>>,
    mut outage_start: Option<Timestamp>,
) {
    let ends_with_outage = outage_start.is_some();
    while let Some(state) = state.upgrade() {
        let probe_time = read_clock();
        if !probe_port(address) {
            let (start, end) = (*outage_start.get_or_insert(probe_time), read_clock());
            let process = format!("those that need the link to {}", address.ip());
            Starvation { start, end, agent: None, peer: Some(peer), process }
                .merge_into(state.lock().outages.entry(peer).or_default());
        } else if ends_with_outage {
            return;
        } else {
            outage_start = None;
            state.lock().unreached_peers.remove(&peer);
        }
        std::thread::sleep(PROBE_INTERVAL.saturating_sub(read_clock() - probe_time));
    }
}

/// Returns whether `address` accepts a connection within `PROBE_TIMEOUT`.
fn probe_port(address: SocketAddr) -> bool {
    // A reset leaves no socket in TIME_WAIT. Without it, the probe is as valid.
    let reset = |stream| rustix::net::sockopt::set_socket_linger(stream, Some(Duration::ZERO));
    TcpStream::connect_timeout(&address, PROBE_TIMEOUT).map(reset).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_opening_and_retransmitting_connections_are_unanswered() {
        let build_line = |(port, state, count): (u16, &str, u32)| {
            format!(
                "0: 0100007F:9000 0100007F:{port:04X} {state} 00000010:00000000 01:00000014 {count:08X} 0 0 1 1 0 20 4 30 10 -1\n"
            )
        };
        let lines = [(1, "01", 0), (2, "01", 3), (3, "02", 0), (4, "0A", 0)].map(build_line);
        let addresses = list_unanswered_addresses(&format!("sl\n{}", lines.concat()));
        assert_eq!(Vec::from_iter(addresses.iter().map(SocketAddr::port)), [2, 3]);
    }

    /// A listener with a full queue answers no further handshake.
    #[test]
    fn a_large_cluster_probes_only_the_machine_that_does_not_answer() {
        let start_listener = |host: u8| {
            let listener =
                std::net::TcpListener::bind(SocketAddr::from(([127, 0, 77, host], 0))).unwrap();
            rustix::net::listen(&listener, 0).unwrap();
            (listener.local_addr().unwrap(), listener)
        };
        let [(agent, _agent_listener), (server, _server_listener)] = [1, 1].map(start_listener);
        let _queued_streams = [agent, server].map(|address| TcpStream::connect(address).unwrap());
        // A probe of these would be refused, which counts as an outage.
        let others = (1..=MAX_CONSTANTLY_PROBED_PEERS)
            .map(|peer| (peer, SocketAddr::from(([127, 0, 78, 1], 1))));
        let monitor = LinkMonitor::start(others.chain([(0, agent)]).collect(), false).unwrap();
        let mut periods = Vec::new();
        for _ in (0..60).take_while(|_| {
            periods.extend(monitor.take_periods());
            periods.is_empty()
        }) {
            TcpStream::connect_timeout(&server, PROBE_TIMEOUT).unwrap_err();
        }
        assert_eq!(Vec::from_iter(periods.iter().map(|period| period.peer)), [Some(0)]);
    }

    /// VERDICT-31, VERDICT-44: agent 3 runs the load, and loses agent 1 from 20 s to 30 s.
    #[test]
    fn partition_remains_and_machine_outage_is_removed() {
        let origin = read_clock();
        let build_period = |(agent, peer, start_s, end_s)| Starvation {
            start: origin + Duration::from_secs(start_s),
            end: origin + Duration::from_secs(end_s),
            agent: Some(agent),
            peer,
            process: String::new(),
        };
        let expected = [
            (0, Some(2), 20, 30),
            (1, None, 20, 30),
            (1, Some(0), 5, 9),
            (1, Some(2), 10, 30),
            (0, Some(1), 20, 40),
            (2, Some(1), 18, 30),
        ];
        let removed = [(3, Some(1), 20, 30), (2, Some(1), 19, 31)];
        let periods = expected.into_iter().chain(removed).map(build_period).collect();
        assert_eq!(
            remove_machine_outages(periods, |agent| agent == 3),
            Vec::from_iter(expected.map(build_period))
        );
    }
}
