# Bug: OTHER-40
# Seconds: 20
# Cores: 1
"""An operator's directory is writable by the operator's group. Another member of that group runs `fs` after a replica
has moved, and so creates `topology.lock` with mode 0600 as their own. The owner can no longer store a map, so
`cluster up` fails.

Expected: `cluster up` starts the cluster. With --control the other user runs no command.
"""

import shutil
import subprocess

from machines_support import run_test
from reproducer import BINARY, IS_CONTROL, run_shell

OWNER_ID, CLIENT_ID, GROUP_ID = 1234, 1235, 1300


def run_as_user(user_id, command):
    print(f"user {user_id}$ {command}")
    prefix = f"setpriv --reuid {user_id} --regid {GROUP_ID} --clear-groups"
    return subprocess.run(f"{prefix} {BINARY} {command} --cluster shared".split()).returncode


def test_lock(testbed):
    testbed.start_cluster(4, "--shards 1")
    shutil.copytree("cluster", "shared")
    run_shell(f"chown -R {OWNER_ID}:{GROUP_ID} shared; chmod 770 shared; cd shared; chmod 640 topology.toml client.token tls.crt")
    lost = testbed.find_host("s0r2")
    testbed.kill_agent(lost)
    testbed.run_command(f"cluster remove-machine {testbed.get_address(lost)}")
    if not IS_CONTROL:
        run_as_user(CLIENT_ID, "fs mkdir /a")
    run_shell("ls -ln shared/*.lock")
    run_as_user(OWNER_ID, "cluster down")
    exit_codes = [run_as_user(OWNER_ID, "cluster up") for _ in range(2)]
    testbed.run_command("fs stat / --timeout 3", False)
    return all(exit_codes)


run_test(test_lock)
