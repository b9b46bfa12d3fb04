//! Builds a directory with provisional creates, and publishes it with one atomic rename.
//!
//! ```text
//! flushline cluster up --cluster my-cluster
//! cargo run -p flushline-client --example publish_run -- my-cluster
//! ```

use flushline_client::{Client, Durability, Error, FinalSymlink, Name};
use futures_util::future::try_join_all;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let cluster_directory =
        std::env::args_os().nth(1).ok_or("usage: publish_run CLUSTER_DIRECTORY")?;
    let client = Client::connect(cluster_directory)?;
    let published = client.create_directories("/example/published", 0o755, None).await?;
    let staging = client.create_directory("/example/staging", 0o755, None).await?.value.id;
    let mut watcher = client.watch(published).await?;

    let writer = client.with_durability(Durability::Async);
    let create_step =
        async |index| writer.create(staging, Name::new(format!("step-{index}.nc"))?, 0o644).await;
    let files: Result<_, Error> = try_join_all((0..1000).map(&create_step)).await;
    let provisional_count = files?.iter().filter(|file| !file.is_saved).count();
    writer.fsync().await?;
    println!("fsync confirmed {provisional_count} provisional creates");

    client.rename_path("/example/staging", "/example/published/run", true).await?;
    println!("the watcher received {:?}", watcher.receive_event().await?);
    let run = client.stat_path("/example/published/run", FinalSymlink::Follow).await?;
    println!("the run has {} files", run.size);
    Ok(client.remove_tree("/example").await?)
}
