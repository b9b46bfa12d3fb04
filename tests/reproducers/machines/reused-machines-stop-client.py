# Bug: HANG-49
# Race: both rejections must arrive before the remaining member's map
# Seconds: 30
# Cores: 0.5
"""A client with the previous map fails for good after two removed machines are reused for another cluster.

Two of three machines are replaced and removed, and then serve a second cluster on the same ports. The third member
still runs at its address and would supply the map. Expected (O17, O23): the client learns the new members.
machines.md admits that such a client "may be unable" to find the members (F14), but the control always does.
--control: the removed machines stay unused.
"""

import pathlib
import shutil

from machines_support import run_test
from reproducer import IS_CONTROL

CLIENT_FILES, ATTEMPT_COUNT = ["topology.toml", "client.token", "tls.crt"], 10


def test_reuse(testbed):
    testbed.start_cluster(3, "--shards 1", {machine: "first_server_port = 7401" for machine in range(3)})
    testbed.copy_cluster_files("previous", CLIENT_FILES)
    for machine in (3, 4):
        testbed.start_agent(machine)
        testbed.run_command(f"cluster add-machine {testbed.get_address(machine)}", is_quiet=True)
    testbed.run_command("cluster create-secrets", cluster="other-secrets", is_quiet=True)
    for machine in (0, 1):
        testbed.run_command(f"cluster remove-machine {testbed.get_address(machine)}", is_quiet=True)
        testbed.kill_agent(machine)
        shutil.rmtree(f"agent{machine}")
    if not IS_CONTROL:
        inventory = 'secrets = "other-secrets"\n'
        for machine in (0, 1, 5):
            testbed.start_agent(machine, "other-secrets")
            inventory += f'[[agents]]\naddress = "{testbed.get_address(machine)}"\nfirst_server_port = 7401\n'
        pathlib.Path("other.toml").write_text(inventory)
        testbed.run_command("cluster up --inventory other.toml --capacity-gib 1 --shards 1", cluster="other")
    testbed.run_command("fs ls /", is_quiet=True)
    results = []
    for attempt in range(ATTEMPT_COUNT):
        directory = shutil.copytree("previous", f"client{attempt}")
        results.append(testbed.run_command("fs ls /", cluster=directory, check=False, is_quiet=True))
    failures = [result.stdout.strip() for result in results if result.returncode]
    print(f"{len(failures)} of {ATTEMPT_COUNT} clients failed", *failures[:1])
    return bool(failures)


run_test(test_reuse)
