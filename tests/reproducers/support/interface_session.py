"""Executes requests in the form of `fs batch` through another interface.

Usage: interface_session.py INTERFACE CLUSTER_DIRECTORY TIMEOUT_S DURABILITY MOUNTPOINT
"""

import errno
import json
import os
import re
import subprocess
import sys

import flushline

from reproducer import BINARY

INTERFACE, CLUSTER_DIRECTORY, TIMEOUT_S, DURABILITY, MOUNTPOINT = sys.argv[1:]
XATTR_NAME = "user.name"


def list_library_calls(client, path, inode, to):
    return {
        "fsync": client.fsync,
        "create": lambda: client.create(path),
        "mkdir": lambda: client.mkdir(path),
        "symlink": lambda: client.symlink("target", path),
        "link": lambda: client.link(path, to),
        "rename": lambda: client.rename(path, to),
        "unlink": lambda: client.unlink(path),
        "rmdir": lambda: client.rmdir(path),
        "chmod": lambda: client.setattr(inode, mode=0o600),
        "truncate": lambda: client.setattr(inode, size=1),
        "setxattr": lambda: client.setxattr(inode, XATTR_NAME, b"new"),
        "removexattr": lambda: client.removexattr(inode, XATTR_NAME),
        "report_size": lambda: client.report_size(inode, 1, 0),
    }


def list_system_calls(path, to):
    return {
        "create": lambda: os.close(os.open(path, os.O_CREAT | os.O_EXCL)),
        "mknod": lambda: os.mkfifo(path),
        "mkdir": lambda: os.mkdir(path),
        "symlink": lambda: os.symlink("target", path),
        "link": lambda: os.link(path, to),
        "rename": lambda: os.rename(path, to),
        "unlink": lambda: os.unlink(path),
        "rmdir": lambda: os.rmdir(path),
        "chmod": lambda: os.chmod(path, 0o600),
        "truncate": lambda: os.truncate(path, 1),
        "setxattr": lambda: os.setxattr(path, XATTR_NAME, b"new"),
        "removexattr": lambda: os.removexattr(path, XATTR_NAME),
    }


def run_command(name, path, to):
    arguments = {
        "mknod": f"mknod {path} fifo",
        "symlink": f"ln -s target {path}",
        "link": f"ln {path} {to}",
        "rename": f"mv {path} {to}",
        "unlink": f"rm {path}",
        "chmod": f"chmod 600 {path}",
        "truncate": f"truncate 1 {path}",
        "setxattr": f"setxattr {XATTR_NAME} new {path}",
        "removexattr": f"removexattr {XATTR_NAME} {path}",
        "setfacl": f"setfacl -m u:1:r {path}",
        "set_default_stripes": f"set-default-stripes 2 {path}",
    }.get(name, f"{name} {path}")
    command = [BINARY, "fs", *arguments.split(), "--cluster", CLUSTER_DIRECTORY, "--timeout", TIMEOUT_S]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise OSError(getattr(errno, re.search(r": (E[A-Z]+):", result.stderr)[1]), result.stderr)


def serve_requests():
    uses_library = INTERFACE in ("python", "c")
    if uses_library:
        client = flushline.Client(CLUSTER_DIRECTORY, timeout_s=int(TIMEOUT_S), is_async=DURABILITY == "async")
    for line in sys.stdin:
        request = json.loads(line)
        name, path, to = request["op"], request.get("path"), request.get("to")
        try:
            if uses_library:
                # By id, each method is exactly the C function of its name.
                list_library_calls(client, path, request.get("id") if INTERFACE == "c" else path, to)[name]()
            elif INTERFACE == "mount":
                list_system_calls(MOUNTPOINT + path, MOUNTPOINT + (to or ""))[name]()
            else:
                run_command(name, path, to)
            print(json.dumps({"ok": True}), flush=True)
        except OSError as error:
            print(json.dumps({"ok": False, "error": errno.errorcode[error.errno]}), flush=True)


serve_requests()
