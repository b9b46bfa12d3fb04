mod acls;
mod batch;
mod batch_output;
mod batch_request;
mod batch_window;
mod format;
mod stripes;

use std::ffi::OsString;
use std::io::{BufWriter, Write, stdout};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, ChangedInode, Client, DirectoryEntry, Errno, Error, FileKind, FinalSymlink,
    InodeId, Layout, LeasePolicy, ShardId, TimeChange, WatchEvent, XattrMode,
};

use self::acls::{AclChange, print_acls, read_acls};
use self::format::{
    encode_attributes, encode_usage, encode_watch_event, format_attributes, parse_mode,
};
pub use self::format::{encode_bytes, escape_bytes};
pub use self::stripes::check_stripe_count;
use self::stripes::create_striped_directory;
use super::client_options::{ClientOptions, block_on};
use crate::exit::{Exit, reject_input};

const DEFAULT_FILE_MODE: u16 = 0o666;
const DEFAULT_DIRECTORY_MODE: u16 = 0o777;
/// Applies to the default modes, unless a default ACL does.
const UMASK: u16 = 0o022;

/// Read and change the namespace of a cluster
///
/// Paths start at the root of the namespace. Every mutation returns once it is saved.
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  flushline fs mkdir -p /runs/2027
  flushline fs create /runs/2027/a.nc /runs/2027/b.nc
  flushline fs mv /runs/2027/a.nc /runs/final.nc
  flushline fs ls -l /runs
  echo '{"op":"stat","path":"/runs"}' | flushline fs batch"#)]
pub struct Arguments {
    #[command(flatten)]
    options: ClientOptions,
    /// Send every read to the service instead of caching under leases, so that no result depends on this machine's clock
    #[arg(long, global = true)]
    no_leases: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Query(Query),
    #[command(flatten)]
    Mutation(Mutation),
    /// Execute one JSON request per input line, in order, and print one JSON reply per line
    #[command(after_help = batch_request::HELP)]
    Batch {
        /// Keep up to N independent requests in flight, from 1 to 1024
        ///
        /// Replies stay in the order of the requests. A request waits for an earlier one if either is a
        /// mutation and a path of one equals, or is below, a path of the other. Paths are compared as
        /// written, so put an fsync between requests that reach one file through different links.
        #[arg(long, value_name = "N", default_value_t = 1)]
        #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
        concurrency: u16,
    },
}

#[derive(clap::Args)]
struct Paths {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Query {
    /// Print attributes as one line of JSON per path
    Stat {
        /// Follow a final symlink
        #[arg(short = 'L', long)]
        follow: bool,
        #[command(flatten)]
        paths: Paths,
    },
    /// List directories, one name per line
    Ls {
        /// Also print mode, link count, uid, gid, size and shard
        #[arg(short, long)]
        long: bool,
        #[arg(default_value = "/", value_name = "PATH")]
        paths: Vec<PathBuf>,
    },
    /// Print the targets of symlinks
    Readlink(Paths),
    /// Print the value of an extended attribute
    Getxattr {
        name: OsString,
        #[command(flatten)]
        paths: Paths,
    },
    /// List the names of extended attributes
    Listxattr(Paths),
    /// Print the access ACL and the default ACL
    Getfacl(Paths),
    /// Print the inode count and the disk usage as JSON
    Statfs,
    /// Print one line of JSON for each saved change of a directory
    Watch {
        /// Exit after this many events
        #[arg(long)]
        count: Option<u64>,
        path: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum Mutation {
    /// Create directories
    Mkdir {
        /// Create missing parents, and accept an existing directory
        #[arg(short, long)]
        parents: bool,
        /// The shard of the new directories [default: mostly that of the parent]
        #[arg(long)]
        shard: Option<u16>,
        /// Spread each directory's entries over this many shards, from --shard on. Parents that
        /// --parents creates do not get it [default: 1 with --shard, and else that of `set-default-stripes`]
        #[arg(long, value_name = "N")]
        stripes: Option<u16>,
        /// In octal [default: 755, or what a default ACL gives]
        #[arg(short, long, value_parser = parse_mode)]
        mode: Option<u16>,
        #[command(flatten)]
        paths: Paths,
    },
    /// Stripe the directories that are created below these from now on, also through a mount
    SetDefaultStripes {
        /// With 1, they are ordinary directories
        #[arg(value_name = "N")]
        stripe_count: u16,
        #[command(flatten)]
        paths: Paths,
    },
    /// Create empty files that do not exist yet
    Create {
        /// In octal [default: 644, or what a default ACL gives]
        #[arg(short, long, value_parser = parse_mode)]
        mode: Option<u16>,
        /// An extended attribute that each file has from the start, such as its system.layout
        #[arg(long = "xattr", value_name = "NAME=VALUE", value_parser = parse_xattr)]
        xattrs: Vec<(Bytes, Bytes)>,
        #[command(flatten)]
        paths: Paths,
    },
    /// Create a special file
    Mknod {
        path: PathBuf,
        #[arg(value_parser = ["fifo", "socket", "character-device", "block-device"])]
        kind: String,
        #[arg(default_value_t = 0)]
        device: u32,
    },
    /// Rename PATH to exactly NEW_PATH, atomically
    Mv {
        /// Fail if NEW_PATH exists
        #[arg(short, long)]
        no_replace: bool,
        path: PathBuf,
        new_path: PathBuf,
    },
    /// Create PATH as a hard link or a symlink to TARGET
    Ln {
        /// Create a symlink
        #[arg(short, long)]
        symbolic: bool,
        target: OsString,
        path: PathBuf,
    },
    /// Remove files
    Rm {
        /// Also remove directories and everything below them
        #[arg(short, long)]
        recursive: bool,
        #[command(flatten)]
        paths: Paths,
    },
    /// Remove empty directories
    Rmdir(Paths),
    /// Set the mode
    Chmod {
        /// In octal
        #[arg(value_parser = parse_mode)]
        mode: u16,
        #[command(flatten)]
        paths: Paths,
    },
    /// Set the owner, the group or both
    Chown {
        /// UID, UID:GID or :GID
        #[arg(value_parser = parse_owner)]
        owner: AttributeChanges,
        #[command(flatten)]
        paths: Paths,
    },
    /// Set the size in bytes
    Truncate {
        size: u64,
        #[command(flatten)]
        paths: Paths,
    },
    /// Set atime and mtime to now, creating missing files
    Touch(Paths),
    /// Set an extended attribute
    Setxattr {
        name: OsString,
        value: OsString,
        #[command(flatten)]
        paths: Paths,
    },
    /// Change the access ACL or the default ACL
    Setfacl {
        #[command(flatten)]
        change: AclChange,
        #[command(flatten)]
        paths: Paths,
    },
    /// Remove an extended attribute
    Removexattr {
        name: OsString,
        #[command(flatten)]
        paths: Paths,
    },
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let path_count = match &self.command {
            Command::Batch { .. } => usize::MAX,
            Command::Query(query) => query.list_paths().len(),
            Command::Mutation(mutation) => mutation.list_paths().len(),
        };
        // A single path is resolved once, so its leases could only delay other clients.
        let has_leases = path_count > 1 && !self.no_leases;
        let policy = if has_leases { LeasePolicy::OnRepeat } else { LeasePolicy::Never };
        let client = self.options.connect_with_leases(policy)?;
        let exit = self.run_command(&client);
        client.return_leases();
        exit
    }

    fn run_command(&self, client: &Client) -> anyhow::Result<Exit> {
        match &self.command {
            &Command::Batch { concurrency } => {
                block_on(batch::run_batch(client, concurrency.into()))
            }
            Command::Query(query) => block_on(visit_paths(query.list_paths(), async |path| {
                query.print_result(client, path).await
            })),
            Command::Mutation(mutation) => {
                block_on(visit_paths(mutation.list_paths(), async |path| {
                    mutation.apply_to_path(client, path).await
                }))
            }
        }
    }
}

/// Continues after an errno, as shell commands do, but not after a timeout.
async fn visit_paths(
    paths: Vec<PathBuf>,
    visit: impl AsyncFn(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<Exit> {
    let mut exit = Exit::Success;
    for path in paths {
        let Err(error) = visit(&path).await else { continue };
        let path = escape_bytes(path.as_os_str().as_bytes());
        match error.downcast::<Error>()? {
            Error::Errno(errno) => {
                let description = std::io::Error::from_raw_os_error(errno as i32);
                eprintln!("error: {path}: {errno}: {description}");
                exit = Exit::Failure;
            }
            error => {
                eprintln!("error: {path}: {}: {error}", error.to_posix().0);
                return Ok(Exit::Failure);
            }
        }
    }
    Ok(exit)
}

/// Passes the inode that `path` leads to, also during an atomic replace, to `call`.
async fn call_on_inode<T>(
    client: &Client,
    path: impl AsRef<Path>,
    call: impl AsyncFn(&Client, InodeId) -> Result<T, Error>,
) -> Result<T, Error> {
    let call = &call;
    client
        .call_on_path(path, FinalSymlink::Follow, |client, inode| async move {
            call(&client, inode).await
        })
        .await
}

/// Gives the parents of `path` the default mode, whatever that of `path` is, as mkdir(1) does.
async fn create_parents(client: &Client, path: &Path, shard: Option<ShardId>) -> Result<(), Error> {
    match path.parent().filter(|parent| *parent != Path::new("")) {
        Some(parent) => (client.clone().with_umask(UMASK))
            .create_directories(parent, DEFAULT_DIRECTORY_MODE, shard)
            .await
            .map(drop)
            .map_err(|error| match error {
                Error::Errno(Errno::EEXIST) => Errno::ENOTDIR.into(),
                error => error,
            }),
        None => Ok(()),
    }
}

/// Refuses to truncate a file whose contents would stay in a data directory.
async fn change_attributes(
    client: &Client,
    inode: InodeId,
    changes: AttributeChanges,
) -> Result<flushline_client::Mutation<ChangedInode>, Error> {
    if changes.size.is_some() && client.has_data_directory_layout(inode).await? {
        eprintln!(
            "the contents of inode {inode} are in a data directory; truncate it on a mount with that"
        );
        return Err(Errno::EOPNOTSUPP.into());
    }
    client.setattr(inode, changes).await
}

async fn touch_file(client: &Client, path: &Path) -> Result<(), Error> {
    let now = Some(TimeChange::Now);
    let changes = AttributeChanges { atime: now, mtime: now, ..AttributeChanges::default() };
    loop {
        match call_on_inode(client, path, async |client, inode| {
            client.setattr(inode, changes).await
        })
        .await
        {
            Err(Error::Errno(Errno::ENOENT)) => {}
            result => return result.map(drop),
        }
        match client.create_file(path, DEFAULT_FILE_MODE).await {
            Err(Error::Errno(Errno::EEXIST)) => {}
            result => return result.map(drop),
        }
        // Another client has created the name, unless it is a symlink that leads nowhere.
        if client.read_symlink(path).await.is_ok() {
            return call_on_inode(client, path, async |client, inode| {
                client.setattr(inode, changes).await
            })
            .await
            .map(drop);
        }
    }
}

impl Query {
    fn list_paths(&self) -> Vec<PathBuf> {
        match self {
            Self::Stat { paths, .. }
            | Self::Readlink(paths)
            | Self::Getxattr { paths, .. }
            | Self::Getfacl(paths)
            | Self::Listxattr(paths) => paths.paths.clone(),
            Self::Ls { paths, .. } => paths.clone(),
            Self::Watch { path, .. } => vec![path.clone()],
            Self::Statfs => vec!["/".into()],
        }
    }

    async fn print_result(&self, client: &Client, path: &Path) -> anyhow::Result<()> {
        let mut output = BufWriter::new(stdout());
        let is_listing = matches!(self, Self::Ls { .. });
        let client = &if is_listing { client.clone() } else { client.with_call_scope() };
        match self {
            &Self::Stat { follow, .. } => {
                let attributes = client.stat_path(path, FinalSymlink::follow_if(follow)).await?;
                writeln!(output, "{}", encode_attributes(&attributes))?;
            }
            Self::Ls { long, paths } => {
                if paths.len() > 1 {
                    writeln!(output, "{}:", escape_bytes(path.as_os_str().as_bytes()))?;
                }
                print_listing(client, path, *long, &mut output).await?;
            }
            Self::Readlink(_) => {
                writeln!(output, "{}", escape_bytes(&client.read_symlink(path).await?))?
            }
            Self::Getxattr { name, .. } => {
                let value = call_on_inode(client, path, async |client, inode| {
                    client.getxattr(inode, to_vec(name)).await
                })
                .await?;
                writeln!(output, "{}", escape_bytes(&value))?;
            }
            Self::Listxattr(_) => {
                for name in
                    call_on_inode(client, path, async |client, inode| client.listxattr(inode).await)
                        .await?
                {
                    writeln!(output, "{}", escape_bytes(&name))?;
                }
            }
            Self::Getfacl(_) => {
                print_acls(call_on_inode(client, path, read_acls).await?, &mut output)?
            }
            Self::Statfs => writeln!(output, "{}", encode_usage(&client.statfs().await?))?,
            Self::Watch { count, .. } => {
                let mut watcher =
                    call_on_inode(client, path, async |client, inode| client.watch(inode).await)
                        .await?;
                eprintln!("watching {}", path.display());
                for _ in 0..count.unwrap_or(u64::MAX) {
                    match watcher.receive_event().await? {
                        WatchEvent::Ended(failure) => return Err(Error::from(failure).into()),
                        event => writeln!(stdout(), "{}", encode_watch_event(&event))?,
                    }
                }
            }
        }
        Ok(output.flush()?)
    }
}

async fn print_listing(
    client: &Client,
    path: &Path,
    is_long: bool,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let child = client.resolve_path(path, FinalSymlink::Follow).await?;
    if child.kind != FileKind::Directory {
        if is_long {
            write!(
                output,
                "{} ",
                format_attributes(&client.stat_path(path, FinalSymlink::Follow).await?)
            )?;
        }
        return Ok(writeln!(output, "{}", escape_bytes(path.as_os_str().as_bytes()))?);
    }
    // Each page has its own timeout, so the listing uses `client`.
    let (directory, mut listing, mut page) = call_on_inode(client, path, async |_, directory| {
        let mut listing = client.list_directory(directory);
        listing.read_page().await.map(|page| (directory, listing, page))
    })
    .await?;
    while let Some(entries) = page {
        print_entries(client, directory, &entries, is_long, output).await?;
        page = listing.read_page().await?;
    }
    Ok(())
}

async fn print_entries(
    client: &Client,
    directory: InodeId,
    entries: &[DirectoryEntry],
    is_long: bool,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let prefixes = entries.iter().map(async |entry| match is_long {
        true => client
            .call_on_entry(directory, entry, |child| client.getattr(child.id))
            .await
            .map(|attributes| format_attributes(&attributes) + " "),
        false => Ok(String::new()),
    });
    for (prefix, entry) in futures_util::future::join_all(prefixes).await.into_iter().zip(entries) {
        match prefix {
            // It was removed after the page was read.
            Err(Error::Errno(Errno::ENOENT)) => {}
            prefix => writeln!(output, "{}{}", prefix?, escape_bytes(entry.name.as_bytes()))?,
        }
    }
    Ok(())
}

impl Mutation {
    fn list_paths(&self) -> Vec<PathBuf> {
        match self {
            Self::Mknod { path, .. } | Self::Mv { path, .. } | Self::Ln { path, .. } => {
                vec![path.clone()]
            }
            Self::Mkdir { paths, .. }
            | Self::SetDefaultStripes { paths, .. }
            | Self::Create { paths, .. }
            | Self::Rm { paths, .. }
            | Self::Rmdir(paths)
            | Self::Chmod { paths, .. }
            | Self::Chown { paths, .. }
            | Self::Truncate { paths, .. }
            | Self::Touch(paths)
            | Self::Setxattr { paths, .. }
            | Self::Setfacl { paths, .. }
            | Self::Removexattr { paths, .. } => paths.paths.clone(),
        }
    }

    async fn apply_to_path(&self, client: &Client, path: &Path) -> anyhow::Result<()> {
        let is_tree_removal = matches!(self, Self::Rm { recursive: true, .. });
        let client = if is_tree_removal { client.clone() } else { client.with_mutation_scope() };
        let has_mode =
            matches!(self, Self::Mkdir { mode: Some(_), .. } | Self::Create { mode: Some(_), .. });
        let client = &client.with_umask(if has_mode { 0 } else { UMASK });
        let unchanged = AttributeChanges::default();
        let set_attributes = async |changes| {
            call_on_inode(client, path, async |client, inode| {
                change_attributes(client, inode, changes).await
            })
            .await
        };
        if let Self::Mkdir { shard, stripes, .. } = *self
            && shard.unwrap_or(0).saturating_add(stripes.unwrap_or(1)) > client.shard_count()
        {
            // With the first reply, the client learns of the shards that its `topology.toml` lacks.
            client.statfs().await?;
        }
        match *self {
            Self::Mkdir { shard: Some(shard), .. } if shard >= client.shard_count() => {
                let last_shard = client.shard_count() - 1;
                return Err(reject_input(format!("--shard {shard}: expected 0 to {last_shard}")));
            }
            Self::Mkdir { parents, shard, stripes, mode, .. } => {
                let (mode, shard) = (mode.unwrap_or(DEFAULT_DIRECTORY_MODE), shard.map(ShardId));
                match stripes.map(|stripe_count| Layout { stripe_count, first_shard: shard }) {
                    Some(layout) => {
                        create_striped_directory(client, path, mode, layout, parents).await?
                    }
                    None if parents => {
                        create_parents(client, path, shard).await?;
                        client.create_directories(path, mode, shard).await?;
                    }
                    None => _ = client.create_directory(path, mode, shard).await?,
                }
            }
            Self::SetDefaultStripes { stripe_count, .. } => {
                let shard_count = client.fetch_shard_count().await?;
                stripes::check_count("set-default-stripes", stripe_count, shard_count)?;
                call_on_inode(client, path, async |client, directory| {
                    client.set_default_stripes(directory, stripe_count).await
                })
                .await?
            }
            Self::Create { mode, ref xattrs, .. } => {
                let (mode, xattrs) = (mode.unwrap_or(DEFAULT_FILE_MODE), xattrs.iter().cloned());
                client.create_file_with_xattrs(path, mode, xattrs.collect()).await?;
            }
            Self::Setfacl { ref change, .. } => {
                call_on_inode(client, path, async |client, inode| {
                    change.apply_to_inode(client, inode).await
                })
                .await?
            }
            Self::Mknod { ref kind, device, .. } => {
                let (parent, name) = client.resolve_file_parent(path).await?;
                let kind = serde_json::from_value(kind.as_str().into())?;
                client.mknod(parent, name, kind, DEFAULT_FILE_MODE, device).await?;
            }
            Self::Mv { no_replace, ref new_path, .. } => {
                _ = client.rename_path(path, new_path, no_replace).await?
            }
            Self::Ln { symbolic: true, ref target, .. } => {
                _ = client.create_symlink(to_vec(target), path).await?
            }
            Self::Ln { ref target, .. } => _ = client.create_hard_link(target, path).await?,
            Self::Rm { recursive: true, .. } => client.remove_tree(path).await?,
            Self::Rm { .. } => _ = client.remove_file(path).await?,
            Self::Rmdir(_) => _ = client.remove_directory(path).await?,
            Self::Chmod { mode, .. } => {
                _ = set_attributes(AttributeChanges { mode: Some(mode), ..unchanged }).await?
            }
            Self::Chown { owner, .. } => _ = set_attributes(owner).await?,
            Self::Truncate { size, .. } => {
                _ = set_attributes(AttributeChanges { size: Some(size), ..unchanged }).await?
            }
            Self::Touch(_) => touch_file(client, path).await?,
            Self::Setxattr { ref name, ref value, .. } => {
                call_on_inode(client, path, async |client, inode| {
                    client
                        .setxattr(inode, to_vec(name), to_vec(value), XattrMode::CreateOrReplace)
                        .await
                })
                .await?;
            }
            Self::Removexattr { ref name, .. } => {
                _ = call_on_inode(client, path, async |client, inode| {
                    client.removexattr(inode, to_vec(name)).await
                })
                .await?
            }
        }
        Ok(())
    }
}

fn to_vec(argument: &OsString) -> Vec<u8> {
    argument.as_bytes().to_vec()
}

fn parse_xattr(text: &str) -> Result<(Bytes, Bytes), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.to_owned().into(), value.to_owned().into()))
}

fn parse_owner(text: &str) -> Result<AttributeChanges, &'static str> {
    let (uid, gid) = text.split_once(':').unwrap_or((text, ""));
    let parse_id = |id: &str| (!id.is_empty()).then(|| id.parse()).transpose();
    match (parse_id(uid), parse_id(gid)) {
        (Ok(uid), Ok(gid)) if uid.or(gid).is_some() => {
            Ok(AttributeChanges { uid, gid, ..AttributeChanges::default() })
        }
        _ => Err("expected numeric UID, UID:GID or :GID"),
    }
}
