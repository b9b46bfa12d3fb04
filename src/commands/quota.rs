//! `quota`: sets, shows and removes the quotas of users, groups and projects.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use flushline_client::{
    Client, Errno, Error, Failure, FileKind, FinalSymlink, InodeId, QuotaAmount, QuotaId,
    QuotaLimits, QuotaStatus,
};
use flushline_protocol::{MAX_DIRECTORY_DEPTH, MAX_QUOTA_COUNT};
use serde::{Serialize, Serializer};

use super::client_options::{ClientOptions, block_on};
use super::cluster::format_table;
use super::fs::{encode_bytes, escape_bytes};
use crate::exit::{Exit, reject_input};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A longer wait is explained on stderr.
const NOTICE_DELAY: Duration = Duration::from_secs(5);
const UNITS: [&str; 6] = ["KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

const EXAMPLES: &str = "\
Examples:
  flushline quota set --user 1000 --inodes 1000000 --bytes 10TiB
  flushline quota set --project /lab/ocean --bytes 500GiB
  flushline quota show
  flushline quota remove --user 1000";

/// Limit the inodes and bytes of a user, a group or a project's tree
///
/// A call that would exceed a limit fails with EDQUOT, also for root. Bytes are the sizes of regular files. Only root may
/// change a quota.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    options: ClientOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set limits, and wait until every shard enforces them
    ///
    /// Existing files count. A limit that is not given keeps its value. Renames and links between a project and the rest of
    /// the namespace fail with EXDEV.
    #[command(mut_group("Subject", |group| group.required(true)))]
    Set {
        #[command(flatten)]
        subject: Subject,
        /// The most inodes, or `unlimited`
        #[arg(long, value_name = "N", value_parser = parse_inode_limit)]
        inodes: Option<Limit>,
        /// The most bytes, with an optional unit from KiB to EiB, or `unlimited`
        #[arg(long, value_name = "N", value_parser = parse_byte_limit)]
        bytes: Option<Limit>,
    },
    /// Remove a quota; a project's files return to the project around it, if any
    #[command(mut_group("Subject", |group| group.required(true)))]
    Remove {
        #[command(flatten)]
        subject: Subject,
    },
    /// Print the usage and the limits of all quotas, or of one user, group or project
    Show {
        #[command(flatten)]
        subject: Subject,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct Subject {
    /// The files that this user owns
    #[arg(long, value_name = "UID")]
    user: Option<u32>,
    /// The files of this group
    #[arg(long, value_name = "GID")]
    group: Option<u32>,
    /// This directory and all below it
    #[arg(long, value_name = "PATH")]
    project: Option<PathBuf>,
    /// The project with this id, whose directory may have been removed
    #[arg(long, value_name = "ID")]
    project_id: Option<u64>,
}

/// `None` is unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Limit(Option<u64>);

fn parse_inode_limit(text: &str) -> Result<Limit, &'static str> {
    match text {
        "unlimited" => Ok(Limit(None)),
        _ => {
            Ok(Limit(Some(text.parse().or(Err("expected an integer below 2^64, or `unlimited`"))?)))
        }
    }
}

fn parse_byte_limit(text: &str) -> Result<Limit, &'static str> {
    let message =
        "expected an integer with an optional unit from KiB to EiB, below 16 EiB, or `unlimited`";
    let mut units = UNITS.iter().zip(1..);
    match units.find_map(|(unit, exponent)| Some((text.strip_suffix(unit)?, exponent))) {
        None => parse_inode_limit(text).or(Err(message)),
        Some((number, exponent)) => {
            let bytes =
                number.parse::<u64>().ok().and_then(|it| it.checked_mul(1 << (10 * exponent)));
            Ok(Limit(Some(bytes.ok_or(message)?)))
        }
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let client = self.options.connect_client()?;
        let Err(error) = block_on(self.command.run(&client)) else { return Ok(Exit::Success) };
        if error.downcast_ref::<Error>().is_none() {
            return Err(error);
        }
        eprintln!("error: {error:#}");
        Ok(Exit::Failure)
    }
}

/// Adds to the errors in `hints` what they mean for this step.
fn explain_error(error: Error, hints: &[(Errno, &str)]) -> anyhow::Error {
    let permission = [(Errno::EPERM, "only root may change a quota")];
    let mut hints = hints.iter().chain(&permission);
    match hints.find(|(errno, _)| matches!(error, Error::Errno(actual) if actual == *errno)) {
        Some((_, hint)) => anyhow::Error::from(error).context(hint.to_string()),
        None => error.into(),
    }
}

impl Subject {
    async fn resolve_quota(&self, client: &Client) -> anyhow::Result<Option<QuotaId>> {
        let Some(path) = &self.project else {
            let project = self.project_id.map(InodeId).map(QuotaId::Project);
            return Ok(self.user.map(QuotaId::User).or(self.group.map(QuotaId::Group)).or(project));
        };
        let child = client.resolve_path(path, FinalSymlink::Follow).await.and_then(|child| {
            (child.kind == FileKind::Directory).then_some(child).ok_or(Errno::ENOTDIR.into())
        });
        let child = anyhow::Context::with_context(child, || path.display().to_string())?;
        Ok(Some(QuotaId::Project(child.id)))
    }

    /// Returns the quota, with the directory of a project that is given by its path.
    async fn resolve_required(
        &self,
        client: &Client,
    ) -> anyhow::Result<(QuotaId, Option<InodeId>)> {
        match self.resolve_quota(client).await? {
            Some(quota @ QuotaId::Project(id)) if self.project.is_some() => Ok((quota, Some(id))),
            Some(quota) => Ok((quota, None)),
            None => Err(reject_input("pass --user, --group, --project or --project-id")),
        }
    }
}

const ASSIGNMENT_HINTS: [(Errno, &str); 2] = [
    (
        Errno::EDQUOT,
        "the files exceed the quota of their new project; raise that and repeat this command",
    ),
    (Errno::ENOSPC, "a shard is full; free some space and repeat this command"),
];

impl Command {
    async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Set { subject, inodes, bytes } => {
                let (quota, directory) = subject.resolve_required(client).await?;
                let old = client.get_quota(quota).await?.and_then(|status| status.limits);
                let assign_tree = async |id| {
                    let result = client.assign_project(id, directory).await;
                    result.map_err(|error| explain_error(error, &ASSIGNMENT_HINTS))
                };
                // A new quota follows the assignment, so that its limits may be below the tree's usage.
                if let Some(id) = directory.filter(|_| old.is_none()) {
                    assign_tree(id).await?;
                }
                let old = old.unwrap_or_default();
                let limits = QuotaLimits {
                    inodes: inodes.map_or(old.inodes, |limit| limit.0),
                    bytes: bytes.map_or(old.bytes, |limit| limit.0),
                };
                let hint = format!("the cluster has {MAX_QUOTA_COUNT} quotas already");
                let result = client.set_quota(quota, limits).await;
                result.map_err(|error| explain_error(error, &[(Errno::ENOSPC, &hint)]))?;
                wait_for_shards(client, quota).await?;
                // The old limits may have refused an earlier assignment.
                if let Some(id) = directory
                    && !client.is_project_assigned(id).await?
                {
                    assign_tree(id).await?;
                }
                Ok(())
            }
            Self::Remove { subject } => {
                let (quota, _) = subject.resolve_required(client).await?;
                // The quota is removed last, so a command that was interrupted can be repeated.
                let mut is_changed = false;
                if let QuotaId::Project(id) = quota
                    && is_directory(client, id).await?
                    && (client.get_quota(quota).await?.is_some()
                        || client.get_project(id).await? == Some(id))
                {
                    let result = client.release_project(id).await;
                    is_changed =
                        result.map_err(|error| explain_error(error, &ASSIGNMENT_HINTS))? > 0;
                }
                match client.remove_quota(quota).await {
                    Err(Error::Errno(Errno::ENOENT)) if is_changed => {}
                    result => result.map_err(|error| {
                        explain_error(error, &[(Errno::ENOENT, &format!("{quota} has no quota"))])
                    })?,
                }
                wait_for_shards(client, quota).await
            }
            Self::Show { subject, json } => {
                print_quotas(client, subject.resolve_quota(client).await?, json).await
            }
        }
    }
}

/// The id of a project can be any number, and its directory may have been removed.
async fn is_directory(client: &Client, id: InodeId) -> Result<bool, Error> {
    match client.getattr(id).await {
        Ok(attributes) => Ok(attributes.kind == FileKind::Directory && attributes.link_count > 0),
        Err(Error::Errno(Errno::ENOENT | Errno::EINVAL) | Error::Failed(Failure::NoSuchShard)) => {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}

/// Returns once `quota` is enforced or gone. Counting a large shard takes longer than any timeout of a call.
async fn wait_for_shards(client: &Client, quota: QuotaId) -> anyhow::Result<()> {
    let mut notice_time = Some(Instant::now() + NOTICE_DELAY);
    while client.get_quota(quota).await?.is_some_and(|status| !status.is_enforced) {
        if notice_time.take_if(|time| *time <= Instant::now()).is_some() {
            eprintln!(
                "waiting for a shard that counts its inodes or is down; the change is saved, and completes without this command"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

#[derive(Serialize)]
struct Row {
    kind: &'static str,
    /// Decimal.
    id: String,
    /// Of a project whose directory the caller can find.
    #[serde(serialize_with = "serialize_path")]
    path: Option<Vec<u8>>,
    inodes: Option<u128>,
    max_inodes: Option<u64>,
    bytes: Option<u128>,
    max_bytes: Option<u64>,
    state: &'static str,
}

async fn print_quotas(
    client: &Client,
    quota: Option<QuotaId>,
    is_json: bool,
) -> anyhow::Result<()> {
    let statuses = match quota {
        Some(quota) => vec![(quota, client.get_quota(quota).await?)],
        None => client.list_quotas().await?.into_iter().map(|it| (it.quota, Some(it))).collect(),
    };
    let usages = client.get_quota_usage(&Vec::from_iter(statuses.iter().map(|it| it.0))).await?;
    let mut rows = Vec::new();
    for (index, (quota, status)) in statuses.into_iter().enumerate() {
        rows.push(build_row(client, quota, status, usages.as_ref().map(|all| all[index])).await);
    }
    if is_json {
        println!("{{\"quotas\":{}}}", serde_json::to_string(&rows)?);
        return Ok(());
    }
    let format_cell = |number: Option<u128>| number.map_or("-".into(), |number| number.to_string());
    let cells = rows.into_iter().map(|row| {
        [
            row.kind.into(),
            row.path.map_or(row.id, |path| escape_bytes(&path)),
            format_cell(row.inodes),
            format_cell(row.max_inodes.map(u128::from)),
            format_cell(row.bytes),
            format_cell(row.max_bytes.map(u128::from)),
            row.state.into(),
        ]
    });
    let headings = ["KIND", "ID", "INODES", "MAX_INODES", "BYTES", "MAX_BYTES", "STATE"];
    println!("{}", format_table(headings, cells).join("\n"));
    Ok(())
}

async fn build_row(
    client: &Client,
    quota: QuotaId,
    status: Option<QuotaStatus>,
    usage: Option<QuotaAmount>,
) -> Row {
    let (kind, id, path) = match quota {
        QuotaId::User(uid) => ("user", uid.into(), None),
        QuotaId::Group(gid) => ("group", gid.into(), None),
        QuotaId::Project(id) => ("project", id.0, find_path(client, id).await),
    };
    let limits = status.and_then(|status| status.limits).unwrap_or_default();
    Row {
        kind,
        id: id.to_string(),
        path,
        inodes: usage.map(|usage| usage.inodes),
        max_inodes: limits.inodes,
        bytes: usage.map(|usage| usage.bytes),
        max_bytes: limits.bytes,
        state: match status {
            None => "no-quota",
            Some(QuotaStatus { limits: None, .. }) => "removing",
            Some(QuotaStatus { is_enforced: false, .. }) => "pending",
            Some(_) => "enforced",
        },
    }
}

/// Lists each ancestor of `directory`, since no record has a directory's own name.
async fn find_path(client: &Client, mut directory: InodeId) -> Option<Vec<u8>> {
    let mut names = Vec::new();
    while directory != InodeId::ROOT && names.len() < MAX_DIRECTORY_DEPTH {
        let parent = client.lookup_parent(directory).await.ok()?;
        let mut listing = client.list_directory(parent);
        names.push(loop {
            let mut entries = listing.read_page().await.ok()??.into_iter();
            if let Some(entry) = entries.find(|entry| entry.child.id == directory) {
                break entry.name.as_bytes().to_vec();
            }
        });
        directory = parent;
    }
    names.reverse();
    (directory == InodeId::ROOT).then(|| [&b"/"[..], &names.join(&b'/')].concat())
}

fn serialize_path<S: Serializer>(path: &Option<Vec<u8>>, serializer: S) -> Result<S::Ok, S::Error> {
    path.as_deref().map(encode_bytes).serialize(serializer)
}

#[test]
fn byte_limit_has_a_binary_unit_and_fits_in_64_bits() {
    for (text, expected) in
        [("0", Some(0)), ("3KiB", Some(3072)), ("15EiB", Some(15 << 60)), ("unlimited", None)]
    {
        assert_eq!(parse_byte_limit(text), Ok(Limit(expected)));
    }
    for text in ["16EiB", "-1", "1.5GiB", "1G", "KiB", "unlimitedKiB", ""] {
        assert!(parse_byte_limit(text).is_err(), "{text}");
    }
}
