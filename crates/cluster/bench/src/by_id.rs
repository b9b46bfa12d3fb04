//! The workers that name inodes by id: the driver and the async client.

use std::cell::RefCell;
use std::time::{Duration, Instant, SystemTime};

use flushline_client::{Client, Cluster, Driver, to_file_time};
use flushline_client_core::{
    AUTOMATIC_ID, ClientCore, Config, ConnectionGroup, Output, select_shard,
};
use flushline_protocol::{
    AttributeChanges, Call, ClientId, Credentials, Durability, FileKind, MAX_PAGE_ENTRIES, Name,
    Operation, Success, Timestamp, XattrMode,
};
use flushline_transport::read_clock;
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;

use crate::phase::Phase;
use crate::tree::{
    Answer, CHANGED_MODE, Directory, EntryName, INITIAL_MODE, PhaseOperation, VALUE, XATTR_NAME,
};
use crate::worker::{StepQueue, Worker, block_on};

/// The servers start on a batch while the next one is built.
const MAX_BATCH_SIZE: usize = 512;

pub(crate) struct DriverWorker {
    /// The context is the index of a step and its start time.
    driver: Driver<(usize, Timestamp)>,
    session: ClientId,
    caller: Credentials,
    durability: Durability,
    outstanding_count: usize,
}

impl DriverWorker {
    /// Takes the caller and the durability from `client`.
    pub(crate) fn new(
        config: Config,
        cluster: Cluster,
        client: &Client,
        outstanding_count: usize,
    ) -> anyhow::Result<Self> {
        let (session, mut driver) = (cluster.generate_client_id(), Driver::new(config, cluster)?);
        driver.core_mut().open_session(session, ConnectionGroup::default());
        let (caller, durability) = (client.get_stated_caller(), client.durability());
        Ok(Self { driver, session, caller, durability, outstanding_count })
    }
}

impl Worker for DriverWorker {
    fn run_steps(&mut self, queue: &mut StepQueue) -> anyhow::Result<()> {
        let (session, durability) = (self.session, self.durability);
        let time = to_file_time(SystemTime::now());
        let submit = |core: &mut ClientCore<_>, now, operation, context| {
            let call = Call { caller: self.caller.clone(), time, operation };
            core.submit(now, session, call, durability, context);
        };
        let mut pending_count = 0;
        loop {
            // An operation's latency runs from the start of its batch to the end of its reply's batch.
            let (now, core) = (read_clock(), self.driver.core_mut());
            let batch_size = (self.outstanding_count - pending_count).min(MAX_BATCH_SIZE);
            let steps = queue.take_steps(batch_size);
            steps.clone().for_each(|step| step.prefetch_inode());
            for step in steps {
                submit(core, now, build_operation(step), (step.index, now));
                pending_count += 1;
            }
            if pending_count == 0 {
                core.submit_fsync(now, session, (0, now));
                pending_count += 1;
            }
            let has_capacity = pending_count < self.outstanding_count && !queue.is_empty();
            let mut result = None;
            self.driver.poll(has_capacity.then_some(Duration::ZERO), |core, now, output| {
                let error = match output {
                    Output::Returned { context: (index, start), result: Ok(response), .. } => {
                        let step = queue.get_step(index);
                        if let Some(operation) = build_close(step, &response.success) {
                            return submit(core, now, operation, (index, start));
                        }
                        pending_count -= 1;
                        let answer = to_answer(response.success);
                        let Err(error) = queue.finish_step(step, now - start, &answer) else {
                            return;
                        };
                        Some(error)
                    }
                    Output::Returned { result: Err(failure), .. } => Some(failure.into()),
                    Output::FsyncReturned { unsaved, .. } => (!unsaved.is_empty())
                        .then(|| flushline_client::Error::Unsaved(unsaved).into()),
                    _ => return,
                };
                result.get_or_insert(error.map_or(Ok(()), Err));
            })?;
            if let Some(result) = result {
                return result;
            }
        }
    }
}

pub(crate) struct ClientWorker {
    pub(crate) client: Client,
    pub(crate) outstanding_count: usize,
}

impl Worker for ClientWorker {
    fn run_steps(&mut self, queue: &mut StepQueue) -> anyhow::Result<()> {
        let queue = RefCell::new(queue);
        let take_step = || queue.borrow().take_step();
        let run_task = async |_| {
            while let Some(step) = take_step() {
                let start = Instant::now();
                let mut success = self.client.execute(build_operation(step)).await?.success;
                if let Some(operation) = build_close(step, &success) {
                    success = self.client.execute(operation).await?.success;
                }
                queue.borrow_mut().finish_step(step, start.elapsed(), &to_answer(success))?;
            }
            anyhow::Ok(())
        };
        block_on(async {
            FuturesUnordered::from_iter((0..self.outstanding_count).map(&run_task))
                .try_collect::<()>()
                .await?;
            Ok(self.client.fsync().await?)
        })
    }
}

fn build_operation(step: PhaseOperation) -> Operation {
    let convert = |(directory, name): (&Directory, EntryName)| {
        (directory.id, Name::new(name.as_bytes()).expect("generated names are valid"))
    };
    let (inode, (parent, name)) = (step.get_inode(), convert(step.build_entry()));
    let (id, mode) = (AUTOMATIC_ID, INITIAL_MODE);
    match step.phase {
        Phase::Create | Phase::PrepareFiles => {
            Operation::Create { parent, name, id, kind: FileKind::File, mode, device: 0 }
        }
        Phase::Lookup => Operation::Lookup { parent, name },
        Phase::Getattr => Operation::Getattr { inode },
        Phase::Readdir => Operation::Readdir {
            directory: step.get_listed_directory().id,
            after: None,
            limit: MAX_PAGE_ENTRIES,
        },
        Phase::List => unreachable!("no worker runs this phase"),
        Phase::Statfs => Operation::Statfs { shard: parent.shard() },
        Phase::Setattr => Operation::Setattr {
            inode,
            changes: AttributeChanges { mode: Some(CHANGED_MODE), ..Default::default() },
        },
        Phase::Setxattr => Operation::Setxattr {
            inode,
            name: XATTR_NAME.into(),
            value: VALUE.into(),
            mode: XattrMode::Create,
        },
        Phase::Getxattr => Operation::Getxattr { inode, name: XATTR_NAME.into() },
        Phase::Listxattr => Operation::Listxattr { inode },
        Phase::Removexattr => Operation::Removexattr { inode, name: XATTR_NAME.into() },
        Phase::OpenClose => Operation::Open { inode, access: 4 },
        Phase::Unlink => Operation::Unlink { parent, name },
        Phase::Symlink => Operation::Symlink { parent, name, id, target: VALUE.into() },
        Phase::Readlink => Operation::Readlink { inode },
        Phase::Mkdir => Operation::Mkdir { parent, name, id, mode },
        Phase::PrepareDirectories => {
            Operation::Mkdir { parent, name, id: select_shard(parent.shard()), mode }
        }
        Phase::Rmdir => Operation::Rmdir { parent, name },
        Phase::Link => Operation::Link { parent, name: convert(step.build_new_entry()).1, inode },
        Phase::Rename | Phase::CrossShardRename | Phase::DirectoryMove => {
            let (new_parent, new_name) = convert(step.build_new_entry());
            Operation::Rename { parent, name, new_parent, new_name, no_replace: false }
        }
    }
}

fn build_close(step: PhaseOperation, success: &Success) -> Option<Operation> {
    let &Success::Opened { handle } = success else { return None };
    Some(Operation::Close { inode: step.get_inode(), handle })
}

fn to_answer(success: Success) -> Answer {
    match success {
        Success::Found { child, .. } => Answer::Inode(child.id),
        Success::Attributes(attributes) => Answer::Inode(attributes.id),
        Success::Changed(child) => Answer::Inode(child.id),
        Success::Removed(id) | Success::Renamed { moved: id, .. } => Answer::Inode(id),
        Success::Page { entries, .. } => {
            Answer::Names(entries.iter().map(|entry| entry.name.as_bytes().to_vec()).collect())
        }
        Success::Bytes(bytes) => Answer::Bytes(bytes.into()),
        Success::XattrNames(names) => Answer::Names(names.into_iter().map(Vec::from).collect()),
        Success::Usage { capacity_bytes, .. } => Answer::Capacity(capacity_bytes),
        _ => Answer::Done,
    }
}
