# Bug: SECURITY-23
# Expected failure: the revoked token is accepted
# Seconds: 15
# Cores: 0.5
"""One of three machines is rolled back to a snapshot from between `rotate-secrets` and `--finish`, while another is down.
Its agent accepts the revoked monitor token.

Expected: the revoked token is rejected. With --control the snapshot is from after `--finish`.
"""

from machines_support import run_test
from reproducer import wait_until
from snapshot_support import roll_back_machine


def test_outage(testbed):
    machine = roll_back_machine(testbed)
    testbed.kill_agent(testbed.find_host("s0r1"))
    testbed.start_agent(machine)

    def is_token_accepted():
        return any(replica["pid"] for replica in testbed.get_status("revoked")["shards"][0]["replicas"])

    is_accepted = wait_until(is_token_accepted, 20, 0.5)
    print(f"the revoked token is {'accepted' if is_accepted else 'rejected'}")
    return is_accepted


run_test(test_outage)
