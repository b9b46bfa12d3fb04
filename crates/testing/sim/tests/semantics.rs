//! Compares the servers with the checker's model on calls that no workload makes: every operation,
//! with colliding names, unprivileged callers and arguments at their limits. The two were written
//! separately from `docs/semantics.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_checker::CheckReport;
use flushline_client_core::{AUTOMATIC_ID, Config, ConnectionGroup, Failure, Output};
use flushline_dataset::Dataset;
use flushline_protocol::{
    AttributeChanges, Call, ClientId, Credentials, Durability, FileKind, FileTime, InodeId, Name,
    Operation, OperationKind, Sequence, Success, TimeChange, XattrMode,
};
use flushline_random::Random;
use flushline_sim::{Cluster, ClusterEvent, EMBEDDED_CAMPAIGN};
use strum::IntoEnumIterator;

const SEED_COUNT: u64 = 20;
const CALL_COUNT: usize = 3000;
const CLIENT_COUNT: u64 = 4;
const MAX_OUTSTANDING_CALLS: usize = 8;
/// Calls name only the most recent inodes and handles, so that they collide.
const RECENT_COUNT: usize = 6;
const MODES: [u16; 10] =
    [0o777, 0o777, 0o1777, 0o2777, 0o6777, 0o2767, 0o755, 0o770, 0o17707, 0o666];

struct CallGenerator {
    random: Random,
    directories: Vec<InodeId>,
    inodes: Vec<InodeId>,
    handles: Vec<(InodeId, Sequence)>,
}

fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    values[random.sample_index(values.len())]
}

fn choose_recent<T: Copy>(random: &mut Random, values: &[T]) -> T {
    let recent = choose_value(random, &values[values.len().saturating_sub(RECENT_COUNT)..]);
    if random.sample_bool(0.1) { values[0] } else { recent }
}

fn choose_optional<T: Copy>(random: &mut Random, values: &[T]) -> Option<T> {
    random.sample_bool(0.25).then(|| choose_value(random, values))
}

fn generate_changes(random: &mut Random) -> AttributeChanges {
    let times = [TimeChange::Now, TimeChange::To(FileTime(-7)), TimeChange::To(FileTime(i64::MAX))];
    AttributeChanges {
        mode: choose_optional(random, &MODES),
        uid: choose_optional(random, &[0, 1, 2]),
        gid: choose_optional(random, &[0, 1, 2]),
        size: choose_optional(random, &[0, 5, i64::MAX as u64, 1 << 63]),
        atime: choose_optional(random, &times),
        mtime: choose_optional(random, &times),
    }
}

impl CallGenerator {
    fn generate_call(&mut self, index: usize) -> Call {
        let [uid, gid] = [(); 2].map(|()| self.random.sample_below(3) as u32);
        let groups = choose_optional(&mut self.random, &[1, 2]).into_iter().collect();
        let time = FileTime((index + self.random.sample_index(100)) as i64);
        Call {
            caller: Credentials { uid, gid, groups },
            time,
            operation: self.generate_operation(),
        }
    }

    fn generate_operation(&mut self) -> Operation {
        use Operation::*;
        let random = &mut self.random;
        let inode = choose_recent(random, &self.inodes);
        let [parent, new_parent] = [(); 2].map(|()| {
            if random.sample_bool(0.05) { inode } else { choose_recent(random, &self.directories) }
        });
        let [name, new_name] =
            [(); 2].map(|()| Name::new(choose_value(random, &["a", "b", "c"])).unwrap());
        let xattr_names = [
            "user.a",
            "user.a",
            "user.b",
            "user.",
            "trusted.a",
            "security.a",
            "system.a",
            "user.\0",
            "",
        ];
        let xattr = choose_value(random, &xattr_names).into();
        let length = choose_value(random, &[0, 1, 1, 1, 4095, 4096, 16_378, 16_379, 16_385]);
        let bytes = vec![choose_value(random, b"xxxy\0"); length].into();
        let (id, mode) = (AUTOMATIC_ID, choose_value(random, &MODES));
        match random.sample_below(32) {
            0 => Lookup { parent, name },
            1 => LookupParent { directory: parent },
            2 if random.sample_bool(0.3) => GetPermissions { inode },
            2 => Getattr { inode },
            3 => {
                let limit = choose_value(random, &[0, 1, 2, 1024, 1025]);
                Readdir { directory: parent, after: random.sample_bool(0.5).then_some(name), limit }
            }
            4 => Readlink { inode },
            5 => Getxattr { inode, name: xattr },
            6 => Listxattr { inode },
            7 => Statfs { shard: inode.shard() },
            8..11 => Setattr { inode, changes: generate_changes(random) },
            11..13 => {
                let kind =
                    FileKind::from_repr(random.sample_below(12) as u8).unwrap_or(FileKind::File);
                Create { parent, name, id, kind, mode, device: 9 }
            }
            13 => Mkdir { parent, name, id, mode },
            14 => Symlink { parent, name, id, target: bytes },
            15 => Link { parent, name, inode },
            16..19 => Unlink { parent, name },
            19 => Rmdir { parent, name },
            20..26 => {
                Rename { parent, name, new_parent, new_name, no_replace: random.sample_bool(0.2) }
            }
            26..29 => {
                let modes = [XattrMode::CreateOrReplace, XattrMode::Create, XattrMode::Replace];
                Setxattr { inode, name: xattr, value: bytes, mode: choose_value(random, &modes) }
            }
            29 => Removexattr { inode, name: xattr },
            30 => Open { inode, access: random.sample_below(16) as u8 },
            _ => {
                let (inode, handle) = choose_recent(random, &self.handles);
                Close { inode, handle }
            }
        }
    }
}

/// Adds the errnos that occur to `errnos`.
fn run_random_calls(seed: u64, errnos: &mut BTreeSet<String>) -> CheckReport {
    let campaign = Campaign::parse_text("embedded", EMBEDDED_CAMPAIGN, &[]).unwrap();
    let campaign = campaign.resolve(seed).unwrap();
    let (shard_count, replica_count) = (campaign.cluster.shards, campaign.cluster.replicas);
    let dataset = Arc::new(Dataset::new(&campaign.namespace, shard_count, seed));
    let mut cluster = Cluster::<Operation>::new(&campaign, dataset, None).unwrap();
    assert!(cluster.wait_until_idle());
    let config = Config::new(shard_count, replica_count, ClientId(CLIENT_COUNT + 1));
    let core_index = cluster.add_client_core(config);
    for client in (1..=CLIENT_COUNT).map(ClientId) {
        cluster
            .call_client_core(core_index, |_, core| core.open_session(client, ConnectionGroup(0)));
    }
    let mut generator = CallGenerator {
        random: Random::new(seed),
        directories: vec![InodeId::ROOT],
        inodes: vec![InodeId::ROOT],
        handles: vec![(InodeId::ROOT, Sequence(0))],
    };
    for index in 0..CALL_COUNT {
        let call = generator.generate_call(index);
        let client = ClientId(generator.random.sample_between(1, CLIENT_COUNT));
        let durability =
            choose_value(&mut generator.random, &[Durability::Sync, Durability::Async]);
        let operation = call.operation.clone();
        cluster.call_client_core(core_index, |now, core| {
            core.submit(now, client, call, durability, operation)
        });
        let limit = if index + 1 == CALL_COUNT { 1 } else { MAX_OUTSTANDING_CALLS };
        while cluster.count_pending_operations() >= limit {
            match cluster.run_until(cluster.now() + Duration::from_secs(1)) {
                Some(ClusterEvent::Client {
                    output: Output::Returned { id, context, result },
                    ..
                }) => match (context, result.map(|response| response.success)) {
                    (Operation::Open { inode, .. }, Ok(_)) => {
                        generator.handles.push((inode, id.sequence))
                    }
                    (_, Ok(Success::Attributes(new))) if !generator.inodes.contains(&new.id) => {
                        generator.inodes.push(new.id);
                        generator
                            .directories
                            .extend((new.kind == FileKind::Directory).then_some(new.id));
                    }
                    (_, Err(Failure::Errno(errno))) => drop(errnos.insert(errno.to_string())),
                    (operation, result) => {
                        assert!(result.is_ok(), "seed {seed}: {operation:?}: {result:?}")
                    }
                },
                Some(ClusterEvent::Observation(observation)) => {
                    panic!("seed {seed}: {observation:?}")
                }
                _ => {}
            }
        }
    }
    cluster.stop_clients();
    cluster.wait_until_idle();
    cluster.record_final_state();
    cluster.finish().check
}

#[test]
fn servers_and_model_agree_on_random_calls() {
    let (mut errnos, mut kinds) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..SEED_COUNT {
        let CheckReport { violations, gaps, measurements, .. } =
            run_random_calls(seed, &mut errnos);
        assert!(violations.is_empty(), "seed {seed}: {}", violations[0]);
        assert!(gaps.is_empty(), "seed {seed}: {gaps:?}");
        assert!(measurements.operations.checked >= CALL_COUNT as u64 * 9 / 10);
        kinds.extend(measurements.operations.by_kind.into_keys());
    }
    let unchecked: Vec<_> = OperationKind::iter().filter(|kind| !kinds.contains(kind)).collect();
    assert_eq!(unchecked, [OperationKind::Watch, OperationKind::Unwatch, OperationKind::Fsync]);
    assert_eq!(errnos.len(), 16, "expected every errno but EMLINK and ELOOP: {errnos:?}");
}
