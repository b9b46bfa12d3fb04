# Bug: OTHER-37
# Seconds: 10
# Cores: 1
"""`rotate-secrets` as root in a user's one-machine cluster leaves a `rotation.toml` that only root can read. The command
fails, no server can start again, and the user's `cluster up` fails. With --control the user runs the rotation.
"""

import os
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer

USER_ID = 1234


def run_command(text, user_id=USER_ID):
    arguments = [BINARY, "cluster", *text.split(), "--cluster", "home/cluster", "--timeout", "10"]
    exit_code = subprocess.run(arguments, user=user_id, group=user_id, extra_groups=[]).returncode
    print(f"$ cluster {text}  [user {user_id}, exit code {exit_code}]")
    return exit_code


def test_rotation():
    os.mkdir("home")
    os.chown("home", USER_ID, USER_ID)
    require(run_command("up --shards 1") == 0, "the cluster did not start")
    run_command("rotate-secrets", USER_ID if IS_CONTROL else 0)
    return any(run_command(text) for text in ["rolling-restart", "down", "up"])


run_reproducer(test_rotation)
