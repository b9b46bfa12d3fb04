# Bug: VERDICT-12
# Seconds: 5
# Cores: 1
"""A bundle holds a crash record that does not replay, because its base image is left out.

A replica of shard 0 loses power while it has a foreign disk, whose record builds on the base image of shard 1.
`bundle` adds only the base image of the replica's own shard. The scenario fails by a wrong expectation, so that
there is something to bundle. With --control, the replica has an empty disk instead of a foreign one.
"""

import pathlib

from harness_support import run_flushline, run_in_workspace, run_scenario
from reproducer import IS_CONTROL

SCENARIO = """
set cluster.shards=2
set namespace.files=100
c1: create /f
s0r1: power-off
s0r1: power-on --disk %s
sleep 200ms
s0r1: power-off
s0r1: power-on --disk empty
recover
c1: stat /f -> ENOENT
"""


def shows_bug(workspace):
    pathlib.Path("disk.scenario").write_text(SCENARIO % ("empty" if IS_CONTROL else "foreign"))
    assert run_scenario("disk.scenario", "--driver", "process", "--output", "output").returncode == 1
    assert "reproduced 2 of 2" in run_flushline("replay", "output/1-disk").stdout
    assert run_flushline("bundle", "output/1-disk", "--output", "failure.bundle").returncode == 0
    run_flushline("bundle", "--verify", "failure.bundle", "--output", "unpacked")
    replay = run_flushline("replay", "unpacked")
    print(replay.stdout)
    assert replay.returncode in (0, 1)
    return replay.returncode == 1


run_in_workspace(shows_bug)
