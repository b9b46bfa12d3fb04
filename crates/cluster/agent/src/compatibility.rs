//! Whether an installed executable can run beside the one that it replaces.

use anyhow::{Context, ensure};
use flushline_protocol::codec::get_wire_versions;
use serde::{Deserialize, Serialize};

use crate::build_command;

/// The output of `agent --print-wire-versions`, which every later release must keep.
#[derive(Serialize, Deserialize)]
struct PrintedVersions {
    sent: u16,
    accepted: Vec<u16>,
}

fn get_running_versions() -> PrintedVersions {
    let versions = get_wire_versions();
    PrintedVersions { sent: versions.sent, accepted: versions.list_accepted().collect() }
}

pub fn format_wire_versions() -> String {
    serde_json::to_string(&get_running_versions()).expect("the struct holds only numbers")
}

pub(crate) fn check_installed_executable() -> anyhow::Result<()> {
    let output = build_command("agent").args(["--directory=.", "--print-wire-versions"]).output();
    let versions = output.ok().and_then(|output| serde_json::from_slice(&output.stdout).ok());
    let PrintedVersions { sent, accepted } =
        versions.context("the installed executable does not run, or is release 0.1.0")?;
    let running = get_running_versions();
    ensure!(
        running.accepted.contains(&sent) && accepted.contains(&running.sent),
        "the installed executable sends wire version {sent} and accepts {accepted:?}, and the \
         running one sends {} and accepts {:?}; upgrade to a release between the two first",
        running.sent,
        running.accepted
    );
    Ok(())
}
