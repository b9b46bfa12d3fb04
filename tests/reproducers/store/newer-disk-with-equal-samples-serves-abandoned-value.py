# Bug: LOSS-22
# Race: both histories must have the same terms, and the read must precede the comparison of its range
# Seconds: 10
# Cores: 0.5
"""A disk from before a restore must not pass log matching although its log differs only in one early entry.

The filesystem is rolled back with its start records, so the shard begins no era. Both histories set one attribute and
then change their leader 17 times. Replica 2 returns on its disk from before the rollback, and gets the leadership.
Expected: the shard serves the saved value, or nothing. With --control replica 2 keeps its restored disk.
"""

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, create_files, print_event, start_cluster
from volume_support import create_volume, remount_volume

# Hashes of single entries 0 to 8, 16 and 32 before the end of a log would all be equal.
TRANSFER_COUNT = 17
# A comparison needs about 15 s for the files before the last one.
FILE_COUNT = 250
PATH = f"/f{FILE_COUNT - 1}"


def transfer_leadership(cluster, replica):
    return cluster.run_command(f"cluster transfer-leader --shard 0 --replica {replica} --timeout 10", False)


def write_history(cluster, value):
    """Returns the position at which the log ends."""
    cluster.run_command("cluster up")
    transfer_leadership(cluster, 0)
    cluster.run_command(f"fs setxattr user.history {value} {PATH}")
    for index in range(TRANSFER_COUNT):
        transfer_leadership(cluster, (index + 1) % 2)
    assert wait_until(cluster.is_healthy, 20), cluster.format_status()
    status = cluster.get_status()
    return status["replicas"][status["leader"]]["frontier"]


def main():
    create_volume("2G")
    with start_cluster("--shards 1 --capacity-gib 1", "volume") as cluster:
        session = Session(cluster)
        assert not create_files(session, range(FILE_COUNT - 1))
        session.require_success("create", path=PATH)
        session.kill_process()
        remount_volume(cluster, "cp --sparse=always image snapshot")
        abandoned_position = write_history(cluster, "abandoned")
        cluster.run_command("cluster down")
        run_shell(f"cp --sparse=always {cluster.get_disk_path(2)} newer.disk")
        remount_volume(cluster, "mv snapshot image")
        require(write_history(cluster, "saved") == abandoned_position, "the logs end at different positions")

        cluster.run_command("cluster down")
        if not IS_CONTROL:
            run_shell(f"cp --sparse=always newer.disk {cluster.get_disk_path(2)}")
        cluster.run_command("cluster up --timeout 10", False)
        transfer_leadership(cluster, 2)
        result = cluster.run_command(f"fs getxattr user.history {PATH} --timeout 10", False)
        print_event(cluster.format_status())
        print(f"the shard serves the value {result.stdout.strip()!r}")
        return result.returncode == 0 and result.stdout.strip() != "saved"


run_reproducer(main)
