use serde::{Deserialize, Serialize};

/// Why a server process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExitCause {
    /// The server reported an error, such as a failed flush, and exited.
    Error,
    /// A panic, an abort or a memory fault. No injected fault justifies one.
    Panic,
    /// Another process sent `SIGKILL`.
    Killed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[display("{message}")]
pub struct ProcessExit {
    pub cause: ExitCause,
    /// For people only. Verdicts depend on `cause`.
    pub message: String,
}
