//! The syntax of one line: `[SUBJECT: [try]] COMMAND ARGUMENTS [& | -> EXPECTED]`.

use std::str::FromStr;
use std::time::Duration;

use clap::{Command, Subcommand};
use flushline_campaign::{
    ActionResult, BackupStep, ClusterConfig, CrashPointPattern, FaultCommand,
};
use flushline_protocol::{Name, ReplicaId, parse_mode};

use crate::expansion::is_name_character;
use crate::outcome::Expectation;
use crate::target::{Target, is_target, parse_targets};

pub enum Statement {
    Client {
        name: String,
        call: ClientCall,
    },
    Replicas {
        targets: Vec<Target>,
        command: ReplicaCommand,
        /// `None` after `try`.
        expected: Option<ActionResult>,
    },
    Cluster(ClusterCommand),
}

pub struct ClientCall {
    pub command: ClientCommand,
    pub is_async: bool,
    pub is_background: bool,
    /// The line starts with `try`.
    pub is_optional: bool,
    pub expectation: Expectation,
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    Recover,
    Sleep {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    Within {
        #[arg(value_parser = parse_duration)]
        timeout: Duration,
    },
    StartLoad,
    StopLoad,
    Backup(BackupOptions),
    StartBackup(BackupOptions),
    JoinBackup,
    ExpectDataLoss,
    Nothing,
}

#[derive(clap::Args)]
pub struct BackupOptions {
    #[arg(long)]
    pub kill_at: Option<BackupStep>,
}

#[derive(Subcommand)]
pub enum ReplicaCommand {
    #[command(flatten)]
    Fault(FaultCommand),
    Lead,
    ForceStart,
    AcceptRollback,
    #[command(subcommand)]
    Wait(Condition),
    #[command(subcommand)]
    WaitWhile(Condition),
}

#[derive(Subcommand)]
pub enum Condition {
    Frozen,
    Serving,
    Exited,
    Rollback,
    LowOnSpace,
    Unfit,
    BadLinks { count: usize },
    Reached { crash_point: CrashPointPattern },
    Waiters { count: u64 },
    ParkedFsyncs { count: u64 },
    InDoubt { count: u64 },
}

#[derive(Subcommand)]
pub enum ClientCommand {
    #[command(flatten)]
    Request(Request),
    Exists {
        first: Path,
        second: Path,
    },
    Correct {
        path: Path,
        #[command(subcommand)]
        change: CorrectedValue,
    },
    Events,
    Shards,
    Pending,
    Join,
    Die,
    Evict,
    Reconnect,
    SkewClock {
        #[arg(allow_negative_numbers = true)]
        milliseconds: i32,
    },
}

/// What `fsck --repair` can change.
#[derive(Subcommand)]
pub enum CorrectedValue {
    Links {
        count: u32,
    },
    Size {
        size: u64,
    },
    Mode {
        #[arg(value_parser = parse_mode)]
        mode: u16,
    },
    Parent {
        directory: Path,
    },
    /// Without `target`, it removes the entry.
    Entry {
        target: Option<Path>,
        #[arg(long = "directory")]
        is_directory: bool,
    },
}

/// Each is named like the message that it sends, which `drop` can select.
#[derive(Subcommand)]
pub enum Request {
    Lookup {
        path: Path,
    },
    Traverse {
        path: Path,
    },
    #[command(visible_alias = "stat")]
    Getattr {
        path: Path,
    },
    #[command(visible_alias = "ls")]
    Readdir {
        path: Path,
    },
    Readlink {
        path: Path,
    },
    Getxattr {
        path: Path,
        name: String,
    },
    Listxattr {
        path: Path,
    },
    Statfs {
        #[arg(long, default_value_t = 0)]
        shard: u16,
    },
    Watch {
        path: Path,
    },
    Create {
        path: Path,
        #[arg(long, value_parser = parse_mode, default_value = "644")]
        mode: u16,
    },
    Mkdir {
        path: Path,
        #[arg(long)]
        shard: Option<u16>,
        #[arg(long)]
        stripes: Option<u16>,
    },
    Symlink {
        path: Path,
        target: String,
    },
    #[command(visible_alias = "ln")]
    Link {
        path: Path,
        to: Path,
    },
    #[command(visible_alias = "mv")]
    Rename {
        path: Path,
        to: Path,
        #[arg(long)]
        no_replace: bool,
    },
    #[command(visible_alias = "rm")]
    Unlink {
        path: Path,
    },
    Rmdir {
        path: Path,
    },
    Setattr {
        path: Path,
        #[arg(long, value_parser = parse_mode)]
        mode: Option<u16>,
        #[arg(long)]
        uid: Option<u32>,
        #[arg(long)]
        gid: Option<u32>,
        #[arg(long)]
        size: Option<u64>,
    },
    Setxattr {
        path: Path,
        name: String,
        value: String,
    },
    Removexattr {
        path: Path,
        name: String,
    },
    Open {
        path: Path,
    },
    Fstat {
        path: Path,
    },
    Close {
        path: Path,
    },
    #[command(name = "grant_ids")]
    GrantIds {
        #[arg(long, default_value_t = 0)]
        shard: u16,
    },
    Fsync,
}

/// The components of an absolute path.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path(pub Vec<Name>);

impl FromStr for Path {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let components = text.strip_prefix('/').ok_or("expected an absolute path")?;
        let names = components.split_terminator('/').map(Name::new).collect::<Result<_, _>>();
        names.map(Self).map_err(|_| "expected components of 1 to 255 bytes other than . and ..")
    }
}

impl std::fmt::Display for Path {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let names: Vec<_> =
            self.0.iter().map(|name| String::from_utf8_lossy(name.as_bytes())).collect();
        write!(formatter, "/{}", names.join("/"))
    }
}

/// Holds the three grammars, which are slow to build.
pub struct StatementParser {
    cluster: Command,
    replicas: Command,
    client: Command,
}

impl StatementParser {
    pub fn new() -> Self {
        let build_grammar = |subject: &'static str| {
            let grammar = Command::new(subject).no_binary_name(true);
            grammar.disable_help_flag(true).disable_help_subcommand(true)
        };
        Self {
            cluster: ClusterCommand::augment_subcommands(build_grammar(
                "a line without `SUBJECT:`",
            )),
            replicas: ReplicaCommand::augment_subcommands(build_grammar("replicas")),
            client: ClientCommand::augment_subcommands(build_grammar("a client")),
        }
    }

    pub fn parse_statement(
        &mut self,
        text: &str,
        cluster: ClusterConfig,
        witnesses: &[ReplicaId],
    ) -> Result<Statement, String> {
        let split_words = |text| shlex::split(text).ok_or("expected a closing quote");
        let Some((subject, rest)) = text.split_once(':') else {
            return parse_command(&mut self.cluster, &split_words(text)?).map(Statement::Cluster);
        };
        let (subject, mut words) = (subject.trim(), split_words(rest)?);
        let is_optional = words.first().is_some_and(|word| word == "try");
        words.drain(..usize::from(is_optional));
        if is_target(subject) {
            let targets = parse_targets(subject, cluster, witnesses)?;
            let result = words
                .iter()
                .position(|word| word == "->")
                .map(|index| words.split_off(index)[1..].join(" "));
            let command = parse_command(&mut self.replicas, &words)?;
            let has_result = matches!(command, ReplicaCommand::Fault(_)) && !is_optional;
            let expected = match result.as_deref() {
                None => (!is_optional).then_some(ActionResult::Applied),
                Some("ok") if has_result => Some(ActionResult::Applied),
                Some("skipped") if has_result => Some(ActionResult::Skipped),
                Some(_) => {
                    return Err(
                        "only a fault without `try` has a result: `ok` or `skipped`".to_owned()
                    );
                }
            };
            if let ReplicaCommand::Fault(fault) = &command {
                fault.validate(cluster)?;
            }
            if is_optional
                && matches!(command, ReplicaCommand::Wait(_) | ReplicaCommand::WaitWhile(_))
            {
                return Err("`try` does not apply to `wait`".to_owned());
            }
            Ok(Statement::Replicas { targets, command, expected })
        } else if !subject.is_empty() && subject.chars().all(is_name_character) {
            Ok(Statement::Client {
                name: subject.to_owned(),
                call: self.parse_call(words, is_optional, cluster)?,
            })
        } else {
            Err(format!("expected a client such as c1 or replicas such as s0, found `{subject}`"))
        }
    }

    fn parse_call(
        &mut self,
        mut words: Vec<String>,
        is_optional: bool,
        cluster: ClusterConfig,
    ) -> Result<ClientCall, String> {
        let expected =
            words.iter().position(|word| word == "->").map(|index| words.split_off(index));
        let is_background = words.pop_if(|word| word == "&").is_some();
        let is_async = words.extract_if(.., |word| word == "--async").count() > 0;
        let command = parse_command(&mut self.client, &words)?;
        let has_result = match &command {
            ClientCommand::Request(request) => {
                request.check_shard(cluster)?;
                !is_background && !is_optional
            }
            _ if is_background || is_async || is_optional => {
                return Err("`try`, `&` and `--async` apply only to an operation".to_owned());
            }
            ClientCommand::Exists { .. }
            | ClientCommand::Events
            | ClientCommand::Shards
            | ClientCommand::Join => true,
            _ => false,
        };
        let expectation = match expected {
            Some(words) if has_result => Expectation::parse_words(&words[1..])?,
            Some(_) => return Err("the line has no result; that of `&` goes to `join`".to_owned()),
            None if matches!(
                command,
                ClientCommand::Exists { .. } | ClientCommand::Events | ClientCommand::Shards
            ) =>
            {
                return Err("expected `-> RESULT` after the command".to_owned());
            }
            None => Expectation::default(),
        };
        Ok(ClientCall { command, is_async, is_background, is_optional, expectation })
    }
}

impl Request {
    fn check_shard(&self, cluster: ClusterConfig) -> Result<(), String> {
        match *self {
            Self::Mkdir { shard, stripes: Some(stripe_count), .. } => {
                let max_count = cluster.shards.saturating_sub(shard.unwrap_or(0));
                let counts = 2..=max_count.min(flushline_protocol::MAX_STRIPE_COUNT);
                flushline_dataset::check_range("--stripes", stripe_count, counts)
            }
            Self::Statfs { shard }
            | Self::GrantIds { shard }
            | Self::Mkdir { shard: Some(shard), .. } => {
                flushline_dataset::check_range("--shard", shard, 0..=cluster.shards - 1)
            }
            _ => Ok(()),
        }
        .map_err(|error| error.to_string())
    }
}

fn parse_command<T: Subcommand>(grammar: &mut Command, words: &[String]) -> Result<T, String> {
    if words.first().is_none_or(|word| grammar.find_subcommand(word).is_none()) {
        let names: Vec<_> = grammar.get_subcommands().map(Command::get_name).collect();
        return Err(format!("expected a command for {}: {}", grammar.get_name(), names.join(", ")));
    }
    let command =
        grammar.try_get_matches_from_mut(words).and_then(|matches| T::from_arg_matches(&matches));
    command.map_err(|error| {
        let text = error.to_string();
        let message = text.trim_start_matches("error: ").split("Usage:").next().unwrap_or_default();
        let command = grammar.find_subcommand(&words[0]).expect("the command exists");
        let arguments = command.get_arguments().map(ToString::to_string);
        let accepted: Vec<_> =
            arguments.chain(command.get_subcommands().map(ToString::to_string)).collect();
        let message = format!("{message} ({command} accepts [{}])", accepted.join(", "));
        message.split_whitespace().collect::<Vec<_>>().join(" ")
    })
}

fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = [("ms", 1e-3), ("s", 1.0)].into_iter().find_map(|(unit, unit_seconds)| {
        Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * unit_seconds)
    });
    let seconds = seconds.filter(|seconds| (0.0..=3600.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected 0s to 3600s, such as 200ms or 1.5s")
}
