//! Stored form and POSIX semantics of the namespace.
//!
//! [`execute_call`] is a pure function from a call and a [`View`] to a result and its effects. It
//! names a lock for everything that it observes or changes, so one implementation serves a
//! single-shard operation, the prediction of a transaction's lock set, and its decision.

mod acl;
mod acl_changes;
mod attributes;
mod context;
mod data;
pub mod effects;
mod entries;
mod execute;
mod import;
pub mod key;
pub mod overflow;
mod permissions;
mod projects;
pub mod quotas;
mod rename;
mod stripes;
mod traversal;
pub mod value;
mod xattrs;

pub use acl::{Acl, AclEntry, AclTag};
pub use acl_changes::{change_mode, is_copied_to_stripes, replace_copied_xattrs};
pub use context::View;
pub use execute::{Execution, can_grow_shard, execute_call, list_named_objects, needs_space};
pub use permissions::{Caller, READ, WRITE};
pub use stripes::{
    check_listable, decode_import_count, get_import_count, merge_attributes, merge_pages,
    record_change,
};
