//! The metadata server as a state machine.
