//! The creation of striped directories. Every other operation treats them like any directory.

use flushline_client_core::{select_shard, select_stripes};
use flushline_protocol::{
    Attributes, Errno, InodeId, MAX_SHARD_COUNT, Name, Operation, STRIPED_ID_ALIGNMENT, ShardId,
    Success,
};

use crate::operations::execute_typed;
use crate::{Client, Error, Failure, Mutation, Result};

/// Where a new directory stores its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The number of consecutive shards: 1 for an ordinary directory, and at most
    /// [`MAX_STRIPE_COUNT`](crate::MAX_STRIPE_COUNT). [`InodeId::stripe_count`] returns it.
    pub stripe_count: u16,
    /// By default, the client selects available shards.
    pub first_shard: Option<ShardId>,
}

impl Layout {
    fn to_placeholder(self) -> Result<InodeId> {
        let automatic_id = select_stripes(self.stripe_count).ok_or(Errno::EINVAL)?;
        if self.first_shard.unwrap_or_default().0.saturating_add(self.stripe_count)
            > MAX_SHARD_COUNT
        {
            return Err(Failure::NoSuchShard.into());
        }
        let id = self.first_shard.map(select_shard);
        Ok(id.map_or(automatic_id, |id| id.to_striped(self.stripe_count).unwrap_or(id)))
    }
}

impl Client {
    /// Like [`mkdir`](Self::mkdir), for a directory that may be striped over several shards.
    pub async fn mkdir_with_layout(
        &self,
        parent: InodeId,
        name: Name,
        mode: u16,
        layout: Layout,
    ) -> Result<Mutation<Attributes>> {
        let mut id = layout.to_placeholder()?;
        if layout.first_shard.is_none() {
            let operation = Operation::Mkdir { parent, name, id, mode };
            let create_directory = |client: Self| async move {
                match client.execute_for_attributes(operation.clone()).await {
                    // The selected shard may have filled up since its last answer.
                    Err(Error::Errno(Errno::ENOSPC)) => {
                        client.execute_for_attributes(operation).await
                    }
                    result => result,
                }
            };
            return self.run_mutation(create_directory).await;
        }
        let client = self.with_mutation_scope();
        // The placeholder of one shard stands for automatic placement, so that shard needs a granted id.
        if let Some(shard) = layout.first_shard
            && Some(id) == select_stripes(layout.stripe_count)
        {
            let operation = Operation::GrantIds { shard, count: STRIPED_ID_ALIGNMENT as u32 };
            let first =
                execute_typed!(client, operation, Success::Granted { first, .. } => first).value;
            let granted = InodeId(first.0.next_multiple_of(STRIPED_ID_ALIGNMENT));
            id = granted.to_striped(layout.stripe_count).ok_or(Errno::EINVAL)?;
        }
        client.execute_for_attributes(Operation::Mkdir { parent, name, id, mode }).await
    }
}
