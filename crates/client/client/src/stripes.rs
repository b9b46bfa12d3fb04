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
    pub(crate) fn unstriped(shard: Option<ShardId>) -> Self {
        Self { stripe_count: 1, first_shard: shard }
    }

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
            let place_and_create = |client: Self| async move {
                let build_mkdir = |id| Operation::Mkdir { parent, name: name.clone(), id, mode };
                let id = client.place_directory(parent, &name, layout.stripe_count).await;
                match client.execute_mkdir(build_mkdir(id)).await {
                    // A shard has filled up since its last answer.
                    Err(Error::Errno(Errno::ENOSPC))
                        if id.is_striped() || id.shard() != parent.find_stripe(&name).shard() =>
                    {
                        client.placement_state().discard_answers(id);
                        let id = client.place_directory(parent, &name, layout.stripe_count).await;
                        client.execute_mkdir(build_mkdir(id)).await
                    }
                    result => result,
                }
            };
            return self.run_call(place_and_create).await;
        }
        // The placeholder of one shard stands for automatic placement, so that shard needs a granted id.
        if let Some(shard) = layout.first_shard
            && Some(id) == select_stripes(layout.stripe_count)
        {
            let operation = Operation::GrantIds { shard, count: STRIPED_ID_ALIGNMENT as u32 };
            let first =
                execute_typed!(self, operation, Success::Granted { first, .. } => first).value;
            let granted = InodeId(first.0.next_multiple_of(STRIPED_ID_ALIGNMENT));
            id = granted.to_striped(layout.stripe_count).ok_or(Errno::EINVAL)?;
        }
        self.execute_mkdir(Operation::Mkdir { parent, name, id, mode }).await
    }

    async fn execute_mkdir(&self, operation: Operation) -> Result<Mutation<Attributes>> {
        let directory = self.execute_for_attributes(operation).await?;
        self.placement_state().record_empty_directory(directory.value.id);
        Ok(directory)
    }
}
