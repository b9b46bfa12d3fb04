# Bug: WRONG-89
# Guest: it needs the NFS server and client of the kernel
# Seconds: 50
# Cores: 2
"""On NFS version 3, a failed lookup stays cached if the bucket changes twice within one unit of the server's times.

The export is ext4 with 128-byte inodes, whose unit is 1 s instead of one tick. Mount B reads an empty file, and then mount A
writes, syncs and closes it.

Expected: mount B reads the contents. With --control the export has 256-byte inodes.
"""

import os
import tempfile

from mount_support import Cluster, try_call
from public_helpers import read_file, write_file
from reproducer import IS_CONTROL, run_reproducer, run_shell

ROUND_COUNT = 6


def start_server():
    packages = os.path.join(os.environ["REPRODUCER_SOURCE"], "target/tools/guest/")
    export, image = tempfile.mkdtemp(), tempfile.mktemp()
    run_shell(
        f"""
        for module in loop crc16 mbcache jbd2 crc32c_generic ext4; do
            {packages}/bin/busybox insmod $(find {packages}/lib/modules/*/kernel/{{drivers/block,lib,fs,crypto}} -name $module.ko)
        done
        mkfs.ext4 -q -b 4096 -I {256 if IS_CONTROL else 128} {image} 64M
        mount -o loop {image} {export}
        mount -t tmpfs state /var/lib 2> /dev/null || mkdir -p /var/lib
        mkdir -p /var/lib/nfs /run/etc /run/rpcbind
        touch /var/lib/nfs/etab /var/lib/nfs/rmtab
        mount -t nfsd nfsd /proc/fs/nfsd
        exportfs -i -o rw,sync,fsid=0,no_root_squash,no_subtree_check,insecure 10.201.0.0/16:{export}
        cp -L /etc/{{services,protocols,hosts,nsswitch.conf,passwd,group,netconfig,ld.so.cache}} /run/etc
        echo '_rpc:x:900:900::/:/bin/false' >> /run/etc/passwd
        mount --bind /run/etc /etc
        rpcbind
        rpc.mountd -p 20048
        echo "+3 -4" > /proc/fs/nfsd/versions
        echo "tcp 2049" > /proc/fs/nfsd/portlist
        echo 4 > /proc/fs/nfsd/threads
        """
    )
    return export


def mount_client(index, export):
    mountpoint, name, subnet = tempfile.mkdtemp(), f"host{index}", f"10.201.{index}"
    options = f"vers=3,nolock,proto=tcp,port=2049,mountport=20048,mountproto=tcp,addr={subnet}.1,mountaddr={subnet}.1"
    run_shell(
        f"""
        ip netns add {name}
        ip link add {name} type veth peer name uplink netns {name}
        ip address add {subnet}.1/24 dev {name}
        ip link set {name} up
        nsenter --net=/run/netns/{name} bash -ec '
            ip address add {subnet}.2/24 dev uplink
            ip link set uplink up
            mount -i -t nfs -o {options} {subnet}.1:{export} {mountpoint}'
        """
    )
    return mountpoint


def main():
    export, results = start_server(), []
    with Cluster(replica_count=1) as cluster:
        writer, reader = [cluster.start_mount(f"--data-directory {mount_client(index, export)}") for index in range(2)]
        for index in range(ROUND_COUNT):
            with open(f"{writer}/s0/file{index}", "wb", buffering=0) as file:
                write_file(f"{writer}/s0/other{index}", b"x")
                assert read_file(f"{reader}/s0/file{index}") == b""
                file.write(b"data")
                os.fsync(file.fileno())
            results.append(try_call(read_file, f"{reader}/s0/file{index}"))
    print(f"{results.count('EIO')} of {ROUND_COUNT} reads gave EIO: {results}")
    return results != [b"data"] * ROUND_COUNT


run_reproducer(main)
