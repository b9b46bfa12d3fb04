//! Requests that need only the monitor token.

use serde::{Deserialize, Serialize};

use crate::AdminRequest;

/// The admin requests that change nothing, and whose replies name nothing of the namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MonitorRequest {
    GetStatus,
    GetCounters,
}

impl From<MonitorRequest> for AdminRequest {
    fn from(request: MonitorRequest) -> Self {
        match request {
            MonitorRequest::GetStatus => Self::GetStatus { with_details: false },
            MonitorRequest::GetCounters => Self::GetCounters,
        }
    }
}
