//! `linearizability` of path resolutions: the result is that of a walk whose steps took effect in
//! order, between the call and its return.
//!
//! The client names the requests that it used. Re-execution checks their results, so this audit needs
//! only the client's own stream.

use std::collections::BTreeMap;

use flushline_history::Completion;
use flushline_protocol::{
    Call, Child, ClientId, Errno, FileKind, InodeId, Lsn, MAX_NAME_BYTES, MAX_SYMLINK_COUNT, Name,
    Operation, OperationResult, PathCall, PathCompletion, PathTarget, RequestId, ResolutionId,
    Sequence, Success, Timestamp,
};
use rustc_hash::FxHashMap;

use super::operation::Moment;
use crate::describe::{describe_child, describe_operation};
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// A request that may be a step of a resolution.
struct StepRequest {
    /// Without the `since` of a traverse.
    call: Call,
    invoked: Moment,
    /// Whether the client had seen `since` saved when it invoked the request.
    is_since_saved: bool,
    reply: Option<(Moment, OperationResult)>,
}

#[derive(Default)]
struct Resolver {
    resolutions: FxHashMap<u64, (Moment, PathCall)>,
    /// Those invoked since the oldest of `resolutions`.
    requests: BTreeMap<Sequence, StepRequest>,
}

/// The clients that have a pending resolution.
#[derive(Default)]
pub(super) struct PathAudit(FxHashMap<ClientId, Resolver>);

impl PathAudit {
    pub fn start_resolution(&mut self, now: Moment, id: ResolutionId, call: PathCall) {
        self.0.entry(id.client).or_default().resolutions.insert(id.number, (now, call));
    }

    /// `saved` is the highest LSN in a saved reply of the request's shard.
    pub fn add_invocation(&mut self, invoked: Moment, id: RequestId, call: &Call, saved: Lsn) {
        use Operation::{Getattr, Readlink, Traverse, TraverseParent};
        let Some(resolver) = self.0.get_mut(&id.client) else { return };
        let mut call = call.clone();
        let is_since_saved = match &mut call.operation {
            Traverse { since, .. } | TraverseParent { since, .. } => {
                std::mem::take(since).lsn <= saved
            }
            Readlink { .. } | Getattr { .. } => true,
            _ => return,
        };
        let request = StepRequest { call, invoked, is_since_saved, reply: None };
        resolver.requests.insert(id.sequence, request);
    }

    pub fn add_completion(&mut self, now: Moment, id: RequestId, completion: &Completion) {
        if let Some(resolver) = self.0.get_mut(&id.client)
            && let Some(request) = resolver.requests.get_mut(&id.sequence)
            && let Completion::Finished { result, .. } = completion
        {
            request.reply = Some((now, result.clone()));
        }
    }

    /// Like an invocation and its completion at once.
    #[inline]
    pub fn add_cached_step(
        &mut self,
        now: Moment,
        id: RequestId,
        (call, completion): (&Call, &Completion),
        saved: Lsn,
    ) {
        self.add_invocation(now, id, call, saved);
        self.add_completion(now, id, completion);
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.0.remove(&client);
    }

    /// Returns `None` if the resolution `id` is not pending.
    pub fn check_resolution(
        &mut self,
        time: Timestamp,
        id: ResolutionId,
        completion: Option<&PathCompletion>,
        findings: &mut Findings,
    ) -> Option<()> {
        let Resolver { resolutions, requests } = self.0.get_mut(&id.client)?;
        let (start, call) = resolutions.remove(&id.number)?;
        if let Some(PathCompletion { result, steps }) = completion {
            let walk = Walk { call: &call, requests, steps: steps.iter(), earliest: start };
            if let Err(reason) = walk.check_result(result) {
                let (actor, path) = (Actor::Client(id.client), call.path.escape_ascii());
                let invocation = Step::new(start.time, actor, format!("starts to resolve {path}"));
                let text = format!("resolves {path} to {}", describe_target(result));
                let step = Step::new(time, actor, text);
                findings.report_step(Rule::WrongPath, None, step, &reason, [invocation]);
            }
        }
        match resolutions.values().map(|(start, _)| *start).min() {
            Some(oldest) => requests.retain(|_, request| request.invoked > oldest),
            None => self.remove_client(id.client),
        }
        Some(())
    }
}

type PathResult = Result<PathTarget, Errno>;

fn describe_target(result: &PathResult) -> String {
    result.map_or_else(|errno| errno.to_string(), |target| describe_child(Some(target.child)))
}

/// Why a walk ends without a target.
enum Interruption {
    Errno(Errno),
    /// A getattr or a readlink found this inode deleted.
    Deleted(InodeId),
    WrongStep(String),
}

impl From<Errno> for Interruption {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

struct Walk<'a> {
    call: &'a PathCall,
    requests: &'a BTreeMap<Sequence, StepRequest>,
    steps: std::slice::Iter<'a, Sequence>,
    /// The next step must be invoked after this.
    earliest: Moment,
}

impl<'a> Walk<'a> {
    fn check_result(mut self, actual: &PathResult) -> Result<(), String> {
        let mut last_deleted = None;
        let expected = loop {
            match self.resolve_path() {
                Ok(target) => break Ok(target),
                Err(Interruption::Errno(errno)) => break Err(errno),
                Err(Interruption::Deleted(id)) if last_deleted.replace(id) != Some(id) => {}
                Err(Interruption::Deleted(_)) => break Err(Errno::ENOENT),
                Err(Interruption::WrongStep(reason)) => return Err(reason),
            }
        };
        if expected == *actual {
            return Ok(());
        }
        Err(format!("but its requests give {}", describe_target(&expected)))
    }

    fn resolve_path(&mut self) -> Result<PathTarget, Interruption> {
        let mut current = Child { id: self.call.start, kind: FileKind::Directory };
        let (mut components, mut attributes, mut symlink_count) = (Vec::new(), None, 0);
        push_components(&self.call.path, &mut components, &mut current)?;
        while let Some(component) = components.pop() {
            if current.kind != FileKind::Directory {
                return Err(Errno::ENOTDIR.into());
            }
            let since = Default::default();
            let operation = match component {
                b"" | b"." => continue,
                b".." => Operation::TraverseParent { directory: current.id, since },
                name if name.len() > MAX_NAME_BYTES => return Err(Errno::ENAMETOOLONG.into()),
                name => {
                    let name = Name::new(name).map_err(|_| Errno::EINVAL)?;
                    Operation::Traverse { parent: current.id, name, since }
                }
            };
            let Success::Traversed(traversal) = self.take_step(operation)? else {
                return Err(Interruption::WrongStep("but a traverse had another result".into()));
            };
            let child = traversal.child.ok_or(Errno::ENOENT)?;
            let is_followed = !components.is_empty() || self.call.follows_final_symlink;
            if child.kind != FileKind::Symlink || !is_followed {
                (current, attributes) = (child, traversal.attributes);
                continue;
            }
            symlink_count += 1;
            if symlink_count > MAX_SYMLINK_COUNT {
                return Err(Errno::ELOOP.into());
            }
            if let Success::Bytes(target) =
                self.take_step(Operation::Readlink { inode: child.id })?
            {
                push_components(target, &mut components, &mut current)?;
            }
        }
        if !self.call.needs_attributes {
            attributes = None;
        } else if attributes.is_none()
            && let Success::Attributes(read) =
                self.take_step(Operation::Getattr { inode: current.id })?
        {
            attributes = Some(*read);
        }
        Ok(PathTarget { child: current, attributes })
    }

    /// Returns the result of the next step, which must be `operation`.
    fn take_step(&mut self, operation: Operation) -> Result<&'a Success, Interruption> {
        let reject_step = |reason: &str| {
            let operation = describe_operation(&operation);
            Err(Interruption::WrongStep(format!("but its step {operation} {reason}")))
        };
        let request = self.steps.next().and_then(|sequence| self.requests.get(sequence));
        let request = request.filter(|StepRequest { call, .. }| {
            call.operation == operation && call.caller == self.call.caller
        });
        let Some(StepRequest { invoked, is_since_saved, reply: Some((completed, result)), .. }) =
            request
        else {
            return reject_step("got no reply during the call");
        };
        if *invoked <= self.earliest {
            return reject_step("may have taken effect before the previous step");
        }
        self.earliest = match result {
            Ok(Success::Traversed(step)) if !(step.is_unchanged && *is_since_saved) => *completed,
            _ => *invoked,
        };
        match (result, &operation) {
            (Err(Errno::ENOENT), Operation::Getattr { inode } | Operation::Readlink { inode }) => {
                Err(Interruption::Deleted(*inode))
            }
            _ => result.as_ref().map_err(|&errno| errno.into()),
        }
    }
}

/// Pushes the components of `path`, the first one last. `directory` is where they start.
fn push_components<'a>(
    path: &'a [u8],
    components: &mut Vec<&'a [u8]>,
    directory: &mut Child,
) -> Result<(), Errno> {
    if *path.first().ok_or(Errno::ENOENT)? == b'/' {
        directory.id = InodeId::ROOT;
    }
    components.extend(path.rsplit(|&byte| byte == b'/'));
    Ok(())
}
