use bytes::Bytes;
use flushline_protocol::*;

use crate::build_name;
use crate::fixture::{Cluster, build_request};

#[test]
fn a_directory_that_is_both_parent_and_link_target_counts_once() {
    let (mut cluster, root) = (Cluster::start(1), InodeId::ROOT);
    let (name, value) = (Bytes::from(b"user.a".to_vec()), Bytes::from(vec![0; 15_000]));
    let xattrs = [(name.clone(), value.clone())];
    let setxattr = Operation::Setxattr { inode: root, name, value, mode: XattrMode::Create };
    let answers = cluster.call(build_request(1, 1, setxattr));
    let [Ok(Outcome::Succeeded(Success::Attributes(attributes)))] = answers[..] else {
        panic!("expected the attributes of the root: {answers:?}")
    };
    let build_file = |number| {
        let id = InodeId::new(root.shard(), number);
        let inode = Inode::from(Attributes { id, kind: FileKind::File, ..attributes });
        ImportedInode::New(Inode { xattrs: xattrs.clone().into(), ..inode }.into())
    };
    // Three copies of `value` fit in `MAX_IMPORT_BYTES`, and four do not.
    let entries = [("a", build_file(10)), ("b", build_file(11)), ("c", ImportedInode::Link(root))]
        .map(|(name, inode)| ImportedEntry { parent: root, name: build_name(name), inode });
    let import = Operation::Import { shard: root.shard(), entries: entries.into() };
    assert_eq!(cluster.call(build_request(1, 2, import)), [Ok(Outcome::Failed(Errno::EPERM))]);
}
