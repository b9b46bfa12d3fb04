# Bug: OTHER-8
# Seconds: 5
# Cores: 1
"""An export of a valid directory cannot be imported, however often the command is repeated.

The directory has 16,350 bytes of extended attributes, within the limit of 16 KiB. The import adds them to PATH while
its own marker is still there, gets ENOSPC, and leaves PATH with mode 700. With --control the attributes have 16,000
bytes.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.run_command(
            ["fs", "setxattr", "user.a", "x" * ((16_000 if IS_CONTROL else 16_350) - len("user.a")), "/s0"]
        )
        cluster.run_command("fs create /s0/file")
        listing = cluster.run_command("export /s0").stdout
        for _ in range(3):
            result = cluster.run_command("import - /copy", check=False, input=listing)
            print(f"import: exit code {result.returncode} {result.stderr.strip()}")
            if result.returncode == 0:
                break
        return cluster.run_command("export /copy").stdout != listing


run_reproducer(detect_bug)
