//! Flow control between a client process and a leader. `docs/spec/limits.md` describes it.

use serde::{Deserialize, Serialize};

/// What a leader returns, with each answer, for the credit of the answered request.
///
/// A grant is relative, so a leader stores nothing about its clients, and a lost grant changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditGrant {
    /// The change of the client's credits, in percent of one credit.
    pub change_percent: i8,
    /// How long requests now wait for their execution.
    pub queue_delay_ms: u16,
}
