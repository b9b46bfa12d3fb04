//! Final results and timeouts, and their effect on the operations that wait for them.

use flushline_faults::Mutant;
use flushline_protocol::{
    ClientEvent, Completion, Operation, RequestId, Sequence, ShardId, Success,
};

use super::{CallState, PendingOperation, Resolution, Session, Stage};
use crate::client_core::FinishedOperation;
use crate::shared::{Shared, SharedEvent};
use crate::{Failure, Output, PlacementQuery, Response, UnsavedOperation};

impl<T> PendingOperation<T> {
    fn to_completion(&self, resolution: &Resolution) -> Completion {
        match resolution {
            Resolution::Finished(position, result) => Completion::from_result(*position, result),
            Resolution::ProvisionalRead(..) => unreachable!("the core's own calls are sync"),
            Resolution::Failed(Failure::Lost) => Completion::Lost,
            Resolution::Failed(Failure::Contended) => Completion::RefusedByShard,
            Resolution::Failed(Failure::TimedOut) => Completion::TimedOut,
            Resolution::Failed(Failure::Evicted) if self.stage.is_sent() => Completion::Evicted,
            Resolution::Failed(_) => Completion::NotSent,
        }
    }
}

impl Resolution {
    fn into_result(self) -> Result<Response, Failure> {
        match self {
            Self::Finished(position, result) => {
                Ok(Response { success: result?, position, is_saved: true })
            }
            Self::ProvisionalRead(position, success) => {
                Ok(Response { success, position, is_saved: false })
            }
            Self::Failed(failure) => Err(failure),
        }
    }

    fn report_error_position<T>(&self, shared: &mut Shared<T>) {
        if let Self::Finished(position, Err(_)) = *self
            && shared.config.is_recording
        {
            shared.outputs.push_back(Output::ErrorPosition(position));
        }
    }

    /// Returns how an unsent mutation fails if it depends on one with this resolution.
    fn to_dependent_failure(&self) -> Option<Failure> {
        match self {
            Self::Finished(_, Ok(_)) | Self::ProvisionalRead(..) => None,
            Self::Failed(Failure::TimedOut) => Some(Failure::Unavailable),
            Self::Failed(Failure::Evicted) => Some(Failure::Evicted),
            _ => Some(Failure::Lost),
        }
    }
}

impl<T> Session<T> {
    pub(super) fn resolve_operation(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        resolution: Resolution,
    ) {
        let Some(mut removed) = self.remove_operation(shared, sequence) else { return };
        let operation = &mut *removed;
        self.finish_lease_action(shared, operation, &resolution);
        let shard = operation.parameters.shard;
        let mut pins = (operation.stage.attempts_mut())
            .map(|attempts| std::mem::take(&mut attempts.pinned_predecessors))
            .unwrap_or_default();
        if operation.parameters.is_mutation {
            pins.push(sequence);
            self.update_window(shared, sequence, operation, &resolution);
        }
        let was_provisional = operation.state.get_provisional_reply().is_some();
        if operation.state.is_timed_out() {
            self.report_late_result(shared, sequence, operation, resolution);
        } else {
            self.settle_operation(shared, sequence, operation, resolution);
        }
        shared.operation_pool.release_operation(removed);
        if was_provisional {
            self.publish_cache_access(shared);
            self.release_stripe_readers(shared, shard);
        }
        for &pinned in &pins {
            self.remove_pin(shared, shard, pinned);
        }
    }

    #[inline]
    fn finish_lease_action(
        &self,
        shared: &mut Shared<T>,
        pending: &mut PendingOperation<T>,
        resolution: &Resolution,
    ) {
        let Some(action) = pending.lease_action.take() else { return };
        let result = match resolution {
            Resolution::Finished(_, result) => result.as_ref().map_err(|&errno| errno.into()),
            Resolution::ProvisionalRead(_, success) => Ok(success),
            Resolution::Failed(failure) => Err(*failure),
        };
        let (operation, is_sent) = (&pending.call.operation, pending.stage.is_sent());
        let finished = FinishedOperation { client: self.client, operation, is_sent, result };
        shared.finish_lease_action(self.group, &action, finished);
    }

    /// Removes the mutation `sequence` from the replay of its shard, and cancels what is lost with it.
    fn update_window(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        operation: &PendingOperation<T>,
        resolution: &Resolution,
    ) {
        let (shard, is_cancelled) = (operation.parameters.shard, operation.stage.is_cancelled());
        let window = self.windows.get_pinned(shard);
        if is_cancelled {
            window.cancelled_count -= 1;
            window.needs_resend |= window.cancelled_count == 0;
        }
        let mut needs_resend = window.needs_resend;
        if let Some(provisional) = operation.state.get_provisional_reply() {
            window.replay_order.remove_sorted((provisional.position, sequence));
            self.unsaved_ordinals.remove_sorted(provisional.ordinal);
            if let Some(failure) = resolution.to_dependent_failure() {
                self.dependent_scopes.fail_dependents(provisional.ordinal, failure);
                // Whatever was sent and depends on a cancelled mutation was cancelled with it.
                if !is_cancelled {
                    self.cancel_dependents(shard, provisional.ordinal);
                    needs_resend = true;
                }
            } else {
                window.mark_saved(sequence);
            }
        }
        if needs_resend {
            self.schedule_timer(shared, shared.now);
        }
    }

    fn release_stripe_readers(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        while let Some(reader) = self.windows.get_pinned(shard).pop_stripe_reader() {
            if let Some(read) = self.operations.get_mut(reader)
                && let Stage::AwaitingOtherShards { stripe_count } = &mut read.stage
            {
                *stripe_count -= 1;
                if *stripe_count == 0 {
                    self.release_operation(shared, reader);
                }
            }
        }
    }

    /// Handles the `resolution` of an `operation` whose timeout was reported.
    fn report_late_result(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        operation: &PendingOperation<T>,
        resolution: Resolution,
    ) {
        let dependent_failure = resolution.to_dependent_failure();
        let provisional_ordinal =
            operation.state.get_provisional_reply().map(|reply| reply.ordinal);
        let ordinal = operation.state.get_ordinal();
        if ordinal.is_some() {
            resolution.report_error_position(shared);
        }
        let mut result = resolution.into_result();
        if let (Ok(response), Some(reply)) = (&mut result, operation.state.get_provisional_reply())
        {
            response.success = reply.success.clone();
        }
        self.update_handles(shared, sequence, operation, &result);
        let Some(ordinal) = ordinal else { return };
        let failure = result.as_ref().err().copied();
        self.record_outcome(ordinal, sequence, &operation.call.operation, failure);
        let id = RequestId { client: self.client, sequence };
        shared.outputs.push_back(Output::Resolved { id, result });
        if let Some((failure, ordinal)) = dependent_failure.zip(provisional_ordinal) {
            self.fail_unsent_dependents(shared, ordinal, failure);
        }
        self.release_order_waiters(shared);
        self.complete_fsyncs(shared);
    }

    /// Reports the timeout of the operation `sequence`, unless it has a result or has timed out before.
    pub(crate) fn expire_operation(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let operation = self.operations.get(sequence);
        let Some(operation) = operation.filter(|pending| !pending.state.is_timed_out()) else {
            return;
        };
        let Some(attempts) = operation.stage.attempts() else {
            return self.resolve_operation(
                shared,
                sequence,
                Resolution::Failed(Failure::Unavailable),
            );
        };
        let resolution = Resolution::Failed(Failure::TimedOut);
        let is_ordered = attempts.after.is_some() || attempts.is_cancelled;
        let may_open_handle = matches!(operation.call.operation, Operation::Open { .. });
        let state = if let CallState::Provisional(reply) = &operation.state {
            CallState::ProvisionalTimedOut(reply.clone())
        } else if operation.is_pending_change() {
            CallState::TimedOut { ordinal: Some(self.allocate_ordinal()) }
        } else if operation.parameters.is_mutation && (is_ordered || may_open_handle) {
            CallState::TimedOut { ordinal: None }
        } else {
            return self.resolve_operation(shared, sequence, resolution);
        };
        let needs_cancellation = matches!(state, CallState::TimedOut { .. });
        let operation = self.operations.get_mut(sequence).expect("it was just found");
        let state = std::mem::replace(&mut operation.state, state);
        let mut expired = PendingOperation {
            stage: operation.stage.clone(),
            ..PendingOperation::new(operation.call.clone(), operation.parameters, state)
        };
        self.settle_operation(shared, sequence, &mut expired, resolution);
        // The cancellation precedes whatever the caller submits after the timeout.
        if needs_cancellation {
            self.send_request(shared, sequence);
        }
    }

    /// Reports `resolution`, and fails or releases what waited for `operation`.
    #[inline]
    fn settle_operation(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        operation: &mut PendingOperation<T>,
        resolution: Resolution,
    ) {
        let mut successor_failure = None;
        if let CallState::Provisional(provisional) = &operation.state {
            successor_failure = resolution.to_dependent_failure().zip(Some(provisional.ordinal));
            self.unsettled_ordinals.remove_sorted(provisional.ordinal);
        }
        let id = RequestId { client: self.client, sequence };
        self.report_result(shared, id, operation, resolution);
        if let Some((failure, ordinal)) = successor_failure {
            self.fail_unsent_dependents(shared, ordinal, failure);
        }
        if operation.parameters.is_mutation {
            self.release_order_waiters(shared);
            self.complete_fsyncs(shared);
        }
    }

    /// Tells later fsyncs the outcome of the mutation `ordinal`.
    fn record_outcome(
        &mut self,
        ordinal: u64,
        sequence: Sequence,
        operation: &Operation,
        failure: Option<Failure>,
    ) {
        let Some(failure) = failure else { return self.fsyncs.record_success(ordinal) };
        let unsaved = UnsavedOperation { sequence, operation: operation.clone(), failure };
        self.fsyncs.record_failure(ordinal, unsaved);
    }

    /// Takes the context or the arguments out of `pending`.
    pub(super) fn report_result(
        &mut self,
        shared: &mut Shared<T>,
        id: RequestId,
        pending: &mut PendingOperation<T>,
        resolution: Resolution,
    ) {
        if matches!(pending.stage, Stage::Incomplete) {
            pending.record_invocation(shared, id);
        }
        if pending.state.is_internal() {
            let completion = pending.to_completion(&resolution);
            shared.record_event(|| ClientEvent::Completed { id, completion });
        } else {
            resolution.report_error_position(shared);
        }
        let result = resolution.into_result();
        if let Err(failure @ (Failure::TimedOut | Failure::Evicted)) = result
            && pending.is_pending_change()
        {
            // A call that has timed out is still pending, and has its ordinal.
            let ordinal = self
                .operations
                .get(id.sequence)
                .and_then(|timed_out| timed_out.state.get_ordinal());
            let ordinal = ordinal.unwrap_or_else(|| self.allocate_ordinal());
            self.record_outcome(ordinal, id.sequence, &pending.call.operation, Some(failure));
        }
        if let Err(failure) = result {
            shared.record_failure(&pending.call.operation, failure);
        }
        if pending.parameters.is_mutation && !self.is_pending(id.sequence) {
            self.update_handles(shared, id.sequence, pending, &result);
        }
        self.update_subscriptions(shared, &pending.call.operation, &result);
        match std::mem::replace(&mut pending.state, CallState::Internal) {
            CallState::Waiting(context) => {
                shared.outputs.push_back(Output::Returned { id, context, result })
            }
            CallState::Provisional(provisional) => {
                let (operation, result) =
                    (pending.take_call().operation, result.map(|response| response.position));
                self.record_outcome(provisional.ordinal, id.sequence, &operation, result.err());
                shared.outputs.push_back(Output::Settled { id, operation, result });
            }
            _ => {
                if let Some(query) = PlacementQuery::from_operation(&pending.call.operation) {
                    let success = result.ok().map(|response| response.success);
                    return shared.events.push_back(SharedEvent::QueryCompleted(query, success));
                }
                let Operation::GrantIds { shard, .. } = pending.call.operation else { return };
                if let Ok(Response { success: Success::Granted { first, count }, .. }) = result {
                    shared.id_pool_mut(shard).add_range(first, count);
                }
                shared.events.push_back(SharedEvent::GrantCompleted(shard, result.map(drop)));
            }
        }
    }

    fn cancel_dependents(&mut self, shard: ShardId, ordinal: u64) {
        let window = self.windows.get_pinned(shard);
        window.needs_resend = true;
        for operation in self.operations.values_mut() {
            if operation.parameters.shard == shard
                && operation.parameters.dependency_limit > ordinal
                && let Some(attempts) = operation.stage.attempts_mut()
                && !Mutant::DependentSurvivesLoss.is_active()
                && !std::mem::replace(&mut attempts.is_cancelled, true)
            {
                window.cancelled_count += 1;
            }
        }
    }

    fn fail_unsent_dependents(&mut self, shared: &mut Shared<T>, ordinal: u64, failure: Failure) {
        if self.max_unsent_limit > ordinal {
            self.max_unsent_limit = ordinal;
            self.fail_unsent_mutations(shared, ordinal + 1, failure);
        }
    }

    /// Fails those with a `dependency_limit` of at least `min_limit`.
    pub(super) fn fail_unsent_mutations(
        &mut self,
        shared: &mut Shared<T>,
        min_limit: u64,
        failure: Failure,
    ) {
        let sequences = self.operations.find_sequences(|pending| {
            !pending.stage.is_sent()
                && pending.parameters.is_mutation
                && !pending.parameters.is_handle_request
                && pending.parameters.dependency_limit >= min_limit
        });
        // Remove all before the first pin is released, which could send one of the others.
        let mut pins = Vec::new();
        for sequence in sequences {
            let mut operation = self.remove_operation(shared, sequence).expect("it was just found");
            self.finish_lease_action(shared, &mut operation, &Resolution::Failed(failure));
            pins.push((operation.parameters.shard, sequence));
            let id = RequestId { client: self.client, sequence };
            self.report_result(shared, id, &mut operation, Resolution::Failed(failure));
        }
        for (shard, sequence) in pins {
            self.remove_pin(shared, shard, sequence);
        }
    }

    /// Each retransmission of `sequence` can name another predecessor, so its pins would accumulate.
    pub(super) fn unpin_saved_predecessors(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(sequence) else { return };
        let shard = operation.parameters.shard;
        let (Some(window), Some(attempts)) =
            (self.windows.get(shard), operation.stage.attempts_mut())
        else {
            return;
        };
        let saved = attempts.pinned_predecessors.drain_filter(|pinned| window.is_saved(*pinned));
        for pinned in Vec::from_iter(saved) {
            self.remove_pin(shared, shard, pinned);
        }
    }

    fn remove_pin(&mut self, shared: &mut Shared<T>, shard: ShardId, pinned: Sequence) {
        let window = self.windows.get_pinned(shard);
        let admitted = window.remove_pin(pinned);
        if window.first_sequence().is_none() {
            let needs_resend = window.needs_resend;
            self.windows.remove(shard);
            // Reads that a cancellation held back pin no window, so the timer would not find them.
            if needs_resend {
                self.resend_requests(shared, shard);
            }
        }
        for sequence in admitted {
            self.send_request(shared, sequence);
        }
    }

    #[inline]
    fn release_order_waiters(&mut self, shared: &mut Shared<T>) {
        while let Some(&(ordinal_limit, sequence)) = self.order_waiters.first()
            && (self.unsaved_ordinals.first().is_none_or(|ordinal| *ordinal >= ordinal_limit)
                || !self.is_pending(sequence))
        {
            self.order_waiters.remove(0);
            self.release_operation(shared, sequence);
        }
    }

    /// Sends an operation that waited for other shards, if it is still pending.
    pub(super) fn release_operation(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        if let Some(operation) = self.operations.get_mut(sequence) {
            operation.stage = Stage::Ready;
            self.send_request(shared, sequence);
        }
    }
}
