//! Serves the metrics of a whole cluster over HTTP, so that servers need no HTTP listener.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use flushline_agent::Deployment;
use flushline_transport::{ClusterDirectory, Identity, Token, read_running_clock};
use httparse::{EMPTY_HEADER, Request};
use parking_lot::Mutex;

use crate::{ClusterReport, encode_metrics};

/// Further connections wait in the listener's backlog, where they use no descriptor.
const MAX_CONNECTIONS: usize = 32;
const MAX_CONCURRENT_SCRAPES: usize = 4;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 100;
/// For the whole request, and for each write of the response.
const IO_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Runs without end. Each request reads `directory` again, and so follows changes of the cluster.
pub fn serve_metrics(listener: TcpListener, directory: &ClusterDirectory) -> io::Result<()> {
    let scrape_locks = [const { Mutex::new(()) }; MAX_CONCURRENT_SCRAPES];
    let answer_requests = |scrape_lock| loop {
        match listener.accept() {
            Ok((stream, _)) => answer_request(stream, directory, scrape_lock)
                .unwrap_or_else(|error| tracing::debug!(%error, "cannot answer a metrics request")),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                std::thread::sleep(ACCEPT_RETRY_DELAY);
            }
        }
    };
    std::thread::scope(|scope| {
        for scrape_lock in scrape_locks.iter().cycle().take(MAX_CONNECTIONS) {
            scope.spawn(move || answer_requests(scrape_lock));
        }
    });
    Ok(())
}

fn answer_request(
    mut stream: TcpStream,
    directory: &ClusterDirectory,
    scrape_lock: &Mutex<()>,
) -> io::Result<()> {
    let collect_report = || {
        let _guard = scrape_lock.lock();
        ClusterReport::collect(&Deployment::observe(directory)?)
    };
    let (status, body) =
        match is_authorized(&read_authorization(&mut stream)?, directory).then(collect_report) {
            None => ("401 Unauthorized", "expected monitor.token as the bearer token\n".to_owned()),
            Some(Ok(report)) => ("200 OK", encode_metrics(&report)),
            Some(Err(error)) => ("503 Service Unavailable", format!("{error}\n")),
        };
    let headers = format!("Content-Type: {CONTENT_TYPE}\r\nContent-Length: {}", body.len());
    stream.set_write_timeout(Some(IO_TIMEOUT))?;
    stream.write_all(format!("HTTP/1.0 {status}\r\n{headers}\r\n\r\n{body}").as_bytes())
}

/// Reads a request, and returns its `Authorization` header in lower case, or an empty string.
fn read_authorization(stream: &mut TcpStream) -> io::Result<String> {
    let deadline = read_running_clock() + IO_TIMEOUT;
    let (mut buffer, mut length) = ([0; MAX_REQUEST_BYTES], 0);
    loop {
        // After the deadline the timeout is zero, which is an error.
        stream.set_read_timeout(Some(deadline - read_running_clock()))?;
        match stream.read(&mut buffer[length..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => length += byte_count,
        }
        let mut headers = [EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = Request::new(&mut headers);
        if request.parse(&buffer[..length]).map_err(io::Error::other)?.is_complete() {
            let header = request
                .headers
                .iter()
                .find(|header| header.name.eq_ignore_ascii_case("authorization"));
            return Ok(String::from_utf8_lossy(header.map_or(&[], |header| header.value))
                .to_ascii_lowercase());
        }
    }
}

/// The client token grants more than the monitor token, so it is accepted too.
fn is_authorized(authorization: &str, directory: &ClusterDirectory) -> bool {
    let Some(token) = authorization.strip_prefix("bearer ").and_then(Token::parse_hex) else {
        return false;
    };
    let accepted =
        [Identity::Monitor, Identity::Client].map(|role| directory.load_credentials(role));
    accepted.iter().flatten().any(|credentials| credentials.token == token)
}
