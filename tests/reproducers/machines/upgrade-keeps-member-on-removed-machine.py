# Bug: HANG-96
# Seconds: 15
# Cores: 0.5
"""An earlier release could leave a member of an unopened shard on a removed machine. The script writes that state.

Expected: `cluster up`, or the repetition of `add-shards`, moves the member and opens the shard.
With --control the machine is not removed.
"""

import pathlib
import re

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def has_unopened_shard(name, command):
    cluster = Cluster(name)
    cluster.run_command(f"cluster up --shards 1 --max-witnesses 0 --capacity-gib 1 {cluster.start_agents(4)}")
    directories = [pathlib.Path(name), *sorted(pathlib.Path().glob(f"{name}-agent?/deployments/*"))]
    spare_index = next(index for index, path in enumerate(directories[1:]) if not list(path.glob("disks/*.disk")))
    # That machine cannot store the placement, so the command fails after the decision.
    lock_path = directories[1 + spare_index] / "placement.lock"
    run_shell(f"rm {lock_path}; mkdir {lock_path}")
    assert cluster.run_command("cluster add-shards 1", False).returncode
    for index in range(4):
        cluster.kill_agent(index)
    lock_path.rmdir()
    for directory in directories:
        (directory / "register.bin").unlink(missing_ok=True)
        path = directory / "placement.toml"
        head, *records = re.sub(r"(?s)\[revision\].*?(?=\[settings\])", "", path.read_text()).split("[[machines]]")
        if not IS_CONTROL:
            records[spare_index] = records[spare_index].replace('0\nstatus = "active"', '2\nstatus = "removed"')
        path.write_text("[[machines]]".join([head, *records]))
    for index in range(4):
        if IS_CONTROL or index != spare_index:
            cluster.start_agent(index)
    assert len(cluster.run_command("cluster machines").stdout.splitlines()) == (5 if IS_CONTROL else 4)
    assert [shard["is_open"] for shard in cluster.get_shards()] == [True, False]
    is_unopened = cluster.run_command(command, False).returncode or not cluster.get_shards()[1]["is_open"]
    for index in list(cluster.agents):
        cluster.kill_agent(index)
    return is_unopened


run_reproducer(lambda: has_unopened_shard("first", "cluster up") or has_unopened_shard("second", "cluster add-shards 1"))
