//! The core against servers whose every message the test scripts.

mod fixture;
mod leases;
mod members;
mod provisional;
mod retries;
