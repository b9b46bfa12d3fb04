# Bug: OTHER-14
# Expected failure: ^the call had not executed 1 s after the failover
# Seconds: 10
# Cores: 1
"""After a failover, the removal of a striped directory waits behind the whole backlog of its client.

A client has 40,000 lookups pending for a stopped shard, and then calls rmdir on a striped directory there.
Expected (stripes.md, The backlog of an outage): a call on all stripes gets its credit first, and ends within 1 s.
With --control the call is a chmod of that directory.
"""

import pathlib

from harness_support import run_scenario
from reproducer import IS_CONTROL, run_reproducer

CALL, CHECK = ("setattr /d --mode 700", "stat /d -> mode=700") if IS_CONTROL else ("rmdir /d", "lookup /d -> ENOENT")
SCENARIO = f"""
set cluster.shards=2
set store.preset="production"
set cpu.slowdown=38
set load.operation_deadline_s=120
c1: mkdir /d --stripes 2
c1: mkdir /other --shard 0
s0: power-off
sleep 1s
c1: try lookup /other/f{{1..20000}}
c1: try lookup /other/g{{1..20000}}
c1: try {CALL}
sleep 1s
s0: power-on
s0: wait serving
sleep 1s
c2: {CHECK}
"""


def shows_bug():
    pathlib.Path("backlog.scenario").write_text(SCENARIO)
    result = run_scenario("backlog.scenario", "--output", "output")
    print(result.stdout)
    if result.returncode:
        assert result.returncode == 1 and "actual:   ok saved kind=directory" in result.stdout
        print("the call had not executed 1 s after the failover")
    return result.returncode


run_reproducer(shows_bug)
