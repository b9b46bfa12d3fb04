//! The permanent name of a machine.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::InvalidRequest;

/// Random. It survives a change of the address, and a machine that is added again gets another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineId(u64);

impl MachineId {
    pub fn new(random_bits: u64) -> Self {
        Self(random_bits >> 16)
    }
}

impl fmt::Display for MachineId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "m{:012x}", self.0)
    }
}

impl FromStr for MachineId {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let id = text.strip_prefix('m').and_then(|digits| u64::from_str_radix(digits, 16).ok());
        id.map(Self).filter(|id| id.to_string() == text).ok_or_else(|| {
            InvalidRequest(format!("expected `m` and 12 hexadecimal digits, not `{text}`"))
        })
    }
}
