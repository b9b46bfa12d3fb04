//! A worker that registers a consumer of the changelog, and reads and acknowledges all shards in turn.

use std::time::Duration;

use flushline_client_core::ChangelogMerger;
use flushline_protocol::{CURSOR_SHARD, ChangelogCursor, Errno, Name, Operation, ShardId, Success};

use crate::targets::Targets;

/// Between two passes.
const PASS_INTERVAL: Duration = Duration::from_millis(20);
/// Every other worker is absent for this long now and then, so that it exceeds a small limit.
const ABSENCE: Duration = Duration::from_millis(700);

pub(crate) struct ConsumerJob {
    consumer: Name,
    is_unreliable: bool,
    merger: ChangelogMerger,
    registered_count: u16,
    /// The operations to submit before any other, the next one last.
    operations: Vec<Operation>,
    /// The time to wait once `operations` is empty.
    delay: Duration,
    has_unacknowledged_record: bool,
}

impl ConsumerJob {
    pub fn new(worker_index: u32) -> Self {
        Self {
            consumer: Name::new(format!("consumer-{worker_index}")).expect("the name is valid"),
            is_unreliable: worker_index % 2 == 1,
            merger: ChangelogMerger::new(ChangelogCursor::default()),
            registered_count: 0,
            operations: Vec::new(),
            delay: Duration::ZERO,
            has_unacknowledged_record: false,
        }
    }

    pub fn get_delay(&self) -> Duration {
        if self.operations.is_empty() { self.delay } else { Duration::ZERO }
    }

    pub fn build_operation(&mut self, targets: &mut Targets) -> Operation {
        let shard_count = targets.shard_count as u16;
        for shard in (self.registered_count..shard_count).rev().map(ShardId) {
            let (consumer, has_gap) = (self.consumer.clone(), self.registered_count > 0);
            self.operations.push(Operation::RegisterConsumer { shard, consumer, has_gap });
        }
        self.registered_count = shard_count;
        self.merger.add_shards(shard_count);
        if self.operations.is_empty() {
            self.plan_operations(targets);
        }
        self.operations.last().expect("a pass has a read").clone()
    }

    fn plan_operations(&mut self, targets: &mut Targets) {
        self.delay = Duration::ZERO;
        while self.merger.pop_record().is_some() {
            self.has_unacknowledged_record = true;
        }
        let (mut reads, consumer) = (self.merger.list_reads(), &self.consumer);
        if reads.is_empty() {
            self.merger.start_pass();
            let is_absent = self.is_unreliable && targets.random.sample_bool(0.1);
            self.delay = if is_absent { ABSENCE } else { PASS_INTERVAL };
            if std::mem::take(&mut self.has_unacknowledged_record) {
                return self.plan_acknowledgement();
            }
            reads = self.merger.list_reads();
        }
        let max_bytes = match self.is_unreliable {
            true => targets.random.sample_choice(&[300, 4000]),
            false => self.merger.compute_page_bytes(),
        };
        self.operations.extend(reads.into_iter().map(|(shard, after)| Operation::ReadChangelog {
            shard,
            consumer: consumer.clone(),
            after,
            max_bytes,
        }));
    }

    fn plan_acknowledgement(&mut self) {
        let cursor = self.merger.cursor();
        for (index, shard_cursor) in cursor.0.iter().enumerate().rev() {
            let shard = ShardId(index as u16);
            self.operations.push(Operation::AcknowledgeChangelog {
                shard,
                consumer: self.consumer.clone(),
                position: shard_cursor.position,
                cursor: if shard == CURSOR_SHARD { cursor.clone() } else { Default::default() },
            });
        }
    }

    pub fn apply_result(&mut self, result: Result<Success, Errno>) {
        let shard = self.operations.pop().expect("the operation was planned").origin_shard();
        match result {
            Ok(Success::ChangelogPage(page)) if self.merger.add_page(shard, &page).is_ok() => {}
            Ok(Success::Done) => {}
            // The shard has lost saved entries. The checker judges whether a fault explains that.
            _ => {
                self.merger = ChangelogMerger::new(ChangelogCursor::default());
                (self.registered_count, self.operations, self.delay) = (0, Vec::new(), ABSENCE);
            }
        }
    }
}
