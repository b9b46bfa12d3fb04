# Bug: WRONG-54
# Seconds: 20
# Cores: 0.5
"""`discard-damage` does not name a rename whose decision it gives up, if the route starts on the highest shard.

Two renames in /d (shard 1) contend for one name, whose directory inode is on shard 0. Shard 1 prepares, and shard 0
decides. The decision is damaged in its table and in the log before shard 1 has it.
Expected (S52, integrity.md): the command prints `may leave half of a transaction on` with the target.
With --control the two shards are exchanged.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from split_transaction_support import erase_checkpointed_entry
from store_support import Session, damage_marker, print_event, start_cluster

NAME_SHARD, INODE_SHARD = (0, 1) if IS_CONTROL else (1, 0)
TARGET = "/d/marker-of-the-target"


def detect_bug():
    with start_cluster("--shards 2 --replicas 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        session.require_success("mkdir", path="/d", shard=NAME_SHARD)
        session.require_success("mkdir", path="/other", shard=INODE_SHARD)
        for path in (TARGET, "/d/new0", "/d/new1"):
            session.require_success("mkdir", path=path, shard=INODE_SHARD)
        session.require_success("create", path="/other/padding")
        writers = [Session(cluster) for _ in range(2)]
        for writer in writers:
            writer.require_success("setxattr", path="/d", name="user.a", value="x")
        time.sleep(4)
        cluster.run_command(f"fault drop decision --shard {INODE_SHARD} --replica all --message-count 100000")
        # The inodes then share no block with the decision.
        session.require_success("setxattr", path="/other/padding", name="user.a", value="x" * 12000)
        # Both renames then wait for their fetches at the same time.
        cluster.run_command(f"fault drop fetch --shard {NAME_SHARD} --replica all --message-count 100000")
        for index, writer in enumerate(writers):
            writer.send_request("rename", path=f"/d/new{index}", to=TARGET)
        are_waiting = wait_until(lambda: cluster.get_status(NAME_SHARD)["replicas"][0]["waiter_count"] >= 2, 10)
        require(are_waiting, "the renames do not wait")
        cluster.run_command(f"fault restore-network --shard {NAME_SHARD} --replica all")
        # An idle replica takes a checkpoint within 2 s.
        time.sleep(5)
        status = cluster.run_command("cluster status", check=False).stdout
        print(status)
        require(cluster.get_status(NAME_SHARD)["replicas"][0]["in_doubt_count"], "nothing is in doubt")
        for process in (session, *writers):
            process.kill_process()
        cluster.run_command("cluster down")
        path = cluster.get_disk_path(0, INODE_SHARD)
        damage_marker(path, TARGET[3:].encode())
        erase_checkpointed_entry(path, TARGET[3:].encode())
        cluster.run_command("cluster up --timeout 5", check=False)
        output = cluster.run_command(f"cluster discard-damage --shard {INODE_SHARD} --accept-data-loss").stdout
        print(output)
        require("or transactions" in output, "the decision was not lost")
        is_named = any("half of a transaction" in line and TARGET in line for line in output.splitlines())
        print_event(f"the decision of the rename is lost, and it is {'named' if is_named else 'not named'}")
        return not is_named


run_reproducer(detect_bug)
