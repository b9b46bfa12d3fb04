//! Whether an installed executable can run beside the one that it replaces.

use anyhow::{Context, ensure};
use flushline_protocol::codec::{ACCEPTED_WIRE_VERSIONS, WIRE_VERSION};
use serde::{Deserialize, Serialize};

use crate::build_command;

/// The output of `agent --print-wire-versions`, which every later release must keep.
#[derive(Serialize, Deserialize)]
struct WireVersions {
    sent: u16,
    accepted: Vec<u16>,
}

pub fn format_wire_versions() -> String {
    let versions = WireVersions { sent: WIRE_VERSION, accepted: ACCEPTED_WIRE_VERSIONS.into() };
    serde_json::to_string(&versions).expect("the struct holds only numbers")
}

pub(crate) fn check_installed_executable() -> anyhow::Result<()> {
    let output = build_command("agent").args(["--directory=.", "--print-wire-versions"]).output();
    let versions = output.ok().and_then(|output| serde_json::from_slice(&output.stdout).ok());
    let WireVersions { sent, accepted } =
        versions.context("the installed executable does not run, or is release 0.1.0")?;
    ensure!(
        ACCEPTED_WIRE_VERSIONS.contains(&sent) && accepted.contains(&WIRE_VERSION),
        "the installed executable sends wire version {sent} and accepts {accepted:?}, and the \
         running one sends {WIRE_VERSION} and accepts {ACCEPTED_WIRE_VERSIONS:?}; upgrade to a \
         release between the two first"
    );
    Ok(())
}
