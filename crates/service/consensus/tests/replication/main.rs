//! Runs whole shards of nodes on simulated disks and a simulated network, in virtual time.

mod catch_up;
mod cluster;
mod deferral;
mod eras;
mod failover;
mod health;
mod integrity;
mod malformed_input;
mod membership;
mod oracle;
mod random_faults;
mod restart;
mod restores;
mod resumption;
mod retransmission;
mod throttle;
mod witnesses;
