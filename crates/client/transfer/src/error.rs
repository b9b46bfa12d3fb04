#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// The source cannot be read, or describes no valid tree.
    #[error("{location}: {message}")]
    InvalidSource { location: String, message: String },
    #[error("{context}: {error}")]
    Failed { context: String, error: flushline_client::Error },
    #[error(transparent)]
    Output(#[from] std::io::Error),
}

impl TransferError {
    /// Whether no operation with an unknown outcome has caused it.
    pub(crate) fn is_definite(&self) -> bool {
        matches!(
            self,
            Self::InvalidSource { .. }
                | Self::Failed { error: flushline_client::Error::Errno(_), .. }
        )
    }

    pub(crate) fn from_source(location: impl ToString, message: impl ToString) -> Self {
        Self::InvalidSource { location: location.to_string(), message: message.to_string() }
    }

    pub(crate) fn from_operation(
        context: impl ToString,
        error: impl Into<flushline_client::Error>,
    ) -> Self {
        Self::Failed { context: context.to_string(), error: error.into() }
    }
}
