//! Programs on the client library, for scripts whose calls no command makes.

use std::task::{Context, Waker};
use std::time::Duration;

use flushline_client::{Client, FinalSymlink};
use flushline_protocol::{
    Attributes, FileKind, ImportedEntry, ImportedInode, Inode, InodeId, Name, Operation,
};

use crate::library_session::serve_requests;

#[tokio::main(flavor = "current_thread")]
pub async fn run_client(arguments: &[String]) {
    let [name, cluster_directory, arguments @ ..] = arguments else {
        panic!("expected a function name and a cluster directory, got {arguments:?}");
    };
    let client = Client::connect(cluster_directory).unwrap();
    match name.as_str() {
        "drop_creates" => drop_creates(&client, arguments[0] == "id").await,
        "drop_sessions" => drop_sessions(&client, arguments[0] == "keep").await,
        "create_on_request" => create_on_request(&client).await,
        "import_large_files" => import_large_files(&client, arguments[0].parse().unwrap()).await,
        "serve_requests" => serve_requests(cluster_directory, arguments).await,
        _ => panic!("unknown function {name}"),
    }
}

fn poll_once(future: impl Future) {
    _ = std::pin::pin!(future).poll(&mut Context::from_waker(Waker::noop()));
}

/// Starts ten creates in `/s0`, and drops each future after its first poll.
async fn drop_creates(client: &Client, is_by_id: bool) {
    let directory = client.resolve_path("/s0", FinalSymlink::Follow).await.unwrap().id;
    for index in 0..10 {
        if is_by_id {
            poll_once(client.create(directory, Name::new(format!("f{index}")).unwrap(), 0o644));
        } else {
            poll_once(client.create_file(format!("/s0/f{index}"), 0o644));
        }
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    client.fsync().await.unwrap();
}

/// Starts ten creates in `/s0`, each in a session that is dropped with its future unless it is kept.
async fn drop_sessions(client: &Client, keeps_sessions: bool) {
    let directory = client.resolve_path("/s0", FinalSymlink::Follow).await.unwrap().id;
    let mut kept_sessions = Vec::new();
    for index in 0..10 {
        let session = client.open_session();
        poll_once(session.create(directory, Name::new(format!("f{index}")).unwrap(), 0o644));
        kept_sessions.extend(keeps_sessions.then_some(session));
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    client.fsync().await.unwrap();
}

/// Prints the session id, reads a directory's id from standard input, and creates a file there.
async fn create_on_request(client: &Client) {
    client.create_directories("/before", 0o755, None).await.unwrap();
    println!("{}", client.session_id().0);
    let id = std::io::stdin().lines().next().unwrap().unwrap().parse().unwrap();
    let result = client.create(InodeId(id), Name::new("after-eviction").unwrap(), 0o644).await;
    println!("{:?}", result.map(|_| ()));
}

/// Imports `file_count` files with 16,000 bytes of attributes each in one call, and prints its error.
async fn import_large_files(client: &Client, file_count: u32) {
    let parent = InodeId::ROOT;
    let id = flushline_client_core::select_shard(parent.shard());
    let root = client.getattr(parent).await.unwrap();
    let attributes = Attributes { id, kind: FileKind::File, ..root };
    let xattrs = [("user.a".into(), vec![0; 16000].into())].into();
    let inode = Inode { xattrs, ..attributes.into() };
    let entries = Vec::from_iter((0..file_count).map(|index| ImportedEntry {
        parent,
        name: Name::new(format!("f{index}")).unwrap(),
        inode: ImportedInode::New(inode.clone().into()),
    }));
    let result = client.execute(Operation::Import { shard: parent.shard(), entries }).await;
    println!("{:?}", result.err());
}
