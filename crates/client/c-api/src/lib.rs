//! The client as a C library. `include/flushline.h` documents each function and its arguments.
//!
//! Pointers arrive as references, boxes and the wrappers of `arguments`, whose validity the header demands.

#![allow(unsafe_code, reason = "it exports symbols and reads the memory of its callers")]

mod arguments;
mod calls;
mod changelog;
mod changes;
mod inodes;
mod names;
mod session;
mod targets;
