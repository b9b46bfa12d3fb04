//! Connections.

use std::ffi::c_int;
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{OnceLock, RwLock, RwLockReadGuard};
use std::time::Duration;

use flushline_client::{Client, Cluster, Durability, LeasePolicy};

use crate::arguments::{Output, Text, to_mode};
use crate::calls::{CallError, CallResult, Handle, block_on, require_pointer, run_call};

pub type ClientArgument<'a> = Option<&'a Handle<Session>>;

pub struct Session {
    /// Each call holds a read lock, so the shutdown waits for it before it takes the client.
    client: RwLock<Option<Client>>,
    /// Keeps new calls from waiting behind the shutdown.
    is_closing: AtomicBool,
    shutdown_result: OnceLock<CallResult<c_int>>,
}

pub struct ClientGuard<'a>(RwLockReadGuard<'a, Option<Client>>);

impl Deref for ClientGuard<'_> {
    type Target = Client;

    fn deref(&self) -> &Client {
        self.0.as_ref().expect("`lock_client` has found the client")
    }
}

/// Returns the client for one call.
pub fn lock_client(session: ClientArgument) -> CallResult<ClientGuard> {
    let session = Handle::get_value(session)?;
    let guard = (!session.is_closing.load(Ordering::Relaxed))
        .then(|| session.client.read().expect("a panic aborts the process"));
    let build_error = || CallError { errno: libc::EBADF, message: "the client is closed".into() };
    guard.filter(|client| client.is_some()).map(ClientGuard).ok_or_else(build_error)
}

impl Session {
    fn new(client: Client) -> Self {
        let (is_closing, shutdown_result) = Default::default();
        Self { client: RwLock::new(Some(client)), is_closing, shutdown_result }
    }

    /// The first caller ends the session, and all others wait for its result.
    fn shut_down(&self) -> CallResult<c_int> {
        self.is_closing.store(true, Ordering::Relaxed);
        let end_session = || {
            let client = self.client.write().expect("a panic aborts the process").take();
            let client = client.expect("only the first shutdown takes the client");
            let result = block_on(client.fsync());
            // A listing or a file may keep the session until the process exits.
            client.return_leases();
            Ok(result.map(|()| 0)?)
        };
        self.shutdown_result.get_or_init(end_session).clone()
    }
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Options {
    timeout_ms: u32,
    umask: u32,
    is_async: bool,
    disables_leases: bool,
}

fn connect_client(directory: Text, options: Options) -> CallResult<Client> {
    let reject_input = |message| CallError { errno: libc::EINVAL, message };
    let directory = match directory.as_path() {
        Ok(path) => path.to_owned(),
        Err(_) => std::env::var_os("FLUSHLINE_CLUSTER").map(PathBuf::from).ok_or_else(|| {
            reject_input("pass cluster_directory or set FLUSHLINE_CLUSTER".into())
        })?,
    };
    let cluster = Cluster::load(directory).map_err(|error| reject_input(error.to_string()))?;
    let mut config = cluster.create_config();
    if options.timeout_ms > 0 {
        config.operation_timeout = Duration::from_millis(options.timeout_ms.into());
    }
    if options.disables_leases {
        config.lease_policy = LeasePolicy::Never;
    }
    let client = Client::new(config, cluster).map_err(|error| CallError {
        errno: error.raw_os_error().unwrap_or(libc::EIO),
        message: format!("cannot start the client: {error}"),
    })?;
    let durability = if options.is_async { Durability::Async } else { Durability::Sync };
    Ok(client.with_durability(durability).with_umask(to_mode(options.umask)))
}

#[unsafe(no_mangle)]
extern "C" fn flushline_connect(
    cluster_directory: Text,
    options: Option<&Options>,
    client: Output<Box<Handle<Session>>>,
) -> c_int {
    run_call(async {
        let options = options.copied().unwrap_or_default();
        let client = require_pointer(client)?;
        client.write(Handle::new(Session::new(connect_client(cluster_directory, options)?)));
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_fsync(client: ClientArgument) -> c_int {
    run_call(async { Ok(lock_client(client)?.fsync().await.map(|()| 0)?) })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_shutdown(client: ClientArgument) -> c_int {
    run_call(async { Handle::get_value(client)?.shut_down() })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_disconnect(client: Option<Box<Handle<Session>>>) -> c_int {
    run_call(async { Handle::take_value(client)?.shut_down() })
}
