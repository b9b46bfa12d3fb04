//! `contended_renames CLUSTER TASKS NAMES`: for 3 s, each task creates files on random shards and
//! renames them over one of NAMES shared names. Most renames involve three shards.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use flushline_client::{Client, InodeId, Name, ShardId, generate_client_id};
use flushline_protocol::{Operation, Success};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let [task_count, name_count] = [2, 3].map(|index| arguments[index].parse::<u64>().unwrap());
    let client = Client::connect(&arguments[1]).unwrap();
    let draw_name = |bound: u64| Name::new((generate_client_id().0 % bound).to_string()).unwrap();
    let mut directories = Vec::new();
    for shard in 0..client.shard_count() {
        let created = client.mkdir(InodeId::ROOT, draw_name(u64::MAX), 0o700, Some(ShardId(shard)));
        directories.push(created.await.unwrap().value.id);
    }
    let start = Instant::now();
    let tasks = Vec::from_iter((0..task_count).map(|_| {
        let (client, directories) = (client.clone(), directories.clone());
        tokio::spawn(async move {
            let mut results = Vec::new();
            while start.elapsed() < Duration::from_secs(3) {
                let (parent, name) = (
                    directories[generate_client_id().0 as usize % directories.len()],
                    draw_name(u64::MAX),
                );
                client.create(parent, name.clone(), 0o600).await.unwrap();
                let number = generate_client_id().0 % name_count;
                let (new_parent, new_name) = (
                    directories[number as usize % directories.len()],
                    Name::new(number.to_string()).unwrap(),
                );
                let rename_start = Instant::now();
                let rename =
                    Operation::Rename { parent, name, new_parent, new_name, no_replace: false };
                let Success::Renamed { replaced, .. } =
                    client.execute(rename).await.unwrap().success
                else {
                    panic!("a rename returned another result")
                };
                results.push((rename_start.elapsed(), number, replaced));
            }
            results
        })
    }));
    let mut results = Vec::new();
    for task in tasks {
        results.extend(task.await.unwrap());
    }
    results.sort();
    let count = results.len();
    let names = BTreeSet::from_iter(results.iter().map(|result| result.1));
    let replaced = BTreeSet::from_iter(results.iter().filter_map(|result| result.2));
    assert_eq!(names.len() + replaced.len(), count, "each file must be replaced at most once");
    println!(
        "{:.0}/s p50 {:.1?} p99 {:.1?} max {:.1?}",
        count as f64 / start.elapsed().as_secs_f64(),
        results[count / 2].0,
        results[count * 99 / 100].0,
        results[count - 1].0
    );
}
