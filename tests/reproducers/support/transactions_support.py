"""A cluster of several shards whose servers can be paused, and clients with shifted clocks."""

import json
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import tempfile

from batch_session import BatchProcess
from clock_support import build_clock_environment
from reproducer import BINARY


class Session(BatchProcess):
    def __init__(self, cluster, timeout_s, concurrency, environment):
        options = f"--timeout {timeout_s} --concurrency {concurrency}"
        super().__init__(BINARY, cluster.cluster_directory, options, environment)

    receive_reply = BatchProcess.read_reply


class Cluster:
    def __init__(self, shard_count, replica_count=3, options="", has_shard_directories=True):
        self.shard_count, self.replica_count, self.options = shard_count, replica_count, options
        self.has_shard_directories = has_shard_directories
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="flushline-"))
        self.cluster_directory = self.directory / "cluster"
        self.environment = {**os.environ, "FLUSHLINE_CLUSTER": str(self.cluster_directory)}
        self.processes, self.stopped_pids = [], set()

    def __enter__(self):
        try:
            self.run_command(
                f"cluster up --shards {self.shard_count} --replicas {self.replica_count} "
                f"--capacity-gib 1 {self.options}"
            )
            if self.has_shard_directories:
                session = self.start_session()
                for shard in range(self.shard_count):
                    session.require_success("mkdir", path=f"/s{shard}", shard=shard)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        self.resume_processes()
        for process in self.processes:
            process.kill()
            process.wait()
        self.run_command("cluster down", check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, arguments, check=True, input=None, environment=None):
        result = subprocess.run(
            [BINARY, *arguments.split()],
            capture_output=True,
            text=True,
            input=input,
            env={**self.environment, **(environment or {})},
        )
        if check and result.returncode:
            raise RuntimeError(f"`{arguments[:200]}` exited with {result.returncode}: {result.stderr.strip()}")
        return result

    def start_command(self, arguments, environment=None, **options):
        process = subprocess.Popen(
            [BINARY, *arguments.split()], text=True, env={**self.environment, **(environment or {})}, **options
        )
        self.processes.append(process)
        return process

    def start_session(self, timeout_s=30, concurrency=1, environment=None):
        session = Session(self, timeout_s, concurrency, environment)
        self.processes.append(session.process)
        return session

    def get_status(self):
        return json.loads(self.run_command("cluster status --json", check=False).stdout)["shards"]

    def find_server_pids(self):
        """Returns the process id of each running server of this cluster by (shard, replica)."""
        pids, disk_prefix = {}, f"{self.cluster_directory}/disks/s"
        namespace = os.readlink("/proc/self/ns/net")
        for entry in filter(str.isdigit, os.listdir("/proc")):
            try:
                if os.readlink(f"/proc/{entry}/ns/net") != namespace:
                    continue
                if b"server" not in pathlib.Path(f"/proc/{entry}/cmdline").read_bytes().split(b"\0"):
                    continue
                for descriptor in os.listdir(f"/proc/{entry}/fd"):
                    path = os.readlink(f"/proc/{entry}/fd/{descriptor}")
                    if path.startswith(disk_prefix) and path.endswith(".disk"):
                        shard, replica = path[len(disk_prefix) : -len(".disk")].split("r")
                        pids[int(shard), int(replica)] = int(entry)
                        break
            except OSError:
                pass
        return pids

    def stop_process(self, pid):
        self.stopped_pids.add(pid)
        os.kill(pid, signal.SIGSTOP)

    def resume_processes(self):
        while self.stopped_pids:
            try:
                os.kill(self.stopped_pids.pop(), signal.SIGCONT)
            except ProcessLookupError:
                pass

    def list_panics(self):
        """Returns (log file name, message) for each panic in the servers' logs."""
        panics = []
        for path in sorted(self.cluster_directory.rglob("server-*.log")):
            lines = path.read_text(errors="replace").splitlines()
            panics += [
                (path.name, " ".join(lines[index : index + 2]))
                for index, line in enumerate(lines)
                if "panicked" in line
            ]
        return panics

    def build_clock_environment(self, offset_s):
        """Returns the environment of a client whose CLOCK_REALTIME is shifted by `offset_s`."""
        return build_clock_environment(self.directory, offset_s)


def build_large_acl():
    """Returns the fields of a setxattr of 15,996 bytes. Unlike a `user.` attribute, an ACL stays in the inode's record, and so enters a prepare."""
    no_id = 2**32 - 1
    entries = [(0x01, 7, no_id), *((0x02, 7, uid) for uid in range(1995)), (0x04, 5, no_id), (0x10, 7, no_id), (0x20, 5, no_id)]
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    return {"name": "system.posix_acl_access", "value": list(value)}
