//! Connections.

use std::ffi::c_int;
use std::path::PathBuf;
use std::time::Duration;

use flushline_client::{Client, Cluster, Durability, LeasePolicy};

use crate::arguments::{Output, Text, to_mode};
use crate::calls::{CallError, CallResult, Handle, require_pointer, run_call};

pub type ClientArgument<'a> = Option<&'a Handle<Client>>;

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
    client: Output<Box<Handle<Client>>>,
) -> c_int {
    run_call(async {
        let options = options.copied().unwrap_or_default();
        require_pointer(client)?.write(Handle::new(connect_client(cluster_directory, options)?));
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_fsync(client: ClientArgument) -> c_int {
    run_call(async { Ok(Handle::get_value(client)?.fsync().await.map(|()| 0)?) })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_disconnect(client: Option<Box<Handle<Client>>>) -> c_int {
    run_call(async {
        let client = Handle::take_value(client)?;
        let result = client.fsync().await;
        // A listing or a file may keep the session until the process exits.
        client.return_leases();
        Ok(result.map(|()| 0)?)
    })
}
