//! The generated initial namespace.
