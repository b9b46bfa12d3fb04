//! Verifies crash states on an operational model of a write-back cache.
//!
//! The model holds one cached and one stored version of each sector. A state is reachable if a
//! schedule of write-backs produces it and honours every completed flush and FUA write. This module
//! shares no code with the sampler whose states it verifies.
//!
//! ```
//! use flushline_checker::crash::Trace;
//!
//! let mut trace = Trace::default();
//! trace.submit_write(1, 0, 2, false)?;
//! trace.complete_command(1, true)?;
//! trace.submit_flush(2)?;
//! let torn_write = [(0, 1), (1, 0)];
//! assert!(trace.build_verifier().verify_state(torn_write).is_ok());
//! trace.complete_command(2, true)?;
//! assert!(trace.build_verifier().verify_state(torn_write).is_err());
//! # Ok::<(), flushline_checker::crash::TraceError>(())
//! ```

mod sector_map;
mod trace;
mod verifier;

use serde::{Deserialize, Serialize};

pub(crate) use sector_map::SectorMap;
pub(crate) use trace::WriteIndex;
pub use trace::{Trace, TraceError};
pub use verifier::{BrokenRule, Unreachable, Verifier};

/// The content of one sector.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Version {
    /// 0 for the content at power-on.
    write_id: u64,
    checksum: u32,
}
