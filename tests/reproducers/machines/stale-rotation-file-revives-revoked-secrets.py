# Bug: SECURITY-1
# Seconds: 5
# Cores: 1
"""`rotate-secrets` makes revoked secrets valid again and replaces none, if another directory finished the last
rotation.

Operator A starts a rotation and copies the new files to operator B, who finishes it. Later A runs a complete
rotation.
With --control A finishes the first rotation.
"""

from machines_support import run_test
from reproducer import IS_CONTROL

CLIENT_FILES = ["topology.toml", "client.token", "tls.crt"]
OPERATOR_FILES = CLIENT_FILES + [
    "deployment.toml",
    "placement.toml",
    "admin.token",
    "peer.token",
    "monitor.token",
    "tls.key",
]


def test_rotation(testbed):
    def is_accepted(directory):
        return testbed.run_command("fs ls / --timeout 5", cluster=directory, check=False, is_quiet=True).returncode == 0

    testbed.start_cluster(3, "--shards 1")
    testbed.copy_cluster_files("generation1", CLIENT_FILES)
    testbed.run_command("cluster rotate-secrets")
    testbed.copy_cluster_files("generation2", CLIENT_FILES)
    testbed.copy_cluster_files("operator-b", OPERATOR_FILES)
    testbed.run_command("cluster rotate-secrets --finish", cluster="cluster" if IS_CONTROL else "operator-b")
    assert is_accepted("generation2") and not is_accepted("generation1")
    is_refused = testbed.run_command("cluster rotate-secrets", check=False).returncode != 0
    is_revived = is_accepted("generation1")
    print(f"the revoked generation 1 is accepted again: {is_revived}")
    if is_refused:
        return int(is_revived)
    testbed.run_command("cluster rotate-secrets --finish")
    is_kept = is_accepted("generation2")
    print(f"generation 2 is accepted after the second rotation has finished: {is_kept}")
    return int(is_revived or is_kept)


run_test(test_rotation)
