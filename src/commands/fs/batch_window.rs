//! The requests that `fs batch --concurrency` has in flight, and the order between them.

use std::collections::VecDeque;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};

use futures_util::future::{FutureExt, LocalBoxFuture, Shared};
use futures_util::stream::{FuturesOrdered, StreamExt};
use tokio::sync::oneshot;

use super::batch_request::{Request, SetattrRequest};

/// The paths that a request reads or changes, as they are written.
pub struct Footprint {
    /// Each component is followed by one slash, so an ancestor's path is a prefix.
    paths: Vec<Vec<u8>>,
    is_mutation: bool,
}

impl Footprint {
    /// Returns `None` if `request` may depend on any other.
    pub fn from_request(request: &Request) -> Option<Self> {
        use Request::*;
        let paths = match request {
            Stat { path, .. }
            | Readdir { path }
            | Readlink { path }
            | Getxattr { path, .. }
            | Listxattr { path }
            | Create { path, .. }
            | Mkdir { path, .. }
            | Mknod { path, .. }
            | Symlink { path, .. }
            | Unlink { path }
            | Rmdir { path }
            | Setattr(SetattrRequest { path, .. })
            | ReportSize { path, .. }
            | Setxattr { path, .. }
            | Removexattr { path, .. } => vec![path],
            Link { path, to } | Rename { path, to, .. } => vec![path, to],
            Statfs {}
            | Fsync {}
            | Open { .. }
            | Fstat { .. }
            | Watch { .. }
            | Lock(_)
            | TestLock(_)
            | Events { .. }
            | Close { .. } => return None,
        };
        let paths = paths.into_iter().map(|path| normalize_path(path.as_ref()));
        Some(Self { paths: paths.collect::<Option<_>>()?, is_mutation: request.is_mutation() })
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let overlaps = |path: &Vec<u8>| {
            other.paths.iter().any(|other| path.starts_with(other) || other.starts_with(path))
        };
        (self.is_mutation || other.is_mutation) && self.paths.iter().any(overlaps)
    }
}

/// Returns `None` if `path` contains `..`.
fn normalize_path(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for component in path.components() {
        match component {
            Component::Normal(name) => bytes.extend(name.as_bytes().iter().chain(b"/")),
            Component::ParentDir => return None,
            _ => {}
        }
    }
    Some(bytes)
}

/// Runs each request once the earlier ones that conflict with it have ended, and yields the results
/// in the order of the requests.
pub struct Window<T> {
    results: FuturesOrdered<LocalBoxFuture<'static, T>>,
    /// One for each of `results`. The sender is dropped when the request ends.
    requests: VecDeque<(Footprint, Shared<oneshot::Receiver<()>>)>,
}

impl<T> Window<T> {
    pub fn new() -> Self {
        Self { results: FuturesOrdered::new(), requests: VecDeque::new() }
    }

    pub fn push_request(
        &mut self,
        footprint: Footprint,
        request: impl Future<Output = T> + 'static,
    ) {
        let conflicts = self.requests.iter().filter(|(other, _)| other.conflicts_with(&footprint));
        let predecessors = Vec::from_iter(conflicts.map(|(_, end)| end.clone()));
        let (sender, receiver) = oneshot::channel();
        self.requests.push_back((footprint, receiver.shared()));
        self.results.push_back(Box::pin(async move {
            let _sender = sender;
            for end in predecessors {
                _ = end.await;
            }
            request.await
        }));
    }

    /// Returns `None` if the window is empty. Cancelling it loses no result.
    pub async fn pop_result(&mut self) -> Option<T> {
        let result = self.results.next().await;
        self.requests.pop_front();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::super::batch_request::parse_line;
    use super::*;

    #[test]
    fn requests_conflict_if_one_changes_a_path_at_or_above_that_of_the_other() {
        let parse_footprint = |text: &str| {
            let fields = ["op", "path", "to"].into_iter().zip(text.split(' '));
            let line = serde_json::Value::from_iter(fields).to_string();
            Footprint::from_request(&parse_line(line.as_bytes()).unwrap().request)
        };
        for (first, second, expected) in [
            ("mkdir /a", "create a//./f", true),
            ("create /a/f", "readdir /a/", true),
            ("rename /x /a", "stat /a/f", true),
            ("create /a/f", "stat /", true),
            ("create /a/f", "create /a/f2", false),
            ("stat /a", "stat /a/f", false),
        ] {
            let footprints = [first, second].map(|text| parse_footprint(text).unwrap());
            assert_eq!(footprints[0].conflicts_with(&footprints[1]), expected, "{first}, {second}");
        }
        assert!(parse_footprint("stat /a/../b").is_none() && parse_footprint("fsync").is_none());
    }
}
