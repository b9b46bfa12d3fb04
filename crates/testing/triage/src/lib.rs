//! Tools for finding the cause of a failed run.

pub mod bundle;
pub mod explore;
pub mod minimize;
pub mod reexecution;
