# Bug: HANG-21
# Race: both rejections must arrive before the third member's map
# Seconds: 20
# Cores: 0.5
"""After two machines exchange their addresses, a client with the previous map stops for good with EIO.

It takes two "this address belongs to" rejections as final, although the third member would give it the new map.
With --control the two machines move to unused addresses.
"""

import time

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL

CLIENT_FILES = ["topology.toml", "client.token", "tls.crt"]


def test_exchange(testbed):
    testbed.start_cluster(3, "--shards 1", {machine: "first_server_port = 7401" for machine in range(3)})
    for directory in ("running-client", "new-client"):
        testbed.copy_cluster_files(directory, CLIENT_FILES)
    sessions = {directory: testbed.start_session(directory, 15) for directory in ("running-client", "cluster")}
    assert all(session.execute_request("create", path=f"/{name}")["ok"] for name, session in sessions.items())
    testbed.run_command("cluster rolling-restart")
    previous = [testbed.ip_addresses[machine] for machine in range(2)]
    current = [f"{SUBNET}.101", f"{SUBNET}.102"] if IS_CONTROL else previous[::-1]
    for machine in range(2):
        testbed.kill_agent(machine)
    for machine in range(2):
        testbed.set_ip_address(machine, current[machine])
    for machine in range(2):
        testbed.start_agent(machine)
    for machine in range(2 if IS_CONTROL else 1):
        testbed.run_command(f"cluster change-address {previous[machine]}:7400 {current[machine]}:7400")
    time.sleep(12)
    testbed.run_command("fs ls /")
    results = [testbed.run_command("fs ls /", cluster="new-client", check=False).returncode == 0 for _ in range(3)]
    for name, session in sessions.items():
        reply = session.execute_request("stat", path=f"/{name}")
        print(f"the running client with the directory `{name}`: {reply.get('message', 'ok')}")
        results.append(reply["ok"])
    testbed.copy_cluster_files("running-client", CLIENT_FILES)
    time.sleep(2)
    print(
        "with a new topology.toml:", sessions["running-client"].execute_request("stat", path="/").get("message", "ok")
    )
    return int(not all(results))


run_test(test_exchange)
