//! Scenario files: operations, faults and expected results. `docs/spec/scenarios.md` is their reference.
//!
//! A file expands into one [`Case`] per row of its matrix. One interpreter runs a case on either
//! driver, and the checker judges the history as it does for a campaign.

mod case;
mod expansion;
mod interpreter;
mod outcome;
mod run;
mod statement;
mod target;

pub use case::{Case, ScenarioError, parse_cases, read_cases};
pub use run::{DriverKind, RunOptions, run_case, simulate_case};
