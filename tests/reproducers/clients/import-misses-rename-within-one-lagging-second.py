# Bug: LOSS-24
# Race: the root must change within one second both before and after the import has examined it
# Seconds: 10
# Cores: 1
"""An import misses renamed files and exits with 0, if the source's clock is behind and its ctimes have whole seconds.

The source is ext4 with inodes of 128 bytes, whose root keeps changing. The import's clock is 10 minutes ahead.
Expected (O35): every file is imported, or the import exits with 5. With --control the clocks agree.
"""

import os
import pathlib
import signal

from clients_support import Cluster
from clock_support import build_clock_environment
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until

DIRECTORY_COUNT, FILE_COUNT = 400, 100


def main():
    run_shell("truncate -s 128M image; mkfs.ext4 -q -N 60000 -I 128 image; mkdir source; mount -o loop image source")
    for directory in range(DIRECTORY_COUNT):
        os.makedirs(f"source/{directory}/inner")
        for file in range(FILE_COUNT):
            os.mknod(f"source/{directory}/inner/file-{directory}-{file}")
    environment = {**os.environ, **build_clock_environment(pathlib.Path.cwd(), 0 if IS_CONTROL else 600)}
    with Cluster(disk="file") as cluster:
        session = cluster.start_batch()
        process = cluster.start_command("import source /copy", env=environment)

        def touch_root_and_count_entries():
            os.utime("source")
            return session.execute_request("stat", path="/copy").get("size")

        require(wait_until(touch_root_and_count_entries, 20, 0), "the import did not start")
        process.send_signal(signal.SIGSTOP)
        # The import has listed the root, and examines these directories last.
        for directory in [name for name in os.listdir("source") if name.isdigit()][:20]:
            os.rename(f"source/{directory}/inner/file-{directory}-0", f"source/file-{directory}-0")
        process.send_signal(signal.SIGCONT)
        process.wait()
        paths = [record["path"] for record in cluster.export_records("/copy") if record["kind"] == "file"]
        missing_count = DIRECTORY_COUNT * FILE_COUNT - len(set(map(os.path.basename, paths)))
        print(f"exit code {process.returncode}, and {missing_count} files are missing")
        return missing_count > 0 and process.returncode == 0


run_reproducer(main)
