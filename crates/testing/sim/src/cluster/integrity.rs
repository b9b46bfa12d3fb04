//! Injects a wrong record behind valid checksums, and polls a verification as an operator does.

use std::time::Duration;

use anyhow::{Result, bail};
use flushline_dataset::load_shard;
use flushline_disk::Image;
use flushline_drive::Drive;
use flushline_namespace::key::Table;
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId, StateDigest};
use flushline_replica::Input;
use flushline_store::{BlockingStore, BulkLoader, TableBatch};

use super::Cluster;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);

impl<T> Cluster<T> {
    /// Gives `replica` an initial disk with an additional record, whose key no operation reads or
    /// writes. Call it before the first event.
    pub(crate) fn inject_wrong_record(&mut self, replica: ReplicaId) -> Result<()> {
        let (config, cluster) = (self.get_machine(replica).config.node.store, Default::default());
        let (mut image, mut records) = (Image::new(config.capacity_bytes), Vec::new());
        load_shard(&self.dataset, replica.shard, &mut image, config, cluster)?;
        BlockingStore::open(image, config)?
            .scan_all(|key, value| records.push((key.to_vec(), value.to_vec())))?;
        let inodes = (0..records.len()).filter(|&index| records[index].0[0] == Table::Inode as u8);
        let index = self.random.sample_choice(&Vec::from_iter(inodes));
        let (key, value) = records[index].clone();
        records.insert(index + 1, ([key, vec![0]].concat(), value));
        let mut batch = TableBatch::new(config, cluster, 0);
        records.iter().try_for_each(|(key, value)| batch.add_record(key, value))?;
        let mut image = Image::new(config.capacity_bytes);
        let mut loader = BulkLoader::new(&mut image, config, cluster, replica.shard);
        loader.write_batch(batch)?;
        loader.finish()?;
        self.kill_process(replica);
        self.get_machine_mut(replica).drive = Drive::new(self.drive_config, image);
        self.start_process(replica, Vec::new());
        Ok(())
    }

    /// Repeats [`AdminRequest::Verify`] on one connection until it has a result.
    pub(crate) fn verify_replica(&mut self, replica: ReplicaId) -> Result<StateDigest> {
        let connection = self.open_admin_connection();
        let deadline = self.now() + VERIFICATION_TIMEOUT;
        while self.now() < deadline && self.get_process_mut(replica).is_some() {
            self.deliver_input(replica, Input::Admin { connection, request: AdminRequest::Verify });
            let poll_time = self.now() + POLL_INTERVAL;
            while self.run_next_event(poll_time) {}
            if let Some((_, AdminReply::Verification(verification))) =
                self.admin_reply.take_if(|(id, _)| *id == connection)
                && let Some(digest) = verification.result
            {
                return Ok(digest);
            }
        }
        bail!("the verification of {replica} does not end within {VERIFICATION_TIMEOUT:?}")
    }
}
