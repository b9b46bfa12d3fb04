//! Disks before format 6 have extended attributes of any size in the record of their inode.

use std::collections::BTreeMap;

use bytes::Bytes;
use flushline_namespace::effects::encode_effect;
use flushline_namespace::key::Key;
use flushline_namespace::overflow::{OverflowRecord, decode_pairs, encode_pairs};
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
    let overflow = [b"\x01\0\x06\0\x32\x01user.k", &value[..]].concat();
    let mut records = Records([(Key::for_inode(FILE).to_vec(), record)].into());
    let getxattr = Operation::Getxattr { inode: FILE, name };
    assert_eq!(records.execute(getxattr.clone()), Ok(Success::Bytes(value.clone())));
    records.execute(Operation::Setattr { inode: FILE, changes: Default::default() }).unwrap();
    assert_eq!(records.execute(getxattr), Ok(Success::Bytes(value)));
    let stub = b"\xa4\x03\x05\x06\x01\x07\x09\0\0\0\0\0\0\0\x04\x01\0\0\0\x01\0\x04\x32\x01\0\0";
    let expected = [
        (b"\x02\0\0\0\0\0\0\0\x02".to_vec(), stub.to_vec()),
        (b"\x02\0\0\0\0\0\0\0\x02x".to_vec(), overflow),
    ];
    assert_eq!(records.0, expected.into());
}

#[test]
fn search_finds_each_name_and_a_damaged_record_gives_no_panic() {
    let names = Vec::from_iter((0..20).map(|index| format!("user.{:02}", 2 * index)));
    let pairs = Vec::from_iter(names.iter().map(|name| (name.as_bytes(), &name.as_bytes()[5..])));
    let value = encode_pairs(&pairs);
    assert_eq!(decode_pairs(&value), Ok(pairs));
    for index in 0..41 {
        let name = format!("user.{index:02}").into_bytes();
        let expected = (index % 2 == 0 && index < 40).then_some(&name[5..]);
        assert_eq!(OverflowRecord::new(&value).unwrap().find_value(&name), Ok(expected));
    }
    flushline_random::fuzz_decoder(&value, |bytes| {
        _ = OverflowRecord::new(&bytes).map(|record| record.find_value(b"user.10"));
        decode_pairs(&bytes).is_ok()
    });
}
