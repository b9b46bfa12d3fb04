//! The core against servers whose every message the test scripts.

mod batches;
mod credits;
mod fixture;
mod leases;
mod losses;
mod members;
mod outages;
mod paths;
mod placement;
mod provisional;
mod retries;
mod stripes;
mod subscriptions;
mod timeouts;
