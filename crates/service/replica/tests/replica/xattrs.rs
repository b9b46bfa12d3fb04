//! Large extended attributes are in an overflow record, which only calls on them read or write.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_namespace::key::Key;
use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_name};

const DIRECTORY: InodeId = InodeId::new(ShardId(1), 10);

struct Driver {
    cluster: Cluster,
    client_count: u64,
}

impl Driver {
    /// Imports `DIRECTORY` with `xattrs`, in a transaction.
    fn start(xattrs: BTreeMap<Bytes, Bytes>) -> Self {
        let mut driver = Self { cluster: Cluster::start(2), client_count: 0 };
        let Success::Attributes(root) = driver.execute(Operation::Getattr { inode: InodeId::ROOT })
        else {
            panic!("expected attributes")
        };
        let inode = Inode { xattrs, ..Attributes { id: DIRECTORY, ..root }.into() };
        let (name, inode) = (build_name("directory"), ImportedInode::New(inode.into()));
        let entries = vec![ImportedEntry { parent: InodeId::ROOT, name, inode }];
        driver.execute(Operation::Import { shard: ShardId(0), entries });
        driver
    }

    #[track_caller]
    fn execute(&mut self, operation: Operation) -> Success {
        self.client_count += 1;
        let answers = self.cluster.call(build_request(self.client_count, 1, operation));
        assert_succeeded(&answers);
        let [Ok(Outcome::Succeeded(success))] = &answers[..] else { unreachable!() };
        success.clone()
    }

    /// Scans shard 1 in pages of one record, and returns the extended attributes of each inode.
    fn scan_xattrs(&mut self) -> Vec<BTreeMap<Bytes, Bytes>> {
        let (mut maps, mut after) = (Vec::new(), None);
        loop {
            let reply = self.cluster.call_admin(1, AdminRequest::Scan { after, limit: 1 });
            let Some(AdminReply::Records { records, is_last, .. }) = reply else {
                panic!("expected records: {reply:?}")
            };
            after = records.last().map(NamespaceRecord::to_key);
            for record in records {
                if let NamespaceRecord::Inode(inode) = record {
                    maps.push(inode.xattrs);
                }
            }
            if is_last {
                return maps;
            }
        }
    }
}

fn build_xattrs(count: usize) -> BTreeMap<Bytes, Bytes> {
    (0..count).map(|index| (format!("user.{index:04}").into(), "value.".into())).collect()
}

#[test]
fn calls_on_an_inode_write_none_of_its_large_xattrs() {
    let [small_bytes, large_bytes] = [100, 1000].map(|xattr_count| {
        let mut driver = Driver::start(build_xattrs(xattr_count));
        let initial_bytes = driver.cluster.written_bytes;
        for number in 100..110 {
            driver.execute(build_create(DIRECTORY, &number.to_string(), number));
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            driver.execute(Operation::Setattr { inode: DIRECTORY, changes });
            driver.execute(Operation::Open { inode: DIRECTORY, access: 4 });
        }
        driver.cluster.written_bytes - initial_bytes
    });
    assert!(large_bytes <= small_bytes + 8192, "{small_bytes} and {large_bytes} bytes");
}

#[test]
fn xattrs_are_the_same_on_both_sides_of_the_inline_limit() {
    let mut expected = build_xattrs(15);
    let mut driver = Driver::start(expected.clone());
    let (inode, mode) = (DIRECTORY, XattrMode::Create);
    let additions = build_xattrs(20).into_iter().skip(15).map(|(name, value)| (name, Some(value)));
    for (name, value) in additions.chain(build_xattrs(20).into_keys().map(|name| (name, None))) {
        if let Some(value) = value {
            expected.insert(name.clone(), value.clone());
            driver.execute(Operation::Setxattr {
                inode,
                name: name.clone(),
                value: value.clone(),
                mode,
            });
            assert_eq!(driver.execute(Operation::Getxattr { inode, name }), Success::Bytes(value));
        } else {
            expected.remove(&name);
            driver.execute(Operation::Removexattr { inode, name });
        }
        let names = Success::XattrNames(expected.keys().cloned().collect());
        assert_eq!(driver.execute(Operation::Listxattr { inode }), names);
        assert_eq!(driver.scan_xattrs(), [expected.clone()]);
    }
    assert_eq!(driver.cluster.read_record(1, &Key::for_xattrs(DIRECTORY)), None);
}

#[test]
fn removal_deletes_the_overflow_record_and_remembers_it() {
    let mut driver = Driver::start(build_xattrs(100));
    assert!(driver.cluster.read_record(1, &Key::for_xattrs(DIRECTORY)).is_some());
    driver.cluster.restart_shard(1);
    driver.execute(Operation::Rmdir { parent: InodeId::ROOT, name: build_name("directory") });
    let Success::Deleted(deleted) = driver.execute(Operation::GetDeleted { inode: DIRECTORY })
    else {
        panic!("expected a deleted inode")
    };
    assert_eq!(deleted.inode.xattrs, build_xattrs(100));
    assert_eq!(driver.cluster.read_record(1, &Key::for_xattrs(DIRECTORY)), None);
}

#[test]
fn inode_stays_usable_after_the_loss_of_its_overflow_record() {
    let mut driver = Driver::start(build_xattrs(100));
    driver.cluster.remove_record(1, &Key::for_xattrs(DIRECTORY));
    let names = driver.execute(Operation::Listxattr { inode: DIRECTORY });
    assert_eq!((names, driver.scan_xattrs()), (Success::XattrNames(vec![]), vec![[].into()]));
}
