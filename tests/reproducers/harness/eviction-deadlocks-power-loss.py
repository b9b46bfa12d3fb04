# Bug: VERDICT-17
# Race: an eviction must begin during the flush stall
# Seconds: 30
# Cores: 1
"""A background `client-eviction` and a power loss deadlock in the agent, so a valid campaign ends with `error`.

The agent holds the server's process lock while it waits for the eviction, which needs a flush. The power loss has
stalled the flushes, and needs that lock to cut the power. After 20 s the agent reports that the server did not
answer.
With --control, the power losses start half a second after the evictions.
"""

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, write_campaign
from reproducer import IS_CONTROL

FAULTS = """
[disk]
flush_latency_ms = { median = 10, p99 = 20 }

[[faults]]
kind = "client-eviction"
max_client_id = 16
background = true
count = 4
at_s = 1
every_s = 3

[[faults]]
kind = "power-loss"
target = "shard"
flush_stall_s = 0.1
count = 4
at_s = %s
every_s = 3
"""


def shows_bug(workspace):
    write_campaign(2, FAULTS % (1.5 if IS_CONTROL else 1))
    print("sim: exit code", run_flushline("sim", "campaign.toml").returncode)
    run = workspace.start_run("campaign.toml")
    print("run: exit code", run.wait(150))
    print_verdict(read_report())
    return any("did not answer" in error for error in read_report()["errors"])


run_in_workspace(shows_bug)
