# Bug: OTHER-51
# Seconds: 15
# Cores: 0.5
"""A killed `cluster up` leaves its private agent, whose port no file has. The next `cluster up` fails on the old port.

Expected: it waits until that agent has exited. With --control there is no such agent.
"""

import subprocess

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer


def test_start():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    if not IS_CONTROL:
        # As `cluster up` starts it.
        arguments = f"agent --directory {cluster.directory} --listen 127.0.0.1:0 --private".split()
        agent = subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE)
        assert agent.stdout.readline(), "the agent did not start"
    return cluster.run_command("cluster up", False).returncode


run_reproducer(test_start)
