//! Open-loop load as a state machine.
