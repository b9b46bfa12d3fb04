//! Rebuilds the records of quotas for a restored shard.
//!
//! A restore completes transactions and deletes orphans, so it counts the inodes again. Every allowance is
//! empty, and the first leader of the quota shard collects the usages before it grants one.

use std::collections::BTreeMap;

use flushline_namespace::key::Key;
use flushline_namespace::quotas::{
    Account, Accounting, Allowance, Definition, InodeUsage, QuotaKey,
};
use flushline_namespace::value::MalformedRecord;
use flushline_protocol::{InodeId, LogPosition, Lsn, QuotaId, codec};

#[derive(Default)]
pub struct QuotaRestorer {
    accounts: BTreeMap<QuotaId, Account>,
    definitions: BTreeMap<QuotaId, Definition>,
}

impl QuotaRestorer {
    /// Counts an inode of the restored shard.
    pub fn add_inode(&mut self, id: InodeId, value: &[u8]) -> Result<(), MalformedRecord> {
        if let Some(usage) = InodeUsage::decode(id, value)? {
            for quota in usage.iter_quotas() {
                self.accounts.entry(quota).or_default().usage += usage.to_amount();
            }
        }
        Ok(())
    }

    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), MalformedRecord> {
        match QuotaKey::decode(key)? {
            QuotaKey::Account(quota) => {
                if let Some(Allowance { limits, .. }) = codec::decode::<Account>(value)?.allowance {
                    let allowance = Allowance { limits, ..Allowance::default() };
                    self.accounts.entry(quota).or_default().allowance = Some(allowance);
                }
            }
            QuotaKey::Definition(quota) => {
                // It follows the revision of each allowance, and precedes every entry of the new log.
                let revision = LogPosition { lsn: Lsn(1), ..LogPosition::default() };
                self.definitions.insert(quota, Definition { revision, ..codec::decode(value)? });
            }
            QuotaKey::Accounting | QuotaKey::Share(..) => {}
        }
        Ok(())
    }

    /// Returns them in key order. A shard that knows no quota has no accounts.
    pub fn list_records(&self) -> Vec<(Key, Vec<u8>)> {
        let quota_count = self.accounts.values().filter(|it| it.allowance.is_some()).count() as u32;
        let mut records = Vec::new();
        if quota_count > 0 {
            let accounting = Accounting { quota_count, ..Accounting::default() };
            records.push((QuotaKey::Accounting.encode(), codec::encode(&accounting)));
            for (&quota, account) in &self.accounts {
                records.push((QuotaKey::Account(quota).encode(), codec::encode(account)));
            }
        }
        for (&quota, definition) in &self.definitions {
            records.push((QuotaKey::Definition(quota).encode(), codec::encode(definition)));
        }
        records
    }
}
