"""A cluster on disk files, and functions that fill and damage them."""

import contextlib
import json
import mmap
import os
import pathlib
import re
import subprocess
import tempfile
import time

from batch_session import BatchProcess
from reproducer import BINARY, require

START_TIME = time.monotonic()
LOG_OFFSET = 4096
TABLE_OFFSET = LOG_OFFSET + (64 << 20) + 4096


def print_event(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


class Session(BatchProcess):
    def __init__(self, cluster, timeout_s=30, concurrency=64):
        # The end of a lease is a log entry, which would postpone the checkpoint of an idle replica.
        options = f"--timeout {timeout_s} --concurrency {concurrency} --no-leases"
        super().__init__(BINARY, cluster.directory, options)
        cluster.sessions.append(self)


class Cluster:
    def __init__(self, directory):
        self.directory, self.sessions = pathlib.Path(directory), []

    def run_command(self, command, check=True):
        result = subprocess.run(
            [BINARY, *command.split()],
            text=True,
            capture_output=True,
            timeout=170,
            env={**os.environ, "FLUSHLINE_CLUSTER": str(self.directory)},
        )
        if check and result.returncode:
            raise RuntimeError(f"`{command}` exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def inject_fault(self, action, replica, shard=0, check=True):
        return self.run_command(f"fault {action} --shard {shard} --replica {replica}", check)

    def get_status(self, shard=0):
        return json.loads(self.run_command("cluster status --json", False).stdout)["shards"][shard]

    def format_status(self):
        return self.run_command("cluster status", False).stdout

    def is_healthy(self, shard=0):
        status = self.get_status(shard)
        return status["leader"] is not None and all(
            replica["role"] in ("leader", "follower") and not replica.get("is_excluded")
            for replica in status["replicas"]
        )

    def get_disk_path(self, replica, shard=0):
        return self.directory / "disks" / f"s{shard}r{replica}.disk"

    def read_log(self, replica, shard=0):
        return (self.directory / "logs" / f"server-s{shard}r{replica}.log").read_text(errors="replace")


@contextlib.contextmanager
def start_cluster(options, directory=None):
    with tempfile.TemporaryDirectory(dir=directory) as parent:
        cluster = Cluster(pathlib.Path(parent) / "cluster")
        try:
            cluster.run_command(f"cluster up {options}")
            yield cluster
        finally:
            for session in cluster.sessions:
                session.kill_process()
            cluster.run_command("cluster down", False)


@contextlib.contextmanager
def mount_tmpfs(size_mib):
    with tempfile.TemporaryDirectory() as mountpoint:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mountpoint], check=True)
        try:
            yield pathlib.Path(mountpoint)
        finally:
            subprocess.run(["umount", "-l", mountpoint])


def create_files(session, indexes, value_bytes=15000, prefix="/f"):
    """Creates one file with an extended attribute of value_bytes for each index. Returns the errors."""
    requests = []
    for index in indexes:
        requests.append({"op": "create", "path": f"{prefix}{index}"})
        value = f"marker-{index:07}-".ljust(value_bytes, "x")
        requests.append({"op": "setxattr", "path": f"{prefix}{index}", "name": "user.a", "value": value})
    return [reply["error"] for reply in session.execute_requests(requests) if not reply["ok"]]


def fill_filesystem(mountpoint):
    with open(mountpoint / "filler", "ab", buffering=0) as file, contextlib.suppress(OSError):
        file.writelines(bytes(1 << 20) for _ in range(4096))


def damage_marker(path, marker):
    """Inverts one bit of each occurrence of marker in the tables of the disk at path."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        # The allocated part is a prefix of the file. st_blocks also counts the filesystem's extent index,
        # so it can exceed the file's size, and finditer then stops at the end of the data.
        end_offset = os.fstat(file.fileno()).st_blocks * 512
        offsets = [match.start() for match in re.compile(marker).finditer(data, TABLE_OFFSET, end_offset)]
        for offset in offsets:
            data[offset] ^= 1
    require(offsets, f"{path} has no table with {marker}")


def erase_log_tail(path, name):
    """Zeroes 64 KiB of the log of the disk at path, from the first occurrence of name."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), TABLE_OFFSET) as data:
        offset = data.find(name.encode(), LOG_OFFSET)
        require(offset > 0, f"the log of {path} does not have {name}")
        data[offset : offset + 65536] = bytes(65536)
