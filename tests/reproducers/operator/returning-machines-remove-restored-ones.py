# Bug: LOSS-89
# Seconds: 40
# Cores: 1
"""The operator copies the agents' `deployments/ID` and the cluster directory, and later replaces machines 0 and 1 by 3 and 4
with `add-machine` and `remove-machine`. Machines 3 and 4 lose power, so the operator restores the copy on machines 0 to 2 as
the manual says, and a client saves a file. Machines 3 and 4 boot again. Their list of machines has more decisions,
and has removed machines 0 and 1.

Expected: the restored cluster keeps serving its own history.
With --control the operator only drains machines 0 and 1.
"""

import shutil
import time

from operator_helpers import Site
from reproducer import IS_CONTROL, run_reproducer, run_shell

REPLACEMENTS = {0: 3, 1: 4}


def test_return():
    site = Site()
    site.start_cluster(3, "--shards 1 --capacity-gib 1")
    site.run_command("fs create /initial")
    site.run_command("cluster down")
    directories = [site.get_deployment_directory(machine) for machine in range(3)] + [site.cluster]
    for index, directory in enumerate(directories):
        run_shell(f"cp -a --sparse=always {directory} copy{index}")

    site.run_command("cluster up")
    for old, new in REPLACEMENTS.items():
        site.start_agent(new)
        site.run_command(f"cluster add-machine {site.get_address(new)}")
        site.run_command(f"cluster {'drain' if IS_CONTROL else 'remove'}-machine {site.get_address(old)}")
    time.sleep(2)
    site.kill_machines(*range(5))

    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        run_shell(f"cp -a --sparse=always copy{index} {directory}")
    for machine in range(3):
        site.start_agent(machine)
    site.run_command("cluster up")
    site.run_command("fs create /after-restore")

    for machine in REPLACEMENTS.values():
        site.start_agent(machine)
    time.sleep(10)
    site.run_command("cluster status", False)
    site.run_command("cluster machines", False)
    result = site.run_command("fs --timeout 15 ls /", False)
    if result.returncode:
        print("the restored cluster stopped after the return of the machines")
    return result.stdout.split() != ["after-restore", "initial"]


run_reproducer(test_return)
