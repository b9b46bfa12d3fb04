# Bug: SECURITY-50
# Seconds: 5
# Cores: 0.5
"""A striped directory's ACL changes from user 500 to user 501. Shard 1 is then restored from an earlier copy, and the operator
runs `accept-rollback` and `fsck --repair`. fsck compares only the mode and the owner of the stripes, so it reports `clean`, and
`getfacl` shows the new ACL. But for half of the names the revoked user still has access, and the admitted one has none.
The stripe that the repair recreates for a later directory has no ACL but keeps the mask as its group bits, which admits the
owning group although the ACL has `group::---`.

Expected: every create has the result that `getfacl` implies. With --control, shard 1 keeps its current disk.
"""

import shutil

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell

NAME_COUNT = 16


def test_acls_after_repair():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --replicas 1 --capacity-gib 1")
    cluster.run_batch([{"op": "mkdir", "path": "/old", "stripes": 2, "mode": "700"}])
    cluster.run_command("fs setfacl -m user:500:rwx /old")
    cluster.run_command("cluster down")
    run_shell(f"cp --sparse=always {cluster.get_disk_path(1, 0)} copy")
    cluster.run_command("cluster up")
    cluster.run_command("fs setfacl -x user:500 /old")
    cluster.run_command("fs setfacl -m user:501:rwx /old")
    cluster.run_batch([{"op": "mkdir", "path": "/new", "stripes": 2, "mode": "700"}])
    cluster.run_command("fs chown 0:100 /new")
    cluster.run_command("fs setfacl -m user:501:rwx /new")
    if not IS_CONTROL:
        cluster.run_command("cluster down")
        shutil.move("copy", cluster.get_disk_path(1, 0))
        cluster.run_command("cluster up --timeout 2", check=False)
        cluster.run_command("cluster accept-rollback --shard 1 --accept-data-loss")
    cluster.run_command("fsck --repair")
    cluster.run_command("fsck")

    wrong_count = 0
    for directory, uid, gid, is_allowed in [("/old", 500, 500, False), ("/old", 501, 501, True), ("/new", 600, 100, False)]:
        acl = cluster.run_command(f"fs getfacl {directory}", is_quiet=True).stdout.split()
        assert acl == ["user::rwx", "user:501:rwx", "group::---", "mask::rwx", "other::---"], acl
        caller = {"uid": uid, "gid": gid, "groups": []}
        requests = [{"op": "create", "path": f"{directory}/{uid}-{index}", "caller": caller} for index in range(NAME_COUNT)]
        success_count = sum(reply["ok"] for reply in cluster.run_batch(requests, check=False))
        print(f"{directory}: {success_count} of {NAME_COUNT} creates by {uid}:{gid} succeed, expected {NAME_COUNT * is_allowed}")
        wrong_count += abs(success_count - NAME_COUNT * is_allowed)
    if wrong_count:
        print(f"`fsck` is clean, but {wrong_count} creates contradict the ACL")
    return wrong_count


run_reproducer(test_acls_after_repair)
