//! Serves the metrics of a whole cluster over HTTP, so that servers need no HTTP listener.

use std::io;
use std::net::TcpListener;

use flushline_agent::Deployment;
use flushline_transport::{ClusterDirectory, Identity, Token};
use tiny_http::{Header, Request, Response, Server};

use crate::{ClusterReport, encode_metrics};

const MAX_CONCURRENT_SCRAPES: usize = 4;
const CONTENT_TYPE: &str =
    "Content-Type: application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Runs without end. Each request reads `directory` again, and so follows changes of the cluster.
pub fn serve_metrics(listener: TcpListener, directory: &ClusterDirectory) -> io::Result<()> {
    let server = Server::from_listener(listener, None).map_err(io::Error::other)?;
    let answer_requests = || {
        for request in server.incoming_requests() {
            if let Err(error) = answer_request(request, directory) {
                tracing::warn!(%error, "cannot answer a metrics request");
            }
        }
    };
    std::thread::scope(|scope| {
        (0..MAX_CONCURRENT_SCRAPES).for_each(|_| _ = scope.spawn(answer_requests))
    });
    Ok(())
}

fn answer_request(request: Request, directory: &ClusterDirectory) -> io::Result<()> {
    let collect_report = || ClusterReport::collect(&Deployment::observe(directory)?);
    let (status_code, body) = match is_authorized(&request, directory).then(collect_report) {
        None => (401, "expected monitor.token as the bearer token\n".to_owned()),
        Some(Ok(report)) => (200, encode_metrics(&report)),
        Some(Err(error)) => (503, format!("{error}\n")),
    };
    let content_type: Header = CONTENT_TYPE.parse().expect("the header is valid");
    request
        .respond(Response::from_data(body).with_status_code(status_code).with_header(content_type))
}

/// The client token grants more than the monitor token, so it is accepted too.
fn is_authorized(request: &Request, directory: &ClusterDirectory) -> bool {
    let header = request.headers().iter().find(|header| header.field.equiv("Authorization"));
    let value = header.map(|header| header.value.as_str().to_ascii_lowercase()).unwrap_or_default();
    let Some(token) = value.strip_prefix("bearer ").and_then(Token::parse_hex) else {
        return false;
    };
    let accepted =
        [Identity::Monitor, Identity::Client].map(|role| directory.load_credentials(role));
    accepted.iter().flatten().any(|credentials| credentials.token == token)
}
