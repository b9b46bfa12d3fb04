//! The files through which a process finds a cluster and authenticates to it.
//!
//! A client needs only `topology.toml`, `client.token` and, with TLS, `tls.crt`.

use std::fmt::Display;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use flushline_protocol::{MAX_SHARD_COUNT, ReplicaId, ReplicaIndex, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::{Connector, Identity, Linger, Secrets, TlsIdentity, Token};

const TOPOLOGY_FILE: &str = "topology.toml";
const CLIENT_TOKEN_FILE: &str = "client.token";
const PEER_TOKEN_FILE: &str = "peer.token";
const ADMIN_TOKEN_FILE: &str = "admin.token";
const CERTIFICATE_FILE: &str = "tls.crt";
const PRIVATE_KEY_FILE: &str = "tls.key";

#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub message: String,
}

impl FileError {
    pub fn new(path: &Path, message: impl Display) -> Self {
        Self { path: path.to_owned(), message: message.to_string() }
    }
}

/// The address of every replica. All shards have the same number of replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// Indexed by shard, then by replica.
    pub shards: Vec<Vec<SocketAddr>>,
    #[serde(default)]
    pub linger: Linger,
}

impl Topology {
    pub fn shard_count(&self) -> u16 {
        self.shards.len() as u16
    }

    pub fn replica_count(&self) -> u8 {
        self.shards.first().map_or(0, Vec::len) as u8
    }

    pub fn get_address(&self, replica: ReplicaId) -> Option<SocketAddr> {
        self.shards.get(usize::from(replica.shard.0))?.get(usize::from(replica.index.0)).copied()
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = (ReplicaId, SocketAddr)> {
        self.shards.iter().zip(0..).flat_map(|(addresses, shard)| {
            addresses.iter().zip(0..).map(move |(&address, index)| {
                (ReplicaId { shard: ShardId(shard), index: ReplicaIndex(index) }, address)
            })
        })
    }

    fn is_valid(&self) -> bool {
        let replica_count = usize::from(self.replica_count());
        replica_count > 0
            && self.shards.len() <= usize::from(MAX_SHARD_COUNT)
            && self.shards.iter().all(|addresses| addresses.len() == replica_count)
    }
}

#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn disk_directory(&self) -> PathBuf {
        self.0.join("disks")
    }

    pub fn disk_path(&self, replica: ReplicaId) -> PathBuf {
        self.disk_directory().join(format!("{replica}.disk"))
    }

    pub fn log_directory(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn load_topology(&self) -> Result<Topology, FileError> {
        let path = self.0.join(TOPOLOGY_FILE);
        if !path.exists() {
            return Err(FileError::new(&path, "no such file; `flushline cluster up` creates it"));
        }
        Some(read_toml(&path)?).filter(Topology::is_valid).ok_or_else(|| {
            let expected = "non-empty address lists of equal length";
            FileError::new(&path, format!("`shards` must hold 1 to {MAX_SHARD_COUNT} {expected}"))
        })
    }

    pub fn store_topology(&self, topology: &Topology) -> Result<(), FileError> {
        write_toml(&self.0.join(TOPOLOGY_FILE), topology)
    }

    /// Reads only the token of `identity` and the certificate.
    pub fn load_connector(&self, identity: Identity) -> Result<Connector, FileError> {
        let token = self.load_token(match identity {
            Identity::Client => CLIENT_TOKEN_FILE,
            Identity::Peer(_) => PEER_TOKEN_FILE,
            Identity::Admin => ADMIN_TOKEN_FILE,
        })?;
        Connector::new(identity, token, self.load_certificate()?.as_deref())
            .map_err(|error| FileError::new(&self.0.join(CERTIFICATE_FILE), error))
    }

    pub fn has_secrets(&self) -> bool {
        self.0.join(ADMIN_TOKEN_FILE).exists()
    }

    pub fn load_secrets(&self) -> Result<Secrets, FileError> {
        let load_identity = |certificate| {
            Ok(TlsIdentity { certificate, private_key: read_text(&self.0.join(PRIVATE_KEY_FILE))? })
        };
        Ok(Secrets {
            client_token: self.load_token(CLIENT_TOKEN_FILE)?,
            peer_token: self.load_token(PEER_TOKEN_FILE)?,
            admin_token: self.load_token(ADMIN_TOKEN_FILE)?,
            tls: self.load_certificate()?.map(load_identity).transpose()?,
        })
    }

    pub fn store_secrets(&self, secrets: &Secrets) -> Result<(), FileError> {
        if let Some(tls) = &secrets.tls {
            write_text(&self.0.join(CERTIFICATE_FILE), &tls.certificate)?;
            write_text(&self.0.join(PRIVATE_KEY_FILE), &tls.private_key)?;
        }
        // The admin token is last, because `has_secrets` tests for it.
        for (file_name, token) in [
            (CLIENT_TOKEN_FILE, &secrets.client_token),
            (PEER_TOKEN_FILE, &secrets.peer_token),
            (ADMIN_TOKEN_FILE, &secrets.admin_token),
        ] {
            write_text(&self.0.join(file_name), &(hex::encode(token.0) + "\n"))?;
        }
        Ok(())
    }

    pub fn remove_secrets(&self) -> Result<(), FileError> {
        let names = [
            ADMIN_TOKEN_FILE,
            PEER_TOKEN_FILE,
            CLIENT_TOKEN_FILE,
            PRIVATE_KEY_FILE,
            CERTIFICATE_FILE,
        ];
        let mut paths =
            names.into_iter().map(|name| self.0.join(name)).filter(|path| path.exists());
        paths.try_for_each(|path| {
            fs::remove_file(&path).map_err(|error| FileError::new(&path, error))
        })
    }

    fn load_token(&self, file_name: &str) -> Result<Token, FileError> {
        let path = self.0.join(file_name);
        Token::parse_hex(&read_text(&path)?)
            .ok_or_else(|| FileError::new(&path, "expected 64 hexadecimal digits"))
    }

    fn load_certificate(&self) -> Result<Option<String>, FileError> {
        let path = self.0.join(CERTIFICATE_FILE);
        path.exists().then(|| read_text(&path)).transpose()
    }
}

/// Accepts a byte-order mark. An error names the file, line and key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&read_text(path)?).map_err(|error| FileError::new(path, error))
}

/// Replaces `path` atomically and durably with a file of mode 0600, creating its directory.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    write_text(path, &toml::to_string_pretty(value).map_err(|error| FileError::new(path, error))?)
}

fn read_text(path: &Path) -> Result<String, FileError> {
    let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn write_text(path: &Path, text: &str) -> Result<(), FileError> {
    let replace_file = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().expect("an absolute file path has a parent");
        fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(directory)?.sync_all()
    };
    replace_file().map_err(|error| FileError::new(path, error))
}
