"""Mounts that share one data directory, on a local filesystem or on NFS."""

import contextlib
import glob
import os
import shutil
import subprocess
import tempfile

from mount_support import Cluster
from reproducer import require, run_shell


@contextlib.contextmanager
def start_data_mounts(mount_count=2, options="", data_directory=None, **cluster_options):
    """Yields a cluster and `mount_count` mounts of it. The cluster has one shard of one replica by default."""
    with tempfile.TemporaryDirectory() as default_directory, Cluster(**{"replica_count": 1, **cluster_options}) as cluster:
        cluster.data_directory = data_directory or default_directory
        options = f"--data-directory {cluster.data_directory} {options}"
        yield cluster, [cluster.start_mount(options) for _ in range(mount_count)]


@contextlib.contextmanager
def mount_ext4(size_mib):
    """Yields the mountpoint of a new ext4 filesystem of `size_mib`."""
    with tempfile.TemporaryDirectory() as directory:
        image, mountpoint = f"{directory}/image", f"{directory}/ext4"
        os.mkdir(mountpoint)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image, f"{size_mib}M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, mountpoint], check=True)
        try:
            yield mountpoint
        finally:
            subprocess.run(["umount", "-l", mountpoint])


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, contents):
    """Returns once `contents` are durable."""
    with open(path, "wb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


def start_nfs_server():
    """Exports a new tmpfs to `mount_nfs_client`, and returns its path. Needs the header `# Guest`."""
    require(shutil.which("rpc.nfsd"), "nfs-kernel-server is not installed")
    with open("/proc/filesystems") as filesystems:
        require("nfsd" in filesystems.read(), "the kernel has no NFS server")
    export = tempfile.mkdtemp()
    run_shell(
        f"""
        mount -t tmpfs export {export}
        mount -t tmpfs state /var/lib 2> /dev/null || mkdir -p /var/lib
        mkdir -p /var/lib/nfs/v4recovery
        touch /var/lib/nfs/etab /var/lib/nfs/rmtab
        mount -t nfsd nfsd /proc/fs/nfsd
        exportfs -i -o rw,sync,fsid=0,no_root_squash,no_subtree_check,insecure 10.201.0.0/16:{export}
        rpc.mountd --no-nfs-version 3
        echo "-3 +4" > /proc/fs/nfsd/versions
        echo "tcp 2049" > /proc/fs/nfsd/portlist
        echo 4 > /proc/fs/nfsd/threads
        echo Y > /proc/fs/nfsd/v4_end_grace
        """
    )
    return export


def mount_nfs_client(index, options=""):
    """Returns a mountpoint of the export. Its own network namespace and host name make it a separate client for the server."""
    mountpoint, name, subnet = tempfile.mkdtemp(), f"host{index}", f"10.201.{index}"
    options = ",".join(filter(None, [f"vers=4.2,addr={subnet}.1,clientaddr={subnet}.2", options]))
    run_shell(
        f"""
        ip netns add {name}
        ip link add {name} type veth peer name uplink netns {name}
        ip address add {subnet}.1/24 dev {name}
        ip link set {name} up
        nsenter --net=/run/netns/{name} unshare --uts bash -ec '
            echo {name} > /proc/sys/kernel/hostname
            ip address add {subnet}.2/24 dev uplink
            ip link set uplink up
            mount -i -t nfs4 -o {options} {subnet}.1:/ {mountpoint}'
        """
    )
    return mountpoint


@contextlib.contextmanager
def start_nfs_mounts(nfs_options=""):
    """Yields the export's directory on the server, its mountpoints on two NFS clients, and /s0 on a mount of each client."""
    export = start_nfs_server()
    nfs_mounts = [mount_nfs_client(index, nfs_options) for index in range(2)]
    assert len(os.listdir("/proc/fs/nfsd/clients")) == 2, "expected two NFS clients"
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount(f"--data-directory {nfs_mount}") for nfs_mount in nfs_mounts]
        yield export, nfs_mounts, [f"{mount}/s0" for mount in mounts]


def read_object(export, path):
    """Returns the contents of the file `path` as the NFS server has them."""
    (object_path,) = glob.glob(f"{export}/objects/*/{os.stat(path).st_ino}")
    return read_file(object_path)
