//! Ids, log positions, messages and their versioned encoding.
//!
//! `docs/protocol.md` explains how the messages fit together.

mod admin;
mod backup;
mod client;
mod cluster_map;
pub mod codec;
mod consensus;
mod credit;
pub mod decimal;
mod errno;
mod event;
pub mod golden;
mod ids;
mod import;
mod inode;
mod integrity;
mod membership;
mod monitor;
mod name;
mod network;
mod operation;
mod path;
mod peer;
mod received;
mod relay;
mod salvage;
mod sent;
mod stored_proposal;
mod stripes;
mod time;

pub use admin::*;
pub use backup::*;
pub use client::*;
pub use cluster_map::*;
pub use consensus::*;
pub use credit::*;
pub use errno::*;
pub use event::*;
pub use ids::*;
pub use import::*;
pub use inode::*;
pub use integrity::*;
pub use membership::*;
pub use monitor::*;
pub use name::*;
pub use network::*;
pub use operation::*;
pub use path::*;
pub use peer::*;
pub use received::Received;
pub use relay::*;
pub use salvage::*;
pub use sent::*;
pub use stored_proposal::StoredProposal;
pub use stripes::*;
pub use time::*;

/// Reads the integer in the environment variable `FLUSHLINE_EXPERIMENT_$name` once, or yields `$default`.
#[macro_export]
macro_rules! read_switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<i64> = std::sync::LazyLock::new(|| {
            let text = std::env::var(concat!("FLUSHLINE_EXPERIMENT_", $name)).ok();
            text.map_or($default, |text| text.parse().expect("a switch is an integer"))
        });
        *VALUE
    }};
}
