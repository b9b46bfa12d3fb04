# Bug: VERDICT-5
# Seconds: 15
# Cores: 1
"""On real processes, `s0.leader` names the deposed leader after its successor has saved a mutation.

The fault then hits the wrong replica. Here that makes a right scenario fail; without the last line, the case passes
although the leader was never killed. With --control, the scenario sleeps before it names the leader.
"""

import pathlib

from harness_support import run_in_workspace, run_scenario
from reproducer import IS_CONTROL

SCENARIO = """
matrix attempt = 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12
s0r0: lead
s0r0: partition
c1: create /f
%s
s0.leader: kill
s0r0: kill
"""


def shows_bug(workspace):
    pathlib.Path("leader.scenario").write_text(SCENARIO % ("sleep 500ms" if IS_CONTROL else "nothing"))
    assert run_scenario("leader.scenario", "--output", "simulated").returncode == 0
    result = run_scenario("leader.scenario", "--driver", "process", "--jobs", 1, "--output", "output")
    print([line for line in result.stdout.splitlines() if "passed," in line])
    assert result.returncode == 0 or "expected: kill applies to a replica" in result.stdout, result.stdout
    return result.returncode == 1


run_in_workspace(shows_bug)
