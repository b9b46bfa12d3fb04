# Bug: LOSS-18
# Seconds: 60
# Cores: 0.5
"""The documented restore from a disk copy fails if a replica has moved since: the agent deletes a restored disk.

The map keeps the later membership, so the shard stays stopped. After `cluster resume` it never regains its third
copy.
With --control no replica moves between the copy and the restore.
"""

import glob

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell, wait_until

MACHINES = range(5)


def test_restore(testbed):
    testbed.start_cluster(len(MACHINES), "--shards 1 --max-witnesses 0 --rebuild-delay 3")
    testbed.run_command("fs mkdir /before")
    testbed.run_command("cluster down")
    directories = [glob.glob(f"agent{machine}/deployments/*")[0] + "/disks" for machine in MACHINES]
    for machine in MACHINES:
        run_shell(f"mkdir -p {directories[machine]}; cp -a --sparse=always {directories[machine]} copy{machine}")
    testbed.run_command("cluster up")
    host = testbed.find_host("s0r0")
    if not IS_CONTROL:
        testbed.run_command(f"cluster drain-machine {testbed.get_address(host)}")
        testbed.run_command(f"cluster add-machine {testbed.get_address(host)}")
    testbed.run_command("cluster down")
    for machine in MACHINES:
        run_shell(f"rm -rf {directories[machine]}; mv copy{machine} {directories[machine]}")
    if testbed.run_command("cluster up --timeout 8", check=False).returncode == 2 and testbed.list_disks(host):
        return 0
    is_deleted = not testbed.list_disks(host)
    print(f"the restored s0r0.disk was deleted: {is_deleted}")
    testbed.run_command("cluster resume --accept-data-loss --timeout 8", check=False)
    testbed.run_command("cluster accept-rollback --shard 0 --accept-data-loss --timeout 8", check=False)

    def has_three_copies():
        return (
            sum(replica["role"] in ("leader", "follower") for replica in testbed.get_status()["shards"][0]["replicas"])
            == 3
        )

    is_complete = wait_until(has_three_copies, 45, 1)
    testbed.run_command("cluster status")
    metrics = testbed.run_command("cluster metrics", is_quiet=True).stdout
    print([line for line in metrics.splitlines() if line.startswith(("flushline_rebuild", "flushline_up"))])
    return int(is_deleted or not is_complete)


run_test(test_restore)
