//! Tests of the store through its public interface.

mod corruption;
mod fixture;
mod limits;
mod model;
mod simulation;
