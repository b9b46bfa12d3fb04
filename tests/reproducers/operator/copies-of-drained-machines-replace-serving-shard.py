# Bug: LOSS-88
# Seconds: 35
# Cores: 1
"""A shard moves from machines 0 to 2 to machines 3 to 5, and a client saves a file. The drained machines, which have no member,
then lose their drives, get their directories back from an earlier copy, and boot. The serving cluster has no fault, and nobody
runs a command. The removed members start on copies and begin an era.

Expected: the removed members stop, and the saved file stays.
With --control the drained machines boot with their own directories.
"""

import shutil
import time

from operator_helpers import Site
from reproducer import IS_CONTROL, run_reproducer, run_shell

OLD_MACHINES, NEW_MACHINES = [0, 1, 2], [3, 4, 5]


def test_return():
    site = Site()
    site.start_cluster(3, "--shards 1 --capacity-gib 1")
    site.run_command("fs create /initial")
    site.run_command("cluster down")
    site.run_command("cluster up")
    directories = [site.get_deployment_directory(machine) for machine in OLD_MACHINES]
    time.sleep(1)
    for index, directory in enumerate(directories):
        run_shell(f"cp -a --sparse=always {directory} copy{index}")
    for machine in NEW_MACHINES:
        site.start_agent(machine)
        site.run_command(f"cluster add-machine {site.get_address(machine)}")
    for machine in OLD_MACHINES:
        site.run_command(f"cluster drain-machine {site.get_address(machine)}")
    site.run_command("fs create /after-move")

    site.kill_machines(*OLD_MACHINES)
    for index, directory in enumerate([] if IS_CONTROL else directories):
        shutil.rmtree(directory)
        run_shell(f"cp -a --sparse=always copy{index} {directory}")
    time.sleep(5)
    site.run_command("cluster status", False)
    for machine in OLD_MACHINES:
        site.start_agent(machine)
    time.sleep(12)
    site.run_command("cluster status", False)
    run_shell("ls agent*/deployments/*/disks/*")
    lost = sorted({"initial", "after-move"} - set(site.run_command("fs --timeout 15 ls /").stdout.split()))
    print(f"lost after the start of the copies: {lost}")
    return lost


run_reproducer(test_return)
