# Bug: OTHER-8
# Seconds: 5
# Cores: 1
"""An import by an ordinary user can never finish if one of the user's own files has another group or an SELinux label.

Expected (import.md, Omissions): what cannot be stored is omitted and reported, and the import finishes with exit
code 5, or 0.
With --control the files have neither.
"""

import os
import shutil
import subprocess

from clients_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer

UID = 1000


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.run_command("fs chmod 777 /s0")
        os.chmod(cluster.directory, 0o755)
        os.chdir(cluster.directory)
        for directory in ("client", "group", "label"):
            os.mkdir(directory)
        for name in ("topology.toml", "client.token"):
            shutil.copy(f"cluster/{name}", "client")
        for index in range(1000):
            for directory in ("group", "label"):
                os.mknod(f"{directory}/f{index}")
        subprocess.run(["chown", "-R", f"{UID}:{UID}", "client", "group", "label"], check=True)
        if not IS_CONTROL:
            os.chown("group/f500", UID, 50)
            os.setxattr("label/f500", "security.selinux", b"unconfined_u:object_r:user_home_t:s0\0")
        has_bug = False
        for source in ("group", "label"):
            result = subprocess.run(
                [BINARY, "import", source, f"/s0/{source}", "--skip-unsupported-xattrs", "--cluster", "client"],
                user=UID,
                group=UID,
                extra_groups=[],
                capture_output=True,
                text=True,
            )
            file_count = len(cluster.run_command(f"fs ls /s0/{source}").stdout.split())
            print(f"{source}: exit code {result.returncode}, {file_count} of 1000 files. {result.stderr.strip()}")
            has_bug |= result.returncode not in (0, 5)
        return has_bug


run_reproducer(detect_bug)
