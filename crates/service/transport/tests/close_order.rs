//! The descriptor table and its limit belong to the process, so this file has only one test.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use flushline_protocol::ConnectionId;
use flushline_transport::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const TIMEOUT: Duration = Duration::from_secs(30);
const INITIAL_TABLE_SIZE: u64 = 16_384;

/// The open sockets, in ascending order.
fn list_sockets() -> Vec<u64> {
    let get_socket = |entry: fs::DirEntry| {
        fs::read_link(entry.path()).ok()?.to_str()?.strip_prefix("socket:")?;
        entry.file_name().to_str()?.parse().ok()
    };
    fs::read_dir("/proc/self/fd").unwrap().flatten().filter_map(get_socket).collect()
}

fn count_epoll_registrations() -> usize {
    let entries = fs::read_dir("/proc/self/fdinfo").unwrap().flatten();
    let texts = entries.filter_map(|entry| fs::read_to_string(entry.path()).ok());
    texts.map(|text| text.matches("tfd:").count()).sum()
}

fn count_sockets_near(table_size: u64) -> usize {
    list_sockets()
        .iter()
        .filter(|descriptor| (table_size - 64..table_size).contains(descriptor))
        .count()
}

/// Opens files until every descriptor below `end` is in use.
fn fill_descriptors(end: u64) -> Vec<File> {
    let files = std::iter::from_fn(|| File::open("/dev/null").ok());
    files.take_while(|file| (file.as_raw_fd() as u64) < end).collect()
}

fn set_descriptor_limit(limit: u64) {
    let limit = Rlimit { current: Some(limit), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
}

/// An endpoint that holds both sides of its connections.
struct Loopback {
    endpoint: Endpoint,
    address: SocketAddr,
    connector: Connector,
}

impl Loopback {
    fn new(tls: Option<TlsIdentity>) -> Self {
        let (secrets, mut endpoint) = (Secrets::generate(tls), Endpoint::new().unwrap());
        let acceptor = secrets.create_acceptor().unwrap();
        let address = endpoint.listen("127.0.0.1:0".parse().unwrap(), acceptor).unwrap();
        Self { endpoint, address, connector: secrets.create_connector(Identity::Admin).unwrap() }
    }

    fn wait_for_event(&mut self, is_expected: fn(&Event) -> bool) -> ConnectionId {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "no event within {TIMEOUT:?}");
            let Some(event) = self.endpoint.next_event() else {
                self.endpoint.wait(Some(Duration::from_millis(10))).unwrap();
                continue;
            };
            assert!(is_expected(&event), "unexpected {event:?}");
            let (Event::Accepted { connection, .. }
            | Event::Frame { connection, .. }
            | Event::Closed { connection, .. }) = event;
            return connection;
        }
    }

    fn open_connection(&mut self) -> [ConnectionId; 2] {
        let outgoing = self.endpoint.connect(self.address, &self.connector);
        [outgoing, self.wait_for_event(|event| matches!(event, Event::Accepted { .. }))]
    }

    /// Prioritizes each side while a frame is unread in its socket.
    fn prioritize_sides(&mut self, [first, second]: [ConnectionId; 2]) {
        for (sender, receiver) in [(first, second), (second, first)] {
            self.endpoint.send(sender, &());
            self.endpoint.flush();
            self.endpoint.prioritize_close(receiver);
            assert_eq!(self.wait_for_event(|event| matches!(event, Event::Frame { .. })), receiver);
        }
    }

    fn close_sides(&mut self, [first, second]: [ConnectionId; 2]) {
        self.endpoint.close(first);
        assert_eq!(self.wait_for_event(|event| matches!(event, Event::Closed { .. })), second);
    }
}

fn check_move_leaves_no_duplicate(tls: Option<TlsIdentity>, limit: u64) {
    set_descriptor_limit(limit);
    let mut loopback = Loopback::new(tls);
    let count_resources = || (list_sockets().len(), count_epoll_registrations());
    let (socket_count, registration_count) = count_resources();
    let sides = loopback.open_connection();
    loopback.prioritize_sides(sides);
    assert_eq!(count_sockets_near(limit.min(INITIAL_TABLE_SIZE)), 2);
    assert_eq!(count_resources(), (socket_count + 2, registration_count + 2));
    loopback.close_sides(sides);
    assert_eq!(count_resources(), (socket_count, registration_count));
}

fn check_connection_survives_a_full_table() {
    set_descriptor_limit(256);
    let mut loopback = Loopback::new(None);
    let sides = loopback.open_connection();
    let _files = fill_descriptors(256);
    loopback.prioritize_sides(sides);
    loopback.close_sides(sides);
}

fn check_connections_follow_a_growing_table(limit: u64) {
    set_descriptor_limit(limit);
    let mut loopback = Loopback::new(None);
    let sides = loopback.open_connection();
    loopback.prioritize_sides(sides);
    let _files = fill_descriptors(INITIAL_TABLE_SIZE);
    loopback.open_connection();
    assert_eq!(count_sockets_near(limit.min(2 * INITIAL_TABLE_SIZE)), 2);
    loopback.close_sides(sides);
}

#[test]
fn prioritized_connections_stay_at_the_top_of_the_descriptor_table() {
    let hard_limit = raise_descriptor_limit();
    for limit in [256, hard_limit] {
        check_move_leaves_no_duplicate(None, limit);
        check_move_leaves_no_duplicate(Some(TlsIdentity::generate().unwrap()), limit);
    }
    check_connection_survives_a_full_table();
    if hard_limit > INITIAL_TABLE_SIZE + 128 {
        check_connections_follow_a_growing_table(hard_limit);
    }
}
