//! The promises of `docs/spec/data.md`. Each call follows the previous one, but comes from another process or mount.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use flushline_client::{AttributeChanges, DATA_BLOCK_BYTES, InodeId, LAYOUT_XATTR, SizeReport};
use flushline_random::Random;
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::{BackgroundProcess, wait_until};
use crate::features::{Load, sleep_below};
use crate::interfaces::Mount;
use crate::pins::is_freed;
use crate::record::{SHARD_COUNT, format_name};

/// It spans several pages.
const MAX_FILE_BYTES: usize = 10_000;

async fn audit_reported_file(load: &Load<'_>, shard: usize, mut random: Random) -> Result<usize> {
    let directory = load.create_directory("sizes", shard).await?;
    let xattrs = [(LAYOUT_XATTR.into(), "layout".into())].into();
    let reply =
        load.clients[0].create_with_xattrs(directory, format_name(0), 0o644, xattrs).await?;
    let (file, mtime) = (reply.value.id, reply.value.mtime);
    let (mut size, mut block_count, mut truncation_count, mut step_count) = (0, 0, 0_u64, 0);
    while load.is_running() {
        let (writer, new_size) = (load.sample_client(&mut random), random.sample_below(1 << 20));
        let new_block_count = new_size.div_ceil(DATA_BLOCK_BYTES) as u32;
        if random.sample_bool(0.3) {
            let changes = AttributeChanges { size: Some(new_size), ..Default::default() };
            writer.setattr(file, changes).await?;
            (size, block_count) = (new_size, block_count.min(new_block_count));
            truncation_count += 1;
        } else {
            let report = SizeReport {
                truncation_count: truncation_count.saturating_sub(random.sample_below(2)),
                size: new_size,
                block_count: new_block_count,
                mtime,
            };
            let is_applied = report.truncation_count == truncation_count;
            if is_applied {
                (size, block_count) = (size.max(new_size), block_count.max(new_block_count));
            }
            let reply = writer.report_size(file, report).await?;
            ensure!(
                (reply.is_applied, reply.truncation_count) == (is_applied, truncation_count),
                "{report:?} gives {reply:?} after {truncation_count} truncations"
            );
        }
        let actual = load.sample_client(&mut random).getattr(file).await?;
        ensure!(
            (actual.size, actual.block_count()) == (size, block_count),
            "expected {size} bytes and {block_count} blocks in {actual:?}"
        );
        step_count += 1;
        sleep_below(40, &mut random).await;
    }
    Ok(step_count)
}

/// Returns the number of reports and truncations.
pub async fn audit_size_reports(load: &Load<'_>, mut random: Random) -> Result<usize> {
    let audits = (0..SHARD_COUNT)
        .map(|shard| audit_reported_file(load, shard, Random::new(random.next_u64())));
    Ok(try_join_all(audits).await?.into_iter().sum())
}

/// Makes system calls through `data_client.py`.
struct DataClient {
    process: BackgroundProcess,
    random: Random,
}

impl DataClient {
    fn call_function(&mut self, request: Value) -> Result<Value> {
        let mut reply = self.process.call(request.clone());
        ensure!(reply["error"].is_null(), "{request} gives {reply}");
        Ok(reply["value"].take())
    }

    fn check_contents(&mut self, descriptor: &Value, path: &str, expected: &str) -> Result<()> {
        let actual = self.call_function(json!(["read", descriptor]))?;
        ensure!(actual == expected, "{path} has {actual}, expected {expected:?}");
        Ok(())
    }

    /// Requires `contents`, and then changes the file and them alike.
    fn change_contents(
        &mut self,
        descriptor: &Value,
        path: &str,
        contents: &mut String,
    ) -> Result<()> {
        self.check_contents(descriptor, path, contents)?;
        let offset = self.random.sample_index(contents.len() + 1);
        if self.random.sample_bool(0.25) {
            contents.truncate(offset);
            return self.call_function(json!(["truncate", descriptor, offset])).map(drop);
        }
        let letter = char::from(b'a' + self.random.sample_below(26) as u8);
        let text = letter.to_string().repeat(self.random.sample_index(MAX_FILE_BYTES + 1 - offset));
        contents.replace_range(offset..contents.len().min(offset + text.len()), &text);
        self.call_function(json!(["write", descriptor, text, offset])).map(drop)
    }
}

fn list_objects(data_directory: &Path) -> BTreeSet<InodeId> {
    let buckets = data_directory.join("objects").read_dir().into_iter().flatten().flatten();
    let objects = buckets.flat_map(|bucket| bucket.path().read_dir().unwrap().flatten());
    objects.map(|object| InodeId(object.file_name().to_str().unwrap().parse().unwrap())).collect()
}

/// Writes files on two mounts with one data directory, and returns the number of steps. It blocks its thread.
pub async fn audit_data_directory(load: &Load<'_>, mut random: Random) -> Result<usize> {
    if !Mount::is_supported() {
        return Ok(0);
    }
    for shard in 0..SHARD_COUNT {
        load.create_directory("data", shard).await?;
    }
    let data_directory = TempDir::new()?;
    let options = format!("--data-directory {}", data_directory.path().display());
    let mounts = [(); 2].map(|()| Mount::start_with_options(load.cluster, &options));
    let process = BackgroundProcess::spawn(
        Command::new("python3").args(["-c", include_str!("data_client.py")]),
    );
    let mut client = DataClient { process, random: Random::new(random.next_u64()) };
    let open_file = |client: &mut DataClient, mount: usize, path: &str| {
        client.call_function(json!(["open", mounts[mount].path().join(path)]))
    };
    let locked_path = "data1/locked";
    let locked_files =
        [open_file(&mut client, 0, locked_path)?, open_file(&mut client, 1, locked_path)?];
    let (mut files, mut unlinked_file, mut step_count) = (BTreeMap::new(), None, 0);
    while load.is_running() {
        let (mount, path) =
            (random.sample_index(2), format!("data{}/file", random.sample_index(SHARD_COUNT)));
        match random.sample_below(10) {
            0..5 => {
                let descriptor = open_file(&mut client, mount, &path)?;
                client.change_contents(
                    &descriptor,
                    &path,
                    files.entry(path.clone()).or_default(),
                )?;
                client.call_function(json!(["close", descriptor]))?;
            }
            5..9 => {
                let function = random.sample_choice(&["flock", "lockf"]);
                for (mount, expected) in [(mount, true), (1 - mount, false)] {
                    let request = json!(["try_lock", locked_files[mount], function]);
                    let actual = client.call_function(request)?;
                    ensure!(actual == expected, "{function} on mount {mount} gives {actual}");
                }
                let contents = files.entry(locked_path.to_owned()).or_default();
                client.change_contents(&locked_files[mount], locked_path, contents)?;
                client.call_function(json!(["unlock", locked_files[mount], function]))?;
            }
            _ => {
                let descriptor = open_file(&mut client, mount, &path)?;
                client.call_function(json!(["unlink", mounts[1 - mount].path().join(&path)]))?;
                let contents: String = files.remove(&path).unwrap_or_default();
                if let Some((descriptor, contents)) = unlinked_file.replace((descriptor, contents))
                {
                    client.check_contents(&descriptor, "an unlinked file", &contents)?;
                    client.call_function(json!(["close", descriptor]))?;
                }
            }
        }
        step_count += 1;
        sleep_below(20, &mut random).await;
    }

    for id in list_objects(data_directory.path()) {
        if is_freed(&load.clients[0], id).await {
            wait_until("a mount deletes the object of a freed file", || {
                !list_objects(data_directory.path()).contains(&id)
            });
        }
    }
    Ok(step_count)
}
