# Bug: SECURITY-46
# Race: the change arrives between the getattr and the getxattr of one permission check
# Seconds: 15
# Cores: 2
"""A user who may never write a file truncates it while another client runs `setfacl -b`.

Each file has the mode 600 and the ACL entry u:1002:rw, so its group bits show the mask rw-. The user 1001 is in the
owning group, which has no permission before or after the removal of the ACL. The kernel combines the old mode 660 with
the new absence of an ACL. The service does not repeat the check of a truncation, of `access`, or of a FIFO's open.
Expected (client.md, `flushline mount`; acls.md, Access): each call gives `EACCES`.
With --control the user's calls pause during each `setfacl -b`.
"""

import mmap
import os
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, PROCESS_COUNT, IDLE, STOP = 40, 3, -1, -2
CURRENT_INDEX, FIFO_OPEN_COUNT = range(2)


def call_repeatedly(directory, shared):
    set_user(1001, [2000])
    os.chdir(directory)
    while (index := shared[CURRENT_INDEX]) != STOP:
        if index == IDLE:
            time.sleep(0.001)
        elif index < FILE_COUNT:
            try_call(os.truncate, str(index), 0)
        elif isinstance(descriptor := try_call(os.open, str(index), os.O_RDWR), int):
            shared[FIFO_OPEN_COUNT] += 1
            os.close(descriptor)


def detect_bug():
    with Cluster(disk="file") as cluster:
        os.mkdir(data_directory := f"{cluster.directory}/data", 0o700)
        directory = f"{cluster.start_mount(f'--data-directory {data_directory}')}/s0"
        for index in range(FILE_COUNT):
            with open(f"{directory}/{index}", "w") as file:
                file.write("data")
            os.mkfifo(f"{directory}/{FILE_COUNT + index}")
        paths = " ".join(f"/s0/{index}" for index in range(2 * FILE_COUNT))
        for command in "chown 1000:2000", "chmod 600", "setfacl -m u:1002:rw":
            cluster.run_command(f"fs {command} {paths}")
        shared = memoryview(mmap.mmap(-1, 16)).cast("q")
        pids = [cluster.start_child(lambda: call_repeatedly(directory, shared)) for _ in range(PROCESS_COUNT)]
        for index in range(2 * FILE_COUNT):
            shared[CURRENT_INDEX] = index
            time.sleep(0.02)
            if IS_CONTROL:
                shared[CURRENT_INDEX] = IDLE
                time.sleep(0.1)
            cluster.run_command(f"fs setfacl -b /s0/{index}")
            shared[CURRENT_INDEX] = index
            time.sleep(0.02)
        shared[CURRENT_INDEX] = STOP
        assert not any(map(cluster.wait_for_child, pids))
        truncated_count = sum(cluster.get_attributes(f"/s0/{index}")["size"] == 0 for index in range(FILE_COUNT))
        print(f"truncated by a user who never had access: {truncated_count} of {FILE_COUNT} files")
        print(f"opens of FIFOs by that user: {shared[FIFO_OPEN_COUNT]}")
        return truncated_count or shared[FIFO_OPEN_COUNT]


run_reproducer(detect_bug)
