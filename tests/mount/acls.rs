//! Random ACLs, callers and calls on ext4, on the mounts and in the library, which must all agree.
//!
//! On a mount the kernel checks first, so only the library shows that the service grants no more than ext4.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, Client, Credentials, Error, FinalSymlink, Layout, Name, XattrMode,
};
use flushline_random::Random;
use futures_util::FutureExt;
use nix::sched::{CloneFlags, unshare};
use rustix::fs::{self as system, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use serde_json::{Value, json};

use crate::Mounts;
use crate::common::{TestCluster, wait_until};

const ACCESS: &str = "system.posix_acl_access";
const DEFAULT: &str = "system.posix_acl_default";
const PATHS: [&str; 10] = ["d", "d/d", "d/f", "d/d/f", "d/d/d", "s", "s/d", "s/f", "s/g", "s/d/f"];

#[derive(Clone, Debug)]
enum Call {
    Create(u16),
    Mkdir(u16),
    Remove,
    Rename(&'static str),
    Chmod(u16),
    Chown(u32, u32),
    SetXattr(&'static str, Vec<u8>),
    RemoveAcl(&'static str),
    GetXattr(&'static str),
    /// With a mask of 4 (read) and 2 (write).
    Open(u8),
    Stat,
}

#[derive(Debug)]
struct Step {
    caller: Credentials,
    umask: u16,
    path: &'static str,
    call: Call,
}

/// What a call has read, or its errno.
type Outcome = Result<String, i32>;

fn sample_acl(random: &mut Random) -> Vec<u8> {
    let mut tags = vec![0x01u16, 0x04, 0x20];
    tags.extend((0..random.sample_index(4)).map(|_| random.sample_choice(&[0x02, 0x08])));
    if (tags.len() > 3) == random.sample_bool(0.95) {
        tags.push(0x10);
    }
    tags.sort_unstable();
    let mut value = 2u32.to_le_bytes().to_vec();
    for tag in tags {
        let permissions = if random.sample_bool(0.5) { 7 } else { random.sample_below(8) as u16 };
        value.extend([tag, permissions].map(u16::to_le_bytes).as_flattened());
        value.extend((random.sample_between(1, 3) as u32).to_le_bytes());
    }
    value
}

fn sample_step(random: &mut Random) -> Step {
    let [uid, gid, group, owner] = [(); 4].map(|()| random.sample_between(1, 3) as u32);
    let mode = random.sample_choice(&[0o777, 0o777, 0o2777, 0o1775, 0o666, 0o750, 0o705]);
    let (name, path) = (random.sample_choice(&[ACCESS, DEFAULT]), random.sample_choice(&PATHS));
    let (is_directory, is_top) = (path.ends_with(['d', 's']), path.len() == 1);
    let call = match random.sample_below(24) {
        0..4 if is_directory => Call::Mkdir(mode),
        0..4 => Call::Create(mode & 0o777),
        4 if !is_top => Call::Remove,
        5 if !is_directory => Call::Rename(random.sample_choice(&["d/f", "s/f", "s/g", "s/d/f"])),
        6 => Call::Chmod(mode),
        7 => Call::Chown(owner, group),
        8..12 => Call::SetXattr(if is_directory { name } else { ACCESS }, sample_acl(random)),
        12 => Call::RemoveAcl(if is_directory { name } else { ACCESS }),
        // Only Linux reserves the attributes of a sticky directory for its owner.
        13 if !is_directory => Call::SetXattr("user.a", vec![uid as u8]),
        14..17 => Call::GetXattr(random.sample_choice(&[ACCESS, DEFAULT, "user.a"])),
        17..22 => Call::Open(if is_directory { 4 } else { random.sample_choice(&[2, 4, 6]) }),
        _ => Call::Stat,
    };
    let needs_owner = matches!(call, Call::Chmod(_) | Call::SetXattr(ACCESS | DEFAULT, _));
    let is_root =
        matches!(call, Call::Chown(..)) || random.sample_bool(if needs_owner { 0.5 } else { 0.05 });
    let groups = Vec::from_iter(random.sample_bool(0.5).then_some(group));
    let caller = Credentials { uid: if is_root { 0 } else { uid }, gid, groups };
    Step { caller, umask: random.sample_choice(&[0, 0o022, 0o027]), path, call }
}

fn run_system_call(root: &Path, step: &Step) -> Result<String, Errno> {
    let Step { caller, umask, path, call } = step;
    let to_mode = |bits: &u16| Mode::from_raw_mode((*bits).into());
    unshare(CloneFlags::CLONE_FS).unwrap();
    rustix::process::chdir(root)?;
    rustix::process::umask(to_mode(umask));
    let (uid, gid) = (Uid::from_raw(caller.uid), Gid::from_raw(caller.gid));
    set_thread_groups(&Vec::from_iter(caller.groups.iter().copied().map(Gid::from_raw)))?;
    set_thread_res_gid(gid, gid, gid)?;
    set_thread_res_uid(uid, uid, uid)?;
    let path = *path;
    match call {
        Call::Create(mode) => _ = system::open(path, OFlags::CREATE | OFlags::EXCL, to_mode(mode))?,
        Call::Mkdir(mode) => system::mkdir(path, to_mode(mode))?,
        Call::Remove if path.ends_with('d') => system::rmdir(path)?,
        Call::Remove => system::unlink(path)?,
        Call::Rename(target) => system::rename(path, *target)?,
        Call::Chmod(mode) => system::chmod(path, to_mode(mode))?,
        &Call::Chown(uid, gid) => {
            system::chown(path, Some(Uid::from_raw(uid)), Some(Gid::from_raw(gid)))?
        }
        Call::SetXattr(name, value) => system::setxattr(path, *name, value, XattrFlags::empty())?,
        Call::RemoveAcl(name) => system::removexattr(path, *name)?,
        Call::GetXattr(name) => {
            let mut value = [0; 256];
            let length = system::getxattr(path, *name, &mut value)?;
            return Ok(format!("{:?}", &value[..length]));
        }
        Call::Open(access) => {
            let flags = [OFlags::WRONLY, OFlags::RDONLY, OFlags::RDWR][usize::from(access / 2 - 1)];
            system::open(path, flags, Mode::empty())?;
        }
        Call::Stat => {
            let status = system::stat(path)?;
            return Ok(format!(
                "{:o} {} {}",
                status.st_mode & 0o7777,
                status.st_uid,
                status.st_gid
            ));
        }
    }
    Ok(String::new())
}

/// Each call has a thread of its own, which takes the caller's credentials.
fn run_on_filesystem(root: &Path, step: &Step) -> Outcome {
    let result = std::thread::scope(|scope| scope.spawn(|| run_system_call(root, step)).join());
    result.unwrap().map_err(Errno::raw_os_error)
}

async fn run_library_call(
    client: &Client,
    step: &Step,
    stripe_count: u16,
) -> Result<String, Error> {
    let client = client.with_caller(step.caller.clone()).with_umask(step.umask);
    let locate = |path| Path::new("/library").join(path);
    let (path, unchanged) = (locate(step.path), AttributeChanges::default());
    let resolve =
        async || Ok::<_, Error>(client.resolve_path(&path, FinalSymlink::Follow).await?.id);
    match step.call.clone() {
        Call::Create(mode) => _ = client.create_file(&path, mode).await?,
        // Linux takes no setgid bit from a mkdir.
        Call::Mkdir(mode) => {
            let layout = Layout { stripe_count, first_shard: None };
            client.create_directory_with_layout(&path, mode & 0o1777, layout).await?;
        }
        Call::Remove if step.path.ends_with('d') => _ = client.remove_directory(&path).await?,
        Call::Remove => _ = client.remove_file(&path).await?,
        Call::Rename(target) => _ = client.rename_path(&path, locate(target), false).await?,
        Call::Chmod(mode) => {
            client
                .setattr(resolve().await?, AttributeChanges { mode: Some(mode), ..unchanged })
                .await?;
        }
        Call::Chown(uid, gid) => {
            let changes = AttributeChanges { uid: Some(uid), gid: Some(gid), ..unchanged };
            client.setattr(resolve().await?, changes).await?;
        }
        Call::SetXattr(name, value) => {
            client.setxattr(resolve().await?, name, value, XattrMode::CreateOrReplace).await?;
        }
        Call::RemoveAcl(name) => _ = client.removexattr(resolve().await?, name).await?,
        Call::GetXattr(name) => {
            let value: Bytes = client.getxattr(resolve().await?, name).await?;
            return Ok(format!("{:?}", &value[..]));
        }
        Call::Open(_) if step.path.ends_with(['d', 's']) => {
            client.readdir(resolve().await?, None, 1).await?;
        }
        Call::Open(access) => _ = client.open(resolve().await?, access).await?,
        Call::Stat => {
            let found = client.stat_path(&path, FinalSymlink::Follow).await?;
            return Ok(format!("{:o} {} {}", found.unix_mode(), found.uid, found.gid));
        }
    }
    Ok(String::new())
}

/// An ext4 filesystem in the working directory of `mounts`.
struct Ext4Mount(PathBuf);

impl Ext4Mount {
    fn create(mounts: &Mounts) -> Self {
        mounts.run_script(
            "mkdir ext4; truncate -s 32M image; mkfs.ext4 -q -b 4096 image; mount -o loop,acl image ext4",
        );
        Self(mounts.path().join("ext4"))
    }
}

impl Drop for Ext4Mount {
    fn drop(&mut self) {
        _ = std::process::Command::new("umount").arg(&self.0).status();
    }
}

/// `FLUSHLINE_ACL_CALL_COUNT=100000` gives the full run.
#[test]
fn random_acls_and_callers_give_the_results_of_ext4() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &["mkfs.ext4"]) else { return };
    let call_count =
        std::env::var("FLUSHLINE_ACL_CALL_COUNT").map_or(2000, |text| text.parse().unwrap());
    let ext4 = Ext4Mount::create(&mounts);
    mounts.cluster.run("fs mkdir -p /mount/d /library/d");
    mounts.cluster.run("fs mkdir --stripes 2 /mount/s /library/s");
    mounts.run_script("mkdir -m 755 ext4/{d,s}");
    let client = Client::connect(mounts.cluster.path()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (mut random, mut success_count, mut refusal_count) = (Random::new(1), 0, 0);
    for index in 0..call_count {
        let step = sample_step(&mut random);
        let expected = run_on_filesystem(&ext4.0, &step);
        let root = mounts.path().join(random.sample_choice(&["a/mount", "b/mount"]));
        assert_eq!(run_on_filesystem(&root, &step), expected, "mount, call {index}: {step:?}");
        let result =
            runtime.block_on(run_library_call(&client, &step, random.sample_choice(&[1, 2])));
        assert_eq!(
            result.map_err(|error| error.to_posix().1),
            expected,
            "library, call {index}: {step:?}"
        );
        success_count += usize::from(expected.is_ok() && step.caller.uid != 0);
        refusal_count += usize::from(expected == Err(Errno::ACCESS.raw_os_error()));
    }
    println!("{success_count} calls of users succeeded, and {refusal_count} gave EACCES");
    assert!(success_count.min(refusal_count) > call_count / 10);
    assert!(mounts.cluster.run("fsck").starts_with("clean"));
}

/// As on ext4, where the random calls found it.
#[test]
fn one_group_entry_must_grant_both_write_and_search() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    for command in [
        "mkdir -m 777 /open",
        "mkdir /split",
        "create /open/file /split/file",
        "setfacl -m g:7:w,g:8:x /split",
    ] {
        cluster.run(&format!("fs {command}"));
    }
    let mut client = cluster.start_batch_client();
    let mut call_as_member = |mut request: Value| {
        request["caller"] = json!({"uid": 1, "gid": 7, "groups": [8]});
        client.call(request)["error"].take()
    };
    assert_eq!(call_as_member(json!({"op": "stat", "path": "/split/file"})), Value::Null);
    for request in [
        json!({"op": "create", "path": "/split/new"}),
        json!({"op": "unlink", "path": "/split/file"}),
        json!({"op": "rename", "path": "/open/file", "to": "/split/new"}),
    ] {
        assert_eq!(call_as_member(request), "EACCES");
    }
}

#[test]
fn lease_covers_the_acl_of_its_directory() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.run("fs mkdir --mode 750 /shared");
    cluster.run("fs create /shared/file");
    cluster.run("fs setfacl --modify u:7:rx,u:8:r /shared");
    let client = Client::connect(cluster.path()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let directory =
        runtime.block_on(client.resolve_path("/shared", FinalSymlink::Follow)).unwrap().id;
    let may_search = async |uid| {
        let client = client.with_caller(Credentials { uid, gid: 1, groups: Vec::new() });
        client.lookup(directory, Name::new("file").unwrap()).await.is_ok()
    };
    // Only the cache answers without waiting.
    wait_until("both results come from the cache", || {
        [7, 8].map(|uid| may_search(uid).now_or_never()) == [Some(true), Some(false)]
    });
    // The mode stays the same.
    cluster.run("fs setfacl --modify u:7:r,u:8:rx /shared");
    assert_eq!([7, 8].map(|uid| runtime.block_on(may_search(uid))), [false, true]);
}

#[test]
fn acls_survive_import_export_and_backup() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &["mkfs.ext4", "setfacl"]) else {
        return;
    };
    let (_ext4, root) = (Ext4Mount::create(&mounts), mounts.path().display());
    mounts.run_script(
        "cd ext4; mkdir -m 750 tree; mkdir tree/plain
        setfacl -m u:7:rx -m d:g:8:rwx,d:o::- tree
        mkdir tree/shared; touch tree/shared/file; mkfifo tree/fifo; ln -s fifo tree/link
        setfacl -m u:9:rw,m::r tree/shared/file",
    );
    // What the destination inherits must not stay.
    mounts.cluster.run("fs setfacl --default --modify u:5:rwx /");
    let list_acls = |path: &str| {
        mounts.run_script(&format!("cd {path}; find . ! -type l | sort | xargs getfacl --numeric"))
    };
    for (source, name) in [("tree", "imported"), ("tree/plain", "plain")] {
        mounts.cluster.run(&format!("import {root}/ext4/{source} /{name}"));
        assert_eq!(list_acls(&format!("a/{name}")), list_acls(&format!("ext4/{source}")));
    }
    let listing = mounts.cluster.run("export /imported");
    fs::write(mounts.path().join("listing"), &listing).unwrap();
    mounts.cluster.run(&format!("import {root}/listing /copy"));
    assert_eq!(list_acls("b/copy"), list_acls("ext4/tree"));

    mounts.cluster.run(&format!("cluster backup {root}/backup"));
    let restored = TestCluster::create();
    restored.run(&format!("cluster restore {root}/backup"));
    assert_eq!(restored.run("export /imported"), listing);
    let open_as = |uid| {
        let caller = json!({"uid": uid, "gid": 1, "groups": []});
        let request = json!({"op": "readdir", "path": "/imported", "caller": caller});
        restored.start_batch_client().call(request)["ok"].take()
    };
    assert_eq!([7, 6].map(open_as), [true, false]);
}

#[test]
fn fs_commands_edit_acls_like_setfacl() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1", &["setfacl"]) else { return };
    mounts.run_script("mkdir -m 750 a/by-tool a/by-fs");
    let list_acls = |path: &str| mounts.run_script(&format!("getfacl -cnE b/{path}"));
    for options in ["-m u:7:rw,g:8:x", "-m m::r", "-x u:7", "-d -m g:9:rwx", "-d -m o::r"] {
        mounts.run_script(&format!("setfacl {options} a/by-tool"));
        mounts.cluster.run(&format!("fs setfacl {options} /by-fs"));
        assert_eq!(
            mounts.cluster.run("fs getfacl /by-fs") + "\n",
            list_acls("by-tool"),
            "{options}"
        );
    }
    mounts.run_script("umask 077; mkdir a/by-tool/directory; touch a/by-tool/file");
    mounts.cluster.run("fs mkdir /by-fs/directory");
    mounts.cluster.run("fs create /by-fs/file");
    for name in ["directory", "file"] {
        assert_eq!(list_acls(&format!("by-fs/{name}")), list_acls(&format!("by-tool/{name}")));
    }
    assert!(mounts.cluster.run("fs ls -l /by-fs/file").starts_with("-0664+"));
    mounts.cluster.run("fs setfacl --remove-all /by-fs/file");
    assert_eq!(mounts.path().join("a/by-fs/file").metadata().unwrap().mode(), 0o100644);
    mounts.cluster.assert_fails("fs setfacl -m u:root:r /by-fs", 2, "numeric id");
    mounts.cluster.assert_fails("fs setfacl -d -m u:1:r /by-fs/file", 1, "EACCES");
}
