//! Tests of the store through its public interface.

mod model;
mod simulation;
