//! `changelog`: the consumers of the changelog, and its records as JSON Lines.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use flushline_client::{
    ChangeKind, ChangelogCursor, ChangelogRecord, Client, Errno, Error, FileKind, FileTime,
    InodeId, InodeState, Name, ShardId,
};
use flushline_namespace::decode_import_count;
use flushline_protocol::{ClusterId, MAX_CONSUMER_COUNT};
use futures_util::future::try_join_all;
use serde::{Serialize, Serializer};
use serde_json::json;

use super::client_options::{ClientOptions, block_on};
use crate::exit::{Exit, reject_input};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

const EXAMPLES: &str = "\
Examples:
  flushline changelog register purge
  flushline changelog read purge > batch.jsonl
  flushline changelog ack purge \"$(tail -n 1 batch.jsonl | jq -r .cursor)\"";

/// Read every saved change of the namespace, from a cursor that the cluster stores
///
/// Only root may use the changelog.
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
    /// Keep all later changes for the consumer NAME; one that exists keeps its cursor
    Register { name: OsString },
    /// Remove the consumer NAME, and release the records that only it needs
    Unregister { name: OsString },
    /// Print the records after the cursor of NAME as JSON Lines, without moving that cursor
    Read {
        name: OsString,
        /// Exit after this many records
        #[arg(long, value_name = "COUNT")]
        limit: Option<u64>,
        /// Wait for further records instead of exiting
        #[arg(long)]
        follow: bool,
    },
    /// Move the cursor of NAME to just after the record that has CURSOR
    Ack { name: OsString, cursor: String },
    /// Print the consumers, and the space that each shard's records take, as JSON
    Status,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let consumer = self.command.parse_consumer()?;
        let (config, cluster) = self.options.load_cluster()?;
        let cluster_id = cluster.topology.cluster_id.unwrap_or_default();
        let client = Client::new(config, cluster)?;
        let Err(error) = block_on(self.command.run(&client, consumer.clone(), cluster_id)) else {
            return Ok(Exit::Success);
        };
        let name = consumer.map(|name| name.to_string()).unwrap_or_default();
        match error.downcast::<Error>()? {
            Error::Errno(Errno::ENOENT) => eprintln!(
                "error: ENOENT: the consumer {name} is not registered; see `flushline changelog register`"
            ),
            Error::Errno(Errno::EPERM) => {
                eprintln!("error: EPERM: only root may use the changelog")
            }
            Error::Errno(Errno::ENOSPC) => {
                eprintln!("error: ENOSPC: the cluster has {MAX_CONSUMER_COUNT} consumers already")
            }
            error => eprintln!("error: {error}"),
        }
        Ok(Exit::Failure)
    }
}

impl Command {
    fn parse_consumer(&self) -> anyhow::Result<Option<Name>> {
        let (Self::Register { name }
        | Self::Unregister { name }
        | Self::Read { name, .. }
        | Self::Ack { name, .. }) = self
        else {
            return Ok(None);
        };
        let message = "expected a NAME of 1 to 255 bytes without `/`, other than `.` and `..`";
        Name::new(name.as_bytes()).map(Some).or(Err(reject_input(format!("{name:?}: {message}"))))
    }

    async fn run(
        self,
        client: &Client,
        consumer: Option<Name>,
        cluster_id: ClusterId,
    ) -> anyhow::Result<()> {
        let Some(consumer) = consumer else { return print_status(client).await };
        match self {
            Self::Register { .. } => client.register_consumer(&consumer).await?,
            Self::Unregister { .. } => client.unregister_consumer(&consumer).await?,
            Self::Read { limit, follow, .. } => {
                print_records(client, consumer, cluster_id, limit, follow).await?
            }
            Self::Ack { cursor, .. } => {
                let message =
                    "expected the CURSOR of a record that `changelog read` printed on this cluster";
                let cursor = ChangelogCursor::parse_text(&cursor, cluster_id)
                    .ok_or_else(|| reject_input(format!("{cursor:?}: {message}")))?;
                client.acknowledge_changelog(&consumer, &cursor).await?
            }
            Self::Status => unreachable!("it names no consumer"),
        }
        Ok(())
    }
}

async fn print_status(client: &Client) -> anyhow::Result<()> {
    let shards = (0..client.fetch_shard_count().await?)
        .map(|shard| client.get_changelog_status(ShardId(shard)));
    let statuses = try_join_all(shards).await?;
    let consumers = statuses.iter().flat_map(|status| &status.consumers).map(|(name, _)| name);
    let consumers = BTreeSet::from_iter(consumers);
    let shards = statuses.iter().map(
        |status| json!({"retained_bytes": status.retained_bytes, "max_bytes": status.max_bytes}),
    );
    println!("{}", json!({"consumers": consumers, "shards": Vec::from_iter(shards)}));
    Ok(())
}

async fn print_records(
    client: &Client,
    consumer: Name,
    cluster_id: ClusterId,
    limit: Option<u64>,
    follows: bool,
) -> anyhow::Result<()> {
    let mut reader = client.open_changelog(consumer).await?;
    let mut output = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    let (mut remaining_count, mut line) = (limit.unwrap_or(u64::MAX), Vec::new());
    while remaining_count > 0 {
        let Some(record) = reader.read_record().await? else {
            if !follows {
                break;
            }
            output.flush()?;
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        };
        line.clear();
        let cursor = reader.cursor().format_text(cluster_id);
        serde_json::to_writer(&mut line, &RecordLine::new(&record, cursor))?;
        line.push(b'\n');
        output.write_all(&line)?;
        remaining_count -= 1;
    }
    Ok(output.flush()?)
}

#[derive(Serialize)]
struct RecordLine<'a> {
    cursor: String,
    op: ChangeKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<InodeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent: Option<InodeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<&'a Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    new_parent: Option<InodeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    new_name: Option<&'a Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaced: Option<InodeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    caller_uid: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_ns: Option<FileTime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    inode: Option<InodeFields<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    related: Vec<InodeFields<'a>>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    shards: &'a [ShardId],
}

impl<'a> RecordLine<'a> {
    fn new(record: &'a ChangelogRecord, cursor: String) -> Self {
        let split_entry = |entry: &'a Option<(InodeId, Name)>| {
            entry.as_ref().map(|(parent, name)| (*parent, name)).unzip()
        };
        let (parent, name) = split_entry(&record.entry);
        let (new_parent, new_name) = split_entry(&record.new_entry);
        Self {
            cursor,
            op: record.kind,
            id: Some(record.id).filter(|id| id.0 != 0),
            parent,
            name,
            new_parent,
            new_name,
            replaced: record.replaced,
            caller_uid: record.call.map(|call| call.uid),
            time_ns: record.call.map(|call| call.time),
            inode: record.inode.as_ref().map(InodeFields::new),
            related: record.related_inodes.iter().map(InodeFields::new).collect(),
            shards: &record.gap_shards,
        }
    }
}

#[derive(Serialize)]
struct InodeFields<'a> {
    id: InodeId,
    kind: FileKind,
    mode: OctalMode,
    uid: u32,
    gid: u32,
    link_count: u32,
    size: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    device: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    block_count: Option<u32>,
    atime_ns: FileTime,
    mtime_ns: FileTime,
    ctime_ns: FileTime,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<JsonBytes<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    xattrs: Option<Vec<(JsonBytes<'a>, JsonBytes<'a>)>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stripe: Option<StripeFields>,
}

#[derive(Serialize)]
struct StripeFields {
    index: u16,
    count: u16,
    change_count: u32,
    import_count: i64,
}

impl<'a> InodeFields<'a> {
    fn new(state: &'a InodeState) -> Self {
        let id = state.id.to_directory();
        let is_device = matches!(state.kind, FileKind::CharacterDevice | FileKind::BlockDevice);
        let xattrs = state.xattrs.as_ref().map(|xattrs| {
            xattrs.iter().map(|(name, value)| (JsonBytes(name), JsonBytes(value))).collect()
        });
        Self {
            id,
            kind: state.kind,
            mode: OctalMode(state.unix_mode()),
            uid: state.uid,
            gid: state.gid,
            link_count: state.link_count,
            size: state.size,
            device: is_device.then_some(state.device),
            block_count: Some(state.block_count()).filter(|count| *count > 0),
            atime_ns: state.atime,
            mtime_ns: state.mtime,
            ctime_ns: state.ctime,
            target: (state.kind == FileKind::Symlink).then_some(JsonBytes(&state.symlink_target)),
            xattrs: xattrs.filter(|_| state.id == id),
            stripe: id.is_striped().then(|| StripeFields {
                index: state.id.stripe_index(),
                count: id.stripe_count(),
                change_count: state.device,
                import_count: decode_import_count(&state.symlink_target),
            }),
        }
    }
}

struct OctalMode(u16);

impl Serialize for OctalMode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:04o}", self.0))
    }
}

/// A string, or an array of byte values if it is not UTF-8.
struct JsonBytes<'a>(&'a [u8]);

impl Serialize for JsonBytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer.serialize_bytes(self.0),
        }
    }
}
