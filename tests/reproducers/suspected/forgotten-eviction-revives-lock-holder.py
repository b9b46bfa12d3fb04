# Bug: LOSS-75
# Seconds: 230
# Cores: 2
"""Mount A holds an exclusive `flock`, and is paused for 215 s. Meanwhile a job of 16,500 clients with open files is
killed.

The shard evicts A and then those clients, after which it no longer remembers A's eviction. Mount B takes the lock.
Expected: once A runs again, its writes fail with `EIO` until it closes the file. With --control the job has
100 clients.
"""

import fcntl
import os
import signal
import time

import flushline

from mount_support import try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from suspected_helpers import Cluster, print_event

CLIENTS_PER_PROCESS, PROCESSES_PER_ROUND = 25, 4
# The eviction takes 60 s, and the shard deletes only records that are 120 s old, in a sweep every 10 s.
PAUSE_S = 215
ROUND_COUNT = 1 if IS_CONTROL else 165


def open_file_and_crash(inode_id):
    clients = [flushline.Client("cluster", uses_leases=False) for _ in range(CLIENTS_PER_PROCESS)]
    handles = [client.open(inode_id) for client in clients]
    for handle in handles:
        handle.__enter__()
    os.kill(os.getpid(), signal.SIGKILL)


def run_crashing_job(inode_id):
    for _ in range(ROUND_COUNT):
        pids = []
        for _ in range(PROCESSES_PER_ROUND):
            if (pid := os.fork()) == 0:
                try:
                    open_file_and_crash(inode_id)
                finally:
                    os._exit(1)
            pids.append(pid)
        assert all(os.waitpid(pid, 0)[1] == signal.SIGKILL for pid in pids), "a client could not open the file"


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
    input_id = int(cluster.run_batch([{"op": "create", "path": "/input"}])[0]["id"])
    os.mkdir("data")
    paths = [cluster.start_mount(name, f"--data-directory {os.path.abspath('data')}") / "file" for name in "ab"]
    first_mount = cluster.processes[-2]
    # A forked client would flush an inherited descriptor of the paused mount, so the job starts before the open.
    read_end, write_end = os.pipe()
    if (job_pid := os.fork()) == 0:
        os.read(read_end, 1)
        run_crashing_job(input_id)
        os._exit(0)
    first = os.open(paths[0], os.O_RDWR | os.O_CREAT)
    fcntl.flock(first, fcntl.LOCK_EX)
    os.pwrite(first, b"initial", 0)
    os.fsync(first)
    first_mount.send_signal(signal.SIGSTOP)
    end_time = time.monotonic() + PAUSE_S
    time.sleep(2)
    os.write(write_end, b"x")
    assert os.waitpid(job_pid, 0)[1] == 0, "the job failed"
    print_event(f"{ROUND_COUNT * PROCESSES_PER_ROUND * CLIENTS_PER_PROCESS} clients have crashed")
    require(end_time - time.monotonic() > 80, "the job took too long")
    time.sleep(end_time - time.monotonic())

    second = os.open(paths[1], os.O_RDWR)
    require(
        wait_until(lambda: not try_call(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB), 20, 1), "A keeps its lock"
    )
    os.pwrite(second, b"BBBBBBB", 0)
    os.fsync(second)
    first_mount.send_signal(signal.SIGCONT)
    results = []
    for _ in range(8):
        results.append(try_call(os.pwrite, first, b"AAAAAAA", 0))
        time.sleep(1)
    print_event(
        f"one pwrite per second on mount A, after its pause: {results}; fsync: {try_call(os.fsync, first) or 'ok'}"
    )
    os.posix_fadvise(second, 0, 0, os.POSIX_FADV_DONTNEED)
    content = os.pread(second, 7, 0)
    print_event(f"mount B wrote b'BBBBBBB' under its lock, and reads {content}")
    print_event(f"the evicted holder has overwritten the data of the new holder: {content != b'BBBBBBB'}")
    return content != b"BBBBBBB"


run_reproducer(main)
