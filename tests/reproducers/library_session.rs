//! Executes the requests of `support/interface_session.py` on the client library.

use std::time::Duration;

use flushline_client::{
    AttributeChanges, Client, Cluster, Config, Durability, Error, FileKind, FileTime, FinalSymlink,
    InodeId, SizeReport, XattrMode,
};
use serde_json::{Value, json};

const XATTR_NAME: &str = "user.name";

pub async fn serve_requests(cluster_directory: &str, arguments: &[String]) {
    let cluster = Cluster::load(cluster_directory).unwrap();
    let operation_timeout = Duration::from_secs(arguments[0].parse().unwrap());
    let durability = if arguments[1] == "async" { Durability::Async } else { Durability::Sync };
    let config = Config { operation_timeout, ..cluster.create_config() };
    let client = Client::new(config, cluster).unwrap().with_durability(durability);
    for line in std::io::stdin().lines() {
        let request: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let [name, path, to] = ["op", "path", "to"].map(|key| request[key].as_str().unwrap_or(""));
        match execute_request(&client, name, path, to).await {
            Ok(()) => println!("{}", json!({"ok": true})),
            Err(error) => println!("{}", json!({"ok": false, "error": error.to_posix().0})),
        }
    }
}

async fn execute_request(client: &Client, name: &str, path: &str, to: &str) -> Result<(), Error> {
    match name {
        "fsync" => client.fsync().await,
        "create" => client.create_file(path, 0o644).await.map(drop),
        "mkdir" => client.create_directory(path, 0o755, None).await.map(drop),
        "symlink" => client.create_symlink("target", path).await.map(drop),
        "link" => client.create_hard_link(path, to).await.map(drop),
        "rename" => client.rename_path(path, to, false).await.map(drop),
        "unlink" => client.remove_file(path).await.map(drop),
        "rmdir" => client.remove_directory(path).await.map(drop),
        "mknod" => {
            let client = client.with_call_scope();
            let (parent, name) = client.resolve_parent(path).await?;
            client.mknod(parent, name, FileKind::Fifo, 0o644, 0).await.map(drop)
        }
        _ => {
            let change = |client, inode| change_inode(client, name, inode);
            client.call_on_path(path, FinalSymlink::Follow, change).await
        }
    }
}

async fn change_inode(client: Client, name: &str, inode: InodeId) -> Result<(), Error> {
    let unchanged = AttributeChanges::default();
    let set_attributes = async |changes| client.setattr(inode, changes).await.map(drop);
    match name {
        "chmod" => set_attributes(AttributeChanges { mode: Some(0o600), ..unchanged }).await,
        "truncate" => set_attributes(AttributeChanges { size: Some(1), ..unchanged }).await,
        "setxattr" => client.setxattr(inode, XATTR_NAME, "new", XattrMode::Replace).await.map(drop),
        "removexattr" => client.removexattr(inode, XATTR_NAME).await.map(drop),
        "set_default_stripes" => client.set_default_stripes(inode, 2).await,
        "report_size" => {
            let report =
                SizeReport { truncation_count: 0, size: 1, block_count: 0, mtime: FileTime(0) };
            client.report_size(inode, report).await.map(drop)
        }
        _ => panic!("unknown request {name}"),
    }
}
