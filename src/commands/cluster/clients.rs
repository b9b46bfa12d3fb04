//! The commands for the credentials of client nodes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use flushline_agent::{Deployment, NodeList, NodeRegistry, format_shards};
use flushline_protocol::{LEADER_LEASE_DURATION, Name, NodeAccess};
use flushline_transport::ClusterDirectory;
use serde::Serialize;

use crate::exit::reject_input;

const MAX_NAME_BYTES: usize = 64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a cluster directory with a credential of its own for one client machine
    ///
    /// Copy DIR to that machine, and pass it as --cluster there. For an existing NAME, this writes the same
    /// credential again, as `cluster rotate-secrets` requires.
    AddClient {
        #[arg(value_parser = parse_name)]
        name: Name,
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Treat uid 0 and gid 0 as 65534. The machine then caches nothing
        #[arg(long)]
        root_squash: bool,
        /// Fail every change with EROFS
        #[arg(long)]
        read_only: bool,
        /// Give a fenced NAME a new credential; the old one stays fenced
        #[arg(long)]
        readmit: bool,
    },
    /// Revoke the credential of a client machine, and release its open files and locks
    ///
    /// Once this returns, no call of that machine succeeds. With a data directory, that takes 13 s. If a shard has
    /// no leader, the others are fenced, and the command fails after --timeout; repeat it then.
    Fence {
        #[arg(value_parser = parse_name)]
        name: Name,
    },
    /// List the client machines that have a credential of their own
    Clients {
        #[arg(long)]
        json: bool,
    },
}

#[derive(Serialize)]
struct ClientRow {
    name: String,
    number: u32,
    root_squash: bool,
    read_only: bool,
    state: &'static str,
}

fn parse_name(text: &str) -> Result<Name, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let name = Name::new(text).ok();
    name.filter(|_| text.len() <= MAX_NAME_BYTES && text.bytes().all(is_allowed)).ok_or_else(|| {
        format!("expected 1 to {MAX_NAME_BYTES} ASCII letters, digits, `.`, `-` and `_`")
    })
}

impl Command {
    /// Returns the message for the user.
    pub fn execute(self, deployment: &Deployment, timeout: Duration) -> anyhow::Result<String> {
        let mut registry = NodeRegistry::new(deployment, timeout);
        match self {
            Self::AddClient { name, directory, root_squash, read_only, readmit } => {
                let access = NodeAccess { has_root_squash: root_squash, is_read_only: read_only };
                add_client(deployment, &directory, || {
                    Ok(registry.add_node(&name, access, readmit)?)
                })?;
                Ok(format!("wrote the credential of {name} ({access}) to {}", directory.display()))
            }
            Self::Fence { name } => {
                registry.fence_node(&name)?;
                // The node answers reads from its cache until its leases expire.
                let delay = deployment.get_revocation_delay(timeout);
                std::thread::sleep(delay.max(LEADER_LEASE_DURATION));
                Ok(format!("client {name} is fenced"))
            }
            Self::Clients { json } => format_clients(&registry.list_nodes()?, json),
        }
    }
}

fn add_client(
    deployment: &Deployment,
    path: &Path,
    add_node: impl FnOnce() -> anyhow::Result<flushline_protocol::ClientNodeId>,
) -> anyhow::Result<()> {
    let directory = ClusterDirectory::new(path);
    directory.prepare_for_node().map_err(reject_input)?;
    let (node, secrets) = (add_node()?, deployment.directory().load_secrets()?);
    Ok(directory.store_node_files(node, &secrets, &deployment.get_state().topology)?)
}

fn format_clients(list: &NodeList, is_json: bool) -> anyhow::Result<String> {
    if !list.silent_shards.is_empty() {
        let shards = format_shards(&list.silent_shards);
        eprintln!("warning: {shards} did not answer, so no fence is known to be complete");
    }
    let rows = list.nodes.iter().map(|node| ClientRow {
        name: node.name.as_ref().map_or("-".into(), Name::to_string),
        number: node.id.number(),
        root_squash: node.id.access().has_root_squash,
        read_only: node.id.access().is_read_only,
        state: match node.fenced_shard_count {
            0 => "active",
            count if count < list.shard_count => "partly fenced",
            _ => "fenced",
        },
    });
    let rows = Vec::from_iter(rows);
    if is_json {
        return Ok(serde_json::to_string_pretty(&serde_json::json!({ "clients": rows }))?);
    } else if rows.is_empty() {
        return Ok("no client has a credential of its own; see `cluster add-client`".into());
    }
    let width = rows.iter().map(|row| row.name.len()).fold("NAME".len(), usize::max);
    let mut text = format!("{:width$}  NUMBER  {:13}  ACCESS\n", "NAME", "STATE");
    for (ClientRow { name, number, state, .. }, node) in rows.iter().zip(&list.nodes) {
        text += &format!("{name:width$}  {number:<6}  {state:13}  {}\n", node.id.access());
    }
    Ok(text)
}
