//! A simulated drive with latencies and faults, and the link between a server and its disk.
