//! Disks before format 6 have extended attributes of any size in the record of their inode.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_namespace::effects::encode_effect;
use flushline_namespace::key::Key;
use flushline_namespace::value::MalformedRecord;
use flushline_namespace::{View, execute_call};
use flushline_protocol::*;

const FILE: InodeId = InodeId(2);

struct Records(BTreeMap<Vec<u8>, Vec<u8>>);

impl View for Records {
    type Interrupt = MalformedRecord;

    fn lock_object(&mut self, _: Object, _: LockMode) {}

    fn read_object(
        &mut self,
        object: Object,
        _: LockMode,
    ) -> Result<Option<&[u8]>, MalformedRecord> {
        Ok(self.0.get(&*Key::for_object(&object).unwrap()).map(Vec::as_slice))
    }

    fn list_entries(
        &mut self,
        _: InodeId,
        _: Option<&Name>,
        _: usize,
    ) -> Result<(PackedEntries, bool), MalformedRecord> {
        Err(MalformedRecord)
    }
}

impl Records {
    fn execute(&mut self, operation: Operation) -> OperationResult {
        let call = Call { caller: Credentials::default(), time: FileTime(11), operation };
        let execution = execute_call(self, RequestId::default(), &call).unwrap();
        for effect in &execution.effects {
            let mut value = Vec::new();
            assert!(encode_effect::<MalformedRecord>(effect, || Ok(None), &mut value).unwrap());
            self.0.insert(Key::for_effect(effect).to_vec(), value);
        }
        execution.result
    }
}

#[test]
fn large_inline_xattrs_are_read_and_move_at_the_next_write() {
    let (name, value) = (Bytes::from("user.k"), Bytes::from(vec![b'v'; 300]));
    let pairs = [b"\x01\x06user.k\xac\x02", &value[..]].concat();
    let record = [b"\xa4\x03\x05\x06\x01\x07\x09\0\0\0\0\0\0\0\x02\x01\0\0\0", &pairs[..]].concat();
    let mut records = Records([(Key::for_inode(FILE).to_vec(), record)].into());
    let getxattr = Operation::Getxattr { inode: FILE, name };
    assert_eq!(records.execute(getxattr.clone()), Ok(Success::Bytes(value.clone())));
    records.execute(Operation::Setattr { inode: FILE, changes: Default::default() }).unwrap();
    assert_eq!(records.execute(getxattr), Ok(Success::Bytes(value)));
    let stub = b"\xa4\x03\x05\x06\x01\x07\x09\0\0\0\0\0\0\0\x04\x01\0\0\0\x01\0\x04\x32\x01\0\0";
    let expected = [
        (b"\x02\0\0\0\0\0\0\0\x02".to_vec(), stub.to_vec()),
        (b"\x02\0\0\0\0\0\0\0\x02x".to_vec(), pairs),
    ];
    assert_eq!(records.0, expected.into());
}
