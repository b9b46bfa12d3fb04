# Bug: OTHER-50
# Seconds: 10
# Cores: 0.5
"""If root has replaced `topology.toml` in a user's cluster directory, the user cannot create the missing lock files.

Expected: the user's commands succeed. With --control the user owns `topology.toml`.
"""

import os
import subprocess

from reproducer import BINARY, IS_CONTROL, run_reproducer, run_shell

USER_COMMAND = "setpriv --reuid 1234 --regid 1234 --clear-groups ./flushline"


def test_commands():
    os.environ["FLUSHLINE_CLUSTER"] = "home/cluster"
    run_shell(f"""chmod 755 .; install -m 755 {BINARY} flushline; install -d -o 1234 -g 1234 home
        {USER_COMMAND} cluster up --shards 1 --capacity-gib 1; {USER_COMMAND} cluster down; cd home/cluster
        rm -f *.lock; chmod 644 topology.toml; chown {1234 if IS_CONTROL else 0} topology.toml""")
    commands = ["cluster up", "cluster add-shards 1", "fs mkdir /a --shard 1"]
    return any(subprocess.run(f"{USER_COMMAND} {command}".split()).returncode for command in commands)


run_reproducer(test_commands)
