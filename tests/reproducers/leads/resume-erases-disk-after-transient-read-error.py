# Bug: LOSS-27
# Seconds: 20
# Cores: 0.5
"""`cluster resume` continues from the most advanced replica.

Replicas 0 and 1 save a file while 2 is down, and all restart. Replica 0 has an unreadable sector in its unused log.
Replica 1 fails log reads only during its start. Expected: the file exists after `resume`, since replica 1 runs on an
intact disk.
With --control replica 1 has no read error.
"""

import time

from operator_support import Cluster, Session, enable_read_errors, mark_bad_sector
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    enable_read_errors()
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1 --allow-faults")
    session = Session(cluster, 10)
    assert session.execute_request("create", path="/early")["ok"], "the first create failed"
    cluster.run_command("fault kill --shard 0 --replica 2")
    time.sleep(3)
    assert session.execute_request("create", path="/saved").get("saved"), "the second create failed"
    cluster.run_command("fault kill --shard 0 --replica all")
    markers = [mark_bad_sector(cluster.get_disk_path(0, index), 512 << 10) for index in range(1 if IS_CONTROL else 2)]
    cluster.run_command("fault power-on --shard 0 --replica all")
    time.sleep(2)
    for marker in markers[1:]:
        marker.unlink()
    time.sleep(5)
    for command in ("status", "resume --accept-data-loss --timeout 10"):
        cluster.run_command(f"cluster {command}", False)
    time.sleep(3)
    cluster.run_command("cluster status", False)
    return "ENOENT" in cluster.run_command("fs --timeout 3 stat /saved", False).stderr


run_reproducer(run_scenario)
