//! Wakes a request on its origin when a participant has answered.

use flushline_protocol::{Fact, RequestId, Turn};

use crate::context::ReplicaContext;
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::prediction::{Phase, Prediction};
use crate::leader::scheduler::tasks::RequestTask;

pub fn handle_fetched(
    context: &ReplicaContext,
    scheduler: &mut Scheduler,
    exchanges: &mut Exchanges,
    request: RequestId,
    facts: Vec<Fact>,
    (access_count, is_contended): (u32, bool),
    turn: Option<Turn>,
) {
    if let Some((task_id, RequestTask { prediction: Some(prediction), .. })) =
        scheduler.find_parked_request(request)
        && let Phase::Fetching(missing) = &prediction.phase
        && facts.iter().any(|fact| fact.object == *missing)
    {
        let count = prediction.access_counts.entry(missing.shard()).or_default();
        *count = count.saturating_add(access_count);
        prediction.contended_shard =
            prediction.contended_shard.or(is_contended.then(|| missing.shard()));
        prediction.facts.extend(facts);
        prediction.phase = Phase::Evaluating;
        turn.into_iter().for_each(|turn| prediction.set_turn(turn));
        if let Some(Turn::After(_)) = turn {
            let (attempt, relay_delay) = (prediction.attempt, context.config.relay_delay);
            scheduler.rename_groups.add_deadline(context.now, relay_delay, request, attempt);
        }
        exchanges.end_exchange(Exchange::Request(request));
        scheduler.wake_task(task_id);
    }
}

/// Runs `request` again, now that a transaction for it has ended on this shard. It finds its
/// reply record, or predicts a new lock set.
pub fn resume_request(scheduler: &mut Scheduler, exchanges: &mut Exchanges, request: RequestId) {
    if let Some((task_id, task)) = scheduler.find_parked_request(request) {
        let prediction = task.prediction.get_or_insert_default();
        let (attempt, locks) = (prediction.attempt + 1, std::mem::take(&mut prediction.locks));
        **prediction = Prediction { locks, ..prediction.restart(attempt) };
        exchanges.end_exchange(Exchange::Request(request));
        scheduler.wake_task(task_id);
    }
}

/// Predicts `request` again, now that the first participant has rejected its `attempt`. Nothing was
/// prepared, so that counts as no abort.
pub fn handle_outdated(
    scheduler: &mut Scheduler,
    exchanges: &mut Exchanges,
    request: RequestId,
    attempt: u32,
    is_target_full: bool,
) {
    if let Some((task_id, RequestTask { prediction: Some(prediction), .. })) =
        scheduler.find_parked_request(request)
        && prediction.is_proposed()
        && prediction.attempt == attempt
    {
        **prediction = Prediction { is_target_full, ..prediction.restart(attempt) };
        exchanges.end_exchange(Exchange::Request(request));
        scheduler.wake_task(task_id);
    }
}
