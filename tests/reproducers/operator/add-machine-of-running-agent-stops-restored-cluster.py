# Bug: LOSS-89
# Seconds: 40
# Cores: 1
"""As LOSS-89, but the abandoned history used `remove-machine` and ended with a power loss. So the new machines resume it when they
boot, apart from the restored cluster. The operator adds one of them again, and its running agent keeps the abandoned state.

Expected: `add-machine` refuses the machine or discards its state, and the restored cluster keeps serving.
With --control the operator first empties the directories of the new machines.
"""

import shutil
import time

from operator_helpers import Site
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_addition():
    site = Site()
    site.start_cluster(3, "--shards 1 --capacity-gib 1")
    site.run_command("cluster down")
    directories = [site.get_deployment_directory(machine) for machine in range(3)] + [site.cluster]
    for index, directory in enumerate(directories):
        run_shell(f"cp -a --sparse=always {directory} copy{index}")
    site.run_command("cluster up")
    for machine in range(3):
        site.start_agent(machine + 3)
        site.run_command(f"cluster add-machine {site.get_address(machine + 3)}")
        site.run_command(f"cluster remove-machine {site.get_address(machine)}")
    time.sleep(2)
    site.kill_machines(*range(6))

    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        run_shell(f"cp -a --sparse=always copy{index} {directory}")
    for machine in range(6):
        if IS_CONTROL and machine >= 3:
            shutil.rmtree(site.get_directory(machine))
        site.start_agent(machine)
    site.run_command("cluster up")
    site.run_command("fs create /after-restore")
    site.run_command(f"cluster add-machine {site.get_address(3)}", False)
    time.sleep(6)
    site.run_command("cluster status", False)
    result = site.run_command("fs --timeout 15 ls /", False)
    if result.returncode:
        print("the restored cluster stopped after add-machine")
    return result.stdout.split() != ["after-restore"]


run_reproducer(test_addition)
