//! The cluster directory of a client node.

use std::fs;

use flushline_protocol::ClientNodeId;

use crate::cluster_directory::read_text;
use crate::{ClusterDirectory, Connector, FileError, Identity, Secrets, Token, Topology};

const NODE_TOKEN_FILE: &str = "node.token";
/// With any of these, the node would keep some access after its fence.
const OTHER_SECRET_FILES: [&str; 6] =
    ["client.token", "peer.token", "admin.token", "monitor.token", "tls.key", "rotation.toml"];

impl ClusterDirectory {
    /// Uses `node.token` if the directory has it, and else `client.token`.
    pub fn load_client_connector(&self) -> Result<Connector, FileError> {
        match self.load_node_token()? {
            Some((node, token)) => self.create_connector(Identity::Node(node), token),
            None => self.load_connector(Identity::Client),
        }
    }

    /// Creates the directory, and fails if it has other secrets than a node needs.
    pub fn prepare_for_node(&self) -> Result<(), FileError> {
        if let Some(name) = OTHER_SECRET_FILES.iter().find(|name| self.path().join(name).exists()) {
            let message = format!("expected a directory without {name}, which no fence revokes");
            return Err(FileError::new(self.path(), message));
        }
        fs::create_dir_all(self.path()).map_err(|error| FileError::new(self.path(), error))
    }

    /// Writes everything that the clients of `node` need.
    pub fn store_node_files(
        &self,
        node: ClientNodeId,
        secrets: &Secrets,
        topology: &Topology,
    ) -> Result<(), FileError> {
        self.store_topology(topology)?;
        self.replace_certificate(secrets.tls.as_ref().map(|tls| &tls.certificate[..]))?;
        let token = secrets.derive_node_token(topology.cluster_id, node);
        self.update_file(
            NODE_TOKEN_FILE,
            &format!("{}:{}\n", u32::from(node), hex::encode(token.0)),
        )
    }

    pub fn has_node_token(&self) -> bool {
        self.path().join(NODE_TOKEN_FILE).exists()
    }

    fn load_node_token(&self) -> Result<Option<(ClientNodeId, Token)>, FileError> {
        let path = self.path().join(NODE_TOKEN_FILE);
        let parse_text = |text: &str| {
            let (id, digits) = text.split_once(':')?;
            Some((id.parse::<u32>().ok()?.try_into().ok()?, Token::parse_hex(digits)?))
        };
        let expected = "expected a node id, a colon and 64 hexadecimal digits";
        let load = || parse_text(&read_text(&path)?).ok_or_else(|| FileError::new(&path, expected));
        self.has_node_token().then(load).transpose()
    }
}
