# Bug: OTHER-73
# Expected failure: import: error: "parent/child\d+": E2BIG
# Seconds: 5
# Cores: 1
"""The import of an export fails if a striped directory and its parent have large ACLs.

One import call may read and create 48 KiB of variable bytes, and `transfer/src/import/batches.rs` assumes that a parent
and a new inode each have at most half of that. Since `Inode::count_variable_bytes` counts the ACLs once for each stripe,
one inode can have nearly all of it. Only the first stripe of a parent counts these copies, so the script needs many names.

Expected: the import copies the tree. With --control the default ACL has 400 named entries instead of 520.
"""

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster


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
        return 0


run_reproducer(main)
