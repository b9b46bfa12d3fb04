//! Measures the CPU time that a listener spends on one request and its reply, over loopback.
//!
//! `cargo run --release -p flushline-transport --example echo`

use std::error::Error;
use std::time::Duration;

use flushline_transport::{Endpoint, Event, Identity, Secrets, TlsIdentity};
use rustix::time::{ClockId, clock_gettime};

const WARMUP_REQUEST_COUNT: u32 = 100_000;
const REQUEST_COUNT: u32 = 400_000;
const MESSAGE_BYTES: usize = 80;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Answers `count` frames, or fewer if a connection closes.
fn answer_frames(endpoint: &mut Endpoint, mut count: u32) -> std::io::Result<()> {
    let message = "x".repeat(MESSAGE_BYTES);
    while count > 0 {
        match endpoint.next_event() {
            None => endpoint.wait(None)?,
            Some(Event::Accepted { .. }) => {}
            Some(Event::Closed { .. }) => break,
            Some(Event::Frame { connection, .. }) => {
                endpoint.send(connection, &message);
                count -= 1;
            }
        }
    }
    Ok(())
}

fn measure_request(
    connection_count: u32,
    depth: u32,
    uses_tls: bool,
) -> Result<Duration, Box<dyn Error>> {
    let secrets = Secrets::generate(uses_tls.then(TlsIdentity::generate).transpose()?);
    let (mut server, mut client) = (Endpoint::new()?, Endpoint::new()?);
    let address = server.listen(([127, 0, 0, 1], 0).into(), secrets.create_acceptor()?)?;
    let server_thread = std::thread::spawn(move || {
        while server.connection_count() < connection_count as usize {
            answer_frames(&mut server, 1)?;
        }
        answer_frames(&mut server, WARMUP_REQUEST_COUNT)?;
        let start = read_cpu_time();
        answer_frames(&mut server, REQUEST_COUNT).map(|()| read_cpu_time() - start)
    });
    let connector = secrets.create_connector(Identity::Client)?;
    for _ in 0..connection_count {
        let connection = client.connect(address, &connector);
        (0..depth).for_each(|_| client.send(connection, ""));
    }
    answer_frames(&mut client, u32::MAX)?;
    Ok(server_thread.join().expect("the server thread panicked")? / REQUEST_COUNT)
}

fn main() -> Result<(), Box<dyn Error>> {
    flushline_transport::raise_descriptor_limit();
    for (connection_count, depth) in [(1, 1), (4000, 1), (8, 64)] {
        let plain = measure_request(connection_count, depth, false)?;
        let tls = measure_request(connection_count, depth, true)?;
        println!("{connection_count} connections, depth {depth}: {plain:?}, with TLS {tls:?}");
    }
    Ok(())
}
