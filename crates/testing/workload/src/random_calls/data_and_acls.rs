//! The random calls of data clients and of users of ACLs.

use bytes::Bytes;
use flushline_protocol::{
    ACCESS_ACL_XATTR, ACL_XATTRS, AttributeChanges, FileKind, FileTime, ImportedInode,
    LAYOUT_XATTR, MAX_XATTR_BYTES, Operation, OperationKind, SizeReport, XattrMode,
};
use flushline_random::Random;

use super::{FILE_SIZES, OWNER_IDS, sample_bytes, sample_mode, sample_xattr_name};
use crate::generator::Generator;

const UMASKS: [u16; 5] = [0, 0o002, 0o022, 0o077, u16::MAX];

impl Generator {
    /// Returns such a call with the configured probabilities. If both are 0, it uses no random number.
    pub(super) fn sample_data_or_acl_call(&mut self) -> Option<Operation> {
        let config = &self.targets.config;
        let (data_percent, acl_percent) = (config.data_call_percent, config.acl_call_percent);
        if data_percent > 0.0 && self.targets.sample_percent(data_percent) {
            Some(self.sample_data_call())
        } else if acl_percent > 0.0 && self.targets.sample_percent(acl_percent) {
            Some(self.sample_acl_call())
        } else {
            None
        }
    }

    fn sample_data_call(&mut self) -> Operation {
        let (inode, name) = (self.sample_any_inode(), Bytes::from_static(LAYOUT_XATTR));
        let random = &mut self.targets.random;
        let size = match random.sample_bool(0.1) {
            true => random.sample_choice(&FILE_SIZES),
            false => random.sample_below(20_000),
        };
        match random.sample_below(20) {
            0..4 => self.sample_creation(OperationKind::Create, true),
            4 => self.sample_import_with(|random| (name.clone(), sample_layout(random))),
            5 => Operation::Getxattr { inode, name },
            6 if random.sample_bool(0.5) => Operation::Removexattr { inode, name },
            6 => {
                let (value, mode) = (sample_layout(random), XattrMode::CreateOrReplace);
                Operation::Setxattr { inode, name, value, mode }
            }
            7..10 => Operation::Ftruncate { inode, size },
            _ => {
                let report = SizeReport {
                    truncation_count: random.sample_choice(&[0, 0, 0, 1, 1, 2, 3]),
                    size,
                    block_count: random.sample_choice(&[0, 1, 2, 3, 9, u32::MAX]),
                    mtime: FileTime(random.next_u64() as i64),
                };
                Operation::ReportSize { inode, report }
            }
        }
    }

    fn sample_acl_call(&mut self) -> Operation {
        let inode = match self.targets.random.sample_bool(0.5) {
            true => self.sample_any_inode(),
            // The directories of the mix must keep their permissions.
            false => super::sample_recent(&mut self.targets.random, &self.random_calls.directories),
        };
        let random = &mut self.targets.random;
        let name = Bytes::from_static(random.sample_choice(&ACL_XATTRS));
        match random.sample_below(20) {
            0..2 => self.sample_creation(OperationKind::Create, false),
            2..5 => self.sample_creation(OperationKind::Mkdir, false),
            5 => self.sample_import_with(|random| (name.clone(), sample_acl(random))),
            6 => Operation::Getxattr { inode, name },
            7 => Operation::GetAcls { inode },
            8..10 => Operation::Getxattr { inode, name: ACCESS_ACL_XATTR.into() },
            10 => Operation::Removexattr { inode, name },
            11..13 => {
                let mode = Some(sample_mode(random));
                Operation::Setattr {
                    inode,
                    changes: AttributeChanges { mode, ..Default::default() },
                }
            }
            _ => {
                use XattrMode::{Create, CreateOrReplace, Replace};
                let mode = random.sample_choice(&[CreateOrReplace, Create, Replace]);
                Operation::Setxattr { inode, name, value: sample_acl(random), mode }
            }
        }
    }

    /// Returns the form of a create or a mkdir that has a umask.
    fn sample_creation(&mut self, kind: OperationKind, has_layout: bool) -> Operation {
        let operation = self.sample_operation(kind);
        let random = &mut self.targets.random;
        let umask = random.sample_choice(&UMASKS);
        match operation {
            Operation::Mkdir { parent, name, id, mode } => {
                Operation::MkdirWithUmask { parent, name, id, mode, umask }
            }
            Operation::Create { parent, name, id, kind, mode, device } => {
                let mut xattrs = std::collections::BTreeMap::new();
                if has_layout {
                    xattrs.insert(LAYOUT_XATTR.into(), sample_layout(random));
                }
                while random.sample_bool(0.15) {
                    let is_acl = random.sample_bool(0.1);
                    let name =
                        if is_acl { ACCESS_ACL_XATTR.into() } else { sample_xattr_name(random) };
                    xattrs.insert(name, sample_bytes(random, MAX_XATTR_BYTES / 2));
                }
                let kind =
                    if has_layout && random.sample_bool(0.8) { FileKind::File } else { kind };
                Operation::CreateWithXattrs { parent, name, id, kind, mode, device, umask, xattrs }
            }
            other => other,
        }
    }

    fn sample_import_with(
        &mut self,
        sample_xattr: impl Fn(&mut Random) -> (Bytes, Bytes),
    ) -> Operation {
        let mut import = self.sample_operation(OperationKind::Import);
        if let Operation::Import { entries, .. } = &mut import {
            for entry in entries {
                if let ImportedInode::New(inode) = &mut entry.inode
                    && self.targets.random.sample_bool(0.7)
                {
                    inode.xattrs.extend([sample_xattr(&mut self.targets.random)]);
                }
            }
        }
        import
    }
}

fn sample_layout(random: &mut Random) -> Bytes {
    sample_bytes(random, 400)
}

/// Mostly returns a valid ACL that grants much, and otherwise one with a random defect.
fn sample_acl(random: &mut Random) -> Bytes {
    let mut tags = vec![0x01u16, 0x04, 0x20];
    // The greatest counts approach the limit of an inode's extended attributes.
    let named_count = match random.sample_bool(0.03) {
        true => random.sample_choice(&[1000, 1700, 2040, 2044]),
        false => random.sample_index(5),
    };
    tags.extend((0..named_count).map(|_| random.sample_choice(&[0x02, 0x08])));
    if named_count > 0 || random.sample_bool(0.3) {
        tags.push(0x10);
    }
    tags.sort_unstable();
    let mut value = 2u32.to_le_bytes().to_vec();
    for tag in tags {
        let permissions = if random.sample_bool(0.5) { 7 } else { random.sample_below(8) as u16 };
        value.extend([tag, permissions].map(u16::to_le_bytes).as_flattened());
        value.extend(random.sample_choice(&OWNER_IDS[..3]).to_le_bytes());
    }
    let index = random.sample_index(value.len());
    match random.sample_below(30) {
        0 => value.truncate(index),
        1 => value.truncate(random.sample_choice(&[0, 4])),
        2..4 => value[index] = random.sample_choice(&[0, 1, 2, 4, 8, 0x10, 0x20]),
        4 => value[index & !3..][..4].fill(0xff),
        _ => {}
    }
    value.into()
}
