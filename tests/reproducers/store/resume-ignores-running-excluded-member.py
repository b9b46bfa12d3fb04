# Bug: HANG-6
# Seconds: 55
# Cores: 0.5
"""`cluster resume` and `force-start` let an excluded member count again, given a running majority.

Replica 2 is cut off for a few seconds and excluded. Replica 1 fails for good, and the network recovers. Replicas 0
and 2 run, and 0 has every saved entry. Neither has the role `restarting` or `learner`, so `cluster resume
--accept-data-loss` does nothing and times out, and `force-start` refuses both. With --control replica 2 was stopped
instead of cut off.
"""

import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from store_support import Session, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
        cluster.inject_fault("kill" if IS_CONTROL else "partition", 2)
        assert wait_until(lambda: cluster.get_status()["replicas"][2].get("is_excluded"), 15), (
            "replica 2 was not excluded"
        )
        cluster.run_command("fs touch /saved")
        cluster.inject_fault("kill", 1)
        time.sleep(3)
        cluster.inject_fault("power-on" if IS_CONTROL else "restore-network", 2)
        time.sleep(3)
        for command in ["resume", "force-start --shard 0 --replica 0", "force-start --shard 0 --replica 2"]:
            result = cluster.run_command(f"cluster {command} --accept-data-loss --timeout 30", False)
            print_event(f"cluster {command} exited with", result.returncode, result.stdout, result.stderr)
            if result.returncode == 0:
                break
        reply = Session(cluster, 15).execute_request("stat", path="/saved")
        print_event("stat:", reply)
        print(cluster.format_status())
        return 0 if reply["ok"] else 1


run_reproducer(main)
