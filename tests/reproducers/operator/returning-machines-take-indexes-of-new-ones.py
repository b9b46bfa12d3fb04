# Bug: LOSS-89
# Expected failure: the restored cluster stopped after the return of the machines
# Race: the abandoned s0r3 and s0r4 must reach the leader before their agents stop them
# Seconds: 45
# Cores: 1
"""After a copy, the operator adds machines 3 and 4, drains 0 and 1, and changes a setting. Everything loses power, and 3 and 4 stay
down. The operator restores the copy on machines 0 to 2, and repeats the move with machines 5 and 6, which get the same machine
indexes. Machines 3 and 4 boot again. The restored history has given their member indexes to the replicas on 5 and 6.

Expected: the restored cluster keeps serving its own history.
With --control the abandoned history has no change of the setting, and the restored one has it instead.
"""

import shutil
import time

from operator_helpers import Site
from reproducer import IS_CONTROL, run_reproducer, run_shell


def move_replicas(site, new_machines, changes_setting):
    for old, new in enumerate(new_machines):
        site.start_agent(new)
        site.run_command(f"cluster add-machine {site.get_address(new)}")
        site.run_command(f"cluster drain-machine {site.get_address(old)}")
    for delay_s in range(100, 103) if changes_setting else []:
        site.run_command(f"cluster configure --rebuild-delay {delay_s}")


def test_return():
    site = Site()
    site.start_cluster(3, "--shards 1 --capacity-gib 1")
    site.run_command("fs create /initial")
    site.run_command("cluster down")
    directories = [site.get_deployment_directory(machine) for machine in range(3)] + [site.cluster]
    for index, directory in enumerate(directories):
        run_shell(f"cp -a --sparse=always {directory} copy{index}")
    site.run_command("cluster up")
    move_replicas(site, [3, 4], not IS_CONTROL)
    site.kill_machines(*range(5))

    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        run_shell(f"cp -a --sparse=always copy{index} {directory}")
    for machine in range(3):
        site.start_agent(machine)
    site.run_command("cluster up")
    move_replicas(site, [5, 6], IS_CONTROL)
    site.run_command("fs create /after-restore")

    for machine in [3, 4]:
        site.start_agent(machine)
    time.sleep(10)
    site.run_command("cluster status", False)
    assert sorted(site.list_machines()) == [0, 1, 2, 5, 6], "the abandoned machines have replaced the new ones"
    result = site.run_command("fs --timeout 15 ls /", False)
    if result.returncode:
        print("the restored cluster stopped after the return of the machines")
        return True
    assert result.stdout.split() == ["after-restore", "initial"]
    return False


run_reproducer(test_return)
