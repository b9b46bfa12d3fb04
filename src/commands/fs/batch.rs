//! `fs batch`: one session, and exactly one reply line for each request line.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read, stdin};
use std::time::{Duration, SystemTime};

use flushline_client::{
    Attributes, Client, Errno, Error, Failure, FinalSymlink, Layout, LockHandle, LockRange,
    MAX_QUEUED_WATCH_EVENTS, Mutation, OpenFile, ReportedSize, SizeReport, Watcher, XattrMode,
    to_file_time,
};
use futures_util::FutureExt;
use futures_util::stream::{self, LocalBoxStream, StreamExt};
use serde_json::{Value, json};

use super::batch_output::ReplyWriter;
use super::batch_request::{Line, Mode, Request, parse_line};
use super::batch_window::{Footprint, Window};
use super::format::{
    encode_attributes, encode_bytes, encode_error, encode_file_lock, encode_usage,
    encode_watch_event,
};
use super::{DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE, UMASK, call_on_inode, change_attributes};
use crate::exit::Exit;

const MAX_LINE_BYTES: usize = 1 << 20;

#[derive(serde::Serialize)]
struct Reply {
    ok: bool,
    #[serde(flatten)]
    fields: Value,
}

impl From<Result<Value, Error>> for Reply {
    fn from(result: Result<Value, Error>) -> Self {
        Self { ok: result.is_ok(), fields: result.unwrap_or_else(|error| encode_error(&error)) }
    }
}

/// The inner error describes an invalid line.
type InputLine = io::Result<Result<Line, String>>;

/// The replies carry the errors. The exit code is 1 only if the implicit fsync at the end fails.
pub async fn run_batch(client: &Client, concurrency: usize) -> anyhow::Result<Exit> {
    client.prefetch_ids();
    let (mut handles, output) = (Handles::default(), ReplyWriter::new(concurrency));
    let result = tokio::select! {
        biased;
        // `finish_output` returns the error.
        () = output.wait_for_failure() => Ok(()),
        result = execute_lines(client, concurrency, &mut handles, &output) => result,
    };
    output.finish_output().and(result)?;
    if let Err(error) = handles.finish_session(client).await {
        eprintln!("error: at the end of the input: {}", encode_error(&error));
        return Ok(Exit::Failure);
    }
    Ok(Exit::Success)
}

/// Ends at the end of the input, or after a failed write.
async fn execute_lines(
    client: &Client,
    concurrency: usize,
    handles: &mut Handles,
    output: &ReplyWriter,
) -> io::Result<()> {
    let print_reply = |reply: Reply| output.print_line(serde_json::to_string(&reply)? + "\n");
    let (mut input, mut window) = (open_input(concurrency), Window::new());
    loop {
        let read_line =
            async { if output.wait_for_capacity().await { input.next().await } else { None } };
        let line = tokio::select! {
            biased;
            line = read_line => line,
            Some(reply) = window.pop_result() => {
                print_reply(reply)?;
                continue;
            }
        };
        output.start_request();
        let footprint = match &line {
            Some(Ok(Ok(line))) => Footprint::from_request(&line.request),
            _ => None,
        };
        while footprint.is_none()
            && let Some(reply) = window.pop_result().await
        {
            print_reply(reply)?;
        }
        let Line { request, durability, caller, umask } = match line.transpose()? {
            Some(Ok(line)) => line,
            Some(Err(message)) => {
                let fields = json!({"error": "EINVAL", "message": message});
                print_reply(Reply { ok: false, fields })?;
                continue;
            }
            None => return Ok(()),
        };
        let caller = caller.unwrap_or_else(|| client.caller().clone());
        let client = client.with_caller(caller).with_durability(durability).with_umask(umask);
        let client = match request.is_mutation() {
            true => client.with_mutation_scope(),
            false => client.with_call_scope(),
        };
        match footprint {
            Some(footprint) => window.push_request(footprint, async move {
                execute_path_request(&client, request).await.into()
            }),
            None => print_reply(handles.execute_request(&client, request).await.into())?,
        }
    }
}

/// Replies must not wait for more input, so a thread reads it if requests can be in flight meanwhile.
fn open_input(concurrency: usize) -> LocalBoxStream<'static, InputLine> {
    if concurrency == 1 {
        return stream::iter(read_lines()).boxed_local();
    }
    let (sender, mut receiver) = tokio::sync::mpsc::channel(concurrency);
    std::thread::spawn(move || read_lines().all(|line| sender.blocking_send(line).is_ok()));
    stream::poll_fn(move |context| receiver.poll_recv(context)).boxed_local()
}

/// Skips blank lines.
fn read_lines() -> impl Iterator<Item = InputLine> {
    let (mut input, mut line_number) = (stdin().lock(), 0u64);
    let mut read_line = move || loop {
        line_number += 1;
        let mut text = Vec::new();
        if (&mut input).take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut text)? == 0 {
            return Ok(None);
        }
        let line = if text.len() == MAX_LINE_BYTES && !text.ends_with(b"\n") {
            input.skip_until(b'\n')?;
            Err(format!("expected at most {MAX_LINE_BYTES} bytes"))
        } else {
            match text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).trim_ascii() {
                b"" => continue,
                text => parse_line(text),
            }
        };
        return Ok(Some(line.map_err(|message| format!("line {line_number}: {message}"))));
    };
    std::iter::from_fn(move || read_line().transpose())
}

#[derive(Default)]
struct Handles {
    last_handle: u64,
    files: BTreeMap<u64, OpenFile>,
    locks: BTreeMap<u64, (LockHandle, LockRange)>,
    watchers: BTreeMap<u64, Watcher>,
}

impl Handles {
    async fn execute_request(&mut self, client: &Client, request: Request) -> Result<Value, Error> {
        Ok(match request {
            Request::Open { path } => {
                let file =
                    call_on_inode(client, path, async |client, inode| client.open(inode, 0).await)
                        .await?;
                self.last_handle += 1;
                self.files.insert(self.last_handle, file.value);
                json!({"handle": self.last_handle, "saved": file.is_saved})
            }
            Request::Lock(request) => {
                let open = async |client: &Client, inode| client.open_lock_handle(inode).await;
                let (lock, waits) = (request.to_lock(), request.wait);
                let mut file = call_on_inode(client, request.path, open).await?;
                if waits {
                    file.lock(lock).await?
                } else {
                    file.try_lock(lock).await?
                }
                self.last_handle += 1;
                self.locks.insert(self.last_handle, (file, lock.range));
                json!({"handle": self.last_handle, "saved": true})
            }
            Request::TestLock(request) => {
                let (lock, waits) = (request.to_lock(), request.wait);
                let find_conflict = async |client: &Client, inode| {
                    client.create_lock_tester(inode).find_conflict(lock, waits).await
                };
                let conflict = call_on_inode(client, request.path, find_conflict).await?;
                json!({"conflict": conflict.map(encode_file_lock)})
            }
            Request::Close { handle }
                if let Some((mut file, range)) = self.locks.remove(&handle) =>
            {
                match file.unlock(range).await {
                    Ok(()) | Err(Error::Failed(Failure::Evicted)) => {}
                    Err(error @ Error::Failed(Failure::Lost)) => {
                        self.locks.insert(handle, (file, range));
                        return Err(error);
                    }
                    // The client closes the handle in the background.
                    Err(error) => return Err(error),
                }
                file.close().await.map(|()| json!({"saved": true}))?
            }
            Request::Fstat { handle } => {
                let inode = self.files.get(&handle).ok_or(Errno::EBADF)?.inode();
                encode_attributes(&client.getattr(inode).await?)
            }
            Request::Watch { path } => {
                let watcher =
                    call_on_inode(client, path, async |client, inode| client.watch(inode).await)
                        .await?;
                self.last_handle += 1;
                self.watchers.insert(self.last_handle, watcher);
                json!({"handle": self.last_handle})
            }
            Request::Events { handle, timeout_ms } => {
                let watcher = self.watchers.get_mut(&handle).ok_or(Errno::EBADF)?;
                let timeout = Duration::from_millis(timeout_ms.unwrap_or(0).into());
                json!({"events": collect_events(watcher, timeout).await?})
            }
            Request::Close { handle } => match self.files.remove(&handle) {
                Some(file) => {
                    encode_mutation(file.with_durability(client.durability()).close().await?)
                }
                None => self.watchers.remove(&handle).map(|_| json!({})).ok_or(Errno::EBADF)?,
            },
            request => execute_path_request(client, request).await?,
        })
    }

    async fn finish_session(self, client: &Client) -> Result<(), Error> {
        futures_util::future::join_all(self.files.into_values().map(OpenFile::close)).await;
        futures_util::future::join_all(self.locks.into_values().map(|(file, _)| file.close()))
            .await;
        client.fsync().await
    }
}

/// Waits up to `timeout` for one event, then takes those that are queued.
async fn collect_events(watcher: &mut Watcher, timeout: Duration) -> Result<Vec<Value>, Error> {
    let first = tokio::time::timeout(timeout, watcher.receive_event()).await.ok();
    let queued =
        std::iter::from_fn(|| tokio::task::unconstrained(watcher.receive_event()).now_or_never());
    let events = first.into_iter().chain(queued).take(MAX_QUEUED_WATCH_EVENTS);
    events.map(|event| Ok(encode_watch_event(&event?))).collect()
}

async fn execute_path_request(client: &Client, request: Request) -> Result<Value, Error> {
    Ok(match request {
        Request::Stat { path, follow } => encode_attributes(
            &client.stat_path(path, FinalSymlink::follow_if(follow == Some(true))).await?,
        ),
        Request::Readdir { path } => {
            // Each page has its own timeout, so the listing uses `client`.
            let names = call_on_inode(client, path, async |_, directory| {
                let (mut listing, mut names) = (client.list_directory(directory), Vec::new());
                while let Some(entries) = listing.read_page().await? {
                    names.extend(entries.iter().map(|entry| encode_bytes(entry.name.as_bytes())));
                }
                Ok(names)
            })
            .await?;
            Value::from_iter([("names", names)])
        }
        Request::Readlink { path } => {
            json!({"target": encode_bytes(&client.read_symlink(path).await?)})
        }
        Request::Statfs {} => encode_usage(&client.statfs().await?),
        Request::Getxattr { path, name } => {
            json!({"value": encode_bytes(&call_on_inode(client, path, async |client, inode| client.getxattr(inode, name.clone()).await).await?)})
        }
        Request::Listxattr { path } => {
            let names =
                call_on_inode(client, path, async |client, inode| client.listxattr(inode).await)
                    .await?;
            json!({"names": Value::from_iter(names.iter().map(|name| encode_bytes(name)))})
        }
        Request::Setattr(request) => {
            let changes = request.to_changes();
            encode_mutation(
                call_on_inode(client, request.path, async |client, inode| {
                    change_attributes(client, inode, changes).await
                })
                .await?,
            )
        }
        Request::Setxattr { path, name, value } => encode_mutation(
            call_on_inode(client, path, async |client, inode| {
                client
                    .setxattr(inode, name.clone(), value.clone(), XattrMode::CreateOrReplace)
                    .await
            })
            .await?,
        ),
        Request::Removexattr { path, name } => encode_mutation(
            call_on_inode(client, path, async |client, inode| {
                client.removexattr(inode, name.clone()).await
            })
            .await?,
        ),
        Request::ReportSize { path, size, block_count, truncation_count, mtime_ns } => {
            let mtime = mtime_ns.unwrap_or_else(|| to_file_time(SystemTime::now()));
            let truncation_count = truncation_count.unwrap_or(0);
            let report = SizeReport { truncation_count, size, block_count, mtime };
            let send_report =
                async |client: &Client, inode| client.report_size(inode, report).await;
            let ReportedSize { attributes, truncation_count, is_applied } =
                call_on_inode(client, path, send_report).await?;
            json!({"applied": is_applied, "truncation_count": truncation_count, "size": attributes.size})
        }
        Request::Fsync {} => client.fsync().await.map(|()| json!({}))?,
        request => execute_entry_mutation(client, request).await?,
    })
}

async fn execute_entry_mutation(client: &Client, request: Request) -> Result<Value, Error> {
    let get_file_mode = |mode: Option<Mode>| mode.map_or(DEFAULT_FILE_MODE & !UMASK, |mode| mode.0);
    Ok(match request {
        Request::Create { path, mode, xattrs } => {
            let (mode, xattrs) = (get_file_mode(mode), xattrs.into_iter().collect());
            encode_creation(client.create_file_with_xattrs(path, mode, xattrs).await?)
        }
        Request::Mkdir { path, mode, shard, stripes } => {
            let mode = mode.map_or(DEFAULT_DIRECTORY_MODE & !UMASK, |mode| mode.0);
            encode_creation(
                match stripes.map(|stripe_count| Layout { stripe_count, first_shard: shard }) {
                    Some(layout) => client.create_directory_with_layout(path, mode, layout).await?,
                    None => client.create_directory(path, mode, shard).await?,
                },
            )
        }
        Request::Mknod { path, kind, mode, device } => {
            let (parent, name) = client.resolve_file_parent(path).await?;
            let (mode, device) = (get_file_mode(mode), device.unwrap_or(0));
            encode_creation(client.mknod(parent, name, kind, mode, device).await?)
        }
        Request::Symlink { path, target } => {
            encode_creation(client.create_symlink(target, path).await?)
        }
        Request::Link { path, to } => {
            let Mutation { value, is_saved } = client.create_hard_link(path, to).await?;
            json!({"id": value.id, "saved": is_saved})
        }
        Request::Rename { path, to, no_replace } => {
            encode_mutation(client.rename_path(path, to, no_replace == Some(true)).await?)
        }
        Request::Unlink { path } => encode_mutation(client.remove_file(path).await?),
        Request::Rmdir { path } => encode_mutation(client.remove_directory(path).await?),
        _ => unreachable!("the callers execute every other request"),
    })
}

fn encode_creation(mutation: Mutation<Attributes>) -> Value {
    json!({"id": mutation.value.id, "saved": mutation.is_saved})
}

fn encode_mutation<T>(mutation: Mutation<T>) -> Value {
    json!({"saved": mutation.is_saved})
}
