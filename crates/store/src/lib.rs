//! A write-ahead log and an LSM tree on a block device.
