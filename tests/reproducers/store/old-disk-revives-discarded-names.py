# Bug: WRONG-5
# Seconds: 15
# Cores: 2
"""One old disk must not change any answer, also after `discard-damage`.

A block of directory entries is damaged on all replicas and given up. `fsck --repair` moves the inodes to lost+found,
and the user removes them. Replica 1 then restarts on a copy of its disk from before the damage, and catches up from
the log, which has no entry for the discard. As the leader it lists the removed names again. With --control it keeps
its current disk.
"""

import os
import subprocess
import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import Session, create_files, damage_marker, print_event, start_cluster

# A table's index repeats the last name of each block, and its damage would cost the whole table, /d included.
# Only in a data block does the next name follow.
DATA_BLOCK_MARKER = rb"(?s)-entry-1000(?=.{0,400}-entry-1001)"


def list_names(cluster, path):
    reply = Session(cluster).execute_request("readdir", path=path)
    assert reply["ok"], f"readdir of {path} failed: {reply}"
    return set(reply["names"])


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        session.execute_request("mkdir", path="/d")
        session.execute_requests([{"op": "create", "path": f"/d/{index:04}-entry-{index:04}"} for index in range(2000)])
        assert not create_files(session, range(3000)), "the creation of the files failed"
        time.sleep(4)
        cluster.inject_fault("kill", "all")
        path = cluster.get_disk_path(1)
        subprocess.run(["cp", path, f"{path}.old"], check=True)
        for index in range(3):
            damage_marker(cluster.get_disk_path(index), DATA_BLOCK_MARKER)
        cluster.inject_fault("power-on", "all")
        assert wait_until(cluster.is_healthy, 20), "the shard did not restart"
        print_event(cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss").stdout)
        cluster.run_command("fsck --repair")
        for directory in [name for name in list_names(cluster, "/") if name.startswith("lost+found")]:
            session.execute_requests(
                [{"op": "unlink", "path": f"/{directory}/{name}"} for name in list_names(cluster, f"/{directory}")]
            )
        cluster.run_command("fsck")
        expected_names = list_names(cluster, "/d")
        require(len(expected_names) < 2000, "no name was discarded")

        cluster.inject_fault("kill", 1)
        if not IS_CONTROL:
            os.rename(f"{path}.old", path)
        cluster.inject_fault("power-on", 1)
        assert wait_until(cluster.is_healthy, 20), "replica 1 did not catch up"
        cluster.run_command("cluster transfer-leader --shard 0 --replica 1")
        revived_names = sorted(list_names(cluster, "/d") - expected_names)
        print_event(f"{len(revived_names)} removed names are listed again")
        for name in revived_names[:1]:
            print_event(
                name,
                "stat:",
                session.execute_request("stat", path=f"/d/{name}"),
                "create:",
                session.execute_request("create", path=f"/d/{name}"),
            )
        print(cluster.format_status())
        return int(bool(revived_names))


run_reproducer(main)
