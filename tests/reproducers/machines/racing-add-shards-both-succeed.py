# Bug: WRONG-19
# Race: the commands must overlap
# Seconds: 5
# Cores: 1
"""Two concurrent `cluster add-shards 1` both exit with 0, and add one shard together.

With --control the second command starts after the first has ended.
"""

from machines_support import run_test
from reproducer import IS_CONTROL


def test_race(testbed):
    testbed.start_cluster(3, "--shards 1")
    for _ in range(3):
        previous_count, commands = len(testbed.get_status()["shards"]), []
        for _ in range(2):
            commands.append(testbed.start_command("cluster add-shards 1"))
            if IS_CONTROL:
                commands[-1].wait()
        print([(command.communicate()[0].strip(), command.returncode) for command in commands])
        added_count = len(testbed.get_status()["shards"]) - previous_count
        if added_count != sum(command.returncode == 0 for command in commands):
            print(f"{added_count} shards were added")
            return 1
    return 0


run_test(test_race)
