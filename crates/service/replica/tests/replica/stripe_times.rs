//! WRONG-10: every change of a striped directory gives it a new ctime, whatever the clocks are.

use flushline_protocol::*;
use flushline_random::Random;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_name};

const MINUTE_NS: i64 = 60_000_000_000;

fn get_attributes(cluster: &mut Cluster, inode: InodeId) -> Attributes {
    let answers = cluster.call(build_request(0, 2, Operation::Getattr { inode }));
    match &answers[..] {
        [Ok(Outcome::StripedRead(read))] if let Success::Attributes(it) = read.success => it,
        _ => panic!("expected attributes: {answers:?}"),
    }
}

#[test]
fn each_change_gives_a_new_ctime_and_an_import_keeps_a_given_mtime() {
    let (mut cluster, parent) = (Cluster::start(3), InodeId(4096).to_striped(3).unwrap());
    let mkdir =
        Operation::Mkdir { parent: InodeId::ROOT, name: build_name("s"), id: parent, mode: 0o755 };
    assert_succeeded(&cluster.call(build_request(1, 1, mkdir)));
    let (mut random, mut previous) = (Random::new(1), get_attributes(&mut cluster, parent));
    let mut has_given_mtime = true;
    for number in 10..500 {
        let (name, kind) = (build_name(&number.to_string()), FileKind::File);
        let id = InodeId::new(parent.find_stripe(&name).shard(), number);
        let mtime = Some(TimeChange::To(FileTime(5)));
        let operation = match random.sample_below(8) {
            0 => Operation::Setattr {
                inode: parent,
                changes: AttributeChanges { mtime, ..Default::default() },
            },
            1..4 => Operation::Create { parent, name, id, kind, mode: 0o644, device: 0 },
            _ => {
                let inode =
                    ImportedInode::New(Inode::from(Attributes { id, kind, ..previous }).into());
                Operation::Import {
                    shard: id.shard(),
                    entries: vec![ImportedEntry { parent, name, inode }],
                }
            }
        };
        let mut request = build_request(number, 1, operation.clone());
        request.call.time = FileTime([0, -1, -10, 10][random.sample_index(4)] * MINUTE_NS);
        assert_succeeded(&cluster.call(request));
        let current = get_attributes(&mut cluster, parent);
        assert_ne!(current.ctime, previous.ctime, "{operation:?}");
        match operation {
            Operation::Setattr { .. } => has_given_mtime = true,
            Operation::Create { .. } => has_given_mtime = false,
            _ => assert!(!has_given_mtime || current.mtime == previous.mtime, "{current:?}"),
        }
        previous = current;
    }
}
