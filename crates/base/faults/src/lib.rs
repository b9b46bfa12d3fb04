//! The names that connect the service to its tests: promises, actions, crash points, limits and mutants.

mod action_kind;
mod crash_point;
mod exit;
mod limit;
mod mutant;

pub use action_kind::ActionKind;
pub use crash_point::CrashPoint;
pub use exit::{ExitCause, ProcessExit};
pub use limit::{Limit, LimitName};
pub use mutant::{Mutant, MutantsUnavailable};
use serde::{Deserialize, Serialize};

/// A guarantee that the checker verifies. `docs/spec/semantics.md` states each one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display, strum::EnumIter, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Promise {
    Durability,
    Dependency,
    Atomicity,
    Reachability,
    Barrier,
    Linearizability,
    ExactlyOnce,
    UniqueIds,
    Namespace,
    Liveness,
}
