# Bug: HANG-128
# Expected failure: the collector is still behind
# Seconds: 110
# Cores: 4
"""After one gap in the changelog, the collector of a data directory never catches up with a steady load.

A data directory has OBJECT_COUNT objects. Its only mount is down while other clients overflow the changelog, and
then starts again beside a load of MUTATIONS_PER_S. The collector must compare the objects with the namespace once,
and then consume the changelog, as it does at this rate without the gap. Instead it reads 16,384 records, scans all
objects, finds that the shard has trimmed its position meanwhile, and repeats that for as long as the load lasts.

The control leaves out the overflow: the collector is behind by over 80% of the limit, and has no gap.

Writing the files on the mount takes minutes, so by default the script creates them with `bench`, and adds their
objects itself. With WRITES_ON_MOUNT=1 it uses only the mount.
"""

import json
import multiprocessing
import os
import subprocess
import threading
import time

import flushline

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from size_helpers import Cluster

OBJECT_COUNT = int(os.environ.get("OBJECT_COUNT", "1_200_000"))
MUTATIONS_PER_S = int(os.environ.get("MUTATIONS_PER_S", "10_000"))
WRITER_COUNT = 24
OBSERVATION_S = 40


def write_files(directory):
    os.mkdir(directory)
    os.chdir(directory)
    for index in range(OBJECT_COUNT // WRITER_COUNT):
        descriptor = os.open(str(index), os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"x")
        os.close(descriptor)


def create_objects(cluster):
    """Creates OBJECT_COUNT files, each with an object `objects/BUCKET/INODE`."""
    cluster.run_command(f"bench create --keep --count {OBJECT_COUNT} --outstanding 4000")
    for bucket in range(4096):
        os.makedirs(f"{cluster.data_directory}/objects/{bucket:03x}", exist_ok=True)
    with flushline.Client(cluster.cluster_directory) as client:
        name = next(entry.name for entry in client.scandir("/") if entry.name.startswith("bench"))
        for entry in client.scandir(f"/{name}/source-0"):
            os.mknod(f"{cluster.data_directory}/objects/{entry.id // 256 % 4096:03x}/{entry.id}")


def send_load(pipe, progress):
    """Creates and removes files at MUTATIONS_PER_S, and counts the requests in `progress`."""
    start = time.monotonic()
    while True:
        names = [f"/s0/load-{progress[0] + index}" for index in range(250)]
        lines = [f'{{"op":"{op}","path":"{name}"}}\n' for op in ("create", "unlink") for name in names]
        try:
            pipe.write("".join(lines).encode())
        except BrokenPipeError:
            return
        progress[0] += len(lines)
        time.sleep(max(0, start + progress[0] / MUTATIONS_PER_S - time.monotonic()))


def get_retained_share(cluster):
    shard = json.loads(cluster.run_command("changelog status").stdout)["shards"][0]
    return shard["retained_bytes"] / shard["max_bytes"]


def shows_bug():
    with Cluster(options="--capacity-gib 1 --replicas 1") as cluster:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=0", "tmpfs", cluster.data_directory], check=True)
        options = f"--data-directory {cluster.data_directory}"
        mount = cluster.start_mount(options)
        start = time.monotonic()
        if os.environ.get("WRITES_ON_MOUNT"):
            with multiprocessing.Pool(WRITER_COUNT) as pool:
                pool.map(write_files, [f"{mount}/s0/{index}" for index in range(WRITER_COUNT)], 1)
        else:
            create_objects(cluster)
        print(f"wrote {OBJECT_COUNT} files in {time.monotonic() - start:.0f} s", flush=True)
        require(wait_until(lambda: get_retained_share(cluster) < 0.01, 60, 0.5), "the collector has not caught up")
        cluster.stop_mount(mount)
        while get_retained_share(cluster) < 0.8:
            cluster.run_command("bench create --keep --count 30000")
        if not IS_CONTROL:
            cluster.run_command("bench create --keep --count 150000")

        mount, progress = cluster.start_mount(options), [0]
        load = cluster.start_command("fs batch --concurrency 250", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        threading.Thread(target=send_load, args=(load.stdin, progress), daemon=True).start()
        start, shares = time.monotonic(), []
        while time.monotonic() - start < OBSERVATION_S:
            time.sleep(2)
            shares.append(get_retained_share(cluster))
        rate = progress[0] / (time.monotonic() - start)
        print(f"load: {rate:.0f} mutations/s; retained share of the changelog's limit: {[round(it, 2) for it in shares]}")
        print(cluster.run_command("cluster top", check=False, timeout=20).stdout)
        require(rate > 0.7 * MUTATIONS_PER_S, f"the load reached only {rate:.0f} mutations/s")
        if min(shares[-5:]) > 0.9:
            print(f"the collector is still behind by the whole changelog after {OBSERVATION_S} s")
            return True
        return False


run_reproducer(shows_bug)
