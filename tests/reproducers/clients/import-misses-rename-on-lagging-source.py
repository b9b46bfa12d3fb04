# Bug: LOSS-24
# Race: the import must be suspended before it has listed the last directories
# Seconds: 10
# Cores: 1
"""If the clock of the source's filesystem is behind, as a file server's can be, an import misses renamed files and exits with 0.

The import reports only a directory whose ctime is at or after its own start time. Its clock is 10 minutes ahead here.
Expected (O35): every file is imported, or the import exits with 5. With --control the clocks agree.
"""

import os
import signal
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

DIRECTORY_COUNT, FILE_COUNT = 400, 100
CLOCK_SOURCE = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += OFFSET_S;
    return result;
}
"""


def main():
    with Cluster(disk="file") as cluster:
        os.chdir(cluster.directory)
        compiler_command = f"cc -shared -fPIC -DOFFSET_S={0 if IS_CONTROL else 600} -o clock.so -x c -"
        subprocess.run(compiler_command.split(), input=CLOCK_SOURCE, text=True, check=True)
        for directory in range(DIRECTORY_COUNT):
            os.makedirs(f"source/{directory}/inner")
            for file in range(FILE_COUNT):
                os.mknod(f"source/{directory}/inner/file-{directory}-{file}")
        session = cluster.start_batch()
        environment = {**os.environ, "LD_PRELOAD": os.path.abspath("clock.so")}
        process = cluster.start_command("import source /copy", env=environment, stderr=subprocess.DEVNULL)
        has_entries = wait_until(lambda: session.execute_request("stat", path="/copy").get("size"), 20, 0)
        require(has_entries, "the import did not start")
        process.send_signal(signal.SIGSTOP)
        # The import has listed the root, and examines these directories last.
        for directory in os.listdir("source")[:20]:
            os.rename(f"source/{directory}/inner/file-{directory}-0", f"source/file-{directory}-0")
        process.send_signal(signal.SIGCONT)
        process.wait()
        paths = [record["path"] for record in cluster.export_records("/copy") if record["kind"] == "file"]
        missing_count = DIRECTORY_COUNT * FILE_COUNT - len(set(map(os.path.basename, paths)))
        print(f"exit code {process.returncode}, and {missing_count} files are missing")
        return missing_count > 0 and process.returncode == 0


run_reproducer(main)
