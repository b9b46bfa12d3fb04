# Bug: SECURITY-42
# Seconds: 15
# Cores: 0.5
"""A shard is added again after a restore, with `--disk simulated`, whose disks another function formats.

The steps are those of operator/shard-added-again-after-copy-repeats-ids.py. The control uses `--disk file`.
Expected: no inode id is granted twice, and the new file has only its own bytes.
"""

import os
import shutil
import subprocess

from operator_helpers import Site
from reproducer import BINARY, IS_CONTROL, run_reproducer, run_shell, wait_until


def write_file_on_added_shard(site, uid, text):
    """Returns the id and the contents of the file."""
    site.run_command("cluster add-shards 1")
    site.run_command("fs mkdir -m 777 --shard 1 /directory")
    subprocess.Popen([BINARY, "mount", "--cluster", site.cluster, "--data-directory", "data", "mountpoint"])
    assert wait_until(lambda: os.path.ismount("mountpoint"), 20), "the mount did not start"
    path = f"mountpoint/directory/file-of-{uid}"
    run_shell(f"setpriv --reuid {uid} --regid {uid} --clear-groups sh -c 'umask 077; printf {text} >> {path}'")
    result = os.stat(path).st_ino, open(path).read()
    run_shell("umount mountpoint")
    return result


def test_restore():
    site = Site()
    site.start_cluster(3, f"--shards 1 --capacity-gib 1 --disk {'file' if IS_CONTROL else 'simulated'}")
    os.mkdir("data")
    os.mkdir("mountpoint")
    site.run_command("cluster down")
    directories = [site.get_deployment_directory(machine) for machine in range(3)] + [site.cluster]
    for index, directory in enumerate(directories):
        run_shell(f"cp -a --sparse=always {directory} copy{index}")
    site.run_command("cluster up")
    first_id, _ = write_file_on_added_shard(site, 1000, "secret-of-user-1000")

    site.run_command("cluster down")
    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        run_shell(f"cp -a --sparse=always copy{index} {directory}")
    site.run_command("cluster up")
    second_id, contents = write_file_on_added_shard(site, 2000, "X")
    print(f"repeated ids: {sorted({first_id} & {second_id})}; the new file contains {contents!r}")
    return first_id == second_id or contents != "X"


run_reproducer(test_restore)
