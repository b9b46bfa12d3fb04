//! Advisory locks on files. `docs/spec/file-locks.md` specifies them.

use flushline_protocol::{
    Durability, Era, Errno, FileLock, HeldFileLock, InodeId, LockFamily, LockRange, Operation,
    Sequence, Success,
};

use crate::operations::execute_typed;
use crate::scope::to_preparation_error;
use crate::{Client, Error, Failure, OpenFile, Result};

/// No request has this sequence number, so it names no handle.
const NO_HANDLE: Sequence = Sequence(0);
const READ_ACCESS: u8 = 4;
const WRITE_ACCESS: u8 = 2;

/// An open file that owns locks. They conflict with those of every other handle, also of the same
/// client. Dropping it releases them in the background.
pub struct LockHandle {
    file: OpenFile,
    tester: LockTester,
    /// An earlier call may still execute, and release a lock that is taken after it.
    has_unknown_outcome: bool,
    /// Whether the caller's permission to write is unknown.
    needs_write_check: bool,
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
    /// Opens `inode` for one owner of locks. The caller must have permission to read or to write it.
    pub async fn open_lock_handle(&self, inode: InodeId) -> Result<LockHandle> {
        let client = self.with_call_scope();
        match client.open_lock_handle_with(inode, READ_ACCESS).await {
            Err(Error::Errno(Errno::EACCES)) if !self.access().is_read_only => {
                client.open_lock_handle_with(inode, WRITE_ACCESS).await
            }
            result => result,
        }
    }

    /// Like [`Self::open_lock_handle`], for a caller that has already opened the file with the access that its
    /// locks need. It checks no permission.
    pub async fn open_unchecked_lock_handle(&self, inode: InodeId) -> Result<LockHandle> {
        self.open_lock_handle_with(inode, 0).await
    }

    async fn open_lock_handle_with(&self, inode: InodeId, access: u8) -> Result<LockHandle> {
        let client = self.with_durability(Durability::Sync);
        let file = client.open_with_handle(inode, access).await?.value;
        let handle = file.get_handle().expect("the open was logged");
        let tester = LockTester { handle, ..client.create_lock_tester(inode) };
        let needs_write_check = access == READ_ACCESS;
        Ok(LockHandle {
            file,
            tester,
            has_unknown_outcome: false,
            needs_write_check,
            era: Era::default(),
        })
    }

    /// Fails with `EACCES` unless the caller may open `inode` for writing.
    pub(crate) async fn check_write_permission(&self, inode: InodeId) -> Result<()> {
        if self.get_stated_caller().uid == 0 {
            return self.check_write_access(&Operation::Open { inode, access: WRITE_ACCESS });
        }
        self.open(inode, WRITE_ACCESS).await.map(drop).map_err(to_preparation_error)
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
    /// call of this handle had an unknown outcome or was dropped; open another handle then. `EACCES` for
    /// an exclusive [`LockFamily::Record`] lock unless the caller may write the file.
    pub async fn try_lock(&mut self, lock: FileLock) -> Result<()> {
        if self.has_unknown_outcome {
            return Err(Errno::ENOLCK.into());
        }
        let LockTester { inode, handle, .. } = self.tester;
        let client = self.tester.client.with_call_scope();
        if self.needs_write_check && lock.is_exclusive && lock.range.family == LockFamily::Record {
            client.check_write_permission(inode).await?;
            self.needs_write_check = false;
        }
        self.execute_mutation(&client, Operation::LockFile { inode, handle, lock }).await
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
    /// with [`Failure::Lost`] and keeps the locks, until [`Client::fsync`] has reported that loss.
    pub async fn unlock(&mut self, range: LockRange) -> Result<()> {
        let LockTester { inode, handle, .. } = self.tester;
        // The scope covers a loss that becomes known after the check.
        let client = self.tester.client.with_call_scope();
        client.check_no_loss().await?;
        self.execute_mutation(&client, Operation::UnlockFile { inode, handle, range }).await
    }

    /// Releases all locks. After an error the client does that in the background. It fails in the same cases as
    /// [`Self::unlock`], so call that first if the locks must outlast a loss.
    pub async fn close(self) -> Result<()> {
        self.file.close().await?;
        self.tester.client.check_no_loss().await
    }

    async fn execute_mutation(&mut self, client: &Client, operation: Operation) -> Result<()> {
        use Failure::{Lost, NoSuchShard, QueueFull, Unavailable};
        let had_unknown_outcome = std::mem::replace(&mut self.has_unknown_outcome, true);
        let result = client.execute(operation).await;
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
