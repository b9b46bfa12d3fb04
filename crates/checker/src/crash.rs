//! Verifies crash states on an operational model of a write-back cache.

/// The writes and flushes of one disk since it was powered on. The crash is at the end.
#[derive(Clone, Debug, Default)]
pub struct Trace {}

/// A trace that breaks the device contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TraceError {
    #[error("command {0} completes but is not in flight")]
    UnknownCommand(u64),
}

/// Why no power loss can leave a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("sector {sector}: {rule}")]
pub struct Unreachable {
    pub sector: u64,
    pub rule: BrokenRule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BrokenRule {
    #[error("it was written, but the state omits it")]
    Omitted,
}

impl Trace {
    pub fn submit_write(
        &mut self,
        id: u64,
        sector: u64,
        sector_count: u64,
        fua: bool,
    ) -> Result<(), TraceError> {
        todo!()
    }

    pub fn submit_flush(&mut self, id: u64) -> Result<(), TraceError> {
        todo!()
    }

    pub fn complete_command(&mut self, id: u64, is_success: bool) -> Result<(), TraceError> {
        todo!()
    }

    /// Prepares the verification of any number of states of this trace.
    pub fn build_verifier(&self) -> Verifier {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Verifier {}

impl Verifier {
    /// `state` yields (sector, write id) for every written sector; id 0 is the initial content.
    pub fn verify_state(
        &self,
        state: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<(), Unreachable> {
        todo!()
    }
}
