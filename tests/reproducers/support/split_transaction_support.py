"""Destroys the record of a committed rename while one of its two shards has not applied it."""

import mmap
import time

from reproducer import IS_CONTROL, require
from store_support import LOG_OFFSET, TABLE_OFFSET, Session, damage_marker, print_event, start_cluster

SOURCE, TARGET = "/a/marker-of-the-source", "/b/marker-of-the-target"


def erase_checkpointed_entry(path, marker):
    """Zeroes each occurrence of marker in the log of the disk at path, so that a start discards that part."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), TABLE_OFFSET) as data:
        while (offset := data.find(marker, LOG_OFFSET)) > 0:
            data[offset : offset + len(marker)] = bytes(len(marker))


def has_split_rename(damaged_shard, is_log_kept):
    """Shard 0 has the prepare, and shard 1 the decision. Both records contain the name of the other shard."""
    with start_cluster("--shards 2 --replicas 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        session.require_success("mkdir", path="/a", shard=0)
        session.require_success("mkdir", path="/b", shard=1)
        session.require_success("create", path=SOURCE)
        # The names then share no block with the record of the transaction.
        for directory in ("/a", "/b"):
            session.require_success("create", path=f"{directory}/padding")
        time.sleep(3)
        cluster.run_command("fault drop decision --shard 1 --replica all --message-count 100000")
        for directory in ("/a", "/b"):
            session.require_success("setxattr", path=f"{directory}/padding", name="user.a", value="x" * 12000)
        session.send_request("rename", path=SOURCE, to=TARGET)
        # An idle replica takes a checkpoint within 2 s.
        time.sleep(4)
        require(cluster.get_status(0)["replicas"][0]["in_doubt_count"], "nothing is in doubt")
        session.kill_process()
        cluster.run_command("cluster down")
        path, marker = cluster.get_disk_path(0, damaged_shard), (TARGET, SOURCE)[damaged_shard][3:].encode()
        if not IS_CONTROL:
            damage_marker(path, marker)
            if not is_log_kept:
                erase_checkpointed_entry(path, marker)
        cluster.run_command("cluster up --timeout 5", check=False)
        output = cluster.run_command(f"cluster discard-damage --shard {damaged_shard} --accept-data-loss").stdout
        print(output)
        session = Session(cluster)
        names = [path for path in (SOURCE, TARGET) if session.execute_request("stat", path=path)["ok"]]
        is_named = any("half of a transaction" in line and (SOURCE, TARGET)[damaged_shard] in line for line in output.splitlines())
        print_event(f"{len(names)} names exist, and the rename is {'named' if is_named else 'not named'}")
        if names == [TARGET] and not is_log_kept:
            # The damaged block also held the parent pointer of /b. The last line is the summary.
            lines = cluster.run_command("fsck", check=False).stdout.splitlines()
            assert lines and all("has parent pointer none" in line for line in lines[:-1]), lines
        return names != [TARGET]
