//! Per-machine supervisor of servers, simulated disks and load processes.
