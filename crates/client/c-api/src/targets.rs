//! The inode of a call, which C names by its id or by a path.

use flushline_client::{Client, Error, FinalSymlink, InodeId};

use crate::arguments::Text;
use crate::calls::CallResult;
use crate::session::{ClientArgument, lock_client};

pub struct Target<'a> {
    client: ClientArgument<'a>,
    inode: TargetInode,
    symlink: FinalSymlink,
}

enum TargetInode {
    Id(InodeId),
    Path(Text),
}

impl<'a> Target<'a> {
    pub fn from_id(client: ClientArgument<'a>, inode: u64) -> Self {
        Self { client, inode: TargetInode::Id(InodeId(inode)), symlink: FinalSymlink::Follow }
    }

    pub fn from_path(client: ClientArgument<'a>, path: Text) -> Self {
        Self { client, inode: TargetInode::Path(path), symlink: FinalSymlink::Follow }
    }

    pub fn without_following(self) -> Self {
        Self { symlink: FinalSymlink::NoFollow, ..self }
    }

    pub async fn run_read<T>(
        self,
        read: impl AsyncFn(Client, InodeId) -> Result<T, Error>,
    ) -> CallResult<T> {
        self.run_in_scope(Client::with_call_scope, read).await
    }

    pub async fn run_mutation<T>(
        self,
        mutation: impl AsyncFn(Client, InodeId) -> Result<T, Error>,
    ) -> CallResult<T> {
        self.run_in_scope(Client::with_mutation_scope, mutation).await
    }

    async fn run_in_scope<T>(
        self,
        enter_scope: fn(&Client) -> Client,
        call: impl AsyncFn(Client, InodeId) -> Result<T, Error>,
    ) -> CallResult<T> {
        let guard = lock_client(self.client)?;
        let client = enter_scope(&guard);
        Ok(match self.inode {
            TargetInode::Id(inode) => call(client, inode).await?,
            TargetInode::Path(path) => {
                let call = |client, inode| call(client, inode);
                client.call_on_path(path.as_path()?, self.symlink, call).await?
            }
        })
    }
}

/// Exports the async function `$call`, whose first parameter is a [`Target`], once for an id and once for a path.
macro_rules! export_inode_call {
    ($by_id:ident, $by_path:ident, $call:ident($($name:ident: $type:ty),*)) => {
        #[unsafe(no_mangle)]
        extern "C" fn $by_id(
            client: $crate::session::ClientArgument, inode: u64, $($name: $type),*
        ) -> std::ffi::c_int {
            $crate::calls::run_call($call(Target::from_id(client, inode), $($name),*))
        }

        #[unsafe(no_mangle)]
        extern "C" fn $by_path(
            client: $crate::session::ClientArgument, path: Text, $($name: $type),*
        ) -> std::ffi::c_int {
            $crate::calls::run_call($call(Target::from_path(client, path), $($name),*))
        }
    };
}
pub(crate) use export_inode_call;
