# Bug: OTHER-48
# Seconds: 15
# Cores: 0.5
"""OTHER-46 in a cluster directory that root owns and shares with the user's group (mode 2775).

`starts/` gets the owner of its parent, which is root, and mode 0755, so the user's servers cannot replace their records.
Expected: the user's `cluster up` succeeds. With --control the user also runs the first one without `starts/`,
as after an upgrade.
"""

import os
import subprocess

from reproducer import BINARY, IS_CONTROL, run_reproducer, run_shell

AS_USER = "setpriv --reuid 1234 --regid 1234 --clear-groups"


def main():
    os.environ["FLUSHLINE_CLUSTER"] = "cluster"
    first_user = AS_USER if IS_CONTROL else ""
    run_shell(f"""umask 022; chmod 755 .; cp {BINARY} current; install -d -m 2775 -g 1234 cluster
        {AS_USER} ./current cluster up --shards 1 --capacity-gib 1; {AS_USER} ./current cluster down; rm -r cluster/starts
        {first_user} ./current cluster up; sleep 1; {first_user} ./current cluster down; ls -ln cluster""")
    return subprocess.run(f"{AS_USER} ./current cluster up --timeout 5".split()).returncode != 0


run_reproducer(main)
