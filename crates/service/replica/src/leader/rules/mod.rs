//! Functions of a request or a proposal that need none of the leader's state.

pub mod prepare_size;
pub mod proposals;
pub mod rename_targets;
pub mod requests;
pub mod route;
pub mod striped_calls;
