//! The input lines of `fs batch`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, Credentials, Durability, FileKind, FileLock, FileTime, LockFamily, LockRange,
    ShardId, TimeChange,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::parse_mode;

pub const HELP: &str = r#"Requests ("op", then required and [optional] fields):
  stat path [follow]           readdir path           readlink path        statfs
  create path [mode xattrs]    mkdir path [mode shard stripes]             mknod path kind [mode device]
  symlink path target          link path to           rename path to [no_replace]
  unlink path                  rmdir path             fsync
  setattr path [mode uid gid size atime_ns mtime_ns]
  report_size path size block_count [truncation_count mtime_ns]
  getxattr path name           listxattr path         setxattr path name value    removexattr path name
  open path                    fstat handle           close handle
  lock path [shared wait flock first last]            test_lock, with the same fields
  watch path                   events handle [timeout_ms]

Any request may have "durability" ("sync" or "async") and "caller" ({"uid","gid","groups"}).
"xattrs" is a list of pairs of name and value. Without "mode", a file gets 644 and a directory 755.
A "umask" applies unless the directory has a default ACL.
A mode is an octal string, such as "644". Bytes that are not UTF-8 are an array of numbers.
Inode ids are decimal strings. A time may be a decimal string or a number.

Example:
  {"op":"mkdir","path":"/a","shard":1}
  {"op":"create","path":"/a/f","durability":"async"}
  {"op":"fsync"}"#;

pub struct Line {
    pub request: Request,
    pub durability: Durability,
    pub caller: Option<Credentials>,
    pub umask: u16,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Request {
    #[serde(alias = "lookup", alias = "getattr")]
    Stat {
        path: BytePath,
        follow: Option<bool>,
    },
    #[serde(alias = "ls")]
    Readdir {
        path: BytePath,
    },
    Readlink {
        path: BytePath,
    },
    Statfs {},
    Getxattr {
        path: BytePath,
        name: Bytes,
    },
    Listxattr {
        path: BytePath,
    },
    #[serde(rename = "report_size")]
    ReportSize {
        path: BytePath,
        size: u64,
        block_count: u32,
        truncation_count: Option<u64>,
        mtime_ns: Option<FileTime>,
    },
    Create {
        path: BytePath,
        mode: Option<Mode>,
        #[serde(default)]
        xattrs: Vec<(Bytes, Bytes)>,
    },
    Mkdir {
        path: BytePath,
        mode: Option<Mode>,
        shard: Option<ShardId>,
        stripes: Option<u16>,
    },
    Mknod {
        path: BytePath,
        kind: FileKind,
        mode: Option<Mode>,
        device: Option<u32>,
    },
    Symlink {
        path: BytePath,
        target: Bytes,
    },
    #[serde(alias = "ln")]
    Link {
        path: BytePath,
        to: BytePath,
    },
    #[serde(alias = "mv")]
    Rename {
        path: BytePath,
        to: BytePath,
        no_replace: Option<bool>,
    },
    #[serde(alias = "rm")]
    Unlink {
        path: BytePath,
    },
    Rmdir {
        path: BytePath,
    },
    Setattr(SetattrRequest),
    Setxattr {
        path: BytePath,
        name: Bytes,
        value: Bytes,
    },
    Removexattr {
        path: BytePath,
        name: Bytes,
    },
    Fsync {},
    Open {
        path: BytePath,
    },
    Lock(LockRequest),
    #[serde(rename = "test_lock")]
    TestLock(LockRequest),
    Fstat {
        handle: u64,
    },
    Watch {
        path: BytePath,
    },
    Events {
        handle: u64,
        timeout_ms: Option<u32>,
    },
    Close {
        handle: u64,
    },
}

impl Request {
    pub fn is_mutation(&self) -> bool {
        use Request::*;
        match self {
            Stat { .. } | Readdir { .. } | Readlink { .. } | Statfs {} | Fstat { .. } => false,
            Getxattr { .. } | Listxattr { .. } | Fsync {} | TestLock(_) => false,
            Watch { .. } | Events { .. } => false,
            Create { .. } | Mkdir { .. } | Mknod { .. } | Symlink { .. } | Link { .. } => true,
            Rename { .. } | Unlink { .. } | Rmdir { .. } | Setattr(_) | ReportSize { .. } => true,
            Setxattr { .. } | Removexattr { .. } | Open { .. } | Lock(_) | Close { .. } => true,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetattrRequest {
    pub path: BytePath,
    mode: Option<Mode>,
    uid: Option<u32>,
    gid: Option<u32>,
    size: Option<u64>,
    atime_ns: Option<FileTime>,
    mtime_ns: Option<FileTime>,
}

impl SetattrRequest {
    pub fn to_changes(&self) -> AttributeChanges {
        let Self { uid, gid, size, .. } = *self;
        let (atime, mtime) = (self.atime_ns.map(TimeChange::To), self.mtime_ns.map(TimeChange::To));
        AttributeChanges { mode: self.mode.map(|mode| mode.0), uid, gid, size, atime, mtime }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LockRequest {
    pub path: BytePath,
    #[serde(default)]
    pub wait: bool,
    #[serde(default)]
    shared: bool,
    #[serde(default)]
    flock: bool,
    #[serde(default)]
    first: u64,
    last: Option<u64>,
}

impl LockRequest {
    pub fn to_lock(&self) -> FileLock {
        let family = if self.flock { LockFamily::Flock } else { LockFamily::Record };
        let last = self.last.unwrap_or(flushline_protocol::MAX_FILE_BYTES);
        let range = LockRange { family, first: self.first, last };
        FileLock { range, is_exclusive: !self.shared, pid: std::process::id() }
    }
}

#[derive(Deserialize)]
pub struct BytePath(Bytes);

impl AsRef<Path> for BytePath {
    fn as_ref(&self) -> &Path {
        OsStr::from_bytes(&self.0).as_ref()
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Value")]
pub struct Mode(pub u16);

impl TryFrom<Value> for Mode {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let Some(number) = value.as_u64() else {
            return Ok(Self(parse_mode(value.as_str().unwrap_or_default())?));
        };
        // A program sends 0o644 as 420, and a person types 644.
        match (parse_mode(&format!("{number:o}")), parse_mode(&number.to_string())) {
            (mode, Err(_)) => Ok(Self(mode?)),
            (Ok(mode), Ok(digits))
                if mode == digits || (is_conventional(mode) && !is_conventional(digits)) =>
            {
                Ok(Self(mode))
            }
            _ => Err(format!(
                "the number {number} is ambiguous, because its octal value is {number:o}; \
                 expected an octal string such as \"{number}\""
            )),
        }
    }
}

/// Whether the owner has every permission of the group, and the group every permission of others.
fn is_conventional(mode: u16) -> bool {
    mode & 0o077 & !(mode >> 3) == 0
}

pub fn parse_line(text: &[u8]) -> Result<Line, String> {
    let mut fields: Map<String, Value> =
        serde_json::from_slice(text).map_err(|error| format!("expected a JSON object: {error}"))?;
    let operation: String = take_field(&mut fields, "op")?.ok_or("missing field `op`")?;
    let durability = take_field(&mut fields, "durability")?.unwrap_or_default();
    let caller = take_field(&mut fields, "caller")?;
    let umask = take_field(&mut fields, "umask")?.map_or(0, |Mode(umask)| umask);
    // With the tag outside the fields, an error can name its field.
    let request = serde_path_to_error::deserialize(Value::from_iter([(operation, fields)]));
    Ok(Line { request: request.map_err(|error| error.to_string())?, durability, caller, umask })
}

fn take_field<T: DeserializeOwned>(
    fields: &mut Map<String, Value>,
    key: &str,
) -> Result<Option<T>, String> {
    let value = fields.remove(key).map(serde_json::from_value);
    value.transpose().map_err(|error| format!("{key}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numeric_mode_is_its_value_unless_the_digits_may_be_octal() {
        let parse_number = |number: u16| Mode::try_from(Value::from(number)).map(|mode| mode.0);
        for mode in [0, 0o400, 0o600, 0o640, 0o644, 0o664, 0o666, 0o700, 0o755, 0o1777, 0o2775] {
            assert_eq!(parse_number(mode), Ok(mode));
        }
        for digits in [400, 440, 444, 500, 511, 600, 604, 644, 700, 755, 777, 1777, 2775, 4755] {
            assert!(parse_number(digits).unwrap_err().contains(&format!("\"{digits}\"")));
        }
    }

    #[test]
    fn error_names_the_field_and_the_accepted_values() {
        for (line, expected) in [
            ("[1]", "expected a JSON object"),
            (r#"{"path":"/"}"#, "missing field `op`"),
            (r#"{"op":"stst"}"#, "unknown variant `stst`, expected one of"),
            (r#"{"op":"fsync","path":"/"}"#, "unknown field `path`"),
            (r#"{"op":"mkdir","path":"/a","shard":-1}"#, "mkdir.shard: "),
            (r#"{"op":"create","path":"/a","mode":"9"}"#, "create.mode: expected an octal mode"),
            (r#"{"op":"fsync","durability":"x"}"#, "expected `sync` or `async`"),
        ] {
            let error = parse_line(line.as_bytes()).err().expect(line);
            assert!(error.contains(expected), "{line} gave {error}");
        }
    }
}
