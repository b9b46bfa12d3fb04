# Bug: OTHER-15
# Seconds: 5
# Cores: 1
"""Without root, no command can replace a file whose group the user is not in.

root gives client.token to the clients' group (as `chown -R USER` without a group does with group root).
`rotate-secrets` then fails halfway, and the cluster cannot start any more. With --control the group stays.
"""

import os
import pathlib
import shutil

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer


def run_scenario():
    os.chmod(".", 0o777)
    shutil.copy(BINARY, "flushline")
    wrapper = pathlib.Path("run-as-user").absolute()
    wrapper.write_text(
        f'#!/bin/sh\nexec setpriv --reuid 1500 --regid 1500 --clear-groups {os.path.abspath("flushline")} "$@"\n'
    )
    wrapper.chmod(0o755)
    cluster = Cluster(binary=wrapper)
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    os.chmod("cluster/client.token", 0o640)
    if not IS_CONTROL:
        os.chown("cluster/client.token", -1, 1600)
    commands = ("rotate-secrets", "down", "up")
    exit_codes = [cluster.run_command(f"cluster {command} --timeout 5", False).returncode for command in commands]
    return any(exit_codes)


run_reproducer(run_scenario)
