//! Final results and timeouts, and their effect on the operations that wait for them.

use flushline_faults::Mutant;
use flushline_protocol::{
    ClientEvent, Completion, Operation, RequestId, Sequence, ShardId, Success,
};

use super::{PendingOperation, Resolution, Session, Stage, allocate_ordinal};
use crate::mutation_window::MutationWindow;
use crate::shared::{GrantEvent, Shared};
use crate::{Failure, Output, Response, UnsavedOperation};

impl<T> PendingOperation<T> {
    fn to_completion(&self, resolution: &Resolution) -> Completion {
        match resolution {
            Resolution::Finished(position, result) => Completion::from_result(*position, result),
            Resolution::ProvisionalRead(..) => unreachable!("the core's own calls are sync"),
            Resolution::Failed(Failure::Lost) => Completion::Lost,
            Resolution::Failed(Failure::TimedOut) => Completion::TimedOut,
            Resolution::Failed(Failure::Evicted) if self.is_sent() => Completion::Evicted,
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
        let Some(mut operation) = self.remove_operation(shared, sequence) else { return };
        let (shard, predecessors) =
            (operation.shard, std::mem::take(&mut operation.pinned_predecessors));
        let own_pin = operation.call.operation.is_mutation().then_some(sequence);
        if operation.is_cancelled {
            let window = self.windows.get_mut(&shard).expect("a mutation pins its window");
            window.cancelled_count -= 1;
            window.needs_resend |= window.cancelled_count == 0;
        }
        let dependent_failure = resolution.to_dependent_failure();
        if let Some(provisional) = &operation.provisional {
            let window = self.windows.get_mut(&shard).expect("a mutation pins its window");
            window.replay_order.remove(&(provisional.position, sequence));
            if dependent_failure.is_none() {
                window.mark_saved(sequence);
            }
            self.unsaved_ordinals.remove(&provisional.ordinal);
            if let Some(failure) = dependent_failure {
                self.dependent_scopes.fail_dependents(provisional.ordinal, failure);
            }
            // Whatever was sent and depends on a cancelled mutation was cancelled with it.
            if dependent_failure.is_some() && !operation.is_cancelled {
                self.cancel_dependents(shard, provisional.ordinal);
            }
        }
        if dependent_failure.is_some()
            && self.windows.get(&shard).is_some_and(|window| window.needs_resend)
        {
            self.schedule_timer(shared, shared.now);
        }
        if operation.deadline.is_some() {
            self.settle_operation(shared, sequence, *operation, resolution);
        } else {
            self.report_late_result(shared, sequence, &operation, resolution);
        }
        while let Some(reader) =
            self.windows.get_mut(&shard).and_then(MutationWindow::pop_stripe_reader)
        {
            let Some(read) = self.operations.get_mut(&reader) else { continue };
            read.awaited_stripe_count -= 1;
            if read.awaited_stripe_count == 0 {
                self.release_operation(shared, reader);
            }
        }
        for pinned in predecessors.into_iter().chain(own_pin) {
            self.remove_pin(shared, shard, pinned);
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
        let provisional_ordinal = operation.provisional.as_ref().map(|reply| reply.ordinal);
        let ordinal = provisional_ordinal.or(operation.timeout_ordinal);
        if ordinal.is_some() {
            resolution.report_error_position(shared);
        }
        let result = resolution.into_result();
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

    pub(super) fn expire_operation(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(&sequence) else { return };
        let failure = if operation.is_sent() { Failure::TimedOut } else { Failure::Unavailable };
        let is_ordered =
            operation.provisional.is_some() || operation.after.is_some() || operation.is_cancelled;
        let may_open_handle =
            operation.is_sent() && matches!(operation.call.operation, Operation::Open { .. });
        if operation.is_sent() && operation.is_pending_change() {
            operation.timeout_ordinal = Some(allocate_ordinal(&mut self.next_ordinal));
        } else if !(is_ordered || may_open_handle) || !operation.call.operation.is_mutation() {
            return self.resolve_operation(shared, sequence, Resolution::Failed(failure));
        }
        let expired = PendingOperation {
            call: operation.call.clone(),
            context: operation.context.take(),
            deadline: operation.deadline.take(),
            provisional: operation.provisional.clone(),
            pinned_predecessors: Vec::new(),
            ..*operation
        };
        let needs_cancellation = expired.provisional.is_none();
        self.settle_operation(shared, sequence, expired, Resolution::Failed(failure));
        // The cancellation precedes whatever the caller submits after the timeout.
        if needs_cancellation {
            self.send_request(shared, sequence);
        }
    }

    /// Reports `resolution`, and fails or releases what waited for `operation`.
    fn settle_operation(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        operation: PendingOperation<T>,
        resolution: Resolution,
    ) {
        let mut successor_failure = None;
        if let Some(provisional) = &operation.provisional {
            successor_failure = resolution.to_dependent_failure().zip(Some(provisional.ordinal));
            self.unsettled_ordinals.remove(&provisional.ordinal);
        }
        let id = RequestId { client: self.client, sequence };
        self.report_result(shared, id, operation, resolution);
        if let Some((failure, ordinal)) = successor_failure {
            self.fail_unsent_dependents(shared, ordinal, failure);
        }
        self.release_order_waiters(shared);
        self.complete_fsyncs(shared);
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

    pub(super) fn report_result(
        &mut self,
        shared: &mut Shared<T>,
        id: RequestId,
        pending: PendingOperation<T>,
        resolution: Resolution,
    ) {
        if pending.stage == Stage::Incomplete {
            pending.record_invocation(shared, id);
        }
        if pending.is_internal() {
            let completion = pending.to_completion(&resolution);
            shared.record_event(|| ClientEvent::Completed { id, completion });
        } else {
            resolution.report_error_position(shared);
        }
        let result = resolution.into_result();
        if let Err(failure @ (Failure::TimedOut | Failure::Evicted)) = result
            && pending.is_pending_change()
        {
            let ordinal =
                pending.timeout_ordinal.unwrap_or_else(|| allocate_ordinal(&mut self.next_ordinal));
            self.record_outcome(ordinal, id.sequence, &pending.call.operation, Some(failure));
        }
        if !self.is_pending(id.sequence) {
            self.update_handles(shared, id.sequence, &pending, &result);
        }
        let operation = pending.call.operation;
        self.update_leases(shared, &operation, &result);
        if let Some(context) = pending.context {
            shared.outputs.push_back(Output::Returned { id, context, result });
        } else if let Some(provisional) = pending.provisional {
            let result = result.map(|response| response.position);
            self.record_outcome(provisional.ordinal, id.sequence, &operation, result.err());
            shared.outputs.push_back(Output::Settled { id, operation, result });
        } else if let Operation::GrantIds { shard, .. } = operation {
            if let Ok(Response { success: Success::Granted { first, count }, .. }) = result {
                shared.id_pool_mut(shard).add_range(first, count);
            }
            shared.grant_events.push_back(GrantEvent::Completed(shard, result.map(drop)));
        }
    }

    fn cancel_dependents(&mut self, shard: ShardId, ordinal: u64) {
        let window = self.windows.get_mut(&shard).expect("a mutation pins its window");
        window.needs_resend = true;
        for operation in self.operations.values_mut() {
            if operation.shard == shard
                && operation.dependency_limit > ordinal
                && operation.is_sent()
                && !Mutant::DependentSurvivesLoss.is_active()
                && !std::mem::replace(&mut operation.is_cancelled, true)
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
        let sequences = self.find_operations(|pending| {
            !pending.is_sent()
                && pending.call.operation.is_mutation()
                && pending.dependency_limit >= min_limit
        });
        // Remove all before the first pin is released, which could send one of the others.
        let mut pins = Vec::new();
        for sequence in sequences {
            let operation = self.remove_operation(shared, sequence).expect("it was just found");
            pins.push((operation.shard, sequence));
            let id = RequestId { client: self.client, sequence };
            self.report_result(shared, id, *operation, Resolution::Failed(failure));
        }
        for (shard, sequence) in pins {
            self.remove_pin(shared, shard, sequence);
        }
    }

    /// Each retransmission of `sequence` can name another predecessor, so its pins would accumulate.
    pub(super) fn unpin_saved_predecessors(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(&sequence) else { return };
        let shard = operation.shard;
        let Some(window) = self.windows.get(&shard) else { return };
        let saved = operation.pinned_predecessors.extract_if(.., |pinned| window.is_saved(*pinned));
        for pinned in Vec::from_iter(saved) {
            self.remove_pin(shared, shard, pinned);
        }
    }

    fn remove_pin(&mut self, shared: &mut Shared<T>, shard: ShardId, pinned: Sequence) {
        let window = self.windows.get_mut(&shard).expect("a pinned window exists");
        let admitted = window.remove_pin(pinned);
        if window.first_sequence().is_none() {
            let needs_resend = window.needs_resend;
            self.windows.remove(&shard);
            // Reads that a cancellation held back pin no window, so the timer would not find them.
            if needs_resend {
                self.resend_requests(shared, shard);
            }
        }
        for sequence in admitted {
            self.send_request(shared, sequence);
        }
    }

    fn release_order_waiters(&mut self, shared: &mut Shared<T>) {
        while let Some(&(ordinal_limit, sequence)) = self.order_waiters.front()
            && (self.unsaved_ordinals.first().is_none_or(|ordinal| *ordinal >= ordinal_limit)
                || !self.is_pending(sequence))
        {
            self.order_waiters.pop_front();
            self.release_operation(shared, sequence);
        }
    }

    /// Sends an operation that waited for other shards, if it is still pending.
    pub(super) fn release_operation(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        if let Some(operation) = self.operations.get_mut(&sequence) {
            operation.stage = Stage::Ready;
            self.send_request(shared, sequence);
        }
    }
}
