//! The requests that the control file accepts.

use std::num::NonZeroU64;
use std::str::FromStr;

use flushline_disk::Strategy;
use strum::VariantNames;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlRequest {
    PowerOff(PowerOff),
    PowerOn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PowerOff {
    pub seed: Option<u64>,
    pub strategy: Option<Strategy>,
    /// The power fails while the write or flush with this number, counted from now, is in flight.
    pub command_number: Option<NonZeroU64>,
}

impl FromStr for ControlRequest {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_whitespace().collect::<Vec<_>>()[..] {
            ["power-on"] => Ok(Self::PowerOn),
            ["power-off", ref options @ ..] => parse_options(options).map(Self::PowerOff),
            _ => {
                Err(format!("request {:?} is unknown; expected power-off or power-on", text.trim()))
            }
        }
    }
}

fn parse_options(options: &[&str]) -> Result<PowerOff, String> {
    let mut request = PowerOff::default();
    for option in options {
        let reject_option = |expected: &str| format!("option {option:?}: expected {expected}");
        match option.split_once('=') {
            Some(("seed", value)) => {
                request.seed =
                    Some(value.parse().map_err(|_| reject_option("a 64-bit unsigned integer"))?);
            }
            Some(("strategy", value)) => {
                let names = Strategy::VARIANTS.join(", ");
                request.strategy = Some(value.parse().map_err(|_| reject_option(&names))?);
            }
            Some(("at", value)) => {
                request.command_number =
                    Some(value.parse().map_err(|_| reject_option("a positive integer"))?);
            }
            _ => return Err(reject_option("seed=N, strategy=NAME or at=N")),
        }
    }
    Ok(request)
}
