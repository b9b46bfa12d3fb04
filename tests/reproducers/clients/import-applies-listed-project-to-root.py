# Bug: WRONG-120
# Seconds: 3
# Cores: 0.5
"""An import gives its destination the `system.project` of the listing's root record, which takes it out of its project.

A listing that a consumer builds from changelog records has that attribute. For all other records it is ignored.
Expected (quotas.md, Projects): the destination keeps the project of its parent.
With --control only the file's record has the attribute.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

XATTRS = [["system.project", [9, 0, 0, 0, 0, 0, 0, 0]]]


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.run_command("quota set --project /s0 --inodes 10")
        root = {"path": ".", "kind": "directory", "xattrs": [] if IS_CONTROL else XATTRS}
        cluster.import_records([root, {"path": "file", "kind": "file", "xattrs": XATTRS}], "/s0/copy")
        rename = cluster.run_command("fs mv /s0/copy/file /s0/file", check=False)
        print(f"the rename within the project gives {rename.stderr.strip() or 'no error'}")
        result = cluster.run_command(["fs", "create", *(f"/s0/copy/{index}" for index in range(20))], check=False)
        print(f"{result.stderr.count('EDQUOT')} of 20 creates below a limit of 10 give EDQUOT")
        return rename.returncode or not result.returncode


run_reproducer(detect_bug)
