//! The memory of finished operations, which new ones of any session reuse.
//!
//! The operation that finished last is still in the CPU cache. The allocator would also return the memory
//! of one outage's backlog to the kernel, and the next one would pay for its page faults.

use flushline_protocol::Call;
use flushline_protocol::cpu_cache::prefetch_value;

use super::{CallParameters, CallState, PendingOperation};

/// An idle core keeps this many.
const MIN_SPARE_COUNT: usize = 256;
/// Each scan frees this fraction of the others, which halves them in 9 s.
const RELEASE_DIVISOR: usize = 64;

pub(crate) struct OperationPool<T> {
    spare: Vec<Box<PendingOperation<T>>>,
}

impl<T> OperationPool<T> {
    pub(crate) fn new() -> Self {
        Self { spare: Vec::new() }
    }

    #[inline]
    pub(super) fn allocate_operation(
        &mut self,
        call: Call,
        parameters: CallParameters,
        state: CallState<T>,
    ) -> Box<PendingOperation<T>> {
        match self.spare.pop() {
            Some(mut operation) => {
                operation.reset(call, parameters, state);
                operation
            }
            None => Box::new(PendingOperation::new(call, parameters, state)),
        }
    }

    /// Drops the arguments and the context of `operation`.
    #[inline]
    pub(super) fn release_operation(&mut self, mut operation: Box<PendingOperation<T>>) {
        drop(operation.take_call());
        operation.state = CallState::Internal;
        self.spare.push(operation);
    }

    /// Loads the memory of the next `count` operations into the CPU cache.
    pub(crate) fn prefetch_spare(&self, count: usize) {
        self.spare.iter().rev().take(count).for_each(|operation| prefetch_value(&**operation));
    }

    pub(crate) fn release_memory(&mut self, is_idle: bool) {
        let excess_count = self.spare.len().saturating_sub(MIN_SPARE_COUNT);
        let released_count = if is_idle { excess_count } else { excess_count / RELEASE_DIVISOR };
        self.spare.drain(..released_count);
    }
}
