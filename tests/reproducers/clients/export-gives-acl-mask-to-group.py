# Bug: SECURITY-48
# Race: an ACL is removed between the export's reads of one inode
# Seconds: 10
# Cores: 2
"""An export during `setfacl -b` lists a file with a mode that it never had, and the copy opens it to its group.

Each file has the mode 600 and the ACL entry u:1002:rw, so its group bits show the mask rw-. The export combines those bits
with the later absence of the ACL. The owning group has no permission in either state. Export and import exit with 0.
Expected (import.md; acls.md): each record has the mode 660 with the ACL, or the mode 600 without one.
With --control the exports follow the removal.
"""

import struct

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, MAX_EXPORT_COUNT = 2000, 30
ENTRIES = [(0x01, 6, -1), (0x02, 6, 1002), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]
ACL = list(struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ENTRIES))
GROUP_MEMBER = {"uid": 1001, "gid": 2000, "groups": []}


def detect_bug():
    with Cluster(disk="file") as cluster:
        fields = {"kind": "file", "uid": 1000, "gid": 2000, "xattrs": [["system.posix_acl_access", ACL]]}
        cluster.import_records([{"path": f"{index:04}", **fields} for index in range(FILE_COUNT)], "/tree")
        removal = cluster.start_command(["fs", "setfacl", "-b", *(f"/tree/{index:04}" for index in range(FILE_COUNT))])
        if IS_CONTROL:
            assert removal.wait() == 0
        for _ in range(MAX_EXPORT_COUNT):
            records = cluster.export_records("/tree")
            if any(record["mode"] == "660" and "xattrs" not in record for record in records):
                break
        cluster.import_records(records, "/copy")
        requests = [
            {"op": "setattr", "path": f"/copy/{index:04}", "size": 0, "caller": GROUP_MEMBER} for index in range(FILE_COUNT)
        ]
        count = sum(reply["ok"] for reply in cluster.start_batch("--concurrency 64").execute_requests(requests))
        print(f"files of the copy that the owning group may write: {count}")
        return count


run_reproducer(detect_bug)
