# Bug: WRONG-85
# Seconds: 5
# Cores: 0.5
"""A mount that ends after a write within a sparse file's size leaves the block count at 0, so `tar --sparse` archives zeros.

Another mount reads the bytes and syncs them.

Expected: the archive has the bytes that `read` returns. With --control the writer closes the file before its mount ends.
"""

import os
import subprocess

from data_helpers import start_data_mounts
from reproducer import IS_CONTROL, run_reproducer, wait_until

CONTENTS = b"x" * 4000


def main():
    with start_data_mounts() as (cluster, (first_mount, second_mount)):
        writer = os.open(f"{first_mount}/s0/file", os.O_WRONLY | os.O_CREAT)
        os.ftruncate(writer, 1 << 20)
        os.write(writer, CONTENTS)
        if IS_CONTROL:
            os.close(writer)
        first_mount.process.kill()
        with open(f"{second_mount}/s0/file", "r+b") as file:
            assert file.read(len(CONTENTS)) == CONTENTS
            os.fsync(file.fileno())
        # The path of a closed file shows the saved count.
        wait_until(lambda: cluster.get_attributes("/s0/file").get("block_count"), 30)
        archive = subprocess.check_output(["tar", "--sparse", "-C", f"{second_mount}/s0", "-cf", "-", "file"])
        byte_count = subprocess.check_output(["tar", "-xOf", "-"], input=archive).count(b"x")
        block_count = os.stat(f"{second_mount}/s0/file").st_blocks
        print(f"st_blocks is {block_count}, and tar --sparse has archived {byte_count} of {len(CONTENTS)} bytes")
        return byte_count != len(CONTENTS)


run_reproducer(main)
