# Bug: HANG-102
# Seconds: 2
# Cores: 1
"""After a failover, a replay waits for its own client's lease if that client has an open without a handle.

A client opens a file from its cache, and has a provisional mutation when the shard loses power.
Expected (leases.md, What a writer waits for): the replay waits only until its holder has found the new leader.
With --control the client does not open the file.
"""

import pathlib

from harness_support import run_scenario
from reproducer import IS_CONTROL, run_reproducer

CACHED_OPEN = "nothing" if IS_CONTROL else "c2: open /d/f -> ok cached"
SCENARIO = f"""
set load.leases=always
c1: create /other
c1: mkdir /d
c1: create /d/f
sleep 2500ms
c2: lookup /other
c2: open /other
c2: lookup /d/f
sleep 100ms
{CACHED_OPEN}
s0: stall-flush
c2: setattr /other --mode 600 --async -> provisional
s0: power-off --strategy lose-all
recover
within 1s
c2: fsync
"""


def shows_bug():
    pathlib.Path("replay.scenario").write_text(SCENARIO)
    result = run_scenario("replay.scenario", "--output", "output")
    print(result.stdout)
    if result.returncode:
        assert result.returncode == 1 and "scenario-timeout" in result.stdout
        print("the replay had not ended 1 s after the failover")
    return result.returncode


run_reproducer(shows_bug)
