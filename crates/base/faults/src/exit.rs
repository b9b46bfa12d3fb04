use serde::{Deserialize, Serialize};

/// Why a server process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExitCause {
    /// The server reported an error, such as a failed flush, and exited.
    Error,
    /// A panic, an abort or a memory fault. No injected fault justifies one.
    Panic,
    /// Another process sent a signal that ends it, such as `SIGKILL` or `SIGTERM`.
    Killed,
    /// The harness could not record the server's history, for example on a full filesystem.
    RecordingFailed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[display("{message}")]
pub struct ProcessExit {
    pub cause: ExitCause,
    /// For people only. Verdicts depend on `cause`.
    pub message: String,
}
