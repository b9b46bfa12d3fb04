//! The files of a run that stay on its agents, and how later commands reach them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use flushline_agent::{Deployment, Inventory, Request};
use flushline_checker::{CheckReport, Config};
use flushline_disk::{CrashSummary, get_crash_path, list_crash_files};
use flushline_history::{ClockMap, RunDirectory};
use flushline_protocol::Timestamp;
use flushline_transport::ClusterDirectory;
use serde::{Deserialize, Serialize};

use super::download::Listing;
use super::{AgentCheck, RunSecrets, Testbed};
use crate::message::{FileGroup, FinishReplays, ListFiles, ReplayCrashes};

const FORMAT_VERSION: u32 = 1;

/// The content of `remote.json`, which exists only if files have stayed on the agents.
#[derive(Serialize, Deserialize)]
struct Manifest {
    format_version: u32,
    inventory: PathBuf,
    has_history: bool,
    has_crashes: bool,
    load_process_count: u32,
    start_time: Timestamp,
    /// By agent.
    clocks: Vec<ClockMap>,
}

impl Manifest {
    fn get_path(directory: &RunDirectory) -> PathBuf {
        directory.path().join("remote.json")
    }

    fn write_file(&self, directory: &RunDirectory) -> anyhow::Result<()> {
        let (path, bytes) = (Self::get_path(directory), serde_json::to_vec(self)?);
        Ok(flushline_device::replace_file(&path, |file| std::io::Write::write_all(file, &bytes))?)
    }
}

/// An interrupted download may have left one of `records` without the files on which it builds.
fn has_crash_files(records: impl IntoIterator<Item = PathBuf>) -> bool {
    list_crash_files(records).is_ok_and(|files| files.iter().all(|it| it.exists()))
}

impl Testbed {
    /// Waits until each machine has replayed the crashes of this run.
    pub fn finish_replays(&self) -> Vec<Result<CrashSummary, String>> {
        self.collect_replays(FinishReplays {})
    }

    /// An agent that fails adds one error.
    fn collect_replays(
        &self,
        request: impl Request<Reply = Vec<Result<CrashSummary, String>>>,
    ) -> Vec<Result<CrashSummary, String>> {
        let replies = self.call_each(request).into_iter();
        replies
            .flat_map(|reply| reply.unwrap_or_else(|error| vec![Err(error.to_string())]))
            .collect()
    }

    /// Downloads the logs and the recorded inputs of a stopped run. Its history, and its crash
    /// records with their base images, each follow if they take at most `max_bytes`. If a file that
    /// one of `crashes` needs does not arrive, later commands look for it on the agents.
    pub fn collect_files(
        &self,
        inventory_path: &Path,
        load_process_count: u32,
        crashes: &[CrashSummary],
        max_bytes: u64,
    ) -> anyhow::Result<()> {
        use FileGroup::{Crashes, History, Images, Inputs, Logs};
        let exceeds_limit = |groups: &[FileGroup]| {
            let files = groups.iter().flat_map(|&group| self.list_files(group).into_values());
            files.map(|(_, byte_count)| byte_count).sum::<u64>() > max_bytes
        };
        let (has_history, has_crashes) =
            (exceeds_limit(&[History]), exceeds_limit(&[Crashes, Images]));
        let write_manifest = |has_crashes| {
            let clocks = self.clocks.lock();
            let manifest = Manifest {
                format_version: FORMAT_VERSION,
                inventory: std::path::absolute(inventory_path)?,
                has_history,
                has_crashes,
                load_process_count,
                start_time: clocks.start,
                clocks: clocks.estimates.iter().map(|estimate| estimate.map.clone()).collect(),
            };
            manifest.write_file(&self.directory)
        };
        if has_history || has_crashes {
            write_manifest(has_crashes)?;
        }
        let mut result =
            self.download_history(self.list_checking_agents().filter(|_| !has_history), true);
        for group in
            [Logs, Inputs].into_iter().chain([Crashes, Images].into_iter().filter(|_| !has_crashes))
        {
            result = result.and(self.download_files(group, self.list_files(group)));
        }
        let crash_directory = self.directory.crash_directory();
        if !has_crash_files(crashes.iter().map(|crash| get_crash_path(&crash_directory, crash.id)))
        {
            result = result.and(write_manifest(true));
        }
        result
    }
}

/// A finished run whose agents serve its files until this is dropped.
pub struct RemoteRun {
    testbed: Arc<Testbed>,
    manifest: Manifest,
}

impl RemoteRun {
    /// Returns `None` if `directory` has its whole history.
    pub fn open_history(directory: &RunDirectory) -> anyhow::Result<Option<Self>> {
        Self::open(directory, |manifest| manifest.has_history)
    }

    /// Returns `None` if the run has downloaded its crash records.
    pub fn open_crashes(directory: &RunDirectory) -> anyhow::Result<Option<Self>> {
        Self::open(directory, |manifest| manifest.has_crashes)
    }

    fn open(
        directory: &RunDirectory,
        is_remote: fn(&Manifest) -> bool,
    ) -> anyhow::Result<Option<Self>> {
        let path = Manifest::get_path(directory);
        let open_run = || {
            let manifest: Manifest = serde_json::from_slice(&std::fs::read(&path)?)?;
            ensure!(
                manifest.format_version == FORMAT_VERSION,
                "`format_version` must be {FORMAT_VERSION}"
            );
            if !is_remote(&manifest) {
                return Ok(None);
            }
            flushline_transport::raise_descriptor_limit();
            let secrets = RunSecrets(ClusterDirectory::new(directory.path()));
            let deployment =
                Deployment::reopen(&secrets.0, &Inventory::read_file(&manifest.inventory)?)?;
            let mut testbed =
                Testbed { secrets: Some(secrets).into(), ..Testbed::new(deployment)? };
            let clocks = testbed.clocks.get_mut();
            ensure!(
                manifest.clocks.len() == clocks.estimates.len(),
                "`clocks` must have one item per agent"
            );
            clocks.start = manifest.start_time;
            clocks
                .estimates
                .iter_mut()
                .zip(&manifest.clocks)
                .for_each(|(it, map)| it.map = map.clone());
            Ok(Some(Self { testbed: testbed.into(), manifest }))
        };
        let run = if path.exists() { open_run() } else { Ok(None) };
        run.with_context(|| {
            format!("cannot reach the files that {} locates on the agents", path.display())
        })
    }

    /// A history that cannot be read, as on a lost agent, gives a report with a gap.
    pub fn check_history(&self, config: Config, min_record_count: u64) -> CheckReport {
        let (load_process_count, has_stopped) =
            (self.manifest.load_process_count, Arc::new(true.into()));
        let check = AgentCheck {
            config,
            load_process_count,
            min_record_count,
            has_stopped,
            is_interrupted: Arc::default(),
        };
        self.testbed.check_on_agents(&check, drop)
    }

    pub fn download_history(mut self) -> anyhow::Result<()> {
        self.testbed.download_history(self.testbed.list_checking_agents(), false)?;
        self.manifest.has_history = false;
        self.manifest.write_file(&self.testbed.directory)
    }

    /// Rebuilds every crash image on the machine that recorded it. An agent that fails adds one error.
    pub fn replay_crashes(&self) -> Vec<Result<CrashSummary, String>> {
        self.testbed.collect_replays(ReplayCrashes {})
    }

    /// Returns why each agent that takes no part is unavailable.
    pub fn describe_absent_agents(&self) -> Vec<String> {
        self.testbed.absent_agents().values().map(ToString::to_string).collect()
    }

    /// Downloads what the crashes `ids` need, unless `directory` has them: the records and the base
    /// images of their machines.
    pub fn download_crashes(
        directory: &RunDirectory,
        ids: impl IntoIterator<Item = u64>,
    ) -> anyhow::Result<()> {
        let crash_directory = directory.crash_directory();
        let paths: BTreeSet<_> =
            ids.into_iter().map(|id| get_crash_path(&crash_directory, id)).collect();
        if has_crash_files(paths.clone()) {
            return Ok(());
        }
        let Some(Self { testbed, .. }) = Self::open_crashes(directory)? else { return Ok(()) };
        let mut records = testbed.list_files(FileGroup::Crashes);
        records.retain(|name, _| paths.contains(&crash_directory.join(name)));
        if let Some(error) = testbed.absent_agents().values().next() {
            ensure!(
                records.len() == paths.len(),
                "a crash record may be on an unavailable agent: {error}"
            );
        }
        let agents: BTreeSet<_> = records.into_values().map(|(agent, _)| agent).collect();
        for group in [FileGroup::Images, FileGroup::Crashes] {
            let mut files = Listing::new();
            for &agent in &agents {
                let listed = testbed.call_agent(agent, ListFiles { group })?.into_iter();
                files.extend(listed.map(|(name, byte_count)| (name, (agent, byte_count))));
            }
            testbed.download_files(group, files)?;
        }
        Ok(())
    }
}
