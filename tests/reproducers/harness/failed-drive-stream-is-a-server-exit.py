# Bug: VERDICT-6
# Seconds: 10
# Cores: 1
"""When the agent cannot write the stream of a simulated drive, the report blames the server for its exit.

A limit on the agent's file size, which its running servers do not share, stands for a filesystem that fills.
Expected: the verdict `error`, and no violation. With --control there is no limit.
"""

import resource
import signal

from harness_support import print_verdict, read_report, run_in_workspace, write_campaign
from reproducer import IS_CONTROL, require


def shows_bug(workspace):
    write_campaign(3 if IS_CONTROL else 60)
    # The agents inherit the mask, so that the limit gives `EFBIG` instead of ending them.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGXFSZ])
    workspace.create_machines([["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "load.ops_per_s=2000"]
    run = workspace.start_run("campaign.toml", *options)
    if not IS_CONTROL:
        resource.prlimit(workspace.agents[0].pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
    print("exit code", run.wait(120))
    report = read_report()
    print_verdict(report)
    require(IS_CONTROL or "File too large" in str(report["errors"]), "the limit caused no error")
    return bool(report["violations"])


run_in_workspace(shows_bug)
