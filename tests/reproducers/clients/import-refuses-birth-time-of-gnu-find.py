# Bug: OTHER-27
# Seconds: 2
# Cores: 0.5
"""`import --format` refuses the `%B@` of GNU find 4.9, which prints `-1.-000000010` for every file.

Expected (import.md): `%B@` is ignored. With --control the birth time is known.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

BIRTH_TIME = "1700000000.2500000000" if IS_CONTROL else "-1.-000000010"


def detect_bug():
    with Cluster(disk="file") as cluster:
        arguments = ["import", "-", "/tree", "--format", r"%y %B@ %P\n"]
        result = cluster.run_command(arguments, check=False, input=f"d {BIRTH_TIME} \nf {BIRTH_TIME} file\n")
        print(f"exit code {result.returncode}: {result.stderr.strip()}")
        return result.returncode != 0 or cluster.run_command("fs ls /tree").stdout.split() != ["file"]


run_reproducer(detect_bug)
