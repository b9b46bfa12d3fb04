# Bug: HANG-84
# Seconds: 30
# Cores: 1
"""One unreadable sector makes a replica exit at every start, because its writes of 512 bytes go through the page cache.

The kernel reads a page before it changes a part of it, so such a write fails with EIO and never replaces the sector.
The disk is a loop device on a FUSE file whose bad 4 KiB become readable once they are written, as on a drive.
The sector is first in the unused log of a sole replica, and then the superblock of one replica of three.
With `--control` every sector is readable.
"""

import errno
import os
import pathlib
import struct
import subprocess
import tempfile

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import LOG_OFFSET, Session, print_event, start_cluster

PAGE_BYTES = 4096
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = (
    1,
    2,
    3,
    14,
    15,
    16,
    18,
    20,
    25,
    26,
    36,
)


def serve_image(device, image_path, marker):
    """Serves the file at `image_path`. While `marker` exists, the page at the offset of its size is unreadable."""
    image = os.open(image_path, os.O_RDWR)

    def encode_attributes(node):
        mode = 0o40755 if node == 1 else 0o100600
        return struct.pack("6Q10I", node, os.fstat(image).st_size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, PAGE_BYTES, 0)

    while True:
        request = os.read(device, (1 << 20) + PAGE_BYTES)
        _, opcode, unique, node = struct.unpack_from("2I2Q", request)
        error, reply = 0, b""
        if opcode in (READ, WRITE):
            offset, length = struct.unpack_from("QI", request, 48)
            bad_offset = marker.stat().st_size if marker.exists() else -PAGE_BYTES
            is_bad = offset < bad_offset + PAGE_BYTES and bad_offset < offset + length
            if opcode == WRITE:
                reply = struct.pack("2I", os.pwrite(image, request[80:], offset), 0)
                if is_bad:
                    marker.unlink()
            elif is_bad:
                error = errno.EIO
            else:
                reply = os.pread(image, length, offset)
        elif opcode == INIT:
            reply = struct.pack("4I2H2I", 7, 23, 0, 1 << 5, 0, 0, 1 << 17, 1).ljust(64, b"\0")
        elif opcode == LOOKUP:
            reply = struct.pack("4Q2I", 2, 0, 3600, 3600, 0, 0) + encode_attributes(2)
        elif opcode == GETATTR:
            reply = struct.pack("Q2I", 3600, 0, 0) + encode_attributes(node)
        elif opcode == OPEN:
            # FOPEN_DIRECT_IO
            reply = struct.pack("Q2I", 0, 1, 0)
        elif opcode in (FORGET, INTERRUPT):
            continue
        elif opcode not in (RELEASE, FSYNC, FLUSH):
            error = errno.ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(reply), -error, unique) + reply)


def move_to_block_device(disk_path, marker):
    """Returns a descriptor of the loop device, which is detached when its last descriptor is closed."""
    run_shell(f"mv {disk_path} image; mkdir served")
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "image", "served"], pass_fds=[device], check=True)
    if os.fork() == 0:
        try:
            serve_image(device, "image", marker)
        finally:
            os._exit(0)
    os.close(device)
    loop_path = subprocess.check_output(["losetup", "--find", "--show", "served/disk"], text=True).strip()
    descriptor = os.open(loop_path, os.O_RDONLY)
    run_shell(f"losetup --detach {loop_path}; ln -s {loop_path} {disk_path}")
    return descriptor


def shows_bug(is_superblock):
    os.chdir(tempfile.mkdtemp())
    replica_count, replica = (3, 1) if is_superblock else (1, 0)
    marker = pathlib.Path("bad-sector").resolve()
    with start_cluster(f"--shards 1 --replicas {replica_count} --capacity-gib 1") as cluster:
        cluster.run_command("fs create /saved")
        cluster.run_command("cluster down")
        descriptor = move_to_block_device(cluster.get_disk_path(replica), marker)
        if not IS_CONTROL:
            marker.write_bytes(bytes(0 if is_superblock else LOG_OFFSET + 16 * PAGE_BYTES))
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        cluster.run_command("cluster up --timeout 30", check=False)

        session = Session(cluster, concurrency=1)
        session.require_success("stat", path="/saved")
        created_count = next(
            (index for index in range(1000) if not session.execute_request("create", path=f"/f{index}")["ok"]), 1000
        )
        has_recovered = wait_until(cluster.is_healthy, 60) and session.execute_request("create", path="/last")["ok"]
        print_event(f"{created_count} creates succeeded\n{cluster.format_status()}")
        errors = [line for line in cluster.read_log(replica).splitlines() if "the replica cannot continue" in line]
        exit_count = len(errors)
        print("\n".join(errors))
        print_event(f"the replica has exited {exit_count} times and {'serves' if has_recovered else 'does not serve'}")
        require(IS_CONTROL or exit_count or not marker.exists(), "no write has reached the sector")
    os.close(descriptor)
    return not has_recovered


run_reproducer(lambda: any(map(shows_bug, (False, True))))
