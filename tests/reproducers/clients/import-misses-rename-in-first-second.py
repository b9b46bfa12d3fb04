# Bug: LOSS-49
# Race: the renames must fall within the second in which the import starts
# Seconds: 15
# Cores: 1
"""On a source whose timestamps have whole seconds, an import misses renamed files and exits with 0.

The import reports a directory whose ctime is at or after its start time, which has nanoseconds. A change in the rest of that
second gets an earlier ctime. The source is ext4 with inodes of 128 bytes.
Expected (O35, import.md): every file is imported, or the import reports an omission and exits with 5.
--control: the inodes have 256 bytes, and so nanoseconds.
"""

import os
import signal
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until

DIRECTORY_COUNT, FILE_COUNT = 1000, 100


def main():
    with Cluster(disk="file") as cluster:
        os.chdir(cluster.directory)
        run_shell(
            f"truncate -s 256M image; mkfs.ext4 -q -N 150000 -I {256 if IS_CONTROL else 128} image >/dev/null; "
            "mkdir source; mount -o loop image source"
        )
        for directory in range(DIRECTORY_COUNT):
            os.mkdir(f"source/{directory}")
            for file in range(FILE_COUNT):
                os.mknod(f"source/{directory}/file-{directory}-{file}")
        # The import lists these directories last.
        late_directories = [name for name in os.listdir("source") if name.isdigit()][:20]
        session = cluster.start_batch()
        session.require_success("stat", path="/")
        time.sleep(2.02 - time.time() % 1)
        with open("log", "w") as log:
            process = cluster.start_command("import source /copy", stderr=log)
        require(
            wait_until(lambda: session.execute_request("stat", path="/copy")["ok"], 20, 0), "the import did not start"
        )
        process.send_signal(signal.SIGSTOP)
        start_second = int(time.time())
        for directory in late_directories:
            os.rename(f"source/{directory}/file-{directory}-0", f"source/file-{directory}-0")
        require(int(time.time()) == start_second, "the renames ended after the first second")
        process.send_signal(signal.SIGCONT)
        process.wait()
        names = {
            record["path"].rpartition("/")[2] for record in cluster.export_records("/copy") if record["kind"] == "file"
        }
        missing_count = DIRECTORY_COUNT * FILE_COUNT - len(names)
        omission_count = sum(line.startswith("omitted") for line in open("log"))
        print(f"exit code {process.returncode}, {missing_count} files are missing, {omission_count} omissions")
        os.makedirs("source/recent/directory")
        # A change just before the import must not count as one during it.
        cluster.run_command("import source/recent /recent")
        run_shell("umount source")
        return missing_count > 0 and process.returncode == 0


run_reproducer(main)
