# Bug: OTHER-45
# Seconds: 10
# Cores: 1
"""OTHER-32 by another input. The directory and its secrets belong to root, and the service's group may write the
directory and read the secrets. The cluster runs, but `rotate-secrets` fails halfway, and every later `cluster up` with it.

With --control the user owns the directory.
"""

import os
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer, run_shell

USER_ID = 1234


def run_command(text):
    arguments = [BINARY, "cluster", *text.split(), "--cluster", "cluster", "--timeout", "10"]
    exit_code = subprocess.run(arguments, user=USER_ID, group=USER_ID, extra_groups=[]).returncode
    print(f"$ cluster {text}  [exit code {exit_code}]")
    return exit_code


def test_rotation():
    subprocess.run([BINARY, "cluster", "create-secrets", "--cluster", "cluster"], check=True)
    run_shell(f"chgrp -R {USER_ID} cluster; chmod 640 cluster/*; chmod 770 cluster")
    if IS_CONTROL:
        os.chown("cluster", USER_ID, USER_ID)
    require(not any(run_command(text) for text in ["up --shards 1", "down", "up"]), "the cluster did not start")
    return any(run_command(text) for text in ["rotate-secrets", "down", "up"])


run_reproducer(test_rotation)
