//! The commands that show the load of each job, and limit it.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use flushline_client::{Client, Credentials, InodeId, JobTag};
use flushline_operator::{LoadReport, Operator};
use flushline_protocol::MAX_PAGE_ENTRIES;

use super::status::format_table;
use crate::commands::client_options::{block_on, parse_seconds};

/// The table has this many jobs, each with up to `MAX_SHOWN_TARGETS` rows.
const MAX_SHOWN_JOBS: usize = 20;
const MAX_SHOWN_TARGETS: usize = 3;
/// For all paths together. A directory whose path takes longer keeps only its id.
const PATH_TIMEOUT: Duration = Duration::from_secs(2);
/// A directory stores no name of its own, so its parent is searched, but only this far.
const MAX_SEARCHED_PAGES: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show which jobs load which shards and directories, the busiest first
    Top {
        #[arg(long)]
        json: bool,
        /// How long to sample the leaders
        #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_seconds)]
        duration: Duration,
    },
    /// Limit the rate of a job on each shard, until `unlimit-job`
    LimitJob {
        #[command(flatten)]
        job: JobArgument,
        /// How many of its requests each shard executes per second
        #[arg(value_name = "OPERATIONS_PER_S")]
        operations_per_s: NonZeroU32,
    },
    /// Remove the limit of a job
    UnlimitJob(JobArgument),
    /// List the jobs that have a limit
    JobLimits {
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub struct JobArgument {
    /// The job as `cluster top` names it: its tag, or uid:N
    #[arg(value_parser = parse_job)]
    job: JobTag,
}

fn parse_job(text: &str) -> Result<JobTag, String> {
    match JobTag::new(text) {
        Ok(job) if job.is_empty() => Err("expected a job's tag, or uid:N".into()),
        result => result.map_err(|error| error.to_string()),
    }
}

impl Command {
    /// Returns the message for the user.
    pub fn execute(self, operator: &Operator) -> anyhow::Result<String> {
        Ok(match self {
            Self::Top { json, duration } => {
                let mut report = LoadReport::collect(operator.deployment, duration)?;
                match Client::connect(operator.deployment.directory().path()) {
                    Ok(client) => add_paths(&client, &mut report)?,
                    Err(error) => eprintln!("cannot resolve the paths of directories: {error}"),
                }
                if json { serde_json::to_string_pretty(&report)? } else { format_report(&report) }
            }
            Self::LimitJob { job: JobArgument { job }, operations_per_s } => {
                operator.set_job_limit(&job, Some(operations_per_s))?;
                format!("job {job} is limited to {operations_per_s} operations/s on each shard")
            }
            Self::UnlimitJob(JobArgument { job }) => match operator.set_job_limit(&job, None)? {
                true => format!("job {job} is no longer limited"),
                false => format!("job {job} had no limit"),
            },
            Self::JobLimits { json } => {
                let state = operator.deployment.refresh_state_and_reconnect()?;
                let limits = &state.job_limits.limits;
                let rows =
                    limits.iter().map(|it| [it.job.to_string(), it.operations_per_s.to_string()]);
                match json {
                    true => serde_json::to_string_pretty(&serde_json::json!({ "limits": limits }))?,
                    false => format_table(["JOB", "OPERATIONS/S"], rows).join("\n"),
                }
            }
        })
    }
}

fn add_paths(client: &Client, report: &mut LoadReport) -> anyhow::Result<()> {
    let client = client.with_caller(Credentials::default()).with_job(JobTag::new("cluster-top")?);
    let mut paths = BTreeMap::from([(InodeId::ROOT, Some(String::new()))]);
    let jobs = report.jobs.iter_mut().take(MAX_SHOWN_JOBS);
    let mut targets = Vec::from_iter(jobs.flat_map(|job| job.targets.iter_mut().enumerate()));
    targets.sort_by_key(|(index, _)| *index);
    let resolve_targets = async {
        for (_, target) in targets {
            let Some(directory) = target.directory else { continue };
            let path = find_path(&client, directory, &mut paths).await;
            target.path = path.map(|path| if path.is_empty() { "/".into() } else { path });
        }
    };
    block_on(async {
        _ = tokio::time::timeout(PATH_TIMEOUT, resolve_targets).await;
        Ok(())
    })
}

/// `paths` has the results for earlier directories and their ancestors.
async fn find_path(
    client: &Client,
    mut directory: InodeId,
    paths: &mut BTreeMap<InodeId, Option<String>>,
) -> Option<String> {
    let mut descendants = Vec::new();
    while !paths.contains_key(&directory) {
        paths.insert(directory, None);
        descendants.push(directory);
        directory = client.lookup_parent(directory).await.ok()?;
    }
    for child in descendants.into_iter().rev() {
        let parent_path = paths[&directory].clone()?;
        let path = format!("{parent_path}/{}", find_name(client, directory, child).await?);
        paths.insert(child, Some(path));
        directory = child;
    }
    paths[&directory].clone()
}

async fn find_name(client: &Client, parent: InodeId, child: InodeId) -> Option<String> {
    let mut after = None;
    for _ in 0..MAX_SEARCHED_PAGES {
        let mut page = client.readdir(parent, after, MAX_PAGE_ENTRIES).await.ok()?;
        if let Some(entry) = page.entries.iter().find(|entry| entry.child.id == child) {
            return Some(String::from_utf8_lossy(entry.name.as_bytes()).into_owned());
        }
        after = Some(page.entries.pop().filter(|_| !page.is_last)?.name);
    }
    None
}

fn format_report(report: &LoadReport) -> String {
    let rows = report.jobs.iter().take(MAX_SHOWN_JOBS).flat_map(|job| {
        let mut summary = Some([
            job.job.to_string(),
            job.uid.to_string(),
            format!("{:.0}", job.operations_per_s),
            job.max_operations_per_s.map_or("-".into(), |limit| limit.to_string()),
            format!("{:.0}", job.queue_delay_ms),
        ]);
        job.targets.iter().take(MAX_SHOWN_TARGETS).map(move |target| {
            let [name, uid, rate, limit, delay] = summary.take().unwrap_or_default();
            let directory = match (&target.path, target.directory) {
                (Some(path), _) => path.escape_debug().to_string(),
                (None, Some(id)) => format!("inode {id}"),
                (None, None) => "-".into(),
            };
            let share = format!("{:.0}%", 100.0 * target.operations_per_s / job.operations_per_s);
            let (shard, operation) = (target.shard.to_string(), target.operation.to_string());
            [name, uid, rate, limit, delay, share, shard, operation, directory]
        })
    });
    let headings =
        ["JOB", "UID", "OPS/S", "LIMIT", "QUEUE_MS", "SHARE", "SHARD", "OPERATION", "DIRECTORY"];
    let mut lines = format_table(headings, rows);
    if report.jobs.len() > MAX_SHOWN_JOBS {
        lines.push(format!("{} more jobs; --json lists all", report.jobs.len() - MAX_SHOWN_JOBS));
    }
    for shard in &report.unsampled_shards {
        lines.push(format!("shard {shard} has no leader that answers"));
    }
    lines.join("\n")
}
