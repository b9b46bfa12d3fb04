//! The workers that name files by path, with one operation outstanding each.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};
use flushline_client::{Durability, InodeId};
use rustix::fs::XattrFlags;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::phase::Phase;
use crate::tree::{Answer, CHANGED_MODE, PhaseOperation, VALUE, XATTR_NAME};
use crate::worker::{StepQueue, Worker};

/// One `fs batch` process.
pub(crate) struct BatchWorker {
    process: Child,
    replies: BufReader<ChildStdout>,
    durability: Durability,
}

#[derive(Deserialize)]
struct BatchReply {
    ok: bool,
    id: Option<InodeId>,
    handle: Option<u64>,
    #[serde(alias = "target")]
    value: Option<String>,
    names: Option<Vec<String>>,
    capacity_bytes: Option<u64>,
}

impl BatchWorker {
    pub(crate) fn spawn(command: &mut Command, durability: Durability) -> anyhow::Result<Self> {
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let replies = BufReader::new(process.stdout.take().expect("stdout is piped"));
        let mut worker = Self { process, replies, durability };
        // Keeps the start of the process and its connections out of the first phase.
        worker.call_process(json!({"op": "statfs"}))?;
        Ok(worker)
    }

    fn call_process(&mut self, mut request: Value) -> anyhow::Result<BatchReply> {
        request["durability"] = json!(self.durability);
        let input = self.process.stdin.as_mut().expect("stdin is piped");
        input.write_all(format!("{request}\n").as_bytes())?;
        let mut line = String::new();
        self.replies.read_line(&mut line)?;
        let reply: BatchReply =
            serde_json::from_str(&line).context("invalid reply from fs batch")?;
        ensure!(reply.ok, "{request} gave {line}");
        Ok(reply)
    }

    fn execute_step(&mut self, step: PhaseOperation) -> anyhow::Result<Answer> {
        let [path, to] = step.build_paths();
        let op = step.phase;
        let reply = self.call_process(match step.phase {
            Phase::Statfs => json!({"op": op}),
            Phase::Setattr => json!({"op": op, "path": path, "mode": format!("{CHANGED_MODE:o}")}),
            Phase::Setxattr => json!({"op": op, "path": path, "name": XATTR_NAME, "value": VALUE}),
            Phase::Getxattr | Phase::Removexattr => {
                json!({"op": op, "path": path, "name": XATTR_NAME})
            }
            Phase::OpenClose => json!({"op": "open", "path": path}),
            Phase::Symlink => json!({"op": op, "path": path, "target": VALUE}),
            Phase::Link => json!({"op": op, "path": path, "to": to}),
            Phase::Rename | Phase::CrossShardRename | Phase::DirectoryMove => {
                json!({"op": "rename", "path": path, "to": to})
            }
            _ => json!({"op": op, "path": path}),
        })?;
        Ok(match reply {
            BatchReply { id: Some(id), .. } => Answer::Inode(id),
            BatchReply { value: Some(value), .. } => Answer::Bytes(value.into()),
            BatchReply { names: Some(names), .. } => {
                Answer::Names(names.into_iter().map(Vec::from).collect())
            }
            BatchReply { capacity_bytes: Some(bytes), .. } => Answer::Capacity(bytes),
            BatchReply { handle: Some(handle), .. } => {
                self.call_process(json!({"op": "close", "handle": handle})).map(|_| Answer::Done)?
            }
            _ => Answer::Done,
        })
    }
}

impl Worker for BatchWorker {
    fn run_steps(&mut self, queue: &mut StepQueue) -> anyhow::Result<()> {
        while let Some(step) = queue.take_step() {
            let start = Instant::now();
            queue.finish_step(step, start.elapsed(), &self.execute_step(step)?)?;
        }
        self.call_process(json!({"op": "fsync"})).map(drop)
    }
}

impl Drop for BatchWorker {
    fn drop(&mut self) {
        // `wait` closes stdin, which ends the batch. Every reply has been checked.
        _ = self.process.wait();
    }
}

/// One thread of system calls. mkdir and symlink include the `lstat` that returns the new inode.
pub(crate) struct MountWorker {
    pub(crate) mountpoint: PathBuf,
}

impl Worker for MountWorker {
    fn run_steps(&mut self, queue: &mut StepQueue) -> anyhow::Result<()> {
        while let Some(step) = queue.take_step() {
            let [path, new_path] = step
                .build_paths()
                .map(|path| self.mountpoint.join(path).components().collect::<PathBuf>());
            let start = Instant::now();
            let answer = call_kernel(step.phase, &path, &new_path)
                .with_context(|| path.display().to_string())?;
            queue.finish_step(step, start.elapsed(), &answer)?;
        }
        Ok(())
    }
}

fn call_kernel(phase: Phase, path: &Path, new_path: &Path) -> std::io::Result<Answer> {
    let mut buffer = [0; 256];
    match phase {
        Phase::List => unreachable!("no worker runs this phase"),
        Phase::Lookup | Phase::Getattr => {}
        Phase::Create | Phase::PrepareFiles => {
            return Ok(Answer::Inode(InodeId(fs::File::create_new(path)?.metadata()?.ino())));
        }
        Phase::Readdir => {
            let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().into_vec()));
            return names.collect::<Result<_, _>>().map(Answer::Names);
        }
        Phase::Statfs => return Ok(Answer::Capacity(rustix::fs::statvfs(path)?.f_blocks)),
        Phase::Readlink => {
            return Ok(Answer::Bytes(fs::read_link(path)?.into_os_string().into_vec()));
        }
        Phase::Getxattr => {
            let length = rustix::fs::getxattr(path, XATTR_NAME, &mut buffer)?;
            return Ok(Answer::Bytes(buffer[..length].to_vec()));
        }
        Phase::Listxattr => {
            let length = rustix::fs::listxattr(path, &mut buffer)?;
            let names = buffer[..length.saturating_sub(1)].split(|&byte| byte == 0);
            return Ok(Answer::Names(names.map(Vec::from).collect()));
        }
        Phase::Setattr => {
            fs::set_permissions(path, fs::Permissions::from_mode(CHANGED_MODE.into()))?
        }
        Phase::Setxattr => {
            rustix::fs::setxattr(path, XATTR_NAME, VALUE.as_bytes(), XattrFlags::CREATE)?
        }
        Phase::Removexattr => rustix::fs::removexattr(path, XATTR_NAME)?,
        Phase::OpenClose => drop(fs::File::open(path)?),
        Phase::Unlink => fs::remove_file(path)?,
        Phase::Symlink => std::os::unix::fs::symlink(VALUE, path)?,
        Phase::Mkdir | Phase::PrepareDirectories => fs::create_dir(path)?,
        Phase::Rmdir => fs::remove_dir(path)?,
        Phase::Link => fs::hard_link(path, new_path)?,
        Phase::Rename | Phase::CrossShardRename | Phase::DirectoryMove => {
            fs::rename(path, new_path)?
        }
    }
    if phase.creates_inode() || matches!(phase, Phase::Lookup | Phase::Getattr) {
        return Ok(Answer::Inode(InodeId(fs::symlink_metadata(path)?.ino())));
    }
    Ok(Answer::Done)
}
