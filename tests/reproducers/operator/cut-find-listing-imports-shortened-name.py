# Bug: WRONG-117
# Seconds: 2
# Cores: 0.5
"""A `find -printf` listing whose format ends with a newline is cut inside its last name. `import` accepts the record without its
terminator, creates the shortened name, and exits with 0.

Expected: exit code 2, and no such name. With --control, the listing is complete.
"""

import subprocess

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer, run_shell

FORMAT = r"%y %m %U %G %s %P\n"


def test_import():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    run_shell(f"mkdir tree; touch tree/results.nc; find tree -printf '{FORMAT}' | head -c -{0 if IS_CONTROL else 6} > listing")
    command = [BINARY, "import", "--cluster", cluster.directory, "--format", FORMAT, "listing", "/copy"]
    exit_code = subprocess.run(command).returncode
    names = cluster.run_command("fs ls /copy", check=False).stdout.split()
    assert not IS_CONTROL or (exit_code, names) == (0, ["results.nc"])
    if "resul" in names:
        print(f"exit code {exit_code} with the name 'resul'")
    return "resul" in names


run_reproducer(test_import)
