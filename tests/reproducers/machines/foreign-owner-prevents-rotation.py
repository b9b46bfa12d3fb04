# Bug: OTHER-32
# Seconds: 10
# Cores: 1
"""Without root, a readable secret file of another owner cannot be replaced, although the user owns the directory.
`rotate-secrets` fails halfway, and every later `cluster up` with it.

With --control the user owns the file.
"""

import os
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer, run_shell

USER_ID = 1234


def run_command(text):
    arguments = [BINARY, "cluster", *text.split(), "--cluster", "home/cluster", "--timeout", "10"]
    exit_code = subprocess.run(arguments, user=USER_ID, group=USER_ID, extra_groups=[]).returncode
    print(f"$ cluster {text}  [exit code {exit_code}]")
    return exit_code


def test_rotation():
    os.mkdir("home")
    os.chown("home", USER_ID, USER_ID)
    require(run_command("up --shards 1") == 0, "the cluster did not start")
    # The file is given to the account of the monitoring, and stays readable for the operator's group.
    run_shell(f"chown {USER_ID if IS_CONTROL else USER_ID + 1} home/cluster/monitor.token; chmod 640 home/cluster/monitor.token")
    return any(run_command(text) for text in ["rotate-secrets", "rotate-secrets", "down", "up"])


run_reproducer(test_rotation)
