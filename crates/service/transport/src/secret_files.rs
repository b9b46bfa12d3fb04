//! The tokens and the TLS key in a cluster directory.
//!
//! Each has its own file, so that a machine can be given only some. Those files cannot be replaced
//! atomically, so during a rotation `rotation.toml` overrides them.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};

use crate::cluster_directory::{Ownership, encode_toml, read_text, write_text};
use crate::{
    Acceptor, ClusterDirectory, Connector, Credentials, FileError, Identity, Secrets, TlsIdentity,
    Token, read_toml,
};

const CERTIFICATE_FILE: &str = "tls.crt";
const PRIVATE_KEY_FILE: &str = "tls.key";
const ROTATION_FILE: &str = "rotation.toml";

/// A replacement of all secrets that is under way. Listeners accept both generations.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotation {
    /// Whether every listener is known to accept `new`, so that connections are opened with it.
    pub uses_new: bool,
    pub old: Secrets,
    pub new: Secrets,
}

impl Rotation {
    fn active(&self) -> &Secrets {
        if self.uses_new { &self.new } else { &self.old }
    }
}

fn get_token_file_name(identity: Identity) -> &'static str {
    match identity {
        Identity::Client => "client.token",
        Identity::Node(_) => "node.token",
        Identity::Peer(_) => "peer.token",
        Identity::Admin => "admin.token",
        Identity::Monitor => "monitor.token",
    }
}

/// The admin is last, because `has_secrets` tests for its token.
fn list_identities() -> [Identity; 4] {
    [Identity::Client, Identity::Monitor, Identity::Peer(Default::default()), Identity::Admin]
}

impl ClusterDirectory {
    pub fn has_secrets(&self) -> bool {
        self.get_token_path(Identity::Admin).exists()
    }

    pub fn get_token_path(&self, identity: Identity) -> std::path::PathBuf {
        self.path().join(get_token_file_name(identity))
    }

    /// Needs only the token of `identity` and the certificate.
    pub fn load_credentials(&self, identity: Identity) -> Result<Credentials, FileError> {
        // A client that shares the directory may lack the permission to read it.
        if let Ok(Some(rotation)) = self.load_rotation() {
            return Ok(rotation.active().get_credentials(identity));
        }
        Ok(Credentials { token: self.load_token(identity)?, certificate: self.load_certificate()? })
    }

    pub fn store_credentials(
        &self,
        identity: Identity,
        credentials: &Credentials,
    ) -> Result<(), FileError> {
        if let Some(certificate) = &credentials.certificate {
            self.update_file(CERTIFICATE_FILE, certificate)?;
        }
        self.update_file(get_token_file_name(identity), &(hex::encode(credentials.token.0) + "\n"))
    }

    pub fn load_connector(&self, identity: Identity) -> Result<Connector, FileError> {
        let result = self.load_credentials(identity)?.create_connector(identity);
        result.map_err(|error| FileError::new(&self.path().join(CERTIFICATE_FILE), error))
    }

    pub(crate) fn create_connector(
        &self,
        identity: Identity,
        token: Token,
    ) -> Result<Connector, FileError> {
        let result = Connector::new(identity, token, self.load_certificate()?.as_deref());
        result.map_err(|error| FileError::new(&self.path().join(CERTIFICATE_FILE), error))
    }

    pub(crate) fn replace_certificate(&self, certificate: Option<&str>) -> Result<(), FileError> {
        match certificate {
            Some(certificate) => self.update_file(CERTIFICATE_FILE, certificate),
            None => self.remove_file(CERTIFICATE_FILE),
        }
    }

    /// During a rotation, the acceptor admits the old and the new secrets.
    pub fn load_acceptor(&self) -> Result<Acceptor, FileError> {
        let generations = match self.load_rotation()? {
            Some(Rotation { old, new, .. }) => vec![old, new],
            None => vec![self.load_secrets()?],
        };
        Acceptor::new(generations)
            .map_err(|error| FileError::new(&self.path().join(PRIVATE_KEY_FILE), error))
    }

    pub fn load_secrets(&self) -> Result<Secrets, FileError> {
        if let Some(rotation) = self.load_rotation()? {
            return Ok(rotation.active().clone());
        }
        let load_identity = |certificate| {
            let private_key = read_text(&self.path().join(PRIVATE_KEY_FILE))?;
            Ok(TlsIdentity { certificate, private_key })
        };
        Ok(Secrets {
            client_token: self.load_token(Identity::Client)?,
            peer_token: self.load_token(Identity::Peer(Default::default()))?,
            admin_token: self.load_token(Identity::Admin)?,
            tls: self.load_certificate()?.map(load_identity).transpose()?,
        })
    }

    /// Ends a rotation.
    pub fn store_secrets(&self, secrets: &Secrets) -> Result<(), FileError> {
        self.write_secret_files(secrets).and_then(|()| self.remove_file(ROTATION_FILE))
    }

    pub fn store_rotation(&self, rotation: &Rotation) -> Result<(), FileError> {
        // Whoever reads the peer token as a server must be able to read this file too.
        let peer_token_path =
            self.path().join(get_token_file_name(Identity::Peer(Default::default())));
        let owner_id = peer_token_path.metadata().ok().map(|file| file.uid());
        let path = self.path().join(ROTATION_FILE);
        let ownership =
            Ownership { new_owner_id: owner_id, may_change: true, must_keep_user: false };
        write_text(&path, &encode_toml(&path, rotation)?, ownership)?;
        self.write_secret_files(rotation.active())
    }

    pub fn copy_secrets_to(&self, target: &Self) -> Result<(), FileError> {
        match self.load_rotation()? {
            Some(rotation) => target.store_rotation(&rotation),
            None => target.store_secrets(&self.load_secrets()?),
        }
    }

    pub fn remove_secrets(&self) -> Result<(), FileError> {
        let token_files = list_identities().into_iter().rev().map(get_token_file_name);
        let mut names = token_files.chain([ROTATION_FILE, PRIVATE_KEY_FILE, CERTIFICATE_FILE]);
        names.try_for_each(|name| self.remove_file(name))
    }

    fn write_secret_files(&self, secrets: &Secrets) -> Result<(), FileError> {
        if let Some(tls) = &secrets.tls {
            self.update_file(PRIVATE_KEY_FILE, &tls.private_key)?;
        }
        let store = |identity| self.store_credentials(identity, &secrets.get_credentials(identity));
        list_identities().into_iter().try_for_each(store)
    }

    pub(crate) fn update_file(&self, name: &str, text: &str) -> Result<(), FileError> {
        let path = self.path().join(name);
        let is_current = read_text(&path).is_ok_and(|stored| stored == text);
        // A rotation that stopped here would leave the directory with secrets of two generations.
        let ownership = Ownership { new_owner_id: None, may_change: true, must_keep_user: false };
        if is_current { Ok(()) } else { write_text(&path, text, ownership) }
    }

    fn remove_file(&self, name: &str) -> Result<(), FileError> {
        let path = self.path().join(name);
        if !path.exists() {
            return Ok(());
        }
        let result = fs::remove_file(&path).and_then(|()| File::open(self.path())?.sync_all());
        result.map_err(|error| FileError::new(&path, error))
    }

    pub fn load_rotation(&self) -> Result<Option<Rotation>, FileError> {
        let path = self.path().join(ROTATION_FILE);
        // The parser's message would quote a line of the file.
        let hide_content = |_| FileError::new(&path, "the file is unreadable or malformed");
        path.exists().then(|| read_toml(&path).map_err(hide_content)).transpose()
    }

    fn load_token(&self, identity: Identity) -> Result<Token, FileError> {
        let path = self.path().join(get_token_file_name(identity));
        Token::parse_hex(&read_text(&path)?)
            .ok_or_else(|| FileError::new(&path, "expected 64 hexadecimal digits"))
    }

    fn load_certificate(&self) -> Result<Option<String>, FileError> {
        let path = self.path().join(CERTIFICATE_FILE);
        path.exists().then(|| read_text(&path)).transpose()
    }
}
