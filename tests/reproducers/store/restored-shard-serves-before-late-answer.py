# Bug: LOSS-28
# Seconds: 30
# Cores: 0.5
"""A restored shard serves if the shard that knows of the loss does not answer within 1 s.

Shard 0 starts on an older copy while shard 1 is down. The operator then puts the current disks back.
Expected: no ENOENT for the saved file, and every confirmed attribute exists. With --control shard 1 keeps running.
"""

from reproducer import IS_CONTROL, require, run_reproducer, run_shell
from store_support import Session, print_event, start_cluster


def main():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks = cluster.directory / "disks"
        cluster.run_command("cluster down")
        run_shell(f"mkdir older current; cp -a {disks}/s0r* older")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs create /saved")
        cluster.run_command("fs mkdir /remote --shard 1")
        cluster.inject_fault("kill", "all", 0)
        if not IS_CONTROL:
            cluster.inject_fault("kill", "all", 1)
        run_shell(f"mv {disks}/s0r* current; mv older/* {disks}")
        cluster.inject_fault("power-on", "all", 0)
        session = Session(cluster, 10)
        stat_error = session.execute_request("stat", path="/saved").get("error")
        print_event("stat of the saved file:", stat_error)
        is_confirmed = session.execute_request("setxattr", path="/", name="user.a", value="1").get("saved")
        session.kill_process()
        cluster.run_command("cluster down")
        run_shell(f"mv current/* {disks}")
        cluster.run_command("cluster up --timeout 10", check=False)
        if not is_confirmed:
            return stat_error == "ENOENT"
        reply = Session(cluster).execute_request("getxattr", path="/", name="user.a")
        print_event("the confirmed attribute:", reply.get("error"))
        require(reply["ok"] or reply["error"] == "ENODATA", f"getxattr returned {reply}")
        return stat_error == "ENOENT" or not reply["ok"]


run_reproducer(main)
