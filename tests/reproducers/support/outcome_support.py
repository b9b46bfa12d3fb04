"""The table of every mutation through every interface. Each case has its own directory and its own session."""

import json
import os
import subprocess
import sys
import tempfile

from batch_session import JsonProcess
from reproducer import build_library_command, wait_until

XATTR_NAME = "user.name"
# For each mutation: the name that it acts on, and its fields in `fs batch`.
MUTATIONS = {
    "create": ("new", {}),
    "mknod": ("new", {"kind": "fifo"}),
    "mkdir": ("new", {}),
    "symlink": ("new", {"target": "target"}),
    "link": ("file", {}),
    "rename": ("file", {}),
    "unlink": ("file", {}),
    "rmdir": ("directory", {}),
    "chmod": ("file", {"op": "setattr", "mode": "600"}),
    "truncate": ("file", {"op": "setattr", "size": 1}),
    "setxattr": ("file", {"name": XATTR_NAME, "value": "new"}),
    "removexattr": ("file", {"name": XATTR_NAME}),
    "report_size": ("file", {"size": 1, "block_count": 0}),
    "touch": ("file", {}),
    "setfacl": ("file", {}),
    "set_default_stripes": ("directory", {}),
}
INODE_MUTATIONS = {"chmod", "truncate", "setxattr", "removexattr", "report_size"}
COMMAND_MUTATIONS = {"touch", "setfacl", "set_default_stripes"}
INTERFACES = {
    "rust": MUTATIONS.keys() - {"touch", "setfacl"},
    "batch": MUTATIONS.keys() - COMMAND_MUTATIONS,
    "python": MUTATIONS.keys() - COMMAND_MUTATIONS - {"mknod"},
    "c": INODE_MUTATIONS,
    "command": MUTATIONS.keys() - {"report_size"},
    "mount": MUTATIONS.keys() - COMMAND_MUTATIONS - {"report_size"},
}
# The others have no provisional mutations and no fsync.
SESSION_INTERFACES = ("rust", "batch", "python", "c")


class Case:
    def __init__(self, interface, mutation):
        self.interface, self.mutation = interface, mutation
        self.directory = f"/s0/{interface}-{mutation}"
        self.has_session = interface in SESSION_INTERFACES

    def __str__(self):
        return f"{self.mutation} through {self.interface}"

    def start_session(self, cluster, timeout_s, durability, mountpoint):
        script = os.path.join(os.path.dirname(__file__), "interface_session.py")
        arguments = [cluster.cluster_directory, str(timeout_s), durability]
        command = {
            "rust": build_library_command("serve_requests", *arguments),
            "batch": cluster.build_command(f"fs batch --timeout {timeout_s}"),
        }.get(self.interface, [sys.executable, script, self.interface, *arguments, mountpoint])
        self.session, self.durability = JsonProcess(command), durability
        cluster.processes.append(self.session.process)

    def send_request(self, op, **fields):
        self.session.send_request(op, durability=self.durability, **fields)

    def submit_mutation(self):
        name, batch_fields = MUTATIONS[self.mutation]
        request = {"op": self.mutation, "path": f"{self.directory}/{name}"}
        if self.mutation in ("link", "rename"):
            request["to"] = f"{self.directory}/new"
        self.send_request(**request | (batch_fields if self.interface == "batch" else {"id": self.file_id}))

    def read_result(self):
        return self.session.read_reply().get("error", "ok")


def build_cases(cluster, interfaces, file_shard=0):
    """Creates the directory of each case on shard 0, with the inodes of `file` and `directory` on `file_shard`."""
    cases = [Case(interface, mutation) for interface in interfaces for mutation in sorted(INTERFACES[interface])]
    session = cluster.start_batch("--no-leases --concurrency 64")

    def execute_for_each(build_request):
        replies = session.execute_requests([build_request(case.directory) for case in cases])
        assert all(reply["ok"] for reply in replies), replies
        return replies

    execute_for_each(lambda path: {"op": "mkdir", "path": path, "shard": 0})
    execute_for_each(lambda path: {"op": "mkdir", "path": f"{path}/directory", "shard": file_shard})
    xattrs = [[XATTR_NAME, "old"], ["system.layout", "layout"]]
    files = execute_for_each(lambda path: {"op": "create", "path": f"{path}/directory/file", "xattrs": xattrs})
    execute_for_each(lambda path: {"op": "rename", "path": f"{path}/directory/file", "to": f"{path}/file"})
    for case, file in zip(cases, files, strict=True):
        case.file_id = int(file["id"])
    return cases


def start_sessions(cluster, cases, timeout_s, durability):
    """Each session finds the leaders and gets inode ids, so that it can submit a mutation at once."""
    mountpoint = tempfile.mkdtemp(dir=cluster.directory)
    if any(case.interface == "mount" for case in cases):
        cluster.start_command(f"mount --timeout {timeout_s} {mountpoint}", stderr=subprocess.DEVNULL)
        assert wait_until(lambda: os.path.ismount(mountpoint), 20)
    for case in cases:
        case.start_session(cluster, timeout_s, durability, mountpoint)
        for shard in range(cluster.shard_count):
            case.send_request("create", path=f"/s{shard}/first-{case.interface}-{case.mutation}")
            assert (result := case.read_result()) == "ok", f"{case}: {result}"
    assert set(run_fsyncs(cases).values()) <= {"ok"}


def run_fsyncs(cases):
    cases = [case for case in cases if case.has_session]
    for case in cases:
        case.send_request("fsync")
    return {case: case.read_result() for case in cases}


def read_states(cluster, cases):
    """Returns the listing of each case's directory. A failed or a lost mutation leaves it equal."""
    records = [
        json.dumps({**record, "count": None, "last": None}, sort_keys=True) for record in cluster.export_records("/s0")
    ]
    return {case: sorted(line for line in records if f"{os.path.basename(case.directory)}/" in line) for case in cases}


def report_violations(cases, outcomes, list_expected):
    """An outcome is the result of the call, that of the next fsync if there is one, and whether it has an effect."""
    violations = [f"{case}: {outcomes[case]}" for case in cases if outcomes[case] not in list_expected(case)]
    print(f"{len(violations)} of {len(cases)} cases have a wrong outcome", *violations, sep="\n")
    return bool(violations)
