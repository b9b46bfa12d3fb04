# Bug: SECURITY-47
# Race: one command stores the first ACL of a file between the other's two reads
# Seconds: 10
# Cores: 2
"""Two concurrent `fs setfacl --modify u:UID:rw` give the owning group of a private file read and write access.

A command finds no ACL, and then builds one from the mode, whose group bits are by then the other command's mask.
Expected (acls.md): one of the two entries may be lost, but the entry of the owning group stays `---`.
With --control the commands run in turn.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT = 600


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.import_records([{"path": str(index), "kind": "file", "mode": "600"} for index in range(FILE_COUNT)], "/tree")
        paths, processes = [f"/tree/{index}" for index in range(FILE_COUNT)], []
        for uid in 1001, 1002:
            processes.append(cluster.start_command(["fs", "setfacl", "--modify", f"u:{uid}:rw", *paths]))
            if IS_CONTROL:
                processes[-1].wait()
        assert not any(process.wait() for process in processes)
        count = cluster.run_command(["fs", "getfacl", *paths]).stdout.count("group::rw-")
        print(f"files whose owning group got access: {count} of {FILE_COUNT}")
        return count


run_reproducer(detect_bug)
