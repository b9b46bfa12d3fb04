//! Runs path resolvers on a client core, and records their calls and results.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_client_core::{
    CachedResult, Failure, PathCache, PathResolver, Progress, Resolution, Response, StepId,
};
use flushline_protocol::{
    Call, ClientEvent, ClientId, Durability, FileTime, Operation, PathCall, PathCompletion,
    ResolutionId, Sequence, Timestamp,
};

use crate::generator::Effect;
use crate::{Context, RecordedCore};

/// As in the client library.
const MAX_PREDICTED_STEPS: usize = 1 << 13;

/// `T` is a context that comes back with the result of a resolution.
pub(crate) struct Resolutions<T> {
    pub cache: PathCache,
    pending: BTreeMap<ResolutionId, PendingResolution<T>>,
    /// Those that have a new result, and its time. May name resolutions that have ended.
    ready: Vec<(Timestamp, ResolutionId)>,
    started_count: u64,
}

struct PendingResolution<T> {
    resolver: PathResolver,
    /// Indexed by [`StepId`].
    sequences: Vec<Sequence>,
    durability: Durability,
    context: T,
}

impl<T> Resolutions<T> {
    pub fn new() -> Self {
        Self {
            cache: PathCache::default(),
            pending: BTreeMap::new(),
            ready: Vec::new(),
            started_count: 0,
        }
    }

    pub fn pending_count(&self) -> usize {
        self.pending.len()
    }

    /// A load that resolves no path keeps no cache.
    pub fn is_cache_affected_by(&self, operation: &Operation) -> bool {
        self.started_count > 0 && PathCache::is_affected_by(operation)
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.ready.first().map(|&(time, _)| time)
    }

    pub fn start_resolution(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: PathCall,
        durability: Durability,
        context: T,
        core: &mut RecordedCore<Context>,
    ) {
        self.started_count += 1;
        let id = ResolutionId { client, number: self.started_count };
        core.record_path_event(ClientEvent::PathInvoked { id, call: Box::new(call.clone()) });
        let resolver = PathResolver::new(call);
        self.pending
            .insert(id, PendingResolution { resolver, sequences: Vec::new(), durability, context });
        self.ready.push((now, id));
    }

    pub fn handle_result(
        &mut self,
        now: Timestamp,
        id: ResolutionId,
        step: StepId,
        result: Result<Response, Failure>,
    ) {
        if let Some(pending) = self.pending.get_mut(&id) {
            pending.resolver.handle_result(step, result);
            self.ready.push((now, id));
        }
    }

    pub fn handle_client_death(&mut self, client: ClientId) {
        self.pending.retain(|id, _| id.client != client);
    }

    /// Submits the rounds that are due, until a resolution finishes.
    pub fn poll_resolution(
        &mut self,
        now: Timestamp,
        read_wall_clock: impl Fn(ClientId) -> FileTime,
        core: &mut RecordedCore<Context>,
    ) -> Option<(PathCall, Resolution, T)> {
        loop {
            let (_, id) = self.ready.pop()?;
            let Some(pending) = self.pending.get_mut(&id) else { continue };
            let max_predicted_steps = MAX_PREDICTED_STEPS.saturating_sub(core.pending_count());
            let PendingResolution { resolver, sequences, .. } = pending;
            let (caller, time) = (resolver.call().caller.clone(), read_wall_clock(id.client));
            let build_call = |operation| Call { caller: caller.clone(), time, operation };
            let read_cache = |_, operation| {
                let CachedResult { id, result, position } =
                    core.read_cache(now, id.client, &build_call(operation))?;
                sequences.push(id.sequence);
                let response = result.map(|success| Response { success, position, is_saved: true });
                Some(response.map_err(Failure::Errno))
            };
            match resolver.poll_progress_cached(&mut self.cache, max_predicted_steps, read_cache) {
                Progress::Pending => {}
                Progress::Round(requests) => {
                    core.set_schedule_delay(Duration::ZERO);
                    for (step, operation) in requests {
                        let call = build_call(operation);
                        let context = Context::from(Effect::PathStep(id, step));
                        let request =
                            core.submit(now, id.client, call, pending.durability, context);
                        pending.sequences.push(request.sequence);
                    }
                }
                Progress::Finished(resolution) => {
                    let completion = build_completion(&resolution, pending);
                    core.record_path_event(ClientEvent::PathCompleted { id, completion });
                    let call = pending.resolver.call().clone();
                    return Some((call, resolution, self.pending.remove(&id)?.context));
                }
            }
        }
    }
}

fn build_completion<T>(
    resolution: &Resolution,
    pending: &PendingResolution<T>,
) -> Option<Box<PathCompletion>> {
    let result = match resolution.result {
        Ok(target) => Ok(target),
        Err(Failure::Errno(errno)) => Err(errno),
        Err(_) => return None,
    };
    let steps =
        pending.resolver.accepted_steps().iter().map(|step| pending.sequences[step.0]).collect();
    Some(Box::new(PathCompletion { result, steps }))
}
