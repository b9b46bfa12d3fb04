//! Runs the FUSE requests that can fail in the service or in the data directory.

use std::io;

use flushline_client::Error;
use fuser::Request;

use super::DataError;
use crate::requests::{Reply, Target};
use crate::state::MountState;

impl MountState {
    /// Like [`Self::spawn_request`], for a `task` that may use the data directory.
    pub fn spawn_data_request<R: Reply, T: Send + 'static>(
        &self,
        request: &Request,
        reply: R,
        task: impl Future<Output = Result<T, DataError>> + Send + 'static,
        send_value: impl FnOnce(R, T) + Send + 'static,
    ) {
        self.spawn_request(
            request,
            Target::Inode,
            reply,
            split_io_error(task),
            self.send_unless_failed(send_value),
        );
    }

    /// Extends `send_value` to the result of [`split_io_error`].
    pub fn send_unless_failed<R: Reply, T, F: FnOnce(R, T)>(
        &self,
        send_value: F,
    ) -> impl FnOnce(R, io::Result<T>) + use<R, T, F> {
        let state = self.clone();
        move |reply, result| match result {
            Ok(value) => send_value(reply, value),
            Err(error) => reply.send_error(state.handle_data_error(&error.into())),
        }
    }

    /// Logs an unusual failure, and returns the errno for the kernel.
    pub fn handle_data_error(&self, error: &DataError) -> fuser::Errno {
        match error {
            DataError::Service(error) => self.handle_error(error),
            DataError::Io(error) => match error.raw_os_error() {
                Some(
                    errno @ (libc::EIO
                    | libc::ENOSPC
                    | libc::EDQUOT
                    | libc::EFBIG
                    | libc::EINVAL
                    | libc::ENXIO
                    | libc::EOPNOTSUPP),
                ) => fuser::Errno::from_i32(errno),
                // The others would be about the mount's process or the object, not about the caller's file.
                _ => {
                    tracing::warn!(%error, "a call on the data directory failed");
                    fuser::Errno::EIO
                }
            },
        }
    }
}

/// Leaves the errors of the service to [`MountState::spawn_request`].
pub(crate) async fn split_io_error<T>(
    operation: impl Future<Output = Result<T, DataError>>,
) -> Result<io::Result<T>, Error> {
    match operation.await {
        Ok(value) => Ok(Ok(value)),
        Err(DataError::Io(error)) => Ok(Err(error)),
        Err(DataError::Service(error)) => Err(error),
    }
}
