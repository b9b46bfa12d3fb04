//! What a call within an allowance and beyond it waits for, and the usage after lost records.

use std::time::Duration;

use flushline_namespace::key::Key;
use flushline_protocol::*;

use crate::fixture::Cluster;
use crate::{build_create, build_name};

const DIRECTORY: InodeId = InodeId::new(ShardId(1), 10);
const USER: u32 = 1000;
const QUOTA: QuotaId = QuotaId::User(USER);
const LIMIT: u64 = 9;
const SETTLING_TIME: Duration = Duration::from_secs(3);

struct Fixture {
    cluster: Cluster,
    /// Each call has its own client, whose id also names the file of a create.
    client: u64,
}

impl Fixture {
    /// Returns two shards, where `USER` may have `LIMIT` inodes.
    fn start() -> Self {
        let mut fixture = Self { cluster: Cluster::start(2), client: 10 };
        let (parent, name) = (InodeId::ROOT, build_name("directory"));
        let limits = Some(QuotaLimits { inodes: Some(LIMIT), bytes: None });
        for operation in [
            Operation::Mkdir { parent, name, id: DIRECTORY, mode: 0o777 },
            Operation::SetQuota { quota: QUOTA, limits },
        ] {
            fixture.call_as(0, operation).unwrap().unwrap();
        }
        fixture
    }

    /// Returns `None` if the call is still waiting.
    fn call_as(&mut self, uid: u32, operation: Operation) -> Option<OperationResult> {
        self.client += 1;
        let mut request = self.cluster.build_recent_request(self.client, 1, operation);
        request.call.caller.uid = uid;
        self.cluster.send_request(request);
        self.wait_for_result()
    }

    fn wait_for_result(&mut self) -> Option<OperationResult> {
        match self.cluster.run_for(SETTLING_TIME).pop()? {
            Ok(Outcome::Succeeded(success)) => Some(Ok(success)),
            Ok(Outcome::Failed(errno)) => Some(Err(errno)),
            answer => panic!("expected a result: {answer:?}"),
        }
    }

    fn create_file(&mut self) -> Option<Result<InodeId, Errno>> {
        let (name, id) = (self.client.to_string(), InodeId::new(DIRECTORY.shard(), self.client));
        let result = self.call_as(USER, build_create(DIRECTORY, &name, id.number()))?;
        Some(result.map(|_| id))
    }
}

#[test]
fn only_a_create_beyond_the_allowance_needs_the_quota_shard() {
    let mut fixture = Fixture::start();
    // The allowance is this inode and a quarter of the other eight.
    fixture.create_file().unwrap().unwrap();
    fixture.cluster.is_dropped = |_| true;
    for _ in 0..2 {
        fixture.create_file().unwrap().unwrap();
    }
    assert_eq!(fixture.create_file(), None);
    fixture.cluster.is_dropped = |_| false;
    assert!(matches!(fixture.wait_for_result(), Some(Ok(_))));
}

#[test]
fn repair_frees_the_usage_of_a_lost_inode() {
    let mut fixture = Fixture::start();
    let ids = Vec::from_iter((0..LIMIT).map(|_| fixture.create_file().unwrap().unwrap()));
    fixture.cluster.remove_record(1, &Key::for_inode(ids[0]));
    assert_eq!(fixture.create_file(), Some(Err(Errno::EDQUOT)));

    let scanned = fixture.cluster.get_status(1).log.frontier.lsn;
    let corrections = vec![Correction::SetInodeCount(ShardId(1), LIMIT)];
    let request =
        AdminRequest::Correct(CorrectionBatch { scanned, time: FileTime(1), corrections });
    assert_eq!(fixture.cluster.call_admin(1, request), Some(AdminReply::Done));
    fixture.create_file().unwrap().unwrap();
    assert_eq!(fixture.create_file(), Some(Err(Errno::EDQUOT)));
}
