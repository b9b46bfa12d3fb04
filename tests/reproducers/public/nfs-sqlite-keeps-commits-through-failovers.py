# Bug: LOSS-69
# Guest: it needs the NFS server and client of the kernel
# Seconds: 90
# Cores: 2
"""With the data directory on NFS, SQLite connections on three mounts lose each other's commits.

Each connection stays open and commits rows, while the leader of the shard loses its power twice.

Expected: the database is intact, and has every confirmed row. With --control all connections use one mount.
"""

import mmap
import sqlite3
import time

from mount_support import Cluster
from public_helpers import mount_nfs_client, start_nfs_server
from reproducer import IS_CONTROL, run_reproducer, wait_until

WRITER_COUNT, FAILOVER_COUNT, COMMITS_PER_TERM = 3, 2, 3


def write_rows(path, writer, commit_counts, stop_flag):
    """The writers take turns, because SQLite polls for its locks and can starve one."""
    database = sqlite3.connect(path, timeout=120, isolation_level=None)
    while not stop_flag[0]:
        if sum(commit_counts) % WRITER_COUNT == writer:
            database.execute("INSERT INTO rows VALUES (?, ?, zeroblob(3000))", (writer, commit_counts[writer]))
            commit_counts[writer] += 1
        time.sleep(0.01)


def read_rows(path):
    try:
        database = sqlite3.connect(path)
        is_intact = database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return is_intact and database.execute("SELECT writer, sequence FROM rows ORDER BY 1, 2").fetchall()
    except sqlite3.DatabaseError as error:
        return str(error)


def main():
    start_nfs_server()
    with Cluster() as cluster:
        mounts = [cluster.start_mount(f"--data-directory {mount_nfs_client(index)}") for index in range(WRITER_COUNT)]
        paths = [f"{mounts[0] if IS_CONTROL else mount}/s0/database" for mount in mounts]
        database = sqlite3.connect(paths[0])
        database.execute("CREATE TABLE rows (writer, sequence, payload)")
        database.close()
        counts, stop_flag = memoryview(mmap.mmap(-1, 4 * WRITER_COUNT)).cast("i"), mmap.mmap(-1, 1)
        pids = [cluster.start_child(lambda: write_rows(path, index, counts, stop_flag)) for index, path in enumerate(paths)]
        for index in range(FAILOVER_COUNT + 1):
            min_count = min(counts) + COMMITS_PER_TERM
            assert wait_until(lambda: min(counts) >= min_count, 150), "a writer makes no progress"
            if index < FAILOVER_COUNT:
                cluster.inject_fault("power-loss", 0, "leader")
                cluster.inject_fault("power-on", 0)
        stop_flag[0] = 1
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        expected = [(writer, sequence) for writer, count in enumerate(counts) for sequence in range(count)]
        results = [read_rows(path) for path in paths]
    print(f"{len(expected)} commits were confirmed; the mounts have {[len(it) if isinstance(it, list) else it for it in results]}")
    return any(exit_codes) or any(rows != expected for rows in results)


run_reproducer(main)
