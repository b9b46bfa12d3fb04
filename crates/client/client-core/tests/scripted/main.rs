//! The core against servers whose every message the test scripts.

mod credits;
mod fixture;
mod leases;
mod members;
mod paths;
mod placement;
mod provisional;
mod retries;
mod stripes;
mod timeouts;
