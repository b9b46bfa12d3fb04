# Bug: HANG-71
# Seconds: 25
# Cores: 1
"""A shard that lost no saved entry reports a rollback, and serves nothing until an operator accepts a data loss.

After a power loss, shard 2 aborts a transaction while its restore check of shard 1 is pending. The check then ends in
an unsaved entry, and a repeated vote of shard 1 gets the abort with its LSN. A second power loss drops that entry, so
the repeated check fails. Expected: shard 2 serves again. With --control its flushes do not stall.
"""

import pathlib

from harness_support import read_text, run_in_workspace, run_scenario
from reproducer import IS_CONTROL

SCENARIO = f"""
set cluster.shards=3
set schedule.recovery_timeout_s=10
c1: mkdir /first --stripes 3
s2: power-off
s1: drop known-lsn --count 1000000
s2: power-on
s2: wait serving
c1: mkdir /second --stripes 3 &
s1: wait in-doubt 1
c2: lookup /second -> ENOENT
s1: wait in-doubt 1
{"nothing" if IS_CONTROL else "s2: stall-flush"}
s1: restore-network
sleep 2500ms
s2: power-off --strategy lose-all
recover
c1: join
c2: readdir /first
"""


def shows_bug(workspace):
    pathlib.Path("rollback.scenario").write_text(SCENARIO)
    result = run_scenario("rollback.scenario", "--driver", "process", "--output", "output")
    logs = [read_text(path) for path in pathlib.Path("output").rglob("*.log")]
    errors = [line for log in logs for line in log.splitlines() if "restored from an older copy" in line]
    print(*errors, result.stdout[-300:], sep="\n")
    assert errors or result.returncode == 0, result.stdout
    return bool(errors)


run_in_workspace(shows_bug)
