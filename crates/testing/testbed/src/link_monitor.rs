//! Measures when this machine could not reach the other machines of a test.
//!
//! A probe is a TCP handshake with an agent's port. The peer's kernel answers it, so a hung server is no
//! outage and stays a violation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use flushline_campaign::Starvation;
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

/// Removes the parts of link outages during which a load agent could not reach one end of the link either.
/// What remains of them are partitions between machines that were up.
pub fn remove_machine_outages(
    periods: Vec<Starvation>,
    is_load_agent: impl Fn(usize) -> bool,
) -> Vec<Starvation> {
    // Two agents can measure the start or the end of one outage this far apart.
    let margin = PROBE_INTERVAL + PROBE_TIMEOUT;
    let (machine_outages, mut periods): (Vec<_>, Vec<_>) = periods
        .into_iter()
        .partition(|period| period.peer.is_some() && period.agent.is_some_and(&is_load_agent));
    for outage in machine_outages {
        let subtract_outage = |period: Starvation| {
            if period.peer.is_none() || ![period.agent, period.peer].contains(&outage.peer) {
                return vec![period];
            }
            let prefix_duration = (outage.start - period.start).saturating_sub(margin);
            let end = period.end.min(period.start + prefix_duration);
            let start = period.start.max(outage.end + margin);
            let parts = [Starvation { end, ..period.clone() }, Starvation { start, ..period }];
            parts.into_iter().filter(|part| part.start < part.end).collect()
        };
        periods = periods.into_iter().flat_map(subtract_outage).collect();
    }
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

    /// VERDICT-31: agent 3 runs the load, and loses agent 1 from 20 s to 30 s.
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
        let unaffected = [(0, Some(2), 20, 30), (1, None, 20, 30), (1, Some(0), 5, 9)];
        let affected = [(3, Some(1), 20, 30), (2, Some(1), 19, 31), (1, Some(2), 10, 40)];
        let periods = unaffected.into_iter().chain(affected).map(build_period).collect();
        let expected = unaffected.into_iter().chain([(1, Some(2), 10, 18), (1, Some(2), 32, 40)]);
        assert_eq!(
            remove_machine_outages(periods, |agent| agent == 3),
            Vec::from_iter(expected.map(build_period))
        );
    }
}
