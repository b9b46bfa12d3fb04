# Bug: HANG-9
# Seconds: 75
# Cores: 0.5
"""One block without a good copy blocks only the requests that need it, and can be given up.

Replica 2 is down, excluded and far behind the retained log. Replica 1 restarts with an empty disk, and replica 0 has
one damaged block. The newly elected leader takes the absent replica for a possible good copy, so it sends no
snapshot and commits nothing. No file is readable, and neither `discard-damage` nor `resume` ends that. With
--control no block is damaged.
"""

import os
import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Session, create_files, damage_marker, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        cluster.inject_fault("kill", 2)
        assert not create_files(session, range(3000)), "the creation of the files failed"
        time.sleep(4)
        require(cluster.get_status()["replicas"][2]["is_excluded"], "replica 2 was not excluded")
        cluster.inject_fault("kill", 1)
        cluster.inject_fault("kill", 0)
        os.truncate(cluster.get_disk_path(1), 0)
        if not IS_CONTROL:
            damage_marker(cluster.get_disk_path(0), b"marker-0001000-")
        cluster.inject_fault("power-on", 0)
        cluster.inject_fault("power-on", 1)
        reply = Session(cluster, 30).execute_request("stat", path="/f2000")
        print_event("stat of an intact file:", reply)
        if not reply["ok"]:
            for command in ["discard-damage --shard 0", "resume"]:
                result = cluster.run_command(f"cluster {command} --accept-data-loss --timeout 20", False)
                print_event(f"cluster {command} exited with", result.returncode, result.stdout, result.stderr)
            print_event("stat afterwards:", Session(cluster, 10).execute_request("stat", path="/f2000"))
        print(cluster.format_status())
        return 0 if reply["ok"] else 1


run_reproducer(main)
