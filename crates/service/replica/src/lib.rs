//! The metadata server as a state machine.
//!
//! A [`Replica`] has no clock, thread, socket or file. The process driver and the simulator run it
//! inside a [`ServerCore`]. `docs/spec/protocol.md` describes what it does.
//!
//! Only the `gate` module can produce an output, and it releases a result only once the durable
//! frontier covers the log entry that the result depends on.

mod admin;
mod announcer;
mod attempt;
mod backup;
mod context;
mod credit_grant;
mod deferred;
mod gate;
mod io;
mod leader;
mod lock_filter;
mod lookup_plan;
mod replica;
mod scans;
mod server_core;

use std::time::Duration;

pub use attempt::Attempt;
pub use context::ReplicaConfig;
pub use gate::ReplyBuffer;
pub use io::{Input, Output};
pub use replica::Replica;
pub use server_core::{MAX_EXTENDED_ITERATION_COST, ReadTask, ServerCore, ServerInput, TaskSink};

use flushline_faults::{Limit, LimitName};

/// The most requests and messages that may be parked. Further requests are refused as overloaded.
pub const MAX_WAITERS: Limit<usize> = Limit::new(LimitName::Waiters, 1 << 16);

/// A request that has been parked for this long is refused as interrupted.
pub const WAITER_TIMEOUT: Duration = Duration::from_secs(30);
