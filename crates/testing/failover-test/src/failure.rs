//! Records a violation with the disks that show it, and boots the service on them again.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flushline_crash_test::InvalidTest;
use flushline_disk::{Crash, Image};
use flushline_faults::Promise;
use flushline_history::RunDirectory;

use crate::client::split_keys;
use crate::cluster::Cluster;
use crate::disk::Attachment;
use crate::registers::RegisterResult;
use crate::report::{FORMAT_VERSION, Inconclusive, LostFile, RecordedImage, Violation};
use crate::run::{Run, get_cluster_directory, write_file};
use crate::{FailoverReport, TestConfig, TestOptions};

const KEYS_FILE_NAME: &str = "acknowledged.txt";
const EARLY_REGISTER_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_FULL_PERCENT: u32 = 90;
const FILE_LISTING_TIMEOUT_S: u64 = 60;

pub struct PowerLossRecord {
    pub nodes: Vec<CrashedNode>,
    /// The keys that were acknowledged before the power returned.
    pub key_count: usize,
}

pub struct CrashedNode {
    pub index: usize,
    pub crash: Crash,
    pub attachment: Attachment,
}

fn get_image_path(cluster_directory: &Path, node_index: usize) -> PathBuf {
    cluster_directory.join(format!("node{node_index}.image"))
}

impl Cluster<'_> {
    pub fn has_register_violation(&self) -> bool {
        let result = self.client.registers.check_registers(Instant::now() + EARLY_REGISTER_TIMEOUT);
        matches!(result, RegisterResult::Violated { .. })
    }

    /// Ends the cluster after its faults. Returns the error of `result` unless it is a violation.
    pub fn record_result(mut self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        let is_complete = result.is_ok();
        let result = result.or_else(|error| match error.downcast() {
            Ok(Inconclusive(gap)) => {
                self.run.report.lock().gaps.push(gap);
                Ok(())
            }
            Err(error) => self.record_violation(error.downcast()?),
        });
        if let Some((path, node)) = self.outside_files.take().and_then(|files| files.surviving_file)
        {
            self.run.report.lock().gaps.push(format!(
                "node {node} wrote {path:?}, which was read after its power loss, but is outside its \
                 simulated disk; keep all state in the working directory of nodes.start, or in /run"
            ));
        }
        let (run, index, path) = (self.run, self.index, self.directory.join("registers.jsonl"));
        let (history, deadline) = (
            std::mem::take(&mut self.client.registers),
            Instant::now() + run.config.schedule.get_recovery_timeout(),
        );
        drop(self);
        if history.text.is_empty() {
            return result;
        }
        write_file(&path, &history.text)?;
        let deadline = if is_complete { deadline } else { Instant::now() + EARLY_REGISTER_TIMEOUT };
        match history.check_registers(deadline) {
            RegisterResult::Linearizable => match history.find_missing_functions().filter(|_| is_complete) {
                Some(names) => run.report.lock().gaps.push(format!(
                    "client.registers printed no successful {names} in cluster {index}, so its history proves nothing"
                )),
                None => run.report.lock().register_operation_count += history.completed_count,
            },
            RegisterResult::TimedOut { key } => run.report.lock().gaps.push(format!(
                "the search for a linearization of the register {key} timed out; write distinct values, and use fewer clients for one key"
            )),
            RegisterResult::Violated { key, line_number } => {
                let message = format!("the register {key} is not linearizable from line {line_number} of {} on, which is {}", path.display(), history.get_line(line_number));
                run.save_violation(&Violation { cluster: index, ..Violation::new(Promise::Linearizability, message) })?;
            }
        }
        result
    }

    /// Saves the report after each step, because an interruption may end the next one.
    fn record_violation(&mut self, mut violation: Violation) -> anyhow::Result<()> {
        violation.cluster = self.index;
        self.run.save_violation(&violation)?;
        let (images, key_count) = self.select_images(&violation);
        let keys =
            Vec::from_iter(self.client.keys[..key_count].iter().flat_map(|key| [key, &b"\n"[..]]));
        write_file(&self.directory.join(KEYS_FILE_NAME), &keys.concat())?;
        for (index, (image, crash_id)) in images.iter().cloned().enumerate() {
            image.save(&get_image_path(&self.directory, index))?;
            violation
                .images
                .push(RecordedImage { image_digest: image.compute_digest()?, crash_id });
        }
        self.run.save_violation(&violation)?;
        (self.run.options.report_progress)("listing the files that lost writes");
        for node in self.power_losses.iter().flat_map(|record| &record.nodes) {
            violation.lost_files.extend(self.list_lost_files(node)?);
        }
        for (index, (image, _)) in images.into_iter().enumerate() {
            let usage = self.sandbox.capture_output(
                "df --output=pcent . | tr -cd 0-9",
                &[image],
                FILE_LISTING_TIMEOUT_S,
            )?;
            if usage.parse().is_ok_and(|percent: u32| percent >= MIN_FULL_PERCENT) {
                violation.message += &format!(
                    "\nthe file system of node {index} is {usage}% full, which may be the cause; raise nodes.size_mib"
                );
            }
        }
        self.run.save_violation(&violation)
    }

    /// Ends the nodes. Returns disks of one instant with their crash ids, and the number of keys that they
    /// must have. Those are the crash images only if all nodes lost power: the others have moved on.
    fn select_images(&mut self, violation: &Violation) -> (Vec<(Image, Option<u64>)>, usize) {
        self.power.cut_power(self.list_nodes());
        let final_images = Vec::from_iter(self.nodes.iter_mut().map(|node| {
            let attachment = node.boot.take().map(|boot| boot.attachment.clone());
            let image = attachment.and_then(|attachment| attachment.get_detached_image());
            (image.unwrap_or_else(|| node.disk.get_durable_image()), None)
        }));
        let explains_violation = |record: &&PowerLossRecord| {
            let mut earlier_keys = self.client.keys[..record.key_count].iter();
            let is_earlier = |lost_key: &String| {
                earlier_keys.any(|key| String::from_utf8_lossy(key) == **lost_key)
            };
            record.nodes.len() == self.nodes.len()
                && violation.lost_keys.first().is_none_or(is_earlier)
        };
        let Some(record) = self.power_losses.last().filter(explains_violation) else {
            return (final_images, self.client.keys.len());
        };
        let crashes =
            record.nodes.iter().map(|node| (node.crash.image.clone(), Some(node.crash.summary.id)));
        (crashes.collect(), record.key_count)
    }

    fn list_lost_files(&self, node: &CrashedNode) -> anyhow::Result<Vec<LostFile>> {
        let written_image =
            node.attachment.get_detached_image().context("the node is still attached")?;
        let (before, after) =
            (self.list_files(written_image)?, self.list_files(node.crash.image.clone())?);
        let paths = BTreeSet::from_iter(before.keys().chain(after.keys()));
        let changed_paths = paths.into_iter().filter(|&path| before.get(path) != after.get(path));
        Ok(Vec::from_iter(changed_paths.map(|path| {
            let [length_before, length_after] =
                [&before, &after].map(|files| files.get(path).map(|(length, _)| *length));
            LostFile {
                crash_id: node.crash.summary.id,
                node: node.index,
                path: path.clone(),
                length_before,
                length_after,
            }
        })))
    }

    /// Returns the length and the checksum of each regular file.
    fn list_files(&self, image: Image) -> anyhow::Result<BTreeMap<String, (u64, String)>> {
        let command = r"find . -type f -printf '%P\0' -exec cksum {} \; -printf '\0'";
        let output = self.sandbox.capture_output(command, &[image], FILE_LISTING_TIMEOUT_S)?;
        let fields = Vec::from_iter(output.split('\0'));
        let files = fields.as_chunks().0.iter().filter_map(|[path, line]| {
            let mut words = line.split(' ');
            let (checksum, length) = (words.next()?, words.next()?.parse().ok()?);
            Some((path.to_string(), (length, checksum.into())))
        });
        Ok(files.collect())
    }
}

struct RecordedFailure {
    violation: Violation,
    images: Vec<Image>,
    keys: Vec<Vec<u8>>,
}

fn read_failure(directory: &RunDirectory) -> anyhow::Result<RecordedFailure> {
    let report: FailoverReport =
        serde_json::from_slice(&fs::read(directory.report_path()).context("report.json")?)
            .context("it is not the output of a failover test")?;
    let version = report.failover_test_version;
    ensure!(
        version == FORMAT_VERSION,
        "the report has version {version}; this build reads {FORMAT_VERSION}"
    );
    let violation = report.violations.into_iter().find(|violation| !violation.images.is_empty());
    let violation = violation.context("the report has no violation with disk images")?;
    let cluster_directory = get_cluster_directory(directory, violation.cluster);
    let images = violation.images.iter().enumerate().map(|(index, recorded)| {
        let image = Image::load(&get_image_path(&cluster_directory, index))?;
        ensure!(
            image.compute_digest()? == recorded.image_digest,
            "the image of node {index} differs from the report"
        );
        Ok(image)
    });
    let images = images.collect::<anyhow::Result<_>>()?;
    let keys = fs::read(cluster_directory.join(KEYS_FILE_NAME)).context(KEYS_FILE_NAME)?;
    Ok(RecordedFailure { violation, images, keys: split_keys(&keys).map(Vec::from).collect() })
}

/// Boots the service on the disks of the violation in `recorded`, with its logs in `directory`, and reads
/// the keys. Returns the description of the failure, if it fails again. `config` must be runnable.
pub fn replay_failure(
    config: &TestConfig,
    options: &TestOptions,
    recorded: &RunDirectory,
    directory: &RunDirectory,
) -> anyhow::Result<Option<String>> {
    let RecordedFailure { violation, images, keys } = read_failure(recorded).map_err(|error| {
        InvalidTest(format!("--replay {}: {error:#}", recorded.path().display()))
    })?;
    let (image_count, node_count) = (images.len(), config.nodes.count);
    ensure!(
        image_count == node_count,
        InvalidTest(format!(
            "nodes.count: the failure has {image_count} nodes, and the test {node_count}"
        ))
    );
    let run = Run::new(config, options, directory);
    let sandbox = run.create_sandbox()?;
    let mut cluster = Cluster::new(&run, &sandbox, violation.cluster, options.seed, images)?;
    cluster.client.keys = keys;
    cluster.power_on(cluster.list_nodes())?;
    let result = cluster.wait_until_ready().and_then(|()| cluster.check_keys());
    let Err(error) = result else { return Ok(None) };
    let Violation { promise, message, lost_keys, .. } = error.downcast()?;
    let mut description = format!("{promise}: {message}");
    if !violation.lost_keys.is_empty() {
        let lost_keys = HashSet::<String>::from_iter(lost_keys);
        let count = violation.lost_keys.iter().filter(|key| lost_keys.contains(*key)).count();
        description += &format!(
            "\n{count} of the {} keys that the test lost are missing again",
            violation.lost_keys.len()
        );
    }
    Ok(Some(description))
}
