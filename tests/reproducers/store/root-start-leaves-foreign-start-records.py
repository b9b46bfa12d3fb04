# Bug: OTHER-46
# Seconds: 10
# Cores: 0.5
"""If root runs the first `cluster up` after the upgrade of a user's cluster, its owner can never start it again.

Root owns the new `starts/`. Each server of the owner can read its record but not replace it, and exits.
Expected: the owner's `cluster up` succeeds. With --control the owner runs the first one too.
"""

import os
import subprocess

from reproducer import BINARY, IS_CONTROL, run_reproducer, run_shell

AS_OWNER = "setpriv --reuid 1234 --regid 1234 --clear-groups"


def main():
    os.environ["FLUSHLINE_CLUSTER"] = "home/cluster"
    first_user = AS_OWNER if IS_CONTROL else ""
    run_shell(f"""umask 022; cp {BINARY} current; mkdir home; chown 1234:1234 home
        {AS_OWNER} ./current cluster up --shards 1 --capacity-gib 1; {AS_OWNER} ./current cluster down
        rm -r home/cluster/starts # Earlier releases wrote no records.
        {first_user} ./current cluster up; sleep 1; {first_user} ./current cluster down""")
    exit_code = subprocess.run(f"{AS_OWNER} ./current cluster up --timeout 5".split()).returncode
    subprocess.run(f"{AS_OWNER} ./current cluster status".split())
    return exit_code != 0


run_reproducer(main)
