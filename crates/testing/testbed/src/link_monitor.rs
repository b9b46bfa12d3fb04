//! Measures when this machine could not reach the other machines of a test.
//!
//! A probe is a TCP handshake with an agent's port. The peer's kernel answers it, so a hung server is no
//! outage and stays a violation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use flushline_campaign::{MAX_PROBE_DELAY, Starvation};
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use parking_lot::Mutex;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Allows for one retransmission of the SYN, which Linux sends after 1 s.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Probes each peer on its own thread until it is dropped.
pub struct LinkMonitor(Arc<Mutex<State>>);

struct State {
    /// By the index of the peer.
    outages: BTreeMap<usize, Vec<Starvation>>,
    unreached_peers: BTreeSet<usize>,
}

impl LinkMonitor {
    /// `peers` has the index and the address of each agent.
    pub fn start(peers: Vec<(usize, SocketAddr)>) -> io::Result<Self> {
        let unreached_peers = peers.iter().map(|&(peer, _)| peer).collect();
        let state = Arc::new(Mutex::new(State { outages: BTreeMap::new(), unreached_peers }));
        for (peer, address) in peers {
            let state = Arc::downgrade(&state);
            let builder = std::thread::Builder::new().name("link-probe".into());
            builder.spawn(move || monitor_link(peer, address, &state))?;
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

fn monitor_link(peer: usize, address: SocketAddr, state: &Weak<Mutex<State>>) {
    let mut outage_start: Option<Timestamp> = None;
    while let Some(state) = state.upgrade() {
        let probe_time = read_clock();
        if probe_port(address) {
            outage_start = None;
            state.lock().unreached_peers.remove(&peer);
        } else {
            let (start, end) = (*outage_start.get_or_insert(probe_time), read_clock());
            let process = format!("those that need the link to {}", address.ip());
            Starvation { start, end, agent: None, peer: Some(peer), process }
                .merge_into(state.lock().outages.entry(peer).or_default());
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
