# Bug: VERDICT-4
# Seconds: 5
# Cores: 1
"""On real processes, the scenario command `wait-while` succeeds at once, whatever the replicas' state.

The scenario freezes a shard, never thaws it, and requires that it is no longer frozen within 2 s. It must fail, as
it does in the simulator. With --control, it runs in the simulator.
"""

import pathlib

from harness_support import run_in_workspace, run_scenario
from reproducer import IS_CONTROL

SCENARIO = """
s0: freeze
s0: wait frozen
within 2s
s0: wait-while frozen
s0: wait frozen
"""


def shows_bug(workspace):
    pathlib.Path("frozen.scenario").write_text(SCENARIO)
    result = run_scenario("frozen.scenario", "--driver", "sim" if IS_CONTROL else "process", "--output", "output")
    print(result.stdout)
    assert result.returncode in (0, 1), f"exit code {result.returncode}"
    return result.returncode == 0


run_in_workspace(shows_bug)
