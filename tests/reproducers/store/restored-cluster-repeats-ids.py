# Bug: LOSS-23
# Seconds: 10
# Cores: 0.5
"""A cluster whose shards are all restored from one copy does not notice that, and grants inode ids again.

The copy replaces the disk files or the whole cluster directory, in place or as new files.
Expected: the cluster serves the copy with new ids. With --control it keeps its current disks.
"""

from reproducer import IS_CONTROL, require, run_reproducer, run_shell
from store_support import Session, print_event, start_cluster


def create_file(cluster, path):
    cluster.run_command("cluster up")
    session = Session(cluster)
    reply = session.execute_request("create", path=path)
    require(reply["ok"], f"create returned {reply}")
    session.kill_process()
    cluster.run_command("cluster down")
    return reply["id"]


def main():
    has_repeated_id = False
    for shard_count in (1, 2):
        with start_cluster(f"--shards {shard_count} --capacity-gib 1") as cluster:
            root = cluster.directory
            cluster.run_command("cluster down")
            run_shell(f"rm -rf copy; cp -a {root} copy")
            ids = [create_file(cluster, "/first")]
            for command in (
                f"cp -aT copy/disks {root}/disks",
                f"cp -aT copy {root}",
                f"rm -r {root}; cp -a copy {root}",
            ):
                if not IS_CONTROL:
                    run_shell(command)
                ids.append(create_file(cluster, f"/file{len(ids)}"))
            print_event(f"ids with {shard_count} shards: {ids}")
            has_repeated_id |= len(set(ids)) < len(ids)
    return has_repeated_id


run_reproducer(main)
