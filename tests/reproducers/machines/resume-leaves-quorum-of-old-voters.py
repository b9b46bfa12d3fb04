# Bug: LOSS-59
# Race: the partition must begin after the learner's snapshot and less than two failure timeouts before its promotion
# Seconds: 55
# Cores: 0.5
"""A drain replaces s0r1 by s0r3. A partition separates s0r0 and s0r3 from s0r1 and s0r2 just before the promotion, and the
link of s0r2 is down. The operator reaches s0r0, s0r1 and s0r3, and `cluster resume` rules out a loss. It forced only s0r0
and s0r3. Once its link is back, s0r2 elected a second leader with the unforced s0r1, and what they confirmed was lost.

Expected: a mkdir that succeeds after the resumption survives the end of the partition. With --control nobody resumes.
"""

import glob
import subprocess
import time

from machines_support import run_test
from reproducer import BINARY, IS_CONTROL, require, run_shell, wait_until


def read_log(name):
    return "".join(open(path).read() for path in glob.glob(f"agent*/deployments/*/logs/server-{name}.log"))


def test_resumption(testbed):
    testbed.start_cluster(4, "--shards 1 --max-witnesses 0")
    testbed.run_command("fs mkdir /saved")
    testbed.run_command("cluster transfer-leader --shard 0 --replica 0")
    for replica in (0, 1):
        testbed.copy_cluster_files(f"client{replica}", ["topology.toml", "client.token", "tls.crt"])
    hosts = [testbed.find_host(f"s0r{index}") for index in range(3)]
    hosts += set(range(4)) - set(hosts)
    routers = [
        subprocess.Popen(f"ip -n machines-{host} -force -batch -".split(), stdin=subprocess.PIPE, text=True)
        for host in hosts
    ]

    def change_routes(action, peer_lists):
        for router, peers in zip(routers, peer_lists):
            router.stdin.writelines(f"route {action} blackhole {testbed.ip_addresses[hosts[it]]}\n" for it in peers)
            router.stdin.flush()

    def run_client(replica, command):
        command = f"nsenter --net=/run/netns/machines-{hosts[replica]} {BINARY} fs {command} --cluster client{replica} --timeout 10"
        result = subprocess.run(command.split(), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        print(f"on the machine of s0r{replica}: {command.split(' fs ')[1]}: exit code {result.returncode} {result.stdout}")
        return result.returncode == 0

    partition, link = [(1, 2), (0, 3), (0, 3), (1, 2)], [(), (2,), (1,), ()]
    command = testbed.start_command(f"cluster drain-machine {testbed.get_address(hosts[1])}")
    require(wait_until(lambda: "receiving a snapshot" in read_log("s0r3"), 20, 0.001), "no snapshot")
    change_routes("add", partition), change_routes("add", link)
    run_shell(f"ip link set port{hosts[2]} nomaster")
    command.kill()
    time.sleep(2)
    require("voters [0, 2, 3]" in read_log("s0r0"), "s0r0 did not propose the promotion")
    require("only if one of these disks is an old copy" in testbed.run_command("cluster resume", False).stdout, "no stop")
    if not IS_CONTROL:
        testbed.run_command("cluster resume --accept-data-loss --timeout 20", False)
    run_shell(f"ip link set port{hosts[2]} master bridge0; ip -n machines-{hosts[1]} neighbor flush all; ip -n machines-{hosts[2]} neighbor flush all")
    change_routes("del", link)
    time.sleep(3)
    confirmed = [f"/via{it}" for it in (1, 0) if run_client(it, f"mkdir /via{it}")]
    change_routes("del", partition)
    time.sleep(5)
    testbed.run_command("cluster up --timeout 20")
    testbed.run_command("cluster status", False)
    lost = [path for path in confirmed if "ENOENT" in testbed.run_command(f"fs stat {path}", False).stdout]
    print(f"confirmed: {confirmed}, lost: {lost}")
    return bool(lost)


run_test(test_resumption)
