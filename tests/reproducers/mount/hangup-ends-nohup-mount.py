# Bug: CRASH-7
# Seconds: 5
# Cores: 0.5
"""A mount that was started with `nohup` unmounts itself and exits with 0 when its terminal closes.

An interactive shell on a pseudo-terminal runs `nohup flushline mount ... &`, and the terminal is then closed.
Expected: the mount keeps serving, as `nohup sleep` keeps running.
--control: the mount is started with `setsid`, so it gets no SIGHUP.
"""

import os
import pty
import time

from mount_support import Cluster, try_call
from reproducer import BINARY, IS_CONTROL, require, run_reproducer, wait_until


def main():
    with Cluster(disk="file") as cluster:
        path = f"{cluster.directory}/mountpoint"
        os.mkdir(path)
        shell_pid, terminal = pty.fork()
        if shell_pid == 0:
            os.chdir(cluster.directory)
            os.execvp("bash", ["bash", "--norc", "-i"])
        launcher = "setsid" if IS_CONTROL else "nohup"
        os.write(terminal, b"nohup sh -c 'sleep 3; touch survived' > /dev/null 2>&1 &\n")
        os.write(terminal, f"{launcher} {BINARY} mount --cluster cluster mountpoint > log 2>&1 &\n".encode())
        require(wait_until(lambda: try_call(os.listdir, path) == ["s0"], 10), "the mount did not start")
        time.sleep(0.5)
        os.close(terminal)
        os.waitpid(shell_pid, 0)
        require(wait_until(lambda: os.path.exists(f"{cluster.directory}/survived"), 10), "nohup had no effect")
        names = try_call(os.listdir, path)
        print(f"after the hangup, the mountpoint lists {names}")
        os.system(f"umount --quiet --lazy {path}")
        return names != ["s0"]


run_reproducer(main)
