//! `fs mkdir --stripes`.

use std::path::Path;

use flushline_client::{Client, Errno, Error, Layout, MAX_STRIPE_COUNT};

use crate::exit::reject_input;

pub fn check_stripe_count(stripe_count: u16, shard_count: u16) -> anyhow::Result<()> {
    check_count("--stripes", stripe_count, shard_count)
}

/// `argument` is what precedes `stripe_count` on the command line.
pub fn check_count(argument: &str, stripe_count: u16, shard_count: u16) -> anyhow::Result<()> {
    let max_count = shard_count.min(MAX_STRIPE_COUNT);
    if (1..=max_count).contains(&stripe_count) {
        return Ok(());
    }
    Err(reject_input(format!(
        "{argument} {stripe_count}: expected 1 to {max_count}; each stripe takes a shard of its own"
    )))
}

/// With `creates_parents`, it accepts an existing directory that has the requested stripe count.
pub async fn create_striped_directory(
    client: &Client,
    path: &Path,
    mode: u16,
    layout: Layout,
    creates_parents: bool,
) -> anyhow::Result<()> {
    let Layout { stripe_count, first_shard } = layout;
    check_stripe_count(stripe_count, client.shard_count() - first_shard.unwrap_or_default().0)?;
    if creates_parents {
        super::create_parents(client, path, first_shard).await?;
    }
    match client.create_directory_with_layout(path, mode, layout).await {
        Err(Error::Errno(Errno::EEXIST)) if creates_parents => {
            let actual_count =
                client.create_directories(path, mode, first_shard).await?.stripe_count();
            let message = format!(
                "{path:?} exists, and its stripe count is {actual_count}, not {stripe_count}"
            );
            if actual_count == stripe_count { Ok(()) } else { Err(reject_input(message)) }
        }
        result => Ok(result.map(drop)?),
    }
}
