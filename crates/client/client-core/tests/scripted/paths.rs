//! The rounds of a path resolution.

use std::collections::BTreeMap;

use flushline_client_core::{
    Failure, MissingComponent, PathCache, PathResolver, Progress, Resolution, Response, StepId,
};
use flushline_protocol::{
    Child, Errno, FileKind, InodeId, LogPosition, Lsn, Operation, PathCall, Permissions, Success,
    Term, Traversal,
};

const ROOT: InodeId = InodeId::ROOT;

/// One shard with directories and symlinks, and a client of it.
#[derive(Default)]
struct Namespace {
    entries: BTreeMap<(InodeId, String), (Child, Lsn)>,
    symlink_targets: BTreeMap<InodeId, &'static str>,
    lsn: Lsn,
    cache: PathCache,
}

impl Namespace {
    fn add_inode(&mut self, parent: InodeId, name: &str, kind: FileKind) -> InodeId {
        self.lsn.0 += 1;
        let id = InodeId(1 + self.lsn.0);
        self.entries.insert((parent, name.into()), (Child { id, kind }, self.lsn));
        self.entries.insert((id, "..".into()), (Child { id: parent, kind }, self.lsn));
        id
    }

    fn add_directories(&mut self, start: InodeId, path: &str) -> InodeId {
        path.split('/')
            .fold(start, |parent, name| self.add_inode(parent, name, FileKind::Directory))
    }

    fn add_symlink(&mut self, parent: InodeId, name: &str, target: &'static str) {
        let id = self.add_inode(parent, name, FileKind::Symlink);
        self.symlink_targets.insert(id, target);
    }

    fn rename_in_root(&mut self, name: &str, new_name: &str) {
        self.lsn.0 += 1;
        let (child, _) = self.entries.remove(&(ROOT, name.into())).unwrap();
        self.entries.insert((ROOT, new_name.into()), (child, self.lsn));
    }

    fn answer_request(&self, resolver: &mut PathResolver, (id, operation): &(StepId, Operation)) {
        let traverse = |id, name, since: LogPosition| {
            let entry = self.entries.get(&(id, name));
            Success::Traversed(Box::new(Traversal {
                permissions: Permissions { id, kind: FileKind::Directory, mode: 0, uid: 0, gid: 0 },
                child: entry.map(|entry| entry.0),
                attributes: None,
                is_unchanged: entry.is_some_and(|entry| entry.1 <= since.lsn),
            }))
        };
        let success = match operation {
            Operation::Traverse { parent, name, since } => {
                traverse(*parent, name.to_string(), *since)
            }
            Operation::TraverseParent { directory, since } => {
                traverse(*directory, "..".into(), *since)
            }
            Operation::Readlink { inode } => Success::Bytes(self.symlink_targets[inode].into()),
            _ => panic!("unexpected {operation:?}"),
        };
        let position = LogPosition { term: Term(1), lsn: self.lsn };
        resolver.handle_result(*id, Ok(Response { success, position, is_saved: true }));
    }

    fn start_resolution(&mut self, path: &str) -> (PathResolver, Vec<(StepId, Operation)>) {
        let mut resolver = PathResolver::new(PathCall {
            caller: Default::default(),
            start: ROOT,
            path: path.to_owned().into(),
            follows_final_symlink: true,
            needs_attributes: false,
        });
        let Progress::Round(requests) = resolver.poll_progress(&mut self.cache, usize::MAX) else {
            panic!("{path} needs no request")
        };
        (resolver, requests)
    }

    /// Also returns the number of further rounds.
    fn finish_resolution(&mut self, mut resolver: PathResolver) -> (Resolution, usize) {
        let mut round_count = 0;
        loop {
            match resolver.poll_progress(&mut self.cache, usize::MAX) {
                Progress::Round(requests) => {
                    round_count += 1;
                    requests.iter().for_each(|request| self.answer_request(&mut resolver, request));
                }
                Progress::Pending => {
                    panic!("the resolver waits for a result that it does not need")
                }
                Progress::Finished(resolution) => return (resolution, round_count),
            }
        }
    }

    fn resolve_path(&mut self, path: &str) -> (Result<InodeId, Failure>, usize) {
        let (mut resolver, requests) = self.start_resolution(path);
        requests.iter().for_each(|request| self.answer_request(&mut resolver, request));
        let (resolution, round_count) = self.finish_resolution(resolver);
        (resolution.result.map(|target| target.child.id), 1 + round_count)
    }
}

#[test]
fn known_path_takes_one_round_through_symlinks_and_parents() {
    let mut namespace = Namespace::default();
    let deep_path = ["d"; 1000].join("/");
    let target = namespace.add_directories(ROOT, &deep_path);
    let directory = namespace.add_directories(ROOT, "a/b");
    namespace.add_symlink(directory, "relative", "../../absolute");
    namespace.add_symlink(ROOT, "absolute", "/a/./..");
    let path = format!("/a//b/relative/{deep_path}/");
    assert_eq!(namespace.resolve_path(&path).0, Ok(target));
    assert_eq!(namespace.resolve_path(&path), (Ok(target), 1));
    assert_eq!(namespace.resolve_path(&(path + "missing")), (Err(Errno::ENOENT.into()), 1));
}

#[test]
fn directory_that_is_renamed_away_and_back_is_not_searched_under_its_other_name() {
    let mut namespace = Namespace::default();
    let directory = namespace.add_directories(ROOT, "a");
    assert_eq!(namespace.resolve_path("/a"), (Ok(directory), 1));

    let (mut resolver, requests) = namespace.start_resolution("/a/temporary");
    namespace.rename_in_root("a", "b");
    namespace.add_directories(directory, "temporary");
    namespace.answer_request(&mut resolver, &requests[1]);
    namespace.entries.remove(&(directory, "temporary".into()));
    namespace.rename_in_root("b", "a");
    namespace.answer_request(&mut resolver, &requests[0]);

    let (resolution, _) = namespace.finish_resolution(resolver);
    assert_eq!(resolution.result, Err(Errno::ENOENT.into()));
    let expected = MissingComponent { directory, path_suffix: "temporary".into() };
    assert_eq!(resolution.missing_component, Some(expected));
}

#[test]
fn new_versions_of_all_entries_cost_one_more_round() {
    let mut namespace = Namespace::default();
    let target = namespace.add_directories(ROOT, "a/b/c/d");
    assert_eq!(namespace.resolve_path("/a/b/c/d"), (Ok(target), 4));
    namespace.lsn.0 += 1;
    namespace.entries.values_mut().for_each(|entry| entry.1 = namespace.lsn);
    assert_eq!(namespace.resolve_path("/a/b/c/d"), (Ok(target), 2));
}

#[test]
fn resolution_does_not_wait_for_steps_after_a_wrong_prediction() {
    let mut namespace = Namespace::default();
    let replaced = namespace.add_directories(ROOT, "a/b");
    assert_eq!(namespace.resolve_path("/a/b").0, Ok(replaced));
    let target = namespace.add_directories(ROOT, "a/b");
    let (mut resolver, requests) = namespace.start_resolution("/a/b");
    namespace.answer_request(&mut resolver, &requests[0]);
    assert_eq!(namespace.finish_resolution(resolver).0.result.unwrap().child.id, target);
}

#[test]
fn symlink_that_is_replaced_before_its_readlink_never_appears_missing() {
    let mut namespace = Namespace::default();
    let [old, new] = ["old", "new"].map(|name| namespace.add_directories(ROOT, name));
    namespace.add_symlink(ROOT, "current", "old");
    assert_eq!(namespace.resolve_path("/current").0, Ok(old));

    let (mut resolver, requests) = namespace.start_resolution("/current");
    namespace.answer_request(&mut resolver, &requests[0]);
    namespace.add_symlink(ROOT, "current", "new");
    resolver.handle_result(requests[1].0, Err(Errno::ENOENT.into()));
    assert_eq!(namespace.finish_resolution(resolver).0.result.unwrap().child.id, new);
}
