//! Open-loop load as a state machine.

mod config;

pub use config::*;
