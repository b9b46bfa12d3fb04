//! Advisory locks on files. `docs/spec/file-locks.md` specifies them.

use flushline_protocol::{
    Durability, Era, Errno, FileLock, HeldFileLock, InodeId, LockFamily, LockRange, Operation,
    Sequence, Success,
};

use crate::operations::execute_typed;
use crate::{Client, Error, Failure, OpenFile, Result};

/// No request has this sequence number, so it names no handle.
const NO_HANDLE: Sequence = Sequence(0);

/// An open file that owns locks. They conflict with those of every other handle, also of the same
/// client. Dropping it releases them in the background.
pub struct LockHandle {
    file: OpenFile,
    tester: LockTester,
    /// An earlier call may still execute, and release a lock that is taken after it.
    has_unknown_outcome: bool,
    era: Era,
}

/// Finds the locks that conflict with those that one handle asks for, without borrowing that handle.
#[derive(Clone)]
pub struct LockTester {
    client: Client,
    inode: InodeId,
    handle: Sequence,
}

/// File locks.
impl Client {
    /// Opens `inode`, which needs no permission, for one owner of locks.
    pub async fn open_lock_handle(&self, inode: InodeId) -> Result<LockHandle> {
        let client = self.with_durability(Durability::Sync);
        let file = client.open_with_handle(inode, 0).await?.value;
        let handle = file.get_handle().expect("the open was logged");
        let tester = LockTester { handle, ..client.create_lock_tester(inode) };
        Ok(LockHandle { file, tester, has_unknown_outcome: false, era: Era::default() })
    }

    /// Returns a tester for an owner that has no locks on `inode`.
    pub fn create_lock_tester(&self, inode: InodeId) -> LockTester {
        LockTester { client: self.leave_scope(), inode, handle: NO_HANDLE }
    }
}

impl LockTester {
    pub fn inode(&self) -> InodeId {
        self.inode
    }

    pub fn session_id(&self) -> flushline_protocol::ClientId {
        self.client.session_id()
    }

    /// A handle of the session that has opened the file.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Fails with `EBADF` if the shard no longer has the handle, whose locks must all be of `family`. It is a
    /// mutation without an effect.
    pub async fn check_handle(&self, family: LockFamily) -> Result<()> {
        let range = LockRange::for_whole_file(match family {
            LockFamily::Record => LockFamily::Flock,
            LockFamily::Flock => LockFamily::Record,
        });
        let operation = Operation::UnlockFile { inode: self.inode, handle: self.handle, range };
        self.client.execute(operation).await.map(drop)
    }

    /// Returns a lock of another handle that conflicts with `lock`. With `waits`, it first waits for about a
    /// second until there is none.
    pub async fn find_conflict(&self, lock: FileLock, waits: bool) -> Result<Option<HeldFileLock>> {
        let operation = Operation::TestLock { inode: self.inode, handle: self.handle, lock, waits };
        Ok(execute_typed!(self.client, operation, Success::LockConflict(conflict) => conflict)
            .value)
    }
}

impl LockHandle {
    pub fn tester(&self) -> &LockTester {
        &self.tester
    }

    /// The era of the shard at the last successful call. A later era may lack the handle's locks.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Whether [`Self::try_lock`] fails with `ENOLCK` because of an earlier call.
    pub fn has_unknown_outcome(&self) -> bool {
        self.has_unknown_outcome
    }

    /// Replaces this handle's locks in the range of `lock` by it.
    ///
    /// # Errors
    /// `EAGAIN` if another handle has a conflicting lock. `ENOLCK` if the file has too many, or if an earlier
    /// call of this handle had an unknown outcome or was dropped; open another handle then.
    pub async fn try_lock(&mut self, lock: FileLock) -> Result<()> {
        if self.has_unknown_outcome {
            return Err(Errno::ENOLCK.into());
        }
        let LockTester { inode, handle, .. } = self.tester;
        self.execute_mutation(Operation::LockFile { inode, handle, lock }).await
    }

    /// Like [`Self::try_lock`], but waits without a limit while another lock conflicts.
    pub async fn lock(&mut self, lock: FileLock) -> Result<()> {
        loop {
            match self.try_lock(lock).await {
                Err(Error::Errno(Errno::EAGAIN)) => {}
                result => return result,
            }
            while self.tester.find_conflict(lock, true).await?.is_some() {}
        }
    }

    /// Releases `range` once the session's provisional mutations are saved. If one of them is lost, it fails
    /// with [`Failure::Lost`] and keeps the locks.
    pub async fn unlock(&mut self, range: LockRange) -> Result<()> {
        let LockTester { inode, handle, .. } = self.tester;
        self.execute_mutation(Operation::UnlockFile { inode, handle, range }).await
    }

    /// Releases all locks. After an error the client does that in the background.
    pub async fn close(self) -> Result<()> {
        self.file.close().await.map(drop)
    }

    async fn execute_mutation(&mut self, operation: Operation) -> Result<()> {
        use Failure::{Lost, NoSuchShard, QueueFull, Unavailable};
        let had_unknown_outcome = std::mem::replace(&mut self.has_unknown_outcome, true);
        let result = self.tester.client.execute(operation).await;
        if let Ok(_)
        | Err(Error::Errno(_) | Error::Failed(Lost | QueueFull | Unavailable | NoSuchShard)) =
            result
        {
            self.has_unknown_outcome = had_unknown_outcome;
        }
        self.era = result?.position.term.era();
        Ok(())
    }
}
