//! `register.bin`, the stored form of a machine's [`Acceptor`].
//!
//! The file is two slots of equal size, which are overwritten in place and so need no free space. An update
//! writes and syncs the first, and then the second. After a power loss, or damage to one slot, the first
//! valid slot therefore has every update that was confirmed.
//!
//! Each slot names the identity of its file, which no copy preserves. The acceptor of a copy is blank.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use flushline_control::register::{Acceptor, ParticipantId};
use flushline_server::get_file_identity;
use flushline_transport::ClusterDirectory;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::ClusterState;
use crate::message::DeploymentId;

pub(crate) const REGISTER_FILE: &str = "register.bin";
const FORMAT_VERSION: u32 = 1;
const MIN_SLOT_BYTES: usize = 64 << 10;
/// A new slot holds this many states: a chosen and an accepted one, each of twice the present size.
const STATES_PER_SLOT: usize = 4;

/// A slot is the XXH3 hash of the rest, the format version, a length, and this in MessagePack with field names.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SlotPayload {
    deployment: DeploymentId,
    machine_index: usize,
    acceptor: Acceptor<ClusterState>,
    /// `None` in a file of an earlier release.
    #[serde(default)]
    file_identity: Option<u64>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct StoredRegister {
    pub deployment: DeploymentId,
    pub machine_index: usize,
    pub acceptor: Acceptor<ClusterState>,
}

pub(crate) fn generate_blank_id() -> ParticipantId {
    ParticipantId::new(RandomState::new().hash_one(()))
}

impl StoredRegister {
    /// Returns `None` if the file is missing, has no valid slot, or is that of another deployment.
    pub fn load(directory: &ClusterDirectory, id: DeploymentId) -> anyhow::Result<Option<Self>> {
        let path = get_path(directory);
        let load_slots = || {
            let bytes = match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let (first, second) = bytes.split_at(bytes.len() / 2);
            let Some((version, payload)) = verify_slot(first).or(verify_slot(second)) else {
                tracing::error!(path = %path.display(), "both slots are damaged");
                return Ok(None);
            };
            ensure!(
                version == FORMAT_VERSION,
                "its format version is {version}, not {FORMAT_VERSION}"
            );
            let SlotPayload { deployment, machine_index, mut acceptor, file_identity } =
                rmp_serde::from_slice(payload)?;
            let actual_identity = get_file_identity(&path.metadata()?);
            if file_identity.is_some_and(|identity| identity != actual_identity) {
                acceptor.mark_blank(generate_blank_id());
            }
            Ok(Some(Self { deployment, machine_index, acceptor }))
        };
        let stored = load_slots().with_context(|| path.display().to_string())?;
        Ok(stored.filter(|stored| stored.deployment == id))
    }

    /// Returns once this is durable. If the filesystem has space, it also reserves enough for `state` to double.
    pub fn store(&self, directory: &ClusterDirectory, state: &ClusterState) -> anyhow::Result<()> {
        let reserved_bytes = (STATES_PER_SLOT * rmp_serde::to_vec_named(state)?.len())
            .max(MIN_SLOT_BYTES)
            .next_power_of_two();
        let path = get_path(directory);
        let result = match self.overwrite_slots(&path) {
            Ok(slot_bytes) if slot_bytes >= reserved_bytes => Ok(()),
            result => (self.replace_file(directory, reserved_bytes))
                .or_else(|error| result.map(drop).or(Err(error))),
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    fn encode_slot(&self, file: &File) -> io::Result<Vec<u8>> {
        let Self { deployment, machine_index, acceptor } = self.clone();
        let file_identity = Some(get_file_identity(&file.metadata()?));
        let payload = SlotPayload { deployment, machine_index, acceptor, file_identity };
        let payload = rmp_serde::to_vec_named(&payload).map_err(io::Error::other)?;
        let length = payload.len().try_into().map_err(io::Error::other)?;
        let header = [FORMAT_VERSION, length].map(u32::to_le_bytes);
        let body = [header.as_flattened(), &payload].concat();
        Ok([&xxh3_64(&body).to_le_bytes()[..], &body].concat())
    }

    /// Returns the size of a slot.
    fn overwrite_slots(&self, path: &std::path::Path) -> io::Result<usize> {
        let file = File::options().write(true).open(path)?;
        let (slot, slot_bytes) = (self.encode_slot(&file)?, file.metadata()?.len() / 2);
        if slot.len() as u64 > slot_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        for offset in [0, slot_bytes] {
            file.write_all_at(&slot, offset)?;
            file.sync_data()?;
        }
        Ok(slot_bytes as usize)
    }

    fn replace_file(&self, directory: &ClusterDirectory, min_slot_bytes: usize) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(directory.path())?;
        let mut slot = self.encode_slot(file.as_file())?;
        slot.resize(slot.len().next_power_of_two().max(min_slot_bytes), 0);
        // Root leaves the file to the directory's owner. For any other user this fails, and changes nothing.
        _ = fchown(&file, Some(directory.path().metadata()?.uid()), None);
        file.write_all(&slot.repeat(2))?;
        file.as_file().sync_all()?;
        file.persist(get_path(directory))?;
        File::open(directory.path())?.sync_all()
    }
}

/// Returns the format version and the payload.
fn verify_slot(slot: &[u8]) -> Option<(u32, &[u8])> {
    let (hash, body) = slot.split_first_chunk()?;
    let (version, rest) = body.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let is_valid = xxh3_64(&body[..body.len() - rest.len() + payload.len()]).to_le_bytes() == *hash;
    is_valid.then_some((u32::from_le_bytes(*version), payload))
}

fn get_path(directory: &ClusterDirectory) -> PathBuf {
    directory.path().join(REGISTER_FILE)
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{ClusterConfig, ClusterMap, Topology};

    use super::*;
    use crate::{AgentEntry, ClusterSettings, MachineRecord};

    fn build_register(shard_count: u16) -> (StoredRegister, ClusterState) {
        let map = ClusterMap::without_addresses(ClusterConfig { shards: shard_count, replicas: 3 });
        let state = ClusterState {
            topology: Topology { cluster_id: Some(flushline_protocol::ClusterId(7)), map },
            machines: vec![MachineRecord::new(AgentEntry::new(([10, 0, 0, 1], 7400).into()))],
            settings: ClusterSettings::new(1 << 30),
            revision: Default::default(),
            job_limits: Default::default(),
        };
        let mut acceptor = Acceptor::new(None);
        acceptor.learn_value(&state);
        (StoredRegister { deployment: DeploymentId(1), machine_index: 0, acceptor }, state)
    }

    #[test]
    fn confirmed_update_survives_a_torn_write_and_damage_to_one_slot() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let path = get_path(&directory);
        let [(old, old_bytes), (new, new_bytes)] = [20, 30].map(|shard_count| {
            let (register, state) = build_register(shard_count);
            register.store(&directory, &state).unwrap();
            (register, fs::read(&path).unwrap())
        });
        let load_bytes = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            StoredRegister::load(&directory, DeploymentId(1)).unwrap()
        };
        for offset in (0..new_bytes.len()).step_by(512) {
            let torn = load_bytes(&[&new_bytes[..offset], &old_bytes[offset..]].concat()).unwrap();
            assert!(torn == new || torn == old && offset < MIN_SLOT_BYTES, "offset {offset}");
            let mut damaged = new_bytes.clone();
            damaged[offset + 9] ^= 1;
            assert!(load_bytes(&damaged) == Some(new.clone()), "offset {offset}");
        }
        assert!(StoredRegister::load(&directory, DeploymentId(2)).unwrap().is_none());
        assert!(load_bytes(&vec![0; new_bytes.len()]).is_none() && load_bytes(&[]).is_none());
    }

    /// LOSS-94
    #[test]
    fn acceptor_of_a_copied_file_is_blank_until_a_decision_enrolls_it() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let load_register = || StoredRegister::load(&directory, DeploymentId(1)).unwrap().unwrap();
        let ((register, state), copy_path) = (build_register(1), temporary.path().join("copy"));
        register.store(&directory, &state).unwrap();
        assert_eq!(load_register().acceptor.blank_id(), None);
        // Birth times come from the kernel's coarse clock.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::copy(get_path(&directory), &copy_path).unwrap();
        fs::rename(copy_path, get_path(&directory)).unwrap();
        let copy = load_register();
        assert!(copy.acceptor.blank_id().is_some() && copy.acceptor.chosen() == Some(&state));
        copy.store(&directory, &state).unwrap();
        assert!(load_register() == copy);
    }

    #[test]
    fn file_is_replaced_only_when_the_state_has_grown() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let inodes = [1, 2, 4000, 4001].map(|shard_count| {
            let (register, state) = build_register(shard_count);
            register.store(&directory, &state).unwrap();
            assert!(StoredRegister::load(&directory, DeploymentId(1)).unwrap() == Some(register));
            get_path(&directory).metadata().unwrap().ino()
        });
        assert!(inodes[0] == inodes[1] && inodes[1] != inodes[2] && inodes[2] == inodes[3]);
    }
}
