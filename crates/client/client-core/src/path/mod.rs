//! Path resolution in one round trip at any depth. `docs/spec/protocol.md` explains why it is correct.

mod cache;
mod resolver;
mod walk;

pub use cache::PathCache;
pub use resolver::{MissingComponent, PathResolver, Progress, Resolution, StepId};
