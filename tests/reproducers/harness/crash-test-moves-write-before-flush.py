# Bug: VERDICT-1
# Expected failure: ^verdict +violation
# Seconds: 5
# Cores: 1
"""`crash-test` checks a state that no power loss can leave, and reports a violation.

The workload obeys the write-ahead rule on two ext4 disks: it writes record N to the log on disk1, calls fsync, and
only then writes slot N of the table on disk0. Slots have 512 bytes and are written with O_DIRECT. The check requires
that every slot in the table has its record in the log, which holds in every reachable state.

The recorder takes two adjacent writes inside one 4 KiB sector for one system call, and copies the data of the later
write into the earlier one, across the flush of the other disk. With --control, the slots are 1,024 bytes apart.
"""

import os
import pathlib
import sys

from harness_support import read_report, run_flushline, run_in_workspace
from reproducer import IS_CONTROL

WORKLOAD = """
import mmap, os, sys
stride = int(sys.argv[1])
table, log = os.open("disk0/table", os.O_WRONLY | os.O_DIRECT), os.open("disk1/log", os.O_WRONLY)
buffer = mmap.mmap(-1, 512)
for index in range(4):
    os.pwrite(log, b"L", index)
    os.fsync(log)
    buffer[:] = b"T" * 512
    os.pwrite(table, buffer, index * stride)
os.fsync(table)
"""
CHECK = """
import sys
stride = int(sys.argv[1])
table, log = open("disk0/table", "rb").read(), open("disk1/log", "rb").read()
slots = [index for index in range(4) if table[index * stride] != 0]
records = [index for index in range(4) if log[index] != 0]
print(f"slots {slots}, log records {records}")
sys.exit(not set(slots) <= set(records))
"""


def shows_bug(workspace):
    stride, directory = 1024 if IS_CONTROL else 512, os.getcwd()
    pathlib.Path("workload.py").write_text(WORKLOAD)
    pathlib.Path("check.py").write_text(CHECK)
    pathlib.Path("test.toml").write_text(f"""
filesystem = "ext4"
disks = 2
size_mib = 32
setup = "head -c 4096 /dev/zero | tee disk0/table > disk1/log"
workload = "{sys.executable} {directory}/workload.py {stride}"
check = "{sys.executable} {directory}/check.py {stride}"
""")
    result = run_flushline("crash-test", "test.toml", "--output", "output", "--states", 150, "--jobs", 2)
    print(result.stdout)
    assert result.returncode in (0, 1), f"exit code {result.returncode}"
    assert result.returncode == 0 or "slots" in read_report("output")["failure"]["output"]
    return result.returncode == 1


run_in_workspace(shows_bug)
