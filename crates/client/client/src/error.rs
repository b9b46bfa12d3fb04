use std::sync::Arc;

use flushline_client_core::{Failure, UnsavedOperation};
use flushline_protocol::{Errno, OperationKind};
use flushline_transport::FileError;

use crate::DriverError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation did not succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A definite result: the operation had no effect.
    #[error(transparent)]
    Errno(#[from] Errno),
    /// The operation got no result. The [`Failure`] says whether it may have executed.
    #[error(transparent)]
    Failed(Failure),
    /// From fsync: these mutations were lost, or their outcome is unknown.
    #[error("{} mutations are not known to be saved", .0.len())]
    Unsaved(Vec<UnsavedOperation>),
    /// The client stopped, for example because the cluster rejected its token. The outcome of a
    /// mutation is unknown.
    #[error(transparent)]
    Stopped(Arc<DriverError>),
    #[error("the server answered {0} with the result of another kind of operation")]
    UnexpectedReply(OperationKind),
    /// The operation was not sent.
    #[error("this client's credential is read-only")]
    ReadOnly,
}

impl Error {
    /// Returns the name and the Linux number of the errno that represents this error.
    pub fn to_posix(&self) -> (String, i32) {
        use rustix::io::Errno as System;
        let (name, errno) = match self {
            Self::Errno(errno) => return (errno.to_string(), *errno as i32),
            Self::Failed(Failure::QueueFull | Failure::Contended | Failure::Unavailable) => {
                ("EAGAIN", System::AGAIN)
            }
            Self::Failed(Failure::NoSuchShard) => ("EINVAL", System::INVAL),
            Self::Failed(Failure::TimedOut) => ("ETIMEDOUT", System::TIMEDOUT),
            Self::Failed(Failure::Evicted) | Self::Stopped(_) => ("ESHUTDOWN", System::SHUTDOWN),
            Self::UnexpectedReply(_) => ("EPROTO", System::PROTO),
            Self::ReadOnly => ("EROFS", System::ROFS),
            _ => ("EIO", System::IO),
        };
        (name.to_owned(), errno.raw_os_error())
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Errno(errno) => Self::Errno(errno),
            _ => Self::Failed(failure),
        }
    }
}

/// Why a client could not start.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    ClusterFile(#[from] FileError),
    #[error("cannot start the client: {0}")]
    Io(#[from] std::io::Error),
}

/// WRONG-2.
#[test]
fn errno_of_an_unknown_outcome_is_not_that_of_a_loss() {
    let stopped = Error::Stopped(Arc::new(std::io::Error::other("test").into()));
    let errors = [Failure::Lost.into(), stopped, Error::UnexpectedReply(OperationKind::Create)];
    assert_eq!(errors.map(|error| error.to_posix().0), ["EIO", "ESHUTDOWN", "EPROTO"]);
}
