# Bug: OTHER-73
# Seconds: 5
# Cores: 1
"""The import of an export failed if a striped directory and its parent had large ACLs.

Together they exceeded the 48 KiB of variable bytes that one import call may read and create. Only the first stripe of a
parent counts the copies of its ACLs, so the script needs many names.

Expected: the import copies the tree, and omits ACLs that do not fit the stripes of their directory.
With --control the default ACL has 400 named entries instead of 520.
"""

import json

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster


def check_oversized_acls(cluster):
    cluster.run_command("fs mkdir --stripes 1 /s1/plain")
    cluster.run_command("fs setfacl --modify " + ",".join(f"u:{uid}:rwx" for uid in range(1, 1600)) + " /s1/plain")
    root, plain = map(json.loads, cluster.run_command("export /s1").stdout.splitlines())
    listing = json.dumps(root) + "\n" + json.dumps({**plain, "stripes": 3})
    result = cluster.run_command("import - /omitted", check=False, input=listing)
    assert result.returncode == 5 and "do not fit 3 stripes" in result.stderr, result
    directory = json.loads(cluster.run_command("export /omitted").stdout.splitlines()[1])
    assert (directory["stripes"], directory["mode"], directory.get("xattrs")) == (3, "700", None), directory


def main():
    with Cluster(shard_count=3, replica_count=1) as cluster:
        acl_entries = ",".join(f"u:{uid}:rwx" for uid in range(1, 1 + (400 if IS_CONTROL else 520)))
        cluster.run_command("fs set-default-stripes 3 /s0")
        cluster.run_command(f"fs setfacl --default --modify {acl_entries} /s0")
        cluster.run_command("fs mkdir /s0/parent " + " ".join(f"/s0/parent/child{index}" for index in range(60)))
        listing = cluster.run_command("export /s0").stdout
        result = cluster.run_command("import - /copy", check=False, input=listing)
        if result.returncode:
            print("import:", result.stderr.strip().splitlines()[-1])
            return 1
        assert cluster.run_command("export /copy").stdout == listing
        check_oversized_acls(cluster)
        return 0


run_reproducer(main)
