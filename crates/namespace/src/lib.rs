//! Stored form and POSIX semantics of the namespace.
