# Bug: VERDICT-10
# Seconds: 10
# Cores: 0.5
"""Row 4 of the shipped `leadership/stable-leader.scenario` gives `violation` on real processes.

A watcher gets gaps when a follower is killed. With --control, the row runs in the simulator.
"""

from harness_support import run_flushline, run_in_workspace, run_scenario
from reproducer import IS_CONTROL


def shows_bug(workspace):
    assert run_flushline("examples").returncode == 0
    result = run_scenario(
        "scenarios/leadership/stable-leader.scenario",
        "--row",
        4,
        "--driver",
        "sim" if IS_CONTROL else "process",
        "--output",
        "output",
    )
    print(result.stdout)
    assert result.returncode in (0, 1)
    return result.returncode == 1


run_in_workspace(shows_bug)
