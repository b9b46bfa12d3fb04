"""Clusters that a script starts and stops by the operator's commands, and injected read errors."""

import json
import os
import pathlib
import shutil
import subprocess
import time

from batch_session import BatchProcess
from reproducer import BINARY


class Session(BatchProcess):
    def __init__(self, cluster, timeout_s=30):
        super().__init__(cluster.binary, cluster.directory, f"--timeout {timeout_s}")
        cluster.processes.append(self.process)


class Cluster:
    def __init__(self, name="cluster", binary=BINARY):
        self.directory, self.binary, self.processes, self.agents = pathlib.Path(name).absolute(), binary, [], {}

    def start_command(self, command, binary=None):
        process = subprocess.Popen(
            [binary or self.binary, *command.split()],
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**os.environ, "FLUSHLINE_CLUSTER": str(self.directory)},
        )
        self.processes.append(process)
        return process

    def run_command(self, command, check=True, input=None, is_quiet=False, binary=None):
        start = time.monotonic()
        result = subprocess.run(
            [binary or self.binary, *command.split()],
            text=True,
            input=input,
            capture_output=True,
            env={**os.environ, "FLUSHLINE_CLUSTER": str(self.directory)},
            timeout=170,
        )
        if not is_quiet or check and result.returncode:
            output = (result.stdout + result.stderr)[-1500:]
            print(f"$ {command}  [exit code {result.returncode}, {time.monotonic() - start:.1f} s]\n{output}", end="")
        if check and result.returncode:
            raise RuntimeError(f"`{command}` exited with {result.returncode}")
        return result

    def run_batch(self, requests, options="", check=True):
        text = "".join(json.dumps(request) + "\n" for request in requests)
        output = self.run_command(f"fs batch {options}", False, text, True).stdout
        replies = [json.loads(line) for line in output.splitlines()]
        failures = [pair for pair in zip(requests, replies) if not pair[1]["ok"]]
        assert not check or len(replies) == len(requests) and not failures, f"requests failed: {failures[:3]}"
        return replies

    def get_shards(self):
        return json.loads(self.run_command("cluster status --json", False, is_quiet=True).stdout)["shards"]

    def get_replica(self, shard, index):
        return next(replica for replica in self.get_shards()[shard]["replicas"] if replica["index"] == index)

    def get_disk_path(self, shard, index):
        name = f"disks/s{shard}r{index}.disk"
        return next(
            self.directory.parent.glob(f"{self.directory.name}-agent*/deployments/*/{name}"), self.directory / name
        )

    def start_agent(self, index):
        directory = f"{self.directory}-agent{index}"
        if not os.path.exists(directory):
            shutil.copytree(f"{self.directory}-secrets", directory)
        process = subprocess.Popen(
            [self.binary, "agent", "--directory", directory, "--listen", f"127.0.0.{index + 1}:7400"],
            stdout=subprocess.PIPE,
            stderr=open(f"{directory}.log", "a"),
        )
        self.agents[index] = process
        assert process.stdout.readline(), f"agent {index} did not start"

    def kill_agent(self, index):
        process = self.agents.pop(index)
        process.kill()
        process.wait()

    def start_agents(self, agent_count):
        """Returns the option of `cluster up` that selects the agents."""
        self.run_command(f"cluster create-secrets --cluster {self.directory}-secrets", is_quiet=True)
        text = f'secrets = "{self.directory}-secrets"\n'
        for index in range(agent_count):
            self.start_agent(index)
            text += f'[[agents]]\naddress = "127.0.0.{index + 1}:7400"\n'
        pathlib.Path(f"{self.directory}-inventory.toml").write_text(text)
        return f"--inventory {self.directory}-inventory.toml"

    def stop_processes(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if not self.agents and (self.directory / "deployment.toml").exists():
            self.run_command("cluster down", False, is_quiet=True)
        for index in list(self.agents):
            self.kill_agent(index)


READ_ERROR_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int overlaps_bad_sector(int fd, size_t length, off_t offset, char *path) {
    struct stat file, marker;
    if (fstat(fd, &file)) return 0;
    snprintf(path, 4096, "%s/%lu", getenv("BAD_SECTORS"), file.st_ino);
    return !stat(path, &marker) && offset < marker.st_size + 4096 && offset + length > marker.st_size;
}
ssize_t pread64(int fd, void *buffer, size_t length, off_t offset) {
    char path[4096];
    if (overlaps_bad_sector(fd, length, offset, path)) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, buffer, length, offset);
}
ssize_t pwrite64(int fd, const void *buffer, size_t length, off_t offset) {
    char path[4096];
    if (overlaps_bad_sector(fd, length, offset, path)) unlink(path);
    return syscall(SYS_pwrite64, fd, buffer, length, offset);
}
"""


def enable_read_errors():
    """Makes mark_bad_sector effective in the processes that start afterwards."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "read-error.so", "-x", "c", "-"],
        input=READ_ERROR_SOURCE,
        text=True,
        check=True,
    )
    os.mkdir("bad-sectors")
    os.environ.update(LD_PRELOAD=os.path.abspath("read-error.so"), BAD_SECTORS=os.path.abspath("bad-sectors"))


def mark_bad_sector(disk_path, offset):
    """Reads of the 4 KiB at offset fail with EIO until they are written, or until the returned file is unlinked."""
    marker = pathlib.Path("bad-sectors", str(os.stat(disk_path).st_ino))
    with open(marker, "w") as file:
        file.truncate(offset)
    return marker
