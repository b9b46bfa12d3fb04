//! Measures the CPU time that a listener spends on one request and its reply, over loopback.
//!
//! `cargo run --release -p flushline-transport --example echo`

use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use flushline_transport::{
    BlockingConnection, Connector, Endpoint, Event, Identity, Secrets, TlsIdentity,
};
use rustix::time::{ClockId, clock_gettime};

const WARMUP_REQUEST_COUNT: u32 = 20_000;
const REQUEST_COUNT: u32 = 100_000;
const HANDSHAKE_COUNT: u32 = 500;
const MESSAGE_BYTES: usize = 80;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn open_server(uses_tls: bool) -> Result<(Endpoint, SocketAddr, Connector), Box<dyn Error>> {
    let secrets = Secrets::generate(uses_tls.then(TlsIdentity::generate).transpose()?);
    let mut server = Endpoint::new()?;
    let address = server.listen(([127, 0, 0, 1], 0).into(), secrets.create_acceptor()?)?;
    Ok((server, address, secrets.create_connector(Identity::Client)?))
}

fn answer_frames(endpoint: &mut Endpoint, mut count: u32) -> std::io::Result<()> {
    let message = "x".repeat(MESSAGE_BYTES);
    while count > 0 {
        match endpoint.next_event() {
            None => endpoint.wait(None)?,
            Some(Event::Accepted { .. }) => {}
            Some(Event::Closed { reason, .. }) => return Err(std::io::Error::other(reason)),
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
    let (mut server, address, connector) = open_server(uses_tls)?;
    let server_thread = std::thread::spawn(move || {
        while server.connection_count() < connection_count as usize {
            answer_frames(&mut server, 1)?;
        }
        answer_frames(&mut server, WARMUP_REQUEST_COUNT)?;
        let start = read_cpu_time();
        answer_frames(&mut server, REQUEST_COUNT).map(|()| read_cpu_time() - start)
    });
    let mut client = Endpoint::new()?;
    for _ in 0..connection_count {
        let connection = client.connect(address, &connector);
        (0..depth).for_each(|_| client.send(connection, ""));
    }
    // The server closes its connections when it has finished.
    let client_result = answer_frames(&mut client, u32::MAX);
    drop(client);
    match server_thread.join().expect("the server thread panicked") {
        Ok(cpu_time) => Ok(cpu_time / REQUEST_COUNT),
        Err(error) => Err(format!("server: {error}; client: {client_result:?}").into()),
    }
}

fn measure_tls_handshake() -> Result<Duration, Box<dyn Error>> {
    let (mut server, address, connector) = open_server(true)?;
    let server_thread = std::thread::spawn(move || {
        let mut reply_count = 0;
        while reply_count < HANDSHAKE_COUNT {
            // An error is the close of the previous connection.
            reply_count += u32::from(answer_frames(&mut server, 1).is_ok());
        }
        server.flush();
        read_cpu_time() / HANDSHAKE_COUNT
    });
    for _ in 0..HANDSHAKE_COUNT {
        BlockingConnection::new(address, &connector)?
            .call::<String>(&"", Duration::from_secs(10))?;
    }
    Ok(server_thread.join().expect("the server thread panicked"))
}

fn main() -> Result<(), Box<dyn Error>> {
    flushline_transport::raise_descriptor_limit();
    println!("TLS handshake: {:?}", measure_tls_handshake()?);
    for (connection_count, depth) in [(1, 1), (4000, 1), (8, 64)] {
        let plain = measure_request(connection_count, depth, false)?;
        let tls = measure_request(connection_count, depth, true)?;
        println!("{connection_count} connections, depth {depth}: {plain:?}, with TLS {tls:?}");
    }
    Ok(())
}
