//! A caller of `Client::execute` can put any inode id in any argument.

use std::time::Duration;

use flushline_protocol::*;
use flushline_random::Random;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_name};

const SHARD_COUNT: u16 = 3;

/// Returns ids that are granted, not granted, hidden stripes, invalid layouts, or on no shard.
fn list_ids() -> Vec<InodeId> {
    let mut ids = vec![InodeId(u64::MAX)];
    for shard in (0..=SHARD_COUNT).map(ShardId) {
        let numbers = [0, 1, 10, 11, 4096, 1 << 40, 1 << 51, 1 << 51 | 4096 | 5];
        ids.extend(numbers.map(|number| InodeId::new(shard, number)));
        for stripe_count in [2, 3] {
            ids.extend(InodeId::new(shard, 4096).to_striped(stripe_count).unwrap().iter_stripes());
        }
    }
    ids
}

fn sample_operation(random: &mut Random, ids: &[InodeId], directories: &[InodeId]) -> Operation {
    let [id, other] = [(); 2].map(|()| ids[random.sample_index(ids.len())]);
    let [parent, new_parent] = [(); 2].map(|()| match random.sample_below(4) {
        0 => other,
        _ => directories[random.sample_index(directories.len())],
    });
    let [name, new_name] = [(); 2].map(|()| build_name(&random.sample_below(6).to_string()));
    let changes = AttributeChanges { mtime: Some(TimeChange::Now), ..Default::default() };
    match random.sample_below(11) {
        0 => Operation::Create { parent, name, id, kind: FileKind::File, mode: 0o644, device: 0 },
        1 | 2 => Operation::Mkdir { parent, name, id, mode: 0o755 },
        3 => Operation::Link { parent, name, inode: id },
        4 => Operation::Unlink { parent, name },
        5 => Operation::Rmdir { parent, name },
        6 => Operation::Rename { parent, name, new_parent, new_name, no_replace: false },
        7 => Operation::Setattr { inode: id, changes },
        8 => Operation::Readdir { directory: id, after: None, limit: 10 },
        9 => Operation::Getattr { inode: id },
        _ => {
            let shard = parent.find_stripe(&name).shard();
            let entry = ImportedEntry { parent, name, inode: ImportedInode::Link(id) };
            Operation::Import { shard, entries: vec![entry] }
        }
    }
}

fn scan_records(cluster: &mut Cluster, shard: u16) -> Vec<NamespaceRecord> {
    match cluster.call_admin(shard, AdminRequest::Scan { after: None, limit: MAX_SCAN_RECORDS }) {
        Some(AdminReply::Records { records, is_last: true, .. }) => records,
        reply => panic!("expected all records: {reply:?}"),
    }
}

#[test]
fn every_call_is_answered_and_leaves_no_dangling_entry() {
    let ids = list_ids();
    for seed in 0..8 {
        let (mut cluster, mut random) = (Cluster::start(SHARD_COUNT), Random::new(seed));
        let mut directories = vec![InodeId::ROOT];
        for client in 1..1000 {
            let operation = sample_operation(&mut random, &ids, &directories);
            if operation.origin_shard().0 >= SHARD_COUNT {
                continue;
            }
            let mut answers = cluster.call(build_request(client, 1, operation.clone()));
            if answers.is_empty() {
                answers = cluster.run_for(Duration::from_secs(1));
            }
            assert_eq!(answers.len(), 1, "{operation:?}");
            if let (Operation::Mkdir { id, .. }, Ok(Outcome::Succeeded(_))) =
                (operation, &answers[0])
            {
                directories.push(id);
            }
        }
        let records =
            Vec::from_iter((0..SHARD_COUNT).flat_map(|it| scan_records(&mut cluster, it)));
        for record in records {
            if let NamespaceRecord::Entry { entry, .. } = record {
                let getter = Operation::GetPermissions { inode: entry.child.id };
                assert_succeeded(&cluster.call(build_request(0, 2, getter)));
            }
        }
    }
}
